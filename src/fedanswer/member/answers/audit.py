"""The coverage and audit fields of an answer, which all record formats share."""

from datetime import UTC, date, datetime

from fedanswer.common.protocol.answer import Answer, Audit, Outcome
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.requests import AuditRecord, SavedAnswer

_OUTCOME_NAMES = {outcome.value: outcome.name.lower() for outcome in Outcome}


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
    outcome_names = map(_OUTCOME_NAMES.__getitem__, record.outcomes)
    outcomes = dict(zip(policy.member_names, outcome_names, strict=True))
    absent = [name for name, outcome in outcomes.items() if outcome != "contributed"]
    return Answer(
        id=saved.answer_id,
        question=question,
        text="",
        matches=[],
        citations=[],
        contributed=[name for name, outcome in outcomes.items() if outcome == "contributed"],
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
