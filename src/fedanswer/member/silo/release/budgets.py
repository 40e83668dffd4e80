"""A silo's two daily budgets: released passages, and lookups of masked values. Sans-IO."""

import math
import threading
from collections.abc import Collection, Sequence
from itertools import starmap
from typing import NamedTuple

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.index.kernels.accounts import NO_ROOM
from fedanswer.member.index.kernels.budgets import PASSAGES, admit_queries, charge_passages
from fedanswer.member.index.search import Search
from fedanswer.member.silo.ledger.entries import Reservation
from fedanswer.member.silo.release.batches import ReceivedBatch
from fedanswer.member.silo.release.calls import Call, Charge, Days, Payment, RecentCalls
from fedanswer.member.silo.release.quota import NEXT_DAY_LEAD_S, Quota, TopUp

_LOOKUP_REFUSALS = {Outcome.LIMIT_EXCEEDED: Outcome.LOOKUP_LIMIT_EXCEEDED}


class CombinedTopUp(NamedTuple):
    """`entries` to append to the ledger before `Budgets.commit_top_up`."""

    entries: list[Reservation]
    top_ups: list[tuple[Quota, TopUp]]


class Budgets:
    """Both quotas of one boot. Only `charge_findings` and `is_reserved` are thread-safe.

    The member sets the passage limits, and the policy the lookup limits.
    """

    def __init__(
        self,
        boot_key: bytes,
        history: Sequence[Reservation],
        *,
        investigator_limit: int,
        member_limit: int,
        chain: PolicyChain,
        now_s: float,
    ) -> None:
        self._boot_key = boot_key
        self._chain = chain
        self._lock = threading.RLock()  # Of both quotas, `_recent_calls`, and the charges in it.
        self._is_closed = False
        # The latest batch's days apply to timestamps in this range, while the policy is the same.
        self._days: Days
        self._start_s, self._end_s, self._policy = math.inf, math.inf, chain.current
        self._recent_calls = RecentCalls()
        self._passages = Quota(
            boot_key,
            history,
            investigator_limit=investigator_limit,
            member_limit=member_limit,
            top_k=chain.current.top_k,
            now_s=now_s,
            lock=self._lock,
        )
        self._lookup_history = [entry for entry in history if entry.budget == "lookups"]
        self._unwritten_entries: list[Reservation] = []
        self._open_lookup_quota(now_s)
        self.earlier_askers = {name for entry in history for name in entry.accounts}
        self.has_crashed = self._passages.has_crashed
        # Appending a name to the lookups' ledger would reveal its first lookup.
        self.pop_new_accounts = self._passages.pop_new_accounts
        self.get_usage = self._passages.get_usage

    @property
    def is_top_up_due(self) -> bool:
        return self._passages.is_top_up_due or self._lookups.is_top_up_due

    def add_askers(self, timestamp_s: float, askers: Collection[str]) -> None:
        """Record `askers`, whom an earlier boot served but may not have named in the ledger."""
        self._passages.add_askers(timestamp_s, askers)
        self.earlier_askers.update(askers)

    def review_accounts(self, now_s: float, interval_s: float) -> None:
        """Apply `Quota.review_accounts` to both budgets."""
        with self._lock:
            self._review_lookup_limits(now_s)
            self._start_s = math.inf  # A quota may forget the day.
            for quota in (self._passages, self._lookups):
                quota.review_accounts(now_s, interval_s)

    def is_forfeited(self, now_s: float) -> bool:
        return self._passages.is_forfeited(now_s, self._chain.current.top_k)

    def get_lookup_usage(self, now_s: float) -> dict[str, int]:
        """Return the lookups that count against each investigator's limit today."""
        return self._lookups.get_usage(now_s)

    def admit_batch(
        self, batch: ReceivedBatch, search: Search, monotonic_s: float
    ) -> Charge | None:
        """Charge the lookups of `batch`, hit or miss, and limit `search` to what the budgets allow.

        A query is refused unless its plan's worst case remains. A repeated call is checked only
        after its search, since it may be free. Return None if `Quota.admit_batch` does.
        """
        with self._lock:
            is_known = self._start_s <= batch.timestamp_s < self._end_s
            is_known = is_known and self._policy is self._chain.policies[-1]
            if not (is_known or self._request_days(batch.timestamp_s)):
                return None
            _, passages, lookup_quota, lookups = days = self._days
            charge = Charge(batch, search, days, monotonic_s)
            self._recent_calls.add_attempts(charge)
            askers, sequence = bytes(batch.askers), lookup_quota.next_sequence
            arguments = search.batch, charge.entries, askers, batch.bulk_flags, sequence
            while (
                flags := admit_queries(*arguments, *passages.arrays, *lookups.arrays)
            ) == NO_ROOM:
                for day in (passages, lookups):
                    day.reserve_room(askers, search.query_count)
            if flags or charge.repeat_indexes or not (passages.is_open and lookups.is_open):
                self._review_admission(charge, search)
        return charge

    def charge_findings(
        self, charge: Charge, search: Search, monotonic_s: float
    ) -> dict[int, Outcome]:
        """Charge a passage for each finding, and return the queries that must release nothing."""
        with self._lock:
            charge.findings = search.copy_findings()
            charge.text_digests = search.copy_bytes("text_digests")
            if self._is_closed:
                return dict.fromkeys(range(charge.query_count), Outcome.RECOVERING)
            indexes = self._exempt_queries(charge) if charge.refusals or charge.calls else ()
            quota, day, _, _ = charge.days
            bulk_flags, sequence = charge.batch.bulk_flags, quota.next_sequence
            if charge_passages(search.batch, charge.entries, bulk_flags, sequence, day.counts):
                charge.may_need_top_up = True
                quota.review_entries(charge.admissions[PASSAGES][1])
            charge.charged_at_s = monotonic_s
            if charge.calls:
                for index in charge.calls.keys() - indexes:
                    charge.share_payment(index)
                for index in indexes:
                    call = charge.calls[index]
                    if refusal := self._charge_attempt(charge, search, index, call, monotonic_s):
                        charge.refusals[index] = refusal
        return charge.refusals

    def is_reserved(self, charge: Charge) -> bool:
        """Return whether the ledger covers `charge`, so that its reply may leave."""
        if not (charge.may_need_top_up or charge.payments):
            return True
        admissions = list(charge.admissions)
        for payment in list(charge.payments.values()):
            admissions += payment.admissions
        return all(starmap(Quota.is_reserved, admissions))

    def refund_batch(self, charge: Charge) -> None:
        """Return the charges of a reply that will never be sent, unless a repeat relies on them."""
        with self._lock:
            charge.charged_at_s = None
            indexes = range(charge.query_count)
            charge.refund_queries([index for index in indexes if index not in charge.payments])
            for payment in charge.payments.values():
                payment.remove_attempt()

    def create_top_up(self) -> CombinedTopUp | None:
        """Return the reservations that are due. Commit one top-up before creating the next."""
        combined = CombinedTopUp(self._unwritten_entries, [])
        self._unwritten_entries = []
        for quota in (self._passages, self._lookups):
            if top_up := quota.create_top_up():
                combined.entries.extend(top_up.entries)
                combined.top_ups.append((quota, top_up))
        return combined if combined.entries else None

    def commit_top_up(self, combined: CombinedTopUp) -> None:
        """Record that a majority of stores holds all of `combined.entries`."""
        for quota, top_up in combined.top_ups:
            quota.commit_top_up(top_up)

    def close(self) -> list[Reservation]:
        """End all charging, and return the exact counts."""
        with self._lock:
            self._is_closed, self._start_s = True, math.inf
            return self._passages.close() + self._unwritten_entries + self._lookups.close()

    def _request_days(self, timestamp_s: float) -> bool:
        """Set `_days`, or return False if a quota has no such day.

        Every batch opens the lookups' day, so that the day's first lookup causes no append.
        """
        self._review_lookup_limits(timestamp_s)
        self._start_s, self._policy = math.inf, self._chain.current
        passages = self._passages.request_days(timestamp_s)
        if self._is_closed or not (
            passages and (lookups := self._lookups.request_days(timestamp_s))
        ):
            return False
        self._days = Days(self._passages, passages, self._lookups, lookups)
        self._start_s = passages.number * SECONDS_PER_DAY
        self._end_s = self._start_s + SECONDS_PER_DAY - NEXT_DAY_LEAD_S
        return True

    def _review_admission(self, charge: Charge, search: Search) -> None:
        """Record the refusals and the due top-ups, and limit the searches of repeats."""
        charge.may_need_top_up = True
        for quota, admission in charge.admissions:
            quota.review_entries(admission)
        for _, lookups in charge.admissions[1:]:
            for index, refusal in lookups.refusals.items():
                charge.refusals[index] = _LOOKUP_REFUSALS.get(refusal, refusal)
        if indexes := list(charge.repeat_indexes):
            charge.shape_counts[indexes] = [charge.calls[i].get_shape_count() for i in indexes]
            is_paid = charge.shape_counts == search.get_field("shape_lookup_counts")
            search.get_field("searches_masked_values")[:] &= is_paid

    def _exempt_queries(self, charge: Charge) -> list[int]:
        """Keep `charge_passages` from charging refused queries, and those that this returns.

        Those are the repeats, and the first attempts that another has overtaken.
        """
        repeat_indexes = set(charge.repeat_indexes)
        indexes = [
            index
            for index, call in charge.calls.items()
            if (index in repeat_indexes or call.payment) and index not in charge.refusals
        ]
        charge.refund_queries(indexes)
        charge.entries[PASSAGES]["max_count"][indexes] = 0
        charge.entries[PASSAGES]["is_exempt"][[*charge.refusals, *indexes]] = True
        return indexes

    def _charge_attempt(
        self, charge: Charge, search: Search, index: int, call: Call, monotonic_s: float
    ) -> Outcome | None:
        """Waive or charge one of several attempts of `call`, or return why it is refused."""
        batch, result, section = charge.batch, charge.results[index], charge.query_sections[index]
        if call.payment and call.payment.add_attempt(result, monotonic_s, section):
            charge.payments[index] = call.payment
            charge.waived_indexes += bytes([index])
            return None
        payment, askers = Payment([], 0, result, monotonic_s, section), [charge.askers[index]]
        lookup_count = search.get_field("lookup_counts")[index] + charge.shape_counts[index]
        max_count = search.get_field("max_finding_counts")[index]
        bulk_flags = batch.bulk_flags[index : index + 1]
        for quota, counts, renamed_refusals in (
            (self._lookups, (lookup_count, lookup_count), _LOOKUP_REFUSALS),
            (self._passages, (max_count, search.get_field("finding_counts")[index]), {}),
        ):
            columns = np.array(counts, np.int64)
            admission = quota.admit_batch(batch.timestamp_s, askers, columns[:1], bulk_flags)
            refusals = quota.charge_batch(admission, columns[1:]) if admission else {}
            if admission is None or refusals:
                payment.remove_attempt()
                refusal = refusals.get(0, Outcome.EXPIRED)
                return renamed_refusals.get(refusal, refusal)
            payment.admissions.append((quota, admission))
        charge.payments[index] = call.payment = payment
        return None

    def _review_lookup_limits(self, now_s: float) -> None:
        if self._lookup_limits != self._get_lookup_limits():
            # As in a clean restart, exact counts replace the blocks of the old limits.
            entries = self._lookups.close()
            self._lookup_history += entries
            self._unwritten_entries += entries
            self._open_lookup_quota(now_s)

    def _get_lookup_limits(self) -> tuple[int, int]:
        policy = self._chain.current
        return policy.investigator_lookup_limit, policy.member_lookup_limit

    def _open_lookup_quota(self, now_s: float) -> None:
        self._lookup_limits, self._start_s = self._get_lookup_limits(), math.inf
        self._lookups = Quota(
            self._boot_key + self._chain.version.to_bytes(4),
            self._lookup_history,
            budget="lookups",
            investigator_limit=self._lookup_limits[0],
            member_limit=self._lookup_limits[1],
            now_s=now_s,
            lock=self._lock,
        )
