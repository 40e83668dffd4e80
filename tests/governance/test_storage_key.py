import pytest
from msgspec.structs import replace

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import decrypt_share
from fedanswer.common.protocol.policy import AttestedManifest
from fedanswer.enclave.aggregator import keyring
from fedanswer.member.governance.proposals import Proposal, review_proposal
from tests.consortium import MEASUREMENT, OTHER_MEASUREMENT, MemoryConsortium
from tests.support import expect_error


@pytest.fixture
def consortium():
    return MemoryConsortium(member_count=5)


def create_storage_key(consortium, previous_keys=(), measurement=MEASUREMENT):
    chain, enclave = consortium.chain, consortium.create_enclave_identity(measurement)
    manifest = keyring.create_manifest(chain.current, chain.digests[-1], list(previous_keys))
    return AttestedManifest(enclave.keys.sign_message("manifest", manifest), enclave.evidence)


def adopt_policy(consortium, **changes):
    signed = consortium.sign_successor(**changes)
    review_proposal(Proposal(signed.body), consortium.chain)
    consortium.chain.extend([signed])


def recover_keys(consortium, names):
    policy = consortium.chain.current
    shares = [decrypt_share(policy, name, consortium.keys[name]) for name in names]
    return keyring.unwrap_keys(policy.key_manifest, keyring.combine_shares(shares))


def test_majority_recovers_every_epoch_and_minority_none(consortium):
    adopt_policy(consortium, storage_key=create_storage_key(consortium))
    old_keys = recover_keys(consortium, ["bank-0", "bank-1", "bank-2"])
    adopt_policy(consortium, storage_key=create_storage_key(consortium, old_keys))
    first_key, second_key = recover_keys(consortium, ["bank-4", "bank-3", "bank-2"])
    assert first_key == old_keys[0] != second_key
    with expect_error("invalid_ciphertext"):
        recover_keys(consortium, ["bank-0", "bank-1"])


def test_members_do_not_sign_a_key_that_the_operator_made(consortium):
    attested = create_storage_key(consortium)
    forged = PrivateKeys.generate().sign_bytes("manifest", attested.signed.body)
    with expect_error("invalid_signature"):
        adopt_policy(consortium, storage_key=replace(attested, signed=forged))
    with expect_error("measurement_not_approved"):
        adopt_policy(consortium, storage_key=create_storage_key(consortium, (), OTHER_MEASUREMENT))


def test_no_policy_can_lose_the_storage_key(consortium):
    stale = create_storage_key(consortium)
    adopt_policy(consortium, storage_key=create_storage_key(consortium))
    for changes in (
        {"storage_key": stale},
        {"overrides": {"storage_key": None}},
        {"removed_members": ["bank-0", "bank-1", "bank-2"], "values": {"quorum": 1}},
    ):
        with expect_error("invalid_policy"):
            adopt_policy(consortium, **changes)
