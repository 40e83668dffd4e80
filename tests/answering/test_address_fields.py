"""Text that touches an address removes no holder, and another city or ZIP code still does."""

import pytest

from tests.answering.support import grade_record

ADDRESS = "7 Elm St, Tampa, FL 33602"
DOUBTFUL_FIELDS = [
    " 15000 wire",
    " 15250 wire",
    " 15000 WIRE",
    ", Acme Roofing, CO",
    ", Acme Holdings, LP",
    ", Ann Lee, VP",
]
CONFLICTING_FIELDS = [
    " 45402",
    " 45402 was his",
    " 45402-1234 listed",
    ", zip: 45402 listed",
    ", Dayton, OH 45402 listed",
    ", Acme Roofing, CO 80202",
    ", Boulder, CO",
    ", Castle Rock, CO",
    ", Colorado Springs, CO",
    ", Fort Collins, CO",
    ", State College, PA",
    ", Toronto, ON",
]


@pytest.mark.parametrize("text", DOUBTFUL_FIELDS + CONFLICTING_FIELDS)
def test_only_a_plain_field_rules_an_address_out(text):
    expected = "possible" if text in DOUBTFUL_FIELDS else None
    assert grade_record(f"Mail: 7 Elm St{text}", ADDRESS) == expected
    assert grade_record(f"Mail: {ADDRESS}", f"Who has seen 7 Elm St{text}") == expected


def test_doubtful_field_that_agrees_is_a_full_match():
    assert grade_record("Mail: 7 Elm St 33602 listed", ADDRESS) == "match"


@pytest.mark.parametrize(
    ("record", "question", "expected"),
    [
        ("418N Larkspur Ave", "418 N Larkspur Ave", "match"),
        ("418N. Larkspur Ave", "418 N Larkspur Ave", "match"),
        ("418NW Larkspur Ave", "418 NW Larkspur Ave", "match"),
        ("418 N Larkspur Ave", "418N Larkspur Ave", "possible"),
        ("418-E Larkspur Ave", "418E Larkspur Ave", "match"),
        ("418S Larkspur Ave", "418 N Larkspur Ave", None),
        ("418 N Larkspur Ave", "418S Larkspur Ave", None),
        ("418B Larkspur Ave", "418 N Larkspur Ave", None),
        ("418E Larkspur Ave", "418W Larkspur Ave", None),
        ("He is in his 50s. Main St was closed.", "50 Main St", None),
    ],
)
def test_direction_can_touch_its_house_number(record, question, expected):
    assert grade_record(record, question) == expected


@pytest.mark.parametrize(
    "template",
    [
        '{"street": "7 Elm St", "city": "CITY", "state": "STATE"}',
        '{"city":"CITY","state":"STATE","street":"7 Elm St"}',
        "{'address1': '7 Elm St', 'address2': null, 'city': 'CITY'}",
        '{\n  "addressLine1": "7 Elm St",\n  "country": "US",\n  "postalCode": ZIP\n}',
        r'"{\"street\": \"7 Elm St\", \"city\": \"CITY\"}"',
        '{"billing_street": "7 Elm St", "billing_city": "CITY", "bank_city": "Reno"}',
        '[{"city": "Reno"}, {"street": "7 Elm St", "city": "CITY"}, {"city": "Reno"}]',
        '{\n  "line1": "7 Elm St",\n  "geo": {"city": "Reno"},\n  "city": "CITY"\n}',
        '{"lines": ["7 Elm St"], "city": "CITY"}',
    ],
)
def test_fields_of_pasted_json_belong_to_its_address(template):
    for city, state, code, expected in (
        ("Tampa", "FL", "33602", "match"),
        ("dayton", "OH", "45402", None),
    ):
        text = template.replace("CITY", city).replace("STATE", state).replace("ZIP", code)
        assert grade_record(f"The log has {text}.", ADDRESS) == expected


def test_city_of_another_street_in_pasted_json_hides_no_holder():
    text = '{"previous_address": "7 Elm St", "address": "9 Oak Ave", "city": "Reno", "state": "NV"}'
    assert grade_record(f"The log has {text}.", ADDRESS) == "match"
