"""Long documents and pasted narratives: real sentences, and people with census frequencies."""

import csv
import gzip
import re
from collections.abc import Iterator
from functools import cache
from itertools import islice, pairwise
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedanswer.workload.errors import WorkloadUsageError

PASTED_NARRATIVE_INTERVAL = 10  # Every tenth narrative is in no document.
MAX_PASTED_COUNT = 2000
MAX_PASTED_LENGTH = 4000
MAX_SENTENCE_LENGTH = 400
# A log-normal count of real sentences. With the generated text, a document averages 1.7 KB, and
# one in a thousand exceeds 12 KB.
SENTENCE_COUNT_MU, SENTENCE_COUNT_SIGMA = 1.6, 1.0
FIRST_BIRTH_DAY, BIRTH_DAY_COUNT = np.datetime64("1942-01-01"), 23_000

_SENTENCE_END = re.compile(r"(?<=[.?!])\s+")
# The generator's own criteria, which are wider than any product's: a sentence's end is a whole
# word, unlike "v." or "a.", and a bank may withhold whatever follows legal or confidential matter.
_WHOLE_WORD_END = re.compile(r" [a-z]{4,}\Z")
_LEGAL_MATTER = re.compile(
    r"(?i)\b(?:sars?\b|suspicious|fincen|subp|warrant|summons|jury|court|prosecut|enforcement|fbi"
    r"|attorney|lawyer|counsel|legal|privileg|confidential|314)"
)


def _read_narratives(path: Path) -> Iterator[str]:
    """Yield the longest cell of each row of a CSV file with a header, which may be gzipped."""
    if not path.name.endswith((".csv", ".csv.gz")):
        raise WorkloadUsageError("invalid_argument", f"expected a .csv or .csv.gz file, got {path}")
    open_file = gzip.open if path.suffix == ".gz" else open
    try:
        with open_file(path, "rt", encoding="utf-8", newline="") as file:
            for row in islice(filter(None, csv.reader(file)), 1, None):
                yield max(row, key=len)
    except (OSError, EOFError, UnicodeError, csv.Error) as error:
        raise WorkloadUsageError("invalid_argument", f"{path} is not UTF-8 CSV: {error}") from error


def split_sentences(text: str) -> list[str]:
    """Return the complete sentences of `text` that have at most MAX_SENTENCE_LENGTH characters."""
    return [
        sentence
        for sentence in _SENTENCE_END.split(" ".join(text.split()))
        if len(sentence) <= MAX_SENTENCE_LENGTH and sentence.endswith((".", "?", "!"))
    ]


def list_planting_indexes(sentences: list[str]) -> list[int]:
    """Return the indexes in `sentences`, which lack periods, at which a statement is findable."""
    indexes = [0]
    for index, (previous, following) in enumerate(pairwise(sentences), 1):
        if _LEGAL_MATTER.search(previous) or _LEGAL_MATTER.search(following):
            break
        if _WHOLE_WORD_END.search(previous):
            indexes.append(index)
    return indexes


@cache
def load_pasted_narratives(path: Path) -> list[str]:
    """Return narratives for questions."""
    texts = islice(_read_narratives(path), 0, None, PASTED_NARRATIVE_INTERVAL)
    narratives = [
        " ".join(text.split())[:MAX_PASTED_LENGTH] for text in islice(texts, MAX_PASTED_COUNT)
    ]
    return _require_texts(narratives, path)


@cache
def load_sentences(path: Path) -> list[str]:
    """Return the distinct sentences of the other narratives, for documents."""
    rows = enumerate(_read_narratives(path))
    texts = (text for index, text in rows if index % PASTED_NARRATIVE_INTERVAL)
    sentences = dict.fromkeys(sentence for text in texts for sentence in split_sentences(text))
    return _require_texts(list(sentences), path)


def _require_texts(texts: list[str], path: Path) -> list[str]:
    if not texts:
        raise WorkloadUsageError("invalid_argument", f"{path} holds too few readable narratives")
    return texts


@cache
def _load_names(*keys: str) -> tuple[NDArray[np.str_], NDArray[np.float64]]:
    """Return census names and their probabilities. The files round a rare name's share to zero."""
    import names  # type: ignore[import-untyped]

    rows = np.concatenate([np.loadtxt(names.FILES[key], str) for key in keys])
    shares = np.maximum(rows[:, 1].astype(float), 0.00015)
    return np.char.title(rows[:, 0]), shares / shares.sum()


def _sample_names(generator: np.random.Generator, count: int, *keys: str) -> list[str]:
    values, probabilities = _load_names(*keys)
    return list(generator.choice(values, count, p=probabilities).tolist())


def extend_texts(generator: np.random.Generator, texts: list[str], path: Path) -> list[str]:
    """Return each of `texts` followed by a person with a birth date, and by real sentences."""
    sentences, count = load_sentences(path), len(texts)
    given_names = _sample_names(generator, count, "first:female", "first:male")
    surnames = _sample_names(generator, count, "last")
    birth_dates = (FIRST_BIRTH_DAY + generator.integers(0, BIRTH_DAY_COUNT, count)).tolist()
    lengths = generator.lognormal(SENTENCE_COUNT_MU, SENTENCE_COUNT_SIGMA, count).astype(int)
    indexes = np.split(generator.integers(0, len(sentences), lengths.sum()), lengths.cumsum()[:-1])
    return [
        f"{text} We spoke to {given_name} {surname}, DOB {birth_date}. "
        + " ".join(map(sentences.__getitem__, row.tolist()))
        for text, given_name, surname, birth_date, row in zip(
            texts, given_names, surnames, birth_dates, indexes, strict=True
        )
    ]
