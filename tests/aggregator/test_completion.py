from types import SimpleNamespace

import numpy as np
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.requests import AuditRecord
from fedanswer.enclave.aggregator.completion import extends_answer


@pytest.mark.parametrize(
    ("received", "valid", "expected"),
    [
        (Outcome.CONTRIBUTED, Outcome.CONTRIBUTED, True),
        (Outcome.CONTRIBUTED, Outcome.SUPERSEDED, True),
        (Outcome.CONTRIBUTED, Outcome.POLICY_MISMATCH, True),
        (Outcome.POLICY_MISMATCH, Outcome.POLICY_MISMATCH, False),
        (Outcome.TIMEOUT, Outcome.TIMEOUT, False),
    ],
)
@pytest.mark.parametrize("has_new_roster", [False, True])
def test_second_answer_omits_a_contributor_only_if_its_reply_is_rejected(
    received, valid, expected, has_new_roster
):
    policy = SimpleNamespace(member_names=["bank-a", "bank-b"])
    record = AuditRecord(
        format_version=3,
        member="bank-a",
        investigator="alice",
        purpose="",
        case_reference="",
        asked_at_s=0,
        policy_version=1,
        measurement="",
        deadline_rule="grace_period",
        outcomes=bytes([Outcome.CONTRIBUTED, Outcome.TIMEOUT]),
    )
    previous = SimpleNamespace(record=encode_message(record))
    chain = SimpleNamespace(get_policy=lambda version: policy)
    columns = [np.array([each, Outcome.CONTRIBUTED], np.uint8) for each in (received, valid)]
    current = SimpleNamespace(member_names=policy.member_names[::-1]) if has_new_roster else policy
    columns = [column[::-1] if has_new_roster else column for column in columns]
    assert extends_answer(previous, chain, current, *columns) is expected
