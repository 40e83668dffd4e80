"""No proposal undoes an earlier change of a member, or makes a key that a majority cannot use."""

import pytest
from msgspec.structs import replace

from fedanswer.common.protocol.policy_rules import find_key_exposure
from tests.consortium import OTHER_MEASUREMENT, MemoryConsortium
from tests.support import expect_error

DAY_S = 86_400


def get_member(consortium, name="bank-0"):
    return consortium.chain.current.members_by_name[name]


def create_rotation(consortium):
    """Return the entry that `rotate-key` writes for bank-0, whose old keys keep signing."""
    signers, new = dict(consortium.keys), consortium.create_member("bank-0")
    consortium.keys = signers
    keys = {"signing_key": new.signing_key, "encryption_key": new.encryption_key}
    return replace(get_member(consortium), **keys)


def create_renewal(consortium, name="bank-0"):
    return replace(
        get_member(consortium, name), registered_until_s=int(consortium.now_s) + 9 * DAY_S
    )


def test_renewal_from_before_a_rotation_is_refused():
    consortium = MemoryConsortium()
    renewal = create_renewal(consortium)
    consortium.adopt_policy(updated_members=[create_rotation(consortium)])
    del consortium.keys["bank-0"]
    with expect_error("invalid_policy"):
        consortium.adopt_policy(updated_members=[renewal])
    consortium.adopt_policy(updated_members=[create_renewal(consortium)])


def test_rotation_from_before_a_renewal_keeps_the_renewal():
    consortium = MemoryConsortium()
    rotation, renewal = create_rotation(consortium), create_renewal(consortium)
    consortium.adopt_policy(updated_members=[renewal])
    consortium.adopt_policy(updated_members=[rotation])
    assert get_member(consortium) == replace(
        rotation, registered_until_s=renewal.registered_until_s
    )


def test_conflicting_changes_of_one_member_are_refused():
    consortium = MemoryConsortium(member_count=4, quorum=2)
    rotation, renewal = create_rotation(consortium), create_renewal(consortium)
    for changes in (
        {"updated_members": [rotation, renewal]},
        {"updated_members": [renewal], "removed_members": ["bank-0"]},
        {"suspended_members": ["bank-0"], "reinstated_members": ["bank-0"]},
    ):
        with expect_error("invalid_change"):
            consortium.adopt_policy(**changes)


def test_former_name_returns_only_with_its_last_keys():
    consortium = MemoryConsortium()
    former = get_member(consortium)
    consortium.adopt_policy(removed_members=["bank-0"])
    for member in (consortium.create_member("bank-0"), replace(former, name="bank-9")):
        with expect_error("invalid_policy"):
            consortium.adopt_policy(added_members=[member])
    consortium.adopt_policy(added_members=[former])
    assert get_member(consortium) == former


def test_lapsed_member_does_not_count_toward_the_quorum():
    consortium = MemoryConsortium(quorum=2)
    lapsed = [
        replace(get_member(consortium, name), registered_until_s=1) for name in consortium.keys
    ]
    consortium.adopt_policy(updated_members=lapsed[:1])
    with expect_error("invalid_change"):
        consortium.adopt_policy(suspended_members=["bank-1"])
    consortium.chain.extend([consortium.sign_successor(overrides={"members": tuple(lapsed)})])
    for name in consortium.keys:  # Each renewal is accepted, although the first leaves no quorum.
        consortium.adopt_policy(updated_members=[create_renewal(consortium, name)])


@pytest.mark.parametrize("repeat_count", [1, 2])
def test_key_for_a_roster_with_a_repeated_member_is_refused(repeat_count):
    consortium = MemoryConsortium()
    members = consortium.chain.current.members
    job = consortium.recover_keyring().prepare_manifest(members + members[:1] * repeat_count)
    with expect_error("invalid_policy"):
        consortium.adopt_policy(storage_key=consortium.attest_manifest(job()))


def test_member_without_a_share_makes_a_rotation_due():
    consortium = MemoryConsortium(member_count=4)
    consortium.rotate_key()
    consortium.adopt_policy(added_members=[consortium.create_member("bank-4")])
    assert "not every majority" in find_key_exposure(consortium.chain, consortium.chain.current)
    consortium.rotate_key()
    assert not find_key_exposure(consortium.chain, consortium.chain.current)


@pytest.mark.parametrize("is_retired", [False, True])
def test_retired_code_cannot_create_the_key(is_retired):
    consortium = MemoryConsortium()
    consortium.now_s -= 120  # The evidence precedes the retirement.
    retired_at_s = int(consortium.now_s) + (60 if is_retired else DAY_S)
    consortium.adopt_policy(approved_measurements=[OTHER_MEASUREMENT], retired_at_s=retired_at_s)
    if is_retired:
        with expect_error("measurement_not_approved"):
            consortium.rotate_key()
    else:
        consortium.rotate_key()
    assert (consortium.chain.current.storage_key is None) == is_retired
