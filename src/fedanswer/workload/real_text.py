"""Long documents and pasted narratives: real sentences, and people with census frequencies."""

import re
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import UsageError
from fedanswer.common.protocol.document import Document
from fedanswer.importers import read_documents

PASTED_NARRATIVE_INTERVAL = 10  # Every tenth narrative is in no document.
MAX_PASTED_LENGTH = 4000
MAX_SENTENCE_LENGTH = 400
# A log-normal count of real sentences. With the generated text, a document averages 1.7 KB, and
# one in a thousand exceeds 12 KB.
SENTENCE_COUNT_MU, SENTENCE_COUNT_SIGMA = 1.72, 1.0
FIRST_BIRTH_DAY, BIRTH_DAY_COUNT = np.datetime64("1942-01-01"), 23_000

_SENTENCE_END = re.compile(r"(?<=[.?!])\s+")


class RealText(NamedTuple):
    """Distinct `sentences` for documents, and other `narratives` for questions."""

    sentences: list[str]
    narratives: list[str]


@cache
def load_real_text(path: Path) -> RealText:
    """Read narratives from a file in any import format."""
    texts = [
        " ".join(row.text.split()) for row in read_documents([path]) if isinstance(row, Document)
    ]
    narratives = [text[:MAX_PASTED_LENGTH] for text in texts[::PASTED_NARRATIVE_INTERVAL]]
    del texts[::PASTED_NARRATIVE_INTERVAL]
    distinct = dict.fromkeys(sentence for text in texts for sentence in _SENTENCE_END.split(text))
    sentences = [
        each for each in distinct if len(each) <= MAX_SENTENCE_LENGTH and each[-1] in ".?!"
    ]
    if not sentences:
        raise UsageError("invalid_argument", f"{path} holds too few readable narratives")
    return RealText(sentences, narratives)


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
    sentences, count = load_real_text(path).sentences, len(texts)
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
