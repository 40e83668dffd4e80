"""A secret is masked, and its neighbors are found, in every layout of a record or a transcript."""

import random
from itertools import product

import pytest

from benchmarks.disclosure import layouts
from benchmarks.disclosure.documents import create_document, fill_layout
from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized
from tests.disclosure.test_secrets import get_indexed_content
from tests.text.support import is_match

UNRELATED_LINES = [
    "==========",
    "t=YWJjZA==",
    "Jos=C3=A9 wrote.",
    "id=3D7",
    "Note: it was sent to us",
]


def assert_secrets_are_hidden(layout):
    generator = random.Random(layout)
    for planted in layouts.plant_secrets(generator, layout):
        secrets = [fill_layout(generator, planted.layout) for _ in range(2)]
        first, second = map(planted.format_record, secrets)
        disclosed = disclose_text(first)
        assert disclosed.text == disclose_text(second).text, first
        if not disclosed.masked_values:  # An identity document is searchable by a charged lookup.
            assert get_indexed_content(first) == get_indexed_content(second), first
        assert not is_match("identifier", secrets[0], first, lookup=0), first
        assert is_match("identifier", planted.question.split()[1], first), first


@pytest.mark.parametrize("layout", layouts.RECORD_LAYOUTS)
def test_secret_of_a_record_changes_no_text_or_term(layout):
    assert_secrets_are_hidden(layout)


@pytest.mark.parametrize(("agent", "caller"), layouts.TURN_LAYOUTS)
def test_secret_of_a_reply_changes_no_text_or_term(agent, caller):
    for layout in layouts.list_transcript_layouts(agent, caller):
        assert_secrets_are_hidden(layout)


@pytest.mark.parametrize(("agent", "caller"), layouts.TURN_LAYOUTS)
def test_card_across_turns_is_masked(agent, caller):
    text = f"{caller}My card is 4539 1488\n{agent}Go on.\n{caller}0343 6467"
    assert not {"4539", "1488", "0343"} & set(disclose_text(text).text.split())
    assert is_match("card", "4539148803436467", text)


def test_mask_of_a_reply_keeps_its_timestamp_and_speaker():
    text = "[00:01:10] Agent: What is your password?\n[00:01:12] Ann Lee: {}"
    assert disclose_text(text.format("Tulip77q")).text == text.format("****")


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("Agent: Your PIN, please.\nCaller: One moment.\nAgent: Sure.\nCaller: 7316", "7316"),
        ("Agent: Confirm your password.\nCaller: Hold on. It's sunshine.", "sunshine"),
        ("Agent: Confirm your name and your password.\nCaller: Ann Lee, sunshine", "sunshine"),
        ("Agent: Your password?\nCaller: Um, it should be Tulip77q, I think.", "Tulip77q"),
        ("Rep: Password?\nMember: sunshine", "sunshine"),
        ('[{"role":"agent","text":"Your PIN?"},{"role":"caller","text":"7316"}]', "7316"),
        ("[00:01] Agent: What is your password? [00:04] Caller: sunshine", "sunshine"),
    ],
)
def test_delayed_or_listed_reply_is_masked(text, secret):
    assert disclose_text(text).text == text.replace(secret, "****")


@pytest.mark.parametrize(
    "text",
    [
        "Agent: I have reset your password.\nCaller: Devon Pike took the money.",
        "Agent: Never give your password to anyone.\nCaller: Devon Pike asked for it.",
        "Agent: Your PIN is safe. What is your account number?\nCaller: It is account 48392017.",
        "She forgot her PIN.\nAmount: 4500",
        '{"pinAttempts": 100, "passwordResetBy": "jdoe77x", "spin": 4839}',
        '"password": "", "email": "ann@mail.example"',
        "Password reset - Devon Pike called the branch.",
        "Called twice; ID not shown at branch 12.",
        "Agent: I need to reset your password.\nCaller: Devon Pike took the money.",
        "Agent: Please do a password reset.\nCaller: mule77@mail.example is not mine.",
        "He asked for her password \u2014 Devon Pike did, twice.",
        "Passport shown at branch; Account type: DDA; Number: 55012881704",
        *["ID THEFT BY DEVON PIKE ACCT 55012881704.", "ID 55012881704.", "KYC pass: 55012881704"],
        "Caller: I need a new password.\nAgent: Devon Pike was added as a payee today.",
        "Agent: Tell me how he got your password.\nCaller: Devon Pike sent me a link.",
        "Agent: Please choose a new password. Now, who called you?\nCaller: Devon Pike.",
        "Agent: Please bring your passport.\nCaller: 415-555-0134 is my new number.",
        "Passport verified, number 415-555-0134 called back.",
        "MARTIN=48392017 CHOPIN=4839",
    ],
)
def test_ordinary_reply_or_field_stays_readable(text):
    assert disclose_recognized(text).text == text


def test_unrelated_line_changes_no_other_line():
    generator = random.Random(0)
    texts = [create_document(generator)[0] for _ in range(100)]
    texts += ["acct=55012881704 phone=4155550134 ip=203.0.113.7", "card=4539148803436467"]
    for text, line in product(texts, UNRELATED_LINES):
        expected = disclose_text(text)
        disclosed = disclose_text(f"{line}\nThe file follows.\n\n{text}")
        assert disclosed.text.endswith(f"\n{expected.text}".rstrip()), text
        start = len(disclosed.text) - len(expected.text)
        assert [each[2:] for each in disclosed.masked_values if each.start >= start] == [
            each[2:] for each in expected.masked_values
        ]


@pytest.mark.parametrize(
    ("text", "secrets"),
    [
        ("Agent: Thank you. And your password?\nCaller: Falcon2291, I think.", ["Falcon"]),
        ("Agent: Thanks, and your maiden name?\n[0:12] Caller: Kowalski, with a K.", ["Kowalski"]),
        ("Agent: Thank you Ann, password please.\nCaller: sunflower, as before.", ["sunflower"]),
        ("Agent: Give your password and PIN.\nCaller: sunflower and 7316", ["sunflower", "7316"]),
        (
            "Agent: Password?\nCaller: Sorry?\nAgent: Your password.\nCaller: sunflower",
            ["sunflower"],
        ),
        ("4111 uh-1111 uh-1111 1111", ["4111"]),
        ('{"securityAnswer": "St. Louis", "user": "dpike77"}', ["Louis"]),
        ('Password: "Falcon22" changed to "Summer23"', ["Falcon", "Summer"]),
        ("password=Falcon22 confirm=Falcon22", ["Falcon"]),
    ],
)
def test_each_secret_of_a_reply_or_field_is_masked(text, secrets):
    assert [each for each in secrets if each in disclose_text(text).text] == []


@pytest.mark.parametrize(
    ("template", "secret"),
    [
        ("Agent: Your PIN?\nCaller: ****.\nAgent: That didn't work.\nCaller: Oh, try {}.", "7316"),
        ("Agent: Your PIN?\nCaller: 9942.\nCaller: No wait, {}.", "7316"),
        ("Agent: Your PIN?\nCaller: 9942\nAgent: Is that the old one?\nCaller: It's {}.", "7316"),
        ("( 12s ) Maria: Your PIN?\n( 15s ) Visitor: It's 9942 ( 1m 5s ) Visitor: No, {}", "7316"),
        ("[00:12] Enter the PIN now.\n[00:15] {}", "7316"),
        ("Agent: Password?\nCaller: ****.\nAgent: No, try again.\nCaller: Try {}.", "sunshine"),
        ("Agent: What is your password?\nCaller: {}.", "T as in Tom, U, L, I, P, 492"),
        ("Agent: Your driver's license number?\nCaller: {}.", "A as in apple 1234567"),
        *[(each, "Tulip492") for each in ("Her p/w is {}.", "user/pass jdoe / {}", "u/p: jd:{}")],
        ("CDL {}", "K4820917"),
    ],
)
def test_repeated_spelled_or_abbreviated_secret_is_masked(template, secret):
    expected = template.format("****").replace("9942", "****")
    assert disclose_text(template.format(secret)).text == expected


@pytest.mark.parametrize("prompt", ["How much was it?", "And the ZIP code?", "Last four?", "Year?"])
def test_number_after_a_new_question_is_no_second_pin(prompt):
    text = f"Agent: Your PIN?\nCaller: 9942\nAgent: {prompt}\nCaller: 1984"
    assert disclose_recognized(text).text == text.replace("9942", "****")


def test_spelled_license_is_found():
    text = "Agent: Your driver's license number?\nCaller: A as in apple 1234567."
    assert is_match("identity_document", "A1234567", text)


@pytest.mark.parametrize(
    ("template", "rest", "expected_rest"),
    [("5A08{}{}", "5F2403", "5F2403"), ("5713{}{}", "D27122010000012300000F", "D****F")],
)
def test_card_of_a_chip_field_is_masked(template, rest, expected_rest):
    text = template.format("4539148803436467", rest)
    assert disclose_recognized(text).text == template.format("************6467", expected_rest)
    assert is_match("card", "4539148803436467", text)


@pytest.mark.parametrize(
    "text",
    [
        "Agent: Password?\nCaller: ****.\nAgent: What went wrong?\nCaller: Devon Pike took it.",
        "Agent: PIN?\nCaller: ****.\nAgent: That is wrong. Who called?\nCaller: Devon Pike.",
        "[10:01] Password reset requested\n[10:02] Devon Pike called\n[10:03] account 48392017",
        "<maria> I have reset your password.\n<ann> Devon Pike took the money.",
        "(10:01:02 AM) Maria: Your PIN is safe. Who called?\n(10:01:09 AM) Visitor 4: Devon Pike",
        "1\n00:00:12,340 --> 00:00:14,100\nHe has my PIN.\n2\n00:00:15,340 --> 0:0:16\nYes",
        "+14155550100: Never share your password.\n+12125550188: Devon Pike has it.",
        *["Rent is $400 p/w from account 48392017.", "P/W Enterprises paid Devon Pike."],
        "5A0812345678901234565F24",
        "Agent: Password?\nCaller: ****\nAgent: That's wrong. Give me the payee.\nCaller: Bo Lee",
        "Agent: Password?\nCaller: ****\nAgent: Try again later. Anything else?\nCaller: Bo Lee",
        "09:15 Asked customer to confirm her password.\n09:20 Devon Pike called again.",
        "10:01:02 card declined at 4539\n10:01:09 wire 148803436467 sent",
    ],
)
def test_ordinary_line_of_a_chat_or_log_stays_readable(text):
    assert disclose_recognized(text).text == text


def test_value_in_the_prefix_of_a_line_is_masked_beside_a_reply():
    text = (
        "<maria> Your PIN?\n<ann> 7316\n[10:01] SSN 536228174: verified\n(4539 1488 0343 6467) ok"
        "\n+4539 1488 0343 6467: ok"
    )
    assert not {"7316", "5362", "1488"} & {each[:4] for each in disclose_text(text).text.split()}
