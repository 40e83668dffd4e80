"""The entry point of a silo process."""

import asyncio
import ctypes
import gc
import os
import signal
from contextlib import AsyncExitStack, closing, suppress
from functools import partial
from typing import NamedTuple

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import log_event, run_service
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.messages import NO_BOOT
from fedanswer.common.replication.operations import FencedError
from fedanswer.common.replication.streams import RecordKey
from fedanswer.common.tasks import sleep_until_tick, start_supervised_task
from fedanswer.member.silo.admin.fence_check import can_reach_stores
from fedanswer.member.silo.admin.listener import SocketOwner
from fedanswer.member.silo.admin.server import serve_admin
from fedanswer.member.silo.backup import remove_abandoned_copies
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.key_rotation import activate_next_keys
from fedanswer.member.silo.ledger.tickets import OutOfSyncError
from fedanswer.member.silo.locks import ServingLock, lock_data_directory
from fedanswer.member.silo.service import Silo
from fedanswer.member.silo.standby.pair import ActiveBoot, Pair
from fedanswer.member.silo.standby.replica import remove_ticket, write_ticket
from fedanswer.member.silo.standby.takeover import ProcessStart
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.silo.upgrade import upgrade_store
from fedanswer.member.silo.word_vectors import follow_word_vectors
from fedanswer.member.storage.collection import Collection
from fedanswer.member.storage.warm_up import prepare_kernels

DAMAGE_POLL_INTERVAL_S = 1.0
MAX_RETAINED_HEAP_BYTES = 2 * 2**20  # Per thread.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


class _BootEndedError(Exception):
    """A switch-over, isolation or bad disk. The next boot repairs or names the damage."""


class _Takeover(NamedTuple):
    """A boot in a pair. It is unconditional without a `ticket`."""

    pair: Pair
    ticket: RecordKey | None


def _limit_retained_heap() -> None:
    """glibc would keep up to 64 MiB for each thread that has handled an import's batch."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        for option in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):
            set_option(option, MAX_RETAINED_HEAP_BYTES)


def run_silo(config: SiloConfig) -> None:
    """Serve until SIGTERM or SIGINT. Without a peer, a later start causes a RefusalError."""
    _limit_retained_heap()
    config.get_service_id()
    with lock_data_directory(config.data_directory):
        if config.peer_address or config.replication_address:
            _run_in_pair(config)
        else:
            _run_alone(config)
    log_event("silo_stopped")


def _run_alone(config: SiloConfig) -> None:
    trust = TrustDirectory(config.trust_directory)
    start = ProcessStart(trust.read_marked_boot())
    remove_ticket(config)
    while True:
        try:
            return _run_boot(config, start)
        except _BootEndedError:
            pass
        except FencedError as error:  # A distinct exit code, so that no supervisor restarts it.
            with suppress(OSError):
                trust.record_fence(error.fence)
            raise RefusalError(error.code, error.message) from None


def _run_in_pair(config: SiloConfig) -> None:
    """Start passive, and become passive again after each boot."""
    prepare_kernels()
    pair, trust = (
        Pair(config, partial(can_reach_stores, config)),
        TrustDirectory(config.trust_directory),
    )

    def install_signal_handlers() -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: setattr(pair, "is_stopping", True))

    install_signal_handlers()
    while True:
        is_due, ticket = pair.wait_for_takeover()
        if not is_due:
            return
        try:
            _run_boot(config, ProcessStart(trust.read_marked_boot()), _Takeover(pair, ticket))
            return
        except (_BootEndedError, FencedError, OutOfSyncError) as error:
            is_stale = isinstance(error, OutOfSyncError)
        install_signal_handlers()  # The boot's event loop has replaced them.
        gc.unfreeze()  # The boot's cycles hold its index in memory, and a session loads it again.
        gc.collect()
        pair.become_passive(is_stale)


def _run_boot(config: SiloConfig, start: ProcessStart, takeover: _Takeover | None = None) -> None:
    trust = TrustDirectory(config.trust_directory)
    keys = PrivateKeys.read(config.key_file) if config.key_file.exists() else None
    chain = trust.read_chain(config.get_service_id(), keys)
    keys = activate_next_keys(config, chain.current) or keys or PrivateKeys.read(config.key_file)
    identity = Identity(keys, chain, config.member)
    with (
        Collection(
            config.collection_directory,
            identity.keys.derive_data_key("reference"),
            is_quoting=config.disclosure.mode == "excerpt",
            excluded_types=config.disclosure.excluded_types,
            rules=config.disclosure.rules,
            thread_count=config.search_thread_count or len(os.sched_getaffinity(0)),
            upgrade_store=partial(upgrade_store, config),
            loaded_segments=takeover.pair.segments.pop_segments() if takeover else None,
        ) as collection,
    ):
        chain.listeners.append(partial(_apply_policy, chain, collection))
        _apply_policy(chain, collection)
        remove_abandoned_copies(config)
        run_service(partial(_serve_silo, config, identity, collection, start, takeover))


def _apply_policy(chain: PolicyChain, collection: Collection) -> None:
    collection.set_population(chain.current.get_population())


async def _serve_silo(
    config: SiloConfig,
    identity: Identity,
    collection: Collection,
    start: ProcessStart,
    takeover: _Takeover | None,
    stop: asyncio.Event,
) -> None:
    silo = Silo(config, identity, collection, start)
    async with AsyncExitStack() as resources:
        lock = resources.enter_context(closing(ServingLock(config.trust_directory)))
        resources.callback(silo.close)
        loader = partial(
            follow_word_vectors, identity.chain, config.word_vector_directory, collection, silo.gate
        )
        resources.callback(start_supervised_task(loader).cancel)
        if config.monitoring_address:
            from fedanswer.member.silo.admin.monitoring import (
                serve_monitoring,  # Loads prometheus_client.
            )

            await resources.enter_async_context(serve_monitoring(silo, config.monitoring_address))
        listeners = await resources.enter_async_context(AsyncExitStack())
        socket_owner = SocketOwner(
            config.admin_socket,
            lambda: listeners.enter_async_context(serve_admin(silo)),
            lambda: silo.store.writer.boot != NO_BOOT,
            is_conditional=takeover is not None,
        )
        await socket_owner.review_path()
        lock.acquire()  # A command that finds no holder has stored its change before this.
        resources.callback(start_supervised_task(socket_owner.review_forever).cancel)
        log_event("silo_started", member=config.member)
        boot_ended = asyncio.Event()
        if takeover and (replicator := silo.replicator):
            silo.ledger.session.condition = takeover.ticket
            silo.ledger.session.write_ticket = partial(write_ticket, config)
            end_boot = partial(asyncio.get_running_loop().call_soon_threadsafe, boot_ended.set)
            takeover.pair.boot = ActiveBoot(
                lambda: silo.recovered.is_set() and socket_owner.is_taken_over,
                lambda: replicator.problem,
                end_boot,
            )
            replicator.yield_role = takeover.pair.yield_to_peer
            resources.callback(replicator.close)
            resources.callback(takeover.pair.yield_to_peer)
            if takeover.pair.is_stopping:  # The signal arrived while the collection was opened.
                return
        await _serve_until_ended(silo, stop, boot_ended)


async def _serve_until_ended(silo: Silo, stop: asyncio.Event, boot_ended: asyncio.Event) -> None:
    async def wait_for_damage() -> None:
        while not silo.collection.is_damaged:
            await sleep_until_tick(DAMAGE_POLL_INTERVAL_S)
        boot_ended.set()

    async def wait_for_stop() -> None:
        await stop.wait()
        boot_ended.set()

    waiters = [asyncio.create_task(wait_for_damage()), asyncio.create_task(wait_for_stop())]
    try:
        await silo.serve_until(boot_ended)
    finally:
        for waiter in waiters:
            waiter.cancel()
    if (boot_ended.is_set() or silo.replicator) and not stop.is_set():
        raise _BootEndedError
