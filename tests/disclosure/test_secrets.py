"""No part of a query confirms a number that may be a labelled secret, even by a charged lookup."""

import random
from itertools import product

import pytest

from tests.text.support import analyze_text, get_sentence_terms, is_match

LABELS = ["PIN", "OTP", "passcode", "one-time code", "verification code", "security code"]
TEMPLATES = [
    "Her {label} is {value}.",
    "She swapped her old {label} for {value}.",
    "He traded the temporary {label} for {value} that evening.",
    "For the {label} she settled on {value}.",
    "The {label} was based on {value}.",
    "We reset the {label} for {value}.",
    "She changed her {label} to {value}.",
    "Her {label} was changed from {value} on Friday.",
    "He set the {label} on the debit card to {value}.",
    "The {label} was left at {value}.",
    "The {label} came to {value}.",
    "She replaced the {label} with {value}.",
    "The {label} sent to her phone was {value}.",
    "The {label} used to open the account was {value}.",
    "The {label} for account 7731004599 is {value}.",
    "The {label}, which he read from his cell phone, was {value}.",
    "She gave the caller her {label}, and he typed {value}.",
    "The caller asked for the {label} and she said {value}.",
    "{value} is her {label}.",
    "She read out {value} ({label}).",
    "Her {label} is {value}. We reset the {label} for {value}.",
    "Her {label} is {value}. At the branch the next day, the suspect entered {value}.",
    "Her {label} is {value}. At the branch the next day, the suspect entered {digits}.",
    "Her {label} is {digits}. At the branch the next day, the suspect entered {value}.",
    "Agent: What would you like to change your {label} to?\nCustomer: Change it to {value}.",
    "Agent: What is the {label} on the account?\nCaller: {value}.",
    "Name: Orla Venkmann; Account: 7731004599; {label}: {value}; Phone: 415-555-0134.",
    "Name,{label},Account\nOrla Venkmann,{value},7731004599\nAnn Lee,{digits},7731004611",
]
DIGIT_NAMES = ["zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine"]
FORMATS = {
    "unbroken": str,
    "spaced": lambda digits: f"{digits[: len(digits) // 2]} {digits[len(digits) // 2 :]}",
    "hyphenated": lambda digits: f"{digits[: len(digits) // 2]}-{digits[len(digits) // 2 :]}",
    "dictated": lambda digits: " ".join(DIGIT_NAMES[int(digit)] for digit in digits),
}


def create_digits(generator, digit_count):
    return "".join(generator.choices("0123456789", k=digit_count))


def get_indexed_content(text):
    """Return all that a query can reach. If two texts have the same, no query tells them apart."""
    batch = analyze_text(text)
    return batch.text, get_sentence_terms(batch)


@pytest.mark.parametrize("template", TEMPLATES)
def test_index_does_not_depend_on_the_digits_of_a_secret(template):
    generator, leaking_texts = random.Random(template), []
    cases = product(LABELS, range(4, 9), FORMATS.values(), [str, str.upper])
    for label, digit_count, format_digits, convert_case in cases:
        first, second = (
            convert_case(template.format(label=label, value=format_digits(digits), digits=digits))
            for digits in [create_digits(generator, digit_count) for _ in range(2)]
        )
        if get_indexed_content(first) != get_indexed_content(second):
            leaking_texts.append(first)
    assert leaking_texts == []


@pytest.mark.parametrize(
    ("template", "secrets"),
    [
        ("Her password is {}.", ["483920174"]),
        ("Her password is {}.", ["536-22-8174"]),
        ("Her password is {}.", ["4539148803436467"]),
        ("Her password is tulip#{}.", ["483920174"]),
        ("The passcode was changed to {}.", ["483920174"]),
        ("The security answer is {}.", ["483920174"]),
        ("Her password is {0}. The next day the suspect entered {0}.", ["483920174"]),
        ("Her backup codes are {}, {}.", ["4839-2017", "5501-2880"]),
        ("Her backup codes are {} {}.", ["48392017", "55012880"]),
        ("Her backup codes are {} and {}.", ["4839 2017", "5501 2880"]),
        ("Her PIN is {}. The OTP was {}.", ["4839 2017", "5501 2880"]),
        ("She gave the OTPs {} / {}.", ["483920", "771204"]),
        ("Her PINs are {} {}.", ["48392", "7316"]),
    ],
)
def test_secret_with_the_shape_of_another_value_is_not_confirmed(template, secrets):
    text = template.format(*secrets)
    kinds = ["account", "identifier", "phone", "tax_id", "card", "identity_document"]
    parts = [*product(kinds, [*secrets, "".join(secrets)])]
    parts += product(["last_four", "card_last_four"], [secret[-4:] for secret in secrets])
    assert [part for part in parts if is_match(*part, text)] == []


@pytest.mark.parametrize(
    "template",
    [
        "We reset the {} for account {}.",
        "We reset the {} on acct #{}.",
        "She swapped the {} for checking {} to a new one.",
        "The {} for account number {} was changed.",
        "The {} for account {} is 7316.",
        "She gave the caller her {}, and he emptied savings account {}.",
        "{}: 7316; Account: {}.",
    ],
)
def test_number_with_its_own_account_label_is_found(template):
    generator = random.Random(template)
    for label, digit_count in product(LABELS, range(5, 13)):
        account = create_digits(generator, digit_count)
        text = template.format(label, account)
        assert account in analyze_text(text).text.decode(), text
        assert is_match("account", account, text), text


@pytest.mark.parametrize(
    ("template", "kind", "value"),
    [
        ("She gave him her PIN along with {}.", "card", "4539 1488 0343 6467"),
        ("We reset the PIN on {}.", "card", "4539 1488 0343 6467"),
        ("Card {} 04/28 731, PIN 7316.", "card", "4539 1488 0343 6467"),
        ("She gave him her PIN along with {}.", "tax_id", "536-22-8174"),
        ("We reset the PIN for {}.", "account", "483920174"),
        ("We reset the PIN on {}.", "account", "4839201745"),
        ("Phone used for 2FA: {}", "phone", "4155550134"),
        ("The account with the compromised PIN is {}.", "account", "483920174"),
        ("Her SSN is {0}. Her password is {0}.", "tax_id", "536228174"),
    ],
)
def test_number_that_is_too_long_for_a_nearby_pin_label_is_found(template, kind, value):
    assert is_match(kind, value, template.format(value))


@pytest.mark.parametrize(
    ("template", "kind", "value"),
    [
        ("The account whose password was reset is {}.", "account", "483920174"),
        ("The account with the stolen password is {}.", "account", "483920174"),
        ("The account where the password had been changed was {}.", "account", "4839201745"),
        ("The phone whose passcode was stolen is {}.", "phone", "4155550134"),
        ("He got the OTP then wired $9,000 to beneficiary {}.", "account", "48392017"),
        ("He got the OTP then wired $9,000 to the beneficiary {}.", "account", "48392017"),
        ("He used the OTP to add payee {}.", "account", "4839-2017"),
        ("PIN reset for member {}.", "account", "48392017"),
        ("PIN reset for member #{}.", "account", "483920"),
        ("PIN changed to 4839, new account {}.", "account", "77120455"),
        ("PIN changed to 4839 for {}.", "account", "77120455"),
        ("He reset PIN 4839 and wired it to {}.", "account", "77120455"),
        ("We think the account that needed a new PIN is {}.", "account", "4839201745"),
        ("We closed the account with the compromised PIN: {}.", "account", "4839201745"),
        ("McAlpin: {}", "account", "48392017"),
        ("2FA number: {}", "phone", "4155550134"),
        ("The text said to call for a new PIN {}.", "phone", "415-555-0134"),
        ("OTP was redirected to {}.", "phone", "415 555 0134"),
        ("OTP was redirected to {}.", "phone", "020 7946 0958"),
        ("Three charges on card {}, 999 ea.", "card", "4539 1488 0343 6468"),
        ("Three charges on card {}, 999 ea.", "card", "9539148803436466"),
    ],
)
def test_value_is_not_absorbed_by_a_nearby_mask(template, kind, value):
    for convert_case in (str, str.upper):
        assert is_match(kind, value, convert_case(template.format(value)))


@pytest.mark.parametrize(
    "template",
    [
        "The account whose password is %%%%%%%%% was closed.",
        "The account whose password was changed to %%%%%%%%% was closed.",
        "The password of the account whose password was reset is %%%%%%%%%.",
        "For the account with the bank the password is %%%%%%%%%.",
        "The account whose PIN is %%%%%%%% was closed.",
        "After the PIN reset we told member %%%%%%%%.",
        "Asked for the OTP, she gave the merchant %%%%%%%%.",
        "OTP provided by customer %%%%%%%%.",
        "OTP sent to customer %%%%%%.",
        "PINs sent to member %%%% %%%%.",
        "Agent: What is the OTP?\nCustomer: %%%%%%%%.",
        "PIN for member 48392017 changed to %%%%.",
        "PIN changed from %%%% to %%%%%%.",
        "She changed her PIN from %%%%%% to %%%% on Friday.",
        "PIN %%%% was changed to %%%%%% and then to %%%%%.",
        "Old PIN %%%%, new %%%%.",
        "New PIN: %%%%; Old: %%%%%%.",
        "Her PIN was %%%% and the new one is %%%%%%.",
        "Old password Tulip#%%, new Rose!%%%%.",
        "mPIN %%%%%%",
        "Her TPIN is %%%%.",
        "newPin=%%%%&oldPin=%%%%%%",
        '{"smsOTP": "%%%%%%", "pinCode": "%%%%", "newPassword": "Tulip#%%"}',
        "PIN# %%%%%%%%%",
        "Her PIN is %%%%%%%%%%.",
        "Her PIN is %%%% %%%% %%%%.",
        "Name: Ann Lee; PIN: %%%%%%%%%%%; Account: 48392017.",
        "He logged in with PIN %%%%%%%%%%.",
    ],
)
def test_index_does_not_depend_on_the_digits_at_each_percent_sign(template):
    generator, digit_count = random.Random(template), template.count("%")
    first, *others = (
        template.replace("%", "%s") % tuple(create_digits(generator, digit_count))
        for _ in range(50)
    )
    for text in others:
        assert get_indexed_content(text) == get_indexed_content(first), text
