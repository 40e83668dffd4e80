"""A restricted statement is withheld wherever it stands, and takes no distant text with it."""

import pytest

from fedanswer.member.disclosure import DisclosureRules, disclose_text
from tests.disclosure.support import disclose_recognized, get_quotable_text

OPENING = (
    "thank you for calling i sent a wire to account 55012881704 on monday and now i think that it "
    "was a scam i am sorry to hear that"
)
CLOSING = "is there anything else no that is all"


@pytest.mark.parametrize(
    "text",
    [
        "The caller claimed to have a warrant, and we received a grand jury subpoena.",
        "Caller claimed to be a sheriff with a warrant, grand jury subpoena received 03/02.",
        "Caller claimed to have a search warrant - subpoena served on us 3/2.",
        "The order is under seal and concerns a shipment to Devon Pike.",
        "We received a production order for the payment for the work of Devon Pike.",
        "Fake subpoena from the scammer, real subpoena received 03/02.",
        *["Attachment: GrandJurySubpoena.pdf", "Attachment: PikeSAR.pdf", "isSarFiled: true"],
        *["KeepOpenRequest.docx", "Nat'l security ltr received."],
        "Speaker 1 00:12\nDid we file a SAR?\nSpeaker 2 00:15\nOn Monday, for acct 55012881704.",
    ],
)
def test_own_statement_is_withheld(text):
    assert disclose_text(text).text in ("", "Speaker 1 00:12")


@pytest.mark.parametrize(
    "text",
    [
        "The caller claimed there was a warrant, a subpoena, and a gag order.",
        "The caller claimed that we had received a subpoena and she must pay.",
        "The caller claimed to have a search warrant and we told her to hang up.",
        "The caller claimed to be a marshal, served her a subpoena and told her to pay Devon Pike.",
        "Victim said a man posing as a deputy called, and mother received a subpoena from him.",
        "Mr. DeSarno and LaSalle paid McDonald via PayPal.",
        "Account 55012881704 paid for a production order.",
        "Account 55012881704 paid for work product.",
        "Account 55012881704 shipped it under seal.",
    ],
)
def test_claim_or_other_meaning_is_kept(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize("sentence", ["我们的苍鹭计划已经开始。", "我们的Project Heron已经开始。"])
def test_phrase_of_a_member_is_withheld_in_a_script_without_spaces(sentence):
    rules = DisclosureRules(withhold_phrases=("苍鹭计划", "Project Heron"))
    assert disclose_text(f"账户正常。{sentence}", rules).text == "账户正常。"


def test_footer_does_not_withhold_the_earlier_message():
    footer = "This e-mail is privileged and confidential."
    message = "-----Original Message-----\nFrom: Payments\nWe hold a wire to account 55012881704."
    for text in f"{footer}\n{message}", f"{footer}\nSettle account 55012881704.\n{message}":
        disclosed = disclose_text(f"FYI.\n{text}")
        assert disclosed.text.endswith(message)
        assert get_quotable_text(disclosed) == "FYI."


@pytest.mark.parametrize(
    "middle",
    [
        "we will file a dispute for you did you file a report we cannot tell you the result today",
        "i filed a complaint with the fbi we cannot tell you the result today i reported it to the "
        "government website",
        "account 77310045992 is the one we filed a sar on last week and we must keep that quiet",
    ],
)
def test_unpunctuated_transcript_loses_only_the_clauses_near_a_statement(middle):
    remainder = disclose_text(f"{OPENING} {middle} {CLOSING}").text
    assert "55012881704" in remainder
    assert not {"sar", "77310045992", "\n"} & {*remainder.split(" "), *remainder}
    assert disclose_text(remainder).text == remainder


def test_withheld_margin_leaves_no_secret_without_its_label():
    margin = (
        "we filed a sar last week i will need a few more details from you and then your password"
    )
    text = f"{OPENING} {margin} i always use sunshine77 for that {CLOSING}"
    assert "sunshine77" not in disclose_text(text).text


@pytest.mark.parametrize(
    "text",
    [
        *["We submitted the 111.", "A 111 was filed.", "We need to amend the 111."],
        *["Our 111 names Devon Pike.", "We sent in the 111 for 77100202."],
        "The 111 on account 77100201 was submitted Friday.",
        "We put in a 111 on her last fall. It covers 77100202.",
        "SAR filed 3/2. Category: funnel account.",
        "SAR filed on Devon Pike. Amount: $45,000. Activity type: wire fraud.",
    ],
)
def test_indirect_statement_about_a_filing_is_withheld(text):
    assert disclose_text(text).text == ""


@pytest.mark.parametrize(
    "text",
    [
        *["We submitted the 111 claims of Devon Pike.", "We submitted a 111.50 refund."],
        *["He submitted the 111 Main St lease.", "The 111 on the check was altered."],
        *["He took the 111 to the branch.", "We corrected the 111 to 117 in the number."],
        *["We refunded the 111 and notified the customer.", "The 111 was accepted by the ATM."],
        *[
            "The 111 names share an account.",
            "Of the 111 submitted checks, ten bounced.",
            "Kestrel drafted another 111 today.",
            "The 111 went out to account 5501288170.",
            "The customer put in the 111 and the rest in cash.",
            "Claims: 111 submitted, 20 denied.",
            "Category: funnel account.",
        ],
    ],
)
def test_other_number_or_category_is_kept(text):
    assert disclose_recognized(text).text == text


CAPTION_TIMES = ["( 3m 9s ) ", "3:09 ", "[00:03:09] ", "2\n00:03:09,000 --> 00:03:11,000\n"]


@pytest.mark.parametrize("time", CAPTION_TIMES)
@pytest.mark.parametrize(
    ("opening", "rest"),
    [
        ("We filed a SAR on the account of", "Lena Rossi, account 5501288170."),
        ("The grand jury subpoena covers", "Account 5501288170 and two others."),
        ("My password is", "Tulip492"),
        ("My mother's maiden name is", "Okalanti"),
    ],
)
def test_rest_of_a_sentence_after_the_time_of_a_caption_is_hidden(time, opening, rest):
    assert rest.split()[0] not in disclose_text(f"{time}{opening}\n{time}{rest}").text


def test_entry_of_a_log_after_a_withheld_one_is_kept():
    entry = "3:09 Account 5501288170 received a wire."
    assert disclose_text(f"3:04 SAR filed\n{entry}").text == entry
