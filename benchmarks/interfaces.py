"""Time each feature through the command line and the SDK, on a small and a ten times larger input.

Every result is checked. Times are wall-clock, and a command's includes starting Python.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.generated_cluster import handle_termination
from fedanswer import AsyncClient, AsyncSiloAdmin, SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.member.storage.workers import WORKER_IDLE_TIMEOUT_S
from fedanswer.workload.corpus import Consortium, write_documents
from fedanswer.workload.report import format_figures

# Sizes at scale 1.
SILO_COUNT = 12
IMPORTED_DOCUMENT_COUNT = 30_000
RETRACTED_ID_COUNT = 200_000

DOCUMENTS_PER_SILO = 1000
COMMAND_REPEAT_COUNT = 5
CALL_REPEAT_COUNT = 50
INVESTIGATOR = "alice"


def run_command(*arguments: object) -> str:
    command = [sys.executable, "-m", "fedanswer", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments=} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def check_equal(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{actual=} differs from {expected=}")


@contextmanager
def restrict_cpus(cpu_count: int) -> Iterator[None]:
    """Restrict this thread, and the threads and processes that it starts."""
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:cpu_count])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cpus)


class Benchmark:
    """The measurements of one scale, on a cluster in `directory`."""

    def __init__(self, directory: Path, scale: int, seed: int) -> None:
        self.directory, self.scale = directory, scale
        self.consortium = Consortium(seed, SILO_COUNT * scale)
        self.cluster = LocalCluster(directory / "cluster")
        self.silo, *self.unused_silos = self.consortium.silo_names
        self.profile_path = self.cluster.get_profile_path(self.silo)
        self.config_path = self.cluster.get_silo_config_path(self.silo)
        self.durations_s: dict[str, list[float]] = defaultdict(list)
        self.figures: dict[str, int] = {"scale": scale}

    @contextmanager
    def measure_duration(self, name: str) -> Iterator[None]:
        started_at_s = time.perf_counter()
        yield
        self.durations_s[name].append(time.perf_counter() - started_at_s)

    def measure_command(self, name: str, *arguments: object) -> str:
        with self.measure_duration(name):
            return run_command(*arguments)

    def measure_memory(self, name: str, silo: str) -> None:
        """Record the anonymous memory of the idle `silo` and its child processes."""
        time.sleep(WORKER_IDLE_TIMEOUT_S + 3)
        process = psutil.Process(self.cluster.get_node(silo).pids[0])
        usages = [each.memory_info() for each in (process, *process.children(recursive=True))]
        self.figures[name] = sum(usage.rss - usage.shared for usage in usages) // 10**6

    def measure_creation(self) -> None:
        corpus = self.directory / "corpus"
        corpus.mkdir()
        for index, name in enumerate(self.consortium.silo_names):
            documents = self.consortium.generate_documents(index, DOCUMENTS_PER_SILO)
            write_documents(corpus / f"{name}.jsonl", documents)
        options = "--corpus", corpus, "--sar", "excerpt"
        self.measure_command("up", "cluster", "up", self.cluster.directory, *options)
        self.measure_command("down", "cluster", "down", self.cluster.directory)
        self.measure_command("reopen", "cluster", "up", self.cluster.directory)

    def measure_commands(self) -> None:
        identity = ("--profile", self.profile_path, "--investigator", INVESTIGATOR, "--json")
        config = ("--config", self.config_path, "--json")
        for index in range(COMMAND_REPEAT_COUNT):
            output = self.measure_command("cli_ask", "ask", *identity, "gift card romance scam")
            answer = json.loads(output)
            check_equal(answer["contributed"], self.cluster.silo_names)
            check_equal(self.measure_command("cli_fetch", "fetch", *identity, answer["id"]), output)
            document_id = self.consortium.create_retractable_document(index).id
            output = self.measure_command("cli_retract", "silo", "retract", *config, document_id)
            check_equal(json.loads(output)["unknown_ids"], [])
            output = self.measure_command("cli_usage", "silo", "usage", *config)
            check_equal(json.loads(output), SiloAdmin.from_config(self.config_path).get_usage())
            arguments = ("cluster", "status", self.cluster.directory, "--json")
            check_equal(json.loads(self.measure_command("cli_status", *arguments))["ready"], True)

    async def measure_calls(self) -> None:
        async with (
            AsyncClient.from_profile(self.profile_path) as client,
            AsyncSiloAdmin.from_config(self.config_path) as admin,
        ):
            for index in range(CALL_REPEAT_COUNT):
                address = f"new.subject{index}@example.org"
                with self.measure_duration("import_until_cited"):
                    await admin.import_documents([{"id": address, "text": f"Sent by {address}."}])
                    with self.measure_duration("sdk_ask"):
                        answer = await client.ask(address, investigator=INVESTIGATOR)
                check_equal([citation.silo for citation in answer.citations], [self.silo])
                with self.measure_duration("sdk_fetch"):
                    check_equal(await client.fetch(answer.id, investigator=INVESTIGATOR), answer)
                with self.measure_duration("sdk_retract"):
                    await admin.retract_documents([address])
                answer = await client.ask(address, investigator=INVESTIGATOR)
                check_equal(len(answer.citations), 0)

    def measure_imports(self, cpu_counts: list[int]) -> None:
        """Record documents per second. Each import goes to a silo that has just started."""
        path, count = self.directory / "import.jsonl", IMPORTED_DOCUMENT_COUNT * self.scale
        documents = self.consortium.generate_documents(0, count)
        write_documents(path, (replace(each, id=f"new-{each.id}") for each in documents))
        for cpu_count in cpu_counts:
            for interface, import_file in (("cli", import_by_command), ("sdk", import_by_call)):
                silo, name = self.unused_silos.pop(), f"{interface}_import_rate_{cpu_count}"
                self.cluster.stop_node(silo)
                with restrict_cpus(cpu_count):
                    self.cluster.start_node(silo)
                    with self.measure_duration(name):
                        added_count = import_file(self.cluster.get_silo_config_path(silo), path)
                check_equal(added_count, count)
                self.figures[name] = round(count / self.durations_s.pop(name)[0])
        self.measure_memory("imported_silo_mb", silo)

    def measure_restart(self) -> None:
        count = RETRACTED_ID_COUNT * self.scale
        admin = SiloAdmin.from_config(self.config_path)
        with self.measure_duration("bulk_retract"):
            admin.retract_documents(f"CASE-2026-{index:08d}" for index in range(count))
        self.measure_memory("retracted_silo_mb", self.silo)
        self.cluster.stop_node(self.silo)
        self.measure_command("restart", "cluster", "start", self.cluster.directory, self.silo)
        counts = admin.import_documents([{"id": f"CASE-2026-{count - 1:08d}", "text": "Blocked."}])
        check_equal(counts.retracted_count, 1)
        self.measure_memory("restarted_silo_mb", self.silo)

    def format_report(self) -> str:
        """Return the figures, and each duration as MEDIAN/MAXIMUM in milliseconds."""
        durations = [
            f"{name}_ms={1000 * statistics.median(values):.0f}"
            + (f"/{1000 * max(values):.0f}" if len(values) > 1 else "")
            for name, values in self.durations_s.items()
        ]
        return " ".join([format_figures(self.figures), *durations])


def import_by_command(config_path: Path, path: Path) -> int:
    output = run_command("silo", "import", "--config", config_path, "--json", path)
    return json.loads(output)["added_count"]


def import_by_call(config_path: Path, path: Path) -> int:
    async def import_rows() -> int:
        async with AsyncSiloAdmin.from_config(config_path) as admin:
            return (await admin.import_documents(map(json.loads, rows))).added_count

    with path.open() as rows:
        return asyncio.run(import_rows())


def main() -> None:
    handle_termination()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scales", type=int, nargs="+", default=[1, 10], help="size multipliers")
    parser.add_argument("--cpu-counts", type=int, nargs="+", default=[1, 4], help="for imports")
    parser.add_argument("--seed", type=int, default=0, help="of the corpora")
    options = parser.parse_args()
    for scale in options.scales:
        with tempfile.TemporaryDirectory(prefix="fedanswer-") as directory:
            benchmark = Benchmark(Path(directory), scale, options.seed)
            with benchmark.cluster:
                benchmark.measure_creation()
                benchmark.measure_commands()
                asyncio.run(benchmark.measure_calls())
                benchmark.measure_memory("small_silo_mb", benchmark.silo)
                benchmark.measure_imports(options.cpu_counts)
                benchmark.measure_restart()
        print(benchmark.format_report(), flush=True)


if __name__ == "__main__":
    main()
