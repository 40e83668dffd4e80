import os
import random

import pytest
from Cryptodome.Protocol.SecretSharing import Shamir
from msgspec.structs import replace

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import decrypt_share
from fedanswer.common.crypto.symmetric import decrypt_record
from fedanswer.common.protocol.policy_rules import find_key_exposure
from fedanswer.enclave.aggregator.keyring import (
    Keyring,
    compute_key_digest,
    create_manifest,
)
from fedanswer.enclave.aggregator.shamir import combine_shares, split_key
from tests.consortium import MEASUREMENT, OTHER_MEASUREMENT, MemoryConsortium
from tests.support import expect_error

LOW_ORDER_KEYS = [bytes(32), (1).to_bytes(32, "little"), (2**255 - 20).to_bytes(32, "little")]


@pytest.fixture
def consortium():
    consortium = MemoryConsortium(member_count=5)
    consortium.rotate_key()
    return consortium


def can_rebuild_key(consortium, names):
    policy = consortium.chain.current
    shares = [decrypt_share(policy, name, consortium.keys[name]) for name in names]
    return compute_key_digest(combine_shares(shares)) == policy.key_manifest.key_digest


def get_exposure(consortium):
    return find_key_exposure(consortium.chain, consortium.chain.current)


def test_majority_recovers_every_epoch_and_minority_none(consortium):
    [old_key] = consortium.recover_keyring(["bank-0", "bank-1", "bank-2"]).keys
    consortium.rotate_key()
    first_key, second_key = consortium.recover_keyring(["bank-4", "bank-3", "bank-2"]).keys
    assert first_key == old_key != second_key
    assert can_rebuild_key(consortium, ["bank-0", "bank-1", "bank-4"])
    assert not can_rebuild_key(consortium, ["bank-0", "bank-1"])


@pytest.mark.parametrize("key", [bytes(32), b"\xff" * 32, bytes(range(32))])
@pytest.mark.parametrize(("threshold", "count"), [(1, 1), (2, 3), (151, 300)])
def test_shares_of_one_size_encode_the_key_only_from_the_threshold(key, threshold, count):
    shares = random.Random(count).sample(split_key(key, threshold, count), threshold)
    assert {len(share) for share in shares} == {35}
    assert combine_shares(shares) == key
    assert threshold == 1 or combine_shares(shares[1:]) != key


def test_shares_of_release_2_still_encode_their_key():
    key = os.urandom(32)
    halves = Shamir.split(3, 5, key[:16]), Shamir.split(3, 5, key[16:])
    shares = [a + b + number.to_bytes(2) for (number, a), (_, b) in zip(*halves, strict=True)]
    assert combine_shares(shares[2:]) == key


def test_members_do_not_sign_a_key_that_the_operator_made(consortium):
    attested = consortium.create_storage_key()
    forged = PrivateKeys.generate().sign_bytes("key manifest", attested.signed.body)
    with expect_error("invalid_signature"):
        consortium.adopt_policy(storage_key=replace(attested, signed=forged))
    with expect_error("measurement_not_approved"):
        consortium.adopt_policy(storage_key=consortium.create_storage_key(OTHER_MEASUREMENT))


def test_no_policy_can_lose_the_storage_key(consortium):
    stale = consortium.create_storage_key()
    consortium.rotate_key()
    for changes in (
        {"storage_key": stale},
        {"storage_key": consortium.create_storage_key(removed_members=["bank-0"])},
        {"overrides": {"storage_key": None}},
        {"removed_members": ["bank-0", "bank-1", "bank-2"], "values": {"quorum": 1}},
    ):
        with expect_error("invalid_policy"):
            consortium.adopt_policy(**changes)


@pytest.mark.parametrize("defect", ["no_key", "another_key", "extra_epoch"])
def test_new_key_must_wrap_exactly_the_current_keys(consortium, defect):
    chain, keys = consortium.chain, consortium.recover_keyring().keys
    previous_keys = {"no_key": [], "another_key": [bytes(32)], "extra_epoch": keys * 2}[defect]
    policy = chain.current
    manifest = create_manifest(policy, chain.digests[-1], previous_keys, policy.members)
    with expect_error("invalid_policy"):
        chain.extend([consortium.sign_successor(storage_key=consortium.attest_manifest(manifest))])


def test_policy_that_arrives_during_creation_does_not_adopt_the_stale_key():
    consortium = MemoryConsortium()
    job = Keyring(consortium.chain).prepare_manifest(consortium.chain.current.members)
    consortium.rotate_key()
    assert job().policy_digest == consortium.chain.digests[0]
    with expect_error("unavailable"):
        Keyring(consortium.chain).prepare_manifest(consortium.chain.current.members)


def test_wrong_or_repeated_shares_do_not_prevent_recovery(consortium):
    policy, keyring = consortium.chain.current, Keyring(consortium.chain)
    shares = {name: decrypt_share(policy, name, keys) for name, keys in consortium.keys.items()}
    assert not keyring.add_share("bank-0", bytes(32) + shares["bank-0"][32:])
    assert not keyring.add_share("bank-0", shares["bank-4"])
    for name in ("bank-1", "bank-1", "bank-2"):
        assert not keyring.add_share(name, shares[name])
    assert not keyring.accept_keys([bytes(32)])
    assert keyring.accept_keys(keyring.add_share("bank-3", shares["bank-3"])())


def test_founders_cannot_rebuild_the_key_after_growth_from_3_to_120():
    consortium = MemoryConsortium()
    consortium.rotate_key()
    founders, old_keys = list(consortium.keys), consortium.recover_keyring().keys
    newcomers = [consortium.create_member(f"new-{index}") for index in range(117)]
    with expect_error("invalid_policy"):
        consortium.adopt_policy(added_members=newcomers[:1])
    consortium.rotate_key(added_members=newcomers)
    assert not can_rebuild_key(consortium, founders)
    assert not consortium.recover_keyring([each.name for each in newcomers[:60]]).keys
    assert consortium.recover_keyring([each.name for each in newcomers[:61]]).keys[:1] == old_keys


def test_key_for_an_unsigned_roster_does_not_reveal_the_current_key(consortium):
    [current_key], operator = consortium.recover_keyring().keys, MemoryConsortium(member_count=1)
    manifest = consortium.recover_keyring().prepare_manifest(operator.chain.current.members)()
    share = operator.keys["bank-0"].decrypt("share", manifest.shares["bank-0"].ciphertext)
    unwrapped = decrypt_record(combine_shares([share]), "previous keys", manifest.previous_keys)
    assert current_key not in unwrapped


def test_rotation_needs_the_signers_approval_shares(consortium):
    signed = consortium.sign_successor(storage_key=consortium.create_storage_key())
    for shares in ({}, signed.approval_shares | {"bank-0": signed.approval_shares["bank-1"]}):
        with expect_error("invalid_policy"):
            consortium.chain.extend([replace(signed, approval_shares=shares)])


def test_revocation_exposes_the_key_until_it_is_rotated(consortium):
    consortium.adopt_policy(approved_measurements=[OTHER_MEASUREMENT])
    assert not get_exposure(consortium)
    consortium.adopt_policy(revoked_measurements=[OTHER_MEASUREMENT])
    consortium.adopt_policy()
    assert "revoked code" in get_exposure(consortium)
    consortium.rotate_key()
    assert not get_exposure(consortium)
    with expect_error("measurement_not_approved"):
        consortium.rotate_key(
            approved_measurements=[OTHER_MEASUREMENT], revoked_measurements=[MEASUREMENT]
        )


def test_replaced_member_key_holds_no_share_until_the_rotation(consortium):
    signers = dict(consortium.keys)
    consortium.adopt_policy(signers=signers, updated_members=[consortium.create_member("bank-0")])
    assert not decrypt_share(consortium.chain.current, "bank-0", consortium.keys["bank-0"])
    assert "replaced key" in get_exposure(consortium)
    consortium.rotate_key()
    assert len(consortium.recover_keyring(["bank-0", "bank-1", "bank-2"]).keys) == 2


@pytest.mark.parametrize("key", LOW_ORDER_KEYS)
def test_low_order_key_cannot_join(key):
    consortium = MemoryConsortium()
    member = replace(consortium.create_member("new"), encryption_key=key)
    with expect_error("invalid_policy"):
        consortium.adopt_policy(added_members=[member])


def test_format_1_chain_loads_and_rotates_but_members_sign_no_more_of_it():
    consortium, format_1 = MemoryConsortium(format_version=1), {"format_version": 1}
    member = replace(consortium.create_member("new"), encryption_key=LOW_ORDER_KEYS[0])
    consortium.chain.extend([consortium.sign_successor(overrides=format_1, added_members=[member])])
    with expect_error("invalid_policy"):
        consortium.adopt_policy(overrides=format_1)
    consortium.rotate_key()
    consortium.rotate_key()
    assert len(consortium.recover_keyring().keys) == 2
    with expect_error("invalid_policy"):
        consortium.chain.extend([consortium.sign_successor(overrides=format_1)])
