"""Measures the bytes of a cell and the CPU time of a root, on a `benchmarks.reply_recording`."""

import argparse
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.reply_recording import TOP_K, Recording, read_recording, read_table
from fedanswer.common.protocol.findings import Findings
from fedanswer.common.protocol.query import Query
from fedanswer.common.protocol.replies import (
    FULL_EXCERPT_MEMBER_COUNT,
    MAX_SMALL_ROSTER_MEMBERS,
    PlanBatch,
    ReplyTable,
)
from fedanswer.enclave.answering.compose import compose_findings


class RecordedSection(NamedTuple):
    """A root's batch, and what a leaf with all silos would send for it."""

    queries: list[Query]
    batch: PlanBatch
    has_full_excerpts: np.typing.NDArray[np.bool_]
    content: bytes

    def read_replies(self) -> ReplyTable:
        table = ReplyTable(self.batch.size_classes, TOP_K, self.has_full_excerpts)
        table.store_section(None, self.content)
        return table

    def compose_findings(self, excerpt_silos: dict[int, list[int]] | None = None) -> list[Findings]:
        table = self.read_replies()
        outcomes = table.get_outcomes()
        return compose_findings(
            self.queries, self.batch, table, outcomes, True, excerpt_silos or {}
        )


def create_mask(silo_count: int) -> np.typing.NDArray[np.bool_]:
    """Return which silos have full excerpts. The roster is by descending size."""
    is_small = silo_count <= MAX_SMALL_ROSTER_MEMBERS
    return np.arange(silo_count) < (silo_count if is_small else FULL_EXCERPT_MEMBER_COUNT)


def split_table(recording: Recording, table: ReplyTable, size: int) -> Iterator[RecordedSection]:
    for start in range(0, len(recording.queries), size):
        batch = recording.create_batch(start, stop := min(start + size, len(recording.queries)))
        content = table.encode_section(start, stop)
        yield RecordedSection(
            recording.queries[start:stop], batch, table.has_full_excerpts, content
        )


def measure_section_us(section: RecordedSection) -> float:
    """Return the least CPU time of three runs, with the copy of the replies into a table."""
    durations_s = []
    for _ in range(3):
        start_s = time.process_time()
        section.compose_findings()
        durations_s.append(time.process_time() - start_s)
    return 1e6 * min(durations_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--silo-count", type=int, help="use only the largest silos")
    options = parser.parse_args()
    recording = read_recording(options.directory)
    silo_count, query_count = options.silo_count or recording.silo_count, len(recording.queries)
    table = read_table(options.directory, create_mask(silo_count))
    rows = defaultdict(list)
    for kind, section in zip(recording.kinds, split_table(recording, table, 1), strict=True):
        rows[kind].append((len(section.content) / silo_count, measure_section_us(section)))
    for kind, values in sorted(rows.items()):
        cell_bytes, alone_us = np.mean(values, axis=0)
        print(f"{kind:24} count={len(values):<4} {cell_bytes=:<6.0f} {alone_us=:.0f}")
    print(f"mix: cell_bytes={table.get_size(0, query_count) / silo_count / query_count:.0f}")
    for batch_size in (2, 4, 16, 64):
        total_us = sum(map(measure_section_us, split_table(recording, table, batch_size)))
        print(f"mix: {batch_size=} us_per_query={total_us / query_count:.0f}")


if __name__ == "__main__":
    main()
