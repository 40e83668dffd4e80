"""What a client and an aggregator exchange under encryption, and the record that is saved."""

from datetime import UTC, date, datetime
from typing import Annotated, Literal

import msgspec

from fedanswer.common.protocol.answer import Answer, Audit, DeadlineRule, Outcome
from fedanswer.common.protocol.credentials import InvestigatorName
from fedanswer.common.protocol.encoding import Bytes32, compute_digest, decode_message
from fedanswer.common.protocol.findings import Findings, expand_findings
from fedanswer.common.protocol.policy import MAX_MEMBERS, PolicyChain
from fedanswer.common.protocol.signatures import Signed

REQUEST_CAPACITIES = (1536, 8192, 32_768, 131_072)
ENVELOPE_CAPACITY = 1548  # Holds a credential with the longest names.
SESSION_HEADER_BYTES = 1600  # The padded Envelope, with HPKE's encapsulated key and tag.
SESSION_LIFETIME_S = 600.0
MAX_CLOCK_SKEW_S = 60.0
DEFAULT_PURPOSE = "fraud investigation"

_OUTCOME_NAMES = {outcome.value: outcome.name.lower() for outcome in Outcome}


class Ask(msgspec.Struct, frozen=True, tag=True, omit_defaults=True, forbid_unknown_fields=True):
    """A question and its options. Silos learn `purpose` but not `case_reference`."""

    question: str
    purpose: Annotated[str, msgspec.Meta(min_length=1, max_length=256)] = DEFAULT_PURPOSE
    case_reference: Annotated[str, msgspec.Meta(max_length=256)] = ""
    since: date | None = None
    until: date | None = None
    wait_for_all: bool = False
    exclude_silos: Annotated[frozenset[str], msgspec.Meta(max_length=MAX_MEMBERS)] = frozenset()


class Fetch(msgspec.Struct, frozen=True, tag=True):
    answer_id: str


class Request(msgspec.Struct, frozen=True):
    """Encrypted under a session's key. The random `response_key` also makes it single-use."""

    operation: Ask | Fetch
    investigator: InvestigatorName
    response_key: Bytes32
    policy_version: int
    issued_at_s: float
    timeout_s: Annotated[float, msgspec.Meta(ge=0, le=60)]


class SessionGrant(msgspec.Struct, frozen=True, array_like=True):
    """Signed by a credential's key, for which `session_key` then speaks to one aggregator boot."""

    recipient_key: bytes
    session_key: Bytes32
    issued_at_s: float

    def covers_time(self, time_s: float) -> bool:
        return 0 <= time_s - self.issued_at_s <= SESSION_LIFETIME_S


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    """The content of the session header that precedes every request (journal/client-session.md)."""

    credential: Signed
    grant: Signed
    format_version: Literal[1] = 1


class SavedAnswer(msgspec.Struct, frozen=True, tag=True):
    """An encoded AnswerRecord, with the aggregator's signature that it is saved as `answer_id`."""

    answer_id: str
    record: bytes
    signature: bytes
    policy_version: int


class Refusal(msgspec.Struct, frozen=True, tag=True):
    """`is_retryable` means that another aggregator could answer."""

    code: str
    message: str
    silos: list[str] = []
    is_retryable: bool = False


OVERLOADED = Refusal("overloaded", "The service is overloaded; ask again shortly")
INTERNAL_ERROR = Refusal("internal_error", "The enclave failed to process the request")


class Response(msgspec.Struct, frozen=True, array_like=True):
    result: SavedAnswer | Refusal


class AnswerRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The answer and its audit record. `outcomes` has one Outcome per member of the roster."""

    format_version: Literal[1] = 1
    member: str
    investigator: str
    question: str
    purpose: str
    case_reference: str
    since: date | None
    until: date | None
    asked_at_s: int
    policy_version: int
    measurement: str
    deadline_rule: DeadlineRule
    outcomes: bytes
    findings: Findings


def encode_receipt_statement(answer_id: str, record: bytes) -> bytes:
    """Return the bytes that `SavedAnswer.signature` covers."""
    return compute_digest(record) + answer_id.encode()


def expand_answer(saved: SavedAnswer, chain: PolicyChain) -> Answer:
    """Return the public form of `saved`, with the roster of the policy that it was asked under."""
    record = decode_message(saved.record, AnswerRecord)
    policy = chain.get_policy(record.policy_version)
    names = policy.member_names
    text, matches, citations = expand_findings(record.findings, names, policy.member_contacts)
    outcomes = dict(zip(names, map(_OUTCOME_NAMES.__getitem__, record.outcomes), strict=True))
    absent = [name for name, outcome in outcomes.items() if outcome != "contributed"]
    return Answer(
        id=saved.answer_id,
        question=record.question,
        text=text,
        matches=matches,
        citations=citations,
        contributed=[name for name, outcome in outcomes.items() if outcome == "contributed"],
        missed_deadline=[name for name in absent if outcomes[name] != "excluded"],
        excluded=[name for name in absent if outcomes[name] == "excluded"],
        audit=Audit(
            member=record.member,
            investigator=record.investigator,
            purpose=record.purpose,
            case_reference=record.case_reference,
            asked_at=datetime.fromtimestamp(record.asked_at_s, UTC).isoformat(),
            since=record.since.isoformat() if record.since else None,
            until=record.until.isoformat() if record.until else None,
            service_id=chain.service_id,
            policy_version=record.policy_version,
            measurement=record.measurement,
            quorum=policy.quorum,
            deadline_rule=record.deadline_rule,
            outcomes=outcomes,
        ),
    )
