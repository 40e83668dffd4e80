"""The lookup budget, over the real ledger encoding."""

import random

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.answer import Outcome
from fedanswer.member.silo.ledger.entries import (
    LedgerState,
    Reservation,
    decode_entry,
    encode_entry,
)
from fedanswer.member.silo.release.budgets import Budgets
from tests.consortium import MemoryConsortium
from tests.index.support import create_plan
from tests.silo.batches import ALICE, create_batch, receive_batch

NOW_S = 1_800_000_000.0
GUESS = "tax_id:536-22-8174"


class Silo:
    def __init__(self, **limits):
        self.consortium, self.payloads, self.boot_count = MemoryConsortium(), [], 0
        self.set_limits(**limits)
        self.boot()

    def set_limits(self, **limits):
        self.consortium.chain.extend([self.consortium.sign_successor(overrides=limits)])

    def boot(self):
        self.boot_count += 1
        self.budgets = Budgets(
            self.boot_count.to_bytes(32),
            LedgerState(map(decode_entry, self.payloads)).get_entries(Reservation),
            investigator_limit=10**6,
            member_limit=10**8,
            chain=self.consortium.chain,
            now_s=NOW_S,
        )
        self.commit_top_up()

    def commit_top_up(self):
        if top_up := self.budgets.create_top_up():
            self.payloads += map(encode_entry, top_up.entries)
            self.budgets.commit_top_up(top_up)

    def ask(self, *subjects, asker=ALICE, timestamp_s=NOW_S, is_bulk=False, **options):
        """Return the refusal of a query without hits. Append only if the reply must wait."""
        plans = [create_plan(subjects=subjects, **options)]
        batch = create_batch(
            plans=plans, askers=[asker], timestamp_s=timestamp_s, bulk_flags=bytes([is_bulk])
        )
        batch, search = receive_batch(batch)
        self.search = search
        charge = self.budgets.admit_batch(batch, search, 0)
        refusals = self.budgets.charge_findings(charge, search, 0)
        if not self.budgets.is_reserved(charge):
            self.commit_top_up()
        assert self.budgets.is_reserved(charge)
        return refusals.get(0)

    def count_remaining(self):
        return next(count for count in range(10_000) if self.ask(GUESS))


def test_misses_and_exclusions_are_charged_and_an_account_is_never_refused():
    silo = Silo(investigator_lookup_limit=3)
    assert silo.ask(GUESS, "identifier:536228175", f"name:Lena Marchetti & -{GUESS}") is None
    assert silo.ask(GUESS) == Outcome.LOOKUP_LIMIT_EXCEEDED
    assert silo.ask("account:536228174") is None
    assert silo.budgets.get_lookup_usage(NOW_S) == {ALICE: 3}
    assert silo.budgets.get_usage(NOW_S) == {}
    assert silo.ask(GUESS, timestamp_s=NOW_S + 86_400) is None


@pytest.mark.parametrize("limit_name", ["investigator_lookup_limit", "member_lookup_limit"])
def test_accounts_search_shape_masked_values_while_over_half_of_the_budget_remains(limit_name):
    silo, decisions = Silo(**{limit_name: 10}), []
    for count in (2, 4, 2, 1, 1):
        assert silo.ask(*["account:536228174"] * count) is None
        decisions.append(silo.search.get_field("searches_masked_values")[0])
    assert decisions == [True, False, True, True, False]
    assert silo.budgets.get_lookup_usage(NOW_S) == {ALICE: 5}
    assert silo.count_remaining() == 5


def test_new_investigator_names_share_the_member_limit():
    silo = Silo(member_lookup_limit=5)
    outcomes = [silo.ask(GUESS, asker=f"bank-1/{index}") for index in range(6)]
    assert outcomes == [None] * 5 + [Outcome.LOOKUP_LIMIT_EXCEEDED]
    assert silo.ask(GUESS, asker="bank-2/carol") is None


def test_bulk_lookups_leave_investigators_their_half_and_their_masked_values():
    silo = Silo(member_lookup_limit=20)
    outcomes = [silo.ask(GUESS, asker=f"bank-1/{index}", is_bulk=True) for index in range(11)]
    assert outcomes == [None] * 10 + [Outcome.LOOKUP_LIMIT_EXCEEDED]
    decisions = []
    for is_bulk in [True] + [False] * 6:
        assert silo.ask("account:536228174", is_bulk=is_bulk) is None
        decisions.append(silo.search.get_field("searches_masked_values")[0])
    assert decisions == [False] + [True] * 5 + [False]
    assert silo.count_remaining() == 5


def test_defaults_make_100_000_guesses_take_months_and_never_stop_a_list_of_accounts():
    silo, options = Silo(), {"searches_masked_values": False}  # As a screening sends it.
    for start in range(0, 10_000, 50):
        assert (
            silo.ask(*[f"account:{500_000_000 + start + n}" for n in range(50)], **options) is None
        )
    assert 180 <= 100_000 / silo.count_remaining() <= 365
    assert 100_000 / silo.consortium.chain.current.member_lookup_limit >= 21


@pytest.mark.parametrize("limit", [5, 19, 40, 500])
def test_crash_forfeits_at_most_five_percent(limit):
    silo = Silo()
    silo.set_limits(investigator_lookup_limit=limit)
    assert silo.ask(GUESS, GUESS) is None
    silo.boot()
    assert 0.95 * limit <= 2 + silo.count_remaining() <= limit


@pytest.mark.parametrize("seed", range(20))
def test_limit_holds_across_crashes_stops_and_policy_changes(seed):
    generator, limit, searched_count = random.Random(seed), 100, 0
    silo = Silo(investigator_lookup_limit=limit)
    for _ in range(120):
        count, event = generator.randint(1, 4), generator.random()
        if silo.ask(*[GUESS] * count) is None:
            searched_count += count
            assert searched_count <= limit
        if event < 0.03:
            silo.payloads += map(encode_entry, silo.budgets.close())
        if event < 0.08:
            silo.boot()
        elif event < 0.12:
            silo.set_limits(investigator_lookup_limit=(limit := generator.randint(60, 160)))
    assert searched_count >= 30


@pytest.mark.parametrize(("delay_s", "expected"), [(1, 1), (13, 1), (59, 1), (125, 1), (131, 2)])
def test_attempt_is_free_for_as_long_as_an_aggregator_could_accept_it(delay_s, expected):
    """A partition can deliver a call's first attempt long after its second was answered."""
    budgets, batch = Silo().budgets, create_batch(plans=[create_plan(subjects=[GUESS])])
    for monotonic_s in (0, delay_s):
        received, search = receive_batch(replace(batch, timestamp_s=NOW_S + monotonic_s))
        charge = budgets.admit_batch(received, search, monotonic_s)
        assert budgets.charge_findings(charge, search, monotonic_s) == {}
    assert budgets.get_lookup_usage(NOW_S) == {ALICE: expected}
