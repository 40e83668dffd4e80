"""A client's CPU time for a short question, and its health messages, on a running cluster.

python -m benchmarks.main_job.run --directory DIR --text-file FILE --prepare-only --keep-running
python -m benchmarks.clients DIR --client-count 1
"""

import argparse
import asyncio
import gc
import itertools
import resource
import secrets
import statistics
import time
from collections import Counter
from contextlib import AsyncExitStack
from pathlib import Path
from urllib.request import urlopen

import uvloop
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.main_job.cluster import Cluster
from benchmarks.main_job.preparation import read_manifest
from fedanswer import AsyncClient, RefusalError
from fedanswer.common.config import read_config
from fedanswer.member.client.profile import Profile
from fedanswer.workload.national import LOOKUP_MIX
from fedanswer.workload.operations import select_options
from fedanswer.workload.questions import (
    INVESTIGATOR_COUNT,
    Question,
    create_mix,
    generate_questions,
)
from fedanswer.workload.report import format_figures

WARM_UP_S = 2


def count_requests(coordinator_urls: list[str]) -> Counter[str]:
    """Return how many messages of each kind the coordinators have received from clients."""
    counts: Counter[str] = Counter()
    for url in coordinator_urls:
        with urlopen(f"{url}/metrics") as response:
            for family in text_string_to_metric_families(response.read().decode()):
                for sample in family.samples:
                    if sample.name == "fedanswer_coordinator_requests_total":
                        counts[sample.labels["kind"]] += int(sample.value)
    return counts


async def send_questions(
    clients: list[AsyncClient], questions: list[Question], rate: float
) -> tuple[Counter[str], list[float]]:
    """Ask open-loop. Return the count of each result, and the CPU time to read each's matches."""
    results: Counter[str] = Counter()
    reading_times_s = []

    async def ask_question(index: int) -> None:
        question, client = questions[index], clients[index % len(clients)]
        options = select_options(AsyncClient.ask, question)
        try:
            name = f"investigator-{index % INVESTIGATOR_COUNT}"
            answer = await client.ask(question.query or question.text, investigator=name, **options)
        except RefusalError as error:
            results[error.code] += 1
        else:
            started_at_s = time.thread_time()
            results["matched" if answer.matches else "unmatched"] += 1
            reading_times_s.append(time.thread_time() - started_at_s)

    started_at_s = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for index in range(len(questions)):
            if (delay_s := started_at_s + index / rate - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            tasks.create_task(ask_question(index))
    return results, reading_times_s


async def measure_clients(options: argparse.Namespace) -> None:
    cluster = Cluster(options.directory)
    consortium = read_manifest(cluster.directory)
    paths = list(map(cluster.get_profile_path, consortium.silo_names))
    urls = read_config(paths[0], Profile).coordinators
    mix = LOOKUP_MIX if options.lookups else create_mix(consortium, 0)
    stream = generate_questions(consortium, secrets.randbits(32), mix=mix)
    warm_up_count = max(options.client_count, round(WARM_UP_S * options.rate))
    count = warm_up_count + round(options.duration_s * options.rate)
    questions = list(itertools.islice(stream, count))
    async with AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(AsyncClient.from_profile(path))
            for path in itertools.islice(itertools.cycle(paths), options.client_count)
        ]
        await send_questions(clients, questions[:warm_up_count], options.rate)
        gc.freeze()
        initial_counts = count_requests(urls)
        started_at_s, initial_cpu_s = time.monotonic(), time.process_time()
        results, reading_times_s = await send_questions(
            clients, questions[warm_up_count:], options.rate
        )
        cpu_s, elapsed_s = time.process_time() - initial_cpu_s, time.monotonic() - started_at_s
        counts = count_requests(urls) - initial_counts
    figures = {
        "client_count": len(clients),
        "results": dict(results),
        "cpu_ms_per_question": round(1000 * (cpu_s - sum(reading_times_s)) / results.total(), 2),
        "cpu_ms_per_reading": round(1000 * statistics.fmean(reading_times_s), 3),
        "messages_per_client_s": {
            kind: round(count / elapsed_s / len(clients), 3) for kind, count in counts.items()
        },
    }
    print(format_figures(figures))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--client-count", type=int, default=1, help="all in this process")
    parser.add_argument("--rate", type=float, default=400, help="questions a second, in total")
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--lookups", action="store_true", help="send typed lookups, and no text")
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    uvloop.run(measure_clients(parser.parse_args()))


if __name__ == "__main__":
    main()
