"""Turn the replies to a batch into refusals and saved answers."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error
from fedanswer.common.protocol.answer import DeadlineRule, Outcome
from fedanswer.common.protocol.cells import get_subject_capacity
from fedanswer.common.protocol.encoding import add_padding, decode_message, encode_message
from fedanswer.common.protocol.findings import Findings, get_findings_capacity
from fedanswer.common.protocol.grades import create_query_id
from fedanswer.common.protocol.policy import Policy, PolicyChain
from fedanswer.common.protocol.requests import (
    INTERNAL_ERROR,
    SESSION_HEADER_BYTES,
    AnswerRecord,
    AuditRecord,
    Refusal,
    SavedAnswer,
    encode_receipt_statement,
)
from fedanswer.common.replication.client import StoreClient
from fedanswer.enclave.aggregator.archive import save_records
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.key_manager import KeyManager
from fedanswer.enclave.aggregator.metrics import Metrics
from fedanswer.enclave.aggregator.query import AdmittedQuery
from fedanswer.enclave.aggregator.witnesses import Witnesses
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.enclave.runtime import Enclave

Outcomes = NDArray[np.uint8]

AUDIT_BYTES = 512  # An AnswerRecord's field names and fixed-size fields.
# The duration of a small batch is that of few queries, so it is padded: its composition to a
# multiple of a tick, and the whole to a minimum (journal/complete-answers.md).
MAX_SMALL_BATCH_QUERIES, COMPOSITION_TICK_S, MIN_SMALL_BATCH_DURATION_S = 4, 0.005, 0.025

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
_CONTRIBUTED = Outcome.CONTRIBUTED.value  # numpy widens an array to compare it with an enum.


def _find_exhausted(outcomes: Outcomes) -> NDArray[np.bool_]:
    is_exhausted: NDArray[np.bool_] = outcomes == Outcome.LIMIT_EXCEEDED.value
    is_exhausted |= outcomes == Outcome.LOOKUP_LIMIT_EXCEEDED.value
    return is_exhausted


def compute_record_capacity(policy: Policy, query: AdmittedQuery) -> int:
    """Return the padded size of the query's record. The padded request covers the query."""
    member_count, subject_count = len(policy.members), len(query.ask.query.subjects)
    has_pattern = bool(query.ask.query.pattern) and not query.ask.query.is_ranking_only
    return (
        get_findings_capacity(member_count, get_subject_capacity(subject_count), has_pattern)
        + len(query.responder.host_request.payload)
        + (AUDIT_BYTES + policy.max_name_size + member_count - SESSION_HEADER_BYTES)
    )


def convert_error(error: Exception) -> Refusal:
    if isinstance(error, FedanswerError):
        is_retryable = error.code in ("unavailable", "overloaded", "request_expired")
        return Refusal(error.code, error.message, [], is_retryable)
    log_error("request_failed", error)
    return INTERNAL_ERROR


def sign_answer(enclave: Enclave, answer_id: str, record: bytes) -> SavedAnswer:
    signed = enclave.keys.sign_bytes("receipt", encode_receipt_statement(answer_id, record))
    return SavedAnswer(answer_id, record, signed.signature, enclave.chain.version)


def create_quorum_refusal(policy: Policy, absent_silos: list[str], is_retryable: bool) -> Refusal:
    count = len(policy.members) - len(absent_silos)
    message = f"contributing_silo_count={count} is below quorum={policy.quorum}"
    return Refusal("quorum_not_met", message, absent_silos, is_retryable)


def find_refusals(policy: Policy, outcomes: Outcomes) -> dict[int, Refusal]:
    """Return the refusal of each query, by index, that is over a limit or below the quorum."""
    outcomes = np.asfortranarray(outcomes)  # A sum over short rows is slow.
    is_exhausted, is_absent = _find_exhausted(outcomes), outcomes != _CONTRIBUTED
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
            message += "ask about fewer subjects, or "
            if spare_counts[index] >= 0:
                message += "exclude these silos with exclude_exhausted, or "
            refusals[index] = Refusal(code, f"{message}ask again after 00:00 UTC", exhausted)
        elif spare_counts[index] + (column == Outcome.OVERLOADED).sum() >= 0:
            refusals[index] = Refusal("overloaded", "Too many silos are overloaded", absent)
        else:
            is_retryable = spare_counts[index] + np.isin(column, _LINK_OUTCOMES).sum() >= 0
            refusals[index] = create_quorum_refusal(policy, absent, bool(is_retryable))
    return refusals


@dataclass(slots=True, repr=False)
class Completion:
    """One answer to `query`. A second answer has the first as `previous`."""

    query: AdmittedQuery
    rule: DeadlineRule
    previous: SavedAnswer | None = None
    result: SavedAnswer | Refusal = INTERNAL_ERROR


def extends_answer(
    previous: SavedAnswer, chain: PolicyChain, policy: Policy, received: Outcomes, valid: Outcomes
) -> bool:
    """Whether `valid` adds a contributor to `previous`, and `received` has each earlier one.

    A repeated search can miss a silo that contributed before, and so lose that silo's matches.
    """
    record = decode_message(previous.record, AuditRecord)
    had_contributed = np.frombuffer(record.outcomes, np.uint8) == _CONTRIBUTED
    if (previous_policy := chain.get_policy(record.policy_version)) is not policy:
        names = set(compress(previous_policy.member_names, had_contributed))
        had_contributed = np.array([name in names for name in policy.member_names])
    is_added = (valid == _CONTRIBUTED) & ~had_contributed
    return bool(is_added.any() and not (had_contributed & (received != _CONTRIBUTED)).any())


class Completer:
    """Composes and saves answers. Those of one batch that are due together share one write."""

    def __init__(
        self,
        enclave: Enclave,
        store: StoreClient,
        key_manager: KeyManager,
        metrics: Metrics,
        witnesses: Witnesses,
        find_fence_read: Callable[[float], asyncio.Task[None] | None] = lambda since_s: None,
    ) -> None:
        self._save_times_s: list[float] = []  # When each unfinished save started, oldest first.
        self._enclave = enclave
        self._store = store
        self._key_manager = key_manager
        self._metrics = metrics
        self._witnesses = witnesses
        self._find_fence_read = find_fence_read
        self._groups: dict[Batch, tuple[list[Completion], asyncio.Task[None]]] = {}

    def get_delay_s(self) -> float:
        """Return the age of the oldest unfinished save."""
        return time.monotonic() - self._save_times_s[0] if self._save_times_s else 0.0

    async def complete_query(self, batch: Batch, completion: Completion) -> SavedAnswer | Refusal:
        """Fill in `completion` from the replies so far, and return its result."""
        if batch not in self._groups:
            self._groups[batch] = [], asyncio.create_task(self._complete_group(batch))
        group, task = self._groups[batch]
        group.append(completion)
        await task
        return completion.result

    async def _complete_group(self, batch: Batch) -> None:
        group, _ = self._groups.pop(batch)
        self._save_times_s.append(started_at_s := time.monotonic())
        try:
            await batch.fence_read
            grace_s = batch.policy.grace_period_ms / 1000
            is_late = batch.replied_at_s > batch.sent_at_s + grace_s
            if is_late or any(each.previous for each in group):  # A standby may have taken over.
                # A busy root's latest read is as recent as a timely first answer's own.
                since_s = max(started_at_s - grace_s, batch.sent_at_s)
                await (self._find_fence_read(since_s) or self._store.start_fence_read())
            await self._save_answers(batch, {batch.queries.index(c.query): c for c in group})
        except Exception as error:
            log_error("batch_failed", error)
            refusal = convert_error(error)
            for completion in group:
                if completion.result is INTERNAL_ERROR:
                    completion.result = refusal
        self._save_times_s.remove(started_at_s)
        if len(batch.queries) <= MAX_SMALL_BATCH_QUERIES:
            await asyncio.sleep(batch.sent_at_s + MIN_SMALL_BATCH_DURATION_S - time.monotonic())

    def _get_valid_outcomes(self, batch: Batch, received: Outcomes) -> Outcomes:
        """Return `received`, without the replies that a fence or the current policy rejects."""
        outcomes, policy, now_s = received.copy(), self._enclave.chain.current, time.time()
        if policy is batch.policy:
            is_active = now_s < batch.roster.active_until_s
        else:
            members = policy.members_by_name if batch.policy.top_k <= policy.top_k else {}
            pairs = ((old, members.get(old.name)) for old in batch.policy.members)
            is_active = np.array(
                [
                    bool(n and n.signing_key == o.signing_key and n.is_active(now_s))
                    for o, n in pairs
                ]
            )
        has_replied = batch.collector.has_replied
        outcomes[has_replied & ~is_active] = Outcome.POLICY_MISMATCH
        # It may lack a retraction that its successor acknowledged before the query.
        fences = batch.roster.get_fence_stamps(self._store.writer.fences)
        outcomes[has_replied & (fences > batch.boot_stamps)] = Outcome.SUPERSEDED
        return outcomes

    async def _save_answers(self, batch: Batch, group: dict[int, Completion]) -> None:
        policy, received = batch.policy, batch.collector.get_outcomes()
        outcomes = self._get_valid_outcomes(batch, received)
        first_indexes = [index for index, each in group.items() if not each.previous]
        self._metrics.count_outcomes(policy.member_names, outcomes[:, first_indexes])
        excludes_exhausted = np.array([query.ask.exclude_exhausted for query in batch.queries])
        if excludes_exhausted.any():
            outcomes[_find_exhausted(outcomes) & excludes_exhausted] = Outcome.EXCLUDED
        started_at_s, refusals = time.monotonic(), find_refusals(policy, outcomes)
        for index, completion in list(group.items()):
            result: SavedAnswer | Refusal | None = refusals.get(index)
            if previous := completion.previous:
                columns = received[:, index], outcomes[:, index]
                if not extends_answer(previous, self._enclave.chain, policy, *columns):
                    result = result or previous
            if result:
                group.pop(index).result = result
        if not group:
            return
        if not self._key_manager.can_save:
            raise RefusalError("unavailable", "The service is waiting for the storage key")
        if (key := outcomes.tobytes()) not in batch.findings:
            queries = [query.ask.query for query in batch.queries]
            has_word_vectors = policy.word_vector_digest is not None
            excerpt_silos = {
                index: [policy.member_indexes.get(name, -1) for name in query.ask.excerpt_silos]
                for index, query in enumerate(batch.queries)
                if query.ask.excerpt_silos
            }
            batch.findings[key] = compose_findings(
                queries, batch.plans, batch.replies, outcomes, has_word_vectors, excerpt_silos
            )
        records, padded = [], []
        for index, completion in group.items():
            completion.rule = completion.rule if batch.collector.pending_count else "all_replied"
            column, findings = outcomes[:, index].tobytes(), batch.findings[key][index]
            record = self._encode_record(batch, index, completion, column, findings)
            records.append(record)
            padded.append(add_padding(record, compute_record_capacity(policy, completion.query)))
        members, keys = [each.query.member for each in group.values()], self._key_manager.keys
        if len(batch.queries) <= MAX_SMALL_BATCH_QUERIES:
            await asyncio.sleep((started_at_s - time.monotonic()) % COMPOSITION_TICK_S)
        self._metrics.count_stage("composition", (composed_at_s := time.monotonic()) - started_at_s)
        answer_ids = await save_records(
            self._store, keys, padded, members, batch.timestamp_s, self._witnesses.record_save
        )
        self._metrics.count_stage("save", time.monotonic() - composed_at_s)
        self._metrics.saved_answer_count += len(padded)
        self._metrics.saved_byte_count += sum(map(len, padded))
        for completion, answer_id, record in zip(group.values(), answer_ids, records, strict=True):
            completion.result = sign_answer(self._enclave, answer_id, record)

    def _encode_record(
        self, batch: Batch, index: int, completion: Completion, outcomes: bytes, findings: Findings
    ) -> bytes:
        query = completion.query
        record = AnswerRecord(
            member=query.member,
            investigator=query.investigator,
            query=query.ask.query,
            query_id=create_query_id(batch.key, index),
            page=query.ask.page,
            purpose=query.ask.purpose,
            case_reference=query.ask.case_reference,
            asked_at_s=int(batch.timestamp_s),
            policy_version=batch.policy.version,
            measurement=self._enclave.measurement,
            deadline_rule=completion.rule,
            outcomes=outcomes,
            previous_answer_id=completion.previous.answer_id if completion.previous else None,
            findings=findings,
        )
        return encode_message(record)
