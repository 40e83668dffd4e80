"""The hashes of the unconverted rows whose documents a silo already has (journal/sources.md).

Only a snapshot loads numpy, which would add a seventh to a short import's command.
"""

import sys
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import Any

from xxhash import xxh3_64

from fedanswer.common.errors import FedanswerError

Array = Any  # Of numpy.

HASH_DTYPE = [("prefix", "<u8"), ("suffix", "<u8")]
KNOWN_ROW_DTYPE = [*HASH_DTYPE, ("is_restricted", "?")]
UNKNOWN = -1
FULL_READ_REQUIRED = "full_read_required"

_PACKAGE_DIRECTORY = Path(__file__).parents[2]
_CONVERSION_MODULES = (
    "common/protocol/document.py",
    "member/importers/*.py",
    "member/ingest/changes.py",
    "member/labels/*.py",
    "member/labels/*.toml",
)


@cache
def compute_release_digest() -> int:
    """Return a value that changes with the code that converts a row to its stored form."""
    from importlib.metadata import version

    hasher = xxh3_64(repr((sys.version, version("fedanswer"))).encode())
    for pattern in _CONVERSION_MODULES:
        for path in sorted(_PACKAGE_DIRECTORY.glob(pattern)):
            hasher.update(path.read_bytes())
    return hasher.intdigest()


def create_full_read_error(cause: str) -> FedanswerError:
    """The client handles this error by repeating the import, without skipping any row."""
    return FedanswerError(FULL_READ_REQUIRED, f"No row can be skipped, because {cause}")


class KnownRows:
    """Of one import. Until `load_rows` is called, the readers hash no row."""

    def __init__(self) -> None:
        self.is_enabled = False
        self.skipped_count = 0
        self.restricted_count = 0  # Of the skipped rows.
        self._rows: Array = ()

    def load_rows(self, parts: Iterable[bytes]) -> None:
        """`parts` hold KNOWN_ROW_DTYPE, by ascending prefix."""
        import numpy as np

        self.is_enabled, self._rows = True, np.frombuffer(b"".join(parts), KNOWN_ROW_DTYPE)
        self._prefixes = self._rows["prefix"].copy()
        self._is_skipped = np.zeros(len(self._rows), np.bool_)

    def __len__(self) -> int:
        return len(self._rows)

    def find_rows(self, hashes: list[bytes]) -> Array:
        """Return the index of each of `hashes`, or UNKNOWN."""
        import numpy as np

        indexes = np.full(len(hashes), UNKNOWN)
        if len(self._rows):
            rows = np.frombuffer(b"".join(hashes), HASH_DTYPE)
            prefixes = rows["prefix"][order := np.argsort(rows["prefix"])]
            positions = np.searchsorted(self._prefixes[:-1], prefixes)
            is_found = self._prefixes[positions] == prefixes
            is_found &= self._rows["suffix"][positions] == rows["suffix"][order]
            indexes[order[is_found]] = positions[is_found]
        return indexes

    def skip_rows(self, indexes: Array) -> None:
        """Have the silo count the rows of `indexes` as present and unchanged."""
        self.skipped_count += len(indexes)
        self._is_skipped[indexes] = True
        self.restricted_count += int(self._rows["is_restricted"][indexes].sum())

    def encode_skipped_rows(self) -> tuple[bytes, int]:
        """Return one bit for each row, and `skipped_count`, which includes repetitions."""
        if not self.is_enabled:
            return b"", 0
        import numpy as np

        return np.packbits(self._is_skipped).tobytes(), self.skipped_count
