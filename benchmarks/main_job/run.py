"""The consortium's load against a local cluster, with every answer checked (docs/testing.md).

The last line holds the key figures. The exit code is 1 after a broken promise.
"""

import argparse
import secrets
import signal
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from benchmarks.main_job.cluster import Cluster
from benchmarks.main_job.faults import delay_links
from benchmarks.main_job.measurement import create_load, measure_load, print_figures
from benchmarks.main_job.preparation import MANIFEST_NAME, prepare_cluster, start_cluster
from benchmarks.main_job.screening import HEADERS


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--directory", type=Path, help="keep the cluster here, or reuse the one that is here")
    add("--prepare-only", action="store_true", help="import the corpora, and send no load")
    add("--keep-running", action="store_true", help="leave the nodes of --directory running")
    add = parser.add_argument_group("a new cluster").add_argument
    add("--text-file", type=Path, help="real narratives, as CSV")
    add("--silo-count", type=int, default=120, help="silos, which differ tenfold in size")
    add("--document-count", type=int, default=5000, help="the silos' mean")
    add("--silo-sizes", type=int, nargs="+", default=[], help="replaces the two options above")
    add("--population", type=int, help="of the policy; by default, one person a document")
    add("--replica-count", type=int, default=3, help="enclave replicas")
    add("--aggregator-count", type=int, default=1, help="per replica")
    add("--seed", type=int, default=0, help="of the corpora and the hot questions")
    add("--import-process-count", type=int, help="fill one silo at a time, with this many workers")
    add = parser.add_argument_group("a run").add_argument
    add("--rate", type=float, default=400, help="queries per second")
    add("--duration-s", type=float, default=60, help="of the measurement")
    add("--warmup-s", type=float, default=5, help="before the measurement and its faults")
    add("--narrative-percent", type=float, default=5, help="of the questions")
    add("--hot-percent", type=float, default=25, help="of the questions; the others are new")
    add("--client-count", type=int, default=120, help="separate clients")
    add("--stream-seed", type=int, default=secrets.randbits(32), help="of the new questions")
    add("--cores-per-silo", type=int, default=0, help="pin each silo to its own CPUs")
    add("--round-trip-ms", type=float, default=0, help="added to every silo's links")
    add("--history-directory", type=Path, help="keep the history here")
    add("--screen", choices=HEADERS, help="screen such a list after a third of --duration-s")
    add("--screen-row-count", type=int, default=10_000, help="of that list")
    add = parser.add_argument_group("faults").add_argument
    add("--faults", action="store_true", help="pause a silo and restart replicas, repeatedly")
    add("--throttle", nargs="+", default=[], metavar="NODE", help="hold each to --cpu-share")
    add("--cpu-share", type=float, default=0.2, help="of the node's CPU use in the warm-up")
    add("--jitter", nargs="+", default=[], metavar="SILO", help="give each link --jitter-ms")
    add("--jitter-ms", type=float, default=150, help="the largest extra round-trip time")
    options = parser.parse_args()
    if not options.directory and (options.prepare_only or options.keep_running):
        parser.error("--prepare-only and --keep-running need --directory")
    if options.jitter and options.round_trip_ms:
        parser.error("--jitter and --round-trip-ms exclude each other")
    is_prepared = options.directory and (options.directory / MANIFEST_NAME).exists()
    if not is_prepared and not (options.text_file and options.text_file.is_file()):
        parser.error("a new cluster needs an existing --text-file")
    return options


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Nodes outlive their parent.
    with ExitStack() as stack:
        directory = options.directory or stack.enter_context(tempfile.TemporaryDirectory())
        cluster = Cluster(Path(directory).resolve())
        if not options.keep_running:
            stack.callback(cluster.run_command, "down")
        consortium = prepare_cluster(cluster, options)
        if options.prepare_only:
            return
        if options.jitter:
            stack.enter_context(delay_links(cluster, options.jitter, 0, options.jitter_ms / 1000))
        elif round_trip_s := options.round_trip_ms / 1000:
            stack.enter_context(delay_links(cluster, consortium.silo_names, round_trip_s, 0))
        nodes = start_cluster(cluster, options.cores_per_silo)
        load = create_load(cluster, consortium, options)
        measurement = measure_load(cluster, nodes, load, options)
        sys.exit(0 if print_figures(measurement, consortium, nodes, options) else 1)


if __name__ == "__main__":
    main()
