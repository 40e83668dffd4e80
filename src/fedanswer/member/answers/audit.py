"""The coverage and audit fields of an answer, which all record formats share."""

import re
from datetime import UTC, date, datetime

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Answer, Audit, Outcome
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import AuditRecord, SavedAnswer

_OUTCOME_NAMES = {outcome.value: outcome.name.lower() for outcome in Outcome}
_ABSENCE = re.compile(b"[^%c]" % Outcome.CONTRIBUTED)


def create_answer(
    saved: SavedAnswer,
    record: AuditRecord,
    chain: PolicyChain,
    question: str,
    since: date | None,
    until: date | None,
) -> Answer:
    """Return the answer without its findings, with the roster that `record` was asked under."""
    policy = chain.get_policy(record.policy_version)
    names = policy.member_names
    if len(record.outcomes) != len(names):
        raise ProtocolError("malformed_message", f"The record lacks {len(names)} outcomes")
    # Python code runs only for absent members, which are few even on a roster of thousands.
    outcomes, contributed = dict.fromkeys(policy.member_indexes, "contributed"), list(names)
    absent_silos = [match.start() for match in _ABSENCE.finditer(record.outcomes)]
    for silo in reversed(absent_silos):
        outcomes[contributed.pop(silo)] = _OUTCOME_NAMES[record.outcomes[silo]]
    absent = [names[silo] for silo in absent_silos]
    return Answer(
        id=saved.answer_id,
        question=question,
        text="",
        matches=[],
        citations=[],
        contributed=contributed,
        missed_deadline=[name for name in absent if outcomes[name] != "excluded"],
        excluded=[name for name in absent if outcomes[name] == "excluded"],
        audit=Audit(
            member=record.member,
            investigator=record.investigator,
            purpose=record.purpose,
            case_reference=record.case_reference,
            asked_at=datetime.fromtimestamp(record.asked_at_s, UTC).isoformat(),
            since=since.isoformat() if since else None,
            until=until.isoformat() if until else None,
            service_id=chain.service_id,
            policy_version=record.policy_version,
            measurement=record.measurement,
            quorum=policy.quorum,
            deadline_rule=record.deadline_rule,
            outcomes=outcomes,
        ),
    )
