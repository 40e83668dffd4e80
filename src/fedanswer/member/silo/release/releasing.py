"""The path of a batch through the silo.

    event loop      check, admit, charge lookups
    worker thread   search, recheck retractions, charge findings
    event loop      wait for a top-up, only if the batch passes a reservation
    worker thread   write the release log
    event loop      wait for an anchor, only if the log's copy has just failed
    event loop      recheck the policy, send

Cheap batches run entirely on the event loop (see `InlineBudget`), and at once unless the silo is
behind. Those that wait together form a group with one log write, so such a silo pays less for each.
Every batch gets one reply of the same size, whatever happens to it.

This path runs from cold caches, so kernels do all work for each query (journal/silo-batches.md).
"""

import asyncio
import math
import os
import resource
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

from fedanswer.common.logs import log_error
from fedanswer.common.network.links import Link
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import OWN_ROOT_KEY, REPLY_HEADER, FanoutKind
from fedanswer.common.protocol.grades import SiloFlag
from fedanswer.member.index.search import Search
from fedanswer.member.silo.record_log import RecordLog
from fedanswer.member.silo.release.batch_queue import BatchQueue
from fedanswer.member.silo.release.batches import ReceivedBatch, locate_sections
from fedanswer.member.silo.release.budgets import Budgets
from fedanswer.member.silo.release.calls import Charge
from fedanswer.member.silo.release.durations import MAX_UNCOUNTED_BATCHES, StageDurations
from fedanswer.member.silo.release.gate import Gate
from fedanswer.member.silo.release.inline_budget import (
    MAX_BACKLOG_WORK,
    MAX_DURATION_S,
    MAX_WORK,
    InlineBudget,
    estimate_reading_work,
    estimate_work,
)
from fedanswer.member.silo.release.log import BatchRecord
from fedanswer.member.silo.release.page_history import PageHistory
from fedanswer.member.silo.release.run_clock import RunClock
from fedanswer.member.storage.collection import Collection

# The kernel shares the CPUs between this many batches, so that a costly one delays no other.
WORKER_THREAD_COUNT = max(8, len(os.sched_getaffinity(0)))
MAX_UNSENT_BYTES = 8 * 2**20
POLL_INTERVAL_S = 0.001
ERROR_LOG_INTERVAL_S = 10.0
# The search of so few queries is padded in time, which hides a match (journal/silo-latency.md).
MAX_PADDED_QUERIES = 4
PADDED_SEARCH_S = 0.001
MIN_SLOW_WRITE_S = MAX_DURATION_S / 2
BACKLOG_INTERVAL_S = 0.001  # A batch that is read this soon after a reply has waited for it.

_CONTRIBUTED, _REPLY = Outcome.CONTRIBUTED, FanoutKind.REPLY


class Recipient(NamedTuple):
    """A verified aggregator. A veto or revocation of `measurement` closes `link` at once."""

    link: Link
    measurement: str


@dataclass(slots=True, eq=False)
class _Job:
    link: Link  # To the leaf.
    measurement: str
    roots: list[Recipient | None]  # Of each section, or None if it is not verified.
    batch: ReceivedBatch
    search: Search
    deadline_s: float
    charge: Charge
    work: int
    received_at_s: float
    started_at_s: float = math.nan
    searched_at_s: float = math.nan
    resumed_at_s: float = math.nan  # After a top-up.
    logged_at_s: float = math.nan
    copy_failure_count: int = 0  # When it was logged.
    is_acknowledged: bool = False
    is_releasing: bool = False  # Set before the last check of retractions and of the pause flag.
    # False while the event loop has run nothing else since the checks of its roots and controls.
    needs_recheck: bool = True
    record: bytes = b""  # The BatchRecord, once the reply is charged.
    outcome: Outcome | None = None  # None after its turn if it waits for a top-up.


def _list_unverified_queries(job: _Job, gate: Gate) -> dict[int, Outcome]:
    """Return the outcome of each query whose root may not receive a result now."""
    refusals: dict[int, Outcome] = {}
    for section_index, root in enumerate(job.roots):
        if not (root and root.link.is_open):
            _, indexes = list(locate_sections(job.batch.sections))[section_index]
            refusals |= dict.fromkeys(indexes, gate.unlinked_root_outcome)
    return refusals


def _sleep_until(monotonic_s: float) -> None:
    if (delay_s := monotonic_s - time.monotonic()) > 0:
        time.sleep(delay_s)


class Releaser:
    """Answers batches. Call its methods on the event loop, and set `quota` before `gate` opens."""

    quota: Budgets

    def __init__(
        self,
        collection: Collection,
        release_log: RecordLog,
        gate: Gate,
        inline_budget: InlineBudget,
        max_queued_batches: int,
        handle_quota_change: Callable[[], None],
    ) -> None:
        self.query_counts: Counter[str] = Counter()  # By what happened to the whole batch.
        self.durations = StageDurations()
        self.last_error: Exception | None = None  # Cleared by the next release.
        self.failed_search_count = 0  # Since the last search that succeeded.
        self.count_copy_failures: Callable[[], int] = lambda: 0  # Of the release log's copy.
        self.anchored_failure_count = 0  # The ledger has an anchor after each of that many.
        self.anchor_error = ""  # Of the pending anchor's latest attempt.
        self._collection = collection
        self._release_log = release_log
        self._gate = gate
        self._max_queued_batches = max_queued_batches
        self._handle_quota_change = handle_quota_change
        self._loop = asyncio.get_running_loop()
        self._workers = ThreadPoolExecutor(WORKER_THREAD_COUNT, "release")
        self._inline_budget = inline_budget
        self._run_clock = RunClock()
        self._page_history = PageHistory()
        self._jobs: set[_Job] = set()
        self._unreserved_jobs: deque[_Job] = deque()
        self._inline_queue = BatchQueue[_Job](max_queued_batches, MAX_BACKLOG_WORK)
        self._thread_queue = BatchQueue[_Job](max_queued_batches, MAX_WORK)
        self._last_reply_s = -math.inf
        self._major_fault_count = 0
        self._error_logged_s = -ERROR_LOG_INTERVAL_S

    @property
    def pending_batch_count(self) -> int:
        return len(self._jobs)

    def measure_search_delay_s(self) -> float:
        """Return the longest time by which an unfinished search has passed its deadline."""
        running_jobs = (
            job
            for job in self._jobs
            if not math.isnan(job.started_at_s) and math.isnan(job.searched_at_s)
        )
        return max((time.monotonic() - job.deadline_s for job in running_jobs), default=0)

    def measure_log_delay_s(self) -> float:
        """Return the longest time by which a batch that is searched has passed its deadline."""
        searched_jobs = (job for job in self._jobs if not math.isnan(job.searched_at_s))
        return max((time.monotonic() - job.deadline_s for job in searched_jobs), default=0)

    def handle_batch(
        self,
        leaf: Recipient,
        roots: Mapping[bytes, Recipient],
        batch: ReceivedBatch,
        search: Search,
    ) -> None:
        """Answer `leaf`, with results only for the sections of `roots`, which are by `root_key`."""
        link, now_s, monotonic_s = leaf.link, time.time(), time.monotonic()
        search.set_full_excerpts(self._gate.has_full_excerpts(batch))
        if rejection := self._gate.find_rejection(batch, now_s, monotonic_s):
            return self._send_blank_reply(link, batch, search, rejection)
        deadline_s = self._gate.get_deadline(batch, now_s, monotonic_s)
        if not deadline_s > monotonic_s:
            return self._send_blank_reply(link, batch, search, Outcome.EXPIRED)
        if link.queued_bytes > MAX_UNSENT_BYTES:
            return self._send_blank_reply(link, batch, search, Outcome.OVERLOADED)
        charge = self.quota.admit_batch(batch, search, monotonic_s)
        if charge is None:
            return self._send_blank_reply(link, batch, search, Outcome.EXPIRED)
        work = estimate_work(self._collection.passage_count, search.column_count)
        work += estimate_reading_work(len(batch.plans), search.query_count)
        job = _Job(
            link,
            leaf.measurement,
            [leaf if s.root_key == OWN_ROOT_KEY else roots.get(s.root_key) for s in batch.sections],
            batch,
            search,
            deadline_s,
            charge,
            work,
            monotonic_s,
        )
        is_behind = self._jobs or monotonic_s - self._last_reply_s <= BACKLOG_INTERVAL_S
        self._jobs.add(job)
        if is_behind or not self._inline_budget.admit_work(work, monotonic_s):
            self._advance_deadlines(job)
            return self._enqueue_job(job)
        job.needs_recheck = False
        self._run_group([job])
        return self._finish_job(job, job.outcome)

    def resume_reserved_jobs(self) -> None:
        """Call this after each committed top-up, and each change of `anchored_failure_count`."""
        for job in list(self._unreserved_jobs):
            if job.copy_failure_count > self.anchored_failure_count:
                continue
            if job.copy_failure_count:
                self._unreserved_jobs.remove(job)
                self._finish_job(job, _CONTRIBUTED)
            elif self.quota.is_reserved(job.charge):
                self._unreserved_jobs.remove(job)
                self._enqueue_job(job)

    async def wait_for_releases(self) -> None:
        """Return once every reply that passed its last check before this call has been sent.

        So nothing leaves the silo after it has acknowledged a retraction or a pause.
        """
        releasing_jobs = {job for job in self._jobs if job.is_releasing}
        while not releasing_jobs.isdisjoint(self._jobs):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def close(self) -> None:
        """Finish the admitted batches that can still meet their deadlines. Close `gate` first."""
        while any(job.deadline_s > time.monotonic() for job in self._jobs):
            await asyncio.sleep(POLL_INTERVAL_S)
        for job in list(self._unreserved_jobs):
            self._expire_unreserved_job(job)
        self._run_clock.close()
        await asyncio.to_thread(self._workers.shutdown)

    def _advance_deadlines(self, newest: _Job) -> None:
        """A stalled network delivers old batches at once. Their sender's clock shows their ages."""
        offset_s = newest.received_at_s - newest.batch.sent_at_s
        for job in self._jobs:
            if job.link is newest.link and math.isnan(job.started_at_s):
                deadline_s = offset_s + job.batch.sent_at_s + job.batch.timeout_s
                job.deadline_s = min(job.deadline_s, deadline_s)

    def _enqueue_job(self, job: _Job) -> None:
        # A large index's backlog needs several cores.
        backlog_work = len(self._inline_queue.jobs) * self._collection.passage_count
        backlog_work *= job.search.column_count
        if not self._inline_budget.admit_work(job.work + backlog_work, time.monotonic()):
            self._submit_job(job)
            return
        if not self._inline_queue.jobs:  # The loop first reads the other links.
            self._loop.call_soon(self._run_inline_group)
        if shed_job := self._inline_queue.add_job(job):
            self._finish_job(shed_job, Outcome.OVERLOADED)

    def _submit_job(self, job: _Job) -> None:
        self._acknowledge_batch(job)
        if shed_job := self._thread_queue.add_job(job):
            self._finish_job(shed_job, Outcome.OVERLOADED)
        else:
            self._workers.submit(self._run_threaded_group)

    def _run_inline_group(self) -> None:
        queue = self._inline_queue
        jobs = self._run_next_group(queue)
        if queue.jobs and self._inline_budget.admit_work(0, time.monotonic()):
            self._loop.call_soon(self._run_inline_group)
            for job in queue.jobs:
                self._acknowledge_batch(job)
        else:
            for job in [queue.jobs.popleft() for _ in range(len(queue.jobs))]:
                self._submit_job(job)
        self._finish_jobs(jobs)

    def _finish_jobs(self, jobs: list[_Job]) -> None:
        for job in jobs:
            self._finish_job(job, job.outcome)

    def _acknowledge_batch(self, job: _Job) -> None:
        if not job.is_acknowledged:
            job.is_acknowledged = True
            job.link.send(FanoutKind.ACKNOWLEDGMENT, REPLY_HEADER.pack(job.batch.batch_id))

    def _expire_unreserved_job(self, job: _Job) -> None:
        if job in self._unreserved_jobs:
            self._unreserved_jobs.remove(job)
            self._finish_job(job, Outcome.EXPIRED)

    def _finish_job(self, job: _Job, result: Outcome | None) -> None:
        """Send the reply, or hold it until its top-up (`result` is None), anchor or deadline."""
        is_unanchored = job.copy_failure_count > self.anchored_failure_count
        if result is None or (is_unanchored and result is _CONTRIBUTED):
            self._defer_job(job)
        else:
            search = job.search
            if not self._gate.is_authorized(job.batch, time.time(), time.monotonic()):
                result = Outcome.POLICY_MISMATCH
            self._jobs.discard(job)
            if result is _CONTRIBUTED:
                if job.needs_recheck and (refusals := _list_unverified_queries(job, self._gate)):
                    search.clear_queries(refusals)  # A veto may follow the log's write.
                self.query_counts["searched"] += search.query_count
                job.link.send(_REPLY, search.encode_reply(job.batch.batch_id))
                search.close()
            else:
                self.quota.refund_batch(job.charge)
                self._send_blank_reply(job.link, job.batch, search, result)
            self._last_reply_s, times_s = time.monotonic(), self.durations.times_s
            start_times_s = job.received_at_s, job.started_at_s, job.searched_at_s
            times_s.append((*start_times_s, job.resumed_at_s, job.logged_at_s, self._last_reply_s))
            if len(times_s) >= MAX_UNCOUNTED_BATCHES:
                self.durations.count_durations()
        self._handle_quota_change()

    def _defer_job(self, job: _Job) -> None:
        self._unreserved_jobs.append(job)
        job.is_acknowledged = job.needs_recheck = True
        job.link.send(FanoutKind.DEFERRAL, REPLY_HEADER.pack(job.batch.batch_id))
        if len(self._unreserved_jobs) > self._max_queued_batches:
            self._finish_job(self._unreserved_jobs.popleft(), Outcome.OVERLOADED)
        self._loop.call_later(job.deadline_s - time.monotonic(), self._expire_unreserved_job, job)
        self.resume_reserved_jobs()

    def _send_blank_reply(
        self, link: Link, batch: ReceivedBatch, search: Search, outcome: Outcome
    ) -> None:
        self.query_counts[outcome.name.lower()] += search.query_count
        link.send(FanoutKind.REPLY, search.encode_blank_reply(batch.batch_id, outcome))
        search.close()

    # The remaining methods may run on worker threads.

    def _run_threaded_group(self) -> None:
        if jobs := self._run_next_group(self._thread_queue):
            self._loop.call_soon_threadsafe(self._finish_jobs, jobs)

    def _run_next_group(self, queue: BatchQueue[_Job]) -> list[_Job]:
        """Return the jobs that left `queue`, each with its `outcome`."""
        expired, group = queue.pop_jobs(time.monotonic(), self._inline_budget.last_duration_s)
        for job in expired:
            job.outcome = Outcome.EXPIRED
        if group:
            self._run_group(group)
        return expired + group

    def _run_group(self, group: list[_Job]) -> None:
        """Set the `outcome` of each job."""
        try:
            start_s, initial_cpu_s, searched_count = time.monotonic(), time.thread_time(), 0
            for job in group:
                searched_count += 0 if job.record else job.search.query_count
                job.outcome = self._prepare_reply(job)
            if 0 < searched_count <= MAX_PADDED_QUERIES:
                _sleep_until(start_s + PADDED_SEARCH_S)
            write_start_s, tick_count = time.monotonic(), self._run_clock.tick_count
            search_s = write_start_s - start_s
            # Neither a backlog, a pause nor a CPU quota counts as costly work, but disk reads do.
            if search_s <= MAX_DURATION_S or not self._has_new_major_faults():
                search_s = (time.thread_time() - initial_cpu_s) / len(group)
            self._release_replies(group)
            write_s = (end_s := time.monotonic()) - write_start_s
            if write_s > MIN_SLOW_WRITE_S:
                write_s = self._run_clock.subtract_cpu_waits(write_s)
                write_s = self._run_clock.subtract_stops(write_s, tick_count)
            write_s = self._inline_budget.estimate_write_s(write_s)
            self._inline_budget.record_duration(search_s + write_s, end_s)
        except Exception as error:  # A job that never ends would block `wait_for_releases`.
            for job in group:
                job.outcome = self._report_error(error)

    def _has_new_major_faults(self) -> bool:
        count = resource.getrusage(resource.RUSAGE_SELF).ru_majflt
        previous_count, self._major_fault_count = self._major_fault_count, count
        return count > previous_count

    def _prepare_reply(self, job: _Job) -> Outcome | None:
        """Search and charge `job`. Return CONTRIBUTED if it can be logged and sent."""
        if job.record:
            job.resumed_at_s = time.monotonic()
            return _CONTRIBUTED
        job.started_at_s = time.monotonic()
        if job.started_at_s >= job.deadline_s:
            return Outcome.EXPIRED
        try:
            self._search_plans(job)
            self._charge_reply(job)
        except Exception as error:
            self.failed_search_count += 1
            return self._report_error(error)
        self.failed_search_count, job.searched_at_s = 0, time.monotonic()
        if self.quota.is_reserved(job.charge):
            return _CONTRIBUTED
        return None if job.searched_at_s < job.deadline_s else Outcome.EXPIRED

    def _report_error(self, error: Exception) -> Outcome:
        self.last_error = error
        if (now_s := time.monotonic()) - self._error_logged_s > ERROR_LOG_INTERVAL_S:
            self._error_logged_s = now_s
            log_error("batch_failed", error)
        return Outcome.FAILED

    def _search_plans(self, job: _Job) -> None:
        collection = self._collection
        retraction_version = collection.retraction_version
        for query_index in self._refuse_blocked_queries(job):
            job.search.get_field("is_active")[query_index] = False
        collection.run_search(job.search, job.deadline_s)
        job.is_releasing = True
        if job.needs_recheck:  # A block can be acknowledged during the search.
            self._refuse_blocked_queries(job)
        if collection.retraction_version != retraction_version:
            collection.remove_retracted(job.search)
        if self._gate.has_stale_source:
            job.search.get_field("silo_flags")[...] |= SiloFlag.STALE.value
        if job.search.omits_undated_records() and self._gate.can_report_undated_records(job.batch):
            job.search.mark_undated_omissions()

    def _refuse_blocked_queries(self, job: _Job) -> list[int]:
        """Refuse the queries of unverified roots and blocked members, and return their indexes."""
        if refusals := _list_unverified_queries(job, self._gate):
            # Their calls may come through another root.
            job.charge.refund_queries(list(refusals))
        if members := self._gate.blocked_members:
            for index, asker in enumerate(job.charge.askers):
                if asker.partition("/")[0] in members:
                    refusals.setdefault(index, Outcome.BLOCKED)
        job.charge.refusals.update(refusals)
        return list(refusals)

    def _charge_reply(self, job: _Job) -> None:
        batch, search = job.batch, job.search
        if refusals := self.quota.charge_findings(job.charge, search, time.monotonic()):
            search.clear_queries(refusals)
        self._page_history.add_pages(batch, search, job.charge, self.quota.earlier_askers)
        record = BatchRecord(
            format_version=3,
            timestamp_s=batch.timestamp_s,
            policy_version=batch.policy_version,
            measurement=job.measurement,
            askers=batch.askers,  # type: ignore[arg-type]
            purposes=batch.purposes,  # type: ignore[arg-type]
            outcomes=search.copy_bytes("outcomes"),
            sections=batch.sections,
            findings=search.copy_findings(),
            waived_indexes=job.charge.waived_indexes,
            root_measurements={
                section.root_key: root.measurement if root else ""
                for section, root in zip(batch.sections, job.roots, strict=True)
                if not root or root.measurement != job.measurement
            },
        )
        job.record = encode_message(record)

    def _release_replies(self, group: list[_Job]) -> None:
        """Log the CONTRIBUTED jobs with one write, or change their outcomes."""
        logged_jobs, records = [], []
        for job in group:
            if job.outcome is not _CONTRIBUTED:
                continue
            if not job.link.is_open:
                job.outcome = Outcome.EXPIRED
            elif self._gate.is_paused:
                job.outcome = Outcome.PAUSED
            else:
                logged_jobs.append(job)
                records.append(job.record)
        if not records:
            return
        try:
            self._release_log.append_records(records)
        except Exception as error:
            for job in logged_jobs:
                job.outcome = self._report_error(error)
        else:
            self.last_error, failure_count = None, self.count_copy_failures()
            for job in logged_jobs:
                job.logged_at_s, job.copy_failure_count = time.monotonic(), failure_count
