"""Tunnels through a member's outbound HTTPS proxy."""

import socket


async def open_proxy_tunnel(proxy_url: str, host: str, port: int) -> socket.socket:
    """Return a socket connected to `host` by a CONNECT request to `proxy_url`."""
    from python_socks import ProxyError  # Importing it takes 20 ms, and few members need it.
    from python_socks.async_.asyncio import Proxy

    try:
        tunnel: socket.socket = await Proxy.from_url(proxy_url).connect(host, port)
    except ProxyError as error:
        raise ConnectionError(f"The proxy refused {host}:{port}: {error}") from None
    return tunnel
