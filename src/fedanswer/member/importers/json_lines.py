"""JSON Lines: one document per line."""

import io
from collections.abc import Iterator, Mapping, Sequence
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import cache
from itertools import repeat
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import force_setattr, replace

from fedanswer.common.protocol.document import (
    DERIVED_ID_SUFFIX,
    MAX_DOCUMENT_ID_LENGTH,
    MAX_DOCUMENT_LENGTH,
    Change,
    Deletion,
    Document,
    DocumentType,
    Provenance,
    update_provenance,
)
from fedanswer.member.importers.change_columns import has_placeholder
from fedanswer.member.importers.debezium import (
    PADDED_BASE64,
    Row,
    decode_unpadded_integer,
    unwrap_event,
)
from fedanswer.member.importers.field_columns import get_field_kind
from fedanswer.member.importers.fields import (
    PLACEHOLDER_IDS,
    check_document_id,
    is_blank,
    parse_key,
)
from fedanswer.member.importers.identity import IdRegistry
from fedanswer.member.importers.options import DEFAULT_OPTIONS
from fedanswer.member.importers.row_filter import RowFilter, split_records
from fedanswer.member.importers.rows import (
    RowLayout,
    convert_row,
    get_object_layout,
    read_id,
    read_restriction,
)
from fedanswer.member.importers.source import InputError, Rows, Source, check_line_length

T = TypeVar("T", bound=Change)


class _CanonicalRow(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """A row whose keys need no inference. Ignoring a key such as `Type` would relabel a SAR."""

    id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_ID_LENGTH)]
    text: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_DOCUMENT_LENGTH)]
    type: DocumentType | UnsetType = UNSET
    title: str | None = None
    created_at: datetime | None = None
    is_restricted: bool | UnsetType = UNSET


_DERIVED_DIGEST_LENGTH = 24
_CANONICAL_DECODER = msgspec.json.Decoder(_CanonicalRow)


def read_rows(source: Source) -> Rows:
    options = source.options
    has_default_fields = not options.column_map and options.default_type is None
    has_default_fields &= not source.is_deleted
    is_empty, is_file = True, bool(source.relative_path)
    # A batch of events may start between a deletion and its tombstone, which is a null.
    allows_tombstone = not source.is_snapshot
    for (line_number, (line,)), row_hash in _read_lines(source):
        is_empty = is_empty and line.isspace()
        if has_default_fields and (document := _decode_canonical_row(line, row_hash, is_file)):
            allows_tombstone = False
            yield document
        elif line_number == 1 and line.strip() == "[":
            raise InputError("malformed_file", "the file is one JSON array; set --format json")
        elif not (line.isspace() or (allows_tombstone and line.strip() == "null")):
            notice_count = source.notice_count
            try:
                for change in convert_record(source, decode_json(check_line_length(line))):
                    allows_tombstone |= isinstance(change, Deletion)
                    if isinstance(change, Document) and source.notice_count == notice_count:
                        force_setattr(change, "row_hash", row_hash)
                    yield change
            except InputError as error:
                yield from source.report_rejection(line_number, error)
    if is_empty:
        source.check_empty_file()


def _read_lines(source: Source) -> Iterator[tuple[tuple[int, Sequence[str]], bytes]]:
    row_filter, lines = RowFilter[tuple[int, list[str]]](source), source.read_lines()
    row_filter.activate()
    if row_filter.is_active:
        return row_filter.filter_rows(split_records(lines, 1, has_quotes=False))
    return zip(enumerate(zip(lines), 1), repeat(b""))


def convert_record(source: Source, record: Any) -> Iterator[Change]:
    """Yield the changes of an object or an event. An InputError has its `restriction`."""
    for row in _omit_unchanged_key(source, unwrap_event(record)):
        try:
            change = _convert_object(source, row.values, row.lacks_schema)
        except InputError as error:
            if error.restriction:
                error.restriction = _add_encoded_key(source, row, _add_time(row, error.restriction))
            raise
        if change:
            yield _add_encoded_key(source, row, _add_time(row, change))
        if isinstance(change, Document) and not source.relative_path:  # A stream may never end.
            yield from source.before_images.pop_deletions()


def _list_key_cells(source: Source, values: Mapping[str, Any]) -> list[Any]:
    columns, cells = get_object_layout(tuple(values), source.options.column_map), [*values.values()]
    return [cells[index] for index in columns.layout.indexes.get("id", ())]


def _read_key(source: Source, values: Mapping[str, Any]) -> str:
    """Return "" for a row without a whole key."""
    key = _list_key_cells(source, values)
    declared_count = sum(field == "id" for field, _ in source.options.column_map)
    with suppress(InputError):
        if len(key) >= declared_count and not any(is_blank(c) or has_placeholder(c) for c in key):
            return parse_key(key)
    return ""


def _omit_unchanged_key(source: Source, rows: list[Row]) -> list[Row]:
    """An event's before image deletes its record only if the update has changed the key."""
    if len(rows) < 2:
        return rows
    before, after = rows[0].values, rows[1].values
    if _list_key_cells(source, before) == _list_key_cells(source, after):
        return rows[1:]
    old_key, new_key = _read_key(source, before), _read_key(source, after)
    return rows if old_key and new_key and old_key != new_key else rows[1:]


def _add_time(row: Row, change: T) -> T:
    if change.provenance.event and isinstance(row.time_ms, int) and 0 < row.time_ms < 2**63:
        return update_provenance(change, event_time_s=row.time_ms // 1000)  # type: ignore[type-var]
    return change


def _add_encoded_key(source: Source, row: Row, change: T) -> T:
    """Release 0.5.0 stored and retracted a decimal or a date under its undecoded form."""
    if row.encoded is None or row.encoded == row.values:
        return change
    columns, key = get_object_layout(tuple(row.encoded), source.options.column_map), ""
    if columns.is_keyed:
        key = _read_key(source, row.encoded)
    else:
        with suppress(InputError):
            key = read_id(source, columns, tuple(row.encoded.values()))
    if key in ("", change.id, change.padded_id):
        return change
    former: dict[str, Any] = {"former_ids": (key,)} if isinstance(change, Document) else {}
    return replace(change, padded_id=key, **former)


def _check_decimals(source: Source, columns: RowLayout, cells: Sequence[object]) -> None:
    for column in columns.fields:
        cell = cells[column.indexes[0]]
        is_encoded = isinstance(cell, str) and PADDED_BASE64.fullmatch(cell)
        if is_encoded and get_field_kind(column) in ("account", "phone"):
            error = InputError(
                "invalid_document",
                f"column {column.label!r} is a decimal in base64, and the event has no schema; "
                "set the connector's decimal.handling.mode=string",
            )
            error.restriction = read_restriction(source, columns, cells)
            raise error


def _add_decimals(columns: RowLayout, document: Document) -> Document:
    """Base64 without padding may be text too, so both readings are searched."""
    labels = {c.label for c in columns.fields if get_field_kind(c) in ("account", "phone")}
    decimals = tuple(
        (index, replace(item, value=number))
        for index, item in enumerate(document.fields)
        if item.label in labels and (number := decode_unpadded_integer(item.value))
    )
    return replace(document, qualifiers=document.qualifiers + decimals) if decimals else document


def _convert_object(source: Source, record: Any, lacks_schema: bool = False) -> Change | None:
    if not isinstance(record, Mapping):
        raise InputError("invalid_document", f"expected an object, got {type(record).__name__}")
    columns = get_object_layout(tuple(record), source.options.column_map)
    change = convert_row(source, columns, cells := tuple(record.values()))
    if lacks_schema and isinstance(change, Document):
        _check_decimals(source, columns, cells)
        change = _add_decimals(columns, change)
    if columns.unused_names:
        source.report_unused_columns(columns.unused_names)
    if "" in columns.layout.names:  # A key such as "#".
        source.report_unused_columns([*record][i] for i in columns.layout.list_unnamed_indexes())
    return change


@cache
def describe_canonical_row(
    document_type: DocumentType | UnsetType, is_restricted: bool | UnsetType, is_file: bool
) -> tuple[Provenance, str | None]:
    """Return the `provenance` and the `shown_causes` of a row with these values."""
    values = {"id": "-", "text": "-", "type": document_type, "is_restricted": is_restricted}
    with closing(IdRegistry()) as id_registry:
        source = Source(
            "-", io.BytesIO(), DEFAULT_OPTIONS, id_registry, relative_path="-" * is_file
        )
        row = _convert_object(source, {k: v for k, v in values.items() if v is not UNSET})
    assert isinstance(row, Document)
    return row.provenance, row.shown_causes


def _decode_canonical_row(
    line: str, row_hash: bytes = b"", is_file: bool = False
) -> Document | None:
    """Return what `convert_record` would, or None if it must convert or reject the row."""
    try:
        row = _CANONICAL_DECODER.decode(line)
        check_document_id(row.id)
    except (msgspec.DecodeError, UnicodeError, InputError):
        return None
    document_id, text, title, created_at = row.id, row.text, row.title, row.created_at
    if (
        (created_at is not None and created_at.tzinfo is not UTC)
        or (title is not None and (not title.strip() or has_placeholder(title)))
        or text.isspace()
        or has_placeholder(text)
        or document_id != document_id.strip()
        or document_id in PLACEHOLDER_IDS
        or (len(document_id) > _DERIVED_DIGEST_LENGTH and DERIVED_ID_SUFFIX.search(document_id))
    ):
        return None
    provenance, shown_causes = describe_canonical_row(row.type, row.is_restricted, is_file)
    return Document(
        document_id,
        text,
        row.type or "case_note",
        title,
        created_at,
        row.is_restricted is True,
        identity="key",
        row_hash=row_hash,
        provenance=provenance,
        shown_causes=shown_causes,
    )


def decode_json(text: str) -> Any:
    try:
        return msgspec.json.decode(text)
    except UnicodeError:
        raise InputError("invalid_encoding", "the JSON has invalid bytes; set --encoding") from None
    except RecursionError:
        raise InputError("malformed_json", "the JSON is nested too deeply") from None
    except msgspec.DecodeError as error:
        # Without a target type, msgspec reports the syntax rule and byte offset, and no value.
        raise InputError("malformed_json", f"invalid JSON: {error}") from None
