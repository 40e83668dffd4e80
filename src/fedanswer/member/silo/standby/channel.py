"""A blocking TCP connection between two holders of the member's keys, with encrypted frames."""

import errno
import hmac
import secrets
import socket
from contextlib import ExitStack, suppress
from typing import Any, Self

from fedanswer.common.config import parse_address
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import KEY_BYTES, FrameCipher, derive_key
from fedanswer.common.protocol.encoding import LENGTH_BYTES, decode_message, encode_message
from fedanswer.member.silo.admin.transport import receive_bytes
from fedanswer.member.silo.config import SiloConfig

_FRAME_KIND = 0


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
        key = derive_key(PrivateKeys.read(config.key_file).seed, "standby link", salt)
        own_side, other_side = ("dialer", "listener") if is_dialer else ("listener", "dialer")
        # No frame's buffer is allocated before the peer has proved that it has the key.
        connection.sendall(derive_key(key, f"{own_side} proof"))
        proof = receive_bytes(connection, KEY_BYTES)
        if not hmac.compare_digest(proof, derive_key(key, f"{other_side} proof")):
            raise ConnectionRefusedError(errno.EACCES, "The peer has another key_file")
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
