"""Reports with whole cells against reports with excerpt slots, on a `benchmarks.reply_recording`.

python -m journal.experiments.report_slots RECORDING [LEAF_COUNT]
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.reply_recording import read_recording, read_table
from fedanswer.common.protocol.replies import FULL_EXCERPT_MEMBER_COUNT, ReplyTable
from fedanswer.enclave.aggregator.excerpt_slots import ReportDecoder, ReportEncoder
from fedanswer.enclave.answering.compose import compose_findings


def compare_reports(directory: Path, leaf_count: int) -> None:
    recording, counts = read_recording(directory), Counter()
    all_silos = np.arange(silo_count := recording.silo_count)
    table = read_table(directory, all_silos < FULL_EXCERPT_MEMBER_COUNT)
    leaves = np.random.default_rng(0).integers(leaf_count, size=silo_count)
    for index, query in enumerate(recording.queries):
        whole = table.select_replies(index, index + 1, all_silos)
        slotted = ReplyTable(whole.size_classes, whole.top_k, whole.has_full_excerpts)
        for silos in (np.flatnonzero(leaves == leaf) for leaf in range(leaf_count)):
            rows, quoted = whole.select_replies(0, 1, silos), bytes(silo_count // 8 + 1)
            content = ReportEncoder(rows, silos, quoted, silo_count).encode_queries(0, 1)
            ReportDecoder(slotted, silo_count).store_rows(silos, content)
            counts.update(whole_bytes=rows.get_size(0, 1), slotted_bytes=len(content))
        plans = recording.create_batch(index, index + 1)
        [first], [second] = (
            compose_findings([query], plans, each, each.get_outcomes()) for each in (whole, slotted)
        )
        counts.update(
            equal_grades=int(first.grades == second.grades),
            equal_findings=int(first == second),
            full_slots=int((whole.cells != slotted.cells).any()),
        )
    for name, count in counts.items():
        divisor = silo_count * len(recording.queries) if name.endswith("bytes") else 1
        print(f"{name}={count / divisor:.0f}", end=" ")
    print(f"query_count={len(recording.queries)}")


if __name__ == "__main__":
    compare_reports(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 22)
