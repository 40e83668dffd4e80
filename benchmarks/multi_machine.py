"""Run a generated consortium on separate machines (docs/performance.md has the procedure).

`provision` writes one directory with every party's keys, which suits only a benchmark. Copy it to
each machine, and there `start` that machine's nodes.
"""

import json
import signal
import time
from collections import defaultdict
from itertools import chain
from pathlib import Path
from threading import Event, Timer
from typing import Annotated

from typer import Option

from benchmarks.main_job import faults, stages
from benchmarks.main_job.cluster import Node as RunningNode
from benchmarks.main_job.machine import Machine
from benchmarks.national import genesis
from fedanswer import Client
from fedanswer.cli.application import create_app
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.provisioning import create_storage_key, provision_cluster
from fedanswer.cluster.settings import ClusterSettings, Layout, Topology
from fedanswer.common.config import write_json
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.platform.builder import build_image
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import read_history, select_answers

# The busiest of the skewed investigators sends 9% of all queries, and each costs up to 3 passages.
DAILY_LIMIT = 2_000_000

app = create_app(__doc__)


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
    machine = Machine(directory, names)
    with machine.open_fork_server():
        machine.start_nodes(names)


@app.command("create-key")
def complete_genesis(directory: Path) -> None:
    """Create the storage key: once, on any machine, while replicas and coordinators run."""
    cluster = LocalCluster(directory)
    create_storage_key(cluster.layout, cluster.topology)


@app.command("wait")
def wait_until_ready(directory: Path, timeout_s: float = 180) -> None:
    """Print the progress until every enclave is ready, and every aggregator has every silo."""
    genesis.wait_for_enclaves(LocalCluster(directory).topology, timeout_s)


@app.command("stages")
def print_stages(directory: Path) -> None:
    """Print the running aggregators' batches since their boot, by stage and duration."""
    addresses = LocalCluster(directory).topology.aggregator_addresses
    stages.print_stages(stages.read_aggregator_counts(chain.from_iterable(addresses)))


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
    Machine(directory, names).stop_nodes(names, is_crash=kill)


@app.command("pause")
def pause_repeatedly(
    directory: Path, name: str, count: int, pause_s: float = 2, period_s: float = 8
) -> None:
    """Suspend a node for `pause_s` of every `period_s`, `count` times."""
    machine = Machine(directory, [name])
    for _ in range(count):
        time.sleep(period_s - pause_s)
        machine.signal_nodes([name], signal.SIGSTOP)
        try:
            time.sleep(pause_s)
        finally:
            machine.signal_nodes([name], signal.SIGCONT)


@app.command("throttle")
def throttle_silo(process_id: int, core_count: float, duration_s: float) -> None:
    """Hold a silo's processes to `core_count` cores for `duration_s`."""
    stop = Event()
    Timer(duration_s, stop.set).start()
    faults.throttle_node(RunningNode("", "silo", [process_id], ""), stop, core_count)


if __name__ == "__main__":
    app()
