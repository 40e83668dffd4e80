"""Decide which addresses from an untrusted coordinator the silo may connect to."""

import socket
from collections.abc import Collection, Iterable
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network
from urllib.parse import urlsplit

from fedanswer.common.config import parse_address
from fedanswer.common.errors import UsageError

SUBNET_PREFIX_LENGTHS = {4: 24, 6: 64}


def _resolve_host(host: str) -> list[IPv4Address | IPv6Address]:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return []
    addresses = [ip_address(result[4][0]) for result in results]
    return [getattr(address, "ipv4_mapped", None) or address for address in addresses]


def select_endpoint(
    address: str, policy_addresses: Collection[str], coordinators: Iterable[str]
) -> str | None:
    """Return the HOST:PORT to connect to for `address`, or None if it is not allowed. Blocks.

    If the policy lists no addresses, one must be public or in a coordinator's subnet. It is then
    returned resolved, so that a second DNS response cannot point inside the member's network.
    """
    if policy_addresses:
        return address if address in policy_addresses else None
    try:
        host, port = parse_address(address)
    except UsageError:
        return None
    subnets = [
        ip_network((ip, SUBNET_PREFIX_LENGTHS[ip.version]), strict=False)
        for url in coordinators
        for ip in _resolve_host(urlsplit(url).hostname or "")
    ]
    for ip in sorted(_resolve_host(host), key=lambda ip: (ip.version, int(ip))):
        if ip.is_global or any(ip in subnet for subnet in subnets):
            return f"{ip}:{port}" if ip.version == 4 else f"[{ip}]:{port}"
    return None
