"""Pauses, restarts and slow machines. Each loop runs in a thread until `stop` is set."""

import itertools
import time
import tomllib
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from threading import Event

import psutil
import tomli_w

from benchmarks.main_job.cluster import Cluster, Node, list_processes, read_cpu_times
from benchmarks.shaped_link import open_shaped_link
from fedanswer.workload.clocks import read_clock
from fedanswer.workload.history import Outage

PAUSE_S = 2
PAUSE_INTERVAL_S = 8
RESTART_INTERVAL_S = 10
THROTTLE_PERIOD_S = 0.1  # As in a control group's `cpu.max`.
THROTTLE_POLL_INTERVAL_S = 0.001
LINK_MBIT_S = 10_000
SILOS_PER_PROXY = 10


@contextmanager
def suspend_processes(processes: Sequence[psutil.Process]) -> Iterator[None]:
    try:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
        yield
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()


def pause_silo(silo: Node, stop: Event, outages: list[Outage]) -> None:
    while not stop.wait(PAUSE_INTERVAL_S):
        with suspend_processes([process for _, process in list_processes([silo])]):
            started_at = read_clock()
            time.sleep(PAUSE_S)
            outages.append(Outage(silo.name, started_at, read_clock()))


def restart_replicas(
    cluster: Cluster, nodes: dict[str, Node], stop: Event, cpu_s: Counter[str]
) -> None:
    """Restart each replica in turn, keep `nodes` current, and add the lost time to `cpu_s`."""
    for name in itertools.cycle([node.name for node in nodes.values() if node.role == "replica"]):
        if stop.wait(RESTART_INTERVAL_S):
            return
        cpu_s.update(read_cpu_times([nodes[name]]))
        cluster.restart_node(name)
        nodes[name] = cluster.get_nodes()[name]


def throttle_node(node: Node, stop: Event, core_count: float) -> None:
    """Hold `node` to `core_count` on average: past its quota, it stops until the next period."""
    processes = [process for _, process in list_processes([node])]
    cpu_s_by_pid = {}

    def read_cpu_s() -> float:
        for process in processes:
            with suppress(OSError):  # Linux derives the ID of a process's CPU clock from its PID.
                cpu_s_by_pid[process.pid] = time.clock_gettime(~process.pid << 3 | 2)
        return sum(cpu_s_by_pid.values())

    quota_s, initial_cpu_s = core_count * THROTTLE_PERIOD_S, read_cpu_s()
    while not stop.is_set():
        started_at = time.monotonic()
        while (used_s := read_cpu_s() - initial_cpu_s) < quota_s:
            if time.monotonic() > started_at + THROTTLE_PERIOD_S:
                break
            time.sleep(THROTTLE_POLL_INTERVAL_S)
        else:
            with suspend_processes(processes):
                used_s = read_cpu_s() - initial_cpu_s
                stop.wait(started_at + used_s / core_count - time.monotonic())
        initial_cpu_s += used_s  # A new reading would omit what the node used since it resumed.


@contextmanager
def override_silo_config(cluster: Cluster, silo: str, **values: object) -> Iterator[None]:
    """The silo uses `values` if it starts while the body runs."""
    path = cluster.get_silo_config_path(silo)
    original = path.read_text()
    try:
        path.write_text(tomli_w.dumps(tomllib.loads(original) | values))
        yield
    finally:
        path.write_text(original)


@contextmanager
def delay_links(
    cluster: Cluster, silos: Sequence[str], round_trip_s: float, jitter_s: float
) -> Iterator[None]:
    """Stop the cluster. If the body starts it, the round trips of `silos` take so much longer."""
    addresses = {address for node in cluster.get_nodes().values() for address in node.addresses}
    cluster.run_command("down")
    with ExitStack() as stack:
        for start in range(0, len(silos), SILOS_PER_PROXY):
            proxy = open_shaped_link(addresses, LINK_MBIT_S, round_trip_s, jitter_s)
            url = stack.enter_context(proxy).url
            for silo in silos[start : start + SILOS_PER_PROXY]:
                stack.enter_context(override_silo_config(cluster, silo, https_proxy=url))
        stack.callback(cluster.run_command, "down")
        yield
