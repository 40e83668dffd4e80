"""The record of what clients sent and received: a directory of gzipped JSON Lines files.

Every writer has its own file, so histories from several machines merge by copying. Times are Unix
seconds. A history holds no question or excerpt.
"""

import gzip
import sys
import uuid
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec

from fedanswer.errors import UsageError

HEADER = b'{"format":"fedanswer-history","version":1}\n'
FILE_SUFFIX = ".history.gz"


class AnswerSummary(msgspec.Struct, omit_defaults=True, gc=False):
    """An answer, and how it compares with the planted truth.

    `cited_silos` and `references` have one entry per citation. `references` is empty if the
    question names no identifier, since no retractable document holds its words.
    """

    id: str
    digest: str
    day: str
    contributed: list[str]
    missed: list[str] = []
    excluded: list[str] = []
    cited_silos: list[str] = []
    references: list[str] = []
    expected_match_count: int = 0
    found_match_count: int = 0
    extra_match_count: int = 0
    defect: str | None = None


class Operation(msgspec.Struct, tag=True, kw_only=True, omit_defaults=True, gc=False):
    """One request. `error` is the code of its refusal or failure."""

    sent_at: float = 0
    finished_at: float = 0
    error: str | None = None


class Ask(Operation):
    """A question. Its latency counts from `scheduled_at`."""

    member: str
    investigator: str
    kind: str
    scheduled_at: float
    answer: AnswerSummary | None = None


class Fetch(Operation):
    """A fetch of a saved answer. If `is_final`, all faults had ended, so it had to succeed."""

    answer_id: str
    is_final: bool = False
    digest: str | None = None


class Retraction(Operation):
    """A retraction, acknowledged at `finished_at` unless it has an `error`."""

    silo: str
    references: list[str] = msgspec.field(default_factory=list)
    is_cleanup: bool = False  # Sent to all silos at once, after the load's last scheduled request.


class Usage(Operation):
    """A silo's own count of the passages charged today, by `MEMBER/INVESTIGATOR`."""

    silo: str
    counts: dict[str, int] = msgspec.field(default_factory=dict)


class Outage(msgspec.Struct, tag=True):
    """An interval in which an injected fault made it impossible for `silo` to reply."""

    silo: str
    started_at: float
    finished_at: float


class CpuTime(msgspec.Struct, tag=True):
    """The CPU time that some processes of `role` used during a load run."""

    role: str
    cpu_s: float


Event = Ask | Fetch | Retraction | Usage | Outage | CpuTime
Recorder = Callable[[Event], object]
EventT = TypeVar("EventT", bound=Event)


def select_events(history: Iterable[Event], event_type: type[EventT]) -> list[EventT]:
    """Return the events of `event_type`."""
    return [event for event in history if isinstance(event, event_type)]


def select_answers(history: Iterable[Event]) -> list[tuple[Ask, AnswerSummary]]:
    """Return every ask that was answered, with its answer."""
    return [(ask, ask.answer) for ask in select_events(history, Ask) if ask.answer]


@contextmanager
def open_recorder(history_directory: Path) -> Iterator[Recorder]:
    """Yield a function that appends an event to a new file in `history_directory`."""
    history_directory.mkdir(parents=True, exist_ok=True)
    with gzip.open(history_directory / f"{uuid.uuid4()}{FILE_SUFFIX}", "wb", 1) as file:
        file.write(HEADER)
        yield lambda event: file.write(msgspec.json.encode(event) + b"\n")


def read_history(*history_directories: Path) -> list[Event]:
    """Return the events of all files under `history_directories`, in no particular order."""
    paths = {
        path.name: path
        for directory in history_directories
        for path in directory.rglob(f"*{FILE_SUFFIX}")
    }
    if not paths:
        names = ", ".join(map(str, history_directories))
        raise UsageError("invalid_history", f"found no *{FILE_SUFFIX} file under {names}")
    return [event for path in paths.values() for event in _read_events(path)]


def _read_events(path: Path) -> Iterator[Event]:
    decoder = msgspec.json.Decoder(Event)
    try:
        with gzip.open(path) as file:
            if file.readline() != HEADER:
                raise UsageError("invalid_history", f"{path} does not start with {HEADER!r}")
            for event in map(decoder.decode, file):
                if isinstance(event, Ask) and (answer := event.answer):
                    # Sharing silo names makes a history seven times smaller in memory.
                    answer.contributed = list(map(sys.intern, answer.contributed))
                    answer.cited_silos = list(map(sys.intern, answer.cited_silos))
                yield event
    except (EOFError, gzip.BadGzipFile, zlib.error, msgspec.DecodeError) as error:
        raise UsageError("invalid_history", f"{path} is truncated or malformed: {error}") from error
