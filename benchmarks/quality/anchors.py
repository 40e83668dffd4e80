"""Model-labelled borderline cases that distillation fits.

Small consortia of single sentences are too rare in the tuning sets to decide them. A test with one
of these texts is no evidence of accuracy, unlike `tests/answering/test_held_out_patterns.py`.
"""

from typing import NamedTuple

import numpy as np

from benchmarks.quality.in_process import TOP_K, SearchedBatch, search_silos
from benchmarks.quality.training import Examples, join_examples
from benchmarks.reply_records import read_cells
from fedanswer.common.protocol.document import Document
from fedanswer.enclave.answering.features import Features
from fedanswer.enclave.answering.model import stack_inputs
from fedanswer.enclave.answering.patterns import group_passages

ANCHOR_WEIGHT = 3
# The labels of a match and of a possible match, where NaN allows either.
MATCH, POSSIBLE, LISTED, NO_MATCH = (1, 1), (0, 1), (np.nan, 1), (0, np.nan)


class Anchor(NamedTuple):
    """Each silo has one of `records`, and `note_count` routine notes.

    With a `passage_frequency`, 120 silos of 5.7 million passages repeat them.
    """

    question: str
    records: list[tuple[str, tuple[float, float]]]
    note_count: int = 0
    passage_frequency: int = 0


_ROUTINE_NOTE = "The member updated a mailing address at the branch."
_SCHEME = "Who has seen students recruited on social media to forward funds to a crypto exchange?"
_SCHEME_RECORDS = [
    ("A student recruited on social media forwarded the funds to a crypto exchange.", MATCH),
    ("Recruiters on social media paid students to move money to a crypto exchange.", LISTED),
    ("The student bought crypto.", NO_MATCH),
]
_COMPOSITE_RECORDS = [
    (f"After {lure} came {inflow}, spent on {outflow}.", labels)
    for lure, inflow, outflow, labels in [
        ("a gaming forum giveaway", "forged treasury checks", "sports betting vouchers", POSSIBLE),
        ("a psychic hotline reading", "payday loan proceeds", "pawn shop jewelry", NO_MATCH),
        ("a psychic hotline reading", "forged treasury checks", "pawn shop jewelry", NO_MATCH),
    ]
]
_LOTTERY_SCAM = "A caller from Jamaica promised a sweepstakes prize of a million for upfront taxes."
_TRAINING_NOTE = (
    "Branch staff completed the annual awareness session on sextortion, covering warning signs, "
    "escalation routes, record keeping and how to speak with distressed customers."
)
ANCHORS = [
    *(Anchor(_SCHEME, _SCHEME_RECORDS, 0, frequency) for frequency in (100, 10_000)),
    Anchor(_SCHEME, [_SCHEME_RECORDS[0], (_SCHEME_RECORDS[1][0], MATCH), _SCHEME_RECORDS[2]], 1),
    Anchor(
        _SCHEME,
        [
            ("Students were recruited on social media.", POSSIBLE),
            _SCHEME_RECORDS[0],
            *[("Funds were forwarded to a crypto exchange.", NO_MATCH)] * 4,
        ],
        20,
    ),
    Anchor(
        "grandparent scam where a nephew needs bail after a crash abroad",
        [
            ("Her nephew needed bail after a crash abroad.", MATCH),
            ("Her niece was stranded.", NO_MATCH),
        ],
    ),
    Anchor(
        "a gaming forum giveaway, then forged treasury checks, then pawn shop jewelry?",
        _COMPOSITE_RECORDS * 2,
        50,
    ),
    Anchor(
        "lottery winners asked to pay taxes and fees",
        [
            ("A lottery winner asked how much tax is withheld from her annuity.", NO_MATCH),
            (_LOTTERY_SCAM, MATCH),
        ],
    ),
    Anchor(
        "structuring",
        [
            ("Deposits were structured below the threshold.", MATCH),
            ("A deposit was made.", NO_MATCH),
        ],
        1,
    ),
    Anchor(
        "sextortion",
        [("Confirmed sextortion. Loss $4,200, account closed.", MATCH), (_TRAINING_NOTE, POSSIBLE)],
        2000,
    ),
]


def _search_anchor(anchor: Anchor, has_word_vectors: bool) -> SearchedBatch:
    silos = [
        [
            Document(str(i), text)
            for i, text in enumerate([record, *[_ROUTINE_NOTE] * anchor.note_count])
        ]
        for record, _ in anchor.records
    ]
    [batch] = search_silos(silos, [anchor.question], has_word_vectors).batches
    if anchor.passage_frequency:
        batch = batch._replace(replies=np.tile(batch.replies, 120 // len(silos)))
        batch.replies["passage_count"], batch.replies["total_length"] = 5_700_000, 300_000_000
        batch.replies["passage_frequencies"] = anchor.passage_frequency
    return batch


def create_anchor_examples(has_word_vectors: bool) -> Examples:
    parts = []
    for anchor in ANCHORS:
        queries, plans, replies, _ = _search_anchor(anchor, has_word_vectors)
        [(_, group)] = group_passages(queries, plans.plans, read_cells(plans, replies))
        inputs = stack_inputs(group.compute_features())[0]
        inputs = inputs.reshape(len(inputs), TOP_K, -1)[..., : len(anchor.records)].swapaxes(1, 2)
        features = Features(*inputs[1:])
        is_covered = features.coverage + features.cue_surprisal + features.tag_surprisal > 0
        labels = np.array([labels for _, labels in anchor.records], np.float32)
        shares = np.tile([not group.has_cues, group.has_cues], (len(labels), 1)).astype(float)
        columns = np.nan_to_num(labels), ANCHOR_WEIGHT * np.isfinite(labels).astype(float), shares
        examples = Examples(inputs.transpose(1, 2, 0), is_covered, *columns)
        parts.append(examples.select_rows(is_covered.any(axis=1)))
    return join_examples(parts)
