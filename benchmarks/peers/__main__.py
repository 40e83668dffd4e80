"""Measure fedanswer and OpenSearch alternately on the same CPUs (docs/performance.md).

The client processes share those CPUs, and the system that is not measured idles on the others.
Each phase prints one line, and the last line compares the systems, round by round.
"""

import argparse
import gc
import math
import os
import statistics
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from benchmarks.generated_cluster import handle_termination
from benchmarks.main_job.cluster import set_affinity
from benchmarks.main_job.measurement import join_values
from benchmarks.peers.corpus import Corpus
from benchmarks.peers.load import Phase, measure_phase
from benchmarks.peers.systems import System, open_fedanswer, open_opensearch
from fedanswer.workload.report import format_figures

PHASE_WARMUP_S = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("opensearch_home", type=Path, help="an unused distribution without the security plugin")
    add("--cpu-count", type=int, default=10, help="for the measured system and its clients")
    add("--client-process-count", type=int, default=4, help="of either system")
    add("--silo-count", type=int, default=120, help="silos or indexes")
    add("--document-count", type=int, default=10_000, help="per silo")
    add("--round-count", type=int, default=3, help="measurements of each system")
    add("--duration-s", type=float, default=10, help="of each phase")
    add("--jvm-warmup-s", type=float, default=50, help="of load before the first round")
    add("--rate", type=float, default=400, help="queries per second of the open loop")
    add("--seed", type=int, default=0, help="of the corpus; the queries are always new")
    options = parser.parse_args()
    if not (options.opensearch_home / "bin/opensearch").is_file():
        parser.error(f"{options.opensearch_home} has no bin/opensearch")
    if not 0 < options.cpu_count < (cpu_count := len(os.sched_getaffinity(0))):
        parser.error(f"--cpu-count must leave one of the {cpu_count} CPUs for the idle system")
    return options


def measure_round(system: System, corpus: Corpus, options: argparse.Namespace) -> dict[str, float]:
    """Return the best closed-loop rate, the open loop's p99, and the recall of its last answers."""
    phases = [Phase(PHASE_WARMUP_S, options.duration_s, count) for count in system.concurrencies]
    rates = []
    for phase in (*phases, Phase(PHASE_WARMUP_S, options.duration_s, rate=options.rate)):
        figures, sample = measure_phase(system, corpus, phase, options.client_process_count)
        load = f"rate={phase.rate:g}" if phase.rate else f"concurrency={phase.concurrency}"
        print(system.name, load, format_figures(figures), flush=True)
        rates.append(figures["queries_per_s"])
    recall = statistics.mean([corpus.compute_recall(*answer) for answer in sample] or [math.nan])
    return {
        "recall_at_10": round(recall, 3),
        "queries_per_s": max(rates[:-1]),
        "p99_ms": figures["p99_ms"],
    }


def compare_systems(options: argparse.Namespace) -> None:
    all_cpus = sorted(os.sched_getaffinity(0))
    cpus, spare_cpus = all_cpus[: options.cpu_count], all_cpus[options.cpu_count :]
    corpus = Corpus(options.silo_count, options.document_count, options.seed)
    series = defaultdict(list)
    with ExitStack() as stack:
        fedanswer = stack.enter_context(open_fedanswer(corpus, cpus))
        set_affinity(fedanswer.nodes, spare_cpus)
        opensearch = stack.enter_context(open_opensearch(corpus, cpus, options.opensearch_home))
        gc.freeze()  # A collection that visits the corpus would count as latency.
        os.sched_setaffinity(0, cpus)
        warmup = Phase(0, options.jvm_warmup_s, opensearch.concurrencies[0])
        measure_phase(opensearch, corpus, warmup, options.client_process_count)
        for system in [opensearch, fedanswer] * options.round_count:
            set_affinity(system.nodes, cpus)
            for name, value in measure_round(system, corpus, options).items():
                series[f"{system.name}_{name}"].append(value)
            set_affinity(system.nodes, spare_cpus)
    rates = zip(series["fedanswer_queries_per_s"], series["opensearch_queries_per_s"], strict=True)
    series["rate_ratio"] = [round(rate / (peer_rate or math.nan), 2) for rate, peer_rate in rates]
    print(format_figures({name: join_values(values) for name, values in series.items()}))


if __name__ == "__main__":
    handle_termination()
    compare_systems(parse_options())
