from datetime import UTC, date, datetime

import pytest

from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.protocol.document import MAX_DOCUMENT_LENGTH, Document
from fedanswer.member.importers import ImportOptions, parse_column_map, parse_document


def parse_created_at(value, **options):
    record = {"id": "1", "text": "Text", "created_at": value}
    return parse_document(record, ImportOptions(**options)).created_at


@pytest.mark.parametrize(
    "value",
    [
        "2026-03-01T18:00:00Z",
        "2026-03-02T03:00:00+09:00",
        "2026-03-01 18:00",
        "2026/03/01 18:00",
        "1 Mar 2026 6:00 PM",
        "March 1, 2026 1:00 PM EST",
        "46082.75",
        1772388000,
        "1772388000000",
        datetime(2026, 3, 1, 18, tzinfo=UTC),
    ],
)
def test_timestamp_spellings(value):
    assert parse_created_at(value) == datetime(2026, 3, 1, 18, tzinfo=UTC)


@pytest.mark.parametrize("value", ["01/03/2026", "1.3.2026", "01/03/26", "1/3/2026 9:00 AM"])
def test_ambiguous_date_needs_date_order(value):
    with pytest.raises(FedanswerError, match="--date-order"):
        parse_created_at(value)
    assert parse_created_at(value, date_order="dmy").date() == date(2026, 3, 1)
    assert parse_created_at(value, date_order="mdy").date() == date(2026, 1, 3)


@pytest.mark.parametrize(
    "value", ["March 2026", "09:30", "2026-02-30", "1 Mar 2026 9:00 XYZ", "9" * 90, True, [2026]]
)
def test_incomplete_or_impossible_date_is_rejected(value):
    with pytest.raises(FedanswerError) as error:
        parse_created_at(value)
    assert error.value.code == "invalid_date"


@pytest.mark.parametrize(
    ("record", "expected_message"),
    [
        ("CANARY", "expected an object"),
        ({"text": "CANARY"}, "id is missing"),
        ({"id": "1", "text": " \n"}, "text is missing"),
        ({"id": "1", "text": ["CANARY"]}, "text is a list"),
        ({"id": True, "text": "CANARY"}, "id is a bool"),
        ({"id": "CANARY\n", "text": "Text"}, "id has a control"),
        ({"id": "1", "text": "CANARY\ud800"}, "not valid Unicode"),
        ({"id": "1", "text": "x" * (MAX_DOCUMENT_LENGTH + 1)}, "the limit is"),
        (Document("", "CANARY"), "id is missing"),
    ],
)
def test_invalid_mapping_names_the_field_and_not_the_value(record, expected_message):
    with pytest.raises(FedanswerError, match=expected_message) as error:
        parse_document(record)
    assert "CANARY" not in str(error.value)


def test_default_type_does_not_override_a_type():
    options = ImportOptions(default_type="call_transcript")
    assert parse_document({"id": 1, "text": "A"}, options) == Document("1", "A", "call_transcript")
    assert parse_document({"id": 1, "text": "A", "Type": "SAR"}, options).type == "sar"


@pytest.mark.parametrize(
    "assignments",
    [["text"], ["body=Notes"], ["title=A", "title=B"], ["id=A", "id="], ["id=", "id=A"]],
)
def test_invalid_column_map(assignments):
    with pytest.raises(UsageError):
        parse_column_map(assignments)


@pytest.mark.parametrize("name", ["file_format", "default_type", "date_order", "encoding"])
def test_invalid_option(name):
    with pytest.raises(UsageError, match=f"{name}='other'"):
        ImportOptions(**{name: "other"})
