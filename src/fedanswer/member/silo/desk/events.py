"""The durable events from which threads are rebuilt. Each is encrypted, and stored twice."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, cast

import msgspec

from fedanswer.common.crypto.symmetric import decrypt_record, encrypt_record
from fedanswer.common.errors import VerificationError
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.member.follow_up.threads import Message, Refusal
from fedanswer.member.silo.record_log import RecordLog, list_log_files, parse_records

_CONTEXT = "follow-up event"


class _Event(msgspec.Struct, frozen=True, tag=True):
    sequence: int  # Unix microseconds, or one more than the previous event's.


class Sent(_Event, frozen=True):
    member: str
    message: Message
    answer_id: str | None = None
    case_reference: str | None = None


class Received(_Event, frozen=True):
    member: str
    message: Message


class Acknowledged(_Event, frozen=True):
    message_id: str
    refusal: Refusal | None


class Assigned(_Event, frozen=True):
    thread_id: str
    owner: str | None
    author: str


Event = Sent | Received | Acknowledged | Assigned


class EventLog:
    """The union of the events in `directories`. Methods block, and may raise OSError."""

    def __init__(self, directories: Sequence[Path], key: bytes) -> None:
        self._directories = directories
        self._key = key
        self.handle_writer: Callable[[RecordLog], None] | None = None  # Of the first directory.
        self._writers: dict[Path, RecordLog] = {}

    def read_events(self) -> list[Event]:
        """Return them in order, after restoring those that a directory lacks."""
        copies = {
            directory: set(self._read_directory(directory)) for directory in self._directories
        }
        events = set[Event]().union(*copies.values())
        for directory, stored in copies.items():
            if missing := events - stored:
                self._write_events(directory, list(missing))
        return sorted(events, key=lambda event: event.sequence)

    def append_event(self, event: Event) -> None:
        """After an OSError, the next `read_events` may or may not return `event`."""
        for directory in self._directories:
            self._write_events(directory, [event])

    def close(self) -> None:
        for writer in self._writers.values():
            writer.close()

    def _read_directory(self, directory: Path) -> list[Event]:
        events = []
        for path in list_log_files(directory):
            for record in filter(None, parse_records(path.read_bytes())):
                with suppress(VerificationError):
                    plaintext = decrypt_record(self._key, _CONTEXT, record)
                    events.append(decode_message(plaintext, cast(Any, Event)))
        return events

    def _write_events(self, directory: Path, events: list[Event]) -> None:
        if directory not in self._writers:
            self._writers[directory] = RecordLog(directory)
            if self.handle_writer and directory == self._directories[0]:
                self.handle_writer(self._writers[directory])
        records = (encrypt_record(self._key, _CONTEXT, encode_message(each)) for each in events)
        self._writers[directory].append_records(records)
