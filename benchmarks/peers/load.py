"""Closed-loop and open-loop load from several client processes, with every answer checked."""

import asyncio
import math
import multiprocessing
import os
import secrets
import time
from collections import Counter, deque
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import aiohttp
import uvloop

from benchmarks.main_job.cluster import read_cpu_times
from benchmarks.peers.corpus import Corpus, generate_queries
from benchmarks.peers.systems import SearchWords, System
from fedanswer import FedanswerError
from fedanswer.workload.report import compute_percentile_ms

SAMPLE_SIZE = 15  # For each client process.
START_DELAY_S = 1.0  # For the processes to start.

_inherited: tuple[System, Corpus]  # Set in each client process, which gets them by fork.


class Phase(NamedTuple):
    """A closed loop of `concurrency` calls, or else an open loop of `rate` queries per second."""

    warmup_s: float
    duration_s: float
    concurrency: int = 0
    rate: float = 0


@dataclass
class Observations:
    """What one client process saw after the warm-up. `sample` has answers' words and texts."""

    statuses: Counter[str] = field(default_factory=Counter)
    latencies_s: list[float] = field(default_factory=list)
    sample: deque[tuple[list[str], list[str]]] = field(
        default_factory=lambda: deque(maxlen=SAMPLE_SIZE)
    )
    cpu_s: float = 0.0


class LoadGenerator:
    """One client process's share of a phase that starts at the monotonic time `start_s`."""

    def __init__(self, search_words: SearchWords, corpus: Corpus, phase: Phase, start_s: float):
        self.observations = Observations()
        self._search_words, self._corpus, self._phase = search_words, corpus, phase
        self._queries = generate_queries(secrets.randbits(64))
        self._start_s, self._measured_from_s = start_s, start_s + phase.warmup_s
        self._end_s = self._measured_from_s + phase.duration_s

    async def send_load(self, index: int, process_count: int) -> None:
        await asyncio.sleep(self._start_s - time.monotonic())
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._measure_cpu_time())
            for _ in range(index, self._phase.concurrency, process_count):
                tasks.create_task(self._repeat_queries())
            count = round(self._phase.rate * (self._end_s - self._start_s))
            for query_index in range(index, count, process_count):
                scheduled_s = self._start_s + query_index / self._phase.rate
                if (delay_s := scheduled_s - time.monotonic()) > 0:
                    await asyncio.sleep(delay_s)
                tasks.create_task(self._send_query(scheduled_s))

    async def _measure_cpu_time(self) -> None:
        await asyncio.sleep(self._measured_from_s - time.monotonic())
        initial_cpu_s = time.process_time()
        await asyncio.sleep(self._end_s - time.monotonic())
        self.observations.cpu_s = time.process_time() - initial_cpu_s

    async def _repeat_queries(self) -> None:
        while (now_s := time.monotonic()) < self._end_s:
            await self._send_query(now_s)

    async def _send_query(self, scheduled_s: float) -> None:
        """A closed loop counts the answers that arrive in the measured interval."""
        words, observations = next(self._queries), self.observations
        try:
            texts, has_every_silo = await self._search_words(words)
        except FedanswerError as error:
            status = error.code
        except (aiohttp.ClientError, TimeoutError) as error:
            status = type(error).__name__
        else:
            status = self._corpus.classify_texts(words, texts) if has_every_silo else "partial"
            observations.sample.append((words, texts))
        now_s = time.monotonic()
        if self._measured_from_s <= (scheduled_s if self._phase.rate else now_s) < self._end_s:
            observations.statuses[status] += 1
            is_valid = status in ("right", "short")
            observations.latencies_s.append(now_s - scheduled_s if is_valid else math.inf)


def _start_client(system: System, corpus: Corpus) -> None:
    global _inherited
    _inherited = system, corpus
    os.setsid()  # Linux gives all processes of a session one share of the CPUs.


def _run_client(phase: Phase, start_s: float, index: int, process_count: int) -> Observations:
    system, corpus = _inherited

    async def send_load() -> Observations:
        async with system.open_client(index, process_count) as search_words:
            generator = LoadGenerator(search_words, corpus, phase, start_s)
            await generator.send_load(index, process_count)
            return generator.observations

    return uvloop.run(send_load())


def measure_phase(
    system: System, corpus: Corpus, phase: Phase, process_count: int
) -> tuple[dict[str, Any], Iterable[tuple[list[str], list[str]]]]:
    """Return the figures, and a sample of answers.

    The rate counts only `right` answers. All others but `short` have infinite latency.
    """
    start_s, context = time.monotonic() + START_DELAY_S, multiprocessing.get_context("fork")
    with ProcessPoolExecutor(process_count, context, _start_client, (system, corpus)) as pool:
        futures = [
            pool.submit(_run_client, phase, start_s, index, process_count)
            for index in range(process_count)
        ]
        time.sleep(max(start_s + phase.warmup_s - time.monotonic(), 0))
        measured_from_s, initial_cpu_s = time.monotonic(), read_cpu_times(system.nodes)
        time.sleep(max(measured_from_s + phase.duration_s - time.monotonic(), 0))
        cpu_s = read_cpu_times(system.nodes) - initial_cpu_s
        clients = [future.result() for future in futures]
    cpu_s_by_role = Counter({"client": sum(client.cpu_s for client in clients)})
    for node in system.nodes:
        cpu_s_by_role[node.role] += cpu_s[node.name]
    statuses = sum((client.statuses for client in clients), Counter[str]())
    latencies_s = [latency_s for client in clients for latency_s in client.latencies_s]
    scale = 1000 / max(statuses.total(), 1)
    figures = {
        "queries_per_s": round(statuses["right"] / phase.duration_s),
        "p50_ms": compute_percentile_ms(latencies_s, 50),
        "p99_ms": compute_percentile_ms(latencies_s, 99),
        "statuses": dict(statuses),
        "busy_cores": round(cpu_s_by_role.total() / phase.duration_s, 1),
        "cpu_ms": {role: round(scale * used_s, 2) for role, used_s in cpu_s_by_role.items()},
    }
    return figures, [answer for client in clients for answer in client.sample]
