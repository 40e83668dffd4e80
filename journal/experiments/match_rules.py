"""Compare the product's match rule with the rules that it beat, on the tuning split.

Run from the repository root: python -m journal.experiments.match_rules DATA_DIRECTORY
"""

import sys
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.quality.calibrate import SILO_COUNT, load_examples, measure_rule
from benchmarks.quality.in_process import TOP_K
from fedanswer.enclave.answering.matching import compute_evidence, decide_matches


def decide_as_product(features):
    return decide_matches(compute_evidence(features), TOP_K)


def decide_relatively(features, rank, share):
    """Also require `share` of the coverage of the silo at `rank`, where 1 is the best."""
    coverage = features.window_coverage
    silo_coverage = coverage.reshape(-1, SILO_COUNT, TOP_K).max(axis=2)
    return decide_as_product(features) & (coverage >= share * np.sort(silo_coverage)[:, [-rank]])


RULES = {
    "product": decide_as_product,
    "any term": lambda features: features.term_coverage > 0,
    "half of the terms": lambda features: features.term_coverage >= 0.5,
    "no corroboration": lambda features: compute_evidence(features) >= 1,
    "50% of the best silo": partial(decide_relatively, rank=1, share=0.5),
    "50% of the second silo": partial(decide_relatively, rank=2, share=0.5),
    "80% of the best silo": partial(decide_relatively, rank=1, share=0.8),
}

if __name__ == "__main__":
    examples = load_examples(Path(sys.argv[1]))
    for name, rule in RULES.items():
        loss, lines = measure_rule(examples, rule)
        print(f"{name}: loss={loss:.4f}", *lines, sep="\n  ")
