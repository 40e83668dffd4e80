"""Simulated aggregators and silos. A silo boots with an empty disk, which is the worst case."""

from contextlib import suppress

import numpy as np

from fedanswer.common.errors import RefusalError
from fedanswer.common.replication.streams import RecordKey, decode_locator
from fedanswer.member.silo.ledger.entries import Reservation, get_day
from fedanswer.member.silo.ledger.session import IncompleteLedgerError
from fedanswer.member.silo.release.quota import Quota
from verification.simulation.checker import InvariantError
from verification.simulation.ledger_process import LedgerProcess, MemoryDisk
from verification.simulation.world import ClientProcess

DAILY_LIMIT = 40
TOP_K = 3
INVESTIGATORS = ["bank-a/alice"] * 3 + ["bank-a/bob"]


class Aggregator(ClientProcess):
    def __init__(self, world):
        super().__init__(world)
        for _ in range(3):
            self.start_task(self._save_answers())

    def _save_answers(self):
        random, checker = self.world.random, self.world.checker
        while True:
            yield random.uniform(0, 0.6)
            payloads = [random.randbytes(100) for _ in range(random.randint(1, 3))]
            expected_boots = checker.get_opened_boots()
            with suppress(RefusalError):
                yield self.writer.create_fence_read()
                checker.check_reported_fences(expected_boots, self.writer.fences)
                locators = self.writer.get_next_locators(len(payloads))
                summary_key = RecordKey(self.writer.stream, self.writer.next_summary_index)
                yield from self.writer.create_appends(payloads, summary := random.randbytes(20))
                checker.record_saved_answer(summary_key, summary)
                for locator, payload in zip(locators, payloads, strict=True):
                    checker.record_saved_answer(decode_locator(locator), payload)
                    self.world.counters["saved_answers"] += 1


class Silo(LedgerProcess):
    def __init__(self, world, member):
        super().__init__(world, member, MemoryDisk())
        self.start_task(self._run_boot())

    def _run_boot(self):
        try:
            yield from self.run_steps(self.session.recover_ledger(self.unix_time_s))
        except IncompleteLedgerError as error:
            raise InvariantError(f"ledger: {error.message}") from None
        self._boot, replayed_state = self.writer.boot, self.read_whole_state()
        self.world.checker.record_opened_ledger(self.sender.member, self._boot, replayed_state)
        self._quota = Quota(
            self._boot.key,
            replayed_state.get_entries(Reservation),
            investigator_limit=DAILY_LIMIT,
            member_limit=10 * DAILY_LIMIT,
            top_k=TOP_K,
            now_s=self.unix_time_s,
        )
        tasks = [self._top_up_quota, self._retract_documents, self._write_checkpoints]
        for create_task in tasks + [self._release_passages] * 3:
            self.start_task(create_task())
        yield self.world.random.uniform(1, 20)
        yield from self._append_entries(self._quota.close())
        self.world.counters["clean_stops"] += 1
        self.is_alive = False

    def _append_entries(self, entries):
        yield from self.run_steps(self.session.append_entries(entries))
        for entry in entries:
            self.world.checker.record_acknowledged_entry(self.sender.member, self._boot, entry)
            self.world.counters["ledger_entries"] += 1

    def _top_up_quota(self):
        while True:
            if top_up := self._quota.create_top_up():
                yield from self._append_entries(top_up.entries)
                self._quota.commit_top_up(top_up)
            yield 0.05

    def _release_passages(self):
        random = self.world.random
        while True:
            yield random.uniform(0, 0.3)
            asker, timestamp_s = random.choice(INVESTIGATORS), self.unix_time_s
            admission = self._quota.admit_batch(timestamp_s, [asker], np.array([TOP_K]))
            if admission is None:
                return
            yield random.uniform(0, 0.2)
            passage_count = random.choice([0, 1, TOP_K, TOP_K])
            refusals = self._quota.charge_batch(admission, np.array([passage_count]))
            while not self._quota.is_reserved(admission):
                yield 0.05
            if random.random() < 0.1:  # The reply expired while it waited.
                self._quota.refund_queries(admission, [0])
            elif refusals:
                self.world.counters["limit_refusals"] += 1
            else:
                account = self.sender.member, asker, get_day(timestamp_s)
                self.world.checker.record_release(account, passage_count, DAILY_LIMIT)

    def _retract_documents(self):
        while True:
            yield self.world.random.uniform(0, 1)
            yield from self._append_entries([self.draw_retraction()])

    def _write_checkpoints(self):
        while True:
            yield self.world.random.uniform(0, 5)
            yield from self.run_steps(self.session.write_checkpoint())
            self.world.counters["checkpoints"] += 1
