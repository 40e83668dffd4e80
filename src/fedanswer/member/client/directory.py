"""The coordinators' HTTP API. Nothing that it returns is trusted.

Calls block and use only the standard library, so that a silo does not load an HTTP framework.
"""

from base64 import b64encode
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import TypeVar
from urllib.parse import SplitResult, unquote, urlsplit

import msgspec

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.framing import MAX_FRAME_BYTES
from fedanswer.common.protocol.host import Directory
from fedanswer.common.protocol.policy import AttestedManifest, SignedPolicy

T = TypeVar("T")

MAX_ERROR_BYTES = 500


class CoordinatorApi:
    """Sends each call to the first of `urls` that answers it, or raises FedanswerError."""

    def __init__(self, urls: Sequence[str], https_proxy: str | None = None) -> None:
        self._urls = urls
        self._proxy = urlsplit(https_proxy) if https_proxy else None

    def fetch_directory(self, policy_version: int = 0, timeout_s: float = 2) -> Directory:
        """Return all enclaves, reachable or not, and the policies after `policy_version`."""
        return self._send_request(
            f"directory?policy_version={policy_version}", None, Directory, timeout_s
        )

    def apply_policies(self, signed_policies: Sequence[SignedPolicy]) -> int:
        """Deliver policies to the reachable enclaves and return the newest version."""
        return self._send_request("policies", msgspec.json.encode(signed_policies), int, 30)

    def create_storage_key(self) -> AttestedManifest:
        """Have an aggregator create the next storage key. It is unused until a policy holds it."""
        return self._send_request("storage-key", b"", AttestedManifest, 300)

    def _create_connection(self, url: SplitResult, timeout_s: float) -> HTTPConnection:
        """Unlike urllib, this tunnels plain HTTP too, and follows no coordinator's redirect."""
        connection_type = HTTPSConnection if url.scheme == "https" else HTTPConnection
        if self._proxy is None:
            return connection_type(url.netloc, timeout=timeout_s)
        credentials, _, proxy_address = self._proxy.netloc.rpartition("@")
        token = b64encode(unquote(credentials).encode()).decode()
        connection = connection_type(proxy_address, timeout=timeout_s)
        headers = {"Proxy-Authorization": f"Basic {token}"} if token else {}
        connection.set_tunnel(url.netloc, headers=headers)
        return connection

    def _send_request(
        self, path: str, body: bytes | None, result_type: type[T], timeout_s: float
    ) -> T:
        failures = []
        for url in self._urls:
            try:
                parts = urlsplit(url.rstrip("/"))
                with closing(self._create_connection(parts, timeout_s)) as connection:
                    method = "GET" if body is None else "POST"
                    connection.request(method, f"{parts.path}/v1/{path}", body)
                    response = connection.getresponse()
                    if response.status == 200:
                        return msgspec.json.decode(response.read(MAX_FRAME_BYTES), type=result_type)
                    message = response.read(MAX_ERROR_BYTES).decode(errors="replace")
                    failures.append(f"{url}: {message!r}")
            except (OSError, HTTPException, ValueError) as error:
                failures.append(f"{url}: {error}")
        raise FedanswerError("unavailable", f"No coordinator succeeded: {'; '.join(failures)}")
