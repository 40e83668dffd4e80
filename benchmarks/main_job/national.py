"""The national load against a local cluster, with every answer checked (docs/testing.md).

The last line holds the key figures. The exit code is 1 after a broken promise.
"""

import argparse
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from benchmarks.main_job.faults import delay_links
from benchmarks.main_job.machine import Machine
from benchmarks.main_job.national_run import add_run_options, print_figures, run_machine
from benchmarks.main_job.preparation import (
    add_cluster_options,
    check_cluster_options,
    open_cluster,
    prepare_cluster,
    start_cluster,
)
from benchmarks.main_job.time_breakdown import print_breakdowns
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import read_history
from fedanswer.workload.national import create_national_consortium


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = add_cluster_options(parser).add_argument
    add("--silo-count", type=int, default=400, help="the largest so many of the 2,700 members")
    add("--size-divisor", type=float, default=2000, help="of each silo's nominal size")
    add_run_options(parser)
    options = parser.parse_args()
    check_cluster_options(parser, options)
    return options


def create_consortium(options: argparse.Namespace) -> Consortium:
    text_file = options.text_file.resolve(True)
    return create_national_consortium(
        options.seed, options.silo_count, text_file, options.size_divisor
    )


def main() -> None:
    options = parse_options()
    with ExitStack() as stack:
        cluster = stack.enter_context(open_cluster(options))
        consortium = prepare_cluster(cluster, options, create_consortium)
        if not consortium.is_national:
            sys.exit(f"{cluster.directory} holds the corpora of benchmarks.main_job.run")
        if options.prepare_only:
            return
        if round_trip_s := options.round_trip_ms / 1000:
            stack.enter_context(delay_links(cluster, consortium.silo_names, round_trip_s, 0))
        start_cluster(cluster, 0)
        parent = options.history_directory or stack.enter_context(tempfile.TemporaryDirectory())
        history_directory = Path(parent, str(options.stream_seed))
        machine = Machine(cluster.directory)
        arguments = consortium.silo_names, options, history_directory
        print_breakdowns({"localhost": run_machine(machine, consortium, *arguments)})
        is_kept = print_figures(read_history(history_directory), consortium, options)
        sys.exit(0 if is_kept else 1)


if __name__ == "__main__":
    main()
