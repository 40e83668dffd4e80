"""Loopback ports for local clusters.

A cluster takes whole blocks outside the ephemeral range, and only blocks in which every port is
free. So any running node protects the ports of its cluster's stopped nodes.
"""

import secrets
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fedanswer.common.errors import FedanswerError

HOST = "127.0.0.1"
BLOCK_SIZE = 16
EPHEMERAL_RANGE_FILE = Path("/proc/sys/net/ipv4/ip_local_port_range")

_FIRST_PORT, _END_PORT = 12_000, 32_000
_ATTEMPT_COUNT = 200


@contextmanager
def reserve_addresses(count: int, preferred_port: int | None = None) -> Iterator[list[str]]:
    """Yield `count` consecutive addresses, from `preferred_port` if possible.

    No other cluster takes them inside the context, because the port before them stays bound.
    """
    size = (count // BLOCK_SIZE + 1) * BLOCK_SIZE
    starts = _list_block_starts(size)
    for attempt in range(_ATTEMPT_COUNT):
        start = preferred_port - 1 if preferred_port and not attempt else secrets.choice(starts)
        with ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server((HOST, start)))
            except OSError:
                continue
            if _are_ports_free(range(start + 1, start + size)):
                yield [f"{HOST}:{start + 1 + offset}" for offset in range(count)]
                return
    raise FedanswerError("no_free_ports", f"No {size} consecutive ports are free on {HOST}")


def _list_block_starts(size: int) -> list[int]:
    """Prefer blocks that no outgoing connection can take before a node binds them."""
    first_port, last_port = map(int, EPHEMERAL_RANGE_FILE.read_text().split())
    starts = list(range(_FIRST_PORT, _END_PORT - size, BLOCK_SIZE))
    return [start for start in starts if start + size <= first_port or start > last_port] or starts


def _are_ports_free(ports: Iterable[int]) -> bool:
    with suppress(OSError):
        for port in ports:
            # Without listen(), the probe cannot make the port's owner fail to bind it.
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind((HOST, port))
        return True
    return False
