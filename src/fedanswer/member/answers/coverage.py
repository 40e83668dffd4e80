"""Decides, for each subject of an answer, which members did not search all records for it.

Screenings, watches and the console only render the result.
"""

from collections.abc import Sequence

import msgspec

from fedanswer.common.protocol.answer import Answer
from fedanswer.common.protocol.query import NotSearched
from fedanswer.member.answers.notices import (
    PARTIAL_PATTERN_RECORDS,
    TRUNCATED_RECORDS,
    UNDATED_RECORDS,
)

# The reasons of a gap, besides the sentences of `Answer.not_searched`.
MISSED = "missed"
EXCLUDED = "excluded"


class Gap(msgspec.Struct, frozen=True):
    """`silos` may hold records of the subject that the answer lacks.

    If it `is_universal`, no search at any member can find those records.
    """

    reason: str
    silos: Sequence[str]
    is_universal: bool = False


class Coverage(msgspec.Struct, frozen=True):
    """The `gaps` of each subject, and the members that replied without searching everything."""

    gaps: list[list[Gap]]
    partly_searched_silos: list[str]


def list_omissions(answer: Answer) -> list[NotSearched]:
    """Return the items of `answer.not_searched` that the members were sent and did not search."""
    unsent_items = answer.query.not_searched if answer.query else ()
    ignored_texts = TRUNCATED_RECORDS, UNDATED_RECORDS
    items = [item for item in answer.not_searched or () if item.text not in ignored_texts]
    return [item for item in items if item not in unsent_items]


def list_gaps(answer: Answer) -> list[list[Gap]]:
    """Return the gaps of each subject. A member that is in none has searched it whole."""
    labels = [subject.label for subject in answer.query.subjects] if answer.query else []
    absences = [Gap(MISSED, answer.missed_deadline), Gap(EXCLUDED, answer.excluded)]
    gaps = [[gap for gap in absences if gap.silos] for _ in labels]
    for item in list_omissions(answer):
        # A member's omission that names no subject concerns all of them.
        concerns_all = item.silos and item.text not in (*labels, PARTIAL_PATTERN_RECORDS)
        gap = Gap(item.reason, item.silos or answer.contributed, is_universal=not item.silos)
        for label, subject_gaps in zip(labels, gaps, strict=True):
            if concerns_all or item.text == label:
                subject_gaps.append(gap)
    return gaps


def compute_coverage(answer: Answer) -> Coverage:
    gaps = list_gaps(answer)
    silos = {silo for subject_gaps in gaps for gap in subject_gaps for silo in gap.silos}
    # A pattern is no subject, but a member may also omit records from its search.
    silos.update(silo for item in list_omissions(answer) for silo in item.silos or ())
    return Coverage(gaps, [silo for silo in answer.contributed if silo in silos])
