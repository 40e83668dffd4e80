"""A typed part that no record can match is refused, instead of getting "no match"."""

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.query import Part, Query, Subject
from fedanswer.member.query import parse_question, prepare_query
from tests.support import expect_error


def create_query(kind, value):
    return Query(subjects=[Subject(identifiers=[Part(kind, value)])])


@pytest.mark.parametrize(
    ("kind", "value", "remedy"),
    [
        ("name", "account ending 3358", "kind last_four"),
        ("identifier", "411111******1111", "kind card_last_four"),
        ("card", "card ****1111", "kind card_last_four"),
        ("card", "1111", "kind card_last_four"),
        ("card", "Visa 4111 1111 1111 1111", "without its label"),
        ("tax_id", "ITIN 912-70-1234", "without its label"),
        ("tax_id", "SS# 219-09-9999", "without its label"),
        ("identity_document", "passport X12345678", "without its label"),
        ("identifier", "48392017, 9044-1276-3358", "each value"),
    ],
)
def test_labelled_truncated_or_listed_value_is_refused(kind, value, remedy):
    with expect_error("invalid_question") as raised:
        prepare_query(create_query(kind, value))
    assert remedy in raised.value.message


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        ("identifier", "KH 6902387"),
        ("account", "XXXX3358"),
        ("identifier", "ending in 3358"),
        ("organization", "Hartford Separate Account 2001"),
        ("name", "SQ *1234 Cafe"),
        ("tax_id", "GB 123456789"),
        ("identity_document", "CA D1234567"),
        ("identifier", "GB29 NWBK 6016 1331 9268 19"),
        ("account", "DDA 5501288170"),
        ("phone", "(415) 555-0134 ext 204"),
        ("organization", "Studio 5400 LLC"),
        ("organization", "Kestrel Motors, 1042 Holdings"),
        ("address", "Suite 200, 418 Elm St"),
    ],
)
def test_value_with_letters_or_spaces_is_sent_as_written(kind, value):
    query = create_query(kind, value)
    assert prepare_query(query).subjects == query.subjects


def test_query_of_a_watch_is_not_refused():
    query = replace(create_query("tax_id", "ITIN 912-70-1234"), imported_since=1)
    assert prepare_query(query).subjects == query.subjects


@pytest.mark.parametrize("question", ["card 411111******1111", "passport X12345678 or KH 6902387"])
def test_parsed_query_is_not_refused(question):
    query = parse_question(question)
    assert prepare_query(query) == query
