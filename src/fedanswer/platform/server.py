"""The platform's listener. It forks a monitor for each replica, and replicas outlive it."""

import os
import shutil
import signal
import socket
import socketserver
from contextlib import suppress
from typing import Any

from fedanswer.common.directories import shorten_socket_path
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.logs import log_event
from fedanswer.platform.attester import Attester
from fedanswer.platform.config import PlatformConfig
from fedanswer.platform.connection import is_platform_listening
from fedanswer.platform.isolation import protect_memory
from fedanswer.platform.monitor import Monitor

MAX_CONNECTIONS = 128


class _PlatformServer(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    socket_type = socket.SOCK_SEQPACKET
    block_on_close = False
    # Each connection has a process, which exits after REQUEST_TIMEOUT_S without a request.
    max_children = MAX_CONNECTIONS
    request_queue_size = MAX_CONNECTIONS

    def __init__(self, config: PlatformConfig) -> None:
        self._config = config
        self._attester = Attester.from_pem(config.key_file.read_bytes())
        with shorten_socket_path(config.socket_file) as address:
            super().__init__(address, socketserver.BaseRequestHandler)

    def server_activate(self) -> None:
        group = self._config.socket_group
        if group:
            try:
                shutil.chown(self._config.socket_file, group=group)
            except LookupError:
                raise UsageError("invalid_config", f"socket_group={group!r} is unknown") from None
        self._config.socket_file.chmod(0o660 if group else 0o600)
        super().server_activate()

    def finish_request(self, request: Any, client_address: Any) -> None:
        self.socket.close()
        os.setsid()
        Monitor(self._config, self._attester, request).serve_connection()


def run_platform(config: PlatformConfig) -> None:
    """Launch replicas on request until SIGTERM or SIGINT."""
    protect_memory()
    if is_platform_listening(config.socket_file):
        raise FedanswerError("already_running", f"A platform is using {config.socket_file}")
    config.socket_file.parent.mkdir(parents=True, exist_ok=True)
    if config.socket_file.is_socket():
        config.socket_file.unlink()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt), _PlatformServer(config) as server:
        log_event("ready", role="platform", is_simulated=True)
        server.serve_forever()
