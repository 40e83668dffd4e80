"""The data that the pattern models are fitted to, and the cost of each kind of error."""

from typing import NamedTuple

from benchmarks.quality.pattern_sizes import SIZES


class TuningSet(NamedTuple):
    """A data set at one size. Its seed is its index in TUNING_SETS."""

    name: str
    silo_count: int
    documents_per_silo: int
    weight: float
    added_copy_count: int = 0  # Of the consortium's term statistics.


_TINY_SIZES = (5, 0), (5, 1), (6, 3), (8, 10), (5, 30)
# Each kind of data occurs at several sizes, so that the model cannot recognize it by its size.
TUNING_SETS = [
    TuningSet(name, *size)
    for name, sizes in {
        "intents": [(120, 500, 4), (120, 4000, 1), (24, 0, 0.7)],
        "rare-intents": [(120, 500, 0.7)],
        "complaints": [*[(120, 500, 0.7)] * 3, (120, 60, 0.5), (40, 200, 0.5), (12, 50, 0.5)],
        "schemes": [(120, 500, 0.7), (120, 50, 0.7), (12, 20, 0.5), (3, 0, 0.5)],
        "few-schemes": [(3, 0, 0.06), (5, 1, 0.05), (8, 10, 0.04)] * 12,
        "composites": [(120, 500, 0.5)] * 3 + [(120, 50, 0.3), (60, 200, 0.3), (12, 20, 0.3)],
        "reworded": [(120, 500, 0.7)] * 4 + [(40, 50, 0.5)],
        "variants": [(120, 500, 1), (120, 500, 1), (120, 50, 0.4), (20, 10, 0.2)],
        "paraphrased": [(120, 200, 0.7), (30, 10, 0.4)],
        "workload": [(60, 1000, 0.3), (12, 200, 0.2)],
        "retellings": [(120, 0, 1)],
        "off-topic": [(120, 0, 4)],
        "robocalls": [(120, 0, 4)],
        "topics": [(120, 0, 0.3)],
        "scifact-random": [(120, 0, 1)],
        "xquad": [(120, 0, 0.3)],
        "typologies": [(12, 500, 0.6)] * 6 + [(12, 10, 0.3)] * 6,
        "few-typologies": [(*size, 0.04) for size in _TINY_SIZES] * 12,
        "typologies-in-complaints": [(30, 500, 0.3)] * 6,
        "large-workload": [
            (120, 3_400_000, 1),
            (40, 100_000, 0.5),
            (20, 20_000_000, 0.5),
            (60, 5000, 0.5),
        ],
        "patterns": [*[(*size, 1) for size in SIZES], (120, 0, 0.3)],
        **{f"investigator_questions_{number}": [(12, 500, 0.7)] for number in range(1, 6)},
    }.items()
    for size in sizes
] + [
    # Real descriptions must still match when their words are no longer confined to their holders.
    TuningSet(name, 120, 500, 0.8, 5000)
    for name in ("complaints", "schemes", "composites", "reworded", "variants")
]
# By kind of case: the cost of missing a holder, and that of naming another member, each as a match
# and as a possible match. Kinds that no matcher of words can answer well cost less.
COSTS = {
    "intent": ((1, 2), (1.15, 0.7)),
    "pattern": ((7, 9), (1.5, 0.15)),
    "short_pattern": ((0.8, 3), (0.3, 0.05)),
    "loose_pattern": ((0.1, 2.5), (0.1, 0.03)),
    "narrative": ((1.6, 1.3), (0.3, 0.07)),
    "scattered_narrative": ((0.3, 0.3), (0.1, 0.02)),
    "absent_intent": ((0, 0), (0.02, 0.005)),
    "unplanted_scheme": ((0, 0), (0.15, 0.015)),
    "near_miss": ((0, 0), (0.8, 0)),
    "typology": ((0.8, 1.2), (1.1, 0.12)),
    "question": ((0.3, 8), (2.5, 0.25)),
    **dict.fromkeys(("absent_keywords", "claim", "trivia", "unanswerable"), ((0, 0), (3, 0.03))),
    # A text that bears on a question need not state it, so it is only expected as a lead.
    "ranking": ((0, 14), (0.02, 0.001)),
    "reading": ((0, 30), (0.02, 0.001)),
}
# A record that shares a part of the scheme is a useful lead.
_SHARED_PART_COSTS = {"pattern": ((4, 1), (3.2, 0.005)), "narrative": ((0.3, 0.3), (0.15, 0.001))}
SET_COSTS = {
    "variants": _SHARED_PART_COSTS,
    "composites": _SHARED_PART_COSTS | {"pattern": ((20, 1), (7, 0.005))},
    "reworded": _SHARED_PART_COSTS | {"pattern": ((8, 2), (2.8, 0.005))},
    "retellings": {"narrative": ((5, 1.5), (0.3, 0.07))},
    "paraphrased": {"pattern": ((2, 1), (0.4, 0.005)), "near_miss": ((0, 0), (0.05, 0))},
    "large-workload": {"pattern": ((5, 10), (10, 0.02)), "unanswerable": ((0, 0), (10, 0.03))},
    "few-typologies": {"typology": ((5, 6), (4, 0.3))},
    **{name: {"unanswerable": ((0, 0), (3, 0.4))} for name in ("schemes", "few-schemes")},
    "patterns": {"typology": ((2.4, 8), (4.4, 0.5))},
    "workload": dict.fromkeys(("pattern", "narrative"), ((1, 10), (1, 0.5))),
}
# In the model with cues, tags would otherwise blur the schemes of one typology.
CUE_WEIGHTS = {"composites": 3, "variants": 3, "reworded": 3, "complaints": 1.7, "robocalls": 4}
CUE_COSTS = {
    "pattern": ((18, 9), (1.5, 0.15)),
    "short_pattern": ((3, 7), (0.3, 0.05)),
    "unplanted_scheme": ((0, 0), (0.6, 0.04)),
}
# That model also learns from these kinds without cues, which show when the words alone suffice.
DESCRIPTION_KINDS, DESCRIPTION_SHARE = (
    ("pattern", "near_miss", "short_pattern", "loose_pattern"),
    0.15,
)
PATTERN_SET_WEIGHTS = {"i": 2.5, "e": 1, "f": 1.5, "h": 1.5, "d": 1, "b": 0.5}
