"""Decides, for each subject of an answer, which members did not search all records for it."""

from collections.abc import Sequence
from typing import NamedTuple

from fedanswer.common.protocol.answer import Answer

# The reasons of a gap, besides the sentences of `Answer.not_searched`.
MISSED = "missed"
EXCLUDED = "excluded"


class Gap(NamedTuple):
    """`silos` may hold records of the subject that the answer lacks."""

    reason: str
    silos: Sequence[str]


def list_gaps(answer: Answer) -> list[list[Gap]]:
    """Return the gaps of each subject. A member that is in none has searched it whole."""
    if not answer.query:
        return []
    labels = [subject.label for subject in answer.query.subjects]
    absences = [Gap(MISSED, answer.missed_deadline), Gap(EXCLUDED, answer.excluded)]
    gaps = [[gap for gap in absences if gap.silos] for _ in labels]
    for item in answer.not_searched or ():
        if item not in answer.query.not_searched:  # Those texts are no subjects.
            # A member's omission that names no subject concerns all of them.
            concerns_all = item.silos and item.text not in labels
            for label, subject_gaps in zip(labels, gaps, strict=True):
                if concerns_all or item.text == label:
                    subject_gaps.append(Gap(item.reason, item.silos or answer.contributed))
    return gaps
