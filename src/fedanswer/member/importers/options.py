"""Options of one import."""

from collections.abc import Iterable
from datetime import datetime
from typing import Literal, get_args

import msgspec
from msgspec.structs import asdict, replace

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import INPUT_FIELDS, DocumentType
from fedanswer.member.importers.parties import ATTRIBUTE_VALUES, PARTY_FIELDS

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
RecordDateOrder = Literal["mdy", "dmy", "ymd"]  # "ymd" is for a year of two digits.
# Pairs of (document field, column name). An empty column name leaves the field unmapped.
ColumnMap = tuple[tuple[str, str], ...]

CONTENT_FIELDS = (*INPUT_FIELDS, *PARTY_FIELDS)
OPTIONAL_FIELDS = ("is_deleted", "field", *ATTRIBUTE_VALUES)  # A JSON object may omit them.
DATE_ORIGINS = ("path", "modified")

_FIELDS = (*CONTENT_FIELDS, "version", *OPTIONAL_FIELDS)
_REPEATABLE_FIELDS = ("id", "text", "field")


class ImportOptions(msgspec.Struct, frozen=True, kw_only=True):
    """`file_format` overrides file name suffixes. `default_type` applies to rows with no type.

    `default_date` dates the records that have none. It is a date, or one of DATE_ORIGINS.
    """

    file_format: FileFormat | None = None
    column_map: ColumnMap = ()
    default_type: DocumentType | None = None
    date_order: RecordDateOrder | None = None
    encoding: str | None = None  # Default: the Unicode encoding that the first bytes show.
    default_date: str | None = None

    def __post_init__(self) -> None:
        for name, literal in (
            ("file_format", FileFormat),
            ("default_type", DocumentType),
            ("date_order", RecordDateOrder),
        ):
            value, choices = getattr(self, name), get_args(literal)
            if value is not None and value not in choices:
                raise UsageError("invalid_option", f"{name}={value!r} is not one of {choices}")
        try:
            "".encode(self.encoding or "utf-8")
        except LookupError:
            raise UsageError("invalid_option", f"encoding={self.encoding!r} is unknown") from None
        if self.default_date not in (None, *DATE_ORIGINS):
            try:
                datetime.fromisoformat(self.default_date or "")
            except ValueError:
                message = f"default_date={self.default_date!r} is not YYYY-MM-DD, path or modified"
                raise UsageError("invalid_option", message) from None

    def override_with(self, other: "ImportOptions") -> "ImportOptions":
        """Return these remembered options under the ones that `other` sets.

        A literal `default_date` described the files of its own command, so it is not repeated.
        """
        given_fields = dict(other.column_map)
        column_map = tuple(pair for pair in self.column_map if pair[0] not in given_fields)
        default_date = self.default_date if self.default_date in DATE_ORIGINS else None
        given = {name: value for name, value in asdict(other).items() if value is not None}
        changes = {
            "default_date": default_date,
            **given,
            "column_map": column_map + other.column_map,
        }
        return replace(self, **changes)


DEFAULT_OPTIONS = ImportOptions()


def parse_column_map(assignments: Iterable[str]) -> ColumnMap:
    """Parse `FIELD=COLUMN` arguments. Several columns of `id` are a composite key."""
    pairs: list[tuple[str, str]] = []
    for assignment in assignments:
        field, separator, column = assignment.partition("=")
        if not separator or field not in _FIELDS:
            raise UsageError(
                "invalid_option",
                f"column={assignment!r} is not FIELD=COLUMN with FIELD one of {', '.join(_FIELDS)}",
            )
        has_empty_key = field == "id" and "" in (column, dict(pairs).get(field))
        if field in dict(pairs) and (field not in _REPEATABLE_FIELDS or has_empty_key):
            raise UsageError("invalid_option", f"field {field!r} is mapped more than once")
        pairs.append((field, column))
    return tuple(pairs)
