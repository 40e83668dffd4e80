"""Creates a cluster that holds the generated corpora, and starts it again for each run."""

import argparse
import os
import secrets
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from benchmarks.main_job.cluster import Cluster, Node, read_cpu_times, set_affinity
from benchmarks.main_job.faults import override_silo_config
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.national import compute_nominal_sizes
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
    wide_holder_share: float = 0


def add_cluster_options(parser: argparse.ArgumentParser) -> argparse._ArgumentGroup:
    """Add the options of every load on a local cluster. Return the group for a new cluster."""
    add = parser.add_argument
    add("--directory", type=Path, help="keep the cluster here, or reuse the one that is here")
    add("--prepare-only", action="store_true", help="import the corpora, and send no load")
    add("--keep-running", action="store_true", help="leave the nodes of --directory running")
    add("--stream-seed", type=int, default=secrets.randbits(32), help="of the new questions")
    add("--round-trip-ms", type=float, default=0, help="added to every silo's links")
    add("--history-directory", type=Path, help="keep the history here")
    add = (group := parser.add_argument_group("a new cluster")).add_argument
    add("--text-file", type=Path, help="real narratives, as CSV")
    add("--population", type=int, help="of the policy; by default, one person a document")
    add("--replica-count", type=int, default=3, help="enclave replicas")
    add("--aggregator-count", type=int, help="per replica; by default, the release's choice")
    add("--seed", type=int, default=0, help="of the corpora and the hot questions")
    add("--import-process-count", type=int, help="fill one silo at a time, with this many workers")
    return group


def check_cluster_options(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if not options.directory and (options.prepare_only or options.keep_running):
        parser.error("--prepare-only and --keep-running need --directory")
    is_prepared = options.directory and (options.directory / MANIFEST_NAME).exists()
    if not is_prepared and not (options.text_file and options.text_file.is_file()):
        parser.error("a new cluster needs an existing --text-file")


@contextmanager
def open_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    """Yield the cluster of `--directory` or a temporary one, and stop it afterwards."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Nodes outlive their parent.
    with ExitStack() as stack:
        directory = options.directory or stack.enter_context(tempfile.TemporaryDirectory())
        cluster = Cluster(Path(directory).resolve())
        if not options.keep_running:
            stack.callback(cluster.run_command, "down")
        yield cluster


def write_manifest(directory: Path, consortium: Consortium) -> None:
    manifest = Manifest(
        consortium.seed,
        str(consortium.text_file),
        consortium.document_counts,
        consortium.wide_holder_share,
    )
    (directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(manifest))


def read_manifest(directory: Path) -> Consortium:
    manifest = msgspec.json.decode((directory / MANIFEST_NAME).read_bytes(), type=Manifest)
    counts, text_file = manifest.document_counts, directory / manifest.text_file
    return Consortium(manifest.seed, len(counts), text_file, counts, manifest.wide_holder_share)


def prepare_cluster(
    cluster: Cluster,
    options: argparse.Namespace,
    create_consortium: Callable[[argparse.Namespace], Consortium],
) -> Consortium:
    """Return the consortium that `cluster` holds, after creating and filling it if it is new."""
    if not (cluster.directory / MANIFEST_NAME).exists():
        create_cluster(cluster, consortium := create_consortium(options), options)
        write_manifest(cluster.directory, consortium)
    return read_manifest(cluster.directory)


def create_cluster(cluster: Cluster, consortium: Consortium, options: argparse.Namespace) -> None:
    document_count = sum(consortium.document_counts)
    arguments = ["--replicas", options.replica_count]
    arguments += ["--aggregators", options.aggregator_count] if options.aggregator_count else []
    usage = cluster.run_command("up", "--help")
    arguments += ["--sar", "excerpt"] if "--sar" in usage else []
    if "--population" in usage:
        arguments += ["--population", options.population or document_count]
    if "--document-count" in usage:
        sizes = compute_nominal_sizes(consortium.silo_count) if consortium.is_national else None
        pairs = zip(consortium.silo_names, sizes or consortium.document_counts, strict=True)
        arguments += [f"--document-count={name}={size}" for name, size in pairs]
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
        sizes = dict(zip(paths, consortium.document_counts, strict=True))
        largest_first = sorted(paths, key=sizes.get, reverse=True)
        populate_silos(consortium, largest_first, max(consortium.document_counts), process_count)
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
