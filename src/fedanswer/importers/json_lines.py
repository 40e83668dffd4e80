"""JSON Lines: one document per line."""

from datetime import UTC
from typing import Any

import msgspec

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document
from fedanswer.importers.fields import (
    PLACEHOLDER_IDS,
    check_document_id,
    get_layout,
    parse_document,
    register_document,
)
from fedanswer.importers.source import InputError, Rows, Source, check_line_length


class _CanonicalRow(Document, frozen=True, forbid_unknown_fields=True):
    """A row whose keys need no inference. Ignoring a key such as `Type` would relabel a SAR."""


_CANONICAL_DECODER = msgspec.json.Decoder(_CanonicalRow)


def read_rows(source: Source) -> Rows:
    options = source.options
    has_default_fields = not options.column_map and options.default_type is None
    for line_number, line in enumerate(source.read_lines(), 1):
        if has_default_fields and (document := _decode_canonical_row(line)):
            yield document
        elif line_number == 1 and line.strip() == "[":
            raise InputError("malformed_file", "the file is one JSON array; set --format json")
        elif not line.isspace():
            try:
                yield convert_object(source, decode_json(check_line_length(line)))
            except InputError as error:
                yield source.reject_row(line_number, error)


def convert_object(source: Source, record: Any) -> Document:
    document = parse_document(record, source.options)
    layout = get_layout(tuple(record), source.options.column_map)
    source.report_unused_columns(layout.unused_names)
    if layout.other_text_indexes:
        layout.select_fields(tuple(record.values()), unread_keys := list[str]())
        source.report_unused_columns(unread_keys)
    if "" in layout.names:  # A key such as "#".
        source.report_unused_columns([*record][index] for index in layout.list_unnamed_indexes())
    return register_document(source, layout, document)


def _decode_canonical_row(line: str) -> Document | None:
    """Return what `parse_document` would, or None if it must convert or reject the row."""
    try:
        row = _CANONICAL_DECODER.decode(line)
        check_document_id(row.id)
    except (msgspec.DecodeError, UnicodeError, InputError):
        return None
    is_utc = row.created_at is None or row.created_at.tzinfo is UTC
    has_blank_title = row.title is not None and not row.title.strip()
    has_blank_field = row.id.isspace() or row.text.isspace() or has_blank_title
    has_special_id = row.id in PLACEHOLDER_IDS or DERIVED_ID_SUFFIX.search(row.id)
    if not is_utc or has_blank_field or has_special_id:
        return None
    return Document(row.id, row.text, row.type, row.title, row.created_at, row.is_restricted)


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
