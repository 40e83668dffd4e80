"""What a member declares about a source of documents, and its silo remembers."""

from typing import Annotated, Literal

import msgspec

DEFAULT_SOURCE = "default"
LEGACY_SOURCE = "legacy"  # The documents of earlier releases that no import has adopted.
MAX_SOURCE_LENGTH = 500
DEFAULT_MAX_DELETED_PERCENT = 10.0
ALWAYS_DELETABLE_COUNT = 100

SourceMode = Literal["snapshot", "upsert", "append"]


class SourceSettings(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """In a request, None keeps the remembered value.

    `reader_options` is an encoded `ImportOptions`, which only importers decode.
    """

    mode: SourceMode | None = None
    max_deleted_percent: Annotated[float, msgspec.Meta(ge=0, le=100)] | None = None
    expected_interval_s: Annotated[float, msgspec.Meta(ge=0)] | None = None  # 0 is never overdue.
    reader_options: bytes | None = None
