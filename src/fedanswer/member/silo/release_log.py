"""The member's record of who asked, why, which references left, and to which measurement."""

from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.member.silo.ledger import LogAnchor
from fedanswer.member.silo.record_log import list_log_files, parse_records
from fedanswer.member.silo.release_chain import create_empty_anchor, extend_anchor


class ReleaseRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One batch, durable before its reply is sent. The bytes are the reply's columns."""

    format_version: Literal[1]
    timestamp_s: float
    policy_version: int
    measurement: str
    askers: list[str]
    purposes: list[str]
    outcomes: bytes
    kinds: bytes
    references: bytes


class Release(msgspec.Struct, frozen=True, gc=False):
    """One query of a ReleaseRecord."""

    time: str
    member: str
    investigator: str
    purpose: str
    outcome: str
    references: list[str]
    measurement: str
    policy_version: int


def read_releases(
    directory: Path,
    start_s: float,
    end_s: float,
    anchors: Iterable[LogAnchor] = (),
    archive_directories: Iterable[Path] = (),
) -> Iterator[Release]:
    """Yield every intact release in the half-open interval, then raise if any can be missing."""
    directories = (*archive_directories, directory)
    paths = {path.name: path for each in directories for path in list_log_files(each)}
    expected = {a.file_name: a for a in sorted(anchors) if a.start_s < end_s and start_s <= a.end_s}
    problems = dict.fromkeys(expected.keys() - paths.keys(), "is missing")
    for name, path in sorted(paths.items()):
        payloads = list(parse_records(path.read_bytes()))
        intact, empty_anchor = list(filter(None, payloads)), create_empty_anchor(name)
        anchor = expected.get(name, empty_anchor)
        if len(intact) < anchor.record_count:
            problems[name] = f"has {len(intact)} of record_count={anchor.record_count} records"
        elif None in payloads:
            problems[name] = "has damaged records"
        elif extend_anchor(empty_anchor, intact[: anchor.record_count]) != anchor:
            problems[name] = "was altered"
        for payload in intact:
            if start_s <= (record := decode_message(payload, ReleaseRecord)).timestamp_s < end_s:
                yield from _expand_record(record)
    if problems:
        listed = "; ".join(f"{name} {problem}" for name, problem in sorted(problems.items()))
        message = f"The report is incomplete: {listed}. Restore them from a backup or an archive"
        raise ProtocolError("corrupt_release_log", message)


def read_last_records(directory: Path, interval_s: float) -> Iterator[ReleaseRecord]:
    """Yield the records of the log's last `interval_s`, newest first."""
    start_s = None
    for path in reversed(list_log_files(directory)):
        for payload in filter(None, reversed(list(parse_records(path.read_bytes())))):
            record = decode_message(payload, ReleaseRecord)
            if start_s is None:
                start_s = record.timestamp_s - interval_s
            if record.timestamp_s < start_s:
                return
            yield record


def _expand_record(record: ReleaseRecord) -> Iterator[Release]:
    time = datetime.fromtimestamp(record.timestamp_s, UTC).isoformat(timespec="milliseconds")
    top_k = len(record.kinds) // len(record.askers)
    references = record.references.hex(" ", len(record.references) // len(record.kinds)).split()
    for index, asker in enumerate(record.askers):
        member, _, investigator = asker.partition("/")
        slots = range(index * top_k, (index + 1) * top_k)
        yield Release(
            time=time,
            member=member,
            investigator=investigator,
            purpose=record.purposes[index],
            outcome=Outcome(record.outcomes[index]).name.lower(),
            references=[references[slot] for slot in slots if record.kinds[slot]],
            measurement=record.measurement,
            policy_version=record.policy_version,
        )
