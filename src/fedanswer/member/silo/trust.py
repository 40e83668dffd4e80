"""What a silo must remember even if its data directory and the stores are both rolled back.

Commands change the controls here and then tell the silo, so they also work while it is stopped. The
silo merges them with those in its ledger, which a standby shares.
"""

import copy
import os
import threading
import zlib
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from fedanswer.common.config import create_directory, read_json, write_file, write_json
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError, ProtocolError, VerificationError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.common.protocol.saved_ranges import KnownRanges
from fedanswer.common.protocol.signatures import Signed
from fedanswer.common.replication.messages import NO_BOOT
from fedanswer.common.replication.streams import FIRST_KEY, RecordKey, get_ledger_boot
from fedanswer.member.silo.controls import Controls
from fedanswer.member.silo.verified_chain import MarkedChain

# A disk writes one sector atomically. Overwriting it needs no commit of the file system's journal.
MARK_BYTES = 512


class _LedgerMark(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """The key after the last ledger record that this machine has reported as durable."""

    format_version: Literal[1, 2] = 2
    checksum: int | None = None
    end: RecordKey


# Version 1 of each had no `checksum`.
FileType = TypeVar("FileType", bound=_LedgerMark | Controls)


def _compute_checksum(content: dict[str, object]) -> int:
    """Covers the stored JSON and not the struct, to which a later release may add fields."""
    return zlib.crc32(msgspec.json.encode(content | {"checksum": None}, order="sorted"))


def _read_checked_file(path: Path, file_type: type[FileType]) -> FileType | None:
    """An OSError passes, because the file may be intact."""
    if not path.exists():
        return None
    try:
        content = msgspec.json.decode(path.read_text("utf-8-sig"), type=dict[str, object])
        value = msgspec.convert(content, file_type)
        if value.checksum == (_compute_checksum(content) if value.format_version > 1 else None):
            return value
        cause = f"{path} differs from its checksum"
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        cause = f"Cannot read {path}: {error}"
    remedy = "Restore the file, or delete it to have the silo take its content from the ledger"
    raise FedanswerError("corrupt_trust_file", f"{cause}. {remedy}")


def _add_checksum(value: _LedgerMark | Controls, format_version: int) -> dict[str, object]:
    content = msgspec.to_builtins(value) | {"format_version": format_version}
    return content | {"checksum": _compute_checksum(content)}  # type: ignore[no-any-return]


def _write_mark_file(path: Path, mark: RecordKey) -> None:
    content = msgspec.json.encode(_add_checksum(_LedgerMark(end=mark), 2)).ljust(MARK_BYTES)
    with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        if os.fstat(file.fileno()).st_size == len(content) == MARK_BYTES:
            os.pwrite(file.fileno(), content, 0)
            return os.fdatasync(file)
    return write_file(path, content)


class TrustDirectory:
    """Holds the policy chain, controls and ledger mark. Safe across threads and processes."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._chain_path = directory / "policy.json"
        self._controls_path = directory / "controls.json"
        self._mark_path = directory / "ledger-mark.json"
        self._store_loss_path = directory / "store-loss"
        self._fence_path = directory / "fence.json"
        self._ranges_path = directory / "saved-ranges.v1"
        self._mark_lock = threading.Lock()
        self._requested_mark = FIRST_KEY

    def read_chain(self, service_id: str, keys: PrivateKeys | None = None) -> PolicyChain:
        """With the member's `keys`, verify only the policies that no such call has verified."""
        try:
            if keys:
                mark_path = self._directory / "verified-policies"
                return MarkedChain(service_id, self.read_unverified_policies(), mark_path, keys)
            return PolicyChain.read(self._chain_path, service_id)
        except (ProtocolError, VerificationError) as error:
            message = f"{self._chain_path}: {error}. Delete it, and repeat `fedanswer silo join`"
            raise VerificationError(error.code, message) from None

    def read_unverified_policies(self) -> list[SignedPolicy]:
        return read_json(self._chain_path, list[SignedPolicy])

    def write_chain(self, chain: PolicyChain) -> None:
        """Store `chain`, unless the stored chain is at least as long."""
        with self._lock_files():
            stored = self.read_unverified_policies() if self._chain_path.exists() else []
            # A prefix of `chain` is verified already, which saves 0.5 s with 3,000 members.
            if stored != chain.signed_policies[: len(stored)]:
                self.read_chain(chain.service_id)
            if len(stored) < chain.version:
                chain.write(self._chain_path)

    def read_controls(self) -> Controls:
        return _read_checked_file(self._controls_path, Controls) or Controls()

    def get_controls_stamp(self) -> object:
        """Return a value that changes whenever the stored controls do."""
        try:
            status = self._controls_path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_ctime_ns, status.st_size

    @contextmanager
    def edit_controls(self) -> Iterator[Controls]:
        """Yield the stored controls, and store the caller's changes durably."""
        with self._lock_files():
            controls = self.read_controls()
            stored_controls = copy.deepcopy(controls)
            yield controls
            if controls.checksum is None or controls != stored_controls:
                write_json(self._controls_path, _add_checksum(controls, Controls().format_version))

    def set_control(self, name: str, is_set: bool) -> None:
        with self.edit_controls() as controls:
            controls.change_control(name, is_set)

    def add_revocations(self, revocations: set[Signed]) -> None:
        with self.edit_controls() as controls:
            controls.revocations |= revocations

    def read_mark(self) -> RecordKey | None:
        mark = _read_checked_file(self._mark_path, _LedgerMark)
        return mark.end if mark else None

    def read_marked_boot(self) -> Boot:
        """Return the last boot on this machine that wrote to the ledger."""
        mark = self.read_mark()
        return get_ledger_boot(mark.stream) if mark else NO_BOOT

    def record_fence(self, fence: Boot) -> None:
        write_json(self._fence_path, fence)

    @property
    def is_superseded(self) -> bool:
        """Whether the last boot here ended because another machine took over."""
        has_fence = self._fence_path.exists()
        return has_fence and read_json(self._fence_path, Boot) > self.read_marked_boot()

    def write_mark(self, mark: RecordKey) -> None:
        """Raise the high-water mark to at least `mark`. Concurrent calls share one write."""
        with self._mark_lock:
            self._requested_mark = max(self._requested_mark, mark)
        with self._lock_files():
            if (self.read_mark() or FIRST_KEY) < mark:
                _write_mark_file(self._mark_path, self._requested_mark)

    @property
    def has_store_loss(self) -> bool:
        """Whether the stores lost confirmed records, and no administrator has accepted that."""
        return self._store_loss_path.exists()

    def record_store_loss(self) -> None:
        write_file(self._store_loss_path, b"")

    def accept_store_loss(self) -> None:
        self._store_loss_path.unlink(missing_ok=True)

    def read_saved_ranges(self) -> KnownRanges | None:
        with suppress(OSError, ProtocolError):
            return decode_message(self._ranges_path.read_bytes(), KnownRanges)
        return None

    def write_saved_ranges(self, known: KnownRanges) -> None:
        write_file(self._ranges_path, encode_message(known))

    def _lock_files(self) -> AbstractContextManager[int]:
        create_directory(self._directory, 0o700)
        return lock_directory(self._directory)
