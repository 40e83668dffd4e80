"""What every data set consists of."""

import tomllib
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cache
from pathlib import Path
from types import MappingProxyType
from typing import Any, Literal, NamedTuple, TypeVar

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.query import Query

Item = TypeVar("Item")
Split = Literal["tuning", "held-out"]
# By kind of case, the bound on each figure. `metrics.py` defines the figures.
Targets = Mapping[str, Mapping[str, float]]
ALL_KINDS = "all"  # A target of this kind applies to all cases together.


class Options(NamedTuple):
    """What the command line chooses. Without `data_directory`, only generated sets are listed."""

    data_directory: Path | None = None
    split: Split = "held-out"
    silo_count: int = 120
    documents_per_silo: int = 500


class Case(NamedTuple):
    """A question and its truth. Cases of one `kind` are measured together.

    The truth is the first of `expected_parties`, `expected_answers`, `relevant_ids` and
    `expected_silos` that any case of the kind has. With none, no member should match.
    """

    kind: str
    question: str | Query
    expected_silos: frozenset[int] = frozenset()
    relevant_ids: frozenset[str] = frozenset()
    expected_answers: tuple[str, ...] = ()
    expected_parties: tuple[str, ...] = ()  # Names that the query's subjects should include.
    ignored_silos: frozenset[int] = frozenset()  # Neither right nor wrong to name.


class Dataset(NamedTuple):
    """The documents of each silo, and the questions to ask of them."""

    silos: list[list[Document]]
    cases: list[Case]
    targets: Targets = MappingProxyType({})
    population: int | None = None  # Of the policy. By default the cluster derives it from `silos`.
    default_select: Literal["all", "none"] = "all"  # For the questions that need a selection.

    @property
    def silo_names(self) -> list[str]:
        """The name of each silo, by index."""
        return [f"bank-{index:03d}" for index in range(len(self.silos))]


Builders = dict[str, Callable[[], Dataset]]


class CitedDocument(NamedTuple):
    """A citation whose reference its silo has resolved."""

    silo_index: int
    document_id: str
    excerpt: str | None


class Observation(NamedTuple):
    """One answer. `listed_silos` includes possible matches. A refusal has only `refusal_code`."""

    matching_silos: frozenset[int] = frozenset()
    listed_silos: frozenset[int] = frozenset()
    citations: Sequence[CitedDocument] = ()
    query: Query = Query()
    refusal_code: str | None = None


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
