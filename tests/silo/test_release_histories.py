"""Random histories of repeats, backlogs and faults, checked against the replies that were sent."""

import asyncio
import errno
import math
from collections import Counter
from random import Random

import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.fanout import (
    OWN_ROOT_KEY,
    REPLY_HEADER,
    FanoutKind,
    Section,
    create_batch_key,
)
from fedanswer.common.protocol.grades import create_query_id
from fedanswer.common.protocol.pages import SHORT_CALL_ID_BYTES
from fedanswer.member.silo.release import releasing
from fedanswer.member.silo.release.budgets import Budgets
from fedanswer.member.silo.release.calls import MAX_WAIVER_COUNT
from tests.silo.batches import ALICE, create_batch
from tests.silo.test_releasing import HIT, MISS, NOW_S, harness  # noqa: F401

LOOKUPS = "SSN 536-22-8174", "SSN 536-22-8175"
QUESTIONS = HIT, MISS, *LOOKUPS, f"{HIT} or {LOOKUPS[0]}"
ASKERS = ALICE, "bank-1/bob"


class History:
    """Records each contributed query when its reply is sent, with the log and the ledger then."""

    def __init__(self, harness, random):  # noqa: F811
        self.harness, self.random = harness, random
        self.limit, self.lookup_limit = random.choice([20, 60, 200]), random.choice([5, 40])
        overrides = {"investigator_lookup_limit": self.lookup_limit}
        harness.consortium.chain.extend([harness.consortium.sign_successor(overrides=overrides)])
        self.ledger, self.batches, self.futures, self.checks = [], [], [], []
        self.retracted, self.attempt_counts, self.sent_counts = set(), Counter(), Counter()
        self.calls = [self._create_call() for _ in range(3)]
        harness.releaser.quota = self.create_budgets(b"boot", [])
        self._send, harness.send = harness.send, self._record_frame

    def create_budgets(self, boot_key, ledger):
        limits = {"investigator_limit": self.limit, "member_limit": 10**9}
        return Budgets(boot_key, ledger, chain=self.harness.consortium.chain, now_s=NOW_S, **limits)

    def commit_top_up(self):
        if top_up := self.harness.releaser.quota.create_top_up():
            self.ledger += top_up.entries
            self.harness.releaser.quota.commit_top_up(top_up)
            self.harness.releaser.resume_reserved_jobs()

    def submit_batch(self):
        self.calls = [*self.calls[-5:], self._create_call()]
        calls = self.random.choices(self.calls, k=self.random.choice([1, 2, 5]))
        key, is_resent = create_batch_key(NOW_S), self.random.random() < 0.2
        call_ids, askers, questions = zip(*calls, strict=True)
        sections = [Section(OWN_ROOT_KEY, key, len(calls), is_resent)]
        fields = {"askers": list(askers), "call_ids": b"".join(call_ids), "sections": sections}
        self.batches.append((calls, key, is_resent))
        self.futures.append(self.harness.submit_batch(create_batch(*questions, **fields)))

    async def retract_document(self):
        collection = self.harness.collection
        document_id = str(self.random.randrange(4))
        collection.retract_documents([document_id])
        acknowledgment = asyncio.create_task(self.harness.releaser.wait_for_releases())
        while not acknowledgment.done():
            self.commit_top_up()
            await asyncio.sleep(0.001)
        self.retracted.add(document_id)

    def count_minimum_charges(self):
        """Return the passages and the lookups that the sent replies must have cost each asker."""
        passages, lookups = Counter(), Counter()
        for ((_, asker, question), references), count in self.attempt_counts.items():
            payment_count = max(math.ceil(count / (1 + MAX_WAIVER_COUNT)), 1)
            passages[asker] += payment_count * len(references)
            lookups[asker] += payment_count * ("SSN" in question)
        return passages, lookups

    def _create_call(self):
        call_id = bytes([self.random.randrange(6)]) * SHORT_CALL_ID_BYTES  # Many collide.
        return call_id, self.random.choice(ASKERS), self.random.choice(QUESTIONS)

    def _record_frame(self, kind, payload):
        self._send(kind, payload)
        if kind != FanoutKind.REPLY:
            return
        batch_id = REPLY_HEADER.unpack_from(payload)[0]
        reply = self.harness._pending[batch_id][0].result()
        calls, key, is_resent = self.batches[batch_id]
        logged = {each.query_id: each for each in self.harness.read_releases()}
        for index, call in enumerate(calls):
            rows = reply["references"][index][reply["kinds"][index] != 0]
            if reply["outcomes"][index] != Outcome.CONTRIBUTED:
                self.checks.append(("A refused query has records", not len(rows)))
                continue
            release = logged.get(create_query_id(key, index).hex())
            references = [row.tobytes() for row in rows]
            is_logged = release is not None and release.references == [*map(bytes.hex, references)]
            self.checks.append(("A reply is not in the log", is_logged))
            cited = set(self.harness.collection.resolve_references(references))
            self.checks.append(("A retracted record is cited", not cited & self.retracted))
            findings = tuple(release.findings if release else ())
            self.attempt_counts[call, findings] += not is_resent
            self.sent_counts[call[1]] += len(findings)
        successor = self.create_budgets(b"successor", self.ledger)
        for budget, minimum in zip(
            (successor._passages, successor._lookups), self.count_minimum_charges(), strict=True
        ):
            budget.add_askers(NOW_S, ASKERS)
            is_reserved = minimum <= Counter(budget.get_usage(NOW_S))
            self.checks.append(("A crash would forget a charge", is_reserved))


@pytest.mark.parametrize("seed", range(12))
async def test_sent_replies_are_logged_charged_and_reserved(harness, monkeypatch, seed):  # noqa: F811
    random, append_records = Random(seed), harness.log.append_records
    harness.collection.add_documents([Document("ssn", "Her SSN is 536-22-8174.")])
    history = History(harness, random)

    def append_or_fail(records):
        if random.random() < 0.15:
            raise OSError(errno.ENOSPC, "No space")
        append_records(records)

    harness.log.append_records = append_or_fail
    inline_share = random.choice([0, 0.7, 1])
    harness.releaser._inline_budget.admit_work = lambda *_: random.random() < inline_share
    monkeypatch.setattr(releasing, "BACKLOG_INTERVAL_S", random.choice([-1, math.inf]))
    for _ in range(120):
        step = random.random()
        if step < 0.45:
            history.submit_batch()
        elif step < 0.7:
            history.commit_top_up()
        elif step < 0.72:
            await history.retract_document()
        else:
            await asyncio.sleep(random.choice([0, 0, 0.002]))
    while not all(future.done() for future in history.futures):
        history.commit_top_up()
        await asyncio.sleep(0.001)
    assert not {problem for problem, is_valid in history.checks if not is_valid}
    passages, lookups = history.count_minimum_charges()
    usage = Counter(harness.get_usage())
    lookup_usage = Counter(harness.releaser.quota.get_lookup_usage(NOW_S))
    assert passages.total() and passages <= usage <= history.sent_counts
    assert lookups <= lookup_usage
    assert max(usage.values()) <= history.limit
    assert max(lookup_usage.values(), default=0) <= history.lookup_limit
