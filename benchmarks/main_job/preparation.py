"""Creates a cluster that holds the generated corpora, and starts it again for each run."""

import argparse
import os
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import msgspec

from benchmarks.main_job.cluster import Cluster, Node, read_cpu_times, set_affinity
from benchmarks.main_job.faults import override_silo_config
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.population import populate_silos

MANIFEST_NAME = "benchmark.json"  # Written once every corpus is imported.
MAX_IDLE_CORES = 0.2
IDLE_POLL_INTERVAL_S = 2
IDLE_TIMEOUT_S = 600
WORKERS_PER_GENERATOR = 5


class Manifest(msgspec.Struct):
    seed: int
    text_file: str
    document_counts: tuple[int, ...]


def prepare_cluster(cluster: Cluster, options: argparse.Namespace) -> Consortium:
    """Return the consortium that `cluster` holds, after creating and filling it if it is new."""
    manifest_path = cluster.directory / MANIFEST_NAME
    if not manifest_path.exists():
        consortium = Consortium(options.seed, options.silo_count, options.text_file.resolve(True))
        consortium = consortium.add_parties(options.document_count)
        if counts := tuple(options.silo_sizes):
            consortium = replace(consortium, silo_count=len(counts), document_counts=counts)
        create_cluster(cluster, consortium, options)
        manifest = Manifest(consortium.seed, str(consortium.text_file), consortium.document_counts)
        manifest_path.write_bytes(msgspec.json.encode(manifest))
    manifest = msgspec.json.decode(manifest_path.read_bytes(), type=Manifest)
    counts = manifest.document_counts
    return Consortium(manifest.seed, len(counts), Path(manifest.text_file), counts)


def create_cluster(cluster: Cluster, consortium: Consortium, options: argparse.Namespace) -> None:
    document_count = sum(consortium.document_counts)
    arguments = ["--replicas", options.replica_count, "--aggregators", options.aggregator_count]
    usage = cluster.run_command("up", "--help")
    arguments += ["--sar", "excerpt"] if "--sar" in usage else []
    if "--population" in usage:
        arguments += ["--population", options.population or document_count]
    with tempfile.TemporaryDirectory() as corpus_directory:
        for name in consortium.silo_names:
            Path(corpus_directory, f"{name}.jsonl").touch()
        cluster.run_command("up", "--no-gateway", "--corpus", corpus_directory, *arguments)
    started_at = time.monotonic()
    import_corpora(cluster, consortium, options.import_process_count)
    elapsed_s = time.monotonic() - started_at
    print(f"Imported {document_count} documents in {elapsed_s:.0f} s.", file=sys.stderr)
    wait_until_idle([node for node in cluster.get_status().nodes if node.role == "silo"])


def import_corpora(cluster: Cluster, consortium: Consortium, worker_count: int | None) -> None:
    """Fill all silos at once, or, given `worker_count`, each in turn with that many workers."""
    paths = list(map(cluster.get_silo_config_path, consortium.silo_names))
    if not worker_count:
        process_count = min(len(os.sched_getaffinity(0)), 2 * len(paths))
        populate_silos(consortium, paths[::-1], max(consortium.document_counts), process_count)
        return
    generator_count = -(-worker_count // WORKERS_PER_GENERATOR)
    for index, name in enumerate(consortium.silo_names):
        with override_silo_config(cluster, name, import_process_count=worker_count):
            cluster.restart_node(name)
        document_count = consortium.document_counts[index]
        populate_silos(consortium, [paths[index]], document_count, generator_count)


def wait_until_idle(silos: list[Node]) -> None:
    """Let the merges that follow an import end, so that no run pays for them."""
    for _ in range(IDLE_TIMEOUT_S // IDLE_POLL_INTERVAL_S):
        initial_cpu_s = read_cpu_times(silos)
        time.sleep(IDLE_POLL_INTERVAL_S)
        used_s = max((read_cpu_times(silos) - initial_cpu_s).values(), default=0)
        if used_s < MAX_IDLE_CORES * IDLE_POLL_INTERVAL_S:
            return
    print(f"A silo is still busy after {IDLE_TIMEOUT_S=}.", file=sys.stderr)


def start_cluster(cluster: Cluster, cores_per_silo: int) -> dict[str, Node]:
    """Return the running nodes. Those that are no silo share the other CPUs with this process."""
    status = cluster.get_status()
    if not status.ready or not all(node.pids for node in status.nodes):
        cluster.run_command("up")
        status = cluster.get_status()
    if not cores_per_silo:
        return {node.name: node for node in status.nodes}
    cpus = sorted(os.sched_getaffinity(0))
    for silo in (node for node in status.nodes if node.role == "silo"):
        cpus, silo_cpus = cpus[:-cores_per_silo], set(cpus[-cores_per_silo:])
        if not cpus:
            sys.exit(f"{cores_per_silo=} leaves no CPU for the other nodes and the clients")
        if os.sched_getaffinity(silo.pids[0]) != silo_cpus:
            cluster.restart_node(silo.name, silo_cpus)  # A silo counts its CPUs when it starts.
    set_affinity((node for node in status.nodes if node.role != "silo"), cpus)
    os.sched_setaffinity(0, cpus)
    return cluster.get_nodes()
