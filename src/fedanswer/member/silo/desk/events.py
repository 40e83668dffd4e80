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
    time_s: float  # Unlike `sequence`, it follows a clock that is set back.
    member: str
    message: Message
    answer_id: str | None = None
    case_reference: str | None = None


class Received(_Event, frozen=True):
    time_s: float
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
        self._missing_events: dict[Path, set[Event]] = {}  # Of the directories to repair.
        self._failed_event: Event | None = None

    def read_events(self) -> list[Event]:
        """Return them in order. Call `repair_copies` before confirming any of them."""
        copies = {
            directory: set(self._read_directory(directory)) for directory in self._directories
        }
        events = set[Event]().union(*copies.values())
        for directory, stored in copies.items():
            # A failed append can be on this disk, and yet not at the standby.
            if (missing := events - (stored - {self._failed_event})) or self._failed_event:
                self._missing_events[directory] = missing
        return sorted(events, key=lambda event: event.sequence)

    def repair_copies(self) -> None:
        """Return once every directory has the events of `read_events`, and accepts writes again."""
        for directory in list(self._missing_events):
            self._write_events(directory, list(self._missing_events[directory]))
            del self._missing_events[directory]
        self._failed_event = None

    def append_event(self, event: Event) -> None:
        """After an OSError, the next `read_events` may or may not return `event`."""
        self._failed_event = event
        for directory in self._directories:
            self._write_events(directory, [event])
        self._failed_event = None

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
