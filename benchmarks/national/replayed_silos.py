"""Silos that have real links and a real fence, but answer from a `benchmarks.reply_recording`.

They do not search, charge, log or send envelopes. After their boot, the stores only renew leases.
"""

import asyncio
import gc
import os
import random
import sys
import time
from bisect import bisect
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain, pairwise
from multiprocessing.connection import Connection
from operator import itemgetter
from pathlib import Path

from benchmarks.main_job.national_faults import PAUSE_S
from benchmarks.reply_recording import TOP_K, read_recording, read_table
from fedanswer.cluster.settings import Layout, Node, Topology
from fedanswer.common.config import read_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES
from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import run_service
from fedanswer.common.network.links import Link, Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind
from fedanswer.common.protocol.plans import encode_plan
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.replies import get_full_excerpt_mask
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.replication.streams import FIRST_KEY
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.links.aggregators import AggregatorLinks
from fedanswer.member.silo.links.roots import Roots
from fedanswer.member.silo.links.saved_ranges import RangeKeeper
from fedanswer.member.silo.release.batches import ReceivedBatch
from fedanswer.member.silo.trust import TrustDirectory

STORE_TIMEOUT_S = 10
LEASE_INTERVAL_S = 3
MAX_UNSTRETCHED_MEMBERS = 600  # As in a silo.
# A real silo has its own CPU for its handshakes, but hundreds share this process.
CONCURRENT_START_COUNT = 16


class RecordedReplies:
    """Every silo's cell and extension for each recorded plan. `names` are in its order."""

    def __init__(self, directory: Path, names: Sequence[str], policies: PolicyChain) -> None:
        policy = policies.current
        if policy.top_k != TOP_K:
            raise ValueError(f"The recording has {TOP_K=}, and the policy top_k={policy.top_k}")
        mask = get_full_excerpt_mask(policy)[[policy.member_indexes[name] for name in names]]
        self._table = read_table(directory, mask)
        self._rows = {name: row for row, name in enumerate(names)}
        plans = map(encode_plan, read_recording(directory).create_batch().plans)
        self._indexes = {plan: index for index, plan in enumerate(plans)}
        self._sorted_plans = sorted(self._indexes)
        self._max_plan_size = max(map(len, self._indexes))
        # A leaf sends the same plans to all its silos.
        self.create_selector = lru_cache(256)(self._create_selector)

    def split_reply(self, name: str) -> list[list[bytes]]:
        """Return the silo's cells, and then its extensions if it has any."""
        table, row = self._table, self._rows[name]
        parts = [(table.cells[row], table.cell_offsets)]
        if table.has_full_excerpts[row]:
            parts.append((table.extensions[table.extension_rows[row]], table.extension_offsets))
        return [[data[i:j].tobytes() for i, j in pairwise(offsets)] for data, offsets in parts]

    def _create_selector(self, plans: bytes) -> Callable[[list[bytes]], Sequence[bytes]]:
        """No plan is a prefix of another, so the next is the last that sorts before the rest."""
        indexes, offset = [], 0
        while rest := plans[offset : offset + self._max_plan_size]:
            if not rest.startswith(
                plan := self._sorted_plans[bisect(self._sorted_plans, rest) - 1]
            ):
                raise LookupError(f"The plan at {offset=} is not in the recording")
            indexes.append(self._indexes[plan])
            offset += len(plan)
        return (
            itemgetter(*indexes) if indexes[1:] else itemgetter(slice(indexes[0], indexes[0] + 1))
        )


class _ReplayingLinks(AggregatorLinks):
    def __init__(
        self,
        identity: Identity,
        trust: TrustDirectory,
        replies: RecordedReplies | None,
    ) -> None:
        super().__init__(identity, None, Roots(), RangeKeeper(trust), lambda: None, lambda *_: None)
        if replies:
            self._create_selector = replies.create_selector
            self._parts = replies.split_reply(identity.member)
        self.is_paused = False

    def handle_open(self, link: Link) -> None:
        if self.is_paused:  # A stopped process would not have dialed.
            link.close()
        super().handle_open(link)

    def handle_message(self, link: Link, kind: int, payload: bytes) -> None:
        if kind == FanoutKind.BATCH:
            batch = decode_message(payload, ReceivedBatch)
            items = chain.from_iterable(map(self._create_selector(batch.plans), self._parts))
            link.send(FanoutKind.REPLY, b"".join([REPLY_HEADER.pack(batch.batch_id), *items]))
        elif kind != FanoutKind.ASKERS:
            super().handle_message(link, kind, payload)


class _Boot:
    """One run of a silo, which ends with `close`."""

    def __init__(
        self,
        config: SiloConfig,
        policies: PolicyChain,
        topology: Topology,
        replies: RecordedReplies | None,
    ) -> None:
        identity = Identity(PrivateKeys.read(config.key_file), policies, config.member)
        trust = TrustDirectory(config.trust_directory)
        self.network = Network(identity)
        self._topology = topology
        self._stretch_factor = max(1, len(topology.silo_names) / MAX_UNSTRETCHED_MEMBERS)
        self._links = _ReplayingLinks(identity, trust, replies)
        slot_count = len(topology.store_addresses)
        self._store = StoreClient(slot_count, os.urandom(KEY_BYTES), identity.member)
        self._lease: asyncio.Task[None] | None = None

    async def start_serving(self) -> None:
        """Fence the earlier boots, and return when the aggregators have been told."""
        for address in self._topology.store_addresses:
            self.network.dial(address, "store", self._store)
        for address in chain.from_iterable(self._topology.aggregator_addresses):
            self.network.dial(address, "aggregator", self._links)
        writer = self._store.writer
        await self._run_operation(writer.create_fence_read)
        writer.start_boot(self.network.identity.keys.derive_data_key("ledger"), time.time())
        await self._run_operation(partial(writer.create_ledger_read, FIRST_KEY))
        self._links.announce_boot(writer.boot)
        self._lease = asyncio.create_task(self._renew_lease())

    def pause_links(self) -> None:
        """Read nothing for PAUSE_S."""
        links, self._links.is_paused = [link for link in self.network.links if link.is_open], True
        for link in links:
            link.transport.pause_reading()

        def resume_links() -> None:
            self._links.is_paused = False
            for link in links:
                if link.is_open:
                    link.transport.resume_reading()

        asyncio.get_running_loop().call_later(PAUSE_S, resume_links)

    def close(self) -> None:
        if self._lease:
            self._lease.cancel()
        self._store.close()
        self.network.close()

    async def _run_operation(self, create_operation: Callable[[], object]) -> None:
        while True:
            with suppress(RefusalError):
                deadline_s = time.monotonic() + STORE_TIMEOUT_S
                return await self._store.run_operation(create_operation(), deadline_s)
            await asyncio.sleep(random.random())

    async def _renew_lease(self) -> None:
        while True:
            await asyncio.sleep(LEASE_INTERVAL_S * self._stretch_factor * random.uniform(0.5, 1.5))
            await self._run_operation(self._store.writer.create_fence_read)


def serve_silos(
    layout: Layout,
    topology: Topology,
    policies: PolicyChain,
    replies: RecordedReplies | None,
    pipe: Connection,
) -> None:
    """Obey each (action, names) of `pipe`, and send back which silos are ready."""
    os.setsid()  # Linux shares CPU time equally among sessions.
    with layout.get_log_file(Node("replay", "silo")).open("ab") as log_file:
        os.dup2(log_file.fileno(), sys.stderr.fileno())
    boots: dict[str, _Boot] = {}
    ready_names: set[str] = set()

    async def start_silo(name: str, semaphore: asyncio.Semaphore) -> None:
        async with semaphore:
            config = read_config(layout.get_config_file(Node(name, "silo")), SiloConfig)
            boots[name] = _Boot(config, policies, topology, replies)
            await boots[name].start_serving()
            ready_names.add(name)

    async def serve_requests(_: asyncio.Event) -> None:
        semaphore = asyncio.Semaphore(CONCURRENT_START_COUNT)
        async with asyncio.TaskGroup() as tasks:
            while True:
                action, names = await asyncio.to_thread(pipe.recv)
                for name in names:
                    if action == "start":
                        tasks.create_task(start_silo(name, semaphore))
                    elif action == "stop":
                        ready_names.discard(name)
                        boots.pop(name).close()
                    elif action == "pause":
                        boots[name].pause_links()
                if action == "freeze":
                    gc.freeze()
                pipe.send(ready_names if action == "list" else None)

    run_service(serve_requests)
