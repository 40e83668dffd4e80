"""The labelled texts to which the tag table is fitted, as the index's terms."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

from benchmarks.quality.in_process import read_question
from benchmarks.quality.pattern_sizes import PATTERN_DIRECTORY, load_patterns
from fedanswer.common.protocol.document import Document
from fedanswer.member.glossary.typologies import find_typologies, load_typologies
from fedanswer.member.index.analysis import analyze_documents
from fedanswer.member.text.terms import hash_key, hash_word
from fedanswer.member.text.words import stem_word

NOTE_DIRECTORY = Path(__file__).parent / "data/typology_notes"
NO_TYPOLOGY = -1
CUE_SAMPLE_COUNT = 12

Terms = dict[int, bool]  # Whether the first occurrence of each term is negated.


class Note(NamedTuple):
    """`typology` indexes the glossary."""

    text: str
    typology: int
    is_incident: bool


def _read_notes(path: Path) -> Iterator[Note]:
    indexes = {typology.names[0]: index for index, typology in enumerate(load_typologies())}
    indexes[frozenset([stem_word("none")])] = typology = NO_TYPOLOGY
    for line in path.read_text().splitlines():
        marker, _, text = line.partition(" ")
        if marker == "=":
            typology = indexes[frozenset(map(stem_word, text.split()))]
        elif marker in ("+", "-"):
            yield Note(text, typology, marker == "+")


def load_notes(set_names: Iterable[str]) -> list[Note]:
    """Return the notes of NOTE_DIRECTORY, and the records of some files of `data/patterns`."""
    notes = [note for path in sorted(NOTE_DIRECTORY.glob("*.txt")) for note in _read_notes(path)]
    for name in set_names:
        for pattern in load_patterns(PATTERN_DIRECTORY / f"{name}.json"):
            for typology in find_typologies(read_question(pattern.question).pattern.split())[:1]:
                index = load_typologies().index(typology)
                notes += [Note(text, index, True) for text in pattern.records]
                notes += [Note(text, index, False) for text in pattern.other_records]
    return notes


def analyze_texts(texts: Sequence[str]) -> list[Terms]:
    """Return the terms that a silo indexes for each of `texts`."""
    batch = analyze_documents([Document(str(index), text) for index, text in enumerate(texts)])
    results: list[Terms] = [{} for _ in texts]
    terms, offsets = batch.terms.tolist(), batch.sentence_term_offsets.tolist()
    sentence_ranges = pairwise(batch.passage_sentence_offsets)
    for document, sentences in zip(batch.passage_documents, sentence_ranges, strict=True):
        for sentence in range(*sentences):
            negations = int(batch.sentence_negations[sentence])
            for offset, term in enumerate(terms[offsets[sentence] : offsets[sentence + 1]]):
                results[document].setdefault(term, bool(negations >> min(offset, 63) & 1))
    return results


def sample_glossary(random: Random, others: Sequence[Terms]) -> Iterator[tuple[list[int], int]]:
    """Yield each typology's cues, and some of its cues or a name among the terms of `others`."""
    for index, typology in enumerate(load_typologies()):
        cues = list(map(hash_word, typology.cues))
        yield cues, index
        yield list(map(hash_key, sorted(typology.stems))), index
        samples = [random.sample(cues, random.randint(4, 7)) for _ in range(CUE_SAMPLE_COUNT)]
        samples += [list(map(hash_key, sorted(name))) for name in typology.names[:2]]
        for terms in samples:
            yield terms + list(random.choice(others))[: 4 * len(terms)], index
