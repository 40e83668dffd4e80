"""Measure answer quality, by default through a real cluster of 120 silos per data set."""

import argparse
from pathlib import Path
from typing import get_args

from benchmarks.generated_cluster import handle_termination
from benchmarks.quality.cases import Split
from benchmarks.quality.catalog import list_datasets
from benchmarks.quality.in_process import evaluate_in_process
from benchmarks.quality.metrics import compute_metrics
from benchmarks.quality.on_cluster import evaluate_on_cluster

MINIMUMS = {
    "recall": 0.9,
    "precision": 0.8,
    "ratio": 0.98,
    "answer_in_first_1": 0.78,
    "answer_in_first_3": 0.9,
    "mean_excerpts": 10,
}
MAXIMUMS = {"any_match": 0.01, "not_source_text": 0}
MIN_IDENTIFIER_RECALL = 0.995
MIN_HYBRID_RATIO = 1.0


def find_missed_targets(kind: str, figures: dict[str, float], *, is_hybrid: bool) -> list[str]:
    """Return the names of the `figures` that miss their targets."""
    minimums = MINIMUMS.copy()
    if kind == "identifier":
        minimums["recall"] = MIN_IDENTIFIER_RECALL
    if is_hybrid:
        minimums["ratio"] = MIN_HYBRID_RATIO
    return [
        name
        for name, value in figures.items()
        if not minimums.get(name, value) <= value <= MAXIMUMS.get(name, value)
    ]


def main() -> None:
    handle_termination()
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    parser.add_argument("--data-directory", type=Path, help="public corpora; see docs/quality.md")
    parser.add_argument("--dataset", action="append", help="a data set to run (default: all)")
    parser.add_argument("--split", choices=get_args(Split), default="held-out")
    parser.add_argument("--silo-count", type=int, default=120)
    parser.add_argument("--documents-per-silo", type=int, default=500, help="of generated data")
    parser.add_argument("--embedding-model", help="a model name or directory, for hybrid retrieval")
    parser.add_argument("--in-process", action="store_true", help="start no cluster")
    options = parser.parse_args()
    builders = list_datasets(
        options.data_directory, options.split, options.silo_count, options.documents_per_silo
    )
    if unknown_names := set(options.dataset or ()) - set(builders):
        parser.error(f"--dataset {sorted(unknown_names)} is not among {list(builders)}")
    evaluate = evaluate_in_process if options.in_process else evaluate_on_cluster
    for name in options.dataset or builders:
        dataset = builders[name]()
        metrics = compute_metrics(dataset, evaluate(dataset, options.embedding_model))
        for kind, figures in metrics.items():
            missed = find_missed_targets(kind, figures, is_hybrid=bool(options.embedding_model))
            values = " ".join(f"{key}={round(value, 3):g}" for key, value in figures.items())
            print(f"{'MISS' if missed else 'PASS'} {name:18}{kind:20}{values}", flush=True)


if __name__ == "__main__":
    main()
