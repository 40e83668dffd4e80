"""The text layout of call transcripts."""

from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter


def join_turns(segments: Iterable[tuple[str | None, str]]) -> str:
    """Return one paragraph per turn, given (speaker, text) `segments`.

    Consecutive segments of one speaker are joined by a space, because transcribers split them in
    the middle of sentences and of account numbers.
    """
    turns = (
        " ".join(word for _, text in group for word in text.split())
        for _, group in groupby(segments, key=itemgetter(0))
    )
    return "\n\n".join(filter(None, turns))
