"""The silo's record of which batches of answers the service has saved, for audits."""

import asyncio
import math
import random
import time
from collections.abc import Callable

from fedanswer.common.logs import log_error
from fedanswer.common.protocol.saved_ranges import KnownRanges, RangeSet, SavedRange
from fedanswer.member.silo.trust import TrustDirectory

WRITE_INTERVAL_S = 1.0  # A crash of every silo at once forgets the ranges of one interval.
# An audit asks this many silos. If their writes are staggered, each can write that much less often.
MAX_STAGGERED_SILOS = 16
MEMBERS_PER_STAGGERED_SILO = 8


class RangeKeeper:
    """Other silos keep the same ranges, so neither a crash nor a damaged file is an error."""

    def __init__(self, trust: TrustDirectory, count_members: Callable[[], int] = lambda: 1) -> None:
        self._count_members = count_members
        self._trust = trust
        stored = trust.read_saved_ranges()
        self._ranges = RangeSet(stored.ranges if stored else ())
        self._unverified_until_s = stored.unverified_until_s if stored else None
        self._changed = asyncio.Event()

    def get_known_ranges(self) -> KnownRanges:
        return KnownRanges(list(self._ranges), self._find_earlier_loss())

    def add_ranges(self, ranges: list[SavedRange]) -> None:
        self._find_earlier_loss()
        if self._ranges.add_ranges(ranges):
            self._changed.set()

    async def store_forever(self) -> None:
        writes: list[asyncio.Task[None]] = []  # The latest, which a cancellation must not overtake.
        try:
            while await self._changed.wait():
                writes = [asyncio.create_task(self._store_ranges())]
                await asyncio.wait(writes)
                silo_count = min(
                    self._count_members() // MEMBERS_PER_STAGGERED_SILO, MAX_STAGGERED_SILOS
                )
                await asyncio.sleep(
                    WRITE_INTERVAL_S * random.uniform(1, max(2 * silo_count - 1, 1))
                )
        finally:
            await asyncio.gather(*writes)
            if self._changed.is_set():
                await self._store_ranges()

    async def _store_ranges(self) -> None:
        known = self.get_known_ranges()
        self._changed.clear()
        try:
            await asyncio.to_thread(self._trust.write_saved_ranges, known)
        except Exception as error:
            log_error("trust_write_failed", error)
            self._changed.set()

    def _find_earlier_loss(self) -> int:
        """No range shows what the stores lost before the first one, as under release 0.4.0.

        Aggregators address a silo only after its recovery, which is what detects such a loss.
        """
        if self._unverified_until_s is None:
            self._unverified_until_s = math.ceil(time.time()) if self._trust.has_store_loss else 0
            self._changed.set()
        return self._unverified_until_s
