"""Decides which of a member's silo processes started last."""

import time

from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.operations import FencedError


class ProcessStart:
    """A boot's counter is its process's start in milliseconds, unless a fence was later."""

    def __init__(self, started_at_s: float) -> None:
        self.started_at_s = started_at_s
        self.own_boot_keys: set[bytes] = set()

    def check_fence(self, fence: Boot) -> None:
        """Raise FencedError if `fence` is of a process that started after this one.

        A fence in the future is from a wrong clock, which must not block every later start.
        """
        is_later = self.started_at_s * 1000 < fence.counter <= time.time() * 1000
        if is_later and fence.key not in self.own_boot_keys:
            raise FencedError(fence)
