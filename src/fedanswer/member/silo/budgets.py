"""A silo's two daily budgets: released passages, and lookups of masked values. Sans-IO."""

from collections.abc import Sequence
from typing import NamedTuple

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import SearchBatch
from fedanswer.common.protocol.plans import Plan
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.member.silo.ledger import Reservation
from fedanswer.member.silo.quota import Admission, Quota, TopUp
from fedanswer.member.text.lookups import REQUIRED_LOOKUP, classify_lookup


def count_lookups(plan: Plan) -> int:
    """Return the number of parts and exclusions of `plan` that search masked values."""
    parts = (part for subject in plan.subjects for part in subject.parts + subject.exclusions)
    return sum(classify_lookup(part) == REQUIRED_LOOKUP for part in parts)


class Charge(NamedTuple):
    """One batch's admissions. `passages.refusals` has the refusals of both budgets."""

    passages: Admission
    lookups: list[tuple[Quota, Admission]]


class CombinedTopUp(NamedTuple):
    """`entries` to append to the ledger before `Budgets.commit_top_up`."""

    entries: list[Reservation]
    top_ups: list[tuple[Quota, TopUp]]


class Budgets:
    """Both quotas of one boot. Only `charge_passages` and `is_reserved` are thread-safe.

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
        self._passages = Quota(
            boot_key,
            history,
            investigator_limit=investigator_limit,
            member_limit=member_limit,
            top_k=chain.current.top_k,
            now_s=now_s,
        )
        self._lookup_history = [entry for entry in history if entry.budget == "lookups"]
        self._unwritten_entries: list[Reservation] = []
        self._open_lookup_quota(now_s)
        self.add_askers = self._passages.add_askers
        self.pop_new_accounts = self._passages.pop_new_accounts
        self.get_usage = self._passages.get_usage

    @property
    def is_top_up_due(self) -> bool:
        return self._passages.is_top_up_due or self._lookups.is_top_up_due

    @property
    def has_new_accounts(self) -> bool:
        return self._passages.has_new_accounts

    def get_lookup_usage(self, now_s: float) -> dict[str, int]:
        """Return the lookups that count against each investigator's limit today."""
        return self._lookups.get_usage(now_s)

    def admit_batch(self, batch: SearchBatch) -> Charge | None:
        """Admit `batch` as `Quota.admit_batch` does, and charge its lookups, hit or miss."""
        timestamp_s = batch.timestamp_s
        passages = self._passages.admit_batch(timestamp_s, batch.askers, batch.top_k)
        if passages is None:
            return None
        if self._lookup_limits != self._get_lookup_limits():
            # As in a clean restart, exact counts replace the blocks of the old limits.
            entries = self._lookups.close()
            self._lookup_history += entries
            self._unwritten_entries += entries
            self._open_lookup_quota(timestamp_s)
        # Every batch opens the day, so that the day's first lookup causes no append.
        self._lookups.admit_batch(timestamp_s, (), 0)
        charge = Charge(passages, [])
        for index, plan in enumerate(batch.plans):
            count = count_lookups(plan) if plan.subjects and index not in passages.refusals else 0
            if count and (refusal := self._charge_lookups(charge, batch, index, count)):
                passages.refusals[index] = refusal
        return charge

    def charge_passages(self, charge: Charge, counts: list[int]) -> dict[int, Outcome]:
        """Charge `counts` passages per query, and return the queries that must release nothing."""
        return self._passages.charge_batch(charge.passages, counts)

    def is_reserved(self, charge: Charge) -> bool:
        """Return whether the ledger covers `charge`, so that its reply may leave."""
        for quota, admission in charge.lookups:
            if not quota.is_reserved(admission):
                return False
        return self._passages.is_reserved(charge.passages)

    def refund_batch(self, charge: Charge) -> None:
        """Return the charges of a reply that will never be sent."""
        self._passages.refund_batch(charge.passages)
        for quota, admission in charge.lookups:
            quota.refund_batch(admission)

    def create_top_up(self) -> CombinedTopUp | None:
        """Return the reservations that are due. Commit one top-up before creating the next."""
        combined = CombinedTopUp(self._unwritten_entries, [])
        self._unwritten_entries = []
        for quota in (self._passages, self._lookups):
            if top_up := quota.create_top_up():
                combined.entries.extend(top_up.entries)
                combined.top_ups.append((quota, top_up))
        self._lookups.pop_new_accounts()  # Appending a name would reveal its first lookup.
        return combined if combined.entries else None

    def commit_top_up(self, combined: CombinedTopUp) -> None:
        """Record that a majority of stores holds all of `combined.entries`."""
        for quota, top_up in combined.top_ups:
            quota.commit_top_up(top_up)

    def close(self) -> list[Reservation]:
        """End all charging, and return the exact counts."""
        return self._passages.close() + self._unwritten_entries + self._lookups.close()

    def _charge_lookups(
        self, charge: Charge, batch: SearchBatch, query_index: int, count: int
    ) -> Outcome | None:
        """Add `count` lookups to `charge`, or return why the query must not be searched."""
        quota = self._lookups
        admission = quota.admit_batch(batch.timestamp_s, [batch.askers[query_index]], count)
        if admission is None:
            return Outcome.EXPIRED
        if refusals := admission.refusals or quota.charge_batch(admission, [count]):
            is_spent = refusals[0] == Outcome.LIMIT_EXCEEDED
            return Outcome.LOOKUP_LIMIT_EXCEEDED if is_spent else refusals[0]
        charge.lookups.append((quota, admission))
        return None

    def _get_lookup_limits(self) -> tuple[int, int]:
        policy = self._chain.current
        return policy.investigator_lookup_limit, policy.member_lookup_limit

    def _open_lookup_quota(self, now_s: float) -> None:
        self._lookup_limits = self._get_lookup_limits()
        self._lookups = Quota(
            self._boot_key + self._chain.version.to_bytes(4),
            self._lookup_history,
            budget="lookups",
            investigator_limit=self._lookup_limits[0],
            member_limit=self._lookup_limits[1],
            now_s=now_s,
        )
