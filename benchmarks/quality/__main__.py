"""Measure answer quality, by default through a real cluster of 120 silos per data set."""

import argparse
import sys
from functools import partial
from pathlib import Path
from typing import get_args

from benchmarks.generated_cluster import handle_termination
from benchmarks.quality.cases import Dataset, Observation, Options, Split
from benchmarks.quality.catalog import list_datasets
from benchmarks.quality.in_process import evaluate_in_process
from benchmarks.quality.labelled import load_dataset
from benchmarks.quality.metrics import compute_metrics, find_missed_targets, is_right_answer
from benchmarks.quality.on_cluster import evaluate_on_cluster


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quality", description=__doc__)
    add_option = parser.add_argument
    add_option("--data-directory", type=Path, help="public corpora; see docs/quality.md")
    add_option("--dataset", action="append", help="a set's name, or a .json file (default: all)")
    add_option("--split", choices=get_args(Split))
    add_option("--silo-count", type=int)
    add_option("--documents-per-silo", type=int, help="of generated data")
    add_option("--no-word-vectors", action="store_true", help="match words only exactly")
    add_option("--in-process", action="store_true", help="start no cluster")
    add_option("--show-errors", action="store_true", help="print each wrongly answered question")
    parser.set_defaults(**Options()._asdict())
    return parser


def print_figures(name: str, dataset: Dataset, observations: list[Observation]) -> int:
    """Print one line for each kind of question, and return the number of missed targets."""
    missed_count = 0
    for kind, figures in compute_metrics(dataset, observations).items():
        targets = dataset.targets.get(kind, {})
        missed = find_missed_targets(figures, targets)
        missed_count += len(missed)
        values = [
            f"{key}={round(value, 3):g}" + (f"[{targets[key]:g}]" if key in targets else "")
            for key, value in figures.items()
        ]
        verdict = "MISS" if missed else "PASS" if targets else ""
        print(f"{verdict:4} {name:16} {kind:19}", *values, flush=True)
    return missed_count


def print_errors(dataset: Dataset, observations: list[Observation]) -> None:
    for case, result in zip(dataset.cases, observations, strict=True):
        if not is_right_answer(case, result):
            missing = sorted(case.expected_silos - result.listed_silos)
            wrong = sorted(result.matching_silos - case.expected_silos - case.ignored_silos)
            print(f"{case.kind}: {case.question!r} {missing=} {wrong=}", result.refusal_code or "")


def main() -> None:
    handle_termination()
    parser = create_parser()
    arguments = parser.parse_args()
    options = Options(*(getattr(arguments, name) for name in Options._fields))
    builders = list_datasets(options)
    names = arguments.dataset or list(builders)
    for name in set(names) - set(builders):
        if not Path(name).is_file():
            parser.error(f"--dataset {name} is neither a file nor one of {list(builders)}")
        builders[name] = partial(load_dataset, Path(name), options)
    evaluate = evaluate_in_process if arguments.in_process else evaluate_on_cluster
    missed_count = 0
    for name in names:
        dataset = builders[name]()
        observations = evaluate(dataset, has_word_vectors=not arguments.no_word_vectors)
        missed_count += print_figures(Path(name).stem, dataset, observations)
        if arguments.show_errors:
            print_errors(dataset, observations)
    sys.exit(1 if missed_count else 0)


if __name__ == "__main__":
    main()
