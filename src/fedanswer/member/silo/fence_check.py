"""Ask the stores whether another machine has run this member's silo since this one did."""

import asyncio
import os
import time

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES
from fedanswer.common.network.links import Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.client import StoreClient
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.connections import Connections, create_tunnel_opener
from fedanswer.member.silo.trust import TrustDirectory

FENCE_READ_TIMEOUT_S = 10.0


async def _read_fence(config: SiloConfig, trust: TrustDirectory) -> Boot:
    chain = trust.read_chain(config.get_service_id())
    vetoes = trust.read_controls().vetoed_measurements
    identity = Identity(PrivateKeys.read(config.key_file), chain, config.member, b"", vetoes)
    store = StoreClient(chain.current.store_slot_count, os.urandom(KEY_BYTES), config.member)
    network = Network(identity, create_tunnel_opener(config))
    poller = asyncio.create_task(Connections(config, network, {"store": store}).poll_directories())
    try:
        deadline_s = time.monotonic() + FENCE_READ_TIMEOUT_S
        await store.run_operation(store.writer.create_fence_read(), deadline_s)
        return max(store.writer.fences.values())
    finally:
        poller.cancel()
        store.close()
        network.close()


def is_latest_boot(config: SiloConfig) -> bool:
    """Return whether the stores know no boot after this machine's last. Raises FedanswerError."""
    trust = TrustDirectory(config.trust_directory)
    return asyncio.run(_read_fence(config, trust)) <= trust.read_marked_boot()
