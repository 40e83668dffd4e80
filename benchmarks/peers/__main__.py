"""Measure fedanswer and OpenSearch alternately on the same CPUs (docs/performance.md).

The load generator shares those CPUs, and the system that is not measured idles on the others.
Each phase prints one line, and the last line compares the systems, round by round.
"""

import argparse
import gc
import math
import os
import statistics
from collections import defaultdict
from pathlib import Path

import uvloop

from benchmarks.generated_cluster import handle_termination
from benchmarks.main_job.cluster import set_affinity
from benchmarks.main_job.measurement import join_values
from benchmarks.peers.corpus import Corpus
from benchmarks.peers.load import LoadGenerator
from benchmarks.peers.systems import open_fedanswer, open_opensearch
from fedanswer.workload.report import format_figures

ROUND_WARMUP_S = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("opensearch_home", type=Path, help="an unused distribution without the security plugin")
    add("--cpu-count", type=int, default=10, help="for the measured system and the load generator")
    add("--silo-count", type=int, default=120, help="silos or indexes")
    add("--document-count", type=int, default=10_000, help="per silo")
    add("--round-count", type=int, default=3, help="measurements of each system")
    add("--duration-s", type=float, default=10, help="of each phase")
    add("--jvm-warmup-s", type=float, default=50, help="of load before the first round")
    add("--rate", type=float, default=400, help="queries per second of the open loop")
    add("--seed", type=int, default=0, help="of the corpus and the queries")
    options = parser.parse_args()
    if not (options.opensearch_home / "bin/opensearch").is_file():
        parser.error(f"{options.opensearch_home} has no bin/opensearch")
    if not 0 < options.cpu_count < (cpu_count := len(os.sched_getaffinity(0))):
        parser.error(f"--cpu-count must leave one of the {cpu_count} CPUs for the idle system")
    return options


async def measure_round(generator: LoadGenerator, options: argparse.Namespace) -> dict[str, float]:
    """Return the best closed-loop rate, and the open loop's p99."""
    system, rates = generator.system, []
    await generator.measure_closed_loop(system.concurrencies[0], ROUND_WARMUP_S)
    for concurrency in system.concurrencies:
        figures = await generator.measure_closed_loop(concurrency, options.duration_s)
        print(system.name, f"{concurrency=}", format_figures(figures), flush=True)
        rates.append(figures["queries_per_s"])
    await generator.measure_open_loop(options.rate, ROUND_WARMUP_S)
    figures = await generator.measure_open_loop(options.rate, options.duration_s)
    print(system.name, f"rate={options.rate:g}", format_figures(figures), flush=True)
    return {"queries_per_s": max(rates), "p99_ms": figures["p99_ms"]}


async def compare_systems(options: argparse.Namespace) -> None:
    all_cpus = sorted(os.sched_getaffinity(0))
    cpus, spare_cpus = all_cpus[: options.cpu_count], all_cpus[options.cpu_count :]
    corpus = Corpus(options.silo_count, options.document_count, options.seed)
    async with (
        open_fedanswer(corpus, cpus) as fedanswer,
        open_opensearch(corpus, cpus, options.opensearch_home) as opensearch,
    ):
        gc.freeze()  # A collection that visits the corpus would count as latency.
        os.sched_setaffinity(0, cpus)
        set_affinity(fedanswer.nodes, spare_cpus)
        generators = [LoadGenerator(each, corpus, options.seed) for each in (opensearch, fedanswer)]
        await generators[0].measure_closed_loop(opensearch.concurrencies[0], options.jvm_warmup_s)
        series = defaultdict(list)
        for generator in generators * options.round_count:
            set_affinity(generator.system.nodes, cpus)
            for name, value in (await measure_round(generator, options)).items():
                series[f"{generator.system.name}_{name}"].append(value)
            set_affinity(generator.system.nodes, spare_cpus)
    for generator in generators:
        recalls = [corpus.compute_recall(*answer) for answer in generator.sample] or [math.nan]
        series[f"{generator.system.name}_recall_at_10"] = [round(statistics.mean(recalls), 3)]
    rates = zip(series["fedanswer_queries_per_s"], series["opensearch_queries_per_s"], strict=True)
    series["rate_ratio"] = [round(rate / (peer_rate or math.nan), 2) for rate, peer_rate in rates]
    print(format_figures({name: join_values(values) for name, values in series.items()}))


if __name__ == "__main__":
    handle_termination()
    uvloop.run(compare_systems(parse_options()))
