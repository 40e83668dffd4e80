"""An in-memory consortium: members' keys, a platform and a policy chain."""

import time

from msgspec.structs import replace

from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import decrypt_share, sign_policy
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import AttestedManifest, Member, PolicyChain
from fedanswer.common.protocol.proposals import Proposal
from fedanswer.enclave.aggregator.keyring import Keyring
from fedanswer.member.governance.changes import PolicyChanges, create_genesis, create_successor
from fedanswer.member.governance.proposals import review_proposal
from fedanswer.platform.attester import Attester

MEASUREMENT = "ab" * 48
OTHER_MEASUREMENT = "cd" * 48


class MemoryConsortium:
    def __init__(self, member_count=3, **values):
        self.attester = Attester.generate()
        self.now_s = time.time()
        self.keys = {}
        members = [self.create_member(f"bank-{index}") for index in range(member_count)]
        expiry_s = int(self.now_s) + 86_400
        genesis = create_genesis(members, MEASUREMENT, [self.attester.root], 3, expiry_s, **values)
        self.chain = PolicyChain.from_genesis([sign_policy(genesis, self.keys)])

    def create_member(self, name):
        keys = self.keys[name] = PrivateKeys.generate()
        return Member(name, "", keys.signing_key, keys.encryption_key, int(self.now_s) + 86_400)

    def sign_successor(self, signers=None, overrides=None, **changes):
        policy = create_successor(self.chain, PolicyChanges(**changes))
        return sign_policy(replace(policy, **(overrides or {})), signers or self.keys)

    def adopt_policy(self, **changes):
        """Review, sign and append a successor, as members do."""
        signed = self.sign_successor(**changes)
        review_proposal(Proposal(signed.body), self.chain)
        self.chain.extend([signed])

    def recover_keyring(self, names=None):
        """Return the keyring of a new aggregator to which `names`, or all, send their shares."""
        keyring = Keyring(self.chain)
        for name in names or self.chain.current.member_names:
            share = decrypt_share(self.chain.current, name, self.keys[name])
            if share and (job := keyring.add_share(name, share)):
                keyring.accept_keys(job())
        return keyring

    def create_storage_key(self, measurement=MEASUREMENT, **changes):
        holders = create_successor(self.chain, PolicyChanges(**changes)).members
        return self.attest_manifest(self.recover_keyring().prepare_manifest(holders)(), measurement)

    def attest_manifest(self, manifest, measurement=MEASUREMENT):
        enclave = self.create_enclave_identity(measurement)
        signed = enclave.keys.sign_message("key manifest", manifest)
        return AttestedManifest(signed, enclave.evidence)

    def rotate_key(self, **changes):
        self.adopt_policy(storage_key=self.create_storage_key(**changes), **changes)

    def copy_chain(self):
        return PolicyChain.from_genesis(self.chain.signed_policies)

    def create_member_identity(self, name="bank-0"):
        return Identity(self.keys[name], self.copy_chain(), member=name)

    def create_enclave_identity(
        self, measurement=MEASUREMENT, service_id=None, role="aggregator", slot=0
    ):
        keys = PrivateKeys.generate()
        claims = EnclaveClaims(service_id or self.chain.service_id, role, slot, keys.signing_key)
        evidence = self.attester.sign_document(
            measurement, keys.signing_key, encode_message(claims), self.now_s
        )
        return Identity(keys, self.copy_chain(), evidence=evidence)
