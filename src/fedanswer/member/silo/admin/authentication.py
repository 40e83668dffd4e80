"""A client proves that it can read the member's `key_file` before the silo reads its request.

The socket's mode is not enough: a confined process of the same user may be able to connect.
"""

import asyncio
import hmac
import secrets
import socket

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, derive_key
from fedanswer.common.errors import FedanswerError
from fedanswer.member.silo.admin.transport import receive_bytes

_ACCEPTED, _REFUSED = b"\1", b"\0"


def _compute_proof(keys: PrivateKeys, challenge: bytes) -> bytes:
    return derive_key(keys.seed, "administration", challenge)


def authenticate_to_silo(connection: socket.socket, keys: PrivateKeys) -> None:
    connection.sendall(_compute_proof(keys, bytes(receive_bytes(connection, KEY_BYTES))))
    if receive_bytes(connection, len(_ACCEPTED)) != _ACCEPTED:
        raise FedanswerError("unauthenticated", "The running silo has another key_file")


async def authenticate_client(connection: socket.socket, keys: PrivateKeys) -> None:
    """Raise ConnectionError unless the peer of the non-blocking `connection` has `keys`."""
    loop = asyncio.get_running_loop()
    challenge = secrets.token_bytes(KEY_BYTES)
    await loop.sock_sendall(connection, challenge)
    proof = await loop.sock_recv(connection, KEY_BYTES)  # A UNIX socket splits no write so small.
    is_valid = hmac.compare_digest(proof, _compute_proof(keys, challenge))
    await loop.sock_sendall(connection, _ACCEPTED if is_valid else _REFUSED)
    if not is_valid:
        raise ConnectionRefusedError("The client does not have key_file")
