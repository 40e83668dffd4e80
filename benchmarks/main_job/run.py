"""The consortium's load against a local cluster, with every answer checked (docs/testing.md).

The last line holds the key figures. The exit code is 1 after a broken promise.
"""

import argparse
import sys
from contextlib import ExitStack
from dataclasses import replace

from benchmarks.main_job.faults import delay_links
from benchmarks.main_job.measurement import create_load, measure_load, print_figures
from benchmarks.main_job.preparation import (
    add_cluster_options,
    check_cluster_options,
    open_cluster,
    prepare_cluster,
    start_cluster,
)
from benchmarks.main_job.screening import HEADERS
from fedanswer.workload.corpus import Consortium


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = add_cluster_options(parser).add_argument
    add("--silo-count", type=int, default=120, help="silos, which differ tenfold in size")
    add("--document-count", type=int, default=5000, help="the silos' mean")
    add("--silo-sizes", type=int, nargs="+", default=[], help="replaces the two options above")
    add = parser.add_argument_group("a run").add_argument
    add("--rate", type=float, default=400, help="queries per second")
    add("--duration-s", type=float, default=60, help="of the measurement")
    add("--warmup-s", type=float, default=5, help="before the measurement and its faults")
    add("--cold-clients", action="store_true", help="ask nothing early, and freeze no objects")
    add("--narrative-percent", type=float, default=5, help="of the questions")
    add("--hot-percent", type=float, default=25, help="of the questions; the others are new")
    add("--client-count", type=int, default=120, help="separate clients")
    add("--cores-per-silo", type=int, default=0, help="pin each silo to its own CPUs")
    add("--screen", choices=HEADERS, help="screen such a list after a third of --duration-s")
    add("--screen-row-count", type=int, default=10_000, help="of that list")
    add = parser.add_argument_group("faults").add_argument
    add("--faults", action="store_true", help="pause a silo and restart replicas, repeatedly")
    add("--throttle", nargs="+", default=[], metavar="NODE", help="hold each to --cpu-share")
    add("--cpu-share", type=float, default=0.2, help="of the node's CPU use in the warm-up")
    add("--jitter", nargs="+", default=[], metavar="SILO", help="give each link --jitter-ms")
    add("--jitter-ms", type=float, default=150, help="the largest extra round-trip time")
    options = parser.parse_args()
    check_cluster_options(parser, options)
    if options.jitter and options.round_trip_ms:
        parser.error("--jitter and --round-trip-ms exclude each other")
    return options


def create_consortium(options: argparse.Namespace) -> Consortium:
    consortium = Consortium(options.seed, options.silo_count, options.text_file.resolve(True))
    if counts := tuple(options.silo_sizes):
        return replace(consortium, silo_count=len(counts), document_counts=counts)
    return consortium.add_parties(options.document_count)


def main() -> None:
    options = parse_options()
    with ExitStack() as stack:
        cluster = stack.enter_context(open_cluster(options))
        consortium = prepare_cluster(cluster, options, create_consortium)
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
