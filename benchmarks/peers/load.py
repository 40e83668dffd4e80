"""Closed-loop and open-loop load from this process, with every answer checked."""

import asyncio
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable
from typing import Any

import aiohttp

from benchmarks.main_job.cluster import read_cpu_times
from benchmarks.peers.corpus import Corpus, generate_queries
from benchmarks.peers.systems import System
from fedanswer import FedanswerError
from fedanswer.workload.report import compute_percentile_ms

SAMPLE_SIZE = 50


class LoadGenerator:
    """`sample` has the words and texts of the latest answers."""

    def __init__(self, system: System, corpus: Corpus, seed: int) -> None:
        self.system, self._corpus, self._queries = system, corpus, generate_queries(seed)
        self.sample: deque[tuple[list[str], list[str]]] = deque(maxlen=SAMPLE_SIZE)
        self._statuses: Counter[str] = Counter()
        self._latencies_s: list[float] = []

    async def measure_closed_loop(self, concurrency: int, duration_s: float) -> dict[str, Any]:
        async def send_queries() -> None:
            deadline = time.monotonic() + duration_s
            while (now := time.monotonic()) < deadline:
                await self._send_query(now)

        return await self._measure_load(
            asyncio.gather(*(send_queries() for _ in range(concurrency)))
        )

    async def measure_open_loop(self, rate: float, duration_s: float) -> dict[str, Any]:
        async def send_queries() -> None:
            started_at = time.monotonic()
            async with asyncio.TaskGroup() as tasks:
                for index in range(round(rate * duration_s)):
                    scheduled_at = started_at + index / rate
                    if (delay_s := scheduled_at - time.monotonic()) > 0:
                        await asyncio.sleep(delay_s)
                    tasks.create_task(self._send_query(scheduled_at))

        return await self._measure_load(send_queries())

    async def _send_query(self, scheduled_at: float) -> None:
        words = next(self._queries)
        try:
            texts, has_every_silo = await self.system.search_words(words)
        except FedanswerError as error:
            status = error.code
        except (aiohttp.ClientError, TimeoutError) as error:
            status = type(error).__name__
        else:
            status = self._corpus.classify_texts(words, texts) if has_every_silo else "partial"
            self.sample.append((words, texts))
        self._statuses[status] += 1
        is_valid = status in ("right", "short")
        self._latencies_s.append(time.monotonic() - scheduled_at if is_valid else math.inf)

    async def _measure_load(self, load: Awaitable[object]) -> dict[str, Any]:
        """The rate counts only `right` answers. All others but `short` have infinite latency."""
        self._statuses, self._latencies_s, nodes = Counter(), [], self.system.nodes
        initial_cpu_s = read_cpu_times(nodes)
        started_at, initial_client_cpu_s = time.monotonic(), time.process_time()
        await load
        elapsed_s = time.monotonic() - started_at
        cpu_s_by_role = Counter({"client": time.process_time() - initial_client_cpu_s})
        cpu_s = read_cpu_times(nodes) - initial_cpu_s
        for node in nodes:
            cpu_s_by_role[node.role] += cpu_s[node.name]
        scale = 1000 / self._statuses.total()
        return {
            "queries_per_s": round(self._statuses["right"] / elapsed_s),
            "p50_ms": compute_percentile_ms(self._latencies_s, 50),
            "p99_ms": compute_percentile_ms(self._latencies_s, 99),
            "statuses": dict(self._statuses),
            "busy_cores": round(cpu_s_by_role.total() / elapsed_s, 1),
            "cpu_ms": {role: round(scale * used_s, 2) for role, used_s in cpu_s_by_role.items()},
        }
