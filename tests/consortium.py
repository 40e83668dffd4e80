"""An in-memory consortium: members' keys, a platform and a policy chain."""

import time

from msgspec.structs import replace

from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.members import sign_policy
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import Member, PolicyChain
from fedanswer.member.governance.changes import PolicyChanges, create_genesis, create_successor
from fedanswer.platform.attester import Attester

MEASUREMENT = "ab" * 48
OTHER_MEASUREMENT = "cd" * 48


class MemoryConsortium:
    def __init__(self, member_count=3):
        self.attester = Attester.generate()
        self.now_s = time.time()
        self.keys = {f"bank-{index}": PrivateKeys.generate() for index in range(member_count)}
        expiry_s = int(self.now_s) + 86_400
        members = [
            Member(name, "", keys.signing_key, keys.encryption_key, expiry_s)
            for name, keys in self.keys.items()
        ]
        genesis = create_genesis(members, MEASUREMENT, [self.attester.root], 3, expiry_s)
        self.chain = PolicyChain.from_genesis([sign_policy(genesis, self.keys)])

    def sign_successor(self, signers=None, overrides=None, **changes):
        policy = create_successor(self.chain, PolicyChanges(**changes))
        return sign_policy(replace(policy, **(overrides or {})), signers or self.keys)

    def copy_chain(self):
        return PolicyChain.from_genesis(self.chain.signed_policies)

    def create_member_identity(self, name="bank-0"):
        return Identity(self.keys[name], self.copy_chain(), member=name)

    def create_enclave_identity(self, measurement=MEASUREMENT, service_id=None):
        keys = PrivateKeys.generate()
        claims = EnclaveClaims(
            service_id or self.chain.service_id, "aggregator", 0, keys.signing_key
        )
        evidence = self.attester.sign_document(
            measurement, keys.encryption_key, encode_message(claims), self.now_s
        )
        return Identity(keys, self.copy_chain(), evidence=evidence)
