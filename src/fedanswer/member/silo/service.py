"""One boot of a silo: recovery, background tasks, the operations of its administrator, and stop."""

import asyncio
import os
import random
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from fedanswer.common.crypto.symmetric import KEY_BYTES
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.network.links import Network
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.replication.operations import FencedError
from fedanswer.common.tasks import sleep_until_tick
from fedanswer.member.ingest.ledger_writer import ImportJournal
from fedanswer.member.ingest.tracker import ImportTracker
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.controls import Controls
from fedanswer.member.silo.desk.service import DeskService
from fedanswer.member.silo.key_rotation import activate_next_keys
from fedanswer.member.silo.ledger.controls import merge_controls
from fedanswer.member.silo.ledger.durable import APPEND_TIMEOUT_S, DurableLedger
from fedanswer.member.silo.ledger.entries import LogAnchor, Reservation
from fedanswer.member.silo.ledger.retraction_groups import RetractionGroups
from fedanswer.member.silo.ledger.retraction_replay import RetractionReplayer
from fedanswer.member.silo.links.aggregators import AggregatorLinks
from fedanswer.member.silo.links.connections import Connections, create_tunnel_opener
from fedanswer.member.silo.links.roots import Roots
from fedanswer.member.silo.links.saved_ranges import RangeKeeper
from fedanswer.member.silo.release.bookkeeping import (
    LEASE_INTERVAL_COUNT,
    UPKEEP_INTERVAL_S,
    Bookkeeper,
    stretch_interval,
)
from fedanswer.member.silo.release.gate import TICK_INTERVAL_S, Gate
from fedanswer.member.silo.release.inline_budget import InlineBudget
from fedanswer.member.silo.release.releasing import Releaser
from fedanswer.member.silo.revocation_files import RevocationFiles
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory
from fedanswer.member.silo.standby.handover import Handover
from fedanswer.member.silo.standby.replicator import Replicator
from fedanswer.member.silo.standby.takeover import ProcessStart
from fedanswer.member.silo.trust import TrustDirectory
from fedanswer.member.storage.collection import Collection

MIN_LEASE_RETRY_INTERVAL_S = 1.0  # All silos retry while the stores refuse.
CONTROLS_POLL_INTERVAL_S = 1.0
SCRUB_INTERVAL_S = 6 * 3600.0
TRUST_RETRY_DELAY_S = 5.0
FINAL_APPEND_TIMEOUT_S = 2.0
LOCAL_APPEND_TIMEOUT_S = 0.1


class Silo:
    """Create it, and call its methods, on the event loop."""

    def __init__(
        self, config: SiloConfig, identity: Identity, collection: Collection, start: ProcessStart
    ) -> None:
        chain = identity.chain
        self.config = config
        self.identity = identity
        self.collection = collection
        self.imports = ImportTracker(collection)
        self.recovered = asyncio.Event()
        self.is_stopping = False
        self._stretch_interval = partial(stretch_interval, chain)
        self._trust_changed = asyncio.Event()
        self.trust = TrustDirectory(config.trust_directory)
        copy = CopyDirectory(config.get_release_copy_directory(), identity.keys)
        required_directories = config.release_log_directory, config.trust_directory
        self.release_log = CopiedLog(config.release_log_directory, copy, required_directories)
        self._controls_lock = asyncio.Lock()
        self._controls = Controls()  # Those in effect, which outlast the loss of their file.
        self._controls_changed = asyncio.Event()
        self._start = start
        start.own_boot_keys.add(boot_key := os.urandom(KEY_BYTES))
        self.store = StoreClient(chain.current.store_slot_count, boot_key, config.member)
        self.store.writer.check_fence = start.check_fence
        self.ledger = DurableLedger(config.ledger_directory, self.trust, identity.keys, self.store)
        self._import_journal = ImportJournal(self.imports, self.ledger)
        self._retraction_groups = RetractionGroups(self.ledger, collection, self._withhold_copies)
        self._replayer = RetractionReplayer(self.ledger, collection)
        self.gate = Gate(chain, config.get_lowest_limit(), time.monotonic(), config.member)
        self.bookkeeper = Bookkeeper(config, chain, self.ledger, self.release_log)
        self.releaser = Releaser(
            collection,
            self.release_log,
            self.gate,
            InlineBudget(is_enabled=not config.peer_address),  # A release may wait for the loop.
            config.max_queued_batches,
            self.bookkeeper.review_budgets,
        )
        self._range_keeper = RangeKeeper(self.trust, lambda: len(chain.current.members))
        self.bookkeeper.handle_top_up = self.releaser.resume_reserved_jobs
        roots = Roots()
        self.desk = DeskService(config, identity, collection, self.release_log, self.gate)
        self.aggregators = AggregatorLinks(
            identity,
            self.releaser,
            roots,
            self._range_keeper,
            self._trust_changed.set,
            self.desk.exchange.handle_frame,
        )
        self._revocation_files = RevocationFiles(
            config.trust_directory / "revocations", self.aggregators.revocations, chain
        )
        self._network = Network(identity, create_tunnel_opener(config))
        self.connections = Connections(
            config, self._network, {"store": self.store, "aggregator": self.aggregators}
        )
        chain.listeners.append(self._handle_policy_change)
        self.replicator: Replicator | None = None
        self._handover: Handover | None = None
        if config.peer_address:
            store, log = collection.store, self.release_log
            self.replicator = Replicator(config, store, chain, self.ledger, log)
            self.replicator.handle_restored_threads = self.desk.reload_threads
            self._handover = Handover(
                config, self.ledger, self.replicator, lambda: self.imports.is_complete
            )
            self._import_journal.wait_for_standby = self.replicator.wait_for_documents
            self.desk.log.handle_writer = self.replicator.add_log
            self.bookkeeper.account_log.handle_writer = self.replicator.add_log

    async def serve_until(self, stop: asyncio.Event) -> None:
        """Serve until `stop` is set or only a standby can serve, or raise FencedError."""
        self.release_log.start_copying()
        self._revocation_files.load_files()
        stamp = self.trust.get_controls_stamp()
        self._load_controls()
        self._apply_controls()
        coroutines = [
            stop.wait(),
            self.ledger.wait_for_failure(),
            self.connections.poll_coordinators(
                lambda: self._controls.create_veto_list(self.config.member)
            ),
            self._poll_controls(stamp),
            self._store_control_changes(),
            self._renew_lease(),
            self._recover_and_top_up(),
            self._store_trust_changes(),
            self._range_keeper.store_forever(),
            self.desk.serve_forever(
                self.recovered, self.aggregators.roots.by_link, self.aggregators.revocations
            ),
            # A superseded silo gets no batches, so no append would tell it to exit.
            self._repeat_task(self.ledger.maintain_copies),
            self._repeat_task(self._replayer.record_new_segments),
            self._repeat_task(self.record_imports),
            self._repeat_task(self._retry_withholding),
            self._repeat_task(self._maintain_release_log),
            self._repeat_task(self.ledger.scrub_segments, SCRUB_INTERVAL_S),
            self._tick_gate(),
        ]
        if self.replicator and (handover := self._handover):
            coroutines += (
                self.replicator.replicate_forever(
                    lambda: self.recovered.is_set() and self.imports.is_complete
                ),
                handover.wait_for_isolation(
                    self.releaser.query_counts.total, self._stretch_interval
                ),
                handover.wait_for_disk_failure(),
                handover.wait_for_late_peer(self.recovered),
            )
        tasks: list[asyncio.Task[object]] = [asyncio.create_task(item) for item in coroutines]
        try:
            finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            await self._end_releases()
            for task in finished:
                task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)

    def close(self) -> None:
        """Call this after the last administration request, which may still need the ledger."""
        self.store.close()
        self._network.close()
        self.release_log.close()
        self.bookkeeper.close()
        self.ledger.close()

    async def retract_documents(self, document_ids: list[str]) -> list[str]:
        """Return the IDs that were never stored, once no such document can be released again."""
        try:
            unknown_ids = await self._retraction_groups.retract_documents(document_ids)
        finally:
            if self.gate.is_recovering:
                await asyncio.to_thread(self.imports.discard_retracted)
                self.review_gate()
        if self.imports.possible_copies.has_states:
            await self._restrict_copies()
            await self.record_imports()
        await self.releaser.wait_for_releases()
        return unknown_ids

    async def _withhold_copies(self, document_ids: set[str]) -> None:
        """A failure must not prevent the retraction, which repeats both steps at its end."""
        try:
            await asyncio.wait_for(self.recovered.wait(), APPEND_TIMEOUT_S)
        except TimeoutError:
            raise RefusalError("unavailable", "The silo waits for its ledger") from None
        with suppress(FedanswerError):
            await self._restrict_copies(document_ids)
        with suppress(RefusalError):
            await self.record_imports()

    async def _restrict_copies(self, new_ids: Iterable[str] = ()) -> None:
        try:
            await asyncio.to_thread(self.imports.withhold_copies, new_ids)
        finally:
            self.review_gate()

    async def _retry_withholding(self) -> None:
        if self.imports.has_searchable_copies:
            await self._restrict_copies()

    async def record_imports(self) -> None:
        """Return once the ledger holds every committed batch."""
        self.review_gate()
        await self._import_journal.append_pending_entries()

    async def reload_controls(self) -> None:
        """Return when the pause flag, vetoes and revocations are in effect and in the ledger.

        Raises RefusalError if they are only in effect. A recovering silo appends them later.
        """
        is_ledger_open = self.ledger.recovered.is_set()
        self._load_controls()
        self._apply_controls()
        await self.releaser.wait_for_releases()
        async with self._controls_lock:
            try:
                with self._edit_controls() as controls:
                    if not is_ledger_open:
                        return
                    state = self.ledger.session.state
                    entries = merge_controls(controls, state, self.config.member)
                self._apply_controls()
                await self.ledger.append_entries(entries)
                with self._edit_controls() as confirmed:
                    confirmed.confirm_changes(controls.pending)
            finally:
                self._apply_controls()

    async def read_log_anchors(self) -> list[LogAnchor]:
        await self.ledger.confirm_fence(APPEND_TIMEOUT_S)
        state = await self.ledger.read_history()
        return [*state.get_entries(LogAnchor), *self.release_log.get_anchors()]

    def review_gate(self) -> None:
        is_ready = self.recovered.is_set() and self.imports.is_complete and not self.is_stopping
        self.gate.is_recovering = not is_ready or self.imports.has_searchable_copies
        self.gate.has_stale_source = self.imports.has_stale_source(time.time())

    def _load_controls(self) -> None:
        controls = self.trust.read_controls()
        controls.restore_from(self._controls)
        self._controls = controls
        if others := {
            signed
            for signed, revocation in controls.list_revocations().items()
            if revocation.member != self.config.member
        }:
            self._move_revocations(others)

    def _move_revocations(self, revocations: set[Signed]) -> None:
        """Releases up to 0.5.0 stored other members' `revocations` with the controls."""
        self.aggregators.add_revocations(revocations)
        self._revocation_files.prepare_write()()
        with self._edit_controls() as controls:
            controls.revocations -= revocations

    @contextmanager
    def _edit_controls(self) -> Iterator[Controls]:
        with self.trust.edit_controls() as controls:
            controls.restore_from(self._controls)
            yield controls
            self._controls = controls

    async def _poll_controls(self, stamp: object) -> None:
        """Obey a change whose command did not reach this process, and replace a deleted file."""
        while True:
            await sleep_until_tick(CONTROLS_POLL_INTERVAL_S)
            if stamp != (stamp := self.trust.get_controls_stamp()):
                try:
                    self._load_controls()
                except (FedanswerError, OSError) as error:
                    log_error("controls_unreadable", error)
                    if isinstance(error, OSError):
                        stamp = object()  # The next poll reads the file again.
                else:
                    self._apply_controls()
                    self._controls_changed.set()

    async def _store_control_changes(self) -> None:
        while await self._controls_changed.wait():
            self._controls_changed.clear()
            try:
                await self.reload_controls()
            except FencedError:
                raise
            except (FedanswerError, OSError) as error:  # The next lease repeats it.
                log_error("controls_not_stored", error)
                self._apply_controls()

    async def _renew_lease(self) -> None:
        """A silo that the stores do not hear may be superseded, and cannot anchor its log."""
        await self.recovered.wait()
        await asyncio.sleep(self._draw_phase_s())
        while True:
            started_at_s = time.monotonic()
            interval_s = self._stretch_interval(UPKEEP_INTERVAL_S)
            try:
                await self.ledger.confirm_fence(interval_s)
            except RefusalError:
                if self._handover:
                    self._handover.has_fence_read_failed = True
                await asyncio.sleep(started_at_s + MIN_LEASE_RETRY_INTERVAL_S - time.monotonic())
                continue
            await self._retraction_groups.wait_for_delayed_commits()
            self._extend_lease(started_at_s)
            if self._controls.pending:
                self._controls_changed.set()
            await asyncio.sleep(interval_s)

    def _extend_lease(self, confirmed_at_s: float) -> None:
        duration_s = LEASE_INTERVAL_COUNT * self._stretch_interval(UPKEEP_INTERVAL_S)
        self.gate.lease_end_s = confirmed_at_s + duration_s

    def _apply_controls(self) -> None:
        """A veto closes the store links only once the ledger has it, or no standby would."""
        controls = self._controls
        self.gate.is_paused = controls.is_paused
        self.gate.awaits_import = controls.awaits_import
        self.gate.blocked_members = controls.blocked_members
        self.identity.vetoed_measurements = set(controls.vetoed_measurements)
        self.identity.pending_vetoes = controls.vetoed_measurements & controls.pending.keys()
        self._network.review_links()
        self.aggregators.roots.announce_roots()
        self.aggregators.add_revocations(controls.revocations)
        self.connections.review_vetoes()

    async def _recover_and_top_up(self) -> None:
        recovery = asyncio.create_task(self.ledger.recover_state(self._start.started_at_s))
        try:
            await self._replayer.follow_download(recovery)
        finally:
            recovery.cancel()
        boot = recovery.result()
        await self._replayer.apply_head()
        await self._replayer.apply_segments()
        state = await self.ledger.read_history()
        self.release_log.skip_anchored_files(state.get_entries(LogAnchor))
        await asyncio.to_thread(self.imports.load_ledger, state, boot.counter)
        if self._handover and await self._handover.offer_role():
            return
        reservations = state.get_entries(Reservation)
        del state  # It holds every import.
        self.releaser.quota = await asyncio.to_thread(
            self.bookkeeper.open_budgets, boot, reservations
        )
        with suppress(RefusalError):  # An upgrade's baseline. `record_imports` tries again.
            await self._import_journal.append_pending_entries()
        await self.bookkeeper.append_top_up()
        with suppress(RefusalError):  # The append continues in the background.
            await self.reload_controls()
        self._extend_lease(time.monotonic())
        self.recovered.set()
        self.review_gate()
        self.aggregators.announce_boot(boot, self.bookkeeper.needs_askers)
        log_event("ledger_recovered", boot=boot.counter, has_all_imports=self.imports.is_complete)
        await self.bookkeeper.append_forever()

    def _handle_policy_change(self) -> None:
        log_event("policy_updated", policy_version=self.identity.chain.version)
        self.gate.handle_policy_change(time.monotonic())
        self._trust_changed.set()

    async def _store_trust_changes(self) -> None:
        while await self._trust_changed.wait():
            self._trust_changed.clear()
            revocations = self.aggregators.revocations.get_issued(self.config.member)
            try:
                await asyncio.to_thread(self.trust.write_chain, self.identity.chain)
                await asyncio.to_thread(self.trust.add_revocations, revocations)
                await asyncio.to_thread(self._revocation_files.prepare_write())
                if keys := activate_next_keys(self.config, self.identity.chain.current):
                    self.identity.keys = keys
                    self._apply_controls()
            except (FedanswerError, OSError) as error:
                log_error("trust_write_failed", error)
                self._trust_changed.set()
                await asyncio.sleep(TRUST_RETRY_DELAY_S)

    async def _repeat_task(
        self, run_task: Callable[[], Awaitable[None]], interval_s: float = UPKEEP_INTERVAL_S
    ) -> None:
        await self.recovered.wait()
        await asyncio.sleep(UPKEEP_INTERVAL_S + self._draw_phase_s())
        while True:
            try:
                await run_task()
            except FencedError:
                raise
            except (FedanswerError, OSError) as error:
                log_error("maintenance_failed", error, task=run_task.__name__)
            await asyncio.sleep(max(interval_s, self._stretch_interval(UPKEEP_INTERVAL_S)))

    def _draw_phase_s(self) -> float:
        """Return a random delay, because many silos can start at once."""
        return random.uniform(0, self._stretch_interval(UPKEEP_INTERVAL_S) - UPKEEP_INTERVAL_S)

    async def _maintain_release_log(self) -> None:
        """Hash an earlier file, and find out whether a log that failed or was slow works again."""
        if self.release_log.has_earlier_files:
            await asyncio.to_thread(self.release_log.anchor_earlier_file)
        if self.release_log.write_error or self.release_log.slow_append_count:
            await asyncio.to_thread(self.release_log.append_records, [])

    async def _tick_gate(self) -> None:
        while True:
            self.gate.handle_tick(time.monotonic())
            self.gate.has_stale_source = self.imports.has_stale_source(time.time())
            await sleep_until_tick(TICK_INTERVAL_S)

    async def _end_releases(self) -> None:
        """The exact counts are appended only after the last charge."""
        self.is_stopping = True
        self.review_gate()
        await self.releaser.close()
        is_connected = self.store.is_majority_connected
        timeout_s = FINAL_APPEND_TIMEOUT_S if is_connected else LOCAL_APPEND_TIMEOUT_S
        await self.bookkeeper.append_final_counts(timeout_s)
