"""What adjoins a sensitive value neither exposes it nor is lost with it."""

import random

import pytest
from stdnum import iban

from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

CARD = "4539148803436467"
MASKED_CARD = "************6467"


@pytest.mark.parametrize(
    "template",
    [
        *["Card A-{} was used.", "Cardholder A:{}", "Card number: {}F", "card VI{}/1227"],
        *["ref DEADBEEF-{}", "FOP CCVI{}", "e{}e", "DE89 {} and more"],
    ],
)
def test_card_beside_letters_is_masked_and_found(template):
    assert disclose_recognized(template.format(CARD)).text == template.format(MASKED_CARD)
    assert is_match("card", CARD, template.format(CARD))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (f"%B{CARD}^LEE/ANN^27121010000012300000?", f"%B{MASKED_CARD}^LEE/ANN^****?"),
        (f"B{CARD}D27121010000012300000F", f"B{MASKED_CARD}D****F"),
        ("DC-4539-1488-0343-6467", "DC-****-****-****-6467"),
        (f"{CARD}:12:2027:123", f"{MASKED_CARD}:****:****"),
        (f"{CARD}|1227|123", f"{MASKED_CARD}|****|****"),
        (f"Card {CARD}, 123, 12/27", f"Card {MASKED_CARD}, ****, 12/27"),
        (f"Card and CVV: {CARD}, 123", f"Card and CVV: {MASKED_CARD}, ****"),
        (f"Card/PIN: {CARD}/7316", f"Card/PIN: {MASKED_CARD}/****"),
        ("PIN for card 4539 1488 0343 6467 7316", "PIN for card **** **** **** 6467 ****"),
        ("Card/CVV 4539 1488 0343 6468, 123", "Card/CVV **** **** **** ****, ****"),
    ],
)
def test_authentication_data_after_a_card_is_masked(text, expected):
    assert disclose_text(text).text == expected


def test_card_by_chance_in_an_iban_or_a_hash_stays_readable():
    number = "DE00 4539 1488 0343 6467 00"
    codes = [number[:2] + iban.calc_check_digits(number) + number[4:], f"0x{CARD}abcdef12"]
    codes += [f"abcdefab{CARD}abcdefab", "abcdefab-4539-1488-0343-6467abcdefab"]
    assert [disclose_recognized(code).text for code in codes] == codes


@pytest.mark.parametrize(
    "template",
    [
        *["PIN for account 48392017: {}", "PIN for member 48392017: {}"],
        "We reset the PIN for member 48392017 and she chose {}",
        *["PIN for card ending 6467: {}"],
        *["login --password {} --user jdoe77x", "user=ann pass={}"],
        *["newPin = {}", "NEWPIN={}", "She gave the four digits she uses at the ATM, {}."],
    ],
)
@pytest.mark.parametrize("secret", ["7316", "771204"])
def test_secret_after_another_value_is_masked(template, secret):
    text = template.format(secret)
    assert disclose_text(text).text == template.format("****")
    assert not is_match("identifier", secret, text)


@pytest.mark.parametrize(
    ("template", "secret"),
    [
        ("Asked for her passcode, she told employee {}", "48392017"),
        ("He asked for the OTP and she gave sender {}", "48392017"),
        ("Her PIN is {}.", "483920174"),
        ("Her PIN number was {}.", "4839201745"),
        ("OTP: {}", "483920174455"),
        ("The owner told us that his PIN is {}.", "6204817395"),
        ("Her password is {}.", "correct horse battery"),
        ("Password: {}", "tulip@home.example"),
        ("She has {}.", "MS"),
        ("Backup code: {}", "7HJK-22PQ"),
        ("The security question was asked. Answer: {}.", "Fairweather"),
    ],
)
def test_stated_secret_is_neither_shown_nor_found(template, secret):
    assert disclose_text(template.format(secret)).text == template.format("****")
    assert not is_match("identifier", secret, template.format(secret))


@pytest.mark.parametrize(
    ("template", "number"),
    [
        ("Driver's license FL {}", "L520-418-84-557-0"),
        ("Driver license state: TX, number: {}", "48209175"),
        ("ID type: Driver License\nID State: TX\nID #: {}", "48209175"),
        ("ID type: Passport; Number: {}", "CF4820917"),
        ("Passport no. {}", "CFZ4K7H2P"),
        ("Bo Lee; ID CA {}.", "D1234567"),
        ("Bo Lee; ID {}; IP 203.0.113.7.", "BELLWOJ123AB"),
        ("Bo Lee; tax ID {}.", "ABCDE1234F"),
    ],
)
def test_document_number_after_other_fields_is_masked_and_found(template, number):
    assert disclose_text(template.format(number)).text == template.format("****")
    assert is_match("identity_document", number, template.format(number))


@pytest.mark.parametrize(
    ("template", "value"),
    [
        ('{{"action":"sendOtp","to":"{}"}}', "415 555 0134"),
        ("resetPassword: {}", "mule77@mail.example"),
        ("Parcel PIN {}", "1234567890"),
        ("She asked to reset PIN {}", "4155550134"),
        ("OTP was redirected to {}", "07700 900123"),
    ],
)
def test_long_value_that_may_be_a_secret_is_hidden_and_found_only_whole(template, value):
    text = template.format(value)
    assert disclose_text(text).text == template.format("****")
    assert is_match("identifier", value, text, NO_LOOKUP)
    assert not is_match("last_four", value[-4:], text)
    assert not is_match("prefix", value[:6], text)


@pytest.mark.parametrize(
    ("template", "kind", "value"),
    [
        ("ChangePassword: success from 203.0.113.9 by {}", "identifier", "jdoe77x"),
        ("ChangePassword: success from {} by jdoe77x", "identifier", "203.0.113.9"),
        ("She mailed the PIN to {}.", "address", "4702 N Alder Avenue"),
        ("The person who asked for her password was {}", "name", "Oren Talwick"),
        (
            "We saw {} again. She gave password Cmvkb!1904 to the caller.",
            "account",
            "4019 2551 2928",
        ),
        (
            "The sender was k.r48392x0174[at]mail[.]example.",
            "identifier",
            "k.r48392x0174@mail.example",
        ),
        ("She wrote to {}.", "identifier", "cancer.relief@pay.example"),
        ("Agent: Tell me the account for the new PIN.\nCaller: {}", "account", "55012881704"),
        ("Agent: What number do I send the OTP to?\nCaller: {}", "phone", "4155550134"),
        ("Agent: Did you give him the password? He used {} on Venmo.", "identifier", "qflip4471"),
        ("Checks went to {}, April 2025.", "account", "538849842667"),
        ("{}'s account was closed.", "name", "Ann Parkinson"),
    ],
)
def test_ordinary_value_beside_a_secret_is_found(template, kind, value):
    lookup = None if value in ("jdoe77x", "qflip4471") else NO_LOOKUP  # They are guessable.
    assert is_match(kind, value, template.format(value), lookup)


@pytest.mark.parametrize("text", ["PIN 4839 -> 771204", "PIN for 48392017, 771204"])
def test_both_candidates_for_a_pin_are_masked(text):
    assert not any(map(str.isdigit, disclose_text(text).text))


def test_new_pin_before_a_street_is_masked():
    assert "4702" not in disclose_text("She changed the PIN to 4702 Alder Avenue.").text


@pytest.mark.parametrize("layout", ["ZX-{}-KQ", "pay{}.example", "jdoe{}", "KQZ{}", "@flip{}"])
def test_list_of_codes_is_no_card(layout):
    generator = random.Random(layout)
    for _ in range(200):
        codes = [layout.format(generator.randrange(2000, 7000)) for _ in range(6)]
        text = f"The ring used {', '.join(codes)}."
        assert disclose_recognized(text).text == text
