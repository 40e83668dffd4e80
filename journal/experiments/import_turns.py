"""Compares the import CPU time of two installations, which take turns on each 1 MiB batch.

    python journal/experiments/import_turns.py DOCUMENTS.jsonl OLD_PYTHON NEW_PYTHON

Whole runs in turn vary by a factor of two on a shared machine (journal/import-cost.md).
"""

import gc
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SINGLE_IMPORT_COUNT = 300


def run_worker(path: Path) -> None:
    import msgspec
    import numpy as np

    from fedanswer.common.protocol.document import Document
    from fedanswer.member.storage.building import SegmentBuilder, split_by_size

    documents = msgspec.json.Decoder(Document).decode_lines(path.read_bytes())
    encoded = list(map(msgspec.msgpack.encode, documents))
    singles = [[item] for item in encoded[:SINGLE_IMPORT_COUNT]]
    gc.freeze()
    gc.set_threshold(100_000)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        builder = SegmentBuilder(Path(directory))
        for batch in [*split_by_size(encoded[SINGLE_IMPORT_COUNT:], 1 << 20), *singles]:
            references = np.arange(3 * len(batch), dtype=np.uint32).reshape(-1, 3)
            sys.stdin.readline()
            start_s = time.process_time()
            builder.build_segment(batch, references, len(batch) > 1)
            print(len(batch), time.process_time() - start_s, flush=True)
    sys.stdin.readline()


def main(path: str, *interpreters: str) -> None:
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    workers = [subprocess.Popen([python, __file__, path], **options) for python in interpreters]
    rows = []
    while not rows or rows[-1][0]:
        rows.append([])
        for worker in workers:
            print(file=worker.stdin, flush=True)
            rows[-1].append(list(map(float, worker.stdout.readline().split())))
    for name, is_single in (("batches", False), ("single documents", True)):
        # The first batch loads the kernels and tables.
        selected = [row for row in rows[1:-1] if (row[0][0] == 1) == is_single]
        count = sum(row[0][0] for row in selected)
        old, new = (1e6 * sum(row[side][1] for row in selected) / count for side in (0, 1))
        print(f"{name}: {old:.0f} and {new:.0f} us a document, ratio {new / old:.2f}")


if __name__ == "__main__":
    run_worker(Path(sys.argv[1])) if len(sys.argv) == 2 else main(*sys.argv[1:])
