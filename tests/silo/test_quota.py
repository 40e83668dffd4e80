import random
from collections import Counter

import numpy as np
import pytest

from fedanswer.common.protocol.answer import Outcome
from fedanswer.member.silo.ledger.entries import LedgerState, Reservation, encode_entry
from fedanswer.member.silo.release import quota as quota_module
from fedanswer.member.silo.release.quota import RETAINED_DAY_COUNT, SECONDS_PER_DAY, Quota

MIDNIGHT_S = 20_000 * SECONDS_PER_DAY
NOON_S = MIDNIGHT_S - SECONDS_PER_DAY / 2
TOP_K = 3
ALICE, BOB = "bank-a/alice", "bank-a/bob"


def admit_batch(quota, timestamp_s, askers, bulk_flags=b""):
    return quota.admit_batch(timestamp_s, askers, np.full(len(askers), TOP_K), bulk_flags)


class SimulatedBoot:
    """One boot whose appends reach `ledger`, a list that outlives it."""

    def __init__(self, ledger, limit=1000, member_limit=10**9, now_s=NOON_S):
        self.ledger = ledger
        self.quota = Quota(
            len(ledger).to_bytes(8),
            LedgerState(ledger).get_entries(Reservation),
            investigator_limit=limit,
            member_limit=member_limit,
            top_k=TOP_K,
            now_s=now_s,
        )
        self.wait_count = 0
        self.commit_top_up()

    def commit_top_up(self):
        if top_up := self.quota.create_top_up():
            self.ledger.extend(top_up.entries)
            self.quota.commit_top_up(top_up)

    def ask(self, asker=ALICE, hit_count=TOP_K, timestamp_s=NOON_S, is_bulk=False):
        admission = admit_batch(self.quota, timestamp_s, [asker], bytes([is_bulk]))
        refusals = self.quota.charge_batch(admission, np.array([hit_count]))
        self.wait_count += not self.quota.is_reserved(admission)
        self.commit_top_up()
        assert self.quota.is_reserved(admission)
        return refusals.get(0, Outcome.CONTRIBUTED)

    def spend_remainder(self, **options):
        released_count = 0
        while self.ask(**options) == Outcome.CONTRIBUTED:
            released_count += TOP_K
        return released_count


def test_refusal_begins_when_fewer_than_top_k_remain_whatever_the_query_matches():
    boot = SimulatedBoot([], limit=10)
    assert [boot.ask(hit_count=count) for count in (3, 3, 0, 1, 1)] == [Outcome.CONTRIBUTED] * 5
    assert admit_batch(boot.quota, NOON_S, [BOB, ALICE]).refusals == {1: Outcome.LIMIT_EXCEEDED}
    assert boot.ask(hit_count=0) == boot.ask(hit_count=1) == Outcome.LIMIT_EXCEEDED
    assert boot.quota.get_usage(NOON_S) == {ALICE: 8}


def test_concurrent_queries_are_refused_only_for_passages_that_were_released():
    boot = SimulatedBoot([], limit=6)
    admission = admit_batch(boot.quota, NOON_S, [ALICE] * 20)
    assert not admission.refusals
    assert boot.quota.charge_batch(admission, np.array([0] * 17 + [3] * 3)) == {
        19: Outcome.LIMIT_EXCEEDED
    }
    assert not boot.quota.is_reserved(admission)
    boot.commit_top_up()
    assert boot.quota.is_reserved(admission)


@pytest.mark.parametrize("query_count", [0, 1, 8, 9, 100])
def test_crash_forfeits_at_most_five_percent(query_count):
    boot = SimulatedBoot(ledger := [], limit=1200)
    for _ in range(query_count):
        boot.ask()
    assert 1140 <= TOP_K * query_count + SimulatedBoot(ledger, 1200).spend_remainder() <= 1200


@pytest.mark.parametrize("query_count", [0, 10, 25])
def test_fenced_boot_and_its_successor_together_release_exactly_the_limit(query_count):
    fenced = SimulatedBoot(ledger := [], limit=1200)
    for _ in range(query_count):
        fenced.ask()
    for _ in range(400):
        admission = admit_batch(fenced.quota, NOON_S, [ALICE])
        fenced.quota.charge_batch(admission, np.array([TOP_K]))
        query_count += fenced.quota.is_reserved(admission)
    successor = SimulatedBoot(ledger, limit=1200)
    successor_count = successor.spend_remainder()
    assert TOP_K * query_count + successor_count == successor.quota.get_usage(NOON_S)[ALICE] == 1200


@pytest.mark.parametrize("hit_query_count", [0, 1, 10])
def test_crash_during_a_burst_forfeits_one_block_beyond_its_real_passages(hit_query_count):
    boot = SimulatedBoot(ledger := [], limit=60)
    admissions = [admit_batch(boot.quota, NOON_S, [ALICE] * 64) for _ in range(3)]
    boot.quota.charge_batch(
        admissions[0], np.array([3] * hit_query_count + [0] * (64 - hit_query_count))
    )
    boot.commit_top_up()
    assert SimulatedBoot(ledger, limit=60).spend_remainder() == 57 - 3 * hit_query_count


def test_charge_of_a_reply_that_expired_during_its_top_up_leaves_the_ledger():
    boot = SimulatedBoot(ledger := [], limit=60)
    admission = admit_batch(boot.quota, NOON_S, [ALICE] * 64)
    boot.quota.charge_batch(admission, np.array([3] * 64))
    top_up = boot.quota.create_top_up()
    ledger.extend(top_up.entries)
    boot.quota.refund_queries(admission, range(len(admission.entries)))
    boot.quota.commit_top_up(top_up)
    boot.commit_top_up()
    assert SimulatedBoot(ledger, limit=60).spend_remainder() == 57


def test_clean_stops_forfeit_nothing_and_end_charging():
    ledger = []
    for _ in range(30):
        boot = SimulatedBoot(ledger, limit=300)
        boot.ask()
        admission = admit_batch(boot.quota, NOON_S, [ALICE])
        ledger.extend(boot.quota.close())
        assert boot.quota.charge_batch(admission, np.array([3])) == {0: Outcome.RECOVERING}
    boot = SimulatedBoot(ledger, limit=300)
    assert boot.quota.get_usage(NOON_S) == {ALICE: 90}
    assert (boot.spend_remainder(), boot.spend_remainder(asker=BOB)) == (210, 300)


@pytest.mark.parametrize("limit", [30, 300, 100_000])
def test_any_number_of_crashes_leaves_most_of_the_days_limit(limit):
    ledger, released_count = [], 0
    for _ in range(150):
        boot = SimulatedBoot(ledger, limit)
    assert not boot.quota.is_forfeited(NOON_S, TOP_K)
    while boot.ask() == Outcome.CONTRIBUTED:
        released_count += TOP_K
    assert 0.57 * limit <= released_count <= limit
    assert boot.ask() == Outcome.LIMIT_EXCEEDED
    assert boot.ask(timestamp_s=MIDNIGHT_S) == Outcome.CONTRIBUTED
    assert ledger[-1].investigator_block == max(TOP_K, limit // 20)


@pytest.mark.parametrize(("old_limit", "limit"), [(3, 3), (5, 5), (10_000, 30), (10**6, 1000)])
def test_forfeited_limit_makes_the_silo_missed_and_refuses_nobody(old_limit, limit):
    ledger = []
    for _ in range(25):
        SimulatedBoot(ledger, old_limit)
    boot = SimulatedBoot(ledger, limit)
    assert boot.ask() == Outcome.QUOTA_FORFEITED
    assert boot.quota.is_forfeited(NOON_S, TOP_K)
    assert not boot.quota.is_forfeited(MIDNIGHT_S, TOP_K)


def test_investigator_who_spends_the_remainder_after_one_crash_is_refused():
    SimulatedBoot(ledger := [])
    boot = SimulatedBoot(ledger)
    boot.spend_remainder()
    assert boot.ask() == Outcome.LIMIT_EXCEEDED


def test_invented_investigators_share_the_member_limit():
    boot = SimulatedBoot([], limit=30, member_limit=60)
    outcomes = Counter(boot.ask(f"bank-a/{index}") for index in range(50))
    assert outcomes == {Outcome.CONTRIBUTED: 20, Outcome.LIMIT_EXCEEDED: 30}
    assert boot.ask("bank-b/carol") == Outcome.CONTRIBUTED


@pytest.mark.parametrize("restart", [None, "stop", "crash"])
def test_bulk_queries_leave_half_of_the_member_limit_to_investigators(restart):
    boot = SimulatedBoot(ledger := [], limit=6000, member_limit=1200)
    bulk_count = sum(
        TOP_K * (boot.ask(BOB, is_bulk=True) == Outcome.CONTRIBUTED) for _ in range(150)
    )
    if restart:
        ledger.extend(boot.quota.close() if restart == "stop" else [])
        boot = SimulatedBoot(ledger, limit=6000, member_limit=1200)
    bulk_count += boot.spend_remainder(asker=BOB, is_bulk=True)
    assert boot.ask("bank-a/new-program", is_bulk=True) == Outcome.LIMIT_EXCEEDED
    assert boot.ask("bank-b/program", is_bulk=True) == Outcome.CONTRIBUTED
    forfeited_share = 0.05 * (restart == "crash")
    assert 600 * (1 - forfeited_share) <= bulk_count <= 600
    assert 600 - 1200 * forfeited_share <= boot.spend_remainder() <= 1200 - bulk_count


def test_investigator_has_one_limit_for_bulk_and_other_queries():
    boot = SimulatedBoot([], limit=12)
    admission = admit_batch(boot.quota, NOON_S, [ALICE] * 6, bytes([0, 1] * 3))
    assert boot.quota.charge_batch(admission, np.full(6, TOP_K)).keys() == {4, 5}


def test_refund_returns_a_bulk_charge():
    boot = SimulatedBoot([], member_limit=12)
    admission = admit_batch(boot.quota, NOON_S, [BOB] * 2, bytes([1, 1]))
    assert not boot.quota.charge_batch(admission, np.full(2, TOP_K))
    boot.quota.refund_queries(admission, [0, 1])
    assert boot.spend_remainder(asker=BOB, is_bulk=True) == 6


def test_periodic_reviews_keep_steady_traffic_from_causing_top_ups():
    boot, askers = SimulatedBoot(ledger := [], limit=12_000), [ALICE] * 40 + [BOB, "bank-b/carol"]
    for _ in range(300):
        boot.quota.charge_batch(admit_batch(boot.quota, NOON_S, askers), np.zeros(len(askers), int))
        assert not boot.quota.is_top_up_due
        boot.quota.review_accounts(NOON_S, 3)
        boot.commit_top_up()
    assert sum(BOB in entry.accounts for entry in ledger) == 3  # One for each half of a block.


def test_review_opens_the_next_day_before_its_first_query():
    boot = SimulatedBoot([])
    boot.quota.review_accounts(MIDNIGHT_S - 50, 15)
    boot.commit_top_up()
    assert (boot.ask(timestamp_s=MIDNIGHT_S), boot.wait_count) == (Outcome.CONTRIBUTED, 0)


def test_boots_send_their_top_ups_after_different_queries():
    query_counts = set()
    for index in range(8):
        boot = SimulatedBoot(ledger := [Reservation(b"", 0, 0, 0, {})] * index, limit=12_000)
        while len(ledger) == index + 1:
            boot.ask()
        query_counts.add(boot.quota.get_usage(NOON_S)[ALICE])
    assert len(query_counts) > 4


def test_invented_investigators_cannot_exhaust_memory(monkeypatch):
    monkeypatch.setattr(quota_module, "MAX_INVESTIGATORS_PER_MEMBER", 10)
    boot = SimulatedBoot([])
    outcomes = Counter(boot.ask(f"bank-a/{index}", hit_count=0) for index in range(50))
    assert outcomes == {Outcome.CONTRIBUTED: 10, Outcome.LIMIT_EXCEEDED: 40}
    assert boot.ask("bank-a/0") == boot.ask("bank-b/carol") == Outcome.CONTRIBUTED
    assert len(boot.quota.close()[0].accounts) < 15


def test_top_up_schedule_and_sizes_do_not_depend_on_hits():
    def observe_appends(hit_count):
        boot = SimulatedBoot(ledger := [], limit=600)
        trace = []
        for index in range(600):  # With hits, this runs past the limit.
            boot.ask(BOB if index % 7 == 0 else ALICE, hit_count, is_bulk=index % 3 == 0)
            if index % 4 == 0:
                boot.quota.review_accounts(NOON_S, 3)
            trace.append((len(ledger), boot.wait_count))
        return trace, [len(encode_entry(entry)) for entry in ledger]

    assert observe_appends(0) == observe_appends(1) == observe_appends(TOP_K)


def test_steady_traffic_never_waits_even_across_midnight():
    boot = SimulatedBoot([], limit=600)
    outcomes = Counter(boot.ask(timestamp_s=MIDNIGHT_S + offset) for offset in range(-300, 300))
    assert outcomes == {Outcome.CONTRIBUTED: 400, Outcome.LIMIT_EXCEEDED: 200}
    assert boot.wait_count == 0


def test_batch_admitted_while_its_day_is_opening_is_not_left_waiting():
    boot = SimulatedBoot([])
    admit_batch(boot.quota, MIDNIGHT_S, [ALICE])
    opening = boot.quota.create_top_up()
    admission = admit_batch(boot.quota, MIDNIGHT_S, [BOB])
    boot.quota.charge_batch(admission, np.array([3]))
    assert not boot.quota.is_reserved(admission)
    boot.quota.commit_top_up(opening)
    boot.commit_top_up()
    assert boot.quota.is_reserved(admission)


def test_clock_set_back_finds_the_earlier_day_spent():
    boot = SimulatedBoot(ledger := [], limit=30)
    boot.spend_remainder()
    boot = SimulatedBoot(ledger, limit=30, now_s=MIDNIGHT_S)
    assert boot.ask() == Outcome.LIMIT_EXCEEDED
    for day in range(RETAINED_DAY_COUNT + 1):
        assert boot.ask(timestamp_s=MIDNIGHT_S + day * SECONDS_PER_DAY) == Outcome.CONTRIBUTED
    assert admit_batch(boot.quota, NOON_S, [ALICE]) is None


def count_releases_under_faults(seed, limit, is_fenced=True):
    """Interleave boots, of which the superseded ones keep releasing, as a paused process does."""
    generator = random.Random(seed)
    ledger, released, admissions, charges, top_ups = [], Counter(), [], [], []
    boots = [SimulatedBoot(ledger, limit).quota]
    for _ in range(600):
        quota = generator.choice([boots[-1], generator.choice(boots)])
        step = generator.random()
        if step < 0.35:
            askers = generator.choices([ALICE, BOB], [3, 1], k=generator.randint(1, 5))
            if admission := admit_batch(quota, MIDNIGHT_S + generator.uniform(-60, 20), askers):
                admissions.append((quota, admission, askers))
        elif step < 0.75:
            if admissions:
                quota, admission, askers = admissions.pop(generator.randrange(len(admissions)))
                counts = [generator.randint(0, TOP_K) for _ in askers]
                refusals = quota.charge_batch(admission, np.array(counts))
                names = [
                    a for i, a in enumerate(askers) if i not in refusals for _ in range(counts[i])
                ]
                charges.append((quota, admission, names))
            if charges and generator.random() < 0.05:
                quota, admission, _ = charges.pop(generator.randrange(len(charges)))
                quota.refund_queries(admission, range(len(admission.entries)))
            if reserved := [i for i, item in enumerate(charges) if item[0].is_reserved(item[1])]:
                _, admission, names = charges.pop(generator.choice(reserved))
                released.update((admission.day.number, name) for name in names)
        elif step < 0.87:
            if step < 0.78:
                quota.review_accounts(MIDNIGHT_S - 40, 3)
            if (top_up := quota.create_top_up()) and (quota is boots[-1] or not is_fenced):
                top_ups.append((quota, top_up))
                ledger.extend(top_up.entries)
            elif top_up and generator.random() < 0.5:  # Never acknowledged, but on a local disk.
                ledger.extend(top_up.entries)
        elif step < 0.985:
            if top_ups:
                quota, top_up = top_ups.pop(0)
                quota.commit_top_up(top_up)
        else:
            ledger.extend(quota.close() if generator.random() < 0.3 else quota.pop_new_accounts())
            generator.shuffle(ledger)
            boots.append(SimulatedBoot(ledger, limit).quota)
    return max(released.values())


@pytest.mark.parametrize("limit", [10, 60, 150])
def test_limit_holds_across_overlapping_boots(limit):
    assert max(count_releases_under_faults(seed, limit) for seed in range(100)) == limit


def test_simulation_detects_missing_fencing():
    assert max(count_releases_under_faults(seed, 60, is_fenced=False) for seed in range(20)) > 60


@pytest.mark.parametrize("is_stopped_cleanly", [False, True])
def test_only_a_crash_of_the_same_day_needs_the_aggregators_askers(is_stopped_cleanly):
    first = SimulatedBoot(ledger := [])
    first.ask()
    assert not first.quota.has_crashed(NOON_S)
    if is_stopped_cleanly:
        ledger.extend(first.quota.close())
    quota = SimulatedBoot(ledger).quota
    assert (quota.has_crashed(NOON_S), quota.has_crashed(MIDNIGHT_S)) == (
        not is_stopped_cleanly,
        False,
    )
