"""Time the search of two versions, which take turns batch by batch, and compare their results.

    taskset -c 0 python journal/experiments/search_turns.py COMPLAINTS.csv.gz DOCUMENT_COUNT \
        OLD_PYTHON OLD_DIRECTORY NEW_PYTHON NEW_DIRECTORY

Each version fills its directory with `benchmarks.silo_load` first. Both then meet the same noise of
a busy machine, which separate runs do not (small-silo-search.md). Results can be equal only if
both directories hold the same index.
"""

import hashlib
import math
import subprocess
import sys
import time
from itertools import islice
from pathlib import Path

import msgspec

from fedanswer import parse_question
from fedanswer.common.protocol.plans import Plan, create_plan, encode_plans
from fedanswer.member.index.search import Search
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import create_mix, generate_questions

try:
    from fedanswer.member.storage.collection import Collection
except ImportError:  # Release 0.4.0.
    from fedanswer.member.index.collection import Collection

BATCH_SIZE, BATCH_COUNT = 20, 100
COMPARED_FIELDS = ("outcomes", "kinds", "references", "term_frequencies", "similarities")


def serve_batches(directory: Path, document_count: int) -> None:
    """Answer each line of plans with its CPU seconds and a digest of its results."""
    with Collection(directory, bytes(32)) as collection:
        collection.set_population(120 * document_count)
        collection.set_word_table(load_word_table(HUB_DIGEST, None))
        for line in sys.stdin:
            content = encode_plans(msgspec.json.decode(line, type=list[Plan]))
            start_s = time.thread_time()
            collection.run_search(search := Search(content, 3), math.inf)
            cpu_s = time.thread_time() - start_s
            results = b"".join(search.get_field(name).tobytes() for name in COMPARED_FIELDS)
            print(cpu_s, hashlib.sha256(results).hexdigest(), flush=True)


def compare_versions(text_file: str, document_count: str, *versions: str) -> None:
    consortium = Consortium(0, 120, Path(text_file), (int(document_count),) * 120)
    workers = [
        subprocess.Popen(
            [python, __file__, directory, document_count],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for python, directory in (versions[:2], versions[2:])
    ]
    mixes = {"standard": create_mix(consortium, 5), "heavy": create_mix(consortium, 20)}
    for name, mix in (mixes | {kind: {kind: 1} for kind in ("topic", "typology")}).items():
        questions = generate_questions(consortium, time.time_ns(), hot_share=0, mix=mix)
        totals_s, differing_count = [0.0, 0.0], 0
        for _ in range(BATCH_COUNT):
            batch = islice(questions, BATCH_SIZE)
            plans = [create_plan(parse_question(each.text, select=each.select)) for each in batch]
            digests = set()
            for index, worker in enumerate(workers):
                worker.stdin.write(msgspec.json.encode(plans) + b"\n")
                worker.stdin.flush()
                cpu_s, digest = worker.stdout.readline().split()
                totals_s[index] += float(cpu_s)
                digests.add(digest)
            differing_count += len(digests) > 1
        old_us, new_us = (1e6 * total_s / BATCH_SIZE / BATCH_COUNT for total_s in totals_s)
        print(f"{name}: {old_us=:.1f} {new_us=:.1f} {differing_count=}", flush=True)
    for worker in workers:
        worker.communicate()


if __name__ == "__main__":
    if len(sys.argv) == 3:
        serve_batches(Path(sys.argv[1]), int(sys.argv[2]))
    else:
        compare_versions(*sys.argv[1:])
