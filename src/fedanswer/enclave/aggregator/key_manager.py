"""Obtain the storage key from an attested peer or from members' shares, whichever comes first."""

import asyncio
from enum import IntEnum

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_event
from fedanswer.common.network.links import Dialer, Link
from fedanswer.common.protocol.credentials import RevocationSet
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.policy import AttestedManifest
from fedanswer.common.protocol.signatures import Signed
from fedanswer.enclave.aggregator.keyring import (
    combine_shares,
    compute_key_digest,
    create_manifest,
    unwrap_keys,
)
from fedanswer.enclave.runtime import Enclave, HostRequest


class PeerKind(IntEnum):
    """Messages between aggregators."""

    KEY_REQUEST = 1
    KEY = 2
    REVOCATIONS = 3


class KeyManager:
    """Holds `keys`, indexed by epoch. It is the LinkHandler of links between aggregators.

    During a rotation the previous epoch's key stays in use until the new one arrives.
    """

    def __init__(self, enclave: Enclave, revocations: RevocationSet) -> None:
        self._revocations = revocations
        self.keys: list[bytes] = []
        self._enclave = enclave
        self._shares: dict[bytes, set[bytes]] = {}
        self._dialers: list[Dialer] = []
        self._tasks: set[asyncio.Task[None]] = set()
        enclave.chain.listeners.append(self._update_dialers)
        self._update_dialers()

    @property
    def is_key_missing(self) -> bool:
        manifest = self._enclave.chain.current.key_manifest
        return manifest is not None and manifest.epoch >= len(self.keys)

    def add_share(self, member: str, share: bytes) -> None:
        """Keep `share` if the manifest lists its digest, so that no member can corrupt the key."""
        manifest = self._enclave.chain.current.key_manifest
        if manifest is None or not self.is_key_missing or member not in manifest.shares:
            return
        shares = self._shares.setdefault(manifest.key_digest, set())
        is_valid = compute_digest(share) == manifest.shares[member].digest
        if is_valid and len(shares) < manifest.threshold:
            shares.add(share)
            if len(shares) == manifest.threshold:
                future = asyncio.get_running_loop().run_in_executor(None, combine_shares, shares)
                future.add_done_callback(lambda _: self._accept_key(future.result()))

    def handle_create_request(self, request: HostRequest) -> None:
        if self.is_key_missing:
            raise FedanswerError("unavailable", "The current storage key is not recovered yet")
        if self._tasks:
            raise FedanswerError("overloaded", "A storage key is already being created")
        task = asyncio.create_task(self._create_key(request))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    def handle_open(self, link: Link) -> None:
        if link.dialed_role:
            link.send(PeerKind.KEY_REQUEST)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        if kind == PeerKind.KEY_REQUEST and self.keys:
            # The key alone suffices to serve fetches, so the revocations must precede it.
            link.send(PeerKind.REVOCATIONS, encode_message(self._revocations.signed_revocations))
            link.send(PeerKind.KEY, self.keys[-1])
        elif kind == PeerKind.REVOCATIONS:
            self._revocations.add(
                decode_message(payload, list[Signed]), self._enclave.chain.current
            )
        else:
            self._accept_key(payload)
            link.close()  # A dialer that still lacks the key connects and asks again.

    def handle_close(self, link: Link) -> None:
        """A link between aggregators has no state."""

    async def _create_key(self, request: HostRequest) -> None:
        chain = self._enclave.chain
        try:
            manifest = await asyncio.to_thread(
                create_manifest, chain.current, chain.digests[-1], self.keys
            )
        except FedanswerError as error:
            request.send_error(error)
        else:
            signed = self._enclave.keys.sign_message("manifest", manifest)
            attested = AttestedManifest(signed, self._enclave.identity.evidence)
            request.send_response(encode_message(attested))

    def _accept_key(self, key: bytes) -> None:
        manifest = self._enclave.chain.current.key_manifest
        if manifest and self.is_key_missing and compute_key_digest(key) == manifest.key_digest:
            self.keys = unwrap_keys(manifest, key)
            self._shares.clear()
            self._update_dialers()
            log_event("storage_key_recovered", epoch=manifest.epoch)

    def _update_dialers(self) -> None:
        for dialer in self._dialers:
            dialer.close()
        addresses = self._enclave.config.aggregator_addresses if self.is_key_missing else []
        network = self._enclave.network
        self._dialers = [network.dial(address, "aggregator", self) for address in addresses]
