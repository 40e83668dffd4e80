"""Compares the fixed excerpt slots of a cell with a pool that a section's queries share.

A small member sends its cells without text, and one pool for each section. Subjects' excerpts
enter it first, and then patterns' by the member's own run of the model. The root restores the
texts that arrived, and composes with the product's code. Large members keep their extensions.

Usage: python -m journal.experiments.excerpt_pool RECORDING  (see `benchmarks.reply_recording`)
"""

import struct
import sys
from collections import Counter, defaultdict
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.composition import RecordedSection, create_mask, split_table
from benchmarks.reply_recording import read_recording, read_table
from fedanswer.common.protocol.cells import get_compact_text_size, list_cell_layouts
from fedanswer.common.protocol.findings import decompress_details
from fedanswer.common.protocol.grades import PassageKind
from fedanswer.enclave.answering import patterns
from fedanswer.enclave.answering.cell_reader import CellReader
from fedanswer.enclave.answering.features import PassageGroup
from fedanswer.enclave.answering.graded_batch import GradedBatch
from fedanswer.enclave.answering.model import load_model, stack_inputs
from fedanswer.enclave.answering.statistics import combine_statistics
from fedanswer.member.answers.citations import read_citations

ENTRY_HEADER = struct.Struct("<BBH")  # Query, slot and size.
SUBJECT_PRIORITY, SAMPLED_HOLDER_COUNT = 1000, 10


def compute_local_log_odds(section: RecordedSection, cells: CellReader) -> np.ndarray:
    """Grade each silo alone, as [query, slot, silo]. It is doubled, since sums cap the largest."""
    plans, silo_count = section.batch.plans, cells.heads.shape[1]
    results = np.zeros((len(plans), cells.top_k, silo_count), np.float32)
    for query, plan in enumerate(plans):
        if plan.terms and not plan.is_ranking_only:
            ((_, ranks, counts, width),) = patterns._group_terms(section.queries, plans, [query])
            features = cells.read_features([query]).T.repeat(2, axis=1)
            ranks, counts = ranks.repeat(silo_count, axis=0), counts.repeat(silo_count)
            statistics = combine_statistics(features, ranks.clip(0), np.ones(features.shape, bool))
            slot_counts = cells.slot_counts[[query]].T.repeat(2, axis=1)
            group = PassageGroup(features, slot_counts, statistics, ranks, counts, width)
            inputs = stack_inputs(group.compute_features())
            results[query] = load_model(True, group.has_cues).compute_log_odds(inputs)[:, 1, ::2].T
    return results


def encode_pool(entries: list[tuple[float, int, int, bytes]], capacity: int) -> bytes:
    pool = b""
    for _, query, slot, text in sorted(entries, reverse=True):
        if len(pool) + ENTRY_HEADER.size + len(text) <= capacity:
            pool += ENTRY_HEADER.pack(query, slot, len(text)) + text
    return pool.ljust(capacity, b"\0")


def decode_pool(pool: bytes) -> dict[tuple[int, int], bytes]:
    texts, offset = {}, 0
    while offset + ENTRY_HEADER.size <= len(pool):
        query, slot, size = ENTRY_HEADER.unpack_from(pool, offset)
        if not size:
            break
        texts[query, slot] = pool[offset + ENTRY_HEADER.size :][:size]
        offset += ENTRY_HEADER.size + size
    return texts


def apply_pool(section: RecordedSection, bytes_per_query: int) -> tuple[RecordedSection, int]:
    """Return the section without the excerpts that no pool held, and its size with pools."""
    table = section.read_replies()
    cells = CellReader(table, table.get_outcomes() == 1)
    graded = GradedBatch(section.queries, section.batch.plans, cells, True)
    priorities = compute_local_log_odds(section, cells) + SUBJECT_PRIORITY * (
        graded.subject_bitmaps > 0
    )
    is_released = np.arange(cells.top_k)[:, None] < cells.slot_counts[:, None]
    queries, slots, silos = (is_released & ~table.has_full_excerpts).nonzero()
    ends = cells.read_slots(queries, silos, slots)["text_ends"].astype(int)
    starts = cells.read_slots(queries, silos, (slots - 1).clip(0))["text_ends"] * (slots > 0)
    entries = defaultdict(list)
    for index in np.flatnonzero(starts < ends):
        query, slot, silo = queries[index], slots[index], silos[index]
        offset = int(graded.text_starts[query, silo])
        text = cells.read_area(query, silo, offset + int(starts[index]), offset + ends[index])
        entries[silo].append((priorities[query, slot, silo], query, slot, text))
    capacity, layouts = bytes_per_query * len(section.queries), list_cell_layouts(cells.top_k)
    for silo, items in entries.items():
        received = decode_pool(encode_pool(items, capacity))
        for _, query, slot, text in items:
            if received.get((query, slot)) != text:
                offset = table.cell_offsets[query] + layouts[table.size_classes[query]].area_offset
                table.cells[silo, offset + 18 * slot] = PassageKind.MATCH_ONLY
    saved_size = sum(map(get_compact_text_size, table.size_classes)) - capacity
    content = table.encode_section(0, len(section.queries))
    size = len(content) - saved_size * np.count_nonzero(~table.has_full_excerpts)
    return section._replace(content=content), size


def count_excerpts(section: RecordedSection, counts: Counter) -> list[bytes]:
    """Add the section's answers to `counts`, and return their grades."""
    all_findings, random, requests = section.compose_findings(), Random(0), {}
    for index, findings in enumerate(all_findings):
        kind = "subject" if section.queries[index].subjects else "pattern"
        details = decompress_details(findings)
        silos = sorted(set(read_citations(findings, details, 6).silos))
        counts[kind, "excerpts"] += len(details.excerpts)
        counts[kind, "characters"] += sum(map(len, details.excerpts))
        counts[kind, "answers_without"] += bool(silos) and not details.excerpts
        requests[index] = random.sample(silos, min(len(silos), SAMPLED_HOLDER_COUNT))
    for index, findings in enumerate(section.compose_findings(requests)):
        kind = "subject" if section.queries[index].subjects else "pattern"
        columns = read_citations(findings, details := decompress_details(findings), 6)
        pairs = zip(columns.silos, columns.excerpts, strict=True)
        counts[kind, "requested"] += len(requests[index])
        counts[kind, "quoted"] += len(
            {silo for silo, each in pairs if each < len(details.excerpts)}
        )
    return [findings.grades for findings in all_findings]


def main() -> None:
    recording = read_recording(directory := Path(sys.argv[1]))
    cell_count, expected_grades = recording.silo_count * len(recording.queries), None
    full, mask = np.ones(recording.silo_count, bool), create_mask(recording.silo_count)
    designs = [("full", full, 16, 0), ("slots", mask, 16, 0)]
    designs += [("pool", mask, count, size) for count in (4, 16, 64) for size in (32, 64)]
    for name, has_full_excerpts, query_count, pool_size in designs:
        counts, grades, total_size = Counter(), [], 0
        for section in split_table(
            recording, read_table(directory, has_full_excerpts), query_count
        ):
            sent, size = (
                apply_pool(section, pool_size) if pool_size else (section, len(section.content))
            )
            grades += count_excerpts(sent, counts)
            total_size += size
        expected_grades = expected_grades or grades
        print(
            f"{name} {query_count=} {pool_size=} cell_bytes={total_size / cell_count:.0f}", end=" "
        )
        print(f"has_same_grades={grades == expected_grades}")
        for kind in ("subject", "pattern"):
            print(
                "   ",
                kind,
                {key: value for (k, key), value in counts.items() if k == kind},
                flush=True,
            )


if __name__ == "__main__":
    main()
