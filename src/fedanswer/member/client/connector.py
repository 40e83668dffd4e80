"""The client's HTTP connections, direct or through a member's proxy."""

from typing import Any

import aiohttp
from aiohttp.client import DEFAULT_TIMEOUT
from aiohttp.client_proto import ResponseHandler

from fedanswer.member.client.proxy import open_proxy_tunnel
from fedanswer.member.client.tls import get_tls_context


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
            ssl=get_tls_context() if req.is_ssl() else None,
            server_hostname=req.host if req.is_ssl() else None,
        )
        return protocol


async def _refuse_redirect(
    request: aiohttp.ClientRequest, send_request: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """`ws_connect` has no option against redirects, which would reach any address of the member."""
    response = await send_request(request)
    if response.status // 100 == 3:
        response.close()
        raise aiohttp.ClientError(f"The redirect with status={response.status} is not followed")
    return response


def create_session(
    https_proxy: str | None, timeout: aiohttp.ClientTimeout = DEFAULT_TIMEOUT
) -> aiohttp.ClientSession:
    """Return a session for requests to coordinators, which are not trusted."""
    connector = _TunnelConnector(https_proxy) if https_proxy else aiohttp.TCPConnector(limit=0)
    return aiohttp.ClientSession(
        connector=connector, timeout=timeout, middlewares=[_refuse_redirect]
    )
