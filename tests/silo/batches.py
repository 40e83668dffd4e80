import time

from fedanswer.common.protocol.fanout import SearchBatch
from fedanswer.common.protocol.search import pack_plans
from fedanswer.member.text.planning import plan_question

ALICE = "bank-1/alice"


def create_batch(*questions, **fields):
    shape, plans = pack_plans([plan_question(question).plan for question in questions], top_k=3)
    defaults = {
        "batch_id": 1,
        "policy_version": 1,
        "timestamp_s": time.time(),
        "timeout_s": 60.0,
        "shape": shape,
        "plans": plans.tobytes(),
        "askers": [ALICE] * len(questions),
        "purposes": ["fraud"] * len(questions),
        "keywords": list(questions),
        "padding": b"",
    }
    return SearchBatch(**defaults | fields)
