"""The asker's choice among the names and values of a question or a list (docs/questions.md)."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import PartKind

Selection = Literal["all", "none"] | Sequence[int]


class Candidate(msgspec.Struct, frozen=True):
    """A name or value that is sent only if it is selected. `number` counts from 1."""

    number: int
    text: str
    kind: PartKind


class SelectionRequiredError(RefusalError):
    """Nothing was sent. The message holds no candidate, because callers log it."""

    def __init__(self, candidates: Sequence[Candidate]) -> None:
        super().__init__(
            "selection_required",
            "The question may name your own customer, staff or case, so nothing was sent. "
            "Select the candidates that every member may receive: all, none, or their numbers",
        )
        self.candidates = list(candidates)
        self.args = (self.candidates,)  # For copy and pickle, which call the constructor.


def resolve_selection(select: Selection, candidate_count: int) -> set[int]:
    """Return the selected numbers, or raise RefusalError if one is no candidate's."""
    numbers = range(1, candidate_count + 1)
    if select in ("all", "none"):
        return set(numbers if select == "all" else ())
    for number in [select] if isinstance(select, str) else select:
        if type(number) is not int or number not in numbers:
            raise RefusalError(
                "invalid_request",
                f'Invalid select: {number!r} is not "all", "none" or the number of one of the '
                f"{candidate_count} candidates",
            )
    return {number for number in numbers if number in select}
