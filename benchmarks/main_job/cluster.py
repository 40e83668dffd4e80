"""A local cluster that is controlled only through the `fedanswer` command."""

import os
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

COMMAND = (sys.executable, "-P", "-m", "fedanswer")


class Node(msgspec.Struct):
    """An entry of `fedanswer cluster status --json`."""

    name: str
    role: str
    pids: list[int]
    data_directory: str
    addresses: list[str] = []


def list_processes(nodes: Iterable[Node]) -> Iterator[tuple[Node, psutil.Process]]:
    """A silo's descendants work for it. A platform's are the enclaves of a replica."""
    child_pids = defaultdict(list)
    for process in psutil.process_iter(["ppid"]):
        child_pids[process.info["ppid"]].append(process.pid)
    for node in nodes:
        pids = list(node.pids)
        while pids:
            pid = pids.pop()
            pids += child_pids[pid] if node.role == "silo" else []
            with suppress(psutil.NoSuchProcess):
                yield node, psutil.Process(pid)


def read_cpu_times(nodes: Iterable[Node]) -> Counter[str]:
    """Return each node's CPU seconds since it started, with those of a silo's ended children."""
    cpu_s: Counter[str] = Counter()
    for node, process in list_processes(nodes):
        with suppress(psutil.NoSuchProcess):
            cpu_s[node.name] += sum(process.cpu_times()[: 4 if node.role == "silo" else 2])
    return cpu_s


def set_affinity(nodes: Iterable[Node], cpus: Collection[int]) -> None:
    for _, process in list_processes(nodes):
        for thread in process.threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, cpus)


class Status(msgspec.Struct):
    ready: bool
    nodes: list[Node]


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, verb: str, *arguments: object, cpus: Collection[int] = ()) -> str:
        """Return the output of `fedanswer cluster VERB`. A node that it starts inherits `cpus`."""
        command = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        command += [*COMMAND, "cluster", verb, str(self.directory)]
        return subprocess.check_output([*command, *map(str, arguments)], text=True)

    def get_status(self) -> Status:
        return msgspec.json.decode(self.run_command("status", "--json"), type=Status)

    def get_nodes(self) -> dict[str, Node]:
        return {node.name: node for node in self.get_status().nodes}

    def restart_node(self, name: str, cpus: Collection[int] = ()) -> None:
        self.run_command("stop", name)
        self.run_command("start", name, cpus=cpus)

    def count_batches(self, silo: str) -> Counter[tuple[str, float]]:
        """Return how many of the silo's batches took at most each bound, by stage and bound."""
        command = [*COMMAND, "silo", "metrics", "--config", str(self.get_silo_config_path(silo))]
        families = text_string_to_metric_families(subprocess.check_output(command, text=True))
        return Counter(
            {
                (sample.labels["stage"], float(sample.labels["le"])): sample.value
                for family in families
                for sample in family.samples
                if sample.name == "fedanswer_silo_batch_stage_seconds_bucket"
            }
        )

    def get_profile_path(self, silo: str) -> Path:
        return self.directory / "members" / silo / "profile.toml"

    def get_silo_config_path(self, silo: str) -> Path:
        return self.directory / "members" / silo / "silo.toml"
