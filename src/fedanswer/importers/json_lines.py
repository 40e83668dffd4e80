"""JSON Lines: one document per line."""

from typing import Any

import msgspec

from fedanswer.importers.fields import build_document, parse_document
from fedanswer.importers.source import InputError, Rows, Source, check_line_length
from fedanswer.protocol.document import Document

_FIELDS = frozenset(Document.__struct_fields__)


def read_rows(source: Source) -> Rows:
    options = source.options
    for line_number, line in enumerate(source.read_lines(), 1):
        if line.isspace():
            continue
        try:
            record = decode_json(check_line_length(line))
            # Keys that are exactly field names need no column inference.
            if type(record) is dict and not options.column_map and _FIELDS.issuperset(record):
                yield build_document(record, options)
            else:
                yield parse_document(record, options)
        except InputError as error:
            yield source.reject_row(line_number, error)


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
