"""The aggregators whose queries a silo accepts through a leaf (P6)."""

import asyncio
from collections.abc import Callable

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import (
    MAX_ROOT_COUNT,
    ROOT_KEY_PREFIX_BYTES,
    FanoutKind,
    VerifiedRoots,
)
from fedanswer.member.silo.release.releasing import Recipient

ANNOUNCEMENT_DELAY_S = 0.1  # Links that open together cause one message on each.


class Roots:
    """A root is verified while the silo's own link to it is open. A veto closes that link."""

    def __init__(self, stretch_interval: Callable[[float], float]) -> None:
        self.by_link: dict[Link, Recipient] = {}
        self.by_key: dict[bytes, Recipient] = {}
        self._stretch_interval = stretch_interval
        self._announced: dict[Link, list[bytes]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_link(self, link: Link, measurement: str) -> None:
        self.by_link[link] = Recipient(link, measurement)
        self._handle_change()

    def remove_link(self, link: Link) -> None:
        self.by_link.pop(link, None)
        self._announced.pop(link, None)
        self._handle_change()

    def announce_roots(self) -> None:
        """Tell each leaf the verified roots, unless it has been told the same ones."""
        if self._timer:
            self._timer.cancel()
        self._timer, links = None, [link for link in self.by_link if link.is_open]
        keys = sorted({link.peer.signing_key for link in links})[:MAX_ROOT_COUNT]
        payload = encode_message(VerifiedRoots(keys))
        for link in links:
            if self._announced.get(link) != keys:
                self._announced[link] = keys
                link.send(FanoutKind.VERIFIED_ROOTS, payload)

    def _handle_change(self) -> None:
        self.by_key = {
            link.peer.signing_key[:ROOT_KEY_PREFIX_BYTES]: root
            for link, root in self.by_link.items()
            if link.is_open
        }
        if not self._timer:
            delay_s = self._stretch_interval(ANNOUNCEMENT_DELAY_S)
            self._timer = asyncio.get_running_loop().call_later(delay_s, self.announce_roots)
