"""The entry point of a silo process."""

import asyncio
import ctypes
import gc
import os
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, closing, suppress
from functools import partial

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.errors import FedanswerError, RefusalError, UsageError
from fedanswer.common.logs import log_error, log_event, run_service
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.replication.messages import NO_BOOT
from fedanswer.common.replication.operations import FencedError
from fedanswer.common.tasks import sleep_until_tick, start_supervised_task
from fedanswer.member.silo.admin.fence_check import can_reach_stores
from fedanswer.member.silo.admin.listener import SocketOwner
from fedanswer.member.silo.admin.server import serve_admin
from fedanswer.member.silo.admin.status import find_blocker
from fedanswer.member.silo.backup import remove_abandoned_copies
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.key_rotation import activate_next_keys
from fedanswer.member.silo.ledger.tickets import OutOfSyncError
from fedanswer.member.silo.locks import ServingLock, lock_data_directory
from fedanswer.member.silo.release.bookkeeping import stretch_interval
from fedanswer.member.silo.service import Silo
from fedanswer.member.silo.standby.handover import wait_for_blocker
from fedanswer.member.silo.standby.missing_documents import fetch_missing_documents
from fedanswer.member.silo.standby.pair import ActiveBoot, Pair, Takeover
from fedanswer.member.silo.standby.prepared_index import adopt_prepared_index, remove_prepared_index
from fedanswer.member.silo.standby.replica import remove_staged_files
from fedanswer.member.silo.standby.takeover import ProcessStart, read_start_uptime_s
from fedanswer.member.silo.standby.ticket_file import remove_ticket, write_ticket
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.silo.upgrade import upgrade_store
from fedanswer.member.silo.word_vectors import follow_word_vectors
from fedanswer.member.storage.collection import Collection
from fedanswer.member.storage.store import DocumentStore
from fedanswer.member.storage.warm_up import prepare_kernels

# A batch takes the GIL many times, and each time waits this long for a bulk retraction's thread.
SWITCH_INTERVAL_S = 0.0005
DAMAGE_POLL_INTERVAL_S = 1.0
LISTEN_RETRY_DELAY_S = 2.0
ANCHOR_RETRY_DELAY_S = 0.2
MAX_RETAINED_HEAP_BYTES = 2 * 2**20  # Per thread.
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


class _BootEndedError(Exception):
    """A switch-over, isolation or bad disk. The next boot repairs or names the damage."""


def _limit_retained_heap() -> None:
    """glibc would keep up to 64 MiB for each thread that has handled an import's batch."""
    if set_option := getattr(ctypes.CDLL(None), "mallopt", None):
        for option in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):
            set_option(option, MAX_RETAINED_HEAP_BYTES)


def run_silo(read_config: Callable[[], SiloConfig]) -> None:
    """Serve until SIGTERM or SIGINT. Without a peer, a later start causes a RefusalError.

    A passive process calls `read_config` again, so that its takeover has the current settings.
    """
    _limit_retained_heap()
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    config = read_config()
    config.get_service_id()
    with lock_data_directory(config.data_directory):
        if config.peer_address or config.replication_address:
            _run_in_pair(config, read_config)
        else:
            _run_alone(config)
    log_event("silo_stopped")


def _run_alone(config: SiloConfig) -> None:
    trust = TrustDirectory(config.trust_directory)
    start = ProcessStart(trust.read_marked_boot(), read_start_uptime_s())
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


def _run_in_pair(config: SiloConfig, read_config: Callable[[], SiloConfig]) -> None:
    """Start passive, and become passive again after each boot."""
    config.disclosure.check_settings()
    prepare_kernels()
    pair, trust = (
        Pair(config, read_config, can_reach_stores),
        TrustDirectory(config.trust_directory),
    )

    def install_signal_handlers() -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(number, lambda *_: setattr(pair, "is_stopping", True))

    install_signal_handlers()
    while takeover := pair.wait_for_takeover():
        try:
            _run_boot(takeover.config, ProcessStart(trust.read_marked_boot()), takeover)
            return
        except (_BootEndedError, FencedError, OutOfSyncError) as error:
            is_stale = isinstance(error, OutOfSyncError)
        install_signal_handlers()  # The boot's event loop has replaced them.
        gc.unfreeze()  # The boot's cycles hold its index in memory, and a session loads it again.
        gc.collect()
        pair.become_passive(is_stale)


def _run_boot(config: SiloConfig, start: ProcessStart, takeover: Takeover | None = None) -> None:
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
            upgrade_store=partial(_replace_index, config),
            loaded_segments=takeover.pair.segments.pop_segments(config) if takeover else None,
        ) as collection,
    ):
        chain.listeners.append(partial(_apply_policy, chain, collection))
        _apply_policy(chain, collection)
        # The last backup's storage may be a mount that hangs.
        threading.Thread(target=remove_abandoned_copies, args=[config], daemon=True).start()
        stop = asyncio.Event()
        try:
            run_service(partial(_serve_silo, config, identity, collection, start, takeover), stop)
        except (_BootEndedError, FencedError, OutOfSyncError) as error:
            # A signal can arrive while the boot closes. No other boot may follow it.
            if not stop.is_set() or (isinstance(error, FencedError) and not takeover):
                raise


def _replace_index(config: SiloConfig, store: DocumentStore) -> None:
    upgrade_store(config, store)
    adopt_prepared_index(config, store)


def _apply_policy(chain: PolicyChain, collection: Collection) -> None:
    collection.set_population(chain.current.get_population())


async def _serve_silo(
    config: SiloConfig,
    identity: Identity,
    collection: Collection,
    start: ProcessStart,
    takeover: Takeover | None,
    stop: asyncio.Event,
) -> None:
    silo = Silo(config, identity, collection, start)
    async with AsyncExitStack() as resources:
        lock = resources.enter_context(closing(ServingLock(config.trust_directory)))
        resources.callback(silo.close)
        loader = partial(
            follow_word_vectors, identity.chain, config.word_vector_directory, collection, silo.gate
        )
        jobs = _remove_standby_files, _restore_from_peer, _anchor_uncopied_releases
        for run_job in (loader, *(partial(job, silo) for job in jobs)):
            resources.callback(start_supervised_task(run_job).cancel)
        if config.monitoring_address and takeover:
            monitoring = partial(_serve_monitoring_forever, silo, config.monitoring_address)
            resources.push_async_callback(_cancel_task, start_supervised_task(monitoring))
        elif config.monitoring_address:
            await resources.enter_async_context(_serve_monitoring(silo, config.monitoring_address))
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
                replicator.flush_state,
                end_boot,
            )
            replicator.yield_role = takeover.pair.hand_over
            resources.callback(replicator.close)
            resources.callback(takeover.pair.yield_to_peer)
            if takeover.pair.is_stopping:  # The signal arrived while the collection was opened.
                return
        await _serve_until_ended(silo, stop, boot_ended)


async def _remove_standby_files(silo: Silo) -> None:
    """No compaction would remove their text. A takeover that fails still has use for them."""
    await silo.ledger.recovered.wait()
    for remove_files in (remove_staged_files, remove_prepared_index):
        await asyncio.to_thread(remove_files, silo.config)


async def _restore_from_peer(silo: Silo) -> None:
    await silo.recovered.wait()
    if silo.replicator:
        imports = silo.imports
        await fetch_missing_documents(
            silo.config, imports.list_missing_content_keys, imports.restore_documents
        )
        silo.review_gate()


async def _anchor_uncopied_releases(silo: Silo) -> None:
    """If the disk is lost too, only an anchor shows that the copy of the release log lacks some."""
    log, is_behind = silo.release_log, asyncio.Event()
    loop = asyncio.get_running_loop()
    log.handle_uncopied_record = partial(loop.call_soon_threadsafe, is_behind.set)
    silo.releaser.count_copy_failures = lambda: log.failure_count
    try:
        while await is_behind.wait():
            is_behind.clear()
            failure_count = log.failure_count
            try:
                await silo.ledger.append_entries(sorted(log.get_anchors())[-1:])
            except FedanswerError as error:  # The upkeep logs it.
                silo.releaser.anchor_error = error.message.partition(";")[0]
                await asyncio.sleep(ANCHOR_RETRY_DELAY_S)
                is_behind.set()
            else:
                silo.releaser.anchored_failure_count, silo.releaser.anchor_error = failure_count, ""
                silo.releaser.resume_reserved_jobs()
    finally:
        log.handle_uncopied_record = None


def _serve_monitoring(silo: Silo, address: str) -> AbstractAsyncContextManager[None]:
    from fedanswer.member.silo.admin.monitoring import serve_monitoring  # Loads prometheus_client.

    return serve_monitoring(silo, address)


async def _serve_monitoring_forever(silo: Silo, address: str) -> None:
    """No takeover fails for the address, which the previous active process may still have."""
    while True:
        try:
            async with _serve_monitoring(silo, address):
                await asyncio.Event().wait()
        except (OSError, UsageError) as error:
            log_error("monitoring_failed", error)
        await asyncio.sleep(LISTEN_RETRY_DELAY_S)


async def _cancel_task(task: asyncio.Task[None]) -> None:
    task.cancel()
    await asyncio.wait([task])


async def _serve_until_ended(silo: Silo, stop: asyncio.Event, boot_ended: asyncio.Event) -> None:
    async def wait_for_damage() -> None:
        while not silo.collection.is_damaged:
            await sleep_until_tick(DAMAGE_POLL_INTERVAL_S)
        boot_ended.set()

    async def wait_for_stop() -> None:
        await stop.wait()
        boot_ended.set()

    def find_cause() -> str:
        return blocker.cause if (blocker := find_blocker(silo)) else ""

    async def wait_for_handover() -> None:
        if silo.replicator:
            stretch = partial(stretch_interval, silo.identity.chain)
            await wait_for_blocker(silo.config, silo.replicator, find_cause, stretch)
            boot_ended.set()

    waiters = [asyncio.create_task(wait_for_damage()), asyncio.create_task(wait_for_stop())]
    waiters.append(start_supervised_task(wait_for_handover))
    try:
        await silo.serve_until(boot_ended)
    finally:
        for waiter in waiters:
            waiter.cancel()
    if (boot_ended.is_set() or silo.replicator) and not stop.is_set():
        raise _BootEndedError
