"""Options of one import."""

from collections.abc import Iterable
from typing import Literal, get_args

import msgspec

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import INPUT_FIELDS, DocumentType
from fedanswer.importers.parties import PARTY_FIELDS

FileFormat = Literal[
    "csv",
    "tsv",
    "xlsx",
    "jsonl",
    "json",
    "xml",
    "vtt",
    "txt",
    "parquet",
    "pdf",
    "docx",
    "html",
    "eml",
    "mbox",
    "zip",
]
DateOrder = Literal["mdy", "dmy"]
# Pairs of (document field, column name). An empty column name leaves the field unmapped.
ColumnMap = tuple[tuple[str, str], ...]

_FIELDS = (*INPUT_FIELDS, *PARTY_FIELDS)


class ImportOptions(msgspec.Struct, frozen=True, kw_only=True):
    """`file_format` overrides file name suffixes. `default_type` applies to rows with no type."""

    file_format: FileFormat | None = None
    column_map: ColumnMap = ()
    default_type: DocumentType | None = None
    date_order: DateOrder | None = None
    encoding: str | None = None  # Default: the Unicode encoding that the first bytes show.

    def __post_init__(self) -> None:
        for name, literal in (
            ("file_format", FileFormat),
            ("default_type", DocumentType),
            ("date_order", DateOrder),
        ):
            value, choices = getattr(self, name), get_args(literal)
            if value is not None and value not in choices:
                raise UsageError("invalid_option", f"{name}={value!r} is not one of {choices}")
        try:
            "".encode(self.encoding or "utf-8")
        except LookupError:
            raise UsageError("invalid_option", f"encoding={self.encoding!r} is unknown") from None


DEFAULT_OPTIONS = ImportOptions()


def parse_column_map(assignments: Iterable[str]) -> ColumnMap:
    """Parse `FIELD=COLUMN` arguments. Only `text` may be assigned several columns."""
    pairs: list[tuple[str, str]] = []
    for assignment in assignments:
        field, separator, column = assignment.partition("=")
        if not separator or field not in _FIELDS:
            raise UsageError(
                "invalid_option",
                f"column={assignment!r} is not FIELD=COLUMN with FIELD one of {', '.join(_FIELDS)}",
            )
        if field != "text" and field in dict(pairs):
            raise UsageError("invalid_option", f"field {field!r} is mapped more than once")
        pairs.append((field, column))
    return tuple(pairs)
