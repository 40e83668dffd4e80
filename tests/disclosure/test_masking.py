import random

import pytest

from benchmarks.disclosure import values
from fedanswer.common.protocol.query import Part
from fedanswer.member.disclosure import DisclosureRules, disclose_text
from fedanswer.member.text.lookups import REQUIRED_LOOKUP, classify_lookup
from tests.disclosure.support import disclose_recognized

CARD, SSN = "4539148803436467", "536228174"


@pytest.mark.parametrize(
    ("text", "expected_text", "expected_value"),
    [
        ("card 4539 1488 0343 6467", "card **** **** **** 6467", CARD),
        ("used 4539-1488-0343-6467 3 times", "used ****-****-****-6467 3 times", CARD),
        (f"account {CARD}", "account ************6467", CARD),
        (f"card {CARD}0928", "card " + "*" * 20, CARD),
        (f"{CARD}|09/28|731", "************6467|09/28|****", CARD),
        (f";{CARD}=28091015432112345678?", ";************6467=****?", CARD),
        ("?cc=4539%201488%200343%206467", "?cc=****%20****%20****%206467", CARD),
        ("card 4539 1488 0343 6468", "card **** **** **** ****", "4539148803436468"),
        (
            "Caller: it is 4539 1488\nAgent: 1488\nCaller: 0343 6467",
            "Caller: it is **** ****\nAgent: ****\nCaller: **** 6467",
            CARD,
        ),
        ("Jo Roe: my social is 536 22 Jo Roe: 8174", "Jo Roe: my social is *** ** ****", SSN),
        (f"SSN{SSN}", "SSN*********", SSN),
        ("SSN \uff15\uff13\uff16-22-8174", "SSN ***-**-****", SSN),
        ("it's five three six, double two, eighty-one seventy four", "it's * * *, **, ** **", SSN),
        ("She said 53622-8174 was stolen.", "She said *****-**** was stolen.", SSN),
        ("Ann Lee XY 53622-8174", "Ann Lee XY *****-****", SSN),
        ("WIRE OUT He is 249505502.", "WIRE OUT He is *********.", "249505502"),
        ("The bank verified 249505502.", "The bank verified *********.", "249505502"),
        (f"Saw DD-3444-RT and {SSN}", "Saw DD-3444-RT and *********", SSN),
        ("60116096524877 and then 62", "************** and then **", "6011609652487762"),
        ("see 536228174.pdf", "see *********.pdf", SSN),
        ("EIN 12-3456789 14:32", "EIN **-******* 14:32", "123456789"),
        ("holder 123.456.789-09", "holder ****", "12345678909"),
        ("Jo Roe; ID 4821-3100.", "Jo Roe; ID ****.", "48213100"),
        ("NINO SR141716A", "NINO ****", "sr141716a"),
        ("passport no. X4821310", "passport no. ****", "x4821310"),
        ("driver's license (FL) R200-415-84-057-0", "driver's license (FL) ****", "r200415840570"),
    ],
)
def test_identity_value_is_masked_and_searchable(text, expected_text, expected_value):
    disclosed = disclose_recognized(text)
    assert disclosed.text == expected_text
    (value,) = disclosed.masked_values
    assert value.value == expected_value
    assert disclosed.text[value.start] == "*"
    assert expected_value not in repr(disclosed)


@pytest.mark.parametrize(
    ("template", "secret"),
    [
        ("CVV {} was entered.", "731"),
        ("She gave the caller her PIN {}.", "7316"),
        ("The PIN for the account is {}.", "7316"),
        ("Agent: What is your PIN?\nCaller: {}.", "seven three one six"),
        ("{} is her PIN.", "7316"),
        ("THE PIN SHE USED WAS {} AT MAIN ST BRANCH.", "7316"),
        ("He read out the one-time code, {}, to them.", "482 913"),
        ("The three digits on the back are {}.", "7 3 1"),
        ("Her password is {} and was reused.", "sunshine"),
        ("He used password {} to log in.", "Tr0ub4dor&3"),
        ("pw: {}", "hunter2"),
        ("Her password is now {}.", "sunshine"),
        ("Her password is also {}.", "Tulip2291"),
        ("She used {} as her online banking password.", "Tulip#2291"),
        ("The password that she typed into the form, {}, is old.", "tulip2291"),
        ('{{"password": "{}"}}', "sunshine"),
        ("Her login is jroe / {}.", "Tulip#2291"),
        ("Creds: jroe@mail.example:{}", "Tulip2291"),
        ("https://jroe:{}@portal.example/login", "sunshine"),
        ("Her passphrase is {}.", "purple monkey dishwasher"),
        ("The one-time code was {}.", "X7K2PQ"),
        ('The password was changed to "{}" on Monday.', "blue horse staple"),
        ("Mother's maiden name is {}.", "Van Dyke"),
        ("Security answer: {}.", "Rusty"),
        ("The victim has {} and lives alone.", "Alzheimer's disease"),
        ("He was diagnosed with {} in May.", "Guillain-Barre syndrome"),
        ("She is in hospital with {}.", "pancreatitis"),
    ],
)
def test_secret_or_condition_is_masked_and_not_searchable(template, secret):
    disclosed = disclose_text(template.format(secret))
    assert (disclosed.text, disclosed.masked_values) == (template.format("****"), [])


@pytest.mark.parametrize(
    "text",
    [
        "Funds moved to DDA 493687355.",
        "Accounts 493687355, 493687356 and 493687357 are linked.",
        "The code SR141716A was in the memo.",
        "The wire went to 021000021.",
        "She sent 500 on 12 March 2026.",
        "Call (415) 555-0134 or +44 20 7946 0958.",
        "IBAN GB82 WEST 1234 5698 7654 32 received it.",
        "Device 3f2504e04f8911d39a0c0305e82c3301 logged in from 203.0.113.77.",
        "Device 12345678-1234-4321-8765-a56642661417 is new.",
        "Card ending 6467 was charged $1,250.00 on 03/14/2026 at store 1182.",
        "The ZIP code is 33602-1182.",
        "He lives in Tampa, FL 33602-1182.",
        "Mail went to 12 Main St, Tampa 33602-1182.",
        "Mail went to PO Box 12, tampa fl 33602-1182.",
        "The wire was sent to 249505502.",
        "Her password was reset and the PIN was changed on 3/14.",
        "cancer charity scams",
        "The password was reset by jroe1984 from device ab12cd34ef.",
        "A password reset link went to crook77@mail.example from secure24.example.",
        "The password reset preceded a payment to $mule2291.",
        "The password reset came from user tulip2291.",
        "Password reset, then Zelle to jdoe77.",
        "Login from Chrome/Windows10 at noon.",
        "Login from 103[.]145[.]121[.]133.",
        "See 15 U.S. Code 1681.",
    ],
)
def test_ordinary_number_stays_readable(text):
    assert disclose_recognized(text)[:3] == (text, [], [])


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("PIN changed from 7316 to 5530.", "PIN changed from **** to ****."),
        ("Password changed from Tulip2291 to Daisy5530.", "Password changed from **** to ****."),
        (f"{CARD}, exp 09/28, sec 731", "************6467, exp 09/28, sec ****"),
        (f"{CARD} CID 731", "************6467 CID ****"),
    ],
)
def test_second_value_after_one_label_is_masked(text, expected):
    assert disclose_text(text).text == expected


def test_card_in_irregular_groups_is_masked_despite_many_interruptions():
    text = ", the dog is barking, ".join(["45", "39", "14", "8803", "43", "64", "67"])
    assert {each.value for each in disclose_text(text).masked_values} == {CARD}
    assert "".join(filter(str.isdigit, disclose_text(text).text)) == CARD[-4:]


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("We saw 4019 2551 2928, password Cmvkb!1904 too.", "Cmvkb"),
        ("We saw 4019 2551 2928. Her password is 1904.", "1904"),
        ("We saw 4019 2551 2928 again. She gave password Cmvkb!1904 to the caller.", "Cmvkb"),
        ("Card 12, 60, 11, 86, 58, 05, 19, 85, the dog is barking, 04.", "19"),
        ("We saw 4019 2551 [password: sunshine] 2928 1904.", "sunshine"),
    ],
)
def test_secret_inside_a_card_is_masked(text, secret):
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("The PIN she used was 7316 Main Street branch confirmed.", "7316"),
        ("Agent: What is your PIN?\nCaller: 7316 Thank You Dr Lee", "7316"),
        ("The PIN Was Changed To 7316 At Main St ATM.", "7316"),
        ("She gave the caller her PIN, 7316 7316 7316.", "7316"),
        ("Agent: What is the one-time code?\nCaller: okay 482 913 482 913", "913"),
        ("Agent: What is your PIN?\nCaller: sure 7316 415 555 0134", "7316"),
        ("He used 4539 1488 0343 ok. it's6467.", "4539"),
    ],
)
def test_secret_that_resembles_the_start_of_another_value_is_masked(text, secret):
    assert secret not in disclose_text(text).text


def test_table_of_small_numbers_holds_a_card_only_in_a_cards_layout():
    table = " ".join(map(str, random.Random(1).choices(range(100), k=1000)))
    disclosed = disclose_recognized(f"Deposits by day: {table} 4539 1488 0343 6467 {table}")
    assert [each.value for each in disclosed.masked_values] == [CARD]


def test_no_generated_card_or_tax_id_leaks():
    generator = random.Random(1)
    generated = [values.create_sensitive_value(generator) for _ in range(2000)]
    assert [value.text for value in generated if values.is_leaked(value)] == []


def test_at_most_one_percent_of_labelled_accounts_are_masked():
    generator = random.Random(1)
    assert sum(values.is_masked(values.create_account(generator)) for _ in range(2000)) <= 20


def test_member_pattern_is_masked_and_not_searchable():
    rules = DisclosureRules(mask_patterns=(r"EMP-\d+", r"\d{3}-\d\d-\d{4}"))
    disclosed = disclose_text("Teller emp-4471 saw 536-22-8174.", rules)
    assert (disclosed.text, disclosed.masked_values) == ("Teller **** saw ****.", [])


@pytest.mark.parametrize(
    ("kind", "value", "expected"),
    [
        ("identifier", "536-22-8174", True),
        ("identifier", CARD, True),
        ("identifier", "X4821310", True),
        ("card_last_four", "6467", True),
        ("account", SSN, False),
        ("identifier", "415-555-0134", False),
        ("identifier", "203.0.113.77", False),
    ],
)
def test_only_a_masked_kind_or_an_unlabelled_masked_shape_is_a_lookup(kind, value, expected):
    assert (classify_lookup(Part(kind, value)) == REQUIRED_LOOKUP) == expected
