"""The encrypted copy of the release log. Only this module accesses the copy's storage.

The unit of copying is a record with its offset in its log file. So records may arrive in any order,
more than once and from several processes. Each writer appends to its own *parts* of a log file.
"""

import errno
import shutil
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import RecordCipher, derive_key
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.member.silo.record_log import (
    LocatedRecord,
    RecordLog,
    format_file_name,
    parse_records,
    render_records,
)

PART_SUFFIX = ".copy"
_SEPARATOR = "+"
# The volume may also hold trust_directory or data_directory, whose writes must not fail.
MIN_FREE_BYTES = 256 * 2**20
MAX_RESERVED_SHARE = 0.1


def check_free_space(directory: Path, copy_bytes: int) -> None:
    """A copy leaves as much free as it takes, up to MAX_RESERVED_SHARE of the file system."""
    disk = shutil.disk_usage(directory)
    reserved_bytes = max(MIN_FREE_BYTES, min(copy_bytes, int(MAX_RESERVED_SHARE * disk.total)))
    if disk.free < reserved_bytes:
        raise OSError(errno.ENOSPC, f"Less than {reserved_bytes >> 20:,} MiB are free")


class PartWriter(RecordLog):
    """Appends records of the log file `log_name` to new parts."""

    def __init__(self, directory: Path, key: bytes, log_name: str) -> None:
        super().__init__(directory)
        self.log_name, self._cipher = log_name, RecordCipher(key, log_name)

    def copy_records(self, records: list[LocatedRecord]) -> None:
        """Return once `records` are durable."""
        self.append_records([self._cipher.encrypt(encode_message(records))])

    def _create_file_name(self) -> str:
        part_name = Path(format_file_name(time.time())).with_suffix(PART_SUFFIX)
        return f"{self.log_name}{_SEPARATOR}{part_name}"


class CopyDirectory:
    """Methods block. Parts are read from `archive_directories` too."""

    def __init__(
        self, directory: Path, keys: PrivateKeys, archive_directories: Iterable[Path] = ()
    ) -> None:
        self.directory = directory
        self._read_directories = directory, *archive_directories
        self._key = derive_key(keys.derive_data_key("ledger"), "release log copy")

    def create_writer(self, log_name: str) -> PartWriter:
        return PartWriter(self.directory, self._key, log_name)

    def list_parts(self) -> dict[str, list[Path]]:
        """Return the parts of each log file, oldest first. An unreadable directory has none."""
        paths: list[Path] = []
        for directory in self._read_directories:
            with suppress(OSError):
                paths += directory.glob(f"*{PART_SUFFIX}")
        parts = defaultdict[str, list[Path]](list)
        for path in sorted(paths, key=lambda path: path.name):
            parts[path.name.partition(_SEPARATOR)[0]].append(path)
        return dict(parts)

    def read_records(self, log_name: str, parts: Iterable[Path]) -> Iterator[LocatedRecord]:
        """Yield the authentic records. The ledger's anchors show whether any is missing."""
        for path in parts:
            for ciphertext in filter(None, parse_records(path.read_bytes())):
                with suppress(VerificationError):
                    plaintext = RecordCipher.decrypt(self._key, log_name, ciphertext)
                    yield from decode_message(plaintext, list[LocatedRecord])

    def read_content(self, log_name: str, parts: Iterable[Path]) -> bytes:
        """Return the log file as far as the readable ones of `parts` hold it."""
        records: list[LocatedRecord] = []
        for path in parts:
            with suppress(OSError):
                records += self.read_records(log_name, [path])
        return render_records(records)
