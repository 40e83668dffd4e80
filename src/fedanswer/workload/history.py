"""The record of what clients sent and received: a directory of compressed MessagePack files.

Every writer has its own file, so histories from several machines merge by copying. Times are
seconds from `read_clock`. A history holds no question or excerpt.
"""

import math
import statistics
import struct
import sys
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
import zstandard
from xxhash import xxh3_64_intdigest

from fedanswer.workload.clocks import ClockOffset, ClockSample
from fedanswer.workload.errors import WorkloadUsageError

HEADER = b'{"format":"fedanswer-history","version":3}\n'
FILE_SUFFIX = ".history"

_FRAME_HEADER = struct.Struct(">IB")  # The length of an event, and a zero byte.
# The long window finds the references of a repeated question (journal/workload.md).
_COMPRESSION = zstandard.ZstdCompressionParameters(
    compression_level=6, window_log=26, enable_ldm=True, write_checksum=True
)


class AnswerSummary(msgspec.Struct, omit_defaults=True, gc=False):
    """An answer, and how it compares with the planted truth.

    `roster_digest` covers the answer's three lists of silos, so `contributed_count` can replace the
    longest. `cited_silos` and `references` have one entry per citation. `references` is empty if
    the question names no identifier, since no retractable document holds its words.
    `other_finding_silos` has an entry for each finding beyond the first of each citation.
    """

    id: str
    digest: str
    day: str
    roster_digest: int
    contributed_count: int
    missed: list[str] = []
    excluded: list[str] = []
    cited_silos: list[str] = []
    references: list[str] = []
    other_finding_silos: list[str] = []
    expected_match_count: int = 0
    found_match_count: int = 0
    extra_match_count: int = 0
    listed_match_count: int = 0
    full_match_count: int = 0
    right_full_match_count: int = 0
    subject_count: int = 0
    unsearched_subject_count: int = 0
    defect: str | None = None


class Operation(msgspec.Struct, tag=True, kw_only=True, omit_defaults=True, gc=False):
    """One request. `error` is the code of its refusal or failure.

    `read_history` sets `clock_error_s`, which bounds the error of both times.
    """

    sent_at: float = 0
    finished_at: float = 0
    error: str | None = None
    clock_error_s: float = 0


class Ask(Operation):
    """A question. Its latency counts from `scheduled_at`.

    The fields `second_*` describe the call of `wait_for_missed` that follows every answer.
    `second_answer` is None if that returned the first answer. `expected_silos` is kept only if the
    first answer has a defect or a wrong full match, so that it can be fetched and examined.
    """

    member: str
    investigator: str
    kind: str
    scheduled_at: float
    answer: AnswerSummary | None = None
    second_answer: AnswerSummary | None = None
    second_error: str | None = None
    second_delay_s: float = 0  # After `finished_at`.
    expected_silos: list[str] | None = None


class Fetch(Operation):
    """A fetch of a saved answer. If `is_final`, all faults had ended, so it had to succeed."""

    answer_id: str
    is_final: bool = False
    digest: str | None = None


class Import(Operation):
    """An import of one document."""

    silo: str


class Retraction(Operation):
    """A retraction, acknowledged at `finished_at` unless it has an `error`."""

    silo: str
    references: list[str] = msgspec.field(default_factory=list)
    is_cleanup: bool = False  # Sent to all silos at once, after the load's last scheduled request.


class Usage(Operation):
    """A silo's own count of the passages charged on `day`, by `MEMBER/INVESTIGATOR`."""

    silo: str
    day: str = ""
    counts: dict[str, int] = msgspec.field(default_factory=dict)


class Outage(msgspec.Struct, tag=True):
    """An interval in which an injected fault made it impossible for `silo` to reply.

    A silo that was killed starts again at `finished_at`, and reports being ready at `ready_at`.
    """

    silo: str
    started_at: float
    finished_at: float
    ready_at: float | None = None


class CpuTime(msgspec.Struct, tag=True):
    """The CPU time that some processes of `role` used during a load run."""

    role: str
    cpu_s: float


class ByteCount(msgspec.Struct, tag=True):
    """What some processes of `role` sent and received over TCP during a load run."""

    role: str
    sent_bytes: int
    received_bytes: int


Event = Ask | Fetch | Import | Retraction | Usage | Outage | CpuTime | ByteCount | ClockSample
Recorder = Callable[[Event], object]
EventT = TypeVar("EventT", bound=Event)


def compute_roster_digest(silos: Iterable[str]) -> int:
    """Return a hash of `silos` that ignores their order, but no repetition."""
    return xxh3_64_intdigest("/".join(sorted(silos)).encode())


def select_events(history: Iterable[Event], event_type: type[EventT]) -> list[EventT]:
    """Return the events of `event_type`."""
    return [event for event in history if isinstance(event, event_type)]


def select_answers(history: Iterable[Event]) -> list[tuple[Ask, AnswerSummary]]:
    """Return every ask that was answered, with its answer."""
    return [(ask, ask.answer) for ask in select_events(history, Ask) if ask.answer]


def select_saved_answers(history: Iterable[Event]) -> list[tuple[Ask, AnswerSummary]]:
    """Also return each second answer, with a copy of its ask that ends when it arrived."""
    answers = select_answers(history)
    return answers + [
        (msgspec.structs.replace(ask, finished_at=ask.finished_at + ask.second_delay_s), second)
        for ask, _ in answers
        if (second := ask.second_answer)
    ]


@contextmanager
def open_recorder(history_directory: Path) -> Iterator[Recorder]:
    """Yield a function that appends an event to a new file in `history_directory`."""
    history_directory.mkdir(parents=True, exist_ok=True)
    with (history_directory / f"{uuid.uuid4()}{FILE_SUFFIX}").open("wb") as file:
        file.write(HEADER)
        with zstandard.ZstdCompressor(compression_params=_COMPRESSION).stream_writer(
            file
        ) as writer:

            def record_event(event: Event) -> None:
                body = msgspec.msgpack.encode(event)
                writer.write(_FRAME_HEADER.pack(len(body), 0) + body)

            yield record_event


def read_history(*history_directories: Path) -> list[Event]:
    """Return the events of all files under `history_directories`, in no particular order.

    The operations of a file that has clock samples are moved to their reference clock.
    """
    paths = {
        path.name: path
        for directory in history_directories
        for path in directory.rglob(f"*{FILE_SUFFIX}")
    }
    if not paths:
        names = ", ".join(map(str, history_directories))
        raise WorkloadUsageError("invalid_history", f"found no *{FILE_SUFFIX} file under {names}")
    files = [list(_read_events(path)) for path in paths.values()]
    history = [event for events in files for event in events]
    if samples := select_events(history, ClockSample):
        if len(urls := sorted({sample.url for sample in samples})) > 1:
            message = f"the histories have different reference clocks {urls}; use one --clock-url"
            raise WorkloadUsageError("invalid_history", message)
        epoch_s = statistics.median(sample.sent_at - sample.reference_s for sample in samples)
        for events in files:
            _align_operations(events, epoch_s)
    return history


def _align_operations(events: list[Event], epoch_s: float) -> None:
    """Shift each operation as a whole, keeping its latency. `epoch_s` is the reference's zero."""
    if not (samples := select_events(events, ClockSample)):
        return
    offset = ClockOffset(samples)

    def align_time(time_s: float) -> list[float]:
        bounds = offset.get_bounds(time_s, time_s) if math.isfinite(time_s) else (0, 0)
        return [time_s + epoch_s + bound_s for bound_s in bounds]

    for event in events:
        if isinstance(event, Outage):
            # Only the part that is certain, since a promise's check adds only the ask's error.
            event.started_at = max(align_time(event.started_at))
            event.finished_at = min(align_time(event.finished_at))
            event.ready_at = event.ready_at and max(align_time(event.ready_at))
        elif isinstance(event, Operation):
            lower_s, upper_s = offset.get_bounds(event.sent_at, event.finished_at)
            shift_s = epoch_s + (lower_s + upper_s) / 2
            event.clock_error_s = (upper_s - lower_s) / 2
            event.sent_at += shift_s
            event.finished_at += shift_s
            if isinstance(event, Ask):
                event.scheduled_at += shift_s


def _pop_frames(buffer: bytearray) -> Iterator[bytearray]:
    while len(buffer) >= _FRAME_HEADER.size:
        end = _FRAME_HEADER.size + _FRAME_HEADER.unpack_from(buffer)[0]
        if end > len(buffer):
            return
        yield buffer[_FRAME_HEADER.size : end]
        del buffer[:end]


def _share_silo_names(answer: AnswerSummary, name_lists: dict[str, list[str]]) -> None:
    """Many answers miss the same silos, whose names would be most of a history's memory."""
    if (key := "/".join(answer.missed)) not in name_lists:
        name_lists[key] = list(map(sys.intern, answer.missed))
    answer.missed = name_lists[key]
    answer.other_finding_silos = list(map(sys.intern, answer.other_finding_silos))
    answer.cited_silos = list(map(sys.intern, answer.cited_silos))


def _read_events(path: Path) -> Iterator[Event]:
    name_lists: dict[str, list[str]] = {}
    decoder, buffer = msgspec.msgpack.Decoder(Event), bytearray()
    decompressor = zstandard.ZstdDecompressor().decompressobj()
    try:
        with path.open("rb") as file:
            if file.read(len(HEADER)) != HEADER:
                raise WorkloadUsageError(
                    "invalid_history", f"{path} does not start with {HEADER!r}"
                )
            while chunk := file.read(2**16):
                buffer += decompressor.decompress(chunk)
                for body in _pop_frames(buffer):
                    event = decoder.decode(body)
                    if isinstance(event, Ask) and (answer := event.answer):
                        _share_silo_names(answer, name_lists)
                        if event.second_answer:
                            _share_silo_names(event.second_answer, name_lists)
                    elif isinstance(event, Usage):
                        names = map(sys.intern, event.counts)
                        event.counts = dict(zip(names, event.counts.values(), strict=True))
                    yield event
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise WorkloadUsageError("invalid_history", f"{path} is malformed: {error}") from error
    if not decompressor.eof:
        raise WorkloadUsageError("invalid_history", f"{path} is truncated")
