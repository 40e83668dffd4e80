"""Grades a record by spelling and rarity, and gives it a key that orders it among the others.

From the highest bits, a key has the record's rank, its number of parts and its spelling cost, which
together are its *strength*; its day; and a part of its reference. So the order of two records does
not depend on their segments or on other documents, and pages do not overlap.
"""

from fedanswer.common.protocol.grades import Grade, Reason
from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.intrinsics import count_bits, get_columns
from fedanswer.member.index.kernels.names.layout import LOOSE, UNCONFIRMED
from fedanswer.member.index.kernels.structs import Struct

# Expected numbers of unrelated people or accounts, in all silos, that match at least as well.
MAX_MATCH_NAMESAKES = 1
MAX_QUOTED_NAMESAKES = 10

REFERENCE_BITS, STRENGTH_SHIFT, RANK_SHIFT = 27, 47, 56
IS_QUOTED, IS_MATCH = 1 << 61, 1 << 62
RECENCY_MASK = (1 << STRENGTH_SHIFT) - 1
# Records of one rank are listed by date, whatever their strength.
LISTING_MASK = (1 << 63) - (1 << RANK_SHIFT) + RECENCY_MASK

# A loose spelling is a match only if the other parts fit at most this share of people.
_MAX_CORROBORATING_SHARE = 1e-4
_MAX_COST = 31
_DAY_COUNT = 1 << STRENGTH_SHIFT - REFERENCE_BITS
_MATCH, _POSSIBLE = Grade.MATCH.value, Grade.POSSIBLE.value
_INCOMPLETE, _NAMESAKES = Reason.INCOMPLETE_NAME.value, Reason.NAMESAKES_EXPECTED.value
_COMMON, _NEAR_DATE = Reason.COMMON_NAME.value, Reason.NEAR_BIRTH_DATE.value
_DOUBTFUL = Reason.DOUBTFUL_QUALIFIER.value


@subroutine
def compute_strength(
    subject: Struct, cost: int, name_share: float, qualifier_share: float, parts: int, reasons: int
) -> tuple[int, int]:
    """Return the strength bits of a record's key, and all its `Reason` flags."""
    other_share = subject.value_share * qualifier_share
    namesake_count = subject.population * name_share * other_share * subject.is_ambiguous
    cost_limit = UNCONFIRMED if other_share <= _MAX_CORROBORATING_SHARE else LOOSE
    is_match = cost < cost_limit and not reasons & (_NEAR_DATE | _DOUBTFUL)
    if subject.needs_qualifier and other_share == 1:
        reasons, is_match = reasons | _INCOMPLETE, False
    if namesake_count > MAX_MATCH_NAMESAKES:
        reasons, is_match = reasons | _NAMESAKES, False
    if namesake_count > MAX_QUOTED_NAMESAKES and subject.has_person:
        reasons |= _COMMON
    closeness = _MAX_COST - min(cost, _MAX_COST)
    strength = IS_MATCH if is_match else closeness << RANK_SHIFT
    strength |= 0 if reasons & _COMMON else IS_QUOTED
    strength |= (count_bits(parts) * (_MAX_COST + 1) + closeness) << STRENGTH_SHIFT
    return strength, reasons | subject.reasons


@subroutine
def encode_day(day: int) -> int:
    """Return the day bits of a key."""
    return max(0, min(day + _DAY_COUNT // 2, _DAY_COUNT - 1)) << REFERENCE_BITS


@subroutine
def compute_recency(segment: Struct, passage: int) -> int:
    """Return the day and reference bits of the key of the record of `passage`."""
    columns = get_columns(segment)
    reference = columns.references[3 * columns.passage_documents[passage]]
    return int(encode_day(columns.passage_days[passage]) | reference & (1 << REFERENCE_BITS) - 1)


@subroutine
def is_competitive(subject: Struct, key: int) -> bool:
    """Return whether a record with `key` would be listed, or be the subject's best."""
    return bool(key & LISTING_MASK > subject.min_key or key > subject.best.key)


@subroutine
def get_grade(key: int) -> int:
    """Return the `Grade` of the record with `key`."""
    return _MATCH if key & IS_MATCH else _POSSIBLE
