"""Decides which of a member's silo processes started last."""

import time

from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.operations import FencedError


class ProcessStart:
    """A boot's counter is its process's start in milliseconds, unless a fence was later.

    `earlier_boot` is this machine's last boot before this process.
    """

    def __init__(self, earlier_boot: Boot) -> None:
        self.own_boot_keys: set[bytes] = set()
        self._earlier_boot = earlier_boot
        self._start_uptime_s = time.clock_gettime(time.CLOCK_BOOTTIME)

    @property
    def started_at_s(self) -> float:
        """The Unix time of the start, by the clock as it has been corrected since."""
        return time.time() - (time.clock_gettime(time.CLOCK_BOOTTIME) - self._start_uptime_s)

    def check_fence(self, fence: Boot) -> None:
        """Raise FencedError if `fence` is of a process that started after this one.

        A fence in the future is from a wrong clock, which must not block every later start.
        """
        is_later = self.started_at_s * 1000 < fence.counter <= time.time() * 1000
        if is_later and fence > self._earlier_boot and fence.key not in self.own_boot_keys:
            raise FencedError(fence)
