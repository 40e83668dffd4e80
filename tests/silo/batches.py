import secrets
import time

from fedanswer.common.protocol.fanout import SearchBatch, create_batch_key
from fedanswer.common.protocol.grades import CALL_ID_BYTES
from fedanswer.common.protocol.plans import create_plan, encode_plans
from fedanswer.member.query import parse_question

ALICE = "bank-1/alice"


def create_batch(*questions, **fields):
    defaults = {
        "batch_id": 1,
        "policy_version": 1,
        "timestamp_s": time.time(),
        "timeout_s": 60.0,
        "top_k": 3,
        "plans": [create_plan(parse_question(question)) for question in questions],
        "askers": [ALICE] * len(questions),
        "purposes": ["fraud"] * len(questions),
        "batch_key": create_batch_key(time.time()),
        "padding": b"",
    }
    plans = (defaults | fields)["plans"]
    call_ids = secrets.token_bytes(CALL_ID_BYTES * len(plans))
    return SearchBatch(
        **defaults | {"call_ids": call_ids} | fields | {"plans": encode_plans(plans)}
    )
