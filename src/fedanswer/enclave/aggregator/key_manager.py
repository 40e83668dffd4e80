"""Obtain the storage keys from members' shares or from a peer, and create the next one."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from itertools import cycle
from typing import Any

from fedanswer.common.attestation.enclave import verify_recorded_enclave
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_event
from fedanswer.common.network.links import REJECTED_REDIAL_DELAY_S, Dialer, Link
from fedanswer.common.network.session import VerifiedMember
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.policy import AttestedManifest, KeyManifest, Policy, decode_policy
from fedanswer.common.protocol.policy_rules import check_draft_roster, compute_holders_digest
from fedanswer.common.tasks import start_task
from fedanswer.enclave.aggregator.freshness import FreshnessChecker
from fedanswer.enclave.aggregator.keyring import Keyring
from fedanswer.enclave.aggregator.peer_messages import PeerKind
from fedanswer.enclave.runtime import Enclave, HostRequest

# Anyone can request a key for any roster, so these bound the rate of that work.
MAX_CREATION_DUTY_CYCLE = 0.05
CREATION_BURST_S = 0.5
# A peer challenges every silo before it sends the keys, so peers are asked one after the other.
KEY_REQUEST_INTERVAL_S, MAX_KEY_REQUESTS = 1.0, 4


class KeyManager(Keyring):
    """Runs a Keyring's jobs. It is the LinkHandler of the links that request keys."""

    def __init__(self, enclave: Enclave, freshness: FreshnessChecker) -> None:
        super().__init__(enclave.chain)
        self._enclave = enclave
        self._freshness = freshness
        self._requester: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._manifests: dict[bytes, bytes] = {}  # Encoded responses, by holders_digest.
        self._is_creating = False
        self._recovery_count = 0
        self._next_creation_s = 0.0
        enclave.chain.listeners += [self._manifests.clear, self._update_dialers]
        self._update_dialers()

    @property
    def can_save(self) -> bool:
        """A replaced key is used only while its successor is computed from complete shares.

        The host can withhold shares, and would otherwise keep an exposed key in use.
        """
        return bool(self.keys) and (not self.is_key_missing or self._recovery_count > 0)

    def handle_share(self, member: str, share: bytes) -> None:
        if job := self.add_share(member, share):
            self._start_task(self._recover_keys(job))

    def handle_create_request(self, request: HostRequest) -> None:
        """Respond with a new key for the roster of the unsigned policy in `request`."""
        draft = decode_policy(request.payload)
        self._check_draft(draft)
        holders_digest = compute_holders_digest(draft.members)
        if response := self._manifests.get(holders_digest):
            request.send_response(response)
            return
        # The current roster's key is cached, so requests for other rosters cannot starve it.
        is_limited = holders_digest != compute_holders_digest(self._chain.current.members)
        wait_s = self._next_creation_s - time.monotonic() if is_limited else 0
        if self._is_creating or wait_s > 0:
            message = f"Another storage key was just requested; retry in {max(wait_s, 1):.0f} s"
            raise FedanswerError("overloaded", message)
        self._start_task(self._create_key(request, self.prepare_manifest(draft.members)))
        self._is_creating = True

    def handle_open(self, link: Link) -> None:
        link.send(PeerKind.KEY_REQUEST)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        if kind == PeerKind.KEY_REQUEST:
            self._start_task(self._send_keys(link))
        elif kind == PeerKind.KEYS:
            self._install_keys(decode_message(payload, list[bytes]))
            link.close()  # A dialer that still lacks the key connects and asks again.

    def handle_close(self, link: Link) -> None:
        """A link between aggregators has no state."""

    def _check_draft(self, draft: Policy) -> None:
        chain = self._chain
        if draft.previous_digest != chain.digests[-1]:
            message = f"The proposal does not follow this enclave's policy_version={chain.version}"
            raise FedanswerError("invalid_policy", message)
        check_draft_roster(chain.current, draft)  # A key is cached by the set of its holders.
        # Members reject a key from an enclave that is retired, or that the proposal revokes.
        enclave = verify_recorded_enclave(self._enclave.identity.evidence, chain.service_id, draft)
        for policy in (chain.current, draft):
            enclave.check_approval(policy, now_s=time.time())

    async def _create_key(self, request: HostRequest, job: Callable[[], KeyManifest]) -> None:
        started_at_s = time.monotonic()
        try:
            manifest = await asyncio.to_thread(job)
        finally:
            self._is_creating = False
        earliest_s = started_at_s - CREATION_BURST_S / MAX_CREATION_DUTY_CYCLE
        delay_s = (time.monotonic() - started_at_s) / MAX_CREATION_DUTY_CYCLE
        self._next_creation_s = max(self._next_creation_s, earliest_s) + delay_s
        signed = self._enclave.keys.sign_message("key manifest", manifest)
        response = encode_message(AttestedManifest(signed, self._enclave.identity.evidence))
        if manifest.policy_digest == self._chain.digests[-1]:
            current_digest = compute_holders_digest(self._chain.current.members)
            for holders_digest in self._manifests.keys() - {current_digest}:
                del self._manifests[holders_digest]
            self._manifests[manifest.holders_digest] = response
        request.send_response(response)

    async def _send_keys(self, link: Link) -> None:
        """Send the keys only to this same code, while a quorum of silos accepts it.

        Other code needs the members' shares, which a member that has vetoed it withholds.
        """
        peer = link.peer
        is_same_code = (
            not isinstance(peer, VerifiedMember) and peer.measurement == self._enclave.measurement
        )
        with suppress(RefusalError):
            if is_same_code and self.keys and not self.is_key_missing:
                await self._freshness.wait_for_confirmation()
                link.send(PeerKind.KEYS, encode_message(self.keys))
                return
        await asyncio.sleep(REJECTED_REDIAL_DELAY_S)
        link.close()

    async def _recover_keys(self, job: Callable[[], list[bytes]]) -> None:
        self._recovery_count += 1
        try:
            self._install_keys(await asyncio.to_thread(job))
        finally:
            self._recovery_count -= 1

    def _install_keys(self, keys: list[bytes]) -> None:
        if self.accept_keys(keys):
            self._update_dialers()
            log_event("storage_key_recovered", epoch=len(keys) - 1)

    def _update_dialers(self) -> None:
        if self._requester:
            self._requester.cancel()
        self._requester = start_task(self._request_keys()) if self.is_key_missing else None

    async def _request_keys(self) -> None:
        """Dial one more peer in each interval, until this is cancelled."""
        config, dialers = self._enclave.config, deque[Dialer]()
        addresses = list(set(config.aggregator_addresses) - {config.listen_address})
        try:
            for address in cycle(random.sample(addresses, len(addresses))):
                if len(dialers) == MAX_KEY_REQUESTS:
                    dialers.popleft().close()
                dialers.append(self._enclave.network.dial(address, "aggregator", self))
                await asyncio.sleep(KEY_REQUEST_INTERVAL_S)
        finally:
            for dialer in dialers:
                dialer.close()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = start_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
