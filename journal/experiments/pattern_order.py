"""Compares orders of the members that match a pattern, at 120 members of 1,000 passages.

Usage: python -m journal.experiments.pattern_order DATA PATTERNS.json...
"""

import sys
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.quality.pattern_sizes import load_filler, load_patterns, search_members
from fedanswer.common.protocol.findings import decompress_details
from fedanswer.enclave.answering import patterns as grading
from fedanswer.enclave.answering.model import stack_inputs
from fedanswer.member.answers.citations import read_citations

GRADE_GROUP = grading._grade_group


def score_by_bm25(group, model):
    return grading._score_literally(group)


def score_by_log_odds(group, model):
    return model.compute_log_odds(stack_inputs(group.compute_features()))[:, 0] + 1000


def measure_order(patterns, batch, texts, score_group) -> str:
    def grade_group(group, negated_terms, head_terms, model):
        results = GRADE_GROUP(group, negated_terms, head_terms, model)
        return results._replace(scores=score_group(group, model)) if score_group else results

    with mock.patch.object(grading, "_grade_group", grade_group):
        all_findings = batch.compose_findings()
    rows = []
    for pattern, findings in zip(patterns, all_findings, strict=True):
        columns = read_citations(findings, decompress_details(findings), format_version=6)
        cited = zip(columns.silos, columns.references, strict=True)
        holders = {silo for silo, each in cited if texts[bytes.fromhex(each)] in pattern.records}
        hits = np.array([silo in holders for silo in dict.fromkeys(columns.silos)], bool)
        precision_sum = (hits.cumsum() / np.arange(1, len(hits) + 1))[hits].sum()
        if pattern.records:
            rows.append(
                np.array([hits[:5].sum(), hits[:10].sum(), precision_sum]) / len(pattern.records)
            )
    return "recall_at_5={:.1f} recall_at_10={:.1f} map={:.1f}".format(*100 * np.mean(rows, axis=0))


def main() -> None:
    filler = load_filler(Path(sys.argv[1]))
    for path in map(Path, sys.argv[2:]):
        patterns = load_patterns(path)
        results = search_members(patterns, filler, 120, 1000)
        orders = {"BM25": score_by_bm25, "log odds": score_by_log_odds, "phrase, log odds": None}
        for name, score_group in orders.items():
            print(
                f"{path.name} {name}: {measure_order(patterns, *results, score_group)}", flush=True
            )


if __name__ == "__main__":
    main()
