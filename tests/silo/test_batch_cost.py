"""A batch's calls, which include all its system calls, do not grow with the work in its kernel."""

import gc
import math
import sys
from collections import Counter
from random import Random

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.release import releasing
from fedanswer.member.storage import importing, merging
from tests.consortium import MEASUREMENT
from tests.index.support import create_plan
from tests.silo.batches import create_batch, receive_batch
from tests.silo.test_releasing import harness  # noqa: F401

PLANS = [
    create_plan("wired deposit refund"),
    create_plan("deposit", ["name:Ottoline Varnikova & birth_date:1971-09-14"]),
    create_plan(subjects=["organization:Quillon Auto Sales LLC", "account:5501288170 & -closed"]),
    create_plan(subjects=["phone:415-555-0134", "tax_id:536-22-8174"]),
    create_plan("wired", cues=("deposit", "refund"), page=2),
]


def count_calls(harness, plans):  # noqa: F811
    """Count the calls of Python and C functions from a batch's plans to its logged reply."""
    batch, counts = create_batch(*["mule"] * len(plans), plans=plans), Counter()

    def count_call(frame, event, function):
        if event in ("call", "c_call"):
            counts[frame.f_code.co_name if event == "call" else function.__name__] += 1

    searched_count = harness.releaser.query_counts["searched"]
    gc.disable()  # A collection would count the finalizers of earlier tests' objects.
    sys.setprofile(count_call)
    try:
        harness.releaser.handle_batch(
            releasing.Recipient(harness, MEASUREMENT), {}, *receive_batch(batch)
        )
    finally:
        sys.setprofile(None)
        gc.enable()
    assert harness.releaser.query_counts["searched"] == searched_count + len(plans)
    return counts


async def test_calls_do_not_grow_with_segments_candidates_or_queries(harness, monkeypatch):  # noqa: F811
    monkeypatch.setattr(importing, "COMPRESSION_THRESHOLD_BYTES", 0)
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    monkeypatch.setattr(releasing, "MAX_DURATION_S", math.inf)
    monkeypatch.setattr(releasing, "MIN_SLOW_WRITE_S", math.inf)
    monkeypatch.setattr(releasing, "BACKLOG_INTERVAL_S", -1)
    harness.releaser._inline_budget.admit_work = lambda *_: True
    harness.releaser._inline_budget.estimate_write_s = lambda elapsed_s: elapsed_s
    harness.send, random = lambda *_: None, Random(0)

    def add_segment(document_count):
        texts = (
            f"Ottoline Varnik{random.choice('aeiou')}va of Quillon Auto Sales LLC wired a deposit "
            f"to account 5501288170. {random.choice(['It is closed.', 'She wants a refund.'])}"
            for _ in range(document_count)
        )
        harness.collection.add_documents([Document(random.randbytes(8).hex(), t) for t in texts])

    add_segment(2)
    count_calls(harness, PLANS * 12 + PLANS[:4])  # It opens the account, the log and a buffer.
    expected = count_calls(harness, PLANS)
    assert expected["pwrite"] == 1
    for _ in range(12):
        add_segment(40)
    assert count_calls(harness, PLANS) == expected
    assert count_calls(harness, PLANS + PLANS[:2] * 29) == expected
