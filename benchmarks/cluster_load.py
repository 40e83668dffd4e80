"""Open-loop fraud questions against a whole consortium on this machine.

The last line holds the figures. The exit code is 1 after a wrong answer or a broken promise.
"""

import argparse
import os
import sys
from dataclasses import replace

from benchmarks.generated_cluster import (
    create_load,
    create_parser,
    get_contract,
    handle_termination,
    report_progress,
    start_generated_cluster,
)
from fedanswer.cluster.local import LocalCluster
from fedanswer.workload.history import read_history
from fedanswer.workload.load import run_load
from fedanswer.workload.promises import check_history
from fedanswer.workload.report import format_figures, summarize_history


def get_process_roles(cluster: LocalCluster) -> dict[int, str]:
    """Return the role of every process. A replica's first process is its store."""
    return {
        process_id: node.role if node.role != "replica" else "aggregator" if index else "store"
        for node in cluster.get_status().nodes
        for index, process_id in enumerate(node.pids)
    }


def run_benchmark(options: argparse.Namespace) -> bool:
    """Print the figures, and return whether every answer was right and every promise held."""
    with start_generated_cluster(options) as cluster:
        load = create_load(cluster, options, options.duration_s)
        load = replace(load, is_skewed=not options.unique)
        warm_up = replace(load, duration_s=options.warmup_s, stream_seed=1, silo_config_paths=())
        with run_load(warm_up, cluster.directory / "warm-up"):
            report_progress(f"Warming up for {options.warmup_s:g} s.")
        with run_load(load, cluster.directory / "history", get_process_roles(cluster)):
            report_progress(f"Measuring for {options.duration_s:g} s.")
        history = read_history(cluster.directory / "history")
        verdicts = check_history(history, get_contract(cluster))
    violations = [violation for verdict in verdicts.values() for violation in verdict.violations]
    for violation in violations[:10]:
        report_progress(violation)
    conditions = {
        "silo_count": options.silo_count,
        "documents_per_silo": options.document_count,
        "cpu_count": len(os.sched_getaffinity(0)),
        "offered_rate": options.rate,
        "violation_count": len(violations),
    }
    report = summarize_history(history)
    print(format_figures(conditions), report.format_line())
    return not (violations or report.wrong_answers)


def main() -> None:
    handle_termination()
    parser = create_parser(__doc__)
    parser.add_argument("--duration-s", type=float, default=30, help="of the measurement")
    parser.add_argument("--warmup-s", type=float, default=5, help="before the measurement")
    parser.add_argument("--unique", action="store_true", help="never repeat a question")
    sys.exit(0 if run_benchmark(parser.parse_args()) else 1)


if __name__ == "__main__":
    main()
