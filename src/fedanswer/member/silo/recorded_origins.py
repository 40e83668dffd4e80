"""What `Versions.repeated_versions` records about the old file that wrote a version."""

from collections.abc import Collection
from typing import NamedTuple

_TIME_SEPARATOR = "\0"
_PROVISIONAL_SUFFIX = "?"


class RecordedOrigin(NamedTuple):
    """`source` is empty if no rank orders the file. A `file_time_s` of 0 precedes all files.

    A version `is_provisional` if a later old file may have a version that the silo lacks.
    """

    source: str = ""
    file_time_s: int | None = None
    is_provisional: bool = False


def encode_origin(origin: RecordedOrigin) -> str:
    if origin.file_time_s is None:
        return origin.source
    suffix = _PROVISIONAL_SUFFIX * origin.is_provisional
    return f"{origin.source}{_TIME_SEPARATOR}{origin.file_time_s}{suffix}"


def decode_origin(encoded: str) -> RecordedOrigin:
    source, _, suffix = encoded.partition(_TIME_SEPARATOR)
    time_s = int(suffix.removesuffix(_PROVISIONAL_SUFFIX)) if suffix else None
    return RecordedOrigin(source, time_s, suffix.endswith(_PROVISIONAL_SUFFIX))


def merge_origins(
    origins: Collection[RecordedOrigin], import_source: str, max_count: int
) -> list[RecordedOrigin]:
    """Return what to record for each of `origins`.

    Over `max_count` origins share the last time, and over `max_count` sources `import_source`.
    """
    if len(origins) <= max_count:
        return list(origins)
    last_time_s = max(origin.file_time_s or 0 for origin in origins)
    is_source_merged = len({origin.source for origin in origins}) > max_count
    return [
        origin._replace(
            source=import_source if origin.source and is_source_merged else origin.source,
            file_time_s=origin.file_time_s and last_time_s,
        )
        for origin in origins
    ]
