"""How two machines' controls merge through one ledger, whatever their clocks say."""

import copy
import errno
import random
from unittest import mock

import pytest

from fedanswer.common.protocol import credentials
from fedanswer.common.protocol.credentials import (
    MAX_REVOCATIONS_PER_MEMBER,
    Credential,
    Revocation,
    RevocationSet,
    VetoRegistry,
)
from fedanswer.common.protocol.signatures import Signed, verify_signature
from fedanswer.member.silo.controls import BLOCK_PREFIX, PAUSE, Controls
from fedanswer.member.silo.ledger.controls import merge_controls
from fedanswer.member.silo.ledger.entries import LedgerState
from fedanswer.member.silo.trust import TrustDirectory
from tests.consortium import MEASUREMENT, OTHER_MEASUREMENT, MemoryConsortium

NOW_S = 1_800_000_000


def change_control(controls, name, is_set, clock_s):
    with mock.patch("time.time_ns", return_value=int(clock_s * 1e9)):
        controls.change_control(name, is_set)


def synchronize_controls(controls, state):
    for entry in merge_controls(controls, state, "bank-0"):
        state.apply_entry(entry)
    controls.confirm_changes(dict(controls.pending))


@pytest.mark.parametrize("seed", range(200))
def test_only_a_change_that_has_seen_a_pause_lifts_it(seed):
    """The model is an observed-remove set: a lift clears the pauses that its machine knows."""
    generator, state = random.Random(seed), LedgerState()
    machines = [Controls(), Controls()]
    clock_offsets_s = [generator.uniform(-60, 60) for _ in machines]
    known, lifted = [set(), set()], [set(), set()]
    stored, stored_lifted = set(), set()
    for step in range(40):
        index, action = generator.randrange(2), generator.choice(["set", "lift", "sync"])
        if action == "sync":
            synchronize_controls(machines[index], state)
            stored, stored_lifted = stored | known[index], stored_lifted | lifted[index]
            known[index], lifted[index] = set(stored), set(stored_lifted)
        else:
            clock_s = NOW_S + step + clock_offsets_s[index]
            change_control(machines[index], PAUSE, action == "set", clock_s)
            known[index] |= {step} if action == "set" else set()
            lifted[index] |= known[index] if action == "lift" else set()
        assert machines[index].is_paused or known[index] <= lifted[index]
    synchronize_controls(machines[0], state)
    change_control(machines[0], PAUSE, False, NOW_S - 60)
    for controls in machines[0], Controls():
        synchronize_controls(controls, state)
        assert not controls.is_paused


def test_deleted_file_lifts_no_stored_or_pending_restriction():
    known, state = Controls(), LedgerState()
    known.change_control(MEASUREMENT, True)
    synchronize_controls(known, state)
    known.change_control(PAUSE, True)
    recreated = Controls()
    recreated.change_control(MEASUREMENT, False)
    recreated.restore_from(known)
    assert (recreated.is_paused, recreated.vetoed_measurements) == (True, {MEASUREMENT})
    assert recreated.pending == known.pending


def test_outdated_silo_cannot_replace_a_newer_veto_list():
    consortium, registry, state = MemoryConsortium(), VetoRegistry(), LedgerState()

    def publish_vetoes(controls):
        signed = consortium.keys["bank-0"].sign_message(
            "veto list", controls.create_veto_list("bank-0")
        )
        registry.add_list(signed, consortium.chain.current)
        return registry.get_measurements("bank-0")

    primary = Controls()
    change_control(primary, OTHER_MEASUREMENT, True, NOW_S + 60)
    synchronize_controls(primary, state)
    standby = copy.deepcopy(primary)
    change_control(standby, MEASUREMENT, True, NOW_S)
    assert publish_vetoes(standby) == publish_vetoes(primary) == {MEASUREMENT, OTHER_MEASUREMENT}
    change_control(standby, OTHER_MEASUREMENT, False, NOW_S)
    assert publish_vetoes(standby) == publish_vetoes(primary) == {MEASUREMENT}
    synchronize_controls(standby, state)
    change_control(standby, MEASUREMENT, False, NOW_S)
    assert publish_vetoes(standby) == publish_vetoes(primary) == set()


def test_veto_that_is_lifted_before_it_reaches_the_ledger_is_withdrawn():
    controls = Controls()
    controls.change_control(MEASUREMENT, True)
    first_list = controls.create_veto_list("bank-0")
    controls.change_control(MEASUREMENT, False)
    synchronize_controls(controls, LedgerState())
    assert controls.create_veto_list("bank-0").order_key > first_list.order_key


def test_lifted_veto_replaces_the_list_in_a_profile_of_release_0_3_0():
    controls = Controls()
    change_control(controls, MEASUREMENT, True, NOW_S)
    profile_list = credentials.VetoList("bank-0", NOW_S + 100, frozenset([MEASUREMENT]))
    change_control(controls, MEASUREMENT, False, NOW_S + 200)
    assert controls.create_veto_list("bank-0").order_key > profile_list.order_key
    assert Controls().create_veto_list("bank-0").order_key < profile_list.order_key


def test_integer_flag_is_stored_as_a_boolean(tmp_path):
    trust = TrustDirectory(tmp_path)
    trust.set_control(PAUSE, 1)
    assert trust.read_controls().is_paused is True


def sign_revocation(consortium, investigator, revoked_at_s):
    revocation = Revocation("bank-0", revoked_at_s, investigator)
    return consortium.keys["bank-0"].sign_message("revocation", revocation)


def is_revoked(revocations, investigator, issued_at_s):
    credential = Credential("", "bank-0", bytes(32), "investigator", investigator, issued_at_s, 0)
    return revocations.is_revoked(credential, investigator)


def test_repeated_revocations_count_once():
    consortium, revocations = MemoryConsortium(), RevocationSet()
    count = MAX_REVOCATIONS_PER_MEMBER
    signed = [sign_revocation(consortium, f"leaver-{n % 25}", float(n)) for n in range(count)]
    signed.append(sign_revocation(consortium, "eve", 5.0))
    revocations.add(signed, consortium.chain)
    assert is_revoked(revocations, "eve", 5.0)
    assert is_revoked(revocations, "leaver-24", count - 1)
    controls = Controls(revocations=set(signed))
    controls.discard_replaced_revocations()
    assert controls.revocations == revocations.signed_revocations == set(signed[-26:])


def test_former_members_revocation_loads_after_a_restart():
    consortium, revocations = MemoryConsortium(), RevocationSet()
    consortium.adopt_policy(removed_members=["bank-0"])
    revocations.add([sign_revocation(consortium, "eve", 5.0)], consortium.chain)
    assert is_revoked(revocations, "eve", 4.0)


def test_peers_frame_costs_a_bounded_number_of_verifications(monkeypatch):
    consortium, revocations = MemoryConsortium(), RevocationSet()
    monkeypatch.setattr(credentials, "verify_signature", spy := mock.Mock(wraps=verify_signature))
    signed = [sign_revocation(consortium, "eve", float(n)) for n in range(3000)]
    forged = [Signed(each.body, bytes(64)) for each in signed]
    assert (revocations.add_from_peer(forged, consortium.chain), spy.call_count) == ([], 1)
    assert revocations.add_from_peer(signed, consortium.chain)
    assert spy.call_count <= 1 + MAX_REVOCATIONS_PER_MEMBER


def test_revocation_of_a_replaced_key_stays_in_effect_and_is_not_passed_on():
    consortium, revocations = MemoryConsortium(), RevocationSet()
    revocations.add([sign_revocation(consortium, "eve", 5.0)], consortium.chain)
    signers = dict(consortium.keys)
    consortium.adopt_policy(signers=signers, updated_members=[consortium.create_member("bank-0")])
    revocations.discard_replaced_keys(consortium.chain)
    assert revocations.signed_revocations == set()
    assert is_revoked(revocations, "eve", 4.0)


def test_copied_controls_enter_an_empty_ledger():
    controls, new_state, standby = Controls(), LedgerState(), Controls()
    controls.change_control(f"{BLOCK_PREFIX}bank-2", True)
    for each, state in ((controls, LedgerState()), (controls, new_state), (standby, new_state)):
        synchronize_controls(each, state)
    assert standby.blocked_members == {"bank-2"}


def test_failed_read_of_a_trust_file_is_no_corruption(tmp_path):
    trust = TrustDirectory(tmp_path)
    trust.set_control("pause", True)
    error = OSError(errno.EMFILE, "Too many open files")
    with (
        mock.patch("pathlib.Path.read_text", side_effect=error),
        pytest.raises(OSError, match="open"),
    ):
        trust.read_controls()
    assert trust.read_controls().is_paused
