"""Which of several labels a value belongs to."""

import re
from itertools import product

import pytest

from fedanswer.member.disclosure import disclose_text
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

SENSITIVE_VALUES = [
    *product(
        ["SSN", "social security number", "tax ID"], ["536-22-8174", "536228174", "536 22 8174"]
    ),
    *product(["OTP", "verification code", "code"], ["482913", "482 913", "482-913"]),
    *product(["PIN", "passcode"], ["7316", "1987", "seven three one six", "siete tres uno seis"]),
    *product(["passport", "driver's license number"], ["K4820917", "548201977"]),
    *product(["password"], ["Tulip#8841x", "sunshine", "butterfly"]),
    ("CVV", "731"),
    ("security answer", "Quillfeather"),
    ("mother's maiden name", "Van Dyke"),
    ("Medicare number", "1EG4-TE5-MK73"),
]
SENTENCES = [
    "The {} used to open the account was {}.",
    "The {} sent to her phone was {}.",
    "The {} on the checking account is {} and it was never changed.",
    "The {} for account 48392017 is {}.",
    "The {} for the card ending in 6467 was {}.",
    "The {} given on the loan application: {}",
    "The {}, which he read from his cell phone, was {}.",
    "The {} that was used on 3 accounts in the case was {}.",
    "The {} texted to 415-555-0134 for the transaction was {}.",
    "The {} that the caller supplied at the Eastgate branch for the new savings account was {}.",
    "Agent: What is the {} on the account?\nCaller: {}.",
    "Name: Orla Venkmann; Account: 48392017; {}: {}; Phone: 415-555-0134.",
    "Account 48392017 | {}: {} | Branch 12",
]


@pytest.mark.parametrize("sentence", SENTENCES)
def test_sensitive_label_beats_a_nearer_harmless_one(sentence):
    for (label, value), convert in product(SENSITIVE_VALUES, [str, str.upper]):
        text = disclose_text(convert(sentence.format(label, value))).text
        assert set(re.findall(r"\w+", convert(value))).isdisjoint(re.findall(r"\w+", text)), text
        for number in ("48392017", "415-555-0134", "6467"):
            assert (number in text) == (number in sentence), text


@pytest.mark.parametrize(
    ("template", "value"),
    [
        ("The account was opened with {}.", "536-22-8174"),
        ("Reference {} was given.", "536-22-8174"),
        ("Her SSN and account number are {} and 48392017.", "536228174"),
        ("Her PIN and account number are {} and 48392017.", "7316"),
        ("He changed the PIN on the account to {}.", "7316"),
        ("He changed the PIN on the account to {}.", "1987"),
        ("OTP sent to phone {} was read out.", "482913"),
        ("{} is your Acme verification code.", "482913"),
        ("The last four of the SSN on the account are {}.", "8174"),
        ("Agent: Please give me the PIN on the account.\nCaller: {}.", "7316"),
        ("Mi seguro social es {}.", "cinco tres seis veintidós ochenta y uno setenta y cuatro"),
        ("Her PIN is {}.", "her birth year"),
        ("The PIN for the card was {}, so he guessed it.", "the last four of her phone"),
        ("His password is {}.", "his dog's name followed by 1984"),
        ("She uses {} as her PIN.", "her wedding anniversary"),
        ("The password is {}.", "tulip two two nine one"),
        ("The password is {}.", "sunshine with a capital S and an exclamation mark"),
        ("My password is {}.", "capital T, u, l, i, p"),
        ("Name: Ann Lee; Password: {}; Account: 48392017.", "blue horse staple"),
        ("Account: 48392017; Password: {}.", "wicked"),
        ("The victim takes {} daily.", "donepezil"),
        ("She needed the money for {}.", "Eliquis"),
        ("He is on {} and was confused.", "lorazepam"),
        ("The caller asked for her Medicare number, {}.", "1EG4TE5MK73"),
        ("Medicare ID {} was billed.", "1EG4 TE5 MK73"),
        ("She read out {} to him.", "1EG4-TE5-MK73"),
    ],
)
def test_value_is_masked_and_nothing_else(template, value):
    before, after = template.split("{}")
    text = disclose_recognized(template.format(value)).text
    assert set(text.removeprefix(before).removesuffix(after)) - set("- ") == {"*"}, text


@pytest.mark.parametrize(
    "text",
    [
        "The PIN for account 48392017 was changed.",
        "She gave her PIN and the account was 48392017.",
        "She gave her PIN and check 1042 cleared.",
        "He used her PIN to access the account in 2022.",
        "The OTP was sent to phone 4155550134.",
        "The OTP was sent to her phone ending in 0134.",
        "The PIN was used at the ATM to withdraw 500 dollars.",
        "He got the OTP and sent the money to 61720394.",
        "PIN verified, wire to 61720394 released.",
        "After the PIN change he withdrew 2500 in cash.",
        "The code was sent to 555-0187.",
        "The account that needed the PIN was 61720394.",
        "He gave his SSN and account 483920174.",
        "A stolen SSN opened an account at routing 123456780.",
        "SSN: none; Account: 483920174.",
        "PIN: unknown; Amount: 950; Check: 1042.",
        "Card: 6467; Amount: 950; Store: 1182; Lane: 12; Zip: 33602.",
        "Her card was stolen and funds went to 4839 2017 4455 on 2 days.",
        "I never gave him my password, he was able to take over the account.",
        "She called Medicare (800-555-0134) about it.",
        "The wire went to Ada Okanoma and Nikos Kokinitis.",
    ],
)
def test_harmless_value_beside_a_sensitive_label_stays_readable(text):
    assert disclose_recognized(text).text == text


def test_label_ends_at_its_own_value():
    text = disclose_text("SSN 536228174 account 483920174. PIN is 7316 and the loss was 4500.").text
    assert text == "SSN ********* account 483920174. PIN is **** and the loss was 4500."


@pytest.mark.parametrize(
    ("template", "account"),
    [("The account linked to that SSN is {}.", "592837461"), ("ACH debit {}.", "7731004599218802")],
)
def test_account_after_a_sensitive_label_is_masked_and_found(template, account):
    assert account not in disclose_text(template.format(account)).text
    assert is_match("account", account, template.format(account))


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("Card 4539 1488, my password is sunshine, 0343 6467.", "sunshine"),
        ("Card 4539 1488, sorry, I have diabetes, 0343 6467.", "diabetes"),
        ("Wired 2628-6678 to 4526 Elm Avenue. The password was Pzkzm!3643.", "Pzkzm"),
    ],
)
def test_secret_inside_an_interrupted_card_is_masked(text, secret):
    assert secret not in disclose_text(text).text
