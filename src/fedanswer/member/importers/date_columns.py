"""Infers a row's date from a column such as `Alert Date`, if its table has no `created_at`.

That date is no part of the row's content, so its ID and its retraction do not depend on it.
"""

from collections.abc import Sequence
from datetime import datetime

from fedanswer.member.importers.dates import parse_timestamp
from fedanswer.member.importers.fields import is_blank
from fedanswer.member.importers.marking_words import split_name
from fedanswer.member.importers.options import ColumnMap
from fedanswer.member.importers.source import InputError, Source
from fedanswer.member.labels.boundaries import LETTER_RUN
from fedanswer.member.text.lexicon import parse_words

# A heading with any other word, such as `Birth Date` or `Account Opened`, dates something else.
_TIME_WORDS = parse_words("date dt datetime time timestamp ts on at of utc")
_RECORDING_WORDS = parse_words(
    "created opened reported received logged recorded entered submitted filed raised detected"
)
_RECORD_WORDS = parse_words(
    """alert call case claim complaint contact creation detection dispute entry intake note open
    record referral report review submission ticket"""
)
_EVENT_WORDS = parse_words(
    """activity event fraud incident loss occurred occurrence posted posting tran trans transaction
    txn"""
)
_HEADING_WORDS = _TIME_WORDS | _RECORDING_WORDS | _RECORD_WORDS | _EVENT_WORDS


def find_date_columns(header: Sequence[object], column_map: ColumnMap) -> list[int]:
    """Return the indexes of the columns that may date a row.

    The record's precede an event's, and those precede a bare `ts`. A bare `dt` dates a load.
    """
    ranked = []
    for index, heading in enumerate(() if "created_at" in dict(column_map) else header):
        words = (
            {*LETTER_RUN.findall(split_name(heading).lower())} if type(heading) is str else set()
        )
        if (
            words <= _HEADING_WORDS
            and words & (_TIME_WORDS | _RECORDING_WORDS)
            and words not in ({"time"}, {"dt"})
        ):
            ranked.append((words <= _TIME_WORDS, bool(words & _EVENT_WORDS), index))
    return [index for *_, index in sorted(ranked)]


def read_inferred_date(
    source: Source, header: Sequence[object], indexes: list[int], cells: Sequence[object]
) -> datetime | None:
    """Return the first date at `indexes`. The heading may mean something else, so no row fails."""
    for index in indexes:
        if is_blank(cell := cells[index]) or not any(map(str.isdigit, str(cell))):
            continue
        try:
            return parse_timestamp(cell, source.options.date_order, is_recent=True)
        except InputError as error:
            cause = f"column {header[index]!r} does not date some rows: {error.message}"
            source.add_notice_once(error.code, cause)
    return None
