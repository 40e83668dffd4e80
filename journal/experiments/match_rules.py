"""Compare the product's match rule with the rules that it beat, on the tuning split.

Run from the repository root: python -m journal.experiments.match_rules DATA_DIRECTORY
"""

import sys
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.quality.calibrate import create_rule, load_examples, measure_rule
from benchmarks.quality.in_process import TOP_K
from fedanswer.enclave.answering.matching import MatchRule, compute_evidence
from fedanswer.enclave.answering.parts import PartRule

FIRST_COEFFICIENTS = MatchRule(0, 1.24, 0.6, 0.64, 0, -0.58)
decide_without_parts = create_rule(MatchRule(), PartRule(disjoint_overlap=0))


def get_ranked_value(values, rank):
    """Return the best of `values[0, passage]` in the silo at `rank`, where 1 is the best silo."""
    return np.sort(values.reshape(-1, TOP_K).max(axis=1))[-rank]


def decide_absolutely(example):
    evidence = compute_evidence(example.features, FIRST_COEFFICIENTS)
    return evidence >= (0.71 if get_ranked_value(evidence, 2) >= 1 else 1)


def decide_relatively(example, rank, share):
    """Always require `share` of the coverage of the silo at `rank`, instead of the part rule."""
    coverage = example.features.window_coverage
    return decide_without_parts(example) & (coverage >= share * get_ranked_value(coverage, rank))


RULES = {
    "product": create_rule(MatchRule(), PartRule()),
    "fixed thresholds": decide_absolutely,
    "any term": lambda example: example.features.term_coverage > 0,
    "half of the terms": lambda example: example.features.term_coverage >= 0.5,
    "no feedback": create_rule(MatchRule(corroborated_evidence=np.inf), PartRule()),
    "no part rule": decide_without_parts,
    "no missing-part test": create_rule(MatchRule(), PartRule(part_overlap=0)),
    "no disjointness test": create_rule(MatchRule(), PartRule(disjoint_overlap=2)),
    "50% of the second silo": partial(decide_relatively, rank=2, share=0.5),
    "80% of the second silo": partial(decide_relatively, rank=2, share=0.8),
    "80% of the best silo": partial(decide_relatively, rank=1, share=0.8),
}

if __name__ == "__main__":
    load_examples(Path(sys.argv[1]))
    for name, rule in RULES.items():
        loss, lines = measure_rule(rule)
        print(f"{name}: loss={loss:.4f}", *lines, sep="\n  ")
