"""One run of the load, and its figures."""

import argparse
import math
import os
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event as Flag
from typing import NamedTuple

from benchmarks.main_job import faults, screening
from benchmarks.main_job.cluster import Cluster, Node, read_cpu_times
from fedanswer.workload.clocks import read_clock
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import Ask, CpuTime, Event, Outage, read_history, select_events
from fedanswer.workload.load import Load, run_load
from fedanswer.workload.promises import Contract, check_history
from fedanswer.workload.questions import create_mix
from fedanswer.workload.report import format_figures, summarize_history

DAILY_LIMIT = 100_000  # The silos' default.
QUERIES_PER_S_PER_PROCESS = 50
MAX_LISTED_SILOS = 8


class Measurement(NamedTuple):
    """Only `cpu_s`, by node, omits the warm-up, which ends at `started_at`."""

    history: list[Event]
    started_at: float
    cpu_s: Counter[str]
    stage_p99_ms_by_silo: dict[str, dict[str, float]]
    screening_run: screening.ScreeningRun | None


def create_load(cluster: Cluster, consortium: Consortium, options: argparse.Namespace) -> Load:
    return Load(
        consortium,
        options.warmup_s + options.duration_s,
        profile_paths=list(map(cluster.get_profile_path, consortium.silo_names)),
        silo_config_paths=list(map(cluster.get_silo_config_path, consortium.silo_names)),
        queries_per_s=options.rate,
        client_count=options.client_count,
        process_count=min(max(1, round(options.rate / QUERIES_PER_S_PER_PROCESS)), 16),
        hot_share=options.hot_percent / 100,
        mix=create_mix(consortium, options.narrative_percent),
        stream_seed=options.stream_seed,
        has_cold_clients=options.cold_clients,
    )


def measure_load(
    cluster: Cluster, nodes: dict[str, Node], load: Load, options: argparse.Namespace
) -> Measurement:
    stop, outages, cpu_s = Flag(), list[Outage](), Counter[str]()
    roster = load.consortium.silo_names
    listed_silos = roster if len(roster) <= MAX_LISTED_SILOS else []
    rows, screening_run = screening.Rows(), None
    if options.screen:
        arguments = options.screen, options.screen_row_count, load.stream_seed
        rows = screening.create_rows(load.consortium, *arguments)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(nodes)) as pool:
        history_directory = Path(options.history_directory or directory, str(load.stream_seed))
        initial_counts = list(pool.map(cluster.count_batches, listed_silos))
        with run_load(load, history_directory):
            ends_at = read_clock() + load.duration_s
            time.sleep(options.warmup_s / 2)
            sampled_at, early_cpu_s = read_clock(), read_cpu_times(nodes.values())
            time.sleep(options.warmup_s / 2)
            started_at, initial_cpu_s = read_clock(), read_cpu_times(nodes.values())
            cpu_s.subtract(initial_cpu_s)
            loops = []
            try:
                for name in options.throttle:
                    demand = (initial_cpu_s[name] - early_cpu_s[name]) / (started_at - sampled_at)
                    core_count = options.cpu_share * max(demand, 0.005)
                    loops.append(pool.submit(faults.throttle_node, nodes[name], stop, core_count))
                if options.faults:
                    silo = nodes[load.consortium.silo_names[0]]
                    loops.append(pool.submit(faults.pause_silo, silo, stop, outages))
                    loops.append(pool.submit(faults.restart_replicas, cluster, nodes, stop, cpu_s))
                if rows:
                    time.sleep(options.duration_s / 3)
                    screening_run = screening.screen_rows(
                        load.profile_paths[-1], options.screen, rows
                    )
                time.sleep(max(ends_at - read_clock(), 0))
            finally:
                stop.set()
            cpu_s.update(read_cpu_times(node for node in nodes.values() if node.role != "replica"))
            for loop in loops:
                loop.result()
            cpu_s.update(read_cpu_times(node for node in nodes.values() if node.role == "replica"))
        counts = map(Counter.__sub__, pool.map(cluster.count_batches, listed_silos), initial_counts)
        stage_p99_ms = dict(zip(listed_silos, map(compute_stage_p99_ms, counts), strict=True))
        history = [*read_history(history_directory), *outages]
        return Measurement(history, started_at, cpu_s, stage_p99_ms, screening_run)


def compute_stage_p99_ms(batch_counts: Counter[tuple[str, float]]) -> dict[str, float]:
    """Return the upper bound of the histogram bucket that holds each stage's p99."""
    return {
        stage: 1000 * bound_s
        for (stage, bound_s), count in sorted(batch_counts.items(), reverse=True)
        if count >= 0.99 * batch_counts[stage, math.inf]
    }


def join_values(values: Iterable[float]) -> str:
    return ",".join(f"{value:g}" for value in values)


def count_disk_bytes(node: Node) -> int:
    """Count the documents and their index, but not the logs, which grow with every run."""
    paths = Path(node.data_directory, "documents").resolve(strict=True).rglob("*")
    byte_count = 0
    for path in paths:
        with suppress(FileNotFoundError):  # A merge deleted it.
            byte_count += path.stat().st_size
    return byte_count


def print_figures(
    measurement: Measurement,
    consortium: Consortium,
    nodes: dict[str, Node],
    options: argparse.Namespace,
) -> bool:
    """Print all figures and then the key ones. Return whether every promise held."""
    history, started_at, cpu_s, stage_p99_ms_by_silo, screening_run = measurement
    roster = consortium.silo_names
    verdicts = check_history(history, Contract(roster, -(-2 * len(roster) // 3), DAILY_LIMIT))
    violations = [violation for verdict in verdicts.values() for violation in verdict.violations]
    for violation in violations[:10]:
        print(violation, file=sys.stderr)

    all_asks = select_events(history, Ask)
    asks = [ask for ask in all_asks if ask.scheduled_at >= started_at]
    events = [*asks, *(event for event in history if not isinstance(event, Ask | CpuTime))]
    events += [CpuTime(nodes[name].role, seconds) for name, seconds in cpu_s.items()]
    for client in select_events(history, CpuTime):
        events.append(CpuTime(client.role, client.cpu_s * len(asks) / len(all_asks)))
    starved_nodes = options.throttle if options.cpu_share < 1 else ()
    report = summarize_history(events, starved_nodes)
    print(f"stream_seed={options.stream_seed}", report.format_line(), end="\n\n")

    def format_cpu_ms(names: list[str]) -> str:
        return join_values(round(1000 * cpu_s[name] / len(asks), 3) for name in names)

    disk_bytes = [count_disk_bytes(nodes[name]) for name in roster]
    figures: dict[str, object] = {
        "silo_count": len(roster),
        "document_count": sum(consortium.document_counts),
        "cpu_count": len(os.sched_getaffinity(0)) + options.cores_per_silo * len(roster),
        "query_count": report.query_count,
        "holders_listed": report.member_recall_by_kind,
        "right_full_matches": report.full_match_precision_by_kind,
        "unsearched_subject_share": report.unsearched_subject_share,
        "wrong_answer_count": sum(report.wrong_answers.values()),
        "violation_count": len(violations),
        "write_error_count": sum(
            (Counter(report.import_errors) + Counter(report.retraction_errors)).values()
        ),
        "disk_bytes_per_document": sum(disk_bytes) // sum(consortium.document_counts),
    }
    if stage_p99_ms := list(stage_p99_ms_by_silo.values()):
        sizes = zip(disk_bytes, consortium.document_counts, strict=True)
        figures["disk_bytes_by_silo"] = join_values(size // count for size, count in sizes)
        for stage, name in (("queue", "queue"), ("search", "search"), ("total", "reply")):
            values = (each.get(stage, math.nan) for each in stage_p99_ms)
            figures[f"{name}_p99_ms_by_silo"] = join_values(values)
        figures["cpu_ms_by_silo"] = format_cpu_ms(roster)
    if options.throttle:
        figures["cpu_ms_by_throttled_node"] = format_cpu_ms(options.throttle)
    figures |= {f"{role}_cpu_ms": ms for role, ms in report.cpu_ms_per_query_by_role.items()}
    figures |= {
        "send_lag_p99_ms": report.send_lag_p99_ms,
        "refusal_count": sum(report.refusals.values()),
        "healthy_completeness": report.healthy_completeness,
        "complete_answer_share": report.complete_answer_share,
        "right_answer_p99_ms": report.p99_ms,
        "first_answer_p50_ms": report.first_answer_p50_ms,
        "first_answer_p99_ms": report.first_answer_p99_ms,
    }
    if screening_run:
        figures |= screening.compute_figures(screening_run, events)
    print(format_figures(figures), flush=True)
    return not violations
