"""`fedanswer cluster`: run a whole consortium on this machine."""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Option

from fedanswer.cli.application import create_app
from fedanswer.cli.document_counts import DocumentCountsOption, parse_document_counts
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.cluster.status import NodeStatus
from fedanswer.common.protocol.document import Disclosure
from fedanswer.operator.archive.locations import normalize_locations

app = create_app("Run a whole consortium on this machine, every node in its own process.")

Directory = Annotated[Path, Argument(metavar="DIR", help="Holds the cluster's keys and data.")]
NodeName = Annotated[str, Argument(help="A name from `fedanswer cluster status`.")]


@app.command("up")
def start_cluster(
    directory: Directory,
    corpus: Annotated[
        Path | None, Option(help="One silo per file or subdirectory. Default: generated data.")
    ] = None,
    replicas: Annotated[int | None, Option(help="Replicas with a store. Default: 3.")] = None,
    spare_replicas: Annotated[int | None, Option(help="For `replica replace`. Default: 0.")] = None,
    aggregator_replicas: Annotated[
        int | None, Option(help="Further replicas, without a store. Default: 0.")
    ] = None,
    quorum: Annotated[int | None, Option(help="Silos per answer. Default: two thirds.")] = None,
    daily_limit: Annotated[int | None, Option(help="Passages per investigator and silo.")] = None,
    sar: Annotated[
        Disclosure | None, Option(help="Default: exclude. match_only applies to all types.")
    ] = None,
    aggregators: Annotated[
        int | None, Option(help="Per replica. Default: in all, one for 100 silos.")
    ] = None,
    coordinators: Annotated[int | None, Option(help="Default: 2.")] = None,
    quote_latency_ms: Annotated[float | None, Option(help="Delay of each quote.")] = None,
    evidence_lifetime_s: Annotated[float | None, Option(help="Default: 3 hours.")] = None,
    population: Annotated[
        int | None, Option(help="People in all silos. Default: from the corpus.")
    ] = None,
    document_counts: DocumentCountsOption = None,
    word_vectors: Annotated[bool | None, Option(help="Match related words. Default: yes.")] = None,
    word_vector_directory: Annotated[Path | None, Option(help="Default: download them.")] = None,
    gateway: Annotated[bool | None, Option(help="Run the web console. Default: yes.")] = None,
    standby: Annotated[bool, Option("--standby", help="Add SILO-standby to each silo.")] = False,
    archives: Annotated[
        list[str] | None, Option("--archive", help="A directory or an S3 URL. Give two or none.")
    ] = None,
    archive_after_s: Annotated[
        float | None, Option(help="An answer's age. Default: 1 day.")
    ] = None,
    image: Annotated[Path | None, Option(help="Default: build the installed code.")] = None,
) -> None:
    """Create the cluster, or reopen it with all its data and its settings."""
    cluster = LocalCluster(directory, partial(print, file=sys.stderr))
    options = {
        "replica_count": replicas,
        "spare_replica_count": spare_replicas,
        "aggregator_replica_count": aggregator_replicas,
        "aggregator_count": aggregators,
        "coordinator_count": coordinators,
        "quorum": quorum,
        "daily_limit": daily_limit,
        "sar": sar,
        "quote_latency_ms": quote_latency_ms,
        "evidence_lifetime_s": evidence_lifetime_s,
        "population": population,
        "document_counts": parse_document_counts(document_counts) or None,
        "word_vectors": word_vectors,
        "word_vector_directory": word_vector_directory and str(word_vector_directory.resolve()),
        "gateway": gateway,
        "standby": standby or None,
        "archives": archives and normalize_locations(archives),
        "archive_after_s": archive_after_s,
    }
    changes = {name: value for name, value in options.items() if value is not None}
    settings = cluster.topology.settings if cluster.exists else ClusterSettings()
    if not cluster.exists and sar is None:
        print(
            "SARs are stored but not searched, so they never match. To search and quote them, "
            "repeat this command with --sar excerpt.",
            file=sys.stderr,
        )
    cluster.up(corpus, msgspec.structs.replace(settings, **changes), image, changes)

    nodes = cluster.get_status().nodes
    unready_nodes = [node for node in nodes if node.state != "ready"]
    print(f"{len(nodes) - len(unready_nodes)} of {len(nodes)} nodes are ready.")
    _print_nodes(unready_nodes)
    print(f"Profile: {cluster.get_profile_path(cluster.silo_names[0])}")
    if cluster.topology.gateway_address:
        print(f"Console: {cluster.get_console_url()}")


@app.command("status")
def print_status(
    directory: Directory, is_json: Annotated[bool, Option("--json", help="Print JSON.")] = False
) -> None:
    """Show each node's state, and what it waits for."""
    status = LocalCluster(directory).get_status()
    if is_json:
        print(msgspec.json.encode(status).decode())
    else:
        _print_nodes(status.nodes)


@app.command("start")
def start_node(directory: Directory, node: NodeName) -> None:
    """Start one node. Returns when it serves, or waits for stopped peers or an import."""
    cluster = LocalCluster(directory)
    cluster.start_node(node)
    _print_nodes([cluster.get_node(node)])


@app.command("stop")
def stop_node(directory: Directory, node: NodeName) -> None:
    """Stop one node gracefully."""
    LocalCluster(directory).stop_node(node)


@app.command("down")
def stop_cluster(directory: Directory) -> None:
    """Stop every node. The data stays in DIR."""
    LocalCluster(directory).down()


def _print_nodes(nodes: list[NodeStatus]) -> None:
    name_width = max((len(node.name) for node in nodes), default=0)
    for node in nodes:
        detail = f"waits for {node.waiting_for}" if node.waiting_for else " ".join(node.addresses)
        pids = f"pids={','.join(map(str, node.pids))}" if node.pids else ""
        columns = f"{node.name:<{name_width}}  {node.role:<11}  {node.state:<10}  {pids:<20}"
        print(f"{columns}  {detail}".rstrip())
