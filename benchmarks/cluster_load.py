"""The bytes that questions cost, and their latency over distant links.

One line holds each phase's figures. The exit code is 1 after a wrong answer or a broken promise.
"""

import argparse
import asyncio
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace

import psutil
from msgspec import structs

from benchmarks.generated_cluster import (
    create_load,
    create_parser,
    get_contract,
    handle_termination,
    report_progress,
    start_generated_cluster,
)
from benchmarks.shaped_link import open_shaped_link
from fedanswer.cluster.local import LocalCluster
from fedanswer.common.config import read_config, write_config
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.member.silo.config import SiloConfig
from fedanswer.workload.history import read_history
from fedanswer.workload.load import run_load
from fedanswer.workload.promises import check_history
from fedanswer.workload.report import format_figures, summarize_history

SILOS_PER_PROXY = 12
LINK_MBIT_S = 10_000
PHASES = ("skewed", "unique")
SCRAPE_INTERVAL_S = 0.25


def get_process_roles(cluster: LocalCluster) -> dict[int, str]:
    """Return the role of every process. A replica's first process is its store."""
    return {
        process_id: node.role if node.role != "replica" else "aggregator" if index else "store"
        for node in cluster.get_status().nodes
        for index, process_id in enumerate(node.pids)
    }


@contextmanager
def measure_counter_increases(cluster: LocalCluster) -> Iterator[Counter[str]]:
    """Yield the increase of each metric, summed over the aggregators and their restarts."""
    increases: Counter[str] = Counter()
    last_values: dict[tuple[str, str], float] = {}
    stop = threading.Event()

    def scrape_metrics() -> None:
        for address in (each for row in cluster.topology.aggregator_addresses for each in row):
            for name, value in asyncio.run(fetch_enclave_status(address)).metrics.items():
                last_value = last_values.get((address, name), value)
                increases[name] += int(value - last_value if value >= last_value else value)
                last_values[address, name] = value

    def scrape_until_stopped() -> None:
        scrape_metrics()
        while not stop.wait(SCRAPE_INTERVAL_S):
            scrape_metrics()
        scrape_metrics()

    thread = threading.Thread(target=scrape_until_stopped)
    thread.start()
    try:
        yield increases
    finally:
        stop.set()
        thread.join()


@contextmanager
def delay_silo_links(cluster: LocalCluster, round_trip_ms: float) -> Iterator[None]:
    """Restart the cluster with every silo's connections passing through a delaying proxy."""
    addresses = {each for node in cluster.topology.list_nodes() for each in node.addresses}
    with ExitStack() as links:
        if round_trip_ms:
            cluster.down()
            for index, path in enumerate(map(cluster.get_silo_config_path, cluster.silo_names)):
                if index % SILOS_PER_PROXY == 0:
                    link = open_shaped_link(addresses, LINK_MBIT_S, round_trip_ms / 1000)
                    url = links.enter_context(link).url
                write_config(path, structs.replace(read_config(path, SiloConfig), https_proxy=url))
            cluster.up()
        yield


def count_loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


def parse_phase(text: str) -> tuple[str, dict[str, float]]:
    """Return the name in NAME[:NARRATIVE_PERCENT[:DURATION_S]], and the options that it sets."""
    name, *values = text.split(":", 2)
    if name not in PHASES:
        raise argparse.ArgumentTypeError(f"expected one of {', '.join(PHASES)}, got {name!r}")
    return name, dict(zip(("narrative_percent", "duration_s"), map(float, values), strict=False))


def run_benchmark(options: argparse.Namespace) -> bool:
    with (
        start_generated_cluster(options) as cluster,
        delay_silo_links(cluster, options.round_trip_ms),
    ):
        warm_up = replace(create_load(cluster, options, options.warmup_s), silo_config_paths=())
        with run_load(warm_up, cluster.directory / "warm-up"):
            report_progress(f"Warming up for {options.warmup_s:g} s.")
        results = [measure_phase(cluster, options, index) for index in range(len(options.phases))]
    return all(results)


def measure_phase(cluster: LocalCluster, options: argparse.Namespace, index: int) -> bool:
    """Print the figures, and return whether every answer was right and every promise held."""
    phase, overrides = options.phases[index]
    options = argparse.Namespace(**vars(options) | overrides)
    history_directory = cluster.directory / f"phase-{index}"
    load = create_load(cluster, options, options.duration_s)
    hot_share = load.hot_share if phase == "skewed" else 0
    load = replace(load, hot_share=hot_share, stream_seed=1 + index)
    with (
        run_load(load, history_directory, get_process_roles(cluster)) as stop,
        measure_counter_increases(cluster) as totals,
    ):
        report_progress(f"Measuring for {options.duration_s:g} s.")
        ends_at_s = time.monotonic() + options.duration_s
        sent_bytes = count_loopback_bytes()
        stop.wait(max(ends_at_s - time.monotonic(), 0))
    sent_bytes = count_loopback_bytes() - sent_bytes
    history = read_history(history_directory)
    verdicts = check_history(history, get_contract(cluster))
    violations = [violation for verdict in verdicts.values() for violation in verdict.violations]
    for violation in violations[:10]:
        report_progress(violation)
    conditions = {
        "phase": phase,
        "silo_count": options.silo_count,
        "documents_per_silo": options.document_count,
        "cpu_count": len(os.sched_getaffinity(0)),
        "offered_rate": options.rate,
        "violation_count": len(violations),
    }
    report = summarize_history(history)
    costs = {
        "silo_batches_per_s": round(
            totals["silo_batches_total"] / options.silo_count / options.duration_s, 1
        ),
        "plan_and_reply_bytes_per_query": totals["batch_bytes_total"] // (report.query_count or 1),
        "stored_bytes_per_answer": totals["saved_bytes_total"]
        // (totals["saved_answers_total"] or 1),
        "loopback_bytes_per_query": sent_bytes // (report.query_count or 1),
    }
    print(format_figures(conditions), report.format_line(), format_figures(costs), flush=True)
    return not (violations or report.wrong_answers)


def main() -> None:
    handle_termination()
    parser = create_parser(__doc__)
    parser.add_argument("--duration-s", type=float, default=30, help="of the measurement")
    parser.add_argument("--warmup-s", type=float, default=5, help="before the measurement")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added to silos' links")
    parser.add_argument(
        "--phases",
        nargs="+",
        type=parse_phase,
        default=[parse_phase(PHASES[0])],
        metavar="NAME[:NARRATIVE_PERCENT[:DURATION_S]]",
        help=f"of {', '.join(PHASES)}; only `skewed` repeats questions",
    )
    sys.exit(0 if run_benchmark(parser.parse_args()) else 1)


if __name__ == "__main__":
    main()
