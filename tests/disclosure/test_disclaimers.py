"""The text under a stock claim of privilege is unquoted. A legend withholds what follows."""

import textwrap

import pytest

from fedanswer.common.protocol.document import Document, Field
from fedanswer.member.disclosure import (
    DisclosureRules,
    disclose_document,
    disclose_text,
    find_redactions,
)
from tests.disclosure.support import get_quotable_text
from tests.disclosure.test_linear_time import count_calls

NOTE = "The mule account 5501288170 received three wires."
CLAIM = "This email and any attachments are privileged and confidential."
WARNING = "If you are not the intended recipient, please delete it."
ADVICE = "Close 5501288170 and do not refund."
EARLIER_MESSAGE = "-----Original Message-----\nFrom: Bo\nSent: Monday\n\n"
LEGAL_LEGENDS = [
    f"This message is an attorney-client privileged communication. {WARNING}",
    "This communication is privileged and confidential attorney work product. Distribution is "
    "prohibited.",
    f"This email is protected by the attorney-client privilege. {WARNING}",
    "This email is attorney work product intended only for the addressee.",
    "This email is attorney-client privileged and intended only for the addressee.",
    "This email, and any files that may be attached, is protected by attorney-client privilege.",
    f"{CLAIM} It is protected by the attorney-client privilege. {WARNING}",
    f"This email is privileged and confidential work-product. {WARNING}",
    f"PRIVILEGED AND CONFIDENTIAL\nATTORNEY-CLIENT COMMUNICATION {WARNING}",
]
FOOTERS = [
    f"{CLAIM} {WARNING}",
    "Privileged/Confidential Information may be contained in this message. If you are not the "
    "addressee indicated in this message, you may not copy or deliver this message to anyone.",
    "NOTICE: This message is privileged and confidential. Any unauthorized review, use or "
    "disclosure is prohibited.",
    "This transmission is privileged and confidential.\nIf you received it by mistake, tell us."
    "\n\nMember FDIC",
    "This message is intended only for the addressee. It contains information that is privileged "
    "and confidential. If you got it by mistake, please notify the sender and destroy all copies.",
    "This message contains information which is privileged, confidential and exempt from "
    "disclosure. Any use by others is strictly prohibited. E-mail may carry viruses. First Bank "
    "accepts no liability for any damage. Equal Housing Lender. NMLS #401234",
    "*** Privileged & Confidential ***\nThis e-mail is intended only for the person to whom it is "
    "addressed. If you received it in error, notify the sender.",
    "Disclaimer: The information transmitted is privileged and confidential. Any review or other "
    "use by persons other than the intended recipient is prohibited.",
    "The information is privileged and confidential. If you received this email in error, tell us.",
    "This email may be subject to the attorney-client privilege or be attorney work product. "
    f"Unintended transmission shall not constitute waiver of any privilege. {WARNING}",
]


@pytest.mark.parametrize("footer", FOOTERS)
@pytest.mark.parametrize(
    ("body", "separator"),
    [
        ("See the email below.\n\nAnn Ruiz", EARLIER_MESSAGE),
        ("", "________________________________\nFrom: Bo Ek <bo@email.example>\n\n"),
        ("Ann Ruiz", "On Tue, Mar 3, 2026 at 9:14 AM Bo Ek <bo@bank.example> wrote:\n> "),
        ("Ann Ruiz", "From: Bo Ek\nSent: Monday\n\n"),
        ("Ann Ruiz", "From: Bo Ek\nDate: Tuesday, March 3, 2026 at 9:14 AM\nTo: Ann Ruiz\n\n"),
        ("Ann Ruiz", "Begin forwarded message:\n\nFrom: Bo\n\n"),
    ],
)
def test_footer_withholds_no_later_text(footer, body, separator):
    wrapped = "\n".join(textwrap.fill(line, 72) for line in footer.split("\n"))
    for each in (footer, wrapped):
        disclosed = disclose_text(f"FW: wire\nFrom: Ann\n{body}\n\n{each}\n\n{separator}{NOTE}")
        assert NOTE in disclosed.text


@pytest.mark.parametrize(
    "text",
    [
        f"{CLAIM} {WARNING}\n{ADVICE}\n{EARLIER_MESSAGE}Any news?",
        f"RE: wire\nHi Bob,\n{CLAIM} {WARNING}\n{ADVICE}",
        f"Is it ours?\nFrom: a@bank.example\nTo: b@bank.example\n{CLAIM} {WARNING}\n{ADVICE}",
        f"MEMORANDUM\nThis memo is privileged and confidential. {WARNING}\nFrom: Bo\n{ADVICE}",
        f"See the attached memo.\nPrivileged and confidential\n{WARNING}\n{ADVICE}",
        f"FYI.\n{CLAIM} {WARNING}\n{EARLIER_MESSAGE}Privileged and confidential\n{ADVICE}",
        f"Thanks for the call.\nThe rest of this email is privileged and confidential.\n{ADVICE}",
        f"FYI.\nThe message below is privileged and confidential.\n{EARLIER_MESSAGE}{ADVICE}",
        f"FYI.\nThis email thread is privileged and confidential.\n{EARLIER_MESSAGE}{ADVICE}",
        f"{CLAIM} The wire from 5501288170 was unauthorized.\n{EARLIER_MESSAGE}Any news?",
        f"{CLAIM} {WARNING}\n\nFrom: Bo Ek\nTo: Fraud\n\n{ADVICE}",
        f"Harlow & Finch, P.C.\n{CLAIM} {WARNING}\n\nFrom: Bo Ek\nTo: Fraud\n\n{ADVICE}",
        f"See the attached memo.\nBest regards,\nAnn\n\n{CLAIM} {WARNING}\n\n{ADVICE}",
        f"MEMORANDUM\nDate: March 3, 2026\n{CLAIM} {WARNING}\nFrom: General Counsel\n\n{ADVICE}",
        f"See below.\n{CLAIM} {WARNING}\nFrom: General Counsel\nTo: Fraud\n\n{ADVICE}",
        f"See below.\n{CLAIM} {WARNING}\nFrom: Bo Ek\nDate: March 3, 2026\n\n{ADVICE}",
        f"We spoke.\n{CLAIM} Our review of account\n5501288170 shows that it was unlawful.",
        f"We spoke.\n{CLAIM} The wire did not reach the intended recipient.\n{ADVICE}",
    ],
)
def test_text_after_a_claim_is_never_quoted(text):
    assert "5501288170" not in get_quotable_text(disclose_text(text))


@pytest.mark.parametrize(
    "opening",
    [
        "CAUTION: This email originated from outside the organization. Do not click links.",
        *["Bob, thanks for the call.", "Alder Bank, Inc.", "Thanks, Bob.", "Thanks, Bob"],
        *["Thanks Bob,", "See the attached log.", "Regards,\nAnn\nMy advice follows."],
    ],
)
@pytest.mark.parametrize("legend", [f"{CLAIM} {WARNING}", *LEGAL_LEGENDS])
@pytest.mark.parametrize("body", [ADVICE, "We misled the sender, Devon Pike."])
def test_body_after_an_opening_line_and_a_claim_is_never_quoted(opening, legend, body):
    disclosed = disclose_text(f"{opening}\n\n{legend}\n\n{body}")
    assert body not in (disclosed.text if legend in LEGAL_LEGENDS else get_quotable_text(disclosed))


@pytest.mark.parametrize("legend", LEGAL_LEGENDS)
def test_claim_of_legal_privilege_withholds_the_forwarded_message(legend):
    assert "5501288170" not in disclose_text(f"FYI.\n{legend}\n{EARLIER_MESSAGE}{ADVICE}").text


@pytest.mark.parametrize("footer", FOOTERS)
def test_footer_at_the_end_leaves_the_earlier_text_quotable(footer):
    assert NOTE in get_quotable_text(disclose_text(f"{NOTE}\n\n{footer}"))


def test_repeated_footers_take_linear_time():
    small, large = (f"FYI.\n{FOOTERS[0]}\n" * count + NOTE for count in (100, 400))
    disclose_text(small)
    assert count_calls(large) < 6 * count_calls(small)


@pytest.mark.parametrize("footer", FOOTERS[:4])
@pytest.mark.parametrize(
    "template",
    [
        "FYI.\n{footer}\n-----Original Message-----\nFrom: Pat Lee, General Counsel\n\n{advice}",
        "FYI.\n{footer}\nFrom: Pat Lee <pat@harlowlaw.example>\nSent: Monday\n\n{advice}",
        "FYI.\n{footer}\nFrom: Legal <office@bank.example>\nSent: Monday\n\n{advice}",
        "FYI.\n{footer}\nFrom: Bo\nSent: Monday\nTo: legal@bank.example\n\n{advice}",
        "FYI.\n{footer}\nOn Tue, Mar 3, 2026 Pat Lee, Esq. <pat@hf.example> wrote:\n> {advice}",
        "FYI.\n{footer}\nOn Tue, Mar 3, 2026 Pat Lee (Legal) <pat@hf.example> wrote:\n> {advice}",
        "FYI.\n{footer}\n{header}{advice}\n\nRegards,\nPat Lee\nAssociate General Counsel",
        "FYI.\n{footer}\n{header}{advice}\n\nPat Lee | Attorney at Law | pat.lee@hf.example",
        "FYI.\n{footer}\n{header}{advice}\n\nPat Lee, Partner\nHarlow & Finch LLP",
        "FYI.\n{footer}\n{header}{advice}\n\nPat Lee, Senior Counsel | Tel: 614-555-0142",
        "FYI.\n{footer}\n{header}{advice}\n\nPat Lee\nIn-house counsel",
        "FYI.\n{footer}\n{header}See below.\n{header}{advice}\n\nPat Lee\nLegal Department",
        "I agree.\n\nPat Lee\nGeneral Counsel\n\n{footer}\n{header}{advice}",
    ],
)
def test_thread_of_a_lawyer_below_a_footer_is_never_quoted(footer, template):
    text = template.format(footer=footer, header=EARLIER_MESSAGE, advice=ADVICE)
    assert "5501288170" not in get_quotable_text(disclose_text(text))


@pytest.mark.parametrize(
    "opening",
    [
        "From: Tom Harlow <tom@harlow.example>\nSee below.\n\nTom Harlow\nGeneral Counsel",
        "From: ann@bank.example\nCc: legal@bank.example\nA customer got this.",
        "From: ann@bank.example\nA customer got this.\nPrivacy | Legal | Contact us",
        "From: ann@bank.example\nA customer got this.\nOur counsel advised us to wait",
    ],
    ids=["inbound scam", "lawyer in copy", "footer's link", "withheld line"],
)
def test_mention_of_a_lawyer_does_not_withhold_the_text_below_a_claim(opening):
    text = f"{opening}\n\n{CLAIM} {WARNING}\n\nFrom: tom@harlow.example\n\n{NOTE}"
    assert NOTE in disclose_text(text).text


@pytest.mark.parametrize(
    "footer",
    [
        *FOOTERS[:-1],
        f"Contains privileged and confidential information. {WARNING}",
        f"Attachments and this email are privileged and confidential. {WARNING}",
        "This correspondence is confidential and legally privileged.",
        "The contents are protected by legal privilege and intended solely for the addressee.",
        "This email is confidential and privileged, so please advise the sender of any error.",
        "This message is privileged and confidential, and is no investment or tax advice.",
        "This email is privileged and confidential and may be protected as attorney work product.",
        "This email is privileged, and its receipt is not a waiver of attorney-client privilege.",
        "This email is privileged, so notify the sender of a misdelivery as federal law requires.",
        "This email, which may include attachments, is privileged and confidential.",
        "This email is a privileged communication intended only for the addressee.",
        "The contents are privileged. Any unauthorized review, use or disclosure is prohibited.",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "See the attached notes.\n\n{footer}\n\n{note}",
        "See the attached notes.\nThanks,\nAnn Ruiz\nAnalyst\n\n{footer}\n\n{note}",
        "See below.\n{footer}\n{header}{note} The payee follows.\n\nHarlow & Finch LLP",
        "See below.\n{footer}\n{header}{note}\n\nPat Lee | Legal | First Bank",
    ],
)
@pytest.mark.parametrize("note", [NOTE, "In my view the bank is exposed on account 5501288170."])
def test_text_below_a_stock_claim_is_kept_and_unquoted(footer, template, note):
    disclosed = disclose_text(template.format(footer=footer, header=EARLIER_MESSAGE, note=note))
    assert NOTE in disclosed.text or note != NOTE
    assert get_quotable_text(disclosed).startswith("See ")
    assert "5501288170" not in get_quotable_text(disclosed)


@pytest.mark.parametrize(
    "sentence",
    [
        FOOTERS[-1],
        f"This email may contain confidential and privileged information. {WARNING}",
        "This email may contain text that is confidential and is protected by legal privilege.",
        f"This email may be privileged. It is no attorney-client relationship. {WARNING}",
        "This message is privileged access to the wire system, which is prohibited.",
        "The caller said that his instructions were confidential. The wire was sent in error.",
    ],
)
def test_text_below_no_outright_claim_is_quoted(sentence):
    disclosed = disclose_text(f"FYI.\n{sentence}\n{EARLIER_MESSAGE}{NOTE}")
    assert NOTE in get_quotable_text(disclosed)


@pytest.mark.parametrize(
    ("claim", "rules"),
    [
        (CLAIM, DisclosureRules(withhold_phrases=("any attachments",))),
        ("This email is privileged, since we filed a SAR.", DisclosureRules()),
        ("This email is privileged advice from our outside counsel.", DisclosureRules()),
    ],
)
def test_withheld_claim_withholds_the_text_below_it(claim, rules):
    assert disclose_text(f"Hello Bo.\n{claim}\n{NOTE}", rules).text == "Hello Bo."


@pytest.mark.parametrize(
    ("footer", "identity", "is_quoted"),
    [
        ("The information in this fax is confidential and/or privileged.", "path", False),
        (f"This communication is privileged and confidential. {WARNING}", "path", False),
        (f"This communication is privileged and confidential. {WARNING}", "message_id", True),
        (FOOTERS[0], "path", True),
    ],
)
def test_footer_of_a_file_covers_all_its_text(footer, identity, is_quoted):
    disclosed = disclose_document(Document("1", f"{NOTE}\n\n{footer}", identity=identity))
    assert NOTE in disclosed.text
    assert (NOTE in get_quotable_text(disclosed)) == is_quoted


@pytest.mark.parametrize("party", ["account 4401288171", "Devon Pike"])
@pytest.mark.parametrize(
    "template",
    [
        "The write-up that AML sent the government on {} is privileged. It was sent in error.",
        "This email is privileged and confidential because we reported {} to the government.",
        "This email is privileged and confidential\nthe fbi would like {} to stay active a while",
    ],
)
def test_statement_in_the_sentence_of_a_claim_is_withheld(template, party):
    assert disclose_text(f"Hello Bo.\n{template.format(party)}").text == "Hello Bo."


@pytest.mark.parametrize(
    ("footer", "is_withheld"),
    [
        ("This document is protected by the attorney-client privilege.", True),
        ("This document is privileged and was prepared for our outside counsel.", True),
        ("This document may be protected by the attorney-client privilege.", False),
        ("This email is protected by the attorney-client privilege.", False),
        ("Her call with our outside counsel is privileged.", False),
    ],
)
def test_withheld_footer_of_a_file_withholds_all_its_text(footer, is_withheld):
    disclosed = disclose_document(Document("1", f"{NOTE}\n\n{footer}", identity="path"))
    assert disclosed.text == ("" if is_withheld else NOTE)


def test_footer_in_a_field_covers_only_that_field():
    fields = Field("Mail", f"{FOOTERS[0]} {NOTE}", True), Field("Branch", "Northgate", True)
    disclosed = disclose_document(Document("1", "It was closed.", fields=fields))
    assert NOTE in disclosed.text
    assert get_quotable_text(disclosed) == "It was closed. Branch: Northgate"


def test_question_withholds_the_text_below_a_claim():
    text = f"Who has seen this?\n{FOOTERS[0]}\n{NOTE}"
    withheld = [text[span.start : span.end] for span in find_redactions(text) if span.is_withheld]
    assert withheld == [CLAIM, WARNING, NOTE]
