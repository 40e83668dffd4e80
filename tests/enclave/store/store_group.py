"""Real store processes on loopback with attested links, but no image, aggregator or silo."""

import asyncio
import os
import signal
import socket
import sys
import threading
import time
from contextlib import ExitStack, closing, suppress

import msgspec

from fedanswer.cluster.ports import reserve_addresses
from fedanswer.common.attestation.device import CONFIG_DESCRIPTOR, QUOTE_DESCRIPTOR, QuoteRequest
from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.network.links import Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.encoding import compute_digest, decode_message, encode_message
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.launch import EnclaveConfig
from fedanswer.common.protocol.policy import Member, Policy, PolicyChain, SignedPolicy
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.replication.streams import FIRST_KEY
from fedanswer.operator.archive.identity import initialize_archives
from fedanswer.operator.archive.process import ProxyProcess
from fedanswer.platform.attester import Attester
from fedanswer.platform.config import ReplicaConfig
from fedanswer.platform.isolation import create_memory_file

MEASUREMENT = "ab" * 48


class LedgerClient(StoreClient):
    """Adds the ledger operations of a silo, on raw payloads."""

    async def open_ledger(self, ledger_key, timeout_s=60):
        """Fence earlier boots, and return the payloads from the last checkpoint on, by key."""
        deadline_s, start, payloads = time.monotonic() + timeout_s, FIRST_KEY, {}
        await self.run_operation(self.writer.create_fence_read(), deadline_s)
        self.writer.start_boot(ledger_key, time.time())
        while start:
            await self.run_operation(read := self.writer.create_ledger_read(start), deadline_s)
            payloads.update(read.get_records())
            start = read.get_next_start()
        return payloads

    async def append_ledger(self, payloads, timeout_s=5):
        await self.append_records(payloads, timeout_s)


class StoreGroup:
    """Process `index` normally serves slot `index`. Index `slot_count` is spare, for a clone."""

    def __init__(self, directory, slot_count, members=("bank-a", "bank-b"), **archive_options):
        """`archive_options` are fields of ReplicaConfig."""
        self.slot_count = slot_count
        self.pids = {}
        self._directory = directory
        self._exit_stack = ExitStack()
        self._attester = Attester.generate()
        self._member_keys = {name: PrivateKeys.generate() for name in members}
        self._policies = [self._sign_policy()]
        self._chain = PolicyChain.from_genesis(self._policies)
        self.addresses = self._exit_stack.enter_context(reserve_addresses(slot_count + 1))
        defaults = {field.name: field.default for field in msgspec.structs.fields(ReplicaConfig)}
        config = ReplicaConfig(**defaults | {"archives": []} | archive_options)
        self._archive_settings = {}
        if config.archives:
            service_id = self._chain.service_id
            initialize_archives(config.archives, config.archives, service_id)
            for slot in range(slot_count):
                proxy = self._exit_stack.enter_context(closing(ProxyProcess(config, service_id)))
                self._archive_settings[slot] = proxy.settings

    async def __aenter__(self):
        try:
            await self.start_all()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        self.kill_all()
        self._exit_stack.close()

    def get_directory(self, index):
        return self._directory / f"store-{index}"

    def count_disk_bytes(self, index):
        byte_count = 0
        for path in self.get_directory(index).glob("*"):
            with suppress(FileNotFoundError):
                byte_count += path.stat().st_size
        return byte_count

    def start_store(self, index, slot=None):
        self.get_directory(index).mkdir(parents=True, exist_ok=True)
        config = EnclaveConfig(
            slot=index if slot is None else slot,
            listen_address=self.addresses[index],
            store_addresses=self.addresses[: self.slot_count],
            aggregator_addresses=[],
            policies=self._policies,
            data_directory=str(self.get_directory(index)),
            archive=self._archive_settings.get(index % self.slot_count),
        )
        platform_end, enclave_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with enclave_end, create_memory_file(encode_message(config)) as config_file:
            self.pids[index] = os.posix_spawn(
                sys.executable,
                [sys.executable, "-m", "fedanswer.enclave.store"],
                os.environ,
                file_actions=[
                    (os.POSIX_SPAWN_DUP2, enclave_end.fileno(), QUOTE_DESCRIPTOR),
                    (os.POSIX_SPAWN_DUP2, config_file.fileno(), CONFIG_DESCRIPTOR),
                ],
            )
        threading.Thread(target=self._serve_quotes, args=[platform_end], daemon=True).start()

    async def start_all(self):
        for index in set(range(self.slot_count)) - set(self.pids):
            self.start_store(index)
        for index in range(self.slot_count):
            await self.wait_for_status(index)

    def kill_store(self, index):
        pid = self.pids.pop(index)
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)

    def kill_all(self):
        for index in list(self.pids):
            self.kill_store(index)

    async def wait_for_status(self, index, predicate=lambda status: status.state == "ready"):
        async with asyncio.timeout(120):
            while True:
                status = await fetch_enclave_status(self.addresses[index])
                if status.state != "unreachable" and predicate(status):
                    return status
                await asyncio.sleep(0.01)

    def create_network(self, member=None):
        """Return the network of `member`, or of a new aggregator."""
        chain = self._chain
        if member:
            identity = Identity(self._member_keys[member], chain, member)
        else:
            keys = PrivateKeys.generate()
            claims = EnclaveClaims(chain.service_id, "aggregator", 0, keys.signing_key)
            evidence = self._sign_quote(QuoteRequest(keys.encryption_key, encode_message(claims)))
            identity = Identity(keys, chain, evidence=evidence)
        network = Network(identity)
        self._exit_stack.callback(network.close)
        return network

    def connect_client(self, member=None, indexes=None):
        """Return the client of a new silo boot of `member`, or of a new aggregator."""
        network = self.create_network(member)
        boot_key = os.urandom(32) if member else network.identity.keys.signing_key
        client = LedgerClient(self.slot_count, boot_key, member)
        client.network = network
        for index in indexes or range(self.slot_count):
            network.dial(self.addresses[index], "store", client)
        return client

    def _sign_policy(self):
        expires_at_s = int(time.time()) + 86_400
        policy = Policy(
            expires_at_s=expires_at_s,
            members=tuple(
                Member(name, "", keys.signing_key, keys.encryption_key, expires_at_s)
                for name, keys in self._member_keys.items()
            ),
            signature_threshold=len(self._member_keys),
            measurements=(MEASUREMENT,),
            platform_roots=(self._attester.root,),
            store_slot_count=self.slot_count,
            quorum=1,
            minimum_daily_limit=0,
        )
        body = encode_message(policy)
        signatures = {
            name: keys.sign_bytes("policy", compute_digest(body)).signature
            for name, keys in self._member_keys.items()
        }
        return SignedPolicy(body, signatures)

    def _sign_quote(self, request):
        return self._attester.sign_document(
            MEASUREMENT, request.public_key, request.user_data, time.time()
        )

    def _serve_quotes(self, connection):
        with connection, suppress(OSError):
            while request := connection.recv(4096):
                connection.send(self._sign_quote(decode_message(request, QuoteRequest)))
