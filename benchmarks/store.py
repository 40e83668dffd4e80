"""Measure three store processes: open-loop appends, catch-up from empty, restart time and memory.

Run as `python -m benchmarks.store DIRECTORY`, with DIRECTORY on the disk to measure.
"""

import argparse
import asyncio
import gc
import json
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from fedanswer.common.protocol.encoding import compute_digest
from tests.enclave.store.store_group import StoreGroup

RECORD_BYTES = 25 * 1024
TIMEOUT_S = 60


class AnswerLoad:
    def __init__(self, group):
        self.locators = {}
        self._group = group
        self._client = group.connect_client()
        self._suffix = os.urandom(RECORD_BYTES - 16)

    async def append_batch(self, record_count):
        prefixes = [os.urandom(16) for _ in range(record_count)]
        payloads = [prefix + self._suffix for prefix in prefixes]
        locators = await self._client.append_records(payloads, TIMEOUT_S)
        self.locators.update(zip(prefixes, locators, strict=True))

    async def verify_store(self, index):
        reader = self._group.connect_client(indexes=[index])
        unread = iter(self.locators.items())

        async def read_records():
            for prefix, locator in unread:
                await reader.read_record(locator, compute_digest(prefix + self._suffix), TIMEOUT_S)

        await asyncio.gather(*(read_records() for _ in range(32)))


async def measure_latency(send_request, rate, duration_s):
    """Send at Poisson-distributed times, and count latency from the scheduled time."""

    async def time_request(scheduled_s):
        await send_request()
        return 1000 * (time.monotonic() - scheduled_s)

    tasks, scheduled_s = [], time.monotonic()
    for _ in range(int(rate * duration_s)):
        scheduled_s += random.expovariate(rate)
        if scheduled_s > time.monotonic():
            await asyncio.sleep(scheduled_s - time.monotonic())
        tasks.append(asyncio.create_task(time_request(scheduled_s)))
    percentiles = np.percentile(await asyncio.gather(*tasks), [50, 99, 100]).round(1)
    return dict(zip(["p50_ms", "p99_ms", "max_ms"], percentiles, strict=True))


async def restart_store(group, is_wiped):
    group.kill_store(0)
    if is_wiped:
        await asyncio.to_thread(shutil.rmtree, group.get_directory(0))
    started_s = time.monotonic()
    await group.start_all()
    return time.monotonic() - started_s


def print_result(name, **fields):
    print(json.dumps({"name": name, **fields}), flush=True)


async def measure_appends(group, load, members, ledger_rate, duration_s):
    silos = []
    for member in members:  # One at a time, because this process performs every handshake.
        silos.append(group.connect_client(member))
        await silos[-1].open_ledger(os.urandom(32))
    gc.freeze()  # Otherwise, collections traverse every silo's copy of the policy.
    processes = {"store": psutil.Process(group.pids[1]), "load": psutil.Process()}
    for rate, batch_size in [(400, 1), (2000, 1), (2000, 16), (2000, 64)]:
        for process in processes.values():
            process.cpu_percent()
        answers, ledgers = await asyncio.gather(
            measure_latency(
                lambda size=batch_size: load.append_batch(size), rate / batch_size, duration_s
            ),
            measure_latency(
                lambda: random.choice(silos).append_ledger([bytes(512)]), ledger_rate, duration_s
            ),
        )
        cores = {name: round(process.cpu_percent()) / 100 for name, process in processes.items()}
        print_result("append", rate=rate, batch=batch_size, cores=cores, **answers, ledger=ledgers)


async def measure_recovery(group, load, record_count):
    while len(load.locators) < record_count:
        await asyncio.gather(*(load.append_batch(50) for _ in range(4)))
    catch_up_s = [await restart_store(group, is_wiped=True) for _ in range(3)]
    await load.verify_store(0)
    print_result(
        "recovery",
        record_count=len(load.locators),
        catch_up_mb_per_s=[round(len(load.locators) * RECORD_BYTES / 1e6 / s) for s in catch_up_s],
        restart_s=[round(await restart_store(group, is_wiped=False), 2) for _ in range(3)],
        restarted_rss_mb=psutil.Process(group.pids[0]).memory_info().rss // 10**6,
        running_rss_mb=psutil.Process(group.pids[1]).memory_info().rss // 10**6,
    )


async def run_benchmark(directory, arguments):
    members = [f"bank-{index}" for index in range(arguments.silo_count)]
    async with StoreGroup(directory, 3, members) as group:
        load = AnswerLoad(group)
        for record_count in arguments.record_counts:
            await measure_recovery(group, load, record_count)
        megabytes = len(load.locators) * RECORD_BYTES / 1e6
        elapsed_s, latency = await asyncio.gather(
            restart_store(group, is_wiped=True),
            measure_latency(lambda: load.append_batch(1), 400, arguments.duration_s),
        )
        print_result("catch_up_under_load", mb_per_s=round(megabytes / elapsed_s), **latency)
        await measure_appends(group, load, members, arguments.ledger_rate, arguments.duration_s)
        await restart_store(group, is_wiped=False)
        await load.verify_store(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--record-counts", type=int, nargs="+", default=[1000, 10_000, 100_000])
    parser.add_argument("--silo-count", type=int, default=120)
    parser.add_argument("--ledger-rate", type=float, default=480, help="appends/s of all silos")
    parser.add_argument("--duration-s", type=float, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        uvloop.run(run_benchmark(Path(directory), arguments))


if __name__ == "__main__":
    main()
