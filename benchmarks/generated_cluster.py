"""A temporary local cluster on generated corpora, and the options that describe it."""

import argparse
import os
import re
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.member.silo.config import DEFAULT_DAILY_LIMIT
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.load import Load
from fedanswer.workload.population import populate_silos
from fedanswer.workload.promises import Contract
from fedanswer.workload.questions import HOT_SHARE, create_mix

ASKING_MEMBER_COUNT = 12
LOGGED_ERROR = re.compile(r'"event": .*"location": "[^"]*"')

report_progress = partial(print, file=sys.stderr, flush=True)


def handle_termination() -> None:
    """Make SIGTERM unwind the stack, because a cluster's processes outlive their parent."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--silo-count", type=int, default=120, help="silo processes")
    parser.add_argument("--document-count", type=int, default=10_000, help="per silo")
    parser.add_argument("--replica-count", type=int, default=3, help="enclave replicas")
    parser.add_argument("--aggregator-count", type=int, default=1, help="per replica")
    parser.add_argument("--text-file", type=Path, help="real narratives, for long documents")
    parser.add_argument("--narrative-percent", type=float, default=10, help="of the questions")
    parser.add_argument("--rate", type=float, default=400, help="queries per second")
    parser.add_argument("--seed", type=int, default=0, help="of corpora and questions")
    return parser


@contextmanager
def start_cluster(corpus_directory: Path, **settings: object) -> Iterator[LocalCluster]:
    """Yield a running cluster under TMPDIR, and delete it afterwards."""
    with (
        tempfile.TemporaryDirectory(prefix="fedanswer-") as directory,
        LocalCluster(directory, report_progress) as cluster,
    ):
        defaults = {"gateway": False, "daily_limit": DEFAULT_DAILY_LIMIT, "sar": "excerpt"}
        cluster.up(corpus_directory, ClusterSettings(**defaults | settings))
        try:
            yield cluster
        finally:
            report_logged_errors(cluster)


def report_logged_errors(cluster: LocalCluster) -> None:
    """Print the most frequent errors in the nodes' logs, which are about to be deleted."""
    errors = Counter(
        error
        for node in cluster.topology.list_nodes()
        for error in LOGGED_ERROR.findall(cluster.layout.get_log_file(node).read_text())
    )
    for error, count in errors.most_common(10):
        report_progress(f"Logged {count} times: {error}")


def create_consortium(options: argparse.Namespace) -> Consortium:
    consortium = Consortium(options.seed, options.silo_count, options.text_file)
    return consortium.add_parties(options.document_count)


@contextmanager
def start_generated_cluster(
    options: argparse.Namespace, **settings: object
) -> Iterator[LocalCluster]:
    """Yield a cluster that holds the corpora that `options` describe."""
    consortium = create_consortium(options)
    for name in ("replica_count", "aggregator_count"):
        settings.setdefault(name, getattr(options, name))
    settings.setdefault("population", options.silo_count * options.document_count)
    with tempfile.TemporaryDirectory() as corpus_directory:
        for name in consortium.silo_names:
            Path(corpus_directory, f"{name}.jsonl").touch()
        with start_cluster(Path(corpus_directory), **settings) as cluster:
            paths = [cluster.get_silo_config_path(name) for name in consortium.silo_names]
            populate_silos(consortium, paths, options.document_count, len(os.sched_getaffinity(0)))
            yield cluster


def create_load(cluster: LocalCluster, options: argparse.Namespace, duration_s: float) -> Load:
    """Return the standard mix of questions, with 50,000 retractions a day at every silo."""
    names = cluster.silo_names
    consortium = create_consortium(options)
    return Load(
        consortium,
        duration_s,
        profile_paths=[cluster.get_profile_path(name) for name in names[:ASKING_MEMBER_COUNT]],
        queries_per_s=options.rate,
        has_imports=bool(options.text_file),
        hot_share=HOT_SHARE if options.text_file else 1,
        mix=create_mix(consortium, options.narrative_percent),
        silo_config_paths=[cluster.get_silo_config_path(name) for name in names],
    )


def get_contract(cluster: LocalCluster) -> Contract:
    topology = cluster.topology
    return Contract(topology.silo_names, topology.quorum, topology.settings.daily_limit)
