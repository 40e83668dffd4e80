"""Prove that a service's members signed some policies, without the rest of its chain.

A policy is signed by the roster of its predecessor. So a proof needs only the first policy, and
each one that changes who may sign.
"""

from functools import lru_cache
from itertools import pairwise

from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import compute_digest, encode_message
from fedanswer.common.protocol.policy import (
    Policy,
    PolicyChain,
    SignedPolicy,
    decode_policy,
    verify_signatures,
)
from fedanswer.common.protocol.policy_rules import check_rule

MAX_VERIFIED_STEPS = 4096

# Digests of a policy and of a SignedPolicy of its roster. A gateway verifies the same ones all day.
_verified_steps: set[tuple[bytes, bytes]] = set()


def _get_authority(policy: Policy) -> tuple[int, dict[str, bytes]]:
    return policy.signature_threshold, {each.name: each.signing_key for each in policy.members}


@lru_cache(maxsize=16)
def select_policies(chain: PolicyChain, versions: frozenset[int]) -> list[SignedPolicy]:
    """Return the policies of a PolicyProof of `versions`, or raise VerificationError.

    They are verified here, because a CachedChain may hold a damaged signature of an older version.
    """
    authorities = map(_get_authority, chain.policies[: max(versions)])
    changes = {version for version, (old, new) in enumerate(pairwise(authorities), 2) if old != new}
    policies = [chain.signed_policies[version - 1] for version in sorted({1, *changes, *versions})]
    PolicyProof(PolicyChain(chain.service_id), policies)
    return policies


class PolicyProof(PolicyChain):
    """A read-only chain with gaps. It agrees with `known_chain` on every version that both have."""

    def __init__(self, known_chain: PolicyChain, signed_policies: list[SignedPolicy]) -> None:
        self._by_version: dict[int, Policy] = {}
        super().__init__(known_chain.service_id)
        authority_digest = b""
        for signed in signed_policies:
            policy, digest = decode_policy(signed.body), compute_digest(signed.body)
            check_rule(
                policy.version > self.version
                and (self.version > 0 or digest.hex() == self.service_id)
                and known_chain.digests[policy.version - 1 : policy.version] in ([], [digest]),
                f"policy_version={policy.version} is not chained from service_id={self.service_id}",
            )
            authority = self.current if self.version else policy
            if (
                self.version < known_chain.version < policy.version
            ):  # No former roster may extend it.
                authority, authority_digest = known_chain.current, known_chain.digests[-1]
            step = authority_digest, compute_digest(encode_message(signed))
            if step not in _verified_steps:
                verify_signatures(signed, authority)
                if len(_verified_steps) < MAX_VERIFIED_STEPS:
                    _verified_steps.add(step)
            self._by_version[policy.version], authority_digest = policy, digest

    @property
    def version(self) -> int:
        return next(reversed(self._by_version), 0)

    def get_policy(self, version: int) -> Policy:
        if version not in self._by_version:
            raise VerificationError("unknown_policy", f"policy_version={version} is not proven")
        return self._by_version[version]


class CachedChain(PolicyChain):
    """A chain that starts from `cached_policies`, which a client verified before it stored them.

    The last of them commits to all others by digest, so its proof authenticates the whole cache.
    """

    def __init__(self, service_id: str, cached_policies: list[SignedPolicy]) -> None:
        self._is_loaded = False
        super().__init__(service_id, cached_policies)
        self._is_loaded = True
        if self.version:
            select_policies(self, frozenset([self.version]))  # Verifies that proof.

    def _check_rules(self, policy: Policy) -> None:
        if self._is_loaded:
            super()._check_rules(policy)

    def _verify_signatures(self, signed: SignedPolicy, authority: Policy) -> None:
        if self._is_loaded:
            super()._verify_signatures(signed, authority)
