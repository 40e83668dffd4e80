"""Validate field values and build documents. All formats and the SDK use these rules."""

import math
import os
from collections.abc import Mapping
from datetime import datetime
from decimal import Decimal
from functools import lru_cache
from itertools import accumulate, chain, permutations, repeat
from pathlib import Path
from typing import Any, cast
from uuid import UUID

from msgspec.structs import replace

from fedanswer.common.protocol.document import (
    DERIVED_ID_SUFFIX,
    INPUT_FIELDS,
    MAX_DOCUMENT_ID_LENGTH,
    MAX_DOCUMENT_LENGTH,
    NO_PARTY,
    PLACEHOLDER_ID_NAME,
    SHARED_ID_NAMES,
    Document,
    DocumentType,
)
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.importers.columns import Layout, check_layout, find_layout
from fedanswer.importers.dates import parse_timestamp
from fedanswer.importers.identity import add_former_ids, derive_id
from fedanswer.importers.marking_columns import UNCERTAIN_TYPE, ImpliedValue
from fedanswer.importers.marking_words import normalize_name
from fedanswer.importers.numbers import ROUNDED_NUMBER, FormattedNumber
from fedanswer.importers.options import DEFAULT_OPTIONS, ColumnMap, ImportOptions
from fedanswer.importers.source import InputError, Rows, Source

_MAX_PERMUTED_COLUMNS = 3
_NULL_DATES = ("NULL", "null", "(null)", "\\N", "N/A", "NaT", "None")
_PLACEHOLDERS = "Null (NULL) <null> n/a NA NaN nan none #N/A TBD - -- \u2013 \u2014 ?"
PLACEHOLDER_IDS = frozenset([*_NULL_DATES, *_PLACEHOLDERS.split()])
_TYPE_BY_NAME: dict[str, DocumentType] = {
    "casenote": "case_note",
    "note": "case_note",
    "sar": "sar",
    "suspiciousactivityreport": "sar",
    "calltranscript": "call_transcript",
    "transcript": "call_transcript",
    "call": "call_transcript",
}


def parse_document(record: object, options: ImportOptions = DEFAULT_OPTIONS) -> Document:
    """Validate one mapping or Document, which must have an ID.

    Raises:
        FedanswerError: with a message that names the field and never its value.
    """
    if isinstance(record, Document):
        document = parse_document({name: getattr(record, name) for name in INPUT_FIELDS}, options)
        if record.alias_ids or document.has_own_id:  # A reader may have derived its ID.
            return replace(document, alias_ids=record.alias_ids, has_own_id=record.has_own_id)
        return document
    if not isinstance(record, Mapping):
        raise InputError("invalid_document", f"expected an object, got {type(record).__name__}")
    layout = get_layout(tuple(record), options.column_map)
    id_prefix = "row" if ("id", "") in options.column_map else None
    return build_document(layout.select_fields(tuple(record.values())), options, id_prefix)


@lru_cache(maxsize=64)
def get_layout(keys: tuple[Any, ...], column_map: ColumnMap) -> Layout:
    return check_layout(find_layout(keys, column_map), column_map)


def build_document(
    fields: Mapping[str, object], options: ImportOptions, id_prefix: str | None = None
) -> Document:
    """Validate `fields`. With `id_prefix`, the ID is derived from the content."""
    main_text, other_text = fields.get("text"), fields.get("other_text")
    if is_blank(main_text):
        main_text, other_text = other_text, None
    text = _parse_string("text", main_text, MAX_DOCUMENT_LENGTH)
    title = created_at = None
    former_ids: list[str] = []
    id_column = ""
    if not is_blank(value := fields.get("title")):
        title = _parse_string("title", _format_key(value), MAX_DOCUMENT_LENGTH)
    if not is_blank(value := fields.get("created_at")) and value not in _NULL_DATES:
        created_at = parse_timestamp(value, options.date_order, is_recent=True)
    if id_prefix is None:
        if isinstance(fields.get("id"), FormattedNumber):
            cause = "id is a number whose cell format displays other text; store it as text"
            raise InputError("invalid_document", cause)
        document_id = _parse_string("id", _format_key(fields.get("id")), MAX_DOCUMENT_ID_LENGTH)
        check_document_id(document_id)
    else:
        document_id = derive_id(id_prefix, text, title, created_at)
        id_column = NO_PARTY if fields.get("lacks_party") else ""
        former_ids = _list_former_ids(fields, id_prefix, text, title, created_at)
    if isinstance(value, ImpliedValue) and not str(value.value).startswith("#"):  # No error cell.
        created_at = (
            None
            if value.value in _NULL_DATES
            else parse_timestamp(value.value, options.date_order, is_recent=True)
        )
    # Added after `derive_id`, so that an edited comment column cannot undo a retraction.
    if "shown_text" in fields:
        text = _parse_string("text", fields["shown_text"], MAX_DOCUMENT_LENGTH)
    if title and "shown_title" in fields:
        title = _parse_string("title", fields["shown_title"], MAX_DOCUMENT_LENGTH)
    columns = [*cast(list[str], fields.get("text_columns") or [text])]
    if other_text:
        columns.append(str(other_text))
        text = _parse_string("text", f"{text}\n\n{other_text}", MAX_DOCUMENT_LENGTH)
    document_type = _parse_type(fields.get("type"), options)
    is_restricted = bool(fields.get("is_restricted"))
    document = Document(
        document_id, text, document_type, title, created_at, is_restricted, id_column=id_column
    )
    if id_prefix and len(columns) > 1:
        document = replace(document, column_spans=_locate_columns(columns, fields))
    if id_prefix is None and DERIVED_ID_SUFFIX.search(document_id):
        return replace(document, has_own_id=True)
    return add_former_ids(document, former_ids) if former_ids else document


def _locate_columns(
    columns: list[str], fields: Mapping[str, object]
) -> tuple[tuple[int, int], ...]:
    """Return the spans of `columns` in their joined text. `Description` precedes `Comments`."""
    starts = accumulate((len(column) + 2 for column in columns), initial=0)
    spans = [(start, start + len(column)) for start, column in zip(starts, columns, strict=False)]
    ranks = chain(cast(list[int], fields.get("text_ranks", ())), repeat(math.inf))
    return tuple(span for _, span in sorted(zip(ranks, spans, strict=False)))


def _list_former_ids(
    fields: Mapping[str, object],
    prefix: str,
    text: str,
    title: str | None,
    created_at: datetime | None,
) -> list[str]:
    """Return the row's IDs in an export with fewer or reordered text or party columns."""
    columns = cast(list[str], fields.get("text_columns", []))
    if not columns and "own_title" not in fields:
        return []
    orders = permutations(columns) if len(columns) <= _MAX_PERMUTED_COLUMNS else ()
    texts = dict.fromkeys([text, *columns, *map(" ".join, orders)])
    titles = dict.fromkeys([title, str(fields.get("own_title", title) or "")])
    return [derive_id(prefix, each, other, created_at) for each in texts for other in titles]


def check_document_id(document_id: str) -> None:
    # `silo resolve` prints one ID per line, and an invisible character would defeat retraction.
    if not document_id.isprintable():
        raise InputError("invalid_document", "id has a control or invisible character")
    if ROUNDED_NUMBER.fullmatch(document_id):
        cause = "id is a number that a spreadsheet has rounded; export the column as text"
        raise InputError("invalid_document", cause)


def register_document(source: Source, layout: Layout, document: Document) -> Document:
    """Return `document` with an ID that replaces no other record of this import by accident."""
    if "id" not in layout.indexes:
        table = f"{source.table_number}.{source.sheet_number}"
        row_id = source.id_registry.assign_row_id(table, document)
        # Its file tells an edited row from a distinct one.
        origin = (
            _compute_path_digest(source.path)
            if layout.other_text_indexes or document.column_spans
            else ""
        )
        return replace(document, id=row_id, id_column=origin + document.id_column)
    if document.id in PLACEHOLDER_IDS:
        if _is_distinct(source, ("placeholder", document.id), "", document):
            cause = "id is a placeholder that an earlier row has; fill it in, or set --column id="
            raise InputError("duplicate_id", cause)
        return replace(document, id_column=PLACEHOLDER_ID_NAME)
    if name := layout.inferred_id_name:
        return register_inferred_id(source, name, document)
    return document


def report_replacement(source: Source, row_number: int, document: Document) -> Rows:
    """Yield `document`, and a rejection if it replaces a record of another table of its file.

    The later record is kept, because it may restrict the earlier one.
    """
    yield document
    if not source.section or document.id_column or "id" in dict(source.options.column_map):
        return
    key = ("section", source.table_number, document.id)
    is_derived = DERIVED_ID_SUFFIX.search(document.id) and not document.has_own_id
    if not is_derived and _is_distinct(source, key, source.section, document):
        cause = (
            "the row replaces the record with its id in another table of the file; set "
            "--column id= to keep both under derived IDs, or --column id=COLUMN to confirm"
        )
        yield source.reject_row(row_number, InputError("duplicate_id", cause))


def _is_distinct(source: Source, key: object, section: str, document: Document) -> bool:
    """Return whether the first record of `key` has other content, and is outside `section`."""
    content = str(hash((document.text, document.title, document.created_at)))
    _, first = source.id_registry.add_occurrence(key, f"{content} {section}")
    first_content, _, first_section = str(first).partition(" ")
    return first_content != content and not (section and section == first_section)


@lru_cache(maxsize=1)
def _compute_path_digest(path: str) -> str:
    return compute_digest(os.fsencode(Path(path).absolute())).hex()[:16]


def register_inferred_id(source: Source, name: str, document: Document) -> Document:
    """Return `document` unless its ID, from the column `name`, is that of another record.

    A later file may update a note. But a case's ID recurs with each of its notes, and notes and
    calls are numbered separately.
    """
    registry, content = (
        source.id_registry,
        hash((document.text, document.title, document.created_at)),
    )
    _, first = registry.add_occurrence(("inferred", document.id), f"{name} {content}")
    first_name, _, first_content = str(first).partition(" ")
    is_update = name == first_name and name not in SHARED_ID_NAMES
    scope = ("file", source.table_number, document.id)
    is_repeated = registry.add_occurrence(scope, content)[1] != content
    if is_repeated or (first_content != str(content) and not is_update):
        raise InputError(
            "duplicate_id",
            f"the inferred ID column {name!r} repeats an earlier row's value; set "
            "--column id=COLUMN to keep the last row of each ID, or --column id= to derive IDs",
        )
    return replace(document, id_column=name)


def is_blank(value: object) -> bool:
    return value is None or (isinstance(value, str) and (not value or value.isspace()))


def _format_key(value: object) -> object:
    if isinstance(value, Decimal):
        return f"{value:f}" if value != value.to_integral_value() else str(int(value))
    return str(value) if type(value) is int or isinstance(value, UUID) else value


def _parse_string(field: str, value: object, max_length: int) -> str:
    if is_blank(value):
        raise InputError("invalid_document", f"{field} is missing or empty")
    if not isinstance(value, str):
        raise InputError("invalid_document", f"{field} is a {type(value).__name__}, not a string")
    if len(value) > max_length:
        raise InputError(
            "too_large", f"{field} has {len(value)} characters; the limit is {max_length}"
        )
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise InputError(
                "invalid_encoding", f"{field} is not valid Unicode; for a file, set --encoding"
            ) from None
    return str(value)  # A subclass, such as FormattedNumber, cannot be encoded.


def get_transcript_type(options: ImportOptions) -> DocumentType:
    """A transcript's format implies its type, but does not overrule `--type sar`."""
    return "sar" if options.default_type == "sar" else "call_transcript"


def _parse_type(value: object, options: ImportOptions) -> DocumentType:
    if value in ("case_note", "sar", "call_transcript"):
        return value
    if value is UNCERTAIN_TYPE and not options.default_type:
        cause = "the row's SAR columns are empty, so its type is unclear; set --type"
        raise InputError("ambiguous_column", cause)
    if value is UNCERTAIN_TYPE or is_blank(value):
        return options.default_type or "case_note"
    if document_type := _TYPE_BY_NAME.get(normalize_name(value)):
        return document_type
    raise InputError(
        "invalid_document",
        "type is not case_note, sar or call_transcript; --column type= ignores a file's column",
    )
