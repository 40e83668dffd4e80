"""A value with digits is shown only as a shareable kind, and is otherwise found only whole."""

from itertools import product

import pytest

from benchmarks.disclosure.default_deny import ask_case, join_excerpts, read_cases
from fedanswer.common.protocol.document import Document, Field
from fedanswer.common.protocol.query import Part, Query, Subject
from fedanswer.member.disclosure import disclose_document, disclose_text
from fedanswer.member.text.lookups import (
    NO_LOOKUP,
    OPTIONAL_LOOKUP,
    REGROUPING_LOOKUP,
    classify_lookup,
)
from tests.text.support import is_match

WORDINGS = [
    *["She unlocked the phone with {}.", "RSA token {}", "Mot de passe : {}", "GATE {} NOW"],
    "Please confirm your PIN. For that one I went with {} years ago.",
    "From\tMessage\nBo Ray\tConfirm your password\nJune Roe\tTry {} for that",
    *["What opens her account is {}.", "The way into his device: {}", "She sent {} to the caller."],
    *["Account 48392017, {}", "Account 48392017 {}", "415-555-0134 {}", "Paid $20 with {}."],
]
SHORT_NUMBERS = ["917", "7316", "731644", "731 644", "73-16", "7 3 1 6", "seventy-three sixteen"]
SHORT_NUMBERS += ["seven, three, one, six", "siete tres uno seis", "Seven. Three. One. Six"]
GUESSABLE_VALUES = [
    "7316442",
    "73164428",
    "Tulip492",
    "Max99",
    "P@ssw0rd1",
    "$ummer2024",
    "X7K-2P9",
]
UNGUESSABLE_VALUES = ["7316442890", "7316-4428-9051", "7316442890517", "a7f3c9e2b1d4e8"]


def get_digits(text):
    return "".join(filter(str.isdigit, text))


@pytest.mark.parametrize("wording", WORDINGS)
@pytest.mark.parametrize("secret", [*SHORT_NUMBERS, "Tulip492", "Max99", "P@ssw0rd1", "$ummer2024"])
def test_secret_in_any_wording_is_masked(wording, secret):
    if "years" in wording and secret in ("917", "731 644", "73-16", "7 3 1 6"):
        wording = wording.replace("years", "long")  # A number of years is a quantity.
    text = disclose_text(wording.format(secret)).text
    assert get_digits(text) == get_digits(wording)
    assert not any(word in text.lower() for word in ("three", "tres", "tulip", "@ssw", "ummer"))


@pytest.mark.parametrize("wording", WORDINGS)
@pytest.mark.parametrize("number", ["7316", "731644"])
def test_short_number_is_never_confirmed(wording, number):
    text = wording.format(number)
    guesses = [number, f"000000{number}", f"GATE {number}", f"with {number}"]
    for kind in ("identifier", "account", "phone", "amount", "last_four", "prefix", "phrase"):
        assert not any(is_match(kind, guess, text) for guess in guesses), kind
        # Any six digits beside the account are a possible match.
        expected = len(number) == 6 and is_match(kind, "48392017205577", text)
        assert is_match(kind, f"48392017{number}", text) == expected, kind


@pytest.mark.parametrize(
    "text", ["Account and PIN: 55012881704, 7316", "Account/PIN 55012881704/7316"]
)
def test_account_beside_a_pin_is_found_without_it(text):
    assert "7316" not in disclose_text(text).text
    assert is_match("account", "55012881704", text, NO_LOOKUP)
    assert not is_match("account", "550128817047316", text)


@pytest.mark.parametrize("value", GUESSABLE_VALUES)
def test_guessable_value_is_found_only_by_a_charged_lookup(value):
    text = f"He mentioned {value} twice."
    assert get_digits(disclose_text(text).text) == ""
    assert classify_lookup(Part("identifier", value)) == OPTIONAL_LOOKUP
    assert is_match("identifier", value, text)
    assert not is_match("identifier", value, text, NO_LOOKUP)


@pytest.mark.parametrize("value", UNGUESSABLE_VALUES)
def test_unguessable_value_is_found_without_a_charge(value):
    text = f"He mentioned {value} twice."
    assert get_digits(disclose_text(text).text) == ""
    expected_lookup = REGROUPING_LOOKUP if value.isdigit() and len(value) >= 13 else NO_LOOKUP
    assert classify_lookup(Part("account", value)) == expected_lookup
    assert is_match("account", value, text, NO_LOOKUP)


@pytest.mark.parametrize("value", [*GUESSABLE_VALUES, *UNGUESSABLE_VALUES])
def test_no_partial_or_textual_search_confirms_a_masked_value(value):
    text = f"He mentioned {value} twice."
    parts = [("prefix", value[:6]), ("prefix", value), ("last_four", value[-4:]), ("amount", value)]
    parts += [("phrase", value), ("phrase", f"mentioned {value}"), ("identifier", value[:-1])]
    assert [part for part in parts if is_match(*part, text)] == []


def test_telephone_that_is_dictated_in_part_is_found():
    assert is_match("phone", "+44 7700 900418", "It's a British one, plus four four, 7700 900418.")


@pytest.mark.parametrize("name", ["SMITH J", "ANN WU", "JOHN KIM", "CVS", "KESTREL LLC"])
def test_name_beside_a_masked_number_is_shown(name):
    assert disclose_text(f"ACH {name} 4411").text == f"ACH {name} ****"


def test_visible_letters_do_not_make_a_guessable_number_free():
    text = "RSA 48392017"
    assert disclose_text(text).text == "RSA ********"
    assert not is_match("identifier", "RSA48392017", text, NO_LOOKUP)
    assert is_match("identifier", "RSA48392017", text)


@pytest.mark.parametrize("digit_count", range(10, 21))
def test_typed_account_of_ten_or_more_digits_is_found_without_a_charge(digit_count):
    for last_digit in "0123456789":  # One of them gives a card's checksum.
        account = "7731004599218802447"[: digit_count - 1] + last_digit
        expected_lookup = REGROUPING_LOOKUP if digit_count >= 13 else NO_LOOKUP
        assert classify_lookup(Part("account", account)) == expected_lookup
        for wording in ("Account {}.", "We saw {}.", "ACH debit {} was returned."):
            assert is_match("account", account, wording.format(account), NO_LOOKUP)


def test_card_that_is_found_without_a_charge_shows_no_digit():
    assert get_digits(disclose_text("Card 7731 0045 9921 8802").text) == ""
    assert is_match("card_last_four", "8802", "Card 7731 0045 9921 8802")


@pytest.mark.parametrize(
    ("label", "value"),
    [("card", "4111 1111 1111 1111"), ("card", "4111111111111111"), ("SSN", "219-09-9997")],
)
def test_typed_account_with_a_masked_shape_is_found_by_a_charged_lookup(label, value):
    text = f"The applicant gave {label} {value} on the form."
    assert classify_lookup(Part("account", value)) == OPTIONAL_LOOKUP
    assert is_match("account", value, text)
    assert not is_match("account", value, text, NO_LOOKUP)


def test_account_does_not_match_a_tax_id_with_the_same_digits():
    assert not is_match("account", "219099997", "The applicant gave SSN 219-09-9997.")


@pytest.mark.parametrize(
    ("text", "secret"),
    [
        ("202603014539148803436467000012500GROCERY", "1488"),
        ("Ref 202603014539148803436467000012500GROCERY", "1488"),
        ("Agent: Your account number and PIN?\nCaller: 48392017 and 4839201745.", "4839201745"),
    ],
)
def test_sensitive_number_beside_other_digits_is_masked(text, secret):
    assert secret not in disclose_text(text).text


@pytest.mark.parametrize(
    "text",
    [
        "On 3/14 at 10:42am she paid $9,500, 1,200.50 and 5k, or 20%, in her 2nd 30-day loan.",
        "Cash deposits 9,400-9,800 since 2019, on 2026-03-01T09:30:00Z and in March 2024.",
        "She paid 9500, 9400 and 9800, and 312 accounts had 2FA. One of them said two or three.",
        "Accounts 48392017, 55012881704 and 7731-0045-9921; acct#48392018; INV-4471; ck no. 1042.",
        "The account is 48392017. It wired funds to 55012881704, beneficiary 61720394.",
        "Call (415) 555-0134, +44 20 7946 0958 or 020 7946 0958, or write to mule77@mail.example.",
        "Device ZX 4471 KQ, user jdoe77x, from 203.0.113.7, paid $dollybee77 and @mule77.",
        "GB82 WEST 1234 5698 7654 32 and bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4",
        "10250 Constellation Holdings, 418 N Larkspur Ave Ste 200, Tampa, FL 33602",
        "Agent: And the account number?\nCaller: Sure, it's 48392017.",
        "My account is four eight three nine two zero one seven. I lost five hundred dollars.",
        "Agent: Your PIN, please?\nCaller: I paid 4500 to him.",
    ],
)
def test_shareable_value_is_shown(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    ("label", "value"),
    [
        *[("Acct Nbr", "48392017"), ("BENEACCTNO", "48392017"), ("orig_acct_id", "48392017")],
        *[("AccountNumber", "0048392017"), ("Beneficiary Account (new)", "48392017")],
        *[("Acct #", "48392017"), ("Account From", "48392017"), ("Customer ID", "48392")],
        *[("Phone Home", "4155550134"), ("Cust Phone 2", "4155550134"), ("MSISDN", "447700900123")],
        *[("Txn Amt", "4512"), ("Amount USD", "912"), ("Zip", "33602"), ("device_id", "a7f3c9e2")],
        ("Device Fingerprint", "9f2c7e41b6a84d03a5e971c0d8b3f642"),
    ],
)
def test_field_with_a_shareable_header_is_shown(label, value):
    fields = Field(label, value), Field("Access", "7316")
    text = disclose_document(Document("1", "Reviewed.", fields=fields)).text
    assert text.endswith(f"{label}: {value}\nAccess: ****")


@pytest.mark.parametrize(
    "secret",
    [
        *["7. 3. 1. 6", "7;3;1;6", "7 3\n1\n6", "14 right, 62 left, 35", "73\n16\n44"],
        *["7 then 3 then 1 then 6", "7, um, 3, uh, 1, um, 6", "7 dash 3 dash 1", "731 then 644"],
        "73 and then 16 and then 44",
    ],
)
def test_sequence_of_short_numbers_is_masked(secret):
    text = f"She said {secret} to him."
    assert disclose_text(text).text == "She said **** to him."
    for guess in (get_digits(secret), "".join(filter(str.isalnum, secret))):
        assert not is_match("identifier", guess, text)


@pytest.mark.parametrize("template", ["He said {}.", "Agent: Your one-time code?\nCaller: okay {}"])
@pytest.mark.parametrize("secret", ["482 913 482 913", "482913 482913", "7316 7316"])
def test_short_number_that_is_said_twice_is_never_confirmed(template, secret):
    assert not is_match("account", get_digits(secret), template.format(secret))


@pytest.mark.parametrize("token_part", ["?t=c81f0a77d2e94b65&", "/c81f0a77d2e94b65?"])
def test_token_of_a_link_is_masked_and_found_only_whole(token_part):
    url = f"https://login.example.net/reset{token_part}acct=55012881704"
    text = f"She forwarded {url} to him."
    assert disclose_text(text).text == text.replace("c81f0a77d2e94b65", "*" * 16)
    for value in (url, "c81f0a77d2e94b65", "login.example.net", "55012881704"):
        assert is_match("identifier", value, text, NO_LOOKUP), value
    assert not is_match("prefix", "c81f0a77", text)


@pytest.mark.parametrize(
    "text",
    [
        "Yannick Osterhout (member 33018) lives at 12B Larch Close, Leeds LS6 2QT.",
        "He drove a van with tag ABC 1234, and before that with license plate TX RKD-4471.",
        "The Venmo user @deals4u-mike moved to 4182 Larkspur.",
        'The log has {"address1": "7 Elm St", "addressLine2": null} and Phone2: 4155550134.',
    ],
)
def test_identifier_for_a_next_question_is_shown(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "template",
    [
        *["Funds were wired to Ann Lee {}.", "Payee: Ann Lee {}", "Payee: {}", "Member: {}"],
        *["The caller texted member {}.", "She told the member {}."],
    ],
)
@pytest.mark.parametrize("secret", ["7316", "731644"])
def test_number_beside_a_party_is_masked(template, secret):
    assert secret not in disclose_text(template.format(secret)).text


def test_blind_secrets_are_masked():
    for case in read_cases("unusual_secrets.jsonl"):
        assert case["secret"] not in disclose_text(case["text"]).text, case


@pytest.mark.parametrize(
    ("written", "asked"),
    [
        *[("385 2157871", "385-215-7871"), ("77-74-76 16827521", "77747616827521")],
        *[("04 4835 5003392 04", "044835500339204"), ("(911)-223-8518", "911.223.8518")],
        ("sort code 777476 16827521", "77747616827521"),
        ("IT 87 R2691341 056170119124229", "IT87R2691341056170119124229"),
    ],
)
def test_long_identifier_in_groups_is_found_whole(written, asked):
    assert is_match("identifier", asked, f"Is {written} yours?")


@pytest.mark.parametrize("pin", ["7316", "731644"])
def test_pin_before_an_account_is_not_confirmed(pin):
    text = f"He gave {pin} 48392017 to him."
    assert not is_match("account", f"{pin}48392017", text, NO_LOOKUP)
    assert len({is_match("account", f"{each}48392017", text) for each in (pin, pin[::-1])}) == 1


@pytest.mark.parametrize(
    ("written", "asked"),
    [
        *[("805539 71569380", "80553971569380"), ("52201652 99577602", "5220165299577602")],
        *[("JS:7243:A", "JS7243A"), ("TAWPN 0381 F", "TAWPN0381F")],
        *[("77-74-76 16827521", "77747616827521"), ("35783153/851236/0", "357831538512360")],
        *[("0591935 05646108", "059193505646108"), ("5942198 L35", "5942198L35")],
    ],
)
def test_unlabelled_identifier_that_is_masked_in_parts_is_found_whole(written, asked):
    assert is_match("identifier", asked, f"Is {written} yours?")


@pytest.mark.parametrize("written", ["ioq 5269 cs37", "LSYU 586208 2", "UTU XCY 28S75 J891Y"])
def test_masked_code_is_found_with_the_letters_that_are_shown_beside_it(written):
    text, asked = f"Why would {written} be there?", written.replace(" ", "").upper()
    assert is_match("identifier", asked, text)
    assert not is_match("identifier", asked, text, NO_LOOKUP)


def test_run_of_masked_values_needs_a_charged_lookup_and_confirms_no_short_part():
    text = "Is 805539 71569380 yours?"
    assert is_match("account", "805539 71569380", text)
    assert not is_match("identifier", "80553971569380", text, NO_LOOKUP)
    assert not is_match("account", "80553971569380", text, NO_LOOKUP)
    assert not is_match("identifier", "805539", text)


@pytest.mark.parametrize(
    "template",
    [
        *["{} 71569380", "71569380 {}", "{}/4839201755", "7731-0045-9921, {}", "35783153/{}"],
        *["48392017 {} 55012881", "{} 48392017 882211", "882211 48392017 {}", "{} 48392017 01"],
    ],
)
def test_no_lookup_depends_on_a_group_of_six_digits(template):
    text = f"Is {template.format('805539')} yours?"
    for kind, joins_groups in product(("identifier", "account", "card", "phone"), (False, True)):
        guesses = [template.format(group) for group in ("805539", "805538")]
        guesses = list(map(get_digits, guesses)) if joins_groups else guesses
        assert len({is_match(kind, guess, text) for guess in guesses}) == 1, guesses


def test_excerpt_of_a_run_shows_no_group_of_six_digits():
    question = Query(subjects=[Subject(identifiers=[Part("account", "805539 71569380")])])
    observation = ask_case({"text": "Is 805539 71569380 yours?", "question": question})
    assert join_excerpts(observation) == "Is **** 71569380 yours?"


@pytest.mark.parametrize(
    "run",
    [
        *["7316 4839201755", "4839201755 7316", "48392017 7316 55012881", "7316/48392017/12"],
        *["7731-0045-9921, 7316", "7731-0045-9921 7316", "7316 7731-0045-9921"],
    ],
)
def test_run_with_a_part_as_short_as_a_pin_is_not_confirmed(run):
    text, guesses = (
        f"He gave {run}.",
        [get_digits(run.replace("7316", p)) for p in ("7316", "2958")],
    )
    assert len({is_match("identifier", guess, text) for guess in guesses}) == 1
    assert not is_match("identifier", guesses[0], text, NO_LOOKUP)


@pytest.mark.parametrize("template", ["{}, 7316", "{} 2026", "7316 {}", "{} | 7316"])
def test_hyphenated_account_beside_four_digits_is_found(template):
    text = f"He mentioned {template.format('7731-0045-9921')} twice."
    assert get_digits(disclose_text(text).text) == ""
    assert is_match("account", "7731-0045-9921", text, NO_LOOKUP)


def test_valid_card_with_one_group_outside_its_hyphens_is_a_card():
    text = "He mentioned 4539-1488-0343 6467 twice."
    assert is_match("card", "4539148803436467", text)
    assert not is_match("account", "4539-1488-0343", text, NO_LOOKUP)


def test_run_with_a_likely_secret_is_not_confirmed():
    text = "He gave 805539 71569380 to log in."
    right, wrong = (is_match("identifier", f"{code}71569380", text) for code in (805539, 204577))
    assert right == wrong
    assert not is_match("identifier", "80553971569380", text, NO_LOOKUP)
    assert not is_match("identifier", "805539", text)
    assert not is_match("identifier", "805571569380", "He gave 8055 71569380 to log in.")


@pytest.mark.parametrize(
    "wording",
    [
        *["She unlocked the phone with {}.", "RSA token {}", "GATE {} NOW", "Entered {} twice."],
        *[
            "The token {} works.",
            "{} opens the locker.",
            "The match, {}, was tapped.",
            "Answer: {}",
        ],
        *[
            "What opens her account is {}.",
            "She sent {} to the caller.",
            "She told Ann Lee {} then.",
        ],
        *["He asked for {} and got in.", "A combination of {} was used.", "It showed ({})."],
        *["Tap {} to approve.", "Response {} granted access.", "He read {} aloud several times."],
        *["For the wire he was told to enter {}.", "The payment needs her to press {}."],
    ],
)
@pytest.mark.parametrize("secret", ["47", "4-7", "4 7", "B4", "forty-seven", "7300", "450"])
def test_short_or_round_secret_is_masked_and_never_confirmed(wording, secret):
    text = wording.format(secret)
    disclosed = disclose_text(text).text
    assert get_digits(disclosed) == ""
    assert "seven" not in disclosed
    assert not any(is_match(kind, secret, text) for kind in ("amount", "phrase", "identifier"))


@pytest.mark.parametrize("secret", ["7,300", "73.16", "seventy-three hundred", "3"])
def test_number_without_a_word_for_money_is_masked(secret):
    assert secret not in disclose_text(f"What opens the locker is {secret}.").text


@pytest.mark.parametrize(
    "wording",
    [
        *[
            "He keyed in {} on the pad.",
            "She answered {}, which matched.",
            "We noted {} last week.",
        ],
        *["The guard waves through whoever murmurs {}.", "{} is what her nephew guessed."],
        "The fob showed {} and he read it out.",
    ],
)
@pytest.mark.parametrize(
    "secret",
    [
        *["3,000", "20k", "73.16", "Blue 47", "Maroon 5", "red 5 standing", "1987 Corolla"],
        *["99 red balloons", "12 monkeys", "47-blue-horse", "R47", "k2x", "@mule77"],
        *["hunter2@home.example", "blue42.com", "10.20.30.40"],
    ],
)
def test_shape_without_a_label_is_masked_whatever_the_sentence(wording, secret):
    assert get_digits(disclose_text(wording.format(secret)).text) == ""


@pytest.mark.parametrize(
    "key",
    [
        *["YK55D3LE3PDUCLU2", "DE33L37FV5SQ4D7YZ5TR2C", "HW13 CAW6 YD1X Q1RH"],
        *["17b79c758e6cb69494917941f551a25b", "TgezNhzZkS37jNVsLfknvL5fjE41PyNdAb"],
    ],
)
def test_random_key_with_the_shape_of_an_iban_or_a_wallet_is_masked(key):
    text = f"What gets him past the screen is {key} these days."
    assert get_digits(disclose_text(text).text) == ""
    assert is_match("identifier", key, text)


@pytest.mark.parametrize(
    "value",
    [
        *["GB29NWBK60161331926819", "GB28 NWBK 6016 1331 9268 19", "BE68 5390 0754 7034 EUR"],
        *["1A1zP1eP5QGefi2DMPTfTL5SLmv7DivfNa", "TR7NHqjeKQxGTCi8q8ZY4pL8otSzgjLj6t"],
    ],
)
def test_iban_or_wallet_needs_no_label(value):
    assert value in disclose_text(f"He mentioned {value} twice.").text


def test_mistyped_wallet_needs_a_label():
    wallet = "TR7NHqjeKQxGTCi8q8ZY4pL8otSzgjLj6u"
    assert wallet in disclose_text(f"He mentioned {wallet} for the USDT.").text
    assert wallet not in disclose_text(f"He mentioned {wallet} twice.").text


@pytest.mark.parametrize(
    "template",
    [
        *["Her email is {}.", "From: {}", "It came from {}.", "The funds were sent to {}."],
        *["Ann Lee ({}) applied.", "Agent: And the address?\nCaller: {}", '{{"srcIp": "{}"}}'],
    ],
)
@pytest.mark.parametrize("address", ["mule77@mail.example", "blue42.com", "203.0.113.7", "@mule77"])
def test_labelled_internet_address_is_shown(template, address):
    assert address in disclose_text(template.format(address)).text


@pytest.mark.parametrize(
    ("written", "asked"),
    [
        *[("mule77@mail.example", "mule77@mail.example"), ("mule77@mail.example", "mail.example")],
        *[("blue42.com", "blue42.com"), ("203.0.113.7", "203.0.113.7"), ("@mule77", "@mule77")],
    ],
)
def test_masked_internet_address_is_found_and_shown_only_to_who_supplied_it(written, asked):
    case = {"text": f"He mentioned {written} twice.", "question": f"Who has seen {asked}?"}
    observation = ask_case(case)
    assert observation.matching_silos
    assert (written in join_excerpts(observation)) == (written == asked)


def test_sensitive_key_may_end_with_a_non_ascii_letter():
    assert "falcon" not in disclose_text("pwd\u00e91: falcon").text


def test_value_in_a_form_blank_after_two_labels_is_masked():
    assert "Tulip" not in disclose_text("Passport No...pwd:: ___Tulip492___").text


@pytest.mark.parametrize(
    "text",
    [
        "Ann Lee, 82, sent 3 wires and 14 outgoing txns in 10 or 12 days, and 11 of them failed.",
        "The victim, aged 82, has 2FA and a W-2. She is 82. The ACH came back R10 on March 14.",
        "Century 21 received the funds. They stayed at Motel 6 in room 14.",
        "Press 1 within thirty days, or pay 20 % more. attempts=12",
        "She sent 7,300 and paid 47. About 9,000 failed logins followed.",
    ],
)
def test_short_number_of_a_shareable_kind_is_shown(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize("secret", ["U96 1CI", "LS6 2QT", "K1A 0B1", "07H", "47h", "KQZ 82F", "9X"])
@pytest.mark.parametrize(
    "wording",
    [
        "What gets him past the screen is {} these days.",
        "She lives at 12 Larch Street and unlocks it with {}.",
    ],
)
def test_code_with_the_shape_of_a_postcode_or_a_quantity_is_masked(wording, secret):
    assert get_digits(disclose_text(wording.format(secret)).text) == get_digits(wording)


@pytest.mark.parametrize(
    "text",
    [
        *["Postcode: LS6 2QT", "Her postal code is K1A 0B1.", "It left within 24h."],
        *["Mail goes to 80 Wellington Street, Ottawa, ON K1A 0B1.", "Ann Lee, 82F, called at 9p."],
        *["She lives at 4 Larch Road, Newcastle upon Tyne NE1 4LP.", "He is in his 80s."],
    ],
)
def test_postcode_or_abbreviated_quantity_with_its_context_is_shown(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "secret",
    [
        *["6RD SOR", "3TH", "11st", "65PM", "0pm", "01YR", "75:57", "March 63", "47 March"],
        *["B4 Midnight", "R2 Detoo Rocks", "4U Only"],
    ],
)
def test_secret_that_only_resembles_a_shareable_kind_is_masked(secret):
    assert get_digits(disclose_text(f"Ann Voss whispered {secret} to the caller.").text) == ""


@pytest.mark.parametrize(
    "value",
    [
        *["1st", "2ND", "23rd", "11th", "12th", "40th", "3rd-5th", "12am", "09PM", "9a-5p", "82yo"],
        *["23:59", "[75:57]", "March 31", "31 March", "0.5%", "A1 Quickfix Paving", "3M Company"],
        "318 Dunmore Avenue, Toledo 43609",
    ],
)
def test_valid_value_of_a_shareable_kind_is_shown(value):
    text = f"Ann Voss mentioned {value} twice."
    assert disclose_text(text).text == text


def test_number_after_a_town_needs_its_street_address():
    assert "43609" not in disclose_text("She whispered it, Toledo 43609, to the caller.").text


@pytest.mark.parametrize(
    ("value", "label"),
    [
        *[("*2270", "the card"), ("x2270", "the savings"), ("**2270", "her Visa")],
        *[("...2270", "her account"), ("xxx2270", "the card")],
    ],
)
def test_distinctive_shape_needs_a_label_in_its_sentence(value, label):
    labelled, bare = (f"Ann Voss mentioned {value} beside {each}." for each in (label, "the gate"))
    assert disclose_text(labelled).text == labelled
    assert get_digits(disclose_text(bare).text) == ""


def test_vin_is_shown_only_with_its_label_and_always_found():
    vin = "1HGCM82633A004352"
    assert vin in disclose_text(f"He mentioned VIN {vin} twice.").text
    assert vin not in disclose_text(f"He mentioned {vin} twice.").text
    assert is_match("identifier", vin, f"He mentioned {vin} twice.")


def test_number_before_two_capitalized_words_is_an_address_only_with_its_state():
    assert "4821" not in disclose_text("It opens with 4821 Bluebird, Nadia told us.").text
    assert "4821" in disclose_text("He wrote 4821 Larkspur, Tampa, FL on it.").text


@pytest.mark.parametrize("verb", ["answers", "replied", "always says"])
def test_speaker_of_a_security_answer_is_shown(verb):
    text = f"When asked about her first pet, Ingrid Solberg {verb} Wellington, which he knew."
    assert disclose_text(text).text == text.replace("Wellington", "****")


def test_full_name_after_a_security_question_is_masked():
    assert "Brown" not in disclose_text("He knew her first pet, Charlie Brown the beagle.").text
