"""Decide whether a client may send its requests to an aggregator."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from fedanswer.common.attestation.enclave import VerifiedEnclave, verify_enclave
from fedanswer.common.errors import FedanswerError, VerificationError
from fedanswer.common.protocol.credentials import Credential, VetoRegistry
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.host import EnclaveStatus, HostKind
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.policy_exchange import exchange_policies
from fedanswer.common.protocol.signatures import Signed, verify_signature
from fedanswer.member.client.profile import Profile

# Well below the 300 s for which an aggregator accepts a request key that it has replaced.
VERIFICATION_INTERVAL_S = 60.0

SendRequest = Callable[[HostKind, bytes], Awaitable[bytes]]


@dataclass(frozen=True, slots=True)
class VerifiedAggregator:
    """An approved aggregator boot, and the ephemeral key that requests are encrypted to."""

    enclave: VerifiedEnclave
    request_key: bytes
    policy_version: int
    verified_at_s: float
    expires_at_s: float

    @property
    def renews_at_s(self) -> float:
        return self.expires_at_s - (self.expires_at_s - self.verified_at_s) / 4


class AggregatorVerifier:
    """Applies one profile's policy chain and vetoes to every route."""

    def __init__(self, profile: Profile, chain: PolicyChain) -> None:
        self._profile = profile
        self._chain = chain
        self._vetoes = VetoRegistry()
        self._vetoed_measurements: frozenset[str] = frozenset()

    def is_current(self, aggregator: VerifiedAggregator) -> bool:
        return (
            aggregator.policy_version >= self._chain.version
            and aggregator.verified_at_s <= time.time() < aggregator.expires_at_s
            and aggregator.enclave.measurement not in self._vetoed_measurements
        )

    async def verify_aggregator(self, send_request: SendRequest) -> VerifiedAggregator:
        """Return the aggregator that `send_request` reaches, or raise FedanswerError."""
        chain, profile = self._chain, self._profile
        member = decode_message(profile.credential.body, Credential).member
        # 1. Both sides have the newer of their policies, which is as new as the profile's.
        veto_task = asyncio.create_task(_fetch_veto_list(send_request, member))
        try:
            status = decode_message(await send_request(HostKind.STATUS, b""), EnclaveStatus)
            veto_list = await veto_task
        finally:
            veto_task.cancel()
        if status.policy_version != chain.version:
            send_page = partial(send_request, HostKind.EXCHANGE_POLICIES)
            await exchange_policies(chain, status.policy_version, send_page)
        profile.check_policy_version(chain.version)
        now_s = time.time()
        policy = chain.get_unexpired(now_s)
        # 2. The policy approves the aggregator, and the member's newest list does not veto it.
        for signed in filter(None, (profile.veto_list, veto_list)):
            with suppress(FedanswerError):  # A forged list counts as a withheld one.
                self._vetoes.add_list(signed, policy)
        vetoed = self._vetoes.get_measurements(member).union(profile.vetoed_measurements)
        self._vetoed_measurements = vetoed
        enclave = verify_enclave(status.evidence, chain.service_id, policy, now_s, vetoed)
        if enclave.role != "aggregator" or status.request_key is None:
            raise VerificationError("wrong_role", f"role={enclave.role} takes no requests")
        # 3. Its attested boot key signed the request key.
        verify_signature(enclave.signing_key, "request key", status.request_key)
        expiry_s = min(enclave.expires_at_s, policy.expires_at_s, now_s + VERIFICATION_INTERVAL_S)
        return VerifiedAggregator(enclave, status.request_key.body, chain.version, now_s, expiry_s)


async def _fetch_veto_list(send_request: SendRequest, member: str) -> Signed | None:
    with suppress(FedanswerError):
        return decode_message(await send_request(HostKind.GET_VETOES, member.encode()), Signed)
    return None
