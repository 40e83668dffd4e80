"""The client's HTTP connections, direct or through a member's proxy."""

from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from fedanswer.member.client.proxy import open_proxy_tunnel


class _TunnelConnector(aiohttp.BaseConnector):
    """aiohttp sends CONNECT only for HTTPS, but a plain WebSocket needs a tunnel too."""

    def __init__(self, proxy_url: str) -> None:
        super().__init__(limit=0)
        self._proxy_url = proxy_url

    async def _create_connection(
        self, req: aiohttp.ClientRequest, traces: list[Any], timeout: aiohttp.ClientTimeout
    ) -> ResponseHandler:
        tunnel = await open_proxy_tunnel(self._proxy_url, req.host, req.port or 0)
        _, protocol = await self._loop.create_connection(
            self._factory,
            sock=tunnel,
            ssl=req.is_ssl() or None,
            server_hostname=req.host if req.is_ssl() else None,
        )
        return protocol


def create_connector(https_proxy: str | None) -> aiohttp.BaseConnector:
    return _TunnelConnector(https_proxy) if https_proxy else aiohttp.TCPConnector(limit=0)
