"""The columns of a change feed or a soft delete: a row's version, and whether it is deleted."""

import re
import struct
import zlib
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from enum import Enum, auto
from pathlib import Path
from typing import Literal, NamedTuple
from urllib.parse import unquote

from fedanswer.common.protocol.document import COUNTER_VERSION, POSITION_VERSION, TIME_VERSION
from fedanswer.member.importers.dates import parse_timestamp
from fedanswer.member.importers.marking_cells import NULL_DATE
from fedanswer.member.importers.marking_columns import is_false_value, is_flag_value, read_flag
from fedanswer.member.importers.marking_words import normalize_name
from fedanswer.member.importers.options import ColumnMap, RecordDateOrder
from fedanswer.member.importers.source import InputError

# What a connector writes for a long value that an update left unchanged. One is in base64.
UNCHANGED_VALUES = (
    "__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==",
    "unchanged-toast-datum",
)

# A table's cell has an array as text.
_PLACEHOLDER_TEXTS = frozenset(
    form % value for value in UNCHANGED_VALUES for form in ("%s", "{%s}", "[%s]", '["%s"]')
)
TABLE_COLUMN = "__relation"  # `unwrap_event` adds it.
BINLOG_NAMES = ("server_id", "file", "pos", "row")  # In the `source` of a MySQL event.

_POSITION, _NUMBER, _TIME = POSITION_VERSION, COUNTER_VERSION, TIME_VERSION
_CONNECTOR = r"(?:ab|airbyte|cdc|fivetran|hoodie|hvr|peerdb|sdc|snowflake|source|sys)*"
# The normalized names of version columns, by descending priority.
_VERSION_NAMES = [
    (re.compile(pattern), kind)
    for pattern, kind in (
        (_CONNECTOR + r"(?:(?:change|commit|start)?(?:lsn|scn)|orarowscn)", _POSITION),
        (
            r"(?:arh|header)?change(?:seq|version)|(?:commit|syschange)version|sdcsequence",
            _POSITION,
        ),
        (r"(?:doc|document|lock|note|record|row)?(?:version|revision)(?:no|num|number)?", _NUMBER),
        (r"sysmodcount|hoodiecommittime", _NUMBER),
        (
            _CONNECTOR + r"(?:date)?(?:last)?(?:updated?|modified|modification|changed|edited)"
            r"(?:at|on|date|datetime|dt|time|timestamp|ts)(?:utc)?"
            r"|(?:date|last|datelast)(?:updated?|modified|changed|edited)|updated|modified",
            _TIME,
        ),
        (r"systemmodstamp|sourcetsms|(?:commit|op)(?:ts|timestamp)", _TIME),
        (r"tsms|fivetransynced", _TIME),
    )
]
_COMMIT_TIME_NAME = re.compile(r"(?:source)?tsms|(?:commit|op)(?:ts|timestamp)")
_DELETION_NAME = re.compile(
    _CONNECTOR + r"(?:record|row)?(?:(?:is)?(?:soft)?deleted(?:at|on|date|time|timestamp|ts)?"
    r"|datedeleted|isdelete|isremoved|(?:del|delete|deleted|deletion)(?:fla?g|ind|indicator|yn))c?"
)
_OPERATION_NAME = re.compile(
    _CONNECTOR + r"(?:op|operation)(?:type)?|metadataaction|metaop|rowkind"
    r"|(?:sys|header)?change(?:type|op|oper|operation)"
)
_UNCLEAR_OPERATION = re.compile(r"operation(?:[ _]?type)?", re.I)
# No table names a column of its own so.
_CONNECTOR_COLUMN = re.compile(
    r"_.*|.*\$.*|(?:airbyte|cdc|hvr|header|meta(?:data)?|sys)_.*|row_?kind", re.I
)
_DEBEZIUM_OPERATION = "__op"
_LOG_TIME_NAME = "loggedat"
_EVENT_TIME_NAME = re.compile(r"(?:(?:event|logged|recorded)(?:at|ts|time|timestamp)|ts)(?:utc)?")
_SQL_SERVER_OPERATION = "__$operation"
_SQL_SERVER_CODES = {"1": "delete", "3": "updatepreimage", "4": "updatepostimage"}
_FLINK_CODES = {"-U": "updatebefore", "+U": "updateafter"}
_SNOWFLAKE_UPDATE_NAME = "metadataisupdate"
_DELETIONS = ("d", "del", "delete", "deleted", "remove", "removed")
_PREIMAGES = ("updatepreimage", "updatebefore", "beforeimage")
_POSTIMAGES = ("update", "updatepostimage", "updateafter")
_LIVE_VALUES = (
    *("", "c", "i", "r", "u", "active", "live", "notdeleted", "infinity"),
    *("create", "insert", "read", "update", "upsert", "updatepostimage", "updateafter"),
)
_DOTTED_NUMBER = re.compile(r"[vV]?(\d{1,60}(?:\.\d{1,20}){0,5}?)(?:\.0+)*")
# A spreadsheet's serial time or a Unix time. No release has such a major number.
_FRACTIONAL_TIME = re.compile(r"([1-9]\d{4,20})\.(\d{1,20})")
_FRACTION_DIGITS = 20
_DOTTED_DATE = re.compile(r"[0-3]?\d\.[0-3]?\d\.(?:(?:19|20)\d\d|(\d\d))")
_TABLE_NAME = re.compile(rf"__(?:source_)?(?:db|schema|table)|{TABLE_COLUMN}")
_HEXADECIMAL = re.compile(r"(?:0x|\\x)([\da-f]{1,60})|((?:[\da-f]{4,8}:){2}[\da-f]{4})", re.I)
_POSTGRESQL_POSITION = re.compile(r"([\da-f]{1,8})/([\da-f]{1,8})", re.I)
# Unix times before 1970, the limits of 32 and 64 bits, and the years 2099, 3000 and 9999.
_NULL_UNIX_TIME = re.compile(
    r"(?:-\d+|(?:214748364\d|(?:4070|4102|32503|25337|25340)\d{6,7}|9223372036)(?:\d{3}){0,3})"
    r"(?:\.\d+)?|73050|2958465"  # A spreadsheet's last days of 2099 and 9999.
)
_MIN_NULL_YEAR = 2038
_BINLOG_FILE = re.compile(r"(.*)\.(\d{1,9})")
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_EARLIEST_TIME = datetime.min.replace(tzinfo=UTC)
_LATEST_NULL_TIME = datetime(1970, 1, 2, tzinfo=UTC)  # The epoch, in any time zone.


class Operation(Enum):
    WRITE = auto()
    DELETE = auto()
    BEFORE_IMAGE = auto()  # The row shows a record before an update, which another row has.
    AFTER_IMAGE = auto()


class ChangeColumns(NamedTuple):
    """`version_kind` is empty if the values decide it. The other lists hold column indexes."""

    version_index: int | None
    version_kind: bytes
    deletion_flags: list[int]
    operations: list[int]
    coded_operations: list[int]
    update_flags: list[int]
    unclear_operations: list[int]  # Those of `operations` that may be a payment's.
    row_operations: list[int]  # The row's own, in an event whose envelope has the operation.
    log_times: list[int]
    table_indexes: list[int]  # They name the table of a change event.
    is_event: bool  # A row is a change, and not the state of a record.
    has_commit_version: bool  # The version is that of the change, and no column of the record.
    binlog_indexes: list[int]  # Of BINLOG_NAMES, or empty.
    binlog_time_index: int | None  # Of the time that precedes the position in a version.
    event_index: int | None  # Of Debezium's operation, if its event has an order.

    def list_indexes(self) -> list[int]:
        flags = [*self.deletion_flags, *self.operations, *self.coded_operations, *self.update_flags]
        flags += self.table_indexes + self.binlog_indexes + self.row_operations + self.log_times
        return [i for i in (self.version_index, self.binlog_time_index, *flags) if i is not None]

    def read_operation(self, cells: Sequence[object]) -> Operation:
        if not (self.deletion_flags or self.operations or self.coded_operations):
            return Operation.WRITE
        if any(read_flag(cells[index]) == "d" for index in self.unclear_operations):
            cause = (
                "the operation D may be a deletion or a debit; set --column is_deleted=COLUMN "
                "if it deletes, and --column is_deleted= if not"
            )
            raise InputError("ambiguous_column", cause)
        names = [_FLINK_CODES.get(str(cells[i])) or read_flag(cells[i]) for i in self.operations]
        names += (_SQL_SERVER_CODES.get(str(cells[i]), "") for i in self.coded_operations)
        is_deleted = any(name in _DELETIONS for name in names)
        is_update = any(_is_deleted(cells[index]) for index in self.update_flags)
        if any(name in _PREIMAGES for name in names) or (is_deleted and is_update):
            return Operation.BEFORE_IMAGE
        if is_deleted or any(_is_deleted(cells[index]) for index in self.deletion_flags):
            return Operation.DELETE
        if any(read_flag(cells[index]) in _DELETIONS for index in self.row_operations):
            cause = (
                "a column of the row names a deletion, but its event does not; set "
                "--column is_deleted=COLUMN if it deletes, and --column is_deleted= if not"
            )
            raise InputError("ambiguous_column", cause)
        is_update |= any(name in _POSTIMAGES for name in names)
        return Operation.AFTER_IMAGE if is_update else Operation.WRITE

    def read_event(self, cells: Sequence[object]) -> Literal["read", "change"] | None:
        if self.event_index is None:
            return None
        return "read" if cells[self.event_index] == "r" else "change"

    def read_version(self, cells: Sequence[object], date_order: RecordDateOrder | None) -> bytes:
        """Return a `Document.version`, which is empty for an empty cell."""
        version = self._read_version_cell(cells, date_order)
        return self._add_position(cells, version) if self.has_commit_version else version

    def read_log_version(self, cells: Sequence[object]) -> bytes:
        """Return a `Provenance.log_version`. The row's own version orders it with an export."""
        if self.binlog_time_index is None or self.version_index is None or self.has_commit_version:
            return b""
        with suppress(InputError):
            time = parse_timestamp(str(cells[self.binlog_time_index]), None, True)
            return self._add_position(cells, _encode_time(time))
        return b""

    def _add_position(self, cells: Sequence[object], version: bytes) -> bytes:
        if self.binlog_indexes and version[:1] == _TIME:
            version += _encode_binlog_position(*(cells[index] for index in self.binlog_indexes))
        return version

    def _read_version_cell(
        self, cells: Sequence[object], date_order: RecordDateOrder | None
    ) -> bytes:
        if self.version_index is None or (cell := cells[self.version_index]) is None:
            return b""
        text = f"{cell:f}" if isinstance(cell, Decimal) else str(cell).strip()
        is_time = self.version_kind == _TIME or self._is_dotted_date(text, date_order)
        if not is_time and (numbers := _parse_numbers(text)):
            return (self.version_kind or _NUMBER) + b"".join(map(_encode_number, numbers))
        try:
            return _encode_time(
                parse_timestamp(cell if isinstance(cell, date) else text, date_order, True)
            )
        except InputError:
            if not read_flag(text) or is_false_value(text):
                return b""
        raise InputError(
            "invalid_version",
            "version is not a number, a log position or an unambiguous time; "
            "set --date-order, or --column version=COLUMN",
        )

    def _is_dotted_date(self, text: str, date_order: RecordDateOrder | None) -> bool:
        """In a column of versions, `1.2.2026` may be a release."""
        if not (match := _DOTTED_DATE.fullmatch(text)):
            return False
        if match[1]:  # The year has two digits.
            return bool(date_order) and not self.version_kind
        return not self.version_kind or len(text) == len("dd.mm.yyyy")


def is_default_version(version: bytes) -> bool:
    """A row that has only its key may have 0 or the epoch in its other NOT NULL columns."""
    if version[:1] == _TIME:
        return version < _encode_time(_LATEST_NULL_TIME)
    return version[1:] == _encode_number(0)


def has_placeholder(cell: object) -> bool:
    """The placeholder of an array or a map is its only element."""
    if isinstance(cell, list | dict):
        return any(item in UNCHANGED_VALUES for item in cell)
    return isinstance(cell, str) and cell in _PLACEHOLDER_TEXTS


def find_change_columns(header: Sequence[object], column_map: ColumnMap) -> ChangeColumns:
    """A declared column replaces the plainly named ones of its field, but no envelope's."""
    names, declared = [normalize_name(cell) for cell in header], dict(column_map)
    candidates = [
        (priority, index, kind)
        for index, name in enumerate(names)
        for priority, (pattern, kind) in enumerate(_VERSION_NAMES)
        if pattern.fullmatch(name)
    ]
    times = [i for _, i, kind in sorted(candidates) if kind == _TIME]
    times.sort(key=lambda index: not _COMMIT_TIME_NAME.fullmatch(names[index]))
    if "version" in declared:
        indexes = _find_indexes(names, declared["version"])
        candidates = [each for each in candidates if each[1] in indexes] or [
            (0, i, b"") for i in indexes
        ]
    _, version_index, version_kind = min(candidates, default=(0, None, b""))
    operations = [index for index, name in enumerate(names) if _OPERATION_NAME.fullmatch(name)]
    flags = [index for index, name in enumerate(names) if _DELETION_NAME.fullmatch(name)]
    unclear = [index for index in operations if _UNCLEAR_OPERATION.fullmatch(str(header[index]))]
    log_times = _find_log_times(header, names, operations, unclear)
    has_log = _LOG_TIME_NAME in names or any(kind == _POSITION for _, _, kind in candidates)
    # A payment's `op` may precede its `ts`, so an empty declaration disables such a sole operation.
    has_log |= bool(log_times) and (declared.get("is_deleted") != "" or len(operations) > 1)
    envelope = [index for index in operations + flags if _is_envelope(header, index, has_log)]
    row_operations = []
    if "is_deleted" in declared:
        if not declared["is_deleted"] and len(envelope) == len(operations + flags):
            envelope = [index for index in envelope if header[index] == _DEBEZIUM_OPERATION]
        indexes, unclear = envelope + _find_indexes(names, declared["is_deleted"]), []
        operations = [index for index in indexes if index in operations]
        flags = [index for index in indexes if index not in operations]
    elif any(index in operations or header[index] == "__deleted" for index in envelope):
        row_operations = [i for i in operations if i not in envelope and names[i] != "op"]
        operations, unclear = [index for index in operations if index not in row_operations], []
    coded = [index for index in operations if header[index] == _SQL_SERVER_OPERATION]
    update_flags = _find_indexes(names, _SNOWFLAKE_UPDATE_NAME) if operations else []
    tables = [index for index, cell in enumerate(header) if _TABLE_NAME.fullmatch(str(cell))]
    is_event = bool(operations) or any(header[index] == "__deleted" for index in flags)
    columns = flags, operations, coded, update_flags, unclear, row_operations, log_times, tables
    has_commit_version = version_index is not None and bool(
        version_kind == _POSITION or _COMMIT_TIME_NAME.fullmatch(names[version_index])
    )
    binlog = [
        index
        for name in BINLOG_NAMES
        for index, cell in enumerate(header)
        if cell in (f"__source_{name}", f"__{name}")
    ]
    binlog *= len(binlog) == len(BINLOG_NAMES)
    binlog_time_index = times[0] if binlog and times else None
    has_order = has_commit_version or None not in (version_index, binlog_time_index)
    events = (i for i in operations if header[i] == _DEBEZIUM_OPERATION and has_order)
    return ChangeColumns(
        version_index,
        version_kind,
        *columns,
        is_event,
        has_commit_version,
        binlog,
        binlog_time_index,
        next(events, None),
    )


def _find_log_times(
    header: Sequence[object], names: list[str], operations: list[int], unclear: list[int]
) -> list[int]:
    """A change table has the time of the change beside the row's columns. Debezium's has none."""
    if not operations or _DEBEZIUM_OPERATION in header:
        return []
    following = {index + 1 for index in operations if index not in unclear}
    return [
        index
        for index, name in enumerate(names)
        if name == _LOG_TIME_NAME or (index in following and _EVENT_TIME_NAME.fullmatch(name))
    ]


def _is_envelope(header: Sequence[object], index: int, has_log: bool) -> bool:
    """A plain `op` may be a payment's, unless the row has a log time or position, or is of DMS."""
    heading = str(header[index])
    if heading.lower() == "op":
        return (has_log or (index, heading) == (0, "Op")) and _DEBEZIUM_OPERATION not in header
    return bool(_CONNECTOR_COLUMN.fullmatch(heading))


def is_deleted_partition(path: str, column_map: ColumnMap) -> bool:
    """A directory of `path` such as `is_deleted=true` is a column of all rows below it."""
    pairs = [name.split("=", 1) for name in Path(path).absolute().parts[:-1] if "=" in name]
    cells = [None if value == _NULL_PARTITION else unquote(value) for _, value in pairs]
    columns = find_change_columns([unquote(name) for name, _ in pairs], column_map)
    is_deleted = columns.read_operation(cells) in (Operation.DELETE, Operation.BEFORE_IMAGE)
    if is_deleted and columns.operations:
        cause = "a partition by operation loses the changes' order; keep that column in the files"
        raise InputError("unsupported_format", cause)
    return is_deleted


def _find_indexes(names: list[str], column: str) -> list[int]:
    return [index for index, name in enumerate(names) if column and name == normalize_name(column)]


def _is_deleted(cell: object) -> bool:
    """`cell` is a flag, an operation, or the time of the deletion."""
    if (value := read_flag(cell)) in _LIVE_VALUES or is_false_value(cell):
        return False
    if len(value) > 4 and _NULL_UNIX_TIME.fullmatch(str(cell)):
        return False
    if value in _DELETIONS or is_flag_value(cell):
        return True
    if sum(map(str.isdigit, value)) >= 4:
        return not NULL_DATE.match(str(cell)) and _is_past_time(cell)
    cause = "is_deleted is not a flag, an operation or a time; --column is_deleted= ignores it"
    raise InputError("invalid_document", cause)


def _is_past_time(cell: object) -> bool:
    """A distant time stands for none. An unreadable one counts as past."""
    time, now = _LATEST_NULL_TIME, datetime.now(UTC)
    with suppress(InputError):
        if not (isinstance(cell, int) or (str(cell).isdigit() and len(str(cell)) < 8)):
            time = parse_timestamp(cell, None)
    if time <= now + timedelta(days=1):
        return True
    if time.year >= max(_MIN_NULL_YEAR, now.year + 2):
        return False
    cause = "is_deleted is a time in the future; --column is_deleted= ignores it"
    raise InputError("invalid_document", cause)


def _encode_binlog_position(
    server_id: object, file: object, position: object, row: object
) -> bytes:
    """Return the suffix of a time version: the log's ID, and the position within that log."""
    with suppress(ValueError, struct.error):
        if match := _BINLOG_FILE.fullmatch(str(file)):
            log_id = zlib.crc32(ascii((str(server_id), match[1])).encode())
            return struct.pack(">IIQI", log_id, *map(int, (match[2], str(position), str(row))))
    return b""


def _parse_numbers(text: str) -> list[int]:
    if (match := _FRACTIONAL_TIME.fullmatch(text)) and int(match[2]):
        return [int(match[1]), int(match[2].ljust(_FRACTION_DIGITS, "0"))]
    if match := _DOTTED_NUMBER.fullmatch(text):
        return [int(part) for part in match[1].split(".")]
    if match := _HEXADECIMAL.fullmatch(text):
        return [int(match[1] or match[2].replace(":", ""), 16)]
    if match := _POSTGRESQL_POSITION.fullmatch(text):
        return [int(match[1], 16) << 32 | int(match[2], 16)]
    return []


def _encode_number(number: int) -> bytes:
    length = (number.bit_length() + 7) // 8
    return bytes([length]) + number.to_bytes(length)


def _encode_time(time: datetime) -> bytes:
    return _TIME + ((time - _EARLIEST_TIME) // timedelta(microseconds=1)).to_bytes(8)
