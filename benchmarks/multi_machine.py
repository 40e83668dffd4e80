"""Run a generated consortium on separate machines (docs/performance.md has the procedure).

`provision` writes one directory with every party's keys, which suits only a benchmark. Copy it to
each machine, and there `start` that machine's nodes.
"""

import signal
import time
from pathlib import Path
from threading import Event, Timer
from typing import Annotated

from typer import Option

from benchmarks.main_job import faults
from benchmarks.main_job.cluster import Node as RunningNode
from fedanswer.cli.application import create_app
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.provisioning import create_storage_key, provision_cluster
from fedanswer.cluster.settings import ClusterSettings, Layout, Node, Topology
from fedanswer.common.config import write_json
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.platform.builder import build_image
from fedanswer.workload.corpus import Consortium

PLATFORM_START_TIMEOUT_S = 30
# The busiest of the skewed investigators sends 9% of all queries, and each costs up to 3 passages.
DAILY_LIMIT = 2_000_000

app = create_app(__doc__)


def find_nodes(directory: Path, names: list[str]) -> tuple[Supervisor, list[Node]]:
    cluster = LocalCluster(directory)
    nodes = {node.name: node for node in cluster.topology.list_nodes()}
    return Supervisor(cluster.layout), [nodes[name] for name in names]


@app.command("provision")
def provision_directory(
    directory: Path,
    replica_host: Annotated[list[str], Option()],
    coordinator_host: Annotated[list[str], Option()],
    silo_count: int = 120,
    aggregator_count: Annotated[int, Option(help="Per replica.")] = 1,
    first_port: int = 7000,
    daily_limit: int = DAILY_LIMIT,
    population: Annotated[int | None, Option(help="About one person a document.")] = None,
    word_vector_directory: Annotated[str | None, Option(help="Default: the hub.")] = None,
) -> None:
    """Write the enclave image, keys, genesis policy and configurations."""
    layout = Layout(directory.resolve())
    layout.run_directory.mkdir(parents=True)
    aggregator_ports = range(first_port + 2, first_port + 2 + aggregator_count)
    topology = Topology(
        settings=ClusterSettings(
            daily_limit=daily_limit,
            gateway=False,
            population=population,
            word_vector_directory=word_vector_directory,
        ),
        word_vector_digest=HUB_DIGEST,
        silo_names=list(Consortium(0, silo_count).silo_names),
        coordinator_addresses=[f"{host}:{first_port}" for host in coordinator_host],
        store_addresses=[f"{host}:{first_port + 1}" for host in replica_host],
        aggregator_addresses=[
            [f"{host}:{port}" for port in aggregator_ports] for host in replica_host
        ],
    )
    write_json(layout.topology_file, topology)
    provision_cluster(layout, topology, build_image(layout.image_file))


@app.command("start")
def start_nodes(directory: Path, names: list[str]) -> None:
    """Start nodes on this machine, each replica after its platform."""
    supervisor, nodes = find_nodes(directory, names)
    for node in nodes:
        if node.role == "replica" and supervisor.get_state(node.platform) == "stopped":
            socket_file = Layout(directory).get_socket_file(node.platform)
            socket_file.unlink(missing_ok=True)
            supervisor.start_node(node.platform)
            deadline_s = time.monotonic() + PLATFORM_START_TIMEOUT_S
            while not socket_file.exists():
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"{node.platform.name} did not create {socket_file}")
                time.sleep(0.05)
        supervisor.start_node(node)


@app.command("create-key")
def complete_genesis(directory: Path) -> None:
    """Create the storage key: once, on any machine, while replicas and coordinators run."""
    cluster = LocalCluster(directory)
    create_storage_key(cluster.layout, cluster.topology)


@app.command("stop")
def stop_nodes(directory: Path, names: list[str], kill: bool = False) -> None:
    """Stop nodes on this machine, gracefully or with SIGKILL."""
    supervisor, nodes = find_nodes(directory, names)
    for node in nodes if kill else ():
        supervisor.signal_node(node, signal.SIGKILL)
    supervisor.stop_nodes(nodes)


@app.command("pause")
def pause_repeatedly(
    directory: Path, name: str, count: int, pause_s: float = 2, period_s: float = 8
) -> None:
    """Suspend a node for `pause_s` of every `period_s`, `count` times."""
    supervisor, (node,) = find_nodes(directory, [name])
    for _ in range(count):
        time.sleep(period_s - pause_s)
        supervisor.signal_node(node, signal.SIGSTOP)
        try:
            time.sleep(pause_s)
        finally:
            supervisor.signal_node(node, signal.SIGCONT)


@app.command("throttle")
def throttle_silo(process_id: int, core_count: float, duration_s: float) -> None:
    """Hold a silo's processes to `core_count` cores for `duration_s`."""
    stop = Event()
    Timer(duration_s, stop.set).start()
    faults.throttle_node(RunningNode("", "silo", [process_id], ""), stop, core_count)


if __name__ == "__main__":
    app()
