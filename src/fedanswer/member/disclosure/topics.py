"""The topic model: how likely each sentence is to be about a filing, legal process or advice.

Its weights are fitted at first use and cached. journal/disclosure-topics.md has the alternatives.
"""

from functools import cache
from itertools import compress
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedanswer.member.cache import map_cached_file
from fedanswer.member.disclosure import sentences
from fedanswer.member.disclosure.classifier import entry_points
from fedanswer.member.disclosure.classifier.layout import (
    ROWS_PER_CHARACTER,
    SCORE_UNIT,
    Workspace,
)
from fedanswer.member.native.library import hash_sources
from fedanswer.member.native.memory import ThreadMemory

_SCORE, _PRIOR, _IS_UNPUNCTUATED, _POSSIBLE_CONCEPTS = map(
    sentences.SENTENCE_FIELDS.index, ("score", "prior", "is_unpunctuated", "possible_concepts")
)


class ScoredSentence(NamedTuple):
    """The first fields of `classifier.layout.Sentence`."""

    marker_start: int
    start: int
    end: int
    concepts: int
    score: int
    prior: int

    @property
    def is_item(self) -> bool:
        return self.marker_start < self.start


class ScoredText(msgspec.Struct, frozen=True, gc=False):
    """Normalized `text`, and the `copy_sentences` of its scores."""

    text: str
    fields: memoryview
    restricted_count: int
    marker_count: int
    run_on_count: int
    unpunctuated_count: int

    def __repr__(self) -> str:
        return f"ScoredText(length={len(self.text)})"

    def remove_markers(self) -> str:
        """Return `text` without the markers of its lists."""
        step = len(sentences.SENTENCE_FIELDS)
        bounds = zip([0, *self.fields[1::step]], [*self.fields[::step], None], strict=True)
        return "".join([self.text[start:end] for start, end in bounds])

    def restrict_sentences(self, indexes: list[int]) -> "ScoredText":
        """Return a copy in which the sentences at `indexes` have at least the deciding score."""
        fields, count = memoryview(bytearray(self.fields)).cast("q"), self.restricted_count
        for row in (index * len(sentences.SENTENCE_FIELDS) for index in indexes):
            if fields[row + _SCORE] + fields[row + _PRIOR] < 0:
                fields[row + _SCORE], count = -fields[row + _PRIOR], count + 1
        return msgspec.structs.replace(self, fields=fields, restricted_count=count)

    def list_unpunctuated_sentences(self) -> list[tuple[ScoredSentence, int]]:
        """Return the long sentences with few commas that suggest a topic, and possible concepts."""
        fields, step, width = (
            self.fields,
            len(sentences.SENTENCE_FIELDS),
            len(ScoredSentence._fields),
        )
        rows = compress(range(0, len(fields), step), fields[_IS_UNPUNCTUATED::step])
        return [
            (ScoredSentence._make(fields[row : row + width]), fields[row + _POSSIBLE_CONCEPTS])
            for row in rows
        ]

    def list_scored_sentences(self, min_score: int) -> list[ScoredSentence]:
        """Return the sentences with at least `min_score`."""
        fields, step, width = (
            self.fields,
            len(sentences.SENTENCE_FIELDS),
            len(ScoredSentence._fields),
        )
        scores = fields[_SCORE::step].tolist()
        rows = [index * step for index, score in enumerate(scores) if score >= min_score]
        return [ScoredSentence._make(fields[row : row + width]) for row in rows]

    def list_sentences(self) -> list[ScoredSentence]:
        step = len(sentences.SENTENCE_FIELDS)
        columns = [self.fields[index::step] for index in range(len(ScoredSentence._fields))]
        return list(map(ScoredSentence._make, zip(*columns, strict=True)))


def map_topic_model() -> memoryview:
    """Return the table of weights. The first call on a machine fits them, in seconds."""

    def fit_weights() -> bytes:
        from fedanswer.member.disclosure import fitting  # Loads numpy.

        sentences.CLASSIFIER.load_code()
        return fitting.encode_weights(fitting.fit_model(fitting.read_examples()))

    directory = Path(__file__).parent
    sources = [*sentences.SOURCES, directory / "fitting.py", *directory.glob("examples/*.txt")]
    return map_cached_file(f"topics-{hash_sources(sources)[:16]}.bin", fit_weights)


@cache
def _load_weights() -> bytearray:
    return bytearray(map_topic_model())


def _create_workspace() -> Workspace:
    workspace = sentences.create_workspace()
    workspace.attach_array("weights", _load_weights())
    return workspace


_reserve_memory = ThreadMemory(_create_workspace, ROWS_PER_CHARACTER).reserve_memory


def score_text(text: str, max_prior: int = 0) -> ScoredText:
    """Score the sentences of normalized `text`. A negative `max_prior` lowers their log odds."""
    memory = _reserve_memory(len(text))
    workspace = memory.workspace
    workspace.max_prior = SCORE_UNIT * max_prior
    count = sentences.run_classifier(workspace, entry_points.score_text, text)
    counts = workspace.marker_count, workspace.run_on_count, workspace.unpunctuated_count
    return ScoredText(text, sentences.copy_sentences(memory), count, *counts)
