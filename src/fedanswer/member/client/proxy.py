"""Tunnels through a member's outbound HTTPS proxy.

Repeated failed logins lock the proxy account, so all connections of a process share one backoff.
"""

import asyncio
import os
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import urlsplit

PROBE_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.02
MIN_BACKOFF_S = 15.0
MAX_BACKOFF_S = 900.0
_ALL_TARGETS = ""
_LOGIN_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.PROXY_AUTHENTICATION_REQUIRED)


class _Rejection(NamedTuple):
    message: str
    backoff_s: float
    retry_at_s: float


class ProxyBackoff:
    """Decides when one proxy may be sent a request. Sans-IO, and safe across threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._rejections: dict[str, _Rejection] = {}
        self._is_login_accepted = False
        self._next_probe_s = 0.0

    def reserve_attempt(self, target: str, now_s: float) -> bool:
        """Return False while another attempt tests the login. Raise ConnectionError in backoff."""
        with self._lock:
            for rejection in map(self._rejections.get, (_ALL_TARGETS, target)):
                if rejection and now_s < rejection.retry_at_s:
                    raise ConnectionError(rejection.message)
            if not self._is_login_accepted and now_s < self._next_probe_s:
                return False
            self._next_probe_s = now_s + PROBE_INTERVAL_S
            return True

    def record_response(self, target: str, status: int, message: str, now_s: float) -> None:
        with self._lock:
            if status in _LOGIN_STATUSES:
                self._is_login_accepted = False
                self._start_backoff(_ALL_TARGETS, message, now_s)
            elif status == HTTPStatus.FORBIDDEN:
                self._start_backoff(target, message, now_s)
            else:
                self._is_login_accepted = True
                self._rejections.pop(_ALL_TARGETS, None)
                self._rejections.pop(target, None)

    def _start_backoff(self, target: str, message: str, now_s: float) -> None:
        previous = self._rejections.get(target)
        if previous is None or now_s >= previous.retry_at_s:  # Concurrent attempts count once.
            backoff_s = min(2 * previous.backoff_s, MAX_BACKOFF_S) if previous else MIN_BACKOFF_S
            self._rejections[target] = _Rejection(message, backoff_s, now_s + backoff_s)


_BACKOFFS: dict[str, ProxyBackoff] = {}


def remove_credentials(proxy_url: str) -> str:
    parts = urlsplit(proxy_url)
    return parts._replace(netloc=parts.netloc.rpartition("@")[2], path="").geturl()


def _add_credentials(proxy_url: str) -> str:
    """Take the user and password from HTTPS_PROXY, if `proxy_url` is the same proxy with none."""
    environment_url = os.environ.get("HTTPS_PROXY", "")
    is_same = remove_credentials(environment_url) == proxy_url.rstrip("/")
    return environment_url if is_same else proxy_url


@contextmanager
def _record_attempt(backoff: ProxyBackoff, target: str) -> Iterator[None]:
    from python_socks import ProxyError  # Importing it takes 20 ms, and few members need it.

    try:
        yield
    except ProxyError as error:
        message = f"The proxy refused {target}: {error}"
        if error.error_code:
            backoff.record_response(target, error.error_code, message, time.monotonic())
        raise ConnectionError(message) from None
    backoff.record_response(target, HTTPStatus.OK, "", time.monotonic())


async def open_proxy_tunnel(proxy_url: str, host: str, port: int) -> socket.socket:
    """Return a socket connected to `host` by a CONNECT request to `proxy_url`."""
    from python_socks.async_.asyncio import Proxy

    backoff, target = _BACKOFFS.setdefault(proxy_url, ProxyBackoff()), f"{host}:{port}"
    while not backoff.reserve_attempt(target, time.monotonic()):
        await asyncio.sleep(POLL_INTERVAL_S)
    with _record_attempt(backoff, target):
        proxy = Proxy.from_url(_add_credentials(proxy_url))
        tunnel: socket.socket = await proxy.connect(host, port)
    return tunnel


def open_blocking_tunnel(proxy_url: str, host: str, port: int, timeout_s: float) -> socket.socket:
    """The blocking form of `open_proxy_tunnel`."""
    from python_socks.sync import Proxy

    backoff, target = _BACKOFFS.setdefault(proxy_url, ProxyBackoff()), f"{host}:{port}"
    while not backoff.reserve_attempt(target, time.monotonic()):
        time.sleep(POLL_INTERVAL_S)
    with _record_attempt(backoff, target):
        proxy = Proxy.from_url(_add_credentials(proxy_url))
        tunnel: socket.socket = proxy.connect(host, port, timeout_s)
    return tunnel
