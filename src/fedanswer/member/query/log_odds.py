"""The fitted scores of log_odds.toml. A term counts if a candidate has all of its features."""

import math
import tomllib
from bisect import bisect
from functools import cache
from pathlib import Path

from fedanswer.member.query.spans import Confidence

TERMS = {
    score: {term: float(value) for value, terms in rows.items() for term in terms.split()}
    for score, rows in tomllib.loads(Path(__file__).with_suffix(".toml").read_text()).items()
}
# The least log odds of each Confidence after the first.
_CONFIDENCE_BOUNDS = [math.log(probability / (1 - probability)) for probability in (0.25, 0.5, 0.8)]


@cache
def list_pairs(score: str) -> list[tuple[set[str], float]]:
    return [(set(term.split("+")), value) for term, value in TERMS[score].items() if "+" in term]


def compute_log_odds(score: str, features: set[str]) -> float:
    values = [value for pair, value in list_pairs(score) if pair <= features]
    return math.fsum([*values, *filter(None, map(TERMS[score].get, features))])


def get_confidence(log_odds: float) -> Confidence:
    return Confidence(bisect(_CONFIDENCE_BOUNDS, log_odds))
