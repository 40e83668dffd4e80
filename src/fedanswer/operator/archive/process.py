"""Runs the archive proxy beside a replica's launcher, and restarts it at the same address."""

import secrets
import select
import socket
import subprocess
import sys

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.launch import ArchiveSettings
from fedanswer.operator.archive.locations import check_locations
from fedanswer.platform.config import ReplicaConfig

MAX_MESSAGE_BYTES = 2**16
RESTART_DELAY_S = 0.5


class ProxyConfig(msgspec.Struct, frozen=True):
    locations: list[str]
    service_id: str
    scrub_bytes_per_s: int
    token: str
    listener_descriptor: int


class ProxyProcess:
    """Owns the listening socket, so that requests wait in its backlog while the proxy restarts.

    The proxy's standard input is a socket. It receives a ProxyConfig, replies once it serves, and
    exits when the socket closes, which a crash of the launcher does too.
    """

    def __init__(self, config: ReplicaConfig, service_id: str) -> None:
        check_locations(config.archives)
        self._listener = listener = socket.create_server(("127.0.0.1", 0))
        token = secrets.token_hex(16)
        self._config = ProxyConfig(
            config.archives, service_id, config.archive_scrub_bytes_per_s, token, listener.fileno()
        )
        address = "{}:{}/{}".format(*listener.getsockname(), token)
        self.settings = ArchiveSettings(address, config.archive_after_s, config.max_log_bytes)
        self._is_stopping = False
        self._start_process()
        if not self._connection.recv(MAX_MESSAGE_BYTES):
            self.close()
            raise FedanswerError("launch_failed", f"Cannot open archives={config.archives}")

    def supervise_until_readable(self, connection: socket.socket) -> None:
        """Restart the proxy whenever it exits, until `connection` is readable or `stop_process`."""
        while connection not in select.select([connection, self._connection], [], [])[0]:
            if self._receive_message():
                continue
            if select.select([connection], [], [], RESTART_DELAY_S)[0] or self._is_stopping:
                return
            log_event("archive_proxy_restarting", exit_code=self._process.poll())
            self._connection.close()
            self._start_process()

    def stop_process(self) -> None:
        """End the proxy and its transfers. A signal handler may call this."""
        self._is_stopping = True
        self._listener.close()
        self._process.kill()

    def close(self) -> None:
        self.stop_process()
        self._connection.close()

    def _receive_message(self) -> bytes:
        try:
            return self._connection.recv(MAX_MESSAGE_BYTES)
        except ConnectionResetError:  # The proxy exited before it read its configuration.
            return b""

    def _start_process(self) -> None:
        self._connection, child_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._connection.send(encode_message(self._config))
        with child_end:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "fedanswer.operator.archive"],
                stdin=child_end.fileno(),
                pass_fds=[self._config.listener_descriptor],
            )
