"""Measure the CPU time of links that carry no batch: at rest, and when silos or a replica return.

The enclaves and a few silos are real. The other members only keep their links and leases.
"""

import argparse
import signal
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from statistics import mean

from benchmarks.main_job.cluster import list_processes
from benchmarks.main_job.machine import Machine
from benchmarks.national import genesis
from benchmarks.national.replay import ReplayMachine
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.planning import plan_topology
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.silo.membership import join_service

RESTARTED_SHARE = 0.25
SETTLE_S = 3


def read_cpu_times(machine: Machine) -> dict[tuple[str, int], float]:
    times_s = {}
    for node, process in list_processes(machine.list_running_nodes()):
        role = node.role
        if role == "replica":
            role = "store" if process.pid == node.pids[0] else "aggregator"
        times_s[role, process.pid] = sum(process.cpu_times()[:2])
    return times_s


def measure_phase(name: str, machine: Machine, run_phase: Callable[[], object]) -> None:
    """Print the mean CPU time of each role's processes, and apart that of the new ones."""
    initial_s, started_at_s = read_cpu_times(machine), time.monotonic()
    run_phase()
    duration_s, times_s = time.monotonic() - started_at_s, defaultdict(list)
    for key, cpu_s in read_cpu_times(machine).items():
        times_s[key[0] if key in initial_s else f"new_{key[0]}"].append(
            cpu_s - initial_s.get(key, 0)
        )
    times_s.pop("platform", None)
    figures = (f"{role}_cpu_ms={1000 * mean(each):.0f}" for role, each in sorted(times_s.items()))
    print(name, f"duration_s={duration_s:.1f}", *figures, flush=True)


def measure_links(machine: Machine, replay: ReplayMachine, options: argparse.Namespace) -> None:
    topology, layout = machine.topology, machine.layout
    real_names = topology.silo_names[: options.real_silo_count]
    replayed_names = topology.silo_names[options.real_silo_count :]
    restarted_names = replayed_names[: int(RESTARTED_SHARE * len(replayed_names))]
    policies = PolicyChain.read(layout.policy_file)
    for name in real_names:
        path = layout.get_config_file(machine.nodes[name])
        join_service(path, policies, topology.coordinator_urls)

    def start_silos(names: list[str]) -> None:
        machine.start_nodes(real_names)
        replay.start_nodes(names)
        list(replay.wait_for_silos(names))
        genesis.wait_for_enclaves(topology)
        time.sleep(SETTLE_S)

    def restart_silos() -> None:
        machine.stop_nodes(real_names, is_crash=True)
        replay.stop_nodes(restarted_names)
        start_silos(restarted_names)

    def restart_replica() -> None:
        machine.stop_nodes(["replica-0"], is_crash=True)
        time.sleep(SETTLE_S)
        machine.start_nodes(["replica-0"])
        genesis.wait_for_enclaves(topology)
        time.sleep(SETTLE_S)

    start_silos(replayed_names)
    replay.send_action("freeze")
    measure_phase("rest", machine, lambda: time.sleep(options.duration_s))
    measure_phase("replica_restart", machine, restart_replica)
    measure_phase("silo_restart", machine, restart_silos)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--silo-count", type=int, default=2700)
    add("--real-silo-count", type=int, default=2)
    add("--aggregator-replica-count", type=int, default=8, help="beside three with a store")
    add("--aggregator-count", type=int, default=5, help="per replica")
    add("--replay-process-count", type=int, default=24, help="that divide the other silos")
    add("--duration-s", type=float, default=45, help="at rest")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Nodes outlive their parent.
    settings = ClusterSettings(
        gateway=False,
        aggregator_replica_count=options.aggregator_replica_count,
        aggregator_count=options.aggregator_count,
    )
    names = [f"bank-{index:04}" for index in range(options.silo_count)]
    with tempfile.TemporaryDirectory() as name, LocalCluster(directory := Path(name)):
        with plan_topology(settings, names, None) as topology:
            genesis.provision_directory(directory, topology)
            machine = Machine(directory)
            machine.start_nodes([name for name in machine.nodes if not name.startswith("bank-")])
            genesis.complete_genesis(machine.layout, topology)
        with closing(ReplayMachine(directory, None, options.replay_process_count)) as replay:
            measure_links(machine, replay, options)


if __name__ == "__main__":
    main()
