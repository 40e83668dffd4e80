"""What every data set consists of."""

import tomllib
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

from fedanswer.common.protocol.document import Document

Item = TypeVar("Item")
Split = Literal["tuning", "held-out"]
CaseKind = Literal[
    "identifier",
    "absent_identifier",
    "pattern",
    "loose_pattern",
    "short_pattern",
    "narrative",
    "scattered_narrative",
    "buried_narrative",
    "unanswerable",
    "unplanted_scheme",
    "near_miss",
    "trivia",
    "claim",
    "absent_keywords",
    "ranking",
    "reading",
    "keywords",
]


class Case(NamedTuple):
    """A question and its truth: silo indexes, relevant document IDs, or answer strings."""

    kind: CaseKind
    question: str
    expected_silos: frozenset[int] = frozenset()
    relevant_ids: frozenset[str] = frozenset()
    expected_answers: tuple[str, ...] = ()


class Dataset(NamedTuple):
    """The documents of each silo, and the questions to ask of them."""

    silos: list[list[Document]]
    cases: list[Case]

    @property
    def silo_names(self) -> list[str]:
        """The name of each silo, by index."""
        return [f"bank-{index:03d}" for index in range(len(self.silos))]


class CitedDocument(NamedTuple):
    """A citation whose reference its silo has resolved."""

    silo_index: int
    document_id: str
    excerpt: str | None


class Observation(NamedTuple):
    """The matching silos and the citations of one answer."""

    matching_silos: frozenset[int]
    citations: list[CitedDocument]


def select_split(items: Sequence[Item], split: Split) -> list[Item]:
    """Return the even `items` for tuning, or the odd ones as held-out data."""
    return list(items[split == "held-out" :: 2])


@cache
def load_phrases(name: str, split: Split) -> list[Any]:
    """Return the `split` half of the list `name` in the files of `data/`."""
    lists: dict[str, list[Any]] = {}
    for path in (Path(__file__).parent / "data").glob("*.toml"):
        lists |= tomllib.loads(path.read_text())
    return select_split(lists[name], split)


def group_documents(
    documents: Iterable[Document], silo_indexes: Iterable[int], silo_count: int
) -> list[list[Document]]:
    """Return the documents of each silo, given the silo index of each document."""
    silos: list[list[Document]] = [[] for _ in range(silo_count)]
    for document, silo_index in zip(documents, silo_indexes, strict=True):
        silos[silo_index].append(document)
    return silos
