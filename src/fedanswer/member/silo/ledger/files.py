"""The local copy of the ledger: a log of the head's records, and one file for each segment."""

import shutil
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from fedanswer.common.config import PRIVATE_MODE, create_directory, write_file
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.crypto.symmetric import decrypt_record, encrypt_record
from fedanswer.common.errors import VerificationError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.replication.streams import RecordKey
from fedanswer.member.silo.ledger.entries import Entry, LedgerState, decode_entry, encode_entry
from fedanswer.member.silo.ledger.replay import Codec, Replay, compute_segment_digest
from fedanswer.member.silo.record_log import RecordLog, list_log_files, parse_records
from fedanswer.member.silo.trust import TrustDirectory

HEAD_DIRECTORY_NAME = "head"
SEGMENT_SUFFIX = ".segment"


def create_codec(keys: PrivateKeys) -> Codec:
    """Return the codec that encrypts entries under the member's ledger key."""
    key = keys.derive_data_key("ledger")

    def decrypt_entry(payload: bytes) -> Entry:
        try:
            return decode_entry(decrypt_record(key, "ledger", payload))
        except VerificationError:  # It is intact and could hold a retraction, so none is skipped.
            message = "The ledger was written with another key_file; restore the original one"
            raise VerificationError("wrong_ledger_key", message) from None

    return Codec(lambda entry: encrypt_record(key, "ledger", encode_entry(entry)), decrypt_entry)


class LedgerReader:
    """Reads the local copy, and skips what is damaged. It changes no file."""

    def __init__(self, directory: Path, trust: TrustDirectory) -> None:
        self.read_mark = trust.read_mark
        self._directory = directory
        self._head_directory = directory / HEAD_DIRECTORY_NAME

    def read_log(self) -> list[tuple[RecordKey, bytes]]:
        payloads: list[bytes] = []
        for path in list_log_files(self._head_directory):
            with suppress(OSError):
                payloads += filter(None, parse_records(path.read_bytes()))
        return sorted(decode_message(payload, tuple[RecordKey, bytes]) for payload in payloads)

    def list_segments(self) -> set[bytes]:
        return {bytes.fromhex(path.stem) for path in self._directory.glob(f"*{SEGMENT_SUFFIX}")}

    def read_segments(self, digests: Iterable[bytes]) -> dict[bytes, bytes]:
        payloads = {}
        for digest in digests:
            path = self._get_segment_path(digest)
            with suppress(OSError):
                if compute_segment_digest(payload := path.read_bytes()) == digest:
                    payloads[digest] = payload
                else:
                    log_event("ledger_segment_damaged", file=path.name)
        return payloads

    def _get_segment_path(self, digest: bytes) -> Path:
        return self._directory / f"{digest.hex()}{SEGMENT_SUFFIX}"


def read_local_ledger(
    directory: Path, trust_directory: Path, codec: Codec
) -> tuple[LedgerState, bool]:
    """Return the local copy without its segments of retractions, and whether it is complete."""
    reader, replay = LedgerReader(directory, TrustDirectory(trust_directory)), Replay()
    for key, payload in reader.read_log():
        replay.apply_record(key, codec.decode_entry(payload))
    digests = [item.digest for item in replay.state.segments.values() if not item.is_retraction]
    payloads = reader.read_segments(digests)
    for payload in payloads.values():
        replay.state.apply_entry(codec.decode_entry(payload))
    return replay.state, len(payloads) == len(digests) and replay.has_reached(reader.read_mark())


class LedgerFiles(LedgerReader):
    """Implements LedgerDisk. Thread-safe."""

    def __init__(self, directory: Path, trust: TrustDirectory) -> None:
        super().__init__(directory, trust)
        create_directory(directory, 0o700)
        self.write_mark, self.record_store_loss = trust.write_mark, trust.record_store_loss
        self._log = RecordLog(self._head_directory)
        self._replaced_files: list[Path] = []
        self._deletion_lock = threading.Lock()

    def append_log(self, records: Sequence[tuple[RecordKey, bytes]]) -> None:
        with self._tolerate_write_errors():
            self._log.append_records(map(encode_message, records))

    def start_checkpoint(self) -> None:
        with self._tolerate_write_errors():
            self._replaced_files = self._log.start_new_file()

    def finish_checkpoint(self) -> None:
        with self._deletion_lock, self._tolerate_write_errors():
            for path in self._replaced_files:
                path.unlink(missing_ok=True)

    def write_segments(self, payloads: Mapping[bytes, bytes]) -> None:
        with self._tolerate_write_errors():
            for digest in payloads.keys() - self.read_segments(payloads).keys():
                write_file(self._get_segment_path(digest), payloads[digest], PRIVATE_MODE)

    def write_backup(self, output_directory: Path) -> None:
        """The log is copied first, so that the copy has every segment that it refers to."""
        with self._deletion_lock:
            shutil.copytree(self._head_directory, output_directory / HEAD_DIRECTORY_NAME)
        for digest in self.list_segments():
            for payload in self.read_segments([digest]).values():
                (output_directory / self._get_segment_path(digest).name).write_bytes(payload)

    def close(self) -> None:
        self._log.close()

    @contextmanager
    def _tolerate_write_errors(self) -> Iterator[None]:
        """The stores' copy alone keeps every promise."""
        try:
            yield
        except OSError as error:
            self._replaced_files = []
            log_error("local_ledger_write_failed", error)
