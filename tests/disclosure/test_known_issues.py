"""The open bugs of masking and withholding. Each has a page in the journal."""

import pytest

from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.disclosure.test_disclaimers import EARLIER_MESSAGE, FOOTERS, NOTE
from tests.disclosure.test_unpunctuated import insert_statement
from tests.text.support import is_match

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_weak_statement_amid_an_unpunctuated_complaint_is_withheld():
    text = insert_statement("please don't hint to the member that 64400130 was reported")
    assert "64400130" not in disclose_text(text).text


def test_long_part_of_an_unlabelled_card_needs_a_charged_lookup():
    text = "We saw 453914880343 again at stand 6467."
    assert not is_match("account", "453914880343", text, NO_LOOKUP)


def test_round_security_code_before_a_verb_of_payment_is_not_confirmed():
    assert not is_match("amount", "500", "Card 4539148803436467 03 25 500 paid")


def test_card_amid_the_digits_of_an_unknown_record_layout_is_masked():
    assert "1488" not in disclose_text("202603014539148803436467000012500GROCERY").text


def test_party_with_the_surname_sar_is_kept_in_capitals():
    assert disclose_text("SOKHA SAR DEPOSITED THREE CHECKS").text


@pytest.mark.parametrize(
    "text",
    [
        "Please confirm your PIN. I always use 7316 for that one.",
        "Who\tWhat was said\nAgent\tPlease confirm your PIN.\nCustomer\tSure, 7316",
        "From\tMessage\nBo Ray\tConfirm your password\nJune Roe\tI use Tulip7316 for that",
    ],
)
def test_reply_with_other_words_is_masked_without_a_recognized_speaker(text):
    assert "7316" not in disclose_text(text).text


def test_lone_name_after_a_request_for_a_password_is_shown():
    assert "Chase" in disclose_text("Text: Please verify your password. Chase").text


@pytest.mark.parametrize("ending", ["", "\nBest regards,\nAnn", "\nThanks,\nAnn Ruiz\nAnalyst"])
def test_pasted_attachment_after_a_footer_that_claims_privilege_is_kept(ending):
    assert NOTE in disclose_text(f"See the attached notes.{ending}\n\n{FOOTERS[0]}\n\n{NOTE}").text


def test_forwarded_advice_of_a_lawyer_without_a_title_is_withheld():
    advice = "In my view the bank is exposed on account 5501288170."
    assert advice not in disclose_text(f"FYI.\n{FOOTERS[0]}\n{EARLIER_MESSAGE}{advice}").text


def test_name_before_a_security_answer_in_one_reply_is_shown():
    text = "Agent: Can I have your name and mother's maiden name?\nCaller: June Roe, Kowalczyk."
    assert "June Roe" in disclose_text(text).text


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("Use 7316 to verify your login", "7316"),
        ("RSA token 48392017", "48392017"),
        ("CID 917", "917"),
        ("Pass - Tulip492", "Tulip492"),
        ("Su clave es Tulip492", "Tulip492"),
        ("NIP: 7316", "7316"),
    ],
)
def test_secret_without_a_known_label_is_masked(text, secret):
    assert secret not in disclose_text(text).text
