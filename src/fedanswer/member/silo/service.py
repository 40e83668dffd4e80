"""One boot of a silo: recovery, background tasks, the operations of its administrator, and stop."""

import asyncio
import math
import os
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from fedanswer.common.crypto.symmetric import KEY_BYTES, derive_key
from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.network.links import Network, OpenTunnel
from fedanswer.common.network.session import Identity
from fedanswer.common.replication.client import StoreClient
from fedanswer.member.index.collection import Collection
from fedanswer.member.silo.aggregator_links import AggregatorLinks
from fedanswer.member.silo.budgets import Budgets
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.connections import Connections
from fedanswer.member.silo.durable_ledger import RETRY_DELAY_S, DurableLedger
from fedanswer.member.silo.gate import TICK_INTERVAL_S, Gate
from fedanswer.member.silo.imports import ImportTracker
from fedanswer.member.silo.inline_budget import InlineBudget
from fedanswer.member.silo.ledger import LedgerState, Reservation, Retraction
from fedanswer.member.silo.record_log import RecordLog
from fedanswer.member.silo.release_log import read_last_records
from fedanswer.member.silo.releasing import Releaser
from fedanswer.member.silo.trust import TrustDirectory

FENCE_CHECK_INTERVAL_S = 3.0
NEW_ACCOUNT_INTERVAL_S = 3.0
NEW_ACCOUNT_BURST_COUNT = 10
MAX_NEW_ACCOUNT_LAG_S = 30.0
TRUST_RETRY_DELAY_S = 5.0
FINAL_APPEND_TIMEOUT_S = 2.0


def _create_tunnel_opener(https_proxy: str | None) -> OpenTunnel | None:
    if https_proxy is None:
        return None
    from fedanswer.member.client.proxy import (
        open_proxy_tunnel,  # Most silos need not load the library.
    )

    return partial(open_proxy_tunnel, https_proxy)


class Silo:
    """Create it, and call its methods, on the event loop."""

    def __init__(self, config: SiloConfig, identity: Identity, collection: Collection) -> None:
        chain = identity.chain
        self.config = config
        self.identity = identity
        self.collection = collection
        self.imports = ImportTracker([], ())
        self.recovered = asyncio.Event()
        self.is_stopping = False
        self._top_up_due = asyncio.Event()
        self._accounts_added = asyncio.Event()
        self._trust_changed = asyncio.Event()
        self._trust = TrustDirectory(config.trust_directory)
        self._release_log = RecordLog(config.release_log_directory)
        self.store = StoreClient(
            chain.current.store_slot_count, os.urandom(KEY_BYTES), config.member
        )
        ledger_key = derive_key(identity.keys.seed, "ledger")
        self.ledger = DurableLedger(config.ledger_directory, ledger_key, self.store)
        self.gate = Gate(
            chain, min(config.daily_limit, config.get_member_limit()), time.monotonic()
        )
        self.releaser = Releaser(
            collection,
            self._release_log,
            self.gate,
            InlineBudget(is_enabled=True),
            config.max_queued_batches,
            self._review_quota,
        )
        self.aggregators = AggregatorLinks(identity, self.releaser, self._trust_changed.set)
        self._network = Network(identity, _create_tunnel_opener(config.https_proxy))
        self.connections = Connections(
            config, self._network, {"store": self.store, "aggregator": self.aggregators}
        )
        chain.listeners.append(self._handle_policy_change)

    async def serve_until(self, stop: asyncio.Event) -> None:
        """Serve until `stop` is set. Raises FencedError if a standby takes over."""
        await self.reload_controls()
        coroutines = (
            stop.wait(),
            self.connections.poll_coordinators(),
            self._recover_and_top_up(),
            self._record_new_accounts(),
            self._store_trust_changes(),
            self._maintain_ledger(),
            self._tick_gate(),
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
        self._release_log.close()
        self.ledger.close()

    async def commit_retraction(self, document_ids: Iterable[str]) -> None:
        """Return when documents that `collection` has retracted can never be released again."""
        await self.ledger.append_entries([Retraction(tuple(document_ids))])
        await self.releaser.wait_for_releases()

    async def reload_controls(self) -> None:
        """Return when the stored pause flag, vetoes and revocations are in effect."""
        controls = self._trust.read_controls()
        self.gate.is_paused = controls.is_paused
        self.identity.vetoed_measurements = controls.vetoed_measurements
        self._network.review_links()
        self.aggregators.add_revocations(controls.revocations)
        await self.releaser.wait_for_releases()

    def review_gate(self) -> None:
        is_ready = self.recovered.is_set() and self.imports.is_complete and not self.is_stopping
        self.gate.is_recovering = not is_ready

    async def _recover_and_top_up(self) -> None:
        boot, state = await self.ledger.recover_state()
        self.imports = await asyncio.to_thread(self._replay_ledger, state)
        self.releaser.quota = Budgets(
            boot.key,
            state.get_entries(Reservation),
            investigator_limit=self.config.daily_limit,
            member_limit=self.config.get_member_limit(),
            chain=self.identity.chain,
            now_s=time.time(),
        )
        del state  # It holds every retracted ID.
        await asyncio.to_thread(self._restore_last_askers)
        await self._commit_top_up()
        self.recovered.set()
        self.review_gate()
        self.aggregators.announce_boot(boot)
        log_event("ledger_recovered", boot=boot.counter, has_all_imports=self.imports.is_complete)
        while await self._top_up_due.wait():
            self._top_up_due.clear()
            await self._commit_top_up()

    def _replay_ledger(self, state: LedgerState) -> ImportTracker:
        self.collection.replay_retractions(state.retracted_ids)
        return ImportTracker(state.get_required_imports(), self.collection.get_import_tokens())

    def _restore_last_askers(self) -> None:
        """A crash can precede the append of new names, but never their release records."""
        for record in read_last_records(self.config.release_log_directory, MAX_NEW_ACCOUNT_LAG_S):
            self.releaser.quota.add_askers(record.timestamp_s, record.askers)

    async def _commit_top_up(self) -> None:
        top_up = self.releaser.quota.create_top_up()
        while top_up:
            try:
                await self.ledger.append_entries(top_up.entries)
            except RefusalError as error:
                log_error("top_up_delayed", error)
                await asyncio.sleep(RETRY_DELAY_S)
            else:
                self.releaser.quota.commit_top_up(top_up)
                self.releaser.resume_reserved_jobs()
                return

    def _review_quota(self) -> None:
        if self.releaser.quota.is_top_up_due:
            self._top_up_due.set()
        if self.releaser.quota.has_new_accounts:
            self._accounts_added.set()

    async def _record_new_accounts(self) -> None:
        """Append at once, but in the long run only once per NEW_ACCOUNT_INTERVAL_S."""
        next_append_s = -math.inf
        while await self._accounts_added.wait():
            self._accounts_added.clear()
            with suppress(RefusalError):
                entries = self.releaser.quota.pop_new_accounts()
                await self.ledger.append_entries(entries, NEW_ACCOUNT_INTERVAL_S)
            earliest_s = time.monotonic() - NEW_ACCOUNT_BURST_COUNT * NEW_ACCOUNT_INTERVAL_S
            next_append_s = max(next_append_s, earliest_s) + NEW_ACCOUNT_INTERVAL_S
            await asyncio.sleep(next_append_s - time.monotonic())

    def _handle_policy_change(self) -> None:
        log_event("policy_updated", policy_version=self.identity.chain.version)
        self.gate.handle_policy_change(time.monotonic())
        self._trust_changed.set()

    async def _store_trust_changes(self) -> None:
        while await self._trust_changed.wait():
            self._trust_changed.clear()
            revocations = set(self.aggregators.revocations.signed_revocations)
            try:
                await asyncio.to_thread(self._trust.write_chain, self.identity.chain)
                await asyncio.to_thread(self._trust.add_revocations, revocations)
            except OSError as error:
                log_error("trust_write_failed", error)
                self._trust_changed.set()
                await asyncio.sleep(TRUST_RETRY_DELAY_S)

    async def _maintain_ledger(self) -> None:
        """A superseded silo gets no batches, so no append would tell it to exit."""
        await self.recovered.wait()
        while True:
            await asyncio.sleep(FENCE_CHECK_INTERVAL_S)
            with suppress(RefusalError):
                await self.store.check_fence()
                await self.ledger.checkpoint_if_due()

    async def _tick_gate(self) -> None:
        while True:
            self.gate.handle_tick(time.monotonic())
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _end_releases(self) -> None:
        """The exact counts are appended only after the last charge."""
        self.is_stopping = True
        self.review_gate()
        await self.releaser.close()
        if hasattr(self.releaser, "quota"):
            timeout_s = FINAL_APPEND_TIMEOUT_S if self.store.is_majority_connected else 0
            try:
                await self.ledger.append_entries(self.releaser.quota.close(), timeout_s)
            except RefusalError as error:  # The next boot uploads the local copy.
                log_error("final_counts_not_replicated", error)
