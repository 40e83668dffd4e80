"""The values that both a silo's reply and a saved answer hold. Saved answers fix their meaning."""

from enum import IntEnum, IntFlag
from typing import Literal

Role = Literal["suspect", "victim", "other"]
Disposition = Literal["confirmed", "suspected", "cleared"]

REFERENCE_BYTES = 12
BATCH_KEY_BYTES = 14
CALL_ID_BYTES = 16
MAX_RECORD_COUNT = 10  # Stands for "10 or more".
FIRST_SLOT_INDEX = 128  # In a finding reference, a lower index is a subject's.
# `record_flags` has an index of each after the bits of `RecordFlag`.
ROLES: tuple[Role | None, ...] = (None, "suspect", "victim", "other")
DISPOSITIONS: tuple[Disposition | None, ...] = (None, "confirmed", "suspected", "cleared")
ROLE_SHIFT, DISPOSITION_SHIFT, ATTRIBUTE_MASK = 1, 3, 3


class PassageKind(IntEnum):
    """The content of one passage slot. Every kind but PADDING is charged and logged."""

    PADDING = 0
    EXCERPT = 1  # Its text is empty if the query's text slot had no room for it.
    MATCH_ONLY = 2
    COMMON_NAME = 3


class Grade(IntEnum):
    """How well a record matches a subject or a pattern."""

    NONE = 0
    NOT_SEARCHED = 1  # Only in records of format 2, where it means Omission.DISCLOSURE_MODE.
    POSSIBLE = 2
    MATCH = 3


class Omission(IntEnum):
    """Why a silo did not search all of its records for one subject. It may still hold some."""

    NONE = 0
    DISCLOSURE_MODE = 1
    WORK_LIMIT = 2
    MASKED_VALUES = 3


class PageState(IntEnum):
    """Whether a silo's page is the best one, and continues the asker's previous one."""

    CONTINUOUS = 0
    SHIFTED = 1
    UNCHECKED = 2  # The silo does not remember the previous page.
    WORK_LIMIT = 3  # The search for the pattern's best sentence ended early.


class FirstPageState(IntEnum):
    """From record format 7, what `PageState` 1 and 2 mean on the first page of a dated query."""

    UNDATED = 1  # The silo has undated records, of any subject, which the filter omits.
    UNDATED_AND_WORK_LIMIT = 2


class SiloFlag(IntFlag):
    """Which of a silo's records no search could find."""

    OUTDATED = 1  # An upgrade left some unsearched until a new import.
    STALE = 2  # A source is overdue, or its new rows await confirmation.


class RecordFlag(IntFlag):
    """What a citation says about its record."""

    EDITED = 1  # The silo had an earlier version before `imported_since`.


class Reason(IntFlag):
    """What weakens a subject's match. An answer holds the lower-case names."""

    VARIANT_SPELLING = 1  # A nickname, a typing error, a transliteration, joined or split words.
    INCOMPLETE_NAME = 2  # An initial, or a part of the name is absent on one side.
    NAMESAKES_EXPECTED = 4  # More than one namesake is expected in the consortium.
    COMMON_NAME = 8  # So many are expected that nothing is quoted.
    NEAR_BIRTH_DATE = 16
    PARTIAL_IDENTIFIER = 32
    DOUBTFUL_QUALIFIER = 64  # A different birth date or routing number may be the subject's.


def encode_party_attributes(role: Role | None, disposition: Disposition | None) -> int:
    """Return their bits of `record_flags`."""
    return ROLES.index(role) << ROLE_SHIFT | DISPOSITIONS.index(disposition) << DISPOSITION_SHIFT


def create_query_id(batch_key: bytes, query_index: int) -> bytes:
    """Return the ID under which every silo's release log holds one query of a batch."""
    return batch_key + bytes([query_index])


def create_finding_reference(query_id: bytes, index: int) -> bytes:
    """Return the reference that a silo resolves to its best record of subject `index` of a query.

    FIRST_SLOT_INDEX plus a slot stands for the record in that slot of its reply.
    """
    return query_id + bytes([index])
