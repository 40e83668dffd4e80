import secrets
import time

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import (
    OWN_ROOT_KEY,
    SearchBatch,
    Section,
    create_batch_key,
)
from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.common.protocol.plans import create_plan, encode_plans
from fedanswer.member.query import parse_question
from fedanswer.member.silo.release.batches import decode_batch

ALICE = "bank-1/alice"


def receive_batch(batch):
    """Return the ReceivedBatch and the Search that a silo decodes from `batch`."""
    return decode_batch(encode_message(batch))


def create_batch(*questions, batch_key=None, **fields):
    defaults = {
        "batch_id": 1,
        "policy_version": 1,
        "timestamp_s": time.time(),
        "timeout_s": 60.0,
        "top_k": 3,
        "plans": [create_plan(parse_question(question)) for question in questions],
        "padding": b"",
    }
    plans = (defaults | fields)["plans"]
    batch_key = create_batch_key(time.time()) if batch_key is None else batch_key
    defaults |= {
        "sections": [Section(OWN_ROOT_KEY, batch_key, len(plans))],
        "askers": [ALICE] * len(plans),
        "purposes": ["fraud"] * len(plans),
        "call_ids": secrets.token_bytes(SHORT_CALL_ID_BYTES * len(plans)),
    }
    return SearchBatch(**defaults | fields | {"plans": encode_plans(plans)})
