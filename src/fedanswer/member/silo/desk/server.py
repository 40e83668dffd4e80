"""Listens on `desk_address`, and authenticates each request by its member-signed credential."""

import asyncio
import socket
import threading
import time
from typing import Any, cast

import msgspec

from fedanswer.common.config import parse_address
from fedanswer.common.crypto.symmetric import encrypt_record
from fedanswer.common.errors import FedanswerError, RefusalError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.credentials import Credential, RevocationSet
from fedanswer.common.protocol.encoding import LENGTH_BYTES, decode_message, encode_message
from fedanswer.common.protocol.fanout import MAX_CLOCK_DIFFERENCE_S
from fedanswer.common.protocol.signatures import verify_signature
from fedanswer.member.follow_up import commands
from fedanswer.member.silo.admin.threaded_server import serve_connections
from fedanswer.member.silo.desk.handler import CommandHandler

LISTEN_RETRY_DELAY_S = 2.0


async def _receive_bytes(connection: socket.socket, size: int) -> bytes:
    content = b""
    while len(content) < size:
        if not (
            part := await asyncio.get_running_loop().sock_recv(connection, size - len(content))
        ):
            raise ConnectionResetError("The peer closed the connection")
        content += part
    return content


async def _receive_request(connection: socket.socket) -> bytes:
    size = int.from_bytes(await _receive_bytes(connection, LENGTH_BYTES))
    if size > commands.MAX_REQUEST_BYTES:
        raise ConnectionAbortedError(f"{size=} exceeds MAX_REQUEST_BYTES")
    return await _receive_bytes(connection, size)


class DeskServer:
    def __init__(
        self, identity: Identity, revocations: RevocationSet, handler: CommandHandler
    ) -> None:
        self._identity = identity
        self._revocations = revocations
        self._handler = handler
        self.listen_error: Exception | None = None
        self._used_keys: dict[bytes, float] = {}  # Response keys, with the time of their use.
        self._lock = threading.Lock()

    async def serve_forever(self, address: str) -> None:
        """A predecessor may still hold the port, which must not stop the silo's replies."""
        while True:
            try:
                endpoints = await asyncio.to_thread(socket.getaddrinfo, *parse_address(address))
                family, *_, endpoint = endpoints[0]
                listener = socket.create_server(endpoint, family=family)
            except (OSError, UnicodeError) as error:  # The latter is for an invalid host name.
                self.listen_error = error
                log_error("desk_unavailable", error)
                await asyncio.sleep(LISTEN_RETRY_DELAY_S)
            else:
                self.listen_error = None
                async with serve_connections(listener, _receive_request, self._handle_request):
                    await asyncio.Future()

    def _handle_request(self, connection: socket.socket, ciphertext: bytes) -> None:
        try:
            plaintext = self._identity.keys.decrypt(commands.REQUEST_CONTEXT, ciphertext)
            authorized = decode_message(plaintext, commands.AuthorizedRequest)
            request = decode_message(authorized.request.body, commands.Request)
        except FedanswerError:
            return
        try:
            response = commands.Response(encode_message(self._run_request(authorized, request)))
        except FedanswerError as error:
            response = commands.Response(
                b"", error.code, error.message, isinstance(error, RefusalError)
            )
        except OSError as error:
            message = (
                f"The silo's disk failed: {error}. A message may still be sent after its repair, "
                "so repeat it only with the same request_id, or check the thread first"
            )
            response = commands.Response(b"", "io_error", message)
        key, context = request.response_key, commands.RESPONSE_CONTEXT
        payload = encrypt_record(key, context, encode_message(response))
        connection.sendall(len(payload).to_bytes(LENGTH_BYTES) + payload)

    def _run_request(
        self, authorized: commands.AuthorizedRequest, request: commands.Request
    ) -> object:
        credential = self._verify_credential(authorized, request.person)
        self._consume_request(request)
        try:
            command = msgspec.msgpack.decode(request.command, type=cast(Any, commands.Command))
        except msgspec.DecodeError as error:
            raise RefusalError("invalid_request", f"Invalid request: {error}") from None
        result = self._handler.run_command(credential.role, request.person, command)
        if isinstance(command, commands.OpenRecords):
            log_event(
                "records_opened", person=request.person, references=" ".join(command.references)
            )
        return result

    def _verify_credential(self, authorized: commands.AuthorizedRequest, person: str) -> Credential:
        identity = self._identity
        try:
            verify_signature(identity.keys.signing_key, "credential", authorized.credential)
            credential = decode_message(authorized.credential.body, Credential)
            verify_signature(credential.public_key, commands.REQUEST_CONTEXT, authorized.request)
        except FedanswerError:
            message = f"The credential is not from the key of member={identity.member!r}"
            raise RefusalError("invalid_credential", message) from None
        if (credential.service_id, credential.member) != (
            identity.chain.service_id,
            identity.member,
        ):
            raise RefusalError("invalid_credential", "The credential is for another service")
        self._revocations.authorize_person(credential, person, time.time())
        return credential

    def _consume_request(self, request: commands.Request) -> None:
        now_s = time.time()
        if not abs(now_s - request.issued_at_s) <= MAX_CLOCK_DIFFERENCE_S:
            message = f"The request is more than {MAX_CLOCK_DIFFERENCE_S} s from the silo's clock"
            raise RefusalError("request_expired", message)
        with self._lock:
            used = self._used_keys
            while used and used[oldest := next(iter(used))] < now_s - 2 * MAX_CLOCK_DIFFERENCE_S:
                del used[oldest]
            if request.response_key in used:
                raise RefusalError("request_replayed", "The request was already used")
            used[request.response_key] = now_s
