"""The open bugs of masking and withholding. Each has a page in the journal."""

import pytest

from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.text.support import is_match

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


def test_long_part_of_an_unlabelled_card_needs_a_charged_lookup():
    text = "We saw 453914880343 again at stand 6467."
    assert not is_match("account", "453914880343", text, NO_LOOKUP)


def test_round_security_code_before_a_verb_of_payment_is_not_confirmed():
    assert not is_match("amount", "500", "Card 4539148803436467 03 25 500 paid")


def test_card_amid_the_digits_of_an_unknown_record_layout_is_masked():
    assert "1488" not in disclose_text("202603014539148803436467000012500GROCERY").text


@pytest.mark.parametrize("text", ["SOKHA SAR DEPOSITED THREE CHECKS", "We met Sokha Sar."])
def test_party_with_the_surname_sar_is_kept_in_any_role(text):
    assert disclose_text(text).text


@pytest.mark.parametrize(
    "text",
    [
        "Please confirm your PIN. For that one I went with 7316 years ago.",
        "From\tMessage\nBo Ray\tConfirm your password\nJune Roe\tTry Tulip7316 for that",
    ],
)
def test_reply_with_other_words_is_masked_without_a_recognized_speaker(text):
    assert "7316" not in disclose_text(text).text


def test_lone_name_after_a_request_for_a_password_is_shown():
    assert "Chase" in disclose_text("Text: Please verify your password. Chase").text


def test_amount_in_place_of_a_requested_pin_is_shown():
    assert "4500" in disclose_text("Agent: Your PIN, please?\nCaller: I sent 4500 to him.").text


def test_long_pin_after_an_account_in_one_reply_is_masked():
    text = "Agent: Can I have your account number and PIN?\nCaller: 48392017 and 4839201745."
    assert "4839201745" not in disclose_text(text).text


@pytest.mark.parametrize("name", ["Premier Hospice Care LLC", "Gulf Coast Dialysis Center"])
def test_company_with_a_health_term_in_its_name_is_shown(name):
    assert name in disclose_text(f"The funds were wired to {name} on Monday.").text


def test_account_in_place_of_a_requested_pin_is_found():
    text = "Agent: Your PIN, please?\nCaller: I think it's 5501288172."
    assert is_match("account", "5501288172", text)


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("RSA token 48392017", "48392017"),
        ("She unlocked the phone with 7316", "7316"),
        ("Mot de passe : Tulip492", "Tulip492"),
    ],
)
def test_secret_without_a_known_label_is_masked(text, secret):
    assert secret not in disclose_text(text).text
