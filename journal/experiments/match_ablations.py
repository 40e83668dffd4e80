"""Refit the match model without each feature in turn, and print its figures on the tuning split.

Run as `PYTHONPATH=. python journal/experiments/match_ablations.py DATA_DIRECTORY`.
"""

import sys
from pathlib import Path

from benchmarks.quality.calibrate import Examples, fit_models, load_examples, report_models
from fedanswer.enclave.answering.matching import Features


def report_ablation(examples: Examples, feature: str) -> None:
    print(f"Without {feature}:")
    report_models(examples, fit_models(examples, (feature,)))


if __name__ == "__main__":
    tuning_examples = load_examples(Path(sys.argv[1]))
    for name in ("nothing", *Features._fields[1:]):
        report_ablation(tuning_examples, name)
