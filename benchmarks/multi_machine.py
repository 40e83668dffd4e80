"""Run a generated consortium on separate machines (docs/performance.md has the procedure).

`provision` writes one directory with every party's keys, which suits only a benchmark. Copy it to
each machine, and there `start` that machine's nodes.
"""

import asyncio
import json
import signal
import time
from collections import Counter, defaultdict
from contextlib import closing
from itertools import chain
from pathlib import Path
from threading import Event, Timer
from typing import Annotated

from typer import Option

from benchmarks.main_job import faults
from benchmarks.main_job.cluster import Node as RunningNode
from fedanswer import Client
from fedanswer.cli.application import create_app
from fedanswer.cluster.fork_server import ForkServer
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.provisioning import create_storage_key, provision_cluster
from fedanswer.cluster.settings import ClusterSettings, Layout, Node, Topology
from fedanswer.common.config import write_json
from fedanswer.common.protocol.host import STAGE_BUCKETS_S
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.platform.builder import build_image
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import read_history, select_answers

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
            sar="excerpt",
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
    """Start nodes on this machine: each replica after its platform, and many silos by forking."""
    supervisor, nodes = find_nodes(directory, names)
    if len(silos := [node for node in nodes if node.role == "silo"]) > 1:
        with closing(ForkServer(Layout(directory.resolve()))) as fork_server:
            for node in silos:
                supervisor.start_node(node, fork_server)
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


@app.command("wait")
def wait_until_ready(directory: Path, timeout_s: float = 180) -> None:
    """Print the progress until every enclave is ready, and every aggregator has every silo."""
    topology = LocalCluster(directory).topology
    aggregators = list(chain.from_iterable(topology.aggregator_addresses))

    async def poll_enclaves() -> None:
        started_at_s, previous = time.monotonic(), ""
        while (elapsed_s := time.monotonic() - started_at_s) < timeout_s:
            addresses = aggregators + topology.store_addresses
            statuses = await asyncio.gather(*map(fetch_enclave_status, addresses))
            states = Counter(each.waiting_for.split(":")[0] or each.state for each in statuses)
            silo_count = min(
                sum(each.silo_metrics.get("silo_connected", {}).values())
                for each in statuses[: len(aggregators)]
            )
            if (line := f"silo_count={silo_count:g} {dict(states)}") != previous:
                print(f"{elapsed_s:.0f} s: {(previous := line)}", flush=True)
            if states.keys() == {"ready"} and silo_count == len(topology.silo_names):
                return
            await asyncio.sleep(1)
        raise TimeoutError(f"The cluster is not ready after {timeout_s=}")

    asyncio.run(poll_enclaves())


@app.command("stages")
def print_stages(directory: Path) -> None:
    """Print the running aggregators' batches since their boot, by stage and duration."""
    topology = LocalCluster(directory).topology
    counts = defaultdict[str, Counter[int]](Counter)
    for address in chain.from_iterable(topology.aggregator_addresses):
        for stage, buckets in asyncio.run(fetch_enclave_status(address)).stage_counts.items():
            counts[stage].update(dict(enumerate(buckets)))
    print("up_to_ms", *(f"{1000 * bound_s:g}" for bound_s in STAGE_BUCKETS_S), "inf")
    for stage, stage_counts in counts.items():
        print(stage, *stage_counts.values())


@app.command("examine")
def print_wrong_answers(directory: Path, history_directory: Path, count: int = 5) -> None:
    """Fetch up to `count` answers of each kind and defect, and print them as JSON Lines."""
    groups = defaultdict(list)
    for ask, summary in select_answers(read_history(history_directory)):
        if ask.expected_silos is not None:
            groups[f"{ask.kind}/{summary.defect or 'wrong_full_match'}"].append((ask, summary.id))
    for defect, asks in groups.items():
        for ask, answer_id in asks[:count]:
            with Client.from_profile(Layout(directory).get_profile_file(ask.member)) as client:
                answer = client.fetch(answer_id, investigator=ask.investigator)
            fields = {"defect": defect, "expected_silos": ask.expected_silos}
            print(json.dumps(fields | {"answer": json.loads(answer.to_json())}), flush=True)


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
