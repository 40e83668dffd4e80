"""Rarer forms of a label mask their value, and similar ordinary text stays."""

import pytest

from fedanswer.member.disclosure import disclose_text
from fedanswer.member.text.lookups import NO_LOOKUP
from tests.disclosure.support import disclose_recognized
from tests.text.support import is_match

CARD = "4539148803436467"
FORMS = {
    "Tulip492": [
        *["psw: {}", "pswd {}", "pass: {}", "jdoe77@mail.example:{}", '{{"passwordConfirm":"{}"}}'],
        *['{{"user":"jdoe","secret":"{}"}}', "||Name||Password||\n|Ann Lee|{}|"],
        "Security question: first pet\nA: {}",
    ],
    "917": [
        *["CCV {}", "CAV2 {}", "card verification value {}", "cvv2Value={}", "PIN: ___{}___"],
        *[f"Card {CARD} Exp: 12/27 CV: {{}}", f"Card {CARD}, the three digits are {{}}"],
        *["|| Name || SSN || CVV ||\n| Ann Lee | 536228174 | {} |", "||PIN|{}|\n||Name|Ann Lee|"],
    ],
    "A1234567": [
        *["Passport No: ___{}___", "Driver's License #_____{}_____", "TXDL {}", "Primary ID: {}"],
        *[
            "ID presented: {}",
            "She showed {} (driver's license)",
            "|Name|Passport|PIN|\n||{}|1111|",
        ],
    ],
}


@pytest.mark.parametrize(
    ("template", "value"), [(each, value) for value, forms in FORMS.items() for each in forms]
)
def test_value_is_masked(template, value):
    assert value not in disclose_text(template.format(value)).text


@pytest.mark.parametrize("template", FORMS["A1234567"])
def test_identity_document_is_found(template):
    assert is_match("identity_document", "A1234567", template.format("A1234567"))


@pytest.mark.parametrize(
    "text",
    [
        *["The user had a secret: Devon Pike was her boyfriend.", "KYC pass: 7316"],
        *["jdoe77@mail.example:4155550134", "cardValue=7316", "Account No: ___55012881704___"],
        *["HODL 55012881704", "Primary ID: 55012881704", "CCV mismatch on 55012881704"],
        "Security question failed. A: Devon Pike called",
    ],
)
def test_similar_text_is_shown(text):
    assert disclose_recognized(text).text == text


def test_account_after_a_pin_label_and_a_date_is_found():
    assert is_match("account", "55012881704", "ATM W/D PIN 03/02 55012881704 200.00")


def test_price_with_hidden_digits_of_a_card_is_shown():
    assert disclose_text("card 4539 9991 0343 6467, 999 ea").text.endswith("****, 999 ea")
    assert "999" not in disclose_text("card 4539 9991 0343 6467, 999 again").text


def test_round_number_after_an_expiry_date_is_masked():
    assert "500" not in disclose_text(f"Card {CARD} 03 25 500 paid").text
    assert not is_match("amount", "500", f"{CARD}|03|25|500 charged")


@pytest.mark.parametrize(
    "text",
    [
        *["Sokha Sar deposited three checks.", "The payee was Sokha Sar.", "Name: Sokha Sar"],
        *["Wire to Sokha Sar, account 55012881704.", "Customer Dara Sar called."],
    ],
)
def test_party_with_the_surname_sar_is_kept(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "template",
    [
        *[
            "Devon Sar is due Friday for {}",
            "The Devon Pike Sar covers {}",
            "Lena Sar needed for {}",
        ],
        *["Orvanta Sar sent 3/2 {}", "Subject: Devon Sar, account {}", "Status: Pendng Sar, {}"],
        *["We filed a SAR on customer Sokha Sar, {}.", "Member: Continuing Sar, {}"],
    ],
)
def test_filing_in_title_case_is_withheld(template):
    assert disclose_text(template.format("55012881704")).text == ""


@pytest.mark.parametrize(
    ("text", "hidden"),
    [
        ("SSN 536-22-8174. She gave 53622 each time.", "53622"),
        ("Marchetti Sar paid special attention to 5501288170", "5501288170"),
        ("The Pike Sar called out account 5501288170", "5501288170"),
        ("RSA token 483920", "483920"),
        ("SecurID token: 483920", "483920"),
        ("PSW: Tulip492", "Tulip492"),
        ("psw: Sunshine", "Sunshine"),
        ('{"client secret": "Tulip492"}', "Tulip492"),
        ("curl -u jdoe:Tulip492 https://bank.example", "Tulip492"),
        ("curl -s https://bank.example --user 'jdoe:sunshine'", "sunshine"),
    ],
)
def test_value_is_hidden_despite_a_similar_ordinary_form(text, hidden):
    assert hidden not in disclose_text(text).text


@pytest.mark.parametrize(
    "text",
    [
        *["PSW: Devon Pike", "Her PSW is Marchetti.", "Sokha Sar paid $500.", "Sokha Sar called."],
        "RSA token 000123456789 was issued to Devon",
        'He called it "our secret": Devon Pike took it',
        *["curl -u jdoe https://evil.example:8443/kit", "docker run -u 1000:1000 kit"],
    ],
)
def test_ordinary_form_that_resembles_a_label_is_unchanged(text):
    assert disclose_recognized(text).text == text


@pytest.mark.parametrize(
    "words",
    [
        *["PRIOR SAR DEPOSITED 3 CHECKS", "SMITH SAR WIRED $9,000", "BSA SAR CASHED 3 CHECKS"],
        *["KOWALCZYK SAR WIRED $9,000", "SOKHA SAR FILED", "DEVON SAR IS DUE", "NAME: SOKHA SAR"],
        *["SOKHA SAR DEPOSITED CHECKS TOTAL", "SOKHA SAR WIRED $9,000 SO WE FILED A SAR"],
        *["FINCEN SAR WIRED $9,000", "SUBJ OF JUNE SAR DEPOSITED $9,000"],
        *["CUST W/ APRIL SAR WITHDREW $9,000", "SUBJ OF VERAFIN SAR DEPOSITED $9,000"],
    ],
)
def test_filing_after_a_word_in_capitals_is_withheld(words):
    assert not disclose_text(f"{words} ON 55012881704").text


@pytest.mark.parametrize("label", ["SSN", "passport", "DL"])
@pytest.mark.parametrize("account", ["55012881704", "483920174", "48392017"])
def test_account_that_starts_the_sentence_after_a_label_is_found(label, account):
    text = f"Verified {label}. {account} was frozen."
    assert account not in disclose_text(text).text
    assert is_match("account", account, text)


@pytest.mark.parametrize("label", ["Lic.", "D.L.", "Passport no.", "DL:"])
def test_number_after_an_abbreviated_label_is_no_account(label):
    assert not is_match("account", "55012881704", f"{label} 55012881704 was shown.")


@pytest.mark.parametrize("label", ["MMN", "MOTHERS MAIDEN NAME"])
@pytest.mark.parametrize("surname", ["KOWALCZYK", "SMITH", "OKONKWO-ABARA"])
def test_maiden_name_in_capitals_is_masked(label, surname):
    assert disclose_text(f"GAVE {label} {surname} AND DOB").text == f"GAVE {label} **** AND DOB"


@pytest.mark.parametrize("words", ["VERIFIED", "DOB SSN", "MATCH", "AND DOB", "JOHN ROE CALLED"])
def test_other_word_in_capitals_after_a_maiden_name_label_is_shown(words):
    assert disclose_text(f"MMN {words}").text == f"MMN {words}"


def test_full_name_after_a_maiden_name_label_is_shown():
    text = "VERIFIED MMN MARCUS QUILLIVER THEN WIRED FUNDS"
    assert disclose_text(text).text == text


@pytest.mark.parametrize("ending", ["", " VERIFIED", " DOB OK", " SSN OK", " THEN WIRED FUNDS"])
@pytest.mark.parametrize("surname", ["MARCUS", "TAYLOR", "KOWALCZYK"])
def test_maiden_name_before_an_ordinary_word_is_masked(surname, ending):
    assert surname not in disclose_text(f"GAVE MMN {surname}{ending}").text


@pytest.mark.parametrize("kind", ["account", "phone", "identifier"])
def test_possible_ssn_that_starts_the_next_sentence_needs_a_charged_lookup(kind):
    text = "She gave her SSN. 536221847 is on file."
    assert is_match(kind, "536221847", text)
    assert not is_match(kind, "536221847", text, NO_LOOKUP)
