"""The coordinators' HTTP API. Nothing that it returns is trusted.

Calls block and use only the standard library, so that a silo does not load an HTTP framework.
"""

import urllib.error
import urllib.request
from collections.abc import Sequence
from http.client import HTTPException
from typing import TypeVar

import msgspec

from fedanswer.errors import FedanswerError
from fedanswer.protocol.framing import MAX_FRAME_BYTES
from fedanswer.protocol.host import Directory
from fedanswer.protocol.policy import AttestedManifest, SignedPolicy

T = TypeVar("T")

MAX_ERROR_BYTES = 500


class CoordinatorApi:
    """Sends each call to the first of `urls` that answers it, or raises FedanswerError."""

    def __init__(self, urls: Sequence[str], https_proxy: str | None = None) -> None:
        self._urls = urls
        proxies = {"http": https_proxy, "https": https_proxy} if https_proxy else {}
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler(proxies))

    def fetch_directory(self, policy_version: int = 0, timeout_s: float = 2) -> Directory:
        """Return all enclaves, reachable or not, and the policies after `policy_version`."""
        return self._call(f"directory?policy_version={policy_version}", None, Directory, timeout_s)

    def apply_policies(self, signed_policies: Sequence[SignedPolicy]) -> int:
        """Deliver policies to the reachable enclaves and return the newest version."""
        return self._call("policies", msgspec.json.encode(signed_policies), int, 30)

    def create_storage_key(self) -> AttestedManifest:
        """Have an aggregator create the next storage key. It is unused until a policy holds it."""
        return self._call("storage-key", b"", AttestedManifest, 300)

    def _call(self, path: str, body: bytes | None, result_type: type[T], timeout_s: float) -> T:
        failures = []
        for url in self._urls:
            try:
                with self._opener.open(f"{url.rstrip('/')}/v1/{path}", body, timeout_s) as response:
                    return msgspec.json.decode(response.read(MAX_FRAME_BYTES), type=result_type)
            except urllib.error.HTTPError as error:
                failures.append(f"{url}: {error.read(MAX_ERROR_BYTES).decode(errors='replace')!r}")
            except (OSError, HTTPException, ValueError) as error:
                failures.append(f"{url}: {error}")
        raise FedanswerError("unavailable", f"No coordinator succeeded: {'; '.join(failures)}")
