"""Measure labelled patterns among real complaints, at three sizes of the consortium.

A holder counts only if one of its labelled records is cited at that grade.
"""

import argparse
import re
import tempfile
from collections.abc import Iterator, Sequence
from itertools import product
from pathlib import Path
from random import Random

import msgspec
import numpy as np

from benchmarks.quality.cases import Case, Dataset
from benchmarks.quality.in_process import TOP_K, SearchedBatch, read_question, search_batches
from benchmarks.quality.planted import CorpusBuilder
from benchmarks.quality.public import load_many_complaints
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.findings import decompress_details
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.answers.citations import read_citations
from fedanswer.member.index.reply_columns import PlanColumns, get_reply_dtype
from fedanswer.member.storage.collection import Collection

PATTERN_DIRECTORY = Path(__file__).parent / "data/patterns"
SIZES = ((12, 1_000), (120, 1_000), (12, 120_000))  # Members, and the passages of each.
MIN_PASSAGE_WORDS = 37  # The mean is then 56.


class Pattern(msgspec.Struct):
    """`records` describe it, `other_records` only resemble it, and `ignored` texts are neither."""

    question: str
    records: list[str]
    other_records: list[str] = []
    ignored: list[str] = []


def split_passages(texts: Sequence[str]) -> Iterator[str]:
    """Yield runs of whole sentences that have at least MIN_PASSAGE_WORDS words."""
    for text in texts:
        words: list[str] = []
        for sentence in re.split(r"(?<=[.!?])\s+", text):
            words += sentence.split()
            if len(words) >= MIN_PASSAGE_WORDS:
                yield " ".join(words)
                words = []


def load_patterns(path: Path) -> list[Pattern]:
    return msgspec.json.decode(path.read_bytes(), type=list[Pattern])


def build_typology_dataset(
    builder: CorpusBuilder, name: str, pattern_count: int = 45, has_decoys: bool = False
) -> Dataset:
    """Return some patterns of the set `name`, with their records inside `builder`'s documents."""
    patterns, cases = load_patterns(PATTERN_DIRECTORY / f"{name}.json"), []
    for pattern in builder.random.sample(patterns, min(pattern_count, len(patterns))):
        texts = pattern.records + pattern.other_records
        members = builder.random.sample(range(len(builder.silos)), len(texts))
        for member, text in zip(members, texts, strict=True):
            builder.plant_statement(member, [text])
        if has_decoys:
            query = read_question(pattern.question)
            words = [*query.pattern.split(), *(query.cues or [])]
            builder.plant_decoys(" ".join(builder.random.sample(words, len(words))))
        cases.append(Case("typology", pattern.question, frozenset(members[: len(pattern.records)])))
    return Dataset(builder.silos, cases)


def load_filler(data_directory: Path) -> list[str]:
    """Return passages of real complaints, in a fixed random order."""
    filler = list(split_passages(load_many_complaints(data_directory)))
    Random(0).shuffle(filler)
    return filler


def search_members(
    patterns: list[Pattern], filler: list[str], member_count: int, passage_count: int
) -> tuple[SearchedBatch, dict[bytes, str]]:
    """Return all replies, and the text of each reference. Large members share their filler."""
    [[batch]], texts = search_pattern_sets([patterns], filler, member_count, passage_count, [True])
    return batch, texts


def _assign_records(patterns: list[Pattern], member_count: int) -> list[list[str]]:
    records: list[list[str]] = [[] for _ in range(member_count)]
    for pattern in patterns:
        texts = pattern.records + pattern.other_records
        members = Random(pattern.question).sample(range(member_count), len(texts))
        for member, text in zip(members, texts, strict=True):
            records[member].append(text)
    return records


def search_pattern_sets(
    pattern_sets: Sequence[list[Pattern]],
    filler: list[str],
    member_count: int,
    passage_count: int,
    vector_modes: Sequence[bool],
) -> tuple[list[list[SearchedBatch]], dict[bytes, str]]:
    """Return a batch for each set and mode. The sets share the filler, but not their records."""
    batches, texts_by_reference = [], {}
    for patterns in pattern_sets:
        queries = [read_question(pattern.question) for pattern in patterns]
        plans = PlanColumns(list(map(create_plan, queries)), TOP_K)
        replies = np.zeros(member_count, get_reply_dtype(plans.shape))
        batches.append([SearchedBatch(queries, plans, replies.copy(), m) for m in vector_modes])
    records = [_assign_records(patterns, member_count) for patterns in pattern_sets]
    group_size = 1 if member_count * passage_count <= len(filler) else member_count
    for first in range(0, member_count, group_size):
        with tempfile.TemporaryDirectory() as path, Collection(Path(path), bytes(32)) as collection:

            def add_texts(prefix: str, texts: list[str]) -> list[str]:
                documents = [Document(f"{prefix}-{i}", text) for i, text in enumerate(texts)]
                collection.add_documents(documents)
                texts_by_reference.update(
                    {collection.get_reference(d.id): d.text for d in documents}
                )
                return [document.id for document in documents]

            add_texts(f"filler-{first}", filler[first * passage_count :][:passage_count])
            for index, member in product(range(len(records)), range(first, first + group_size)):
                document_ids = add_texts(f"record-{index}-{member}", records[index][member])
                search_batches(collection, batches[index], member)
                collection.retract_documents(document_ids)
    return batches, texts_by_reference


def measure_patterns(
    patterns: list[Pattern], batch: SearchedBatch, texts: dict[bytes, str], show_errors: bool
) -> str:
    """Return recall and precision in percent for each grade, and the wrong members listed."""
    counts = {Grade.MATCH: np.zeros(2), Grade.POSSIBLE: np.zeros(2)}
    for pattern, findings in zip(patterns, batch.compose_findings(), strict=True):
        columns = read_citations(findings, decompress_details(findings), format_version=6)
        rows = list(zip(columns.silos, columns.references, columns.is_partial, strict=True))
        for grade, total in counts.items():
            cited = [
                (silo, texts[bytes.fromhex(reference)])
                for silo, reference, is_partial in rows
                if grade == Grade.POSSIBLE or not is_partial
            ]
            holders = {silo for silo, text in cited if text in pattern.records}
            allowed = holders | {silo for silo, text in cited if text in pattern.ignored}
            wrong = {silo: text for silo, text in cited if silo not in allowed}
            total += len(holders), len(wrong)
            for text in set(wrong.values()) if show_errors and grade == Grade.MATCH else ():
                print(msgspec.json.encode({"question": pattern.question, "text": text}).decode())
    holder_count = sum(len(pattern.records) for pattern in patterns)
    full, listed = (
        f"{100 * right / holder_count:.0f}/{100 * right / max(right + wrong, 1):.0f}"
        for right, wrong in counts.values()
    )
    wrong_count = counts[Grade.POSSIBLE][1] / len(patterns)
    return f"matches={full} listed={listed} wrong_members={wrong_count:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("pattern_file", type=Path, help="a JSON list of `Pattern` objects")
    parser.add_argument("--show-errors", action="store_true", help="print each wrong full match")
    arguments = parser.parse_args()
    patterns, filler = load_patterns(arguments.pattern_file), load_filler(arguments.data_directory)
    for member_count, passage_count in SIZES:
        results = search_members(patterns, filler, member_count, passage_count)
        figures = measure_patterns(patterns, *results, arguments.show_errors)
        print(f"members={member_count} passages={passage_count} {figures}", flush=True)


if __name__ == "__main__":
    main()
