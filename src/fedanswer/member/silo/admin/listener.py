"""Keeps the path of the administration socket with the silo that serves."""

import asyncio
import os
import socket
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from fedanswer.common.directories import shorten_socket_path
from fedanswer.common.logs import log_error
from fedanswer.common.tasks import sleep_until_tick

TAKEOVER_REVIEW_INTERVAL_S, REVIEW_INTERVAL_S = 0.1, 1.0
RETRY_DELAY_S = 5.0
CONDITION_TIMEOUT_S = 2.0


def _has_listener(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.setblocking(False)
        try:
            with shorten_socket_path(path) as address:
                connection.connect(address)
        except OSError as error:
            return isinstance(error, BlockingIOError)  # The listener's backlog is full.
    return True


def _identify_file(path: Path) -> tuple[int, int] | None:
    with suppress(OSError):
        status = os.lstat(path)
        return status.st_dev, status.st_ino
    return None


class SocketOwner:
    """Calls `listen` to take `path`: at the start, at the takeover, and if nobody listens there.

    If `is_conditional`, the takeover may fail, so the start alone takes no path from a listener,
    and a free one only after CONDITION_TIMEOUT_S, to report what the takeover waits for.
    """

    def __init__(
        self,
        path: Path,
        listen: Callable[[], Awaitable[None]],
        has_taken_over: Callable[[], bool],
        is_conditional: bool = False,
    ) -> None:
        self._is_conditional = is_conditional
        self._listen_at_s = time.monotonic() + is_conditional * CONDITION_TIMEOUT_S
        self._path = path
        self._listen = listen
        self._has_taken_over = has_taken_over
        self._own_file: tuple[int, int] | None = None
        self._has_held_since_takeover = self._is_owner = False

    @property
    def is_taken_over(self) -> bool:
        return self._has_held_since_takeover

    async def review_path(self) -> None:
        has_taken_over = self._has_taken_over()
        self._is_owner = bool(self._own_file) and _identify_file(self._path) == self._own_file
        if not self._is_owner and (has_taken_over or time.monotonic() >= self._listen_at_s):
            is_takeover = has_taken_over and not self._has_held_since_takeover
            is_start = self._own_file is None and not self._is_conditional
            if is_start or is_takeover or not _has_listener(self._path):
                await self._listen()
                self._own_file = _identify_file(self._path)
        self._has_held_since_takeover = has_taken_over

    async def review_forever(self) -> None:
        while True:
            is_settled = self._has_held_since_takeover and self._is_owner
            await sleep_until_tick(REVIEW_INTERVAL_S if is_settled else TAKEOVER_REVIEW_INTERVAL_S)
            try:
                await self.review_path()
            except OSError as error:
                log_error("admin_socket_failed", error)
                await asyncio.sleep(RETRY_DELAY_S)
