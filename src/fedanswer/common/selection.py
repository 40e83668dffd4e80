"""The asker's choice among the names and values of a question or a list (docs/questions.md)."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import PartKind

# An item is a candidate's number or text. In a question, other text is a name that was missed.
Selection = Literal["all", "none"] | Sequence[int | str]


@dataclass(frozen=True)
class Candidate:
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
            "Set select to the candidates that members may receive: all, none, or their numbers",
        )
        self.candidates = list(candidates)
        self.args = (self.candidates,)  # For copy and pickle, which call the constructor.


def resolve_selection(
    select: Selection, candidates: Sequence[Candidate]
) -> tuple[set[int], list[str]]:
    """Return the selected numbers, and the selected texts that are no candidate's."""
    numbers = {each.number for each in candidates}
    if select in ("all", "none"):
        return numbers if select == "all" else set(), []
    if not isinstance(select, list | tuple):
        message = f'Invalid select: expected "all", "none" or a list, got {select!r}'
        raise RefusalError("invalid_request", message)
    by_text = {each.text: each.number for each in candidates}
    items = [by_text.get(item, item) if isinstance(item, str) else item for item in select]
    for item in items:
        if not (isinstance(item, str) or (type(item) is int and item in numbers)):
            message = f"Invalid select: {item!r} numbers none of the {len(numbers)} candidates"
            raise RefusalError("invalid_request", message)
    return numbers.intersection(items), [item for item in items if isinstance(item, str)]
