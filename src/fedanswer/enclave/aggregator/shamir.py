"""Shamir's k-of-n sharing of a key. A share is the polynomial's value, and then its number.

MPyC works in a prime field. PyCryptodome's binary field takes minutes with thousands of members
(journal/storage-key-and-revocation.md), so it only reads the shares of releases up to 0.2.0.
"""

import os
from collections.abc import Collection
from importlib import import_module

from Cryptodome.Protocol.SecretSharing import Shamir

from fedanswer.common.crypto.symmetric import KEY_BYTES

# Without this, importing MPyC parses `sys.argv` and configures logging and the event loop.
os.environ["READTHEDOCS"] = "True"
_thresha = import_module("mpyc.thresha")
_FIELD = import_module("mpyc.finfields").GF(2**256 + 297)  # The first prime above every key.
del os.environ["READTHEDOCS"]

VALUE_BYTES, NUMBER_BYTES = KEY_BYTES + 1, 2
BINARY_BLOCK_BYTES = 16


def split_key(key: bytes, threshold: int, count: int) -> list[bytes]:
    """Return `count` shares, of which any `threshold` encode `key`."""
    rows = _thresha.random_split(_FIELD, [int.from_bytes(key)], threshold - 1, count)
    return [
        value.to_bytes(VALUE_BYTES) + number.to_bytes(NUMBER_BYTES)
        for number, (value,) in enumerate(rows, 1)
    ]


def combine_shares(shares: Collection[bytes]) -> bytes:
    """Return the key that exactly `threshold` verified shares encode."""
    points = [(int.from_bytes(share[-NUMBER_BYTES:]), share[:-NUMBER_BYTES]) for share in shares]
    if len(points[0][1]) == VALUE_BYTES:
        (key,) = _thresha.recombine(_FIELD, [(x, [_FIELD(int.from_bytes(y))]) for x, y in points])
        return int(key.value).to_bytes(KEY_BYTES)
    return b"".join(
        Shamir.combine([(x, y[start : start + BINARY_BLOCK_BYTES]) for x, y in points], False)
        for start in range(0, KEY_BYTES, BINARY_BLOCK_BYTES)
    )
