"""The failures after which the active process ends its boot, so that its peer takes over.

Each `wait_for_` method returns only then. `Replicator` detects the stalls, which no task can.
"""

import asyncio
import time
from collections.abc import Callable

from fedanswer.common.errors import RefusalError
from fedanswer.common.logs import log_event
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.durable import DurableLedger
from fedanswer.member.silo.standby.client import can_peer_reach_stores, offer_takeover
from fedanswer.member.silo.standby.replica import has_ticket_file
from fedanswer.member.silo.standby.replicator import Replicator

FENCE_READ_TIMEOUT_S = 1.0
UPLINK_POLL_INTERVAL_S = 1.0
DISK_POLL_INTERVAL_S = 0.5
PEER_POLL_INTERVAL_S = 0.5
PEER_START_TIMEOUT_S = 10.0


class Handover:
    """`is_complete` returns whether the disk has every import of the ledger."""

    def __init__(
        self,
        config: SiloConfig,
        ledger: DurableLedger,
        replicator: Replicator,
        is_complete: Callable[[], bool],
    ) -> None:
        self.has_fence_read_failed = False  # A failed renewal of the lease sets this.
        self._config, self._ledger, self._replicator = config, ledger, replicator
        self._is_complete = is_complete

    async def wait_for_isolation(
        self, count_queries: Callable[[], int], stretch_interval: Callable[[float], float]
    ) -> None:
        """Return once a standby that is in sync reaches the stores, and this silo does not.

        Arriving queries show that the uplink works, so a busy service's stores get no more reads.
        """
        interval_s = UPLINK_POLL_INTERVAL_S
        while True:
            query_count = count_queries()
            await asyncio.sleep(interval_s)
            is_idle = query_count == count_queries()
            interval_s = UPLINK_POLL_INTERVAL_S
            if is_idle:
                interval_s = stretch_interval(interval_s)
            has_failed, self.has_fence_read_failed = self.has_fence_read_failed, False
            if (
                (has_failed or is_idle)
                and await self._needs_peer()
                and await asyncio.to_thread(can_peer_reach_stores, self._config)
                and await self._needs_peer()
            ):
                return self._replicator.hand_over("silo_isolated")

    async def wait_for_disk_failure(self) -> None:
        """Return once this silo's disk has failed while the standby is in sync."""
        replicator = self._replicator
        while True:
            await asyncio.sleep(DISK_POLL_INTERVAL_S)
            has_failed = replicator.pop_write_failure() or not has_ticket_file(self._config)
            if has_failed and not replicator.problem:
                return log_event("silo_disk_failed")

    async def offer_role(self) -> bool:
        """Return whether this disk lacks imports, and a peer that was in sync takes over.

        Call this before the first write, which the peer would lack.
        """
        deadline_s = time.monotonic() + PEER_START_TIMEOUT_S
        while (is_accepted := await self._try_offer()) is None and time.monotonic() < deadline_s:
            await asyncio.sleep(PEER_POLL_INTERVAL_S)
        return bool(is_accepted)

    async def wait_for_late_peer(self, recovered: asyncio.Event) -> None:
        """Repeat the offer, also after a refusal, since the peer can return on another disk."""
        await recovered.wait()
        while not await self._try_offer():
            await asyncio.sleep(PEER_POLL_INTERVAL_S)

    async def _try_offer(self) -> bool | None:
        """A rolled-back disk can have a valid ticket. A forced boot never returns the role."""
        if self._is_complete() or not (listing := self._ledger.session.condition_listing):
            return False
        if is_accepted := await asyncio.to_thread(offer_takeover, self._config, listing):
            log_event("incomplete_silo_yielded")
        return is_accepted

    async def _needs_peer(self) -> bool:
        """Return whether the standby is in sync, and no majority of stores answers this silo."""
        try:
            if not self._replicator.problem:
                await self._ledger.confirm_fence(FENCE_READ_TIMEOUT_S)
        except RefusalError:
            return not self._replicator.problem
        return False
