import pytest

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.protocol import policy
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from tests.consortium import MemoryConsortium
from tests.support import expect_error

CONSORTIUM = MemoryConsortium()


def test_majority_extends_the_chain_and_old_policies_change_nothing():
    chain = CONSORTIUM.copy_chain()
    majority = {name: CONSORTIUM.keys[name] for name in ("bank-1", "bank-2")}
    chain.extend([CONSORTIUM.sign_successor(majority, values={"quorum": 3})])
    chain.extend(CONSORTIUM.chain.signed_policies)
    assert (chain.version, chain.current.quorum) == (2, 3)


@pytest.mark.parametrize(
    "options",
    [
        {"signers": {"bank-0": CONSORTIUM.keys["bank-0"]}},
        {"signers": dict.fromkeys(CONSORTIUM.keys, CONSORTIUM.keys["bank-0"])},
        {"signers": {"bank-0": CONSORTIUM.keys["bank-0"], "operator": PrivateKeys.generate()}},
        {"overrides": {"previous_digest": bytes(32)}},
        {"overrides": {"version": 3}},
        {"overrides": {"measurements": ()}},
        {"overrides": {"quorum": 0}},
        {"overrides": {"signature_threshold": 1}},
        {"overrides": {"store_slot_count": 1}},
    ],
)
def test_invalid_successor_is_rejected(options):
    chain = CONSORTIUM.copy_chain()
    with expect_error("invalid_policy", "invalid_signature"):
        chain.extend([CONSORTIUM.sign_successor(**options)])
    assert chain.version == 1


def test_successor_is_authorized_by_the_old_roster():
    outsiders = MemoryConsortium()
    overrides = {"members": outsiders.chain.current.members}
    with expect_error("invalid_signature"):
        CONSORTIUM.copy_chain().extend([CONSORTIUM.sign_successor(outsiders.keys, overrides)])


def test_genesis_must_match_the_pinned_service_id():
    with expect_error("invalid_policy"):
        PolicyChain(CONSORTIUM.chain.service_id, MemoryConsortium().chain.signed_policies)


def test_policy_expires():
    with expect_error("policy_expired"):
        CONSORTIUM.chain.get_unexpired(CONSORTIUM.chain.current.expires_at_s)


def test_unsigned_successor_is_rejected_before_it_is_decoded(monkeypatch):
    chain, signed, bodies = CONSORTIUM.copy_chain(), CONSORTIUM.sign_successor(), []
    decode_policy = policy.decode_policy
    monkeypatch.setattr(policy, "decode_policy", lambda b: bodies.append(b) or decode_policy(b))
    for signatures in ({}, dict.fromkeys(signed.signatures, bytes(64))):
        with expect_error("invalid_policy", "invalid_signature"):
            chain.extend([SignedPolicy(signed.body, signatures)])
    assert bodies == []
    chain.extend([signed])
    assert bodies == [signed.body]


def test_chain_keeps_only_the_signatures_and_shares_that_it_verified():
    chain, signed = CONSORTIUM.copy_chain(), CONSORTIUM.sign_successor()
    padding = {"bank-2": bytes(2**20), "nobody": bytes(2**20)}
    chain.extend([SignedPolicy(signed.body, signed.signatures | padding, padding)])
    expected_signatures = {name: signed.signatures[name] for name in ("bank-0", "bank-1")}
    assert chain.signed_policies[-1] == SignedPolicy(signed.body, expected_signatures)
