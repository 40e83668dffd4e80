"""Indexes birth dates and routing numbers with their owners, and compares them with a subject's.

A record often names several parties, and another party's qualifier is no conflict. A qualifier is
a term that holds its digits, after QUALIFIER_MARKER, or after DOUBTFUL_MARKER if the wording does
not plainly give its owner. A birth date belongs to the last person whose mention precedes it. A
routing number's term also holds the `encode_account` of its account.
"""

from fedanswer.common.protocol.grades import Reason
from fedanswer.member.index.kernels.compiler import kernel, subroutine
from fedanswer.member.index.kernels.intrinsics import get_pointer
from fedanswer.member.index.kernels.layout import ABSENT
from fedanswer.member.index.kernels.names.mentions import DERIVED_TERM, PERSON_MARKER
from fedanswer.member.index.kernels.structs import Array, Struct
from fedanswer.member.index.kernels.subjects.layout import BIRTH_DATE, ROUTING_NUMBER
from fedanswer.member.text import layout as value_kind

QUALIFIER_MARKER, DOUBTFUL_MARKER = DERIVED_TERM + 3, DERIVED_TERM + 4
# The columns of `list_qualifiers`. An owner is a row of `markers` or of `values`, or ABSENT.
QUALIFIER_COLUMNS = OFFSET, TERM, VALUE_ROW, OWNER_ROW = range(4)
BIRTH_DATE_SHARE, BIRTH_YEAR_SHARE, ROUTING_NUMBER_SHARE = 1 / 23_000, 1 / 63, 1e-2
NEAR_DATE_COUNT = 64  # Of which about 25 are valid dates.

_NEAR_DATE_SHARE = 25 * BIRTH_DATE_SHARE
_NEAR_DATE = Reason.NEAR_BIRTH_DATE.value
_OWNER_SHIFT, _ROLE_SHIFT = 32, 48
_LAST_FOUR_MASK, _CHECKSUM_SHIFT, _CHECKSUM_MODULUS = 0xFFFF, 18, 4093
_NO_OWNER = 10_000
_MAX_OWNER_DISTANCE = 200  # In bytes, of an account in another sentence.
_MAX_FIELD_DISTANCE = 24
_MAX_NEARBY_VALUES = 64
_MIN_UNLABELLED_DIGITS = 8
_KIND, _START, _END, _NUMBER, _OTHER_NUMBER = range(5)


@subroutine
def encode_qualifier(role: int, number: int) -> int:
    """Return the term of a qualifier."""
    return DERIVED_TERM | role << _ROLE_SHIFT | number


@subroutine
def get_role(term: int) -> int:
    """Return the role of the qualifier `term`."""
    return term >> _ROLE_SHIFT & 3


@subroutine
def read_digits(text: Array, start: int, stop: int) -> tuple[int, int]:
    """Return the last nine digits among these bytes as a number, and the count of all."""
    number = count = 0
    for position in range(start, stop):
        if ord("0") <= text[position] <= ord("9"):
            number, count = (10 * number + text[position] - ord("0")) % 10**9, count + 1
    return number, count


@subroutine
def get_near_date(date: int, index: int) -> int:
    """Return variant `index` of YYYYMMDD: one wrong digit, or a swap of digits or of fields."""
    unit = 10 ** (index // 10) if index < 60 else 100 ** ((index - 60) % 3)
    base = 100 if index == NEAR_DATE_COUNT - 1 else 10
    low, high = date // unit % base, date // unit // base % base
    return int(date + unit * (index % 10 - low if index < 60 else (low - high) * (base - 1)))


@subroutine
def encode_account(number: int) -> int:
    """Return the last four digits of `number`, and above the role's bits a checksum of the rest."""
    checksum = number // 10_000 % _CHECKSUM_MODULUS + 1 if number >= 10_000 else 0
    return number % 10_000 | checksum << _CHECKSUM_SHIFT


@subroutine
def find_own_accounts(subject: Struct, term: int) -> int:
    """Return the part bits of the accounts of `subject` that the routing number `term` is of."""
    found, parts = term >> _OWNER_SHIFT & 0x7FFFFFFF, 0
    for number in range(subject.condition_count):
        condition = subject.conditions[number]
        if condition.part_bit & subject.account_parts:
            asked = encode_account(condition.number)
            checksums = asked >> _CHECKSUM_SHIFT, found >> _CHECKSUM_SHIFT
            is_compatible = checksums[0] == checksums[1] or not min(checksums)
            if is_compatible and not (asked ^ found) & _LAST_FOUR_MASK:
                parts |= condition.part_bit
    return parts


@subroutine
def compare_qualifier(condition: Struct, term: int) -> tuple[float, int, bool]:
    """Return the share of people that `term` fits as well, or 1; reasons; and if it is equal."""
    asked, found = condition.number, term & (1 << _OWNER_SHIFT) - 1
    if get_role(term) == ROUTING_NUMBER:
        return ROUTING_NUMBER_SHARE if asked == found else 1.0, 0, True
    if asked // 10_000 == found // 10_000 and not (asked % 10_000 and found % 10_000):
        return BIRTH_YEAR_SHARE, 0, asked % 10_000 == 0
    if asked == found:
        return BIRTH_DATE_SHARE, 0, True
    for index in range(NEAR_DATE_COUNT if asked % 10_000 else 0):
        if get_near_date(asked, index) == found:
            return _NEAR_DATE_SHARE, _NEAR_DATE, False
    return 1.0, 0, False


@subroutine
def _is_account(text: Array, values: Array, row: int) -> bool:
    kind, start, end = values[row, _KIND], values[row, _START], values[row, _END]
    if kind == value_kind.IDENTIFIER:  # Ten digits in three groups are mostly a telephone.
        count = read_digits(text, start, end)[1]
        return count >= _MIN_UNLABELLED_DIGITS and (count != 10 or end - start < 12)
    return bool(kind == value_kind.ACCOUNT or kind == value_kind.LAST_FOUR)


@subroutine
def _find_owner(text: Array, values: Array, row: int, sentence: Array, document: Array) -> int:
    """Return the account of the routing number `row`, or ABSENT.

    A sentence with as many accounts as routing numbers pairs them in order. Otherwise the nearest
    account counts, and one in the same sentence is nearer than any other.
    """
    rows = range(max(row - _MAX_NEARBY_VALUES, 0), min(row + _MAX_NEARBY_VALUES, len(values)))
    nearest, paired, min_distance = ABSENT, ABSENT, _MAX_OWNER_DISTANCE
    ordinal = routing_count = account_count = 0
    for other in rows:
        is_local = sentence[0] <= values[other, _START] < sentence[1]
        if is_local and values[other, _KIND] == value_kind.ROUTING_NUMBER:
            ordinal, routing_count = ordinal + (other < row), routing_count + 1
    for other in rows:
        start = values[other, _START]
        if document[0] <= start < document[1] and _is_account(text, values, other):
            distance = max(start - values[row, _END], values[row, _START] - values[other, _END])
            if sentence[0] <= start < sentence[1]:
                paired = other if account_count == ordinal else paired
                distance, account_count = distance - (sentence[1] - sentence[0]), account_count + 1
            if distance < min_distance:
                nearest, min_distance = other, distance
    return paired if account_count == routing_count else nearest


@subroutine
def _are_listed(text: Array, values: Array, row: int, document: Array) -> bool:
    """Return whether values `row` and `row + 1` are accounts in one list, as in "1 and 2"."""
    if row < 0 or row + 1 >= len(values):
        return False
    start, stop = values[row, _END], values[row + 1, _START]
    for position in range(start, stop):
        byte = text[position]
        if not (byte <= ord("-") or byte == ord("a") or byte == ord("n") or byte == ord("d")):
            return False
    is_inside = document[0] < start and stop < document[1]
    return is_inside and _is_account(text, values, row) and _is_account(text, values, row + 1)


@subroutine
def _is_field_gap(text: Array, start: int, stop: int) -> bool:
    """Return whether these bytes are at most a form's label, such as "Full name:"."""
    for position in range(start + 1, min(stop, start + _MAX_FIELD_DISTANCE)):
        if text[position - 1] <= ord(" ") and ord("a") <= text[position] != ord("n"):
            return False
    return stop - start <= _MAX_FIELD_DISTANCE


@kernel
def list_qualifiers(
    source: Array,
    document_starts: Array,
    sentence_starts: Array,
    values: Array,
    markers: Array,
    output: Array,
) -> int:
    """Fill a row of `output` with the QUALIFIER_COLUMNS of each qualifier, and count them.

    `values` are those of `AnalyzedBatch`, and the other arguments are as for `find_mentions`.
    """
    text, last_person = get_pointer(source, 0), ABSENT
    count = document = sentence = mention = 0
    for row in range(len(values)):
        start, number = values[row, _START], values[row, _NUMBER]
        while document_starts[document + 1] <= start:
            document += 1
        while sentence_starts[sentence + 1] <= start:
            sentence += 1
        while mention < len(markers) and (
            markers[mention, 0] < start or markers[mention, 1] != PERSON_MARKER
        ):
            if markers[mention, 1] == PERSON_MARKER:
                last_person = mention
            mention += 1
        bounds = get_pointer(document_starts, document)
        if values[row, _KIND] == value_kind.BIRTH_DATE:
            # A form may have the date in the field before the name.
            following = markers[mention, 0] if mention < len(markers) else bounds[1]
            person = last_person
            if person == ABSENT or markers[person, 0] < bounds[0]:
                person = ABSENT
                if following < bounds[1] and _is_field_gap(text, values[row, _END], following):
                    start, person = following + 1, mention
            for reading in (number, values[row, _OTHER_NUMBER]):
                if reading > 0 and count < len(output):
                    output[count, OFFSET], output[count, VALUE_ROW] = start, row
                    output[count, TERM] = encode_qualifier(BIRTH_DATE, reading)
                    output[count, OWNER_ROW], count = person, count + 1
        elif values[row, _KIND] == value_kind.ROUTING_NUMBER and 0 <= number < 10**9:
            owner = _find_owner(text, values, row, get_pointer(sentence_starts, sentence), bounds)
            while _are_listed(text, values, owner - 1, bounds):
                owner -= 1
            has_next = True
            while has_next and count < len(output):
                digits = read_digits(text, values[owner, _START], values[owner, _END])[0]
                digits = (_NO_OWNER if owner == ABSENT else encode_account(digits)) << _OWNER_SHIFT
                output[count, OFFSET], output[count, VALUE_ROW] = start, row
                output[count, TERM] = encode_qualifier(ROUTING_NUMBER, digits | number)
                output[count, OWNER_ROW] = owner
                has_next, owner, count = (
                    _are_listed(text, values, owner, bounds),
                    owner + 1,
                    count + 1,
                )
    return count
