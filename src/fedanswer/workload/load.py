"""An open-loop load generator: requests leave on schedule, however slow earlier ones are."""

import asyncio
import gc
import itertools
import math
import multiprocessing
import os
import time
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from threading import Barrier, BrokenBarrierError

import uvloop

from fedanswer import AsyncClient, AsyncSiloAdmin
from fedanswer.workload import operations
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import CpuTime, Recorder, open_recorder
from fedanswer.workload.questions import (
    DEFAULT_MIX,
    INVESTIGATOR_COUNT,
    Question,
    QuestionKind,
    create_question,
    generate_questions,
    sample_zipf,
)
from fedanswer.workload.report import CLIENT_ROLE

MAX_QUERIES_PER_S_PER_PROCESS = 250


@dataclass(frozen=True)
class Load:
    """Questions from the members of `profile_paths`, and retractions at `silo_config_paths`.

    `retractions_per_s` applies to each silo. Generators that run together need distinct values of
    `stream_seed`. `fetch_share` of the answers are fetched as soon as they arrive.
    """

    consortium: Consortium
    duration_s: float
    profile_paths: Sequence[Path] = ()
    queries_per_s: float = 400
    silo_config_paths: Sequence[Path] = ()
    retractions_per_s: float = 50_000 / 86_400
    investigator_count: int = INVESTIGATOR_COUNT
    is_skewed: bool = True
    mix: Mapping[QuestionKind, float] = field(default_factory=lambda: DEFAULT_MIX)
    fetch_share: float = 0.02
    stream_seed: int = 0

    @property
    def query_process_count(self) -> int:
        """The number of processes that send questions."""
        count = math.ceil(self.queries_per_s / MAX_QUERIES_PER_S_PER_PROCESS)
        return count if self.profile_paths else 0


@contextmanager
def run_load(
    load: Load, history_directory: Path, role_by_process_id: Mapping[int, str] | None = None
) -> Iterator[None]:
    """Run `load` in worker processes: enter when it starts, and exit when it has ended.

    The history also gets the CPU time that the processes of `role_by_process_id` used meanwhile.
    """
    roles = role_by_process_id or {}
    worker_count = load.query_process_count + bool(load.silo_config_paths)
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(worker_count or 1, context) as pool:
        barrier = manager.Barrier(worker_count + 1)
        workers = [
            pool.submit(_run_worker, load, index, barrier, history_directory)
            for index in range(worker_count)
        ]
        with suppress(BrokenBarrierError):  # A worker failed, and `result` raises the cause.
            barrier.wait()
            deadline = time.monotonic() + load.duration_s
            initial_cpu_s = {process_id: read_cpu_seconds(process_id) for process_id in roles}
            yield
        for worker in workers:
            worker.result()
        time.sleep(max(0, deadline - time.monotonic()))
        with open_recorder(history_directory) as record:
            for process_id, role in roles.items():
                record(CpuTime(role, read_cpu_seconds(process_id) - initial_cpu_s[process_id]))


def read_cpu_seconds(process_id: int) -> float:
    """Return the user and system CPU time of `process_id`."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def schedule_arrivals(random: Random, rate: float, duration_s: float) -> AsyncIterator[float]:
    """Yield the Unix time of each arrival of a Poisson process, no earlier than that time."""
    started_at, offset_s = time.time(), 0.0
    while rate and (offset_s := offset_s + random.expovariate(rate)) < duration_s:
        while (delay_s := started_at + offset_s - time.time()) > 0:
            await asyncio.sleep(max(delay_s, 0.001))
        yield started_at + offset_s


def _run_worker(load: Load, index: int, barrier: Barrier, history_directory: Path) -> None:
    async def run_role(record: Recorder) -> None:
        async with AsyncExitStack() as stack:
            if index < load.query_process_count:
                clients = [await _connect_client(load, stack, path) for path in load.profile_paths]
                jobs = [_send_questions(load, index, clients, record)]
            else:
                silos = await asyncio.gather(
                    *(_import_retractables(load, stack, path) for path in load.silo_config_paths)
                )
                jobs = [_send_retractions(load, *silo, record) for silo in silos]
            gc.freeze()
            await asyncio.to_thread(barrier.wait)
            initial_cpu_s = time.process_time()
            await asyncio.gather(*jobs)
            record(CpuTime(CLIENT_ROLE, time.process_time() - initial_cpu_s))

    try:
        with open_recorder(history_directory) as record, suppress(BrokenBarrierError):
            uvloop.run(run_role(record))
    except BaseException:
        barrier.abort()
        raise


async def _connect_client(load: Load, stack: AsyncExitStack, profile_path: Path) -> AsyncClient:
    client = await stack.enter_async_context(AsyncClient.from_profile(profile_path))
    # A client verifies evidence before its first request, which is not part of the load.
    question = create_question(load.consortium, "absent_identifier", 0)
    await operations.ask_question(client, "warm-up", question)
    return client


async def _send_questions(
    load: Load, index: int, clients: Sequence[AsyncClient], record: Recorder
) -> None:
    random = Random(f"{load.stream_seed}/{index}")
    if load.is_skewed:
        questions = generate_questions(load.consortium, random.getrandbits(32))
    else:  # Workers split one stream, so that no two of them send the same question.
        stream = generate_questions(load.consortium, load.stream_seed, is_skewed=False)
        questions = itertools.islice(stream, index, None, load.query_process_count)

    async def send_question(rank: int, question: Question, scheduled_at: float) -> None:
        client, investigator = clients[rank % len(clients)], f"investigator-{rank}"
        ask = await operations.ask_question(client, investigator, question, scheduled_at)
        record(ask)
        if ask.answer and int(ask.answer.digest[:4], 16) < load.fetch_share * 2**16:
            record(await operations.fetch_answer(client, investigator, ask.answer.id))

    async with asyncio.TaskGroup() as tasks:
        rate = load.queries_per_s / load.query_process_count
        async for scheduled_at in schedule_arrivals(random, rate, load.duration_s):
            rank = sample_zipf(random, load.investigator_count)
            tasks.create_task(send_question(rank, next(questions), scheduled_at))


async def _import_retractables(
    load: Load, stack: AsyncExitStack, config_path: Path
) -> tuple[AsyncSiloAdmin, list[str]]:
    admin = await stack.enter_async_context(AsyncSiloAdmin.from_config(config_path))
    # Retraction is permanent, so each run needs new serials.
    first_serial = time.time_ns()
    documents = [
        load.consortium.create_retractable_document(first_serial + offset)
        for offset in range(math.ceil(load.retractions_per_s * load.duration_s))
    ]
    await admin.import_documents(documents)
    return admin, [document.id for document in documents]


async def _send_retractions(
    load: Load, admin: AsyncSiloAdmin, document_ids: Sequence[str], record: Recorder
) -> None:
    async def send_retraction(selected_ids: list[str]) -> None:
        if selected_ids:
            record(await operations.retract_documents(admin, selected_ids))

    remaining_ids = iter(document_ids)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(asyncio.sleep(load.duration_s))
        random = Random(f"{load.stream_seed}/{admin.member}")
        async for _ in schedule_arrivals(random, load.retractions_per_s, load.duration_s):
            tasks.create_task(send_retraction(list(itertools.islice(remaining_ids, 1))))
    await send_retraction(list(remaining_ids))
    record(await operations.read_usage(admin))
