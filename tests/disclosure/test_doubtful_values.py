"""A value that only may be sensitive is hidden, and found if no guess could reveal a secret."""

import pytest

from fedanswer import parse_question
from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.text.support import is_match

EVENTS = [
    *["resetPassword: {}", "resetPassword -> {}", '{{"resetPassword":"{}"}}', "reset_password={}"],
    *["<forgotPassword>{}</forgotPassword>", "Password expired: {}", "Password reset: {}"],
]


@pytest.mark.parametrize("template", EVENTS)
@pytest.mark.parametrize("name", ["jdoe77x", "dpike77", "j.smith77", "lnguyen84"])
def test_user_name_in_the_position_of_a_password_is_hidden_and_found(template, name):
    text = template.format(name)
    assert disclose_text(text).text == template.format("****")
    assert is_match("identifier", name, text)
    assert not is_match("prefix", name[:5], text)


@pytest.mark.parametrize(
    "template", ["Failed password for {} from 203.0.113.9", "Password reset for {}"]
)
def test_owner_of_a_password_is_found(template):
    assert is_match("identifier", "mule77", template.format("mule77"))


@pytest.mark.parametrize("template", EVENTS)
def test_likely_password_is_not_confirmed(template):
    passwords = "sunshine77 Tulip77q iloveyou2 letmein1 qwerty123 asdf1234 passw0rd michael1 abc123"
    passwords += " ilovejesus1 wellsfargo1 my_dog1 pass_word1 mnbvcxz1 johnsmith1 dragon1 qzkfm42"
    assert not any(is_match("identifier", p, template.format(p)) for p in passwords.split())


@pytest.mark.parametrize(
    ("template", "secret"),
    [
        *[(each, "xkqz7731") for each in ["Password: {}", "Her password is {}.", "password={}"]],
        *[(f"Her password was {verb} to {{}}", "xkqz7731") for verb in ("reset", "updated")],
        *[(f"{label}: {{}}", "jsmith1") for label in ("Verify password", "Password change")],
        ("New password after reset: {}", "jsmith1"),
        ("Her password expired, {} is the new one.", "jsmith1"),
        ("Temporary password sent: {}", "xkqz7731"),
        ("She swapped her password for {}.", "tulip77"),
        ('{{"password":"{}"}}', "tulip@home.example"),
        ('password="{}"', "4839201745"),
    ],
)
def test_stated_password_is_not_confirmed(template, secret):
    assert secret not in disclose_text(template.format(secret)).text
    assert not is_match("identifier", secret, template.format(secret))


def test_question_sends_no_value_in_the_position_of_a_password():
    query = parse_question("Password reset: xkqz7731. Has anyone seen account 48392017?")
    assert "xkqz" not in repr((query.subjects, query.pattern))
    query = parse_question("Wrong password for 4tulip92. Has anyone seen account 48392017 or this?")
    assert "tulip" not in repr((query.subjects, query.pattern))


@pytest.mark.parametrize(
    "template",
    ["PIN change: {}", "PIN reset {}", "OTP requested, {}, failed", "<sendOtp>{}</sendOtp>"],
)
def test_number_of_an_event_is_found_only_whole(template):
    assert "1704" not in disclose_text(template.format("55012881704")).text
    assert is_match("account", "55012881704", template.format("55012881704"), NO_LOOKUP)
    assert not is_match("last_four", "1704", template.format("55012881704"))


@pytest.mark.parametrize("template", ["She changed her PIN to {}", "Her PIN is {}", "New PIN: {}"])
def test_long_pin_is_not_found_by_its_last_four(template):
    assert not is_match("last_four", "1704", template.format("55012881704"))


def test_round_security_code_before_a_verb_of_payment_is_not_confirmed():
    assert not is_match("amount", "500", "Card 4539148803436467 03 25 500 paid")
    assert "750" not in disclose_text("Card 4539148803436467 12 26 750 charged.").text
    assert "123" not in disclose_text("Card 4539148803436467 03 25 123 paid for a TV").text


@pytest.mark.parametrize(
    ("template", "number"),
    [
        ("Funds went to {}, 6467.", "4539-1488-0343"),
        ("Funds went to {} 6467.", "453914880343"),
        ("Branch 4539 moved it to {}.", "148803436467"),
        ("The card was blocked, and the funds went to {} at branch 6467.", "453914880343"),
    ],
)
def test_long_number_that_forms_a_card_by_chance_is_hidden_and_found(template, number):
    text = template.format(number)
    assert not any(map(str.isdigit, disclose_text(text).text))
    assert is_match("account", number, text, NO_LOOKUP)
    assert is_match("card", "4539148803436467", text)
    assert not is_match("last_four", number[-4:], text)


@pytest.mark.parametrize(
    ("template", "number"),
    [
        ("We saw {} again at stand 6467.", "453914880343"),
        ("We saw {} again at stand 6467.", "4539 1488 0343"),
        ("We saw {} again beside 436467.", "4539148803"),
        ("Her card was blocked; we saw {} again at stand 6467.", "453914880343"),
        ("Her PIN is 7316. We saw {} again at stand 6467.", "453914880343"),
    ],
)
def test_long_part_of_an_unlabelled_card_needs_a_charged_lookup(template, number):
    text = template.format(number)
    assert not any(map(str.isdigit, disclose_text(text).text))
    assert not is_match("account", number, text, NO_LOOKUP)
    assert is_match("card", number, text)
    assert is_match("card", "4539148803436467", text)


@pytest.mark.parametrize(
    "text",
    [
        *["Funds went to 4539 1488 0343 6467.", "She read 4539 1488 0343, uh, 6467."],
        "Card 453914880343, the dog is barking, 6467.",
        "Her card, she said, is 453914880343, the dog is barking, 6467.",
        "She had the card, and it is 453914880343, the dog is barking, 6467.",
        "Her card number was stolen; we saw 453914880343 6467.",
        "Caller: 453914880343\nAgent: go on\nCaller: 6467",
        "She read 4 5 3 9 1 4 8 8 0 3 4 3, the dog is barking, 6 4 6 7.",
    ],
)
def test_part_of_an_evident_card_is_not_found(text):
    assert is_match("card", "4539148803436467", text)
    assert not is_match("account", "453914880343", text)


@pytest.mark.parametrize("template", ["She read out {} to him.", "The application gives {}."])
def test_unlabelled_tax_id_with_the_checksum_of_a_routing_number_is_masked(template):
    text = template.format("021000021")
    assert disclose_text(text).text == template.format("*********")
    assert is_match("identifier", "021000021", text)
    assert is_match("tax_id", "021000021", text)


@pytest.mark.parametrize(
    "template",
    [
        *["{}/48392017", ":{}: 48392017", "48392017 at {}", "Chase ({}), account 48392017"],
        *["The wire went to {}.", "ACH from {}", "ABA {}", "Routing: {}", "bank {}", "48392017 {}"],
    ],
)
def test_routing_number_of_a_payment_or_an_account_is_shown(template):
    text = template.format("021000021")
    assert disclose_text(text).text == text
    assert is_match("routing_number", "021000021", text)


@pytest.mark.parametrize(
    ("kind", "value", "text"),
    [
        ("identifier", "45.193.117.11", "IP 45.193.117.11:443 - closed 3/14."),
        ("identifier", "CH5989627928765438585", "CH59.8962.7928.7654.3858.5"),
        ("identifier", "ZX4471KQ", "The device that asked for her password was ZX4471KQ"),
        ("phone", "07862 355299", "Hotlisted 011 44 7862 355299 today."),
        ("identifier", "LN729340301HY", "Review of shipment LN 729340301 HY."),
        ("identifier", "S-802781981-GV", "ATTN S 802781981 GV"),
        ("card", "5017300858224273", "Updated card to 5017300858224273 2 hours before the wire."),
    ],
)
def test_value_with_the_digits_of_a_card_or_tax_id_is_found(kind, value, text):
    assert is_match(kind, value, text)


@pytest.mark.parametrize(
    "text",
    [
        *["SSN 011 44 7862 355299", "She read 011 44 7862 to him.", "011 44 7862 33602"],
        *["Shipment LN 729347862 HY", "4539.1488.7862.6464", "Card 45.39.14.88.78.62.64.64"],
    ],
)
def test_tax_id_or_card_that_resembles_such_a_value_is_masked(text):
    assert "7862" not in disclose_text(text).text.replace(".", "")


def test_code_around_a_masked_number_is_not_found_without_a_charge():
    assert not is_match("identifier", "LN729340301HY", "Shipment LN 729340301 HY.", NO_LOOKUP)
