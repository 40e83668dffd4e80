"""Starts the archive proxy beside a replica's launcher, which then gives up access to all files."""

import secrets
import socket
import subprocess
import sys
from contextlib import ExitStack

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.launch import ArchiveSettings
from fedanswer.operator.archive.locations import normalize_locations
from fedanswer.platform.config import ReplicaConfig

MAX_MESSAGE_BYTES = 2**16


class ProxyConfig(msgspec.Struct, frozen=True):
    locations: list[str]
    token: str
    scrub_bytes_per_s: int


class ProxyProcess:
    """`settings` is None if no archives are configured, and then there is no process.

    The proxy's standard input is a socket. It receives a ProxyConfig, replies with its address,
    and exits when the socket closes. The confined launcher could not send it a signal.
    """

    def __init__(self, config: ReplicaConfig) -> None:
        self.settings: ArchiveSettings | None = None
        self._resources = ExitStack()
        if not (locations := normalize_locations(config.archives)):
            return
        connection, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._resources.enter_context(connection)
        with child_end:
            command = [sys.executable, "-P", "-m", "fedanswer.operator.archive"]
            self._process = subprocess.Popen(command, stdin=child_end.fileno())
        token = secrets.token_hex(16)
        proxy_config = ProxyConfig(locations, token, config.archive_scrub_bytes_per_s)
        connection.send(encode_message(proxy_config))
        if not (address := connection.recv(MAX_MESSAGE_BYTES).decode()):
            raise FedanswerError("launch_failed", f"Cannot open archives={locations}")
        limits = config.archive_after_s, config.max_log_bytes
        self.settings = ArchiveSettings(f"{address}/{token}", *limits)

    def close(self) -> None:
        self._resources.close()
