"""Turn a closed batch into refusals and saved answers."""

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import DeadlineRule, Outcome
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.common.protocol.findings import Findings, get_findings_capacity
from fedanswer.common.protocol.policy import Policy
from fedanswer.common.protocol.replies import get_subject_capacity
from fedanswer.common.protocol.requests import (
    INTERNAL_ERROR,
    SESSION_HEADER_BYTES,
    AnswerRecord,
    Refusal,
)
from fedanswer.common.replication.client import StoreClient
from fedanswer.enclave.aggregator.archive import save_records
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.answering.compose import compose_findings

Outcomes = NDArray[np.uint8]
Completion = tuple[str, bytes] | Refusal  # An answer ID with its record, or a refusal.

AUDIT_BYTES = 512  # An AnswerRecord's field names and fixed-size fields.

# Outcomes that may be caused by this aggregator's own links.
_LINK_OUTCOMES = [
    Outcome.TIMEOUT,
    Outcome.DISCONNECTED,
    Outcome.SUPERSEDED,
    Outcome.EXPIRED,
    Outcome.POLICY_MISMATCH,
]
# The refusal code and the name of each daily limit.
_LIMITS = {
    Outcome.LIMIT_EXCEEDED: ("release_limit_exceeded", "release limit"),
    Outcome.LOOKUP_LIMIT_EXCEEDED: ("lookup_limit_exceeded", "limit on card and ID lookups"),
}
_IS_OVER_LIMIT = np.isin(np.arange(256), list(_LIMITS))


def compute_record_capacities(batch: Batch) -> list[int]:
    """Return each query's padded record size. The padded request covers the query."""
    names = batch.policy.member_names
    name_size = max(map(len, map(str.encode, names)))
    fixed_size = AUDIT_BYTES + name_size + len(names) - SESSION_HEADER_BYTES
    return [
        get_findings_capacity(len(names), get_subject_capacity(len(query.plan.subjects)))
        + len(query.responder.host_request.payload)
        + fixed_size
        for query in batch.queries
    ]


def create_quorum_refusal(policy: Policy, absent_silos: list[str], is_retryable: bool) -> Refusal:
    count = len(policy.members) - len(absent_silos)
    message = f"contributing_silo_count={count} is below quorum={policy.quorum}"
    return Refusal("quorum_not_met", message, absent_silos, is_retryable)


def find_refusals(policy: Policy, outcomes: Outcomes) -> dict[int, Refusal]:
    """Return the refusal of each query, by index, that is over a limit or below the quorum."""
    is_exhausted = _IS_OVER_LIMIT[outcomes]
    is_absent = outcomes != Outcome.CONTRIBUTED
    spare_counts = len(outcomes) - is_absent.sum(axis=0) - policy.quorum
    refusals = {}
    for index in np.flatnonzero(is_exhausted.any(axis=0) | (spare_counts < 0)).tolist():
        column = outcomes[:, index]
        absent = [policy.member_names[silo] for silo in np.flatnonzero(is_absent[:, index])]
        if is_exhausted[:, index].any():
            outcome = column[is_exhausted[:, index]].min()
            code, limit_name = _LIMITS[outcome]
            exhausted = [policy.member_names[silo] for silo in np.flatnonzero(column == outcome)]
            message = f"The daily {limit_name} is reached at {', '.join(exhausted)}; "
            if spare_counts[index] >= 0:
                message += "exclude these silos or "
            refusals[index] = Refusal(code, f"{message}ask again after 00:00 UTC", exhausted)
        elif spare_counts[index] + (column == Outcome.OVERLOADED).sum() >= 0:
            refusals[index] = Refusal("overloaded", "Too many silos are overloaded", absent)
        else:
            is_retryable = spare_counts[index] + np.isin(column, _LINK_OUTCOMES).sum() >= 0
            refusals[index] = create_quorum_refusal(policy, absent, bool(is_retryable))
    return refusals


class BatchCompleter:
    """Answers and saves one batch. `completions` holds the result of each query, by index."""

    def __init__(self, batch: Batch, rule: DeadlineRule, measurement: str) -> None:
        self.outcomes = batch.collector.get_outcomes()
        self.completions: dict[int, Completion] = {}
        self.capacities = compute_record_capacities(batch)
        self._batch = batch
        self._rule = rule
        self._measurement = measurement

    async def complete_queries(self, store: StoreClient, keys: list[bytes]) -> bool:
        """Fill `completions`, and return whether the save succeeded."""
        try:
            await self._batch.fence_read
            self._mark_superseded_silos(store.writer.fences)
            if indexes := self._list_answerable():
                await self._save_answers(indexes, store, keys)
        except Exception as error:
            log_error("batch_failed", error)
            if isinstance(error, RefusalError):
                refusal = Refusal(error.code, error.message, is_retryable=True)
            else:
                refusal = INTERNAL_ERROR
            for index in range(len(self._batch.queries)):
                self.completions.setdefault(index, refusal)
            return False
        return True

    def _mark_superseded_silos(self, fences: dict[str, Boot]) -> None:
        """Such a silo may lack a retraction that its successor acknowledged before the query."""
        for silo, boot in self._batch.boots.items():
            if fences.get(self._batch.policy.member_names[silo], boot) > boot:
                self.outcomes[silo] = Outcome.SUPERSEDED

    def _list_answerable(self) -> list[int]:
        self.completions = find_refusals(self._batch.policy, self.outcomes) | self.completions
        return [index for index in range(len(self._batch.queries)) if index not in self.completions]

    async def _save_answers(
        self, indexes: list[int], store: StoreClient, keys: list[bytes]
    ) -> None:
        batch, policy = self._batch, self._batch.policy
        queries = [query.ask.query for query in batch.queries]
        findings = compose_findings(
            queries,
            batch.plans,
            batch.replies,
            self.outcomes,
            policy.word_vector_digest is not None,
        )
        records = {index: self._encode_record(index, findings[index]) for index in indexes}
        padded = [add_padding(records[i], self.capacities[i]) for i in indexes]
        members = [batch.queries[index].member for index in indexes]
        answer_ids = await save_records(store, keys, padded, members, batch.timestamp_s)
        for index, answer_id in zip(indexes, answer_ids, strict=True):
            self.completions[index] = answer_id, records[index]

    def _encode_record(self, index: int, findings: Findings) -> bytes:
        query = self._batch.queries[index]
        record = AnswerRecord(
            member=query.member,
            investigator=query.investigator,
            query=query.ask.query,
            page=query.ask.page,
            purpose=query.ask.purpose,
            case_reference=query.ask.case_reference,
            asked_at_s=int(self._batch.timestamp_s),
            policy_version=self._batch.policy.version,
            measurement=self._measurement,
            deadline_rule=self._rule,
            outcomes=self.outcomes[:, index].tobytes(),
            findings=findings,
        )
        return encode_message(record)
