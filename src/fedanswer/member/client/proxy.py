"""Tunnels through a member's outbound HTTPS proxy.

Repeated failed logins lock the proxy account, so all connections of a process share one backoff.
"""

import asyncio
import os
import re
import socket
import threading
import time
from base64 import b64encode
from contextlib import ExitStack
from http import HTTPStatus
from http.client import responses
from typing import NamedTuple
from urllib.parse import unquote_to_bytes, urlsplit

from aiohappyeyeballs import start_connection

PROBE_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.02
MIN_BACKOFF_S = 15.0
MAX_BACKOFF_S = 900.0
CONNECT_TIMEOUT_S = 60.0
MAX_RESPONSE_BYTES = 2**16
_STATUS_LINE = re.compile(rb"HTTP/1\.\d (\d{3})\b")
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


class _ConnectExchange:
    """One CONNECT request and its response. Sans-IO.

    An enclave speaks first, so the response is read bytewise: the tunnel starts after its header.
    """

    def __init__(self, proxy_url: str, host: str, port: int) -> None:
        self._backoff = _BACKOFFS.setdefault(proxy_url, ProxyBackoff())
        self._target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        self._response = bytearray()
        if not all(character.isprintable() and character != " " for character in host):
            raise ConnectionError(f"{host=} is not a host name")
        proxy = urlsplit(_add_credentials(proxy_url))
        self.proxy_address = proxy.hostname or "", proxy.port or 80
        lines = [f"CONNECT {self._target} HTTP/1.1", f"Host: {self._target}"]
        if proxy.username:
            login = unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
            lines.append(f"Proxy-Authorization: Basic {b64encode(login).decode()}")
        self.request = "\r\n".join([*lines, "", ""]).encode()

    def reserve_attempt(self) -> bool:
        return self._backoff.reserve_attempt(self._target, time.monotonic())

    def receive_byte(self, byte: bytes) -> bool:
        """Return whether the tunnel has started. Raise ConnectionError if it will not."""
        self._response += byte
        if byte and len(self._response) < MAX_RESPONSE_BYTES:
            if not self._response.endswith((b"\n\r\n", b"\n\n")):
                return False
            if match := _STATUS_LINE.match(self._response):
                self._check_status(int(match[1]))
                return True
        raise ConnectionError(f"The proxy sent no complete HTTP response for {self._target}")

    def _check_status(self, status: int) -> None:
        message = f"The proxy refused {self._target}: {status} {responses.get(status, '')}"
        self._backoff.record_response(self._target, status, message, time.monotonic())
        if status // 100 != 2:
            raise ConnectionError(message)


async def open_proxy_tunnel(proxy_url: str, host: str, port: int) -> socket.socket:
    """Return a socket connected to `host` by a CONNECT request to `proxy_url`."""
    exchange, loop = _ConnectExchange(proxy_url, host, port), asyncio.get_running_loop()
    while not exchange.reserve_attempt():
        await asyncio.sleep(POLL_INTERVAL_S)
    async with asyncio.timeout(CONNECT_TIMEOUT_S):
        addresses = await loop.getaddrinfo(*exchange.proxy_address, type=socket.SOCK_STREAM)
        tunnel = await start_connection(addresses)
        with ExitStack() as cleanup:
            cleanup.enter_context(tunnel)
            await loop.sock_sendall(tunnel, exchange.request)
            while not exchange.receive_byte(await loop.sock_recv(tunnel, 1)):
                pass
            cleanup.pop_all()
    return tunnel


def open_blocking_tunnel(proxy_url: str, host: str, port: int, timeout_s: float) -> socket.socket:
    """The blocking form of `open_proxy_tunnel`."""
    exchange = _ConnectExchange(proxy_url, host, port)
    while not exchange.reserve_attempt():
        time.sleep(POLL_INTERVAL_S)
    with ExitStack() as cleanup:
        tunnel = cleanup.enter_context(socket.create_connection(exchange.proxy_address, timeout_s))
        tunnel.sendall(exchange.request)
        while not exchange.receive_byte(tunnel.recv(1)):
            pass
        cleanup.pop_all()
    return tunnel
