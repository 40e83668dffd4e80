"""Measure saves beside the ledger traffic of a large roster, and the stores' part of a cold start.

The stores are real processes. A silo is only its attested links and its requests, so a few
processes can play thousands. Every store gets the same requests, so one shows the cost at each.
"""

import argparse
import asyncio
import gc
import multiprocessing
import os
import random
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil
import uvloop

from benchmarks.store import TIMEOUT_S, measure_latency, print_result
from fedanswer.common.errors import RefusalError
from fedanswer.member.silo.ledger.entries import TARGET_ENTRY_BYTES
from fedanswer.member.silo.ledger.reads import LedgerListing
from fedanswer.member.silo.ledger.session import RETRY_DELAY_S
from fedanswer.member.silo.release.bookkeeping import MAX_UNSTRETCHED_MEMBERS, UPKEEP_INTERVAL_S
from tests.enclave.store.store_group import StoreGroup

RESTARTED_SHARE = 0.25
SMALL_ENTRY_BYTES = 300
WAVE_DELAY_S = 0.5


async def retry_refusals(send_request):
    while True:
        try:
            return await send_request()
        except RefusalError:
            await asyncio.sleep(RETRY_DELAY_S)


class SiloStub:
    def __init__(self, group, member, options):
        self._options = options
        self._group, self._member, self._ledger_key = group, member, os.urandom(32)
        self._client = self._upkeep = None

    async def recover_ledger(self, share=1):
        """Send the requests of LedgerSession.recover_ledger on new links."""
        if random.random() >= share:
            return
        if self._client:
            self._upkeep.cancel()
            self._client.network.close()
        client = self._client = self._group.connect_client(self._member)
        writer = client.writer
        await retry_refusals(lambda: client.open_ledger(self._ledger_key))
        await self._run_operation(
            lambda: LedgerListing(writer.create_request_id(), writer.slot_count)
        )
        start, head_bytes = writer.next_index, self._options.head_bytes
        for offset in range(0, head_bytes, TARGET_ENTRY_BYTES):
            await self.append_entries(min(head_bytes - offset, TARGET_ENTRY_BYTES), 1)
        await self.append_entries(SMALL_ENTRY_BYTES, 1)
        await self._run_operation(lambda: writer.create_checkpoint_marker(start))
        await self.append_entries(SMALL_ENTRY_BYTES, 1)
        self._upkeep = asyncio.create_task(self._send_upkeep())

    async def _run_operation(self, create_operation):
        run = self._client.run_operation
        await retry_refusals(lambda: run(create_operation(), time.monotonic() + TIMEOUT_S))

    async def _send_upkeep(self):
        interval_s = UPKEEP_INTERVAL_S * max(1, self._options.silo_count / MAX_UNSTRETCHED_MEMBERS)
        await asyncio.sleep(random.uniform(0, interval_s))
        while True:
            await self._run_operation(self._client.writer.create_fence_read)
            await self.append_entries(SMALL_ENTRY_BYTES, 1)
            await asyncio.sleep(interval_s)

    async def append_entries(self, entry_bytes, request_count, spread_s=0):
        await asyncio.sleep(random.uniform(0, spread_s))
        for _ in range(request_count):
            await retry_refusals(
                lambda: self._client.append_ledger([bytes(entry_bytes)], TIMEOUT_S)
            )


async def play_silos(group, members, options, barrier):
    """Run each phase between two waits at `barrier`."""
    silos = [SiloStub(group, member, options) for member in members]

    async def run_phase(method, *arguments, delay_s=0):
        gc.freeze()
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(delay_s)
        await asyncio.gather(*(method(silo, *arguments) for silo in silos))
        await asyncio.to_thread(barrier.wait)

    await run_phase(SiloStub.recover_ledger)
    await run_phase(SiloStub.append_entries, SMALL_ENTRY_BYTES, options.entry_count)
    await run_phase(SiloStub.recover_ledger)
    for wave in options.waves:
        await run_phase(SiloStub.append_entries, *wave, delay_s=WAVE_DELAY_S)
    await run_phase(SiloStub.recover_ledger, RESTARTED_SHARE, delay_s=WAVE_DELAY_S)
    if options.store_count > 1:
        await run_phase(SiloStub.recover_ledger, RESTARTED_SHARE, delay_s=WAVE_DELAY_S)
    await asyncio.Future()  # The idle links stay open.


def pin_stores(group, options):
    for pid in group.pids.values() if options.store_cpus else ():
        os.sched_setaffinity(pid, options.store_cpus)


def read_cpu_s(group):
    return sum(psutil.Process(group.pids[0]).cpu_times()[:2])


async def time_phase(barrier):
    await asyncio.to_thread(barrier.wait)
    started_at_s = time.monotonic()
    await asyncio.to_thread(barrier.wait)
    return round(time.monotonic() - started_at_s, 2)


async def time_store_start(group, options):
    started_at_s = time.monotonic()
    group.start_store(1)
    pin_stores(group, options)
    await group.wait_for_status(1)
    return round(time.monotonic() - started_at_s, 2)


async def measure_cold_start(group, options, barrier):
    group.kill_all()
    started_at_s, phase = time.monotonic(), asyncio.create_task(time_phase(barrier))
    for index in range(group.slot_count):
        group.start_store(index)
    pin_stores(group, options)
    await group.start_all()
    ready_s = round(time.monotonic() - started_at_s, 2)
    print_result(
        "cold_start", ready_s=ready_s, ledgers_s=await phase, cpu_s=round(read_cpu_s(group), 2)
    )


async def measure_saves(roots, answer_rate, options, duration_s):
    batch_rate = min(options.batch_rate, answer_rate)
    payloads = [os.urandom(options.answer_bytes)] * round(answer_rate / batch_rate)
    summary = bytes(64 * len(payloads))

    async def save_batch():
        client = random.choice(roots)
        save = retry_refusals(lambda: client.append_records(payloads, TIMEOUT_S, summary))
        await asyncio.gather(retry_refusals(client.start_fence_read), save)

    return await measure_latency(save_batch, batch_rate, duration_s)


async def connect_roots(group, options):
    roots = [group.connect_client() for _ in range(options.root_count)]
    await asyncio.gather(*(client.start_fence_read() for client in roots))
    return roots


async def write_answers(group, options):
    """Interleave the streams of all roots in the log."""
    roots = await connect_roots(group, options)
    await measure_saves(roots, options.answer_rate, options, options.history_s)
    for client in roots:
        client.network.close()


async def measure_stores(group, options, barrier):
    async def report_phase(name, *phases, **fields):
        initial_cpu_s = read_cpu_s(group)
        saves = measure_saves(roots, options.answer_rate, options, options.duration_s)
        latency, *phases_s = await asyncio.gather(saves, *phases)
        cpu_s = round(read_cpu_s(group) - initial_cpu_s, 2)
        metrics = (await group.wait_for_status(0)).metrics
        fields |= {
            key: metrics[key]
            for key in ("copied_records_total", "overloaded_total", "archived_segments")
        }
        print_result(name, **latency, cpu_s=cpu_s, phases_s=phases_s, **fields)

    async with group:
        pin_stores(group, options)
        await time_phase(barrier)
        await asyncio.gather(time_phase(barrier), write_answers(group, options))
        await measure_cold_start(group, options, barrier)
        roots = await connect_roots(group, options)
        gc.freeze()
        for wave in options.waves:
            await report_phase("wave", time_phase(barrier), wave=wave)
        await report_phase("restart", time_phase(barrier))
        await report_phase("saves")
        if options.store_count > 1:
            group.kill_store(1)
            await report_phase("store_down")
            await report_phase("return", time_phase(barrier), time_store_start(group, options))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    parser.add_argument("--silo-count", type=int, default=2700)
    parser.add_argument("--store-count", type=int, default=1)
    parser.add_argument("--process-count", type=int, default=2, help="that play the silos")
    parser.add_argument("--entry-count", type=int, default=30, help="per ledger at the cold start")
    parser.add_argument(
        "--waves",
        type=lambda text: tuple(map(int, text.split(","))),
        nargs="*",
        default=[(SMALL_ENTRY_BYTES, 3, 0), (50_000, 1, 0)],
        metavar="BYTES,COUNT,SPREAD_S",
        help="every silo appends COUNT entries of BYTES, starting within SPREAD_S",
    )
    parser.add_argument("--head-bytes", type=int, default=50_000, help="of a ledger's checkpoint")
    parser.add_argument("--root-count", type=int, default=33)
    parser.add_argument("--answer-bytes", type=int, default=13_000)
    parser.add_argument("--answer-rate", type=int, default=3000)
    parser.add_argument("--batch-rate", type=float, default=600, help="saves per second")
    parser.add_argument(
        "--history-s", type=float, default=20, help="of saves before the cold start"
    )
    parser.add_argument("--max-log-bytes", type=int, help="archive beyond this; default: never")
    parser.add_argument("--store-cpus", type=int, nargs="+", help="default: those of this process")
    parser.add_argument("--duration-s", type=float, default=5, help="of each phase's saves")
    options = parser.parse_args()
    members = [f"bank-{index}" for index in range(options.silo_count)]
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(options.process_count + 1, timeout=3 * TIMEOUT_S)

    def run_silos(index):
        uvloop.run(play_silos(group, members[index :: options.process_count], options, barrier))

    with tempfile.TemporaryDirectory(dir=options.directory) as directory, ExitStack() as stack:
        archives = [f"{directory}/archive-{name}" for name in "ab" if options.max_log_bytes]
        settings = (
            {"archives": archives, "max_log_bytes": options.max_log_bytes} if archives else {}
        )
        group = StoreGroup(Path(directory), options.store_count, members, **settings)
        for index in range(options.process_count):
            (process := context.Process(target=run_silos, args=[index])).start()
            stack.callback(process.kill)
        uvloop.run(measure_stores(group, options, barrier))


if __name__ == "__main__":
    main()
