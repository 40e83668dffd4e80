"""The host's side of unauthenticated requests to an enclave."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.attestation.nitro import read_own_document
from fedanswer.common.config import parse_address
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.framing import FrameConnection
from fedanswer.common.protocol.host import REQUEST_ID, EnclaveStatus, HostError, HostKind


class HostConnection(FrameConnection):
    """Passes each frame to `deliver` as its kind byte and body, and then None at the close."""

    def __init__(self, deliver: Callable[[bytes | None], None]) -> None:
        super().__init__()
        self._deliver = deliver

    async def connect(self, address: str) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self, *parse_address(address))

    def handle_frame(self, kind: int, body: memoryview) -> None:
        self._deliver(bytes((kind,)) + body)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._deliver(None)


async def call_enclave(
    address: str, kind: HostKind, payload: bytes = b"", timeout_s: float = 30
) -> bytes:
    """Send one request on a new connection and return the response, or raise FedanswerError."""
    messages: asyncio.Queue[bytes | None] = asyncio.Queue()
    connection = HostConnection(messages.put_nowait)
    try:
        async with asyncio.timeout(timeout_s):
            await connection.connect(address)
            connection.send_frame(kind, REQUEST_ID.pack(0) + payload)
            message = await messages.get()
    except OSError:
        message = None
    finally:
        connection.close()
    if message is None:
        raise FedanswerError("unavailable", f"The enclave at address={address} did not respond")
    response = message[1 + REQUEST_ID.size :]
    if message[0] == HostKind.ERROR:
        error = decode_message(response, HostError)
        raise FedanswerError(error.code, error.message)
    return response


async def fetch_enclave_status(
    address: str, timeout_s: float = 2, has_silo_metrics: bool = True
) -> EnclaveStatus:
    """Return the enclave's status, with the state `unreachable` if it does not respond."""
    try:
        response = await call_enclave(
            address, HostKind.STATUS, b"\x01" * has_silo_metrics, timeout_s
        )
        return decode_message(response, EnclaveStatus)
    except FedanswerError:
        return EnclaveStatus(state="unreachable")


async def find_running_stores(
    addresses: Sequence[str], service_id: str, timeout_s: float = 2
) -> dict[str, tuple[int, EnclaveStatus]]:
    """Return the slot and the status of each store that responds. Neither is verified."""
    statuses = await asyncio.gather(*(fetch_enclave_status(each, timeout_s) for each in addresses))
    stores = {}
    for address, status in zip(addresses, statuses, strict=True):
        with suppress(FedanswerError):
            user_data = read_own_document(status.evidence).user_data
            claims = decode_message(user_data or b"", EnclaveClaims)
            if (claims.service_id, claims.role) == (service_id, "store"):
                stores[address] = claims.slot, status
    return stores
