"""The nodes that run on this machine, controlled without a status request to the whole cluster.

A command for each of hundreds of silos would take minutes, so this uses the release's supervisor.
"""

import signal
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from benchmarks.main_job.cluster import Node
from fedanswer import FedanswerError, SiloAdmin

PLATFORM_START_TIMEOUT_S = 30
READY_TIMEOUT_S = 300
READY_POLL_INTERVAL_S = 0.25
STATUS_TIMEOUT_S = 5


class Machine:
    """Every method ignores the names of other machines' nodes. By default, all are local."""

    def __init__(self, directory: Path, local_names: Collection[str] | None = None) -> None:
        from fedanswer.cluster.local import LocalCluster
        from fedanswer.cluster.processes import Supervisor

        cluster = LocalCluster(directory)
        self.layout, self.topology = cluster.layout, cluster.topology
        self.supervisor = Supervisor(self.layout)
        self.nodes = {
            node.name: node
            for node in self.topology.list_nodes()
            if local_names is None or node.name in local_names
        }
        if unknown_names := sorted(set(local_names or ()) - self.nodes.keys()):
            raise ValueError(f"{directory} has no nodes {unknown_names}")
        self._fork_server = None

    def select_names(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if name in self.nodes]

    def list_running_nodes(self) -> list[Node]:
        """A replica without a store, which release 0.4.0 lacks, has the role `aggregator`."""
        return [
            Node(node.name, node.role if getattr(node, "has_store", 1) else "aggregator", pids, "")
            for node in self.nodes.values()
            if (pids := self.supervisor.get_pids(node))
        ]

    def find_aggregators(self, replica: str) -> dict[str, int]:
        """Return the process ID at each aggregator address of `replica`, or none if one is down."""
        addresses = self.topology.aggregator_addresses[int(replica.rpartition("-")[2])]
        pids = self.supervisor.get_pids(node := self.nodes[replica])
        is_complete = len(pids) == len(node.addresses)
        return dict(zip(addresses, pids[-len(addresses) :], strict=True)) if is_complete else {}

    @contextmanager
    def open_fork_server(self) -> Iterator[None]:
        """In this context, silos start by forking a process that loads their code only once."""
        from fedanswer.cluster.fork_server import ForkServer

        has_silos = any(node.role == "silo" for node in self.nodes.values())
        self._fork_server = ForkServer(self.layout) if has_silos else None
        try:
            yield
        finally:
            if self._fork_server:
                self._fork_server.close()
            self._fork_server = None

    def start_nodes(self, names: Iterable[str]) -> None:
        """Start each replica after its platform. Do not wait until the nodes serve."""
        for node in map(self.nodes.get, self.select_names(names)):
            if node.role == "replica" and self.supervisor.get_state(node.platform) == "stopped":
                socket_file = self.layout.get_socket_file(node.platform)
                socket_file.unlink(missing_ok=True)
                self.supervisor.start_node(node.platform)
                deadline_s = time.monotonic() + PLATFORM_START_TIMEOUT_S
                while not socket_file.exists():
                    if time.monotonic() > deadline_s:
                        raise TimeoutError(f"{node.platform.name} did not create {socket_file}")
                    time.sleep(0.05)
            if node.role != "platform":
                self.supervisor.start_node(node, self._fork_server)

    def signal_nodes(self, names: Iterable[str], signal_number: int) -> None:
        for name in self.select_names(names):
            self.supervisor.signal_node(self.nodes[name], signal_number)

    def stop_nodes(self, names: Collection[str], is_crash: bool = False) -> None:
        if is_crash:
            self.signal_nodes(names, signal.SIGKILL)
        self.supervisor.stop_nodes([self.nodes[name] for name in self.select_names(names)])

    def wait_for_silos(
        self, names: Iterable[str], states: Collection[str] = ("ready",)
    ) -> Iterator[str]:
        """Yield each silo of `names` when it first reports one of `states`."""
        admins = {
            name: SiloAdmin.from_config(self.layout.get_config_file(node), STATUS_TIMEOUT_S)
            for name in self.select_names(names)
            if (node := self.nodes[name]).role == "silo"
        }
        deadline_s = time.monotonic() + READY_TIMEOUT_S
        while admins:
            for name in list(admins):
                with suppress(FedanswerError, OSError):
                    if admins[name].get_status().state in states:
                        del admins[name]
                        yield name
            if admins and time.monotonic() > deadline_s:
                raise TimeoutError(f"silos={list(admins)} are not ready after {READY_TIMEOUT_S=}")
            time.sleep(READY_POLL_INTERVAL_S if admins else 0)
