"""The histograms of running nodes since their boot, which show where batches spend their time."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import chain, pairwise

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.main_job.machine import Machine
from fedanswer import FedanswerError, SiloAdmin

MAX_SAMPLED_SILOS = 40


def _print_histograms(bounds_s: Iterable[float], counts: Mapping[str, Iterable[float]]) -> None:
    print("up_to_ms", *(f"{1000 * bound_s:g}" for bound_s in bounds_s))
    for stage, stage_counts in counts.items():
        print(stage, *(f"{count:g}" for count in stage_counts))


def print_aggregator_stages(machine: Machine) -> None:
    """Print the sums over all machines' aggregators."""
    from fedanswer.common.protocol.host import STAGE_BUCKETS_S
    from fedanswer.common.protocol.host_client import fetch_enclave_status

    counts, metrics = defaultdict[str, Counter[int]](Counter), Counter[str]()
    for address in chain.from_iterable(machine.topology.aggregator_addresses):
        status = asyncio.run(fetch_enclave_status(address))
        metrics.update(status.metrics)
        for stage, buckets in status.stage_counts.items():
            counts[stage].update(dict(enumerate(buckets)))
    print(*(f"{name}={value:g}" for name, value in (+metrics).items()))
    bounds_s = *STAGE_BUCKETS_S, float("inf")
    _print_histograms(bounds_s, {stage: each.values() for stage, each in counts.items()})


def print_silo_stages(machine: Machine) -> None:
    """Print the sums over a sample of this machine's running silos."""
    silos = [node for node in machine.nodes.values() if node.role == "silo"]
    totals = defaultdict[str, Counter[float]](Counter)
    for node in silos[:: len(silos) // MAX_SAMPLED_SILOS + 1]:
        with suppress(FedanswerError):
            text = SiloAdmin.from_config(machine.layout.get_config_file(node)).get_metrics()
            for family in text_string_to_metric_families(text):
                for name, labels, value, *_ in family.samples:
                    if name == "fedanswer_silo_batch_stage_seconds_bucket":
                        totals[f"silo_{labels['stage']}"][float(labels["le"])] += value
    counts = {
        stage: [upper - lower for lower, upper in pairwise([0, *sums.values()])]
        for stage, sums in totals.items()
    }
    if counts:
        _print_histograms(totals["silo_total"], counts)
