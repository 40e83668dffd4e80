"""Save synthetic answers on three archiving stores, then replace one and fetch under load.

Run as `python -m benchmarks.archive DIRECTORY`. One archive is a directory. The other is SeaweedFS
on loopback, so `weed` must be on PATH. The defaults write about 15 GB.
"""

import argparse
import asyncio
import hashlib
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from benchmarks.store import TIMEOUT_S, measure_latency, print_result, restart_store
from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.common.replication.streams import encode_locator
from tests.archive.seaweedfs import CLIENT_ENVIRONMENT, run_seaweedfs
from tests.enclave.store.store_group import StoreGroup

SLOTS = range(3)
FILL_BATCH_SIZE = 64
QUERY_RATE, FETCH_RATE = 400, 40
READER_COUNTS = (4, 32, 128, 512)
ANSWER_BYTES = 25 * 1024


class History:
    """Small answers whose content follows from their locator, from one aggregator per slot."""

    def __init__(self, group, record_bytes):
        self._clients = [group.connect_client() for _ in SLOTS]
        self._record_bytes = record_bytes
        self.refusal_count = 0

    async def append_batch(self):
        client = random.choice(self._clients)
        locators = client.writer.get_next_locators(FILL_BATCH_SIZE)
        await client.append_records(list(map(self._create_payload, locators)), TIMEOUT_S)

    async def fetch_old_answer(self):
        """Check a random answer of the oldest quarter."""
        client = random.choice(self._clients)
        writer = client.writer
        locator = encode_locator(writer.stream, random.randrange(writer.next_index // 4))
        try:
            await client.read_record(locator, compute_digest(self._create_payload(locator)))
        except RefusalError:
            self.refusal_count += 1

    def _create_payload(self, locator):
        return hashlib.shake_128(locator).digest(self._record_bytes)


async def sample_disk_bytes(group, samples):
    while await asyncio.sleep(0.2, True):
        samples.append(max(map(group.count_disk_bytes, SLOTS)))


async def measure_readers(history, reader_count, duration_s):
    """Fetch in a closed loop, as an audit does."""
    started_s, initial_refusal_count, fetch_count = time.monotonic(), history.refusal_count, 0

    async def fetch_repeatedly():
        nonlocal fetch_count
        while time.monotonic() < started_s + duration_s:
            await history.fetch_old_answer()
            fetch_count += 1

    await asyncio.gather(*(fetch_repeatedly() for _ in range(reader_count)))
    refusal_count = history.refusal_count - initial_refusal_count
    rate = round((fetch_count - refusal_count) / (time.monotonic() - started_s))
    return {"reader_count": reader_count, "fetches_per_s": rate, "refusal_count": refusal_count}


async def run_benchmark(directory, archives, arguments):
    max_log_bytes, duration_s = arguments.max_log_mib * 2**20, arguments.duration_s
    if arguments.answer_count * arguments.record_bytes < max_log_bytes:
        raise SystemExit("The oldest quarter of the answers would not be archived")
    async with StoreGroup(directory, 3, archives=archives, max_log_bytes=max_log_bytes) as group:
        history, disk_bytes = History(group, arguments.record_bytes), []
        sampler = asyncio.create_task(sample_disk_bytes(group, disk_bytes))
        client, payload, started_s = group.connect_client(), os.urandom(ANSWER_BYTES), time.time()

        def save_answer():
            return client.append_records([payload], TIMEOUT_S)

        latency = await measure_latency(
            history.append_batch,
            arguments.fill_rate / FILL_BATCH_SIZE,
            arguments.answer_count / arguments.fill_rate,
        )
        elapsed_s, peak_mib = round(time.time() - started_s), max(disk_bytes) >> 20
        print_result("fill", elapsed_s=elapsed_s, peak_disk_mib=peak_mib, **latency)
        for phase in ("steady", "replace", "replace", "replace"):
            replacement_s, saves, fetches = await asyncio.gather(
                restart_store(group, is_wiped=True) if phase == "replace" else asyncio.sleep(0, 0),
                measure_latency(save_answer, QUERY_RATE, duration_s),
                measure_latency(history.fetch_old_answer, FETCH_RATE, duration_s),
            )
            load_average = round(os.getloadavg()[0])
            print_result(
                phase,
                ready_s=round(replacement_s, 1),
                load_average=load_average,
                saves=saves,
                fetches=fetches,
            )
        refusal_count = history.refusal_count
        for reader_count in READER_COUNTS:
            print_result("readers", **await measure_readers(history, reader_count, duration_s / 4))
        archived_files = list(Path(archives[0]).glob("*/*.answers.v1"))
        print_result(
            "end",
            refused_fetch_count=refusal_count,
            peak_disk_mib=max(disk_bytes) >> 20,
            restart_s=round(await restart_store(group, is_wiped=False), 1),
            segment_count=len(archived_files),
            archived_mib=sum(path.stat().st_size for path in archived_files) >> 20,
            store_rss_mib=psutil.Process(group.pids[1]).memory_info().rss >> 20,
        )
        sampler.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--answer-count", type=int, default=10_000_000)
    parser.add_argument("--record-bytes", type=int, default=500)
    parser.add_argument("--fill-rate", type=float, default=15_000, help="answers/s")
    parser.add_argument("--max-log-mib", type=int, default=1536)
    parser.add_argument("--duration-s", type=float, default=40)
    arguments = parser.parse_args()
    if not shutil.which("weed"):
        parser.error("SeaweedFS's `weed` is not on PATH")
    os.environ |= CLIENT_ENVIRONMENT
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        run_seaweedfs(Path(name, "s3")) as (bucket_url, _),
    ):
        uvloop.run(run_benchmark(Path(name), [f"{name}/archive", bucket_url], arguments))


if __name__ == "__main__":
    main()
