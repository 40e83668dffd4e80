"""Connections to the platform's socket."""

import socket
from contextlib import suppress
from pathlib import Path

from fedanswer.common.directories import shorten_socket_path
from fedanswer.common.errors import FedanswerError


def connect_to_platform(socket_file: Path) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        connection.setblocking(False)  # A paused platform's full backlog would block forever.
        with shorten_socket_path(socket_file) as address:
            connection.connect(address)
    except OSError as error:
        connection.close()
        raise FedanswerError(
            "platform_unavailable", f"Cannot connect to {socket_file}: {error.strerror}"
        ) from None
    connection.setblocking(True)
    return connection


def is_platform_listening(socket_file: Path) -> bool:
    with suppress(FedanswerError), connect_to_platform(socket_file):
        return True
    return False
