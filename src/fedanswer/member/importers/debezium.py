"""Debezium's JSON events, as rows with the columns of a change feed."""

import re
from base64 import b64decode, b64encode
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from itertools import product
from typing import Any, NamedTuple

from fedanswer.member.importers.change_columns import BINLOG_NAMES, TABLE_COLUMN, has_placeholder
from fedanswer.member.importers.source import InputError

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_DECIMAL_TYPE = "org.apache.kafka.connect.data.Decimal"
_DATE_TYPES = ("io.debezium.time.Date", "org.apache.kafka.connect.data.Date")
_NANOSECONDS_BY_TYPE = {
    **dict.fromkeys(_DATE_TYPES, 86_400 * 10**9),
    "org.apache.kafka.connect.data.Timestamp": 10**6,
    "io.debezium.time.Timestamp": 10**6,
    "io.debezium.time.MicroTimestamp": 10**3,
    "io.debezium.time.NanoTimestamp": 1,
}
_MAX_DECIMAL_LENGTH = 1000  # Of its base64 form, and of its scale.
PADDED_BASE64 = re.compile(r"(?:[A-Za-z\d+/]{4}){0,4}[A-Za-z\d+/]{2}[A-Za-z\d+/=]=")
# The first character of a positive number's encoding is one of the first 32.
_UNPADDED_BASE64 = re.compile(r"[A-Za-f][A-Za-z0-9+/]{3}(?:[A-Za-z0-9+/]{4}){0,2}")
_DECIMAL = re.compile(r"-?(?:0|[1-9][0-9]{0,37})(?:\.[0-9]{1,38})?")
_MAX_ENCODED_KEY_COLUMNS = 3


class Row(NamedTuple):
    """`encoded` is `values` before decoding. If `lacks_schema`, a decimal may be in base64."""

    values: Any
    encoded: Any = None
    lacks_schema: bool = False
    time_ms: Any = None  # The event's `source.ts_ms`.


def is_envelope(record: Mapping[Any, Any]) -> bool:
    return "payload" in record and record.keys() <= {"schema", "payload"}


def unwrap_event(record: Any) -> list[Row]:
    """Return the rows of an event, or else `record`. An update's before image comes first."""
    if not isinstance(record, Mapping):
        return [Row(record)]
    schema = None
    if is_envelope(record):
        if record["payload"] is None and "schema" in record:  # A tombstone.
            return []
        if isinstance(record["payload"], dict):
            schema, record = record.get("schema"), record["payload"]
    schemas = _list_field_schemas(schema)
    if "op" not in record or record.keys().isdisjoint(("before", "after")):
        values, encoded = (_decode_row(record, schemas), record) if schemas else (record, None)
        return [Row(values, encoded, False, record.get("__source_ts_ms"))]
    names = [name for name in ("before", "after") if record.get(name)]
    origin = record["source"] if isinstance(record.get("source"), dict) else {}
    if origin.get("connector") == "mongodb" or any(isinstance(record[n], str) for n in names):
        cause = "MongoDB's events are not supported; flatten them with ExtractNewDocumentState"
        raise InputError("unsupported_format", cause)
    if not (names := [name for name in names if isinstance(record[name], dict)]):
        cause = "the event has no row; after a TRUNCATE, import a snapshot"
        raise InputError("invalid_document", cause)
    columns, rows = _read_origin(origin), []
    for name in names:
        extras = {"__op": record["op"] if name == names[-1] else "d"} | columns
        values = _decode_row(record[name], _list_field_schemas(schemas.get(name)))
        rows.append(Row(values | extras, record[name] | extras, not schemas, origin.get("ts_ms")))
    return rows


def _read_origin(origin: dict[str, Any]) -> dict[str, Any]:
    """Return the columns for the table and the position in an event's `source`."""
    names = [name for name in ("lsn", "change_lsn", "scn", "ts_ms") if origin.get(name)][:1]
    names += BINLOG_NAMES if origin.get("file") else ()
    parts = [str(origin[name]) for name in ("db", "schema", "table") if origin.get(name)]
    table = {TABLE_COLUMN: ".".join(parts)} if parts else {}
    return table | {f"__source_{name}": origin.get(name) for name in names}


def _list_field_schemas(schema: Any) -> dict[str, Any]:
    fields = schema.get("fields") if isinstance(schema, dict) else None
    items = fields if isinstance(fields, list) else ()
    return {str(item.get("field")): item for item in items if isinstance(item, dict)}


def _decode_row(row: Mapping[str, Any], schemas: dict[str, Any]) -> dict[str, Any]:
    if not schemas and dict not in map(type, row.values()):
        return dict(row)
    values = {}
    for name, value in row.items():
        try:
            values[name] = _decode_value(value, schemas.get(name, {}))
        except (ValueError, TypeError, LookupError, AttributeError, RecursionError):
            cause = f"column {name!r} does not match the event's schema"
            raise InputError("invalid_document", cause) from None
    return values


def _decode_value(value: Any, schema: dict[str, Any]) -> Any:
    """Return the text that an export has for a decimal, a date or a time."""
    if isinstance(value, dict):
        if value.keys() == {"scale", "value"} and schema.get("type", "struct") == "struct":
            return _decode_decimal(value["value"], value["scale"])
        return value
    if not schema or has_placeholder(value):
        return value
    if isinstance(value, list):
        return [_decode_value(item, schema.get("items", {})) for item in value]
    type_name = schema.get("name")
    if type_name == _DECIMAL_TYPE and isinstance(value, str):
        return _decode_decimal(value, schema["parameters"]["scale"])
    if type_name not in _NANOSECONDS_BY_TYPE or type(value) is not int:
        return value
    try:
        time = _EPOCH + timedelta(microseconds=value * _NANOSECONDS_BY_TYPE[type_name] // 1000)
    except OverflowError:  # PostgreSQL's `infinity`.
        return None
    return (time.date() if type_name in _DATE_TYPES else time).isoformat()


def decode_unpadded_integer(text: str) -> str | None:
    """Return the digits that `text` has if it is a decimal of 3, 6 or 9 bytes without a scale."""
    return _decode_decimal(text, 0) if _UNPADDED_BASE64.fullmatch(text) else None


def list_encoded_ids(document_id: str) -> list[str]:
    """Return the IDs that release 0.5.0 gave the events of a key, if its numbers are decimals."""
    values = document_id.split("|")
    if len(values) > _MAX_ENCODED_KEY_COLUMNS or not any(map(_DECIMAL.fullmatch, values)):
        return []
    forms = [(v, _encode_decimal(v)) if _DECIMAL.fullmatch(v) else (v,) for v in values]
    return list(map("|".join, product(*forms)))[1:]


def _encode_decimal(text: str) -> str:
    unscaled = int(text.replace(".", ""))
    length = max(unscaled, ~unscaled).bit_length() // 8 + 1
    return b64encode(unscaled.to_bytes(length, signed=True)).decode()


def _decode_decimal(text: str, scale: str | int) -> str:
    """`text` is the two's complement of the unscaled number, in base64."""
    if max(len(text), abs(int(scale))) > _MAX_DECIMAL_LENGTH:
        raise ValueError
    unscaled = int.from_bytes(b64decode(text, validate=True), signed=True)
    return f"{Decimal(f'{unscaled}e{-int(scale)}'):f}"
