"""A blocking TCP connection between two holders of the member's keys, with encrypted frames."""

import errno
import hmac
import secrets
import socket
from contextlib import ExitStack, suppress
from itertools import product
from typing import Any, Self

from fedanswer.common.config import parse_address
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, FrameCipher, derive_key
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import LENGTH_BYTES, decode_message, encode_message
from fedanswer.member.silo.admin.transport import receive_bytes
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.key_rotation import get_next_key_file

_FRAME_KIND = 0


def _read_seeds(config: SiloConfig) -> tuple[bytes, bytes]:
    """Return the next key's seed and the current one's, since either peer may have rotated."""
    try:
        next_seed = PrivateKeys.read(get_next_key_file(config)).seed
    except (OSError, FedanswerError):
        next_seed = b""
    seed = PrivateKeys.read(config.key_file).seed
    return next_seed or seed, seed


class Channel:
    """One thread uses it at a time, but any may `disconnect`.

    Methods raise OSError or FedanswerError, and the channel is then unusable.
    """

    def __init__(self, connection: socket.socket, config: SiloConfig, is_dialer: bool) -> None:
        self.connection = connection
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(own_nonce := secrets.token_bytes(KEY_BYTES))
        nonce = bytes(receive_bytes(connection, KEY_BYTES))
        salt = own_nonce + nonce if is_dialer else nonce + own_nonce
        keys = [derive_key(seed, "standby link", salt) for seed in _read_seeds(config)]
        own_side, other_side = ("dialer", "listener") if is_dialer else ("listener", "dialer")
        # No frame's buffer is allocated before the peer has proved that it has a key.
        connection.sendall(b"".join(derive_key(key, f"{own_side} proof") for key in keys))
        proofs = [receive_bytes(connection, KEY_BYTES) for _ in keys]
        shared_keys = [
            key
            for key, proof in product(keys, proofs)
            if hmac.compare_digest(proof, derive_key(key, f"{other_side} proof"))
        ]
        if not shared_keys:
            raise ConnectionRefusedError(errno.EACCES, "The peer has another key_file")
        key = min(shared_keys)
        self._sender, self._receiver = FrameCipher(key, own_side), FrameCipher(key, other_side)

    @classmethod
    def connect(cls, address: str, config: SiloConfig, timeout_s: float) -> Self:
        """`timeout_s` applies to each socket operation."""
        with ExitStack() as stack:
            connection = socket.create_connection(parse_address(address), timeout_s)
            channel = cls(stack.enter_context(connection), config, is_dialer=True)
            stack.pop_all()
        return channel

    def send_message(self, message: object) -> None:
        ciphertext = self._sender.encrypt(_FRAME_KIND, encode_message(message))
        self.connection.sendall(len(ciphertext).to_bytes(LENGTH_BYTES) + ciphertext)

    def receive_message(self, message_type: Any) -> Any:
        size = int.from_bytes(receive_bytes(self.connection, LENGTH_BYTES))
        ciphertext = receive_bytes(self.connection, size)
        return decode_message(self._receiver.decrypt(_FRAME_KIND, ciphertext), message_type)

    def call_peer(self, message: object, result_type: Any = None) -> Any:
        self.send_message(message)
        return self.receive_message(result_type)

    def disconnect(self) -> None:
        with suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.connection.close()
