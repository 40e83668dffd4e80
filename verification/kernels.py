"""Fuzz the search kernels, which other members' plans drive, with bounds checks on.

numba checks the arrays. Kernels read a segment's columns through raw pointers, so each column is
placed directly before or after an inaccessible page. Random plans must get the same replies from
small segments, which have no bitmaps or pair filter, as from their merge.
"""

import argparse
import ctypes
import math
import mmap
import os
import subprocess
import sys
import tempfile
from datetime import UTC, date, datetime, timedelta
from pathlib import Path
from random import Random
from unittest import mock

import msgspec
import numpy as np

from benchmarks.reply_records import decode_reply
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.fanout import REPLY_HEADER
from fedanswer.common.protocol.grades import Omission
from fedanswer.common.protocol.plans import PART_KINDS, Plan, SubjectPlan, encode_plans
from fedanswer.common.protocol.query import MAX_PART_LENGTH, NAME_KINDS, QUALIFIER_KINDS, Part
from fedanswer.member.index.kernels.layout import Columns
from fedanswer.member.index.search import Search
from fedanswer.member.index.searching import Searcher
from fedanswer.member.index.snapshot import SegmentView, Snapshot
from fedanswer.member.storage.building import SegmentBuilder

VALUES = {
    "name": "Lena Marchetti|MARCHETTI, LENA M|L. Marchetti|Lena Marcheti|lena marchetti|Marchetti"
    "|Paul Marcheti|Will West|José de la Cruz Jr|Иван Петров|王伟|Blue Harbor Trading LLC"
    "|blue harbor trading|Blueharbor Trading|J&K Logistics Ltd|K.T.R. Holdings|88 Trading Inc",
    "account": "account 5501288170|acct 7700412265|accounts 5501288170 and 7700412265",
    "routing_number": "routing 021000021|ABA 123456780",
    "birth_date": "DOB 1984-02-17|born 1984|DOB 1984-02-18|DOB 1951-09-30",
    "address": "at 418 N Larkspur Ave Ste 200|at 418 Larkspur Avenue|at 418 S Larkspur Ave",
    "ip_range": "from 203.0.113.7/25|from 2001:db8::7/70",
    "prefix": "code 550128|code 77004",
    "last_four": "ending 8170|ending 2265",
    "phrase": "memo gift for the kids|memo wire cash|memo cash wire|memo $9,500.00 wire",
}
PARTS = [Part(kind, value) for kind, values in VALUES.items() for value in values.split("|")]
WORDS = ["wire", "cash", "mule", "paid", "gift", "kids", "harbor", "the", "and", "aka", "A", "LLC"]
SEPARATORS = [" "] * 6 + [", ", ". ", "\n", "/", ": ", "; ", "-", " & ", "'s ", " ****"]
FIRST_TIME = datetime(2025, 1, 1, tzinfo=UTC)
SEGMENT_SIZES = (1, 2, 7, 90, 300, 400, 400, 400)


def generate_noise(random: Random) -> str:
    limit = random.choice([0x7F, 0x7F, 0x250, 0x3000, 0xD7FF, 0x10FFFF])
    codes = [random.randint(1, limit) for _ in range(random.choice([1, 2, 5, 70]))]
    text = "".join(map(chr, codes)).encode(errors="ignore").decode()
    return random.choice([text, text, f"{text[:2]} " * 99, "A " * 200, "Xy" * 300])


def generate_text(random: Random, item_count: int) -> str:
    items = [
        random.choice(WORDS) if random.random() < 0.6 else random.choice(PARTS).value
        for _ in range(item_count)
    ]
    if random.random() < 0.2:
        items.insert(random.randint(0, item_count), generate_noise(random))
    return "".join(item + random.choice(SEPARATORS) for item in items)


def generate_documents(random: Random, count: int, prefix: str) -> list[Document]:
    return [
        Document(
            f"{prefix}{index}",
            generate_text(random, 900 if index % 150 == 9 else random.choice([1, 3, 8, 20])),
            created_at=random.choice([None, *[FIRST_TIME + timedelta(random.randrange(50))] * 9]),
        )
        for index in range(count)
    ]


def generate_part(random: Random) -> Part:
    if random.random() < 0.25:
        value = random.choice([generate_noise(random), generate_text(random, random.randint(1, 9))])
        return Part(random.choice(PART_KINDS + PART_KINDS[:3] * 4), value[:MAX_PART_LENGTH] or "x")
    part = random.choice(PARTS)
    return part if part.kind == "name" else Part(part.kind, part.value.partition(" ")[2])


def generate_subject(random: Random) -> SubjectPlan:
    parts, exclusions = (
        tuple(generate_part(random) for _ in range(random.choice(counts)))
        for counts in ([1, 1, 1, 2, 2, 3, 8], [0] * 6 + [1, 1, 8])
    )
    is_valid = any(part.kind not in QUALIFIER_KINDS for part in parts)
    return SubjectPlan(parts, exclusions) if is_valid else generate_subject(random)


def generate_plan(random: Random) -> Plan:
    return Plan(
        tuple(generate_subject(random) for _ in range(random.choice([1, 1, 1, 2, 5]))),
        tuple(sorted(random.sample(WORDS[:7], random.randrange(3)))),
        is_ranking_only=True,
        since=random.choice([None, None, date(2025, 2, 1)]),
        page=random.choice([1, 1, 2, 10]),
    )


def generate_pattern_plan(random: Random) -> Plan:
    words, term_count = random.sample(WORDS[:7], 7), random.randint(1, 7)
    terms, cues = tuple(sorted(words[:term_count])), tuple(sorted(words[term_count:5]))
    changes = {"subjects": (), "terms": terms, "cues": cues, "is_ranking_only": False}
    return msgspec.structs.replace(generate_plan(random), **changes)


def depends_on_driver(subject: SubjectPlan) -> bool:
    """Beside a rarer part, a name also matches in spellings that its own lookup does not reach."""
    names = {part for part in subject.parts if part.kind in NAME_KINDS}
    return len(subject.parts) > 1 and not names.issubset(PARTS)


def copy_beside_guard_page(column: np.ndarray, is_guard_after: bool) -> np.ndarray:
    size = column.nbytes + -column.nbytes % mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, size + 2 * mmap.PAGESIZE), np.uint8)
    for offset in 0, mmap.PAGESIZE + size:
        if ctypes.CDLL(None).mprotect(
            ctypes.c_void_p(memory.ctypes.data + offset), mmap.PAGESIZE, 0
        ):
            raise OSError("mprotect failed")
    start = mmap.PAGESIZE + (size - column.nbytes) * is_guard_after
    copy = memory[start : start + column.nbytes].view(column.dtype)
    copy[:] = column
    return copy


def compare_segmentations(directory: Path, seed: int, batch_count: int) -> int:
    """Raise AssertionError if a merge changes a reply. Return the number of compared findings."""
    random, builder, views, finding_count = Random(seed), SegmentBuilder(directory), [], 0

    def open_view(name: str) -> SegmentView:
        segment = builder.open_segment(name)
        segment.columns = Columns(
            *[copy_beside_guard_page(c, seed % 2 == 0) for c in segment.columns]
        )
        return SegmentView(segment)

    for index, count in enumerate(SEGMENT_SIZES):
        encoded = list(map(msgspec.msgpack.encode, generate_documents(random, count, f"{index}-")))
        references = np.frombuffer(random.randbytes(12 * count), np.uint32).reshape(-1, 3).copy()
        view = open_view(builder.build_segment(encoded, references, index % 2 == 0))
        views.append(view.delete_documents(np.arange(5, count, 11), deleted_at=0))
    snapshots = (
        Snapshot(views),
        Snapshot([open_view(builder.merge_segments(Snapshot(views), False))]),
    )
    for _ in range(batch_count):
        plans, top_k = [generate_plan(random) for _ in range(10)], random.choice([1, 3, 64])
        searcher = Searcher(is_quoting=random.random() < 0.9, thread_count=1)
        searcher.population = 10  # The records of a common name are only sampled.
        work_limit = random.choice([0, 10**5, *[10**10] * 8])
        searches = [Search(encode_plans(plans), top_k) for _ in snapshots]
        for snapshot, search in zip(snapshots, searches, strict=True):
            with mock.patch(f"{Search.__module__}.BASE_WORK_LIMIT", work_limit):
                searcher.search_batch(snapshot, search, math.inf)
        for query_index, plan in enumerate(plans):
            cells = list(searches[0].plans.locate_query_fields(query_index))
            split, merged = ({name: s.get_reply()[name][i] for name, i in cells} for s in searches)
            omissions = [*split["subject_omissions"], *merged["subject_omissions"]]
            if Omission.WORK_LIMIT in omissions or any(map(depends_on_driver, plan.subjects)):
                continue
            finding_count += np.count_nonzero(split["subject_grades"])
            for name in split:
                if name.startswith("subject_") or name in ("references", "passage_grades", "texts"):
                    np.testing.assert_array_equal(split[name], merged[name], f"{name} of {plan}")
    for snapshot in snapshots * batch_count:  # Deleted passages count in a pattern's weights.
        plans = [generate_pattern_plan(random) for _ in range(10)]
        searcher.search_batch(snapshot, Search(encode_plans(plans), top_k), math.inf)
        plans += [generate_plan(random) for _ in range(10)]
        check_compact_reply(searcher, snapshot, plans, random.choice([1, 3, 10]))
    return finding_count


def check_compact_reply(
    searcher: Searcher, snapshot: Snapshot, plans: list[Plan], top_k: int
) -> None:
    """A compact reply must lose nothing but text, which a write beyond its cell would change."""
    replies = []
    for has_full_excerpts in (True, False):
        results = set()
        for stale_byte in (0, 0x20, 0x80, 0xE2, 0xFF):  # No result may depend on an earlier batch.
            earlier = Search(encode_plans(plans), top_k)
            earlier.batch[:] = stale_byte
            earlier.close()
            search = Search(encode_plans(plans), top_k)
            search.set_full_excerpts(has_full_excerpts)
            searcher.search_batch(snapshot, search, math.inf)
            payload = bytes(search.encode_reply(0)[REPLY_HEADER.size :])
            digests = search.copy_bytes("text_digests") + search.copy_bytes("page_digests")
            results.add((payload, bytes(search.copy_findings()), bytes(digests)))
        np.testing.assert_equal(len(results), 1, f"Stale bytes changed the result of {plans}")
        replies.append(decode_reply(search.plans, payload))
    full, compact = replies
    for name in set(full.dtype.names or ()) - {"texts", "text_ends", "kinds"}:
        np.testing.assert_array_equal(full[name], compact[name], f"{name} of {plans}")
    np.testing.assert_array_equal(full["text_ends"].any(axis=1), compact["text_ends"].any(axis=1))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m verification.kernels", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("START", "STOP"))
    seeds = range(*parser.parse_args().seeds)
    with tempfile.TemporaryDirectory() as directory:
        if "NUMBA_BOUNDSCHECK" not in os.environ:  # The checked code must not reach the real cache.
            environment = os.environ | {"NUMBA_BOUNDSCHECK": "1", "NUMBA_CACHE_DIR": directory}
            sys.exit(subprocess.call([sys.executable, *sys.orig_argv[1:]], env=environment))
        for seed in seeds:
            finding_count = compare_segmentations(Path(directory), seed, batch_count=100)
            print(f"{seed=} finding_count={finding_count}", flush=True)


if __name__ == "__main__":
    main()
