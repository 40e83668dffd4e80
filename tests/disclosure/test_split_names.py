"""A name whose parts are in separate fields or replies is found whole."""

import pytest

from fedanswer.member.disclosure import DisclosureRules, disclose_text
from tests.text.support import is_match


@pytest.mark.parametrize(
    "text",
    [
        "First Name,Middle Name,Last Name,Account\nLena,Maria,Marchetti,5501288170",
        "First Name: Lena\nMiddle Initial: M\nLast Name: Marchetti",
        "Payee First Name: Lena Payee Last Name: Marchetti DOB: 02/17/1984",
        '{"firstName":"Lena","middleName":null,"lastName":"Marchetti"}',
        '{"payeeFirstName": "Lena", "dob": "1984-02-17", "payeeLastName": "Marchetti"}',
        *["FIRST_NM: LENA; LAST_NM: MARCHETTI", "fname=lena lname=marchetti ip=203.0.113.7"],
        "<FirstName>Lena</FirstName><LastName>Marchetti</LastName>",
        *["Last Name: Marchetti; First Name: Lena; MI: M", "Surname: Marchetti; Given Names: Lena"],
        "Agent: First name?\nCustomer: It's Lena.\nAgent: Last name, please?\nCustomer: Marchetti.",
    ],
)
def test_split_name_is_found(text):
    assert is_match("name", "Lena Marchetti", text)
    disclosed = disclose_text(text).text
    assert disclose_text(disclosed).text == disclosed


@pytest.mark.parametrize(
    "text",
    [
        "First Name: Lena; Last Name: Marchetti",
        "Payee First Name: Lena; Customer Last Name: Marchetti",
        "First Name: Lena; Mother's maiden last name: Marchetti",
        "Agent: First name?\nCustomer: I do not know.\nAgent: Last name?\nCustomer: No idea.",
        *[
            '{"firstName":null,"lastName":"Marchetti"}',
            "Her first name and last name were changed.",
        ],
        "First Name: Lena; Last Name: Unknown",
        "Last Name: Marchetti\nPhone: 415-555-0134\nEmergency Contact First Name: Lena",
        "Agent: Your first name?\nCaller: Lena\nAgent: Did he give a last name?\nCaller: Rossi",
        *["first_name: Lena; last_name: Marchetti", "Surname: Marchetti\nGiven Name: Lena"],
        *["fname: Lena; lname: lena.m@mail.example", "fname: Lena; lname: kestrelmotors.com"],
        "Agent: Your first name?\nCaller: Lena\nAgent: The scammer's last name?\nCaller: Marchetti",
        "Agent: His first name?\nCaller: Paolo\nAgent: Your last name?\nCaller: Marchetti",
        "Last Name: Okalanti\nPhone: 415-555-0134\nFirst Name: Lena\nLast Name: Marchetti",
    ],
)
def test_parts_of_no_single_split_name_are_unchanged(text):
    assert disclose_text(text).text == text


@pytest.mark.parametrize(
    "text",
    [
        "First Name: Lena; Middle Name: N/A; Last Name: Marchetti",
        "Agent: First name?\nCaller: Sure, Lena.\nAgent: Last name?\nCaller: Um, Marchetti.",
    ],
)
def test_placeholder_or_filler_is_no_part(text):
    assert "[Lena Marchetti]" in disclose_text(text).text


def test_rows_are_not_joined():
    text = "First Name: Lena; MI: A; Last Name:\nFirst Name: Bo; MI: B; Last Name: Marchetti"
    assert not is_match("name", "Lena Marchetti", text)


@pytest.mark.parametrize(
    "rules",
    [DisclosureRules(mask_patterns=("Name: Lena",)), DisclosureRules(withhold_phrases=("Lena",))],
)
def test_hidden_part_is_not_repeated(rules):
    text = "First Name: Lena\nAccount: 48392017\nLast Name: Marchetti"
    assert "Lena" not in disclose_text(text, rules).text
