"""A data set that is read from a JSON file. `docs/quality.md` describes the format."""

from functools import partial
from pathlib import Path

import msgspec

from benchmarks.quality.cases import ALL_KINDS, Builders, Case, Dataset, Options
from benchmarks.quality.planted import CorpusBuilder
from fedanswer import parse_question
from fedanswer.common.protocol.document import Document

TARGETS = {ALL_KINDS: {"right_answers": 0.85, "listed_recall": 0.85, "precision": 0.95}}


class _Question(msgspec.Struct):
    question: str
    holders: list[str]
    ignored: list[str] = []
    kind: str = "question"
    select: list[str] | None = None  # The candidates that its asker means. By default, all.


class _Content(msgspec.Struct):
    records: dict[str, list[Document]]
    questions: list[_Question]


def load_dataset(path: Path, options: Options) -> Dataset:
    """Return the records and questions in `path`, among the routine notes that `options` set."""
    content = msgspec.json.decode(path.read_bytes(), type=_Content)
    indexes = {name: index for index, name in enumerate(content.records)}
    silo_count = max(options.silo_count, len(indexes))
    notes = CorpusBuilder(options.split, silo_count, options.documents_per_silo).silos
    silos = [[Document(f"routine-{note.id}", note.text) for note in silo] for silo in notes]
    for name, records in content.records.items():
        silos[indexes[name]] += records
    cases = [
        Case(
            item.kind,
            item.question
            if item.select is None
            else parse_question(item.question, select=item.select),
            frozenset(indexes[name] for name in item.holders),
            ignored_silos=frozenset(indexes[name] for name in item.ignored),
        )
        for item in content.questions
    ]
    return Dataset(silos, cases, TARGETS)


def list_datasets(options: Options) -> Builders:
    """Return a builder for each such file of `data/`."""
    paths = sorted((Path(__file__).parent / "data").glob("investigator_questions*.json"))
    return {path.stem: partial(load_dataset, path, options) for path in paths}
