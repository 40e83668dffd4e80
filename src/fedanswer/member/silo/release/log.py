"""The member's record of who asked, why, which documents were found, and for which measurement."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from itertools import chain
from pathlib import Path
from typing import Literal

import msgspec

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.encoding import decode_message
from fedanswer.common.protocol.fanout import MAX_CLOCK_DIFFERENCE_S, Section
from fedanswer.common.protocol.grades import REFERENCE_BYTES, create_query_id
from fedanswer.member.index.types import (
    FINDING_BYTES,
    NO_SUBJECT,
    Finding,
    FindingFlag,
    decode_findings,
)
from fedanswer.member.silo.ledger.entries import LogAnchor
from fedanswer.member.silo.record_log import (
    list_log_files,
    merge_copies,
    parse_records,
    select_file_names,
)
from fedanswer.member.silo.release.batches import locate_sections
from fedanswer.member.silo.release_chain import GAP_PREFIX, create_empty_anchor, extend_anchor
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

# A record is written at most this long before or after its batch's timestamp, by the silo's clock.
MAX_WRITE_OFFSET_S = 2 * MAX_CLOCK_DIFFERENCE_S
_CITED, _SKIPPED = FindingFlag.CITED.value, FindingFlag.SKIPPED.value


class _RecordHeader(msgspec.Struct, frozen=True, array_like=True, gc=False):
    format_version: Literal[1, 2, 3]
    timestamp_s: float
    policy_version: int
    measurement: str
    askers: list[str]
    purposes: list[str]
    outcomes: bytes


class _Format1Record(_RecordHeader, frozen=True, gc=False):
    """It has the reply's columns of citations, and no other findings."""

    kinds: bytes
    references: bytes


class ReleaseRecord(_RecordHeader, frozen=True, gc=False):
    """One root's batch, whose code has `measurement`. This is also format 2."""

    batch_key: bytes
    findings: bytes  # See `decode_findings`.
    waived_indexes: bytes  # The queries that repeat a charged call, and so cost nothing.
    leaf_measurement: str = ""  # Empty before format 3.


class BatchRecord(_RecordHeader, frozen=True, gc=False):
    """Format 3: a leaf's batch, durable before its reply is sent. `measurement` is the leaf's."""

    sections: list[Section]
    findings: bytes
    waived_indexes: bytes
    root_measurements: dict[bytes, str]  # By `root_key`, where they differ from the leaf's.


class Release(msgspec.Struct, frozen=True, gc=False):
    """One query of a ReleaseRecord.

    `references` are the cited documents. `findings` has a document's reference once for each
    passage that it cost, whether or not it was cited. `skipped` are those that shaped a later page.
    """

    time: str
    member: str
    investigator: str
    purpose: str
    outcome: str
    references: list[str]
    measurement: str
    policy_version: int
    findings: list[str]
    skipped: list[str]
    is_waived: bool
    query_id: str
    leaf_measurement: str


def decode_records(payload: bytes) -> list[ReleaseRecord]:
    """Return a record for each section. One of format 1 has an empty `batch_key`."""
    format_version = decode_message(payload, _RecordHeader).format_version
    if format_version == 1:
        return [_convert_format_1(decode_message(payload, _Format1Record))]
    if format_version == 2:
        return [decode_message(payload, ReleaseRecord)]
    batch = decode_message(payload, BatchRecord)
    return [_extract_section(batch, *each) for each in locate_sections(batch.sections)]


def _extract_section(batch: BatchRecord, section: Section, indexes: range) -> ReleaseRecord:
    start, stop, query_indexes = indexes.start, indexes.stop, batch.findings[::FINDING_BYTES]
    first, last = (FINDING_BYTES * bisect_left(query_indexes, bound) for bound in (start, stop))
    findings = bytearray(batch.findings[first:last])
    findings[::FINDING_BYTES] = [index - start for index in findings[::FINDING_BYTES]]
    return ReleaseRecord(
        format_version=batch.format_version,
        timestamp_s=batch.timestamp_s,
        policy_version=batch.policy_version,
        measurement=batch.root_measurements.get(section.root_key, batch.measurement),
        askers=batch.askers[start:stop],
        purposes=batch.purposes[start:stop],
        outcomes=batch.outcomes[start:stop],
        batch_key=section.batch_key,
        findings=bytes(findings),
        waived_indexes=bytes(index - start for index in batch.waived_indexes if index in indexes),
        leaf_measurement=batch.measurement,
    )


def _convert_format_1(old: _Format1Record) -> ReleaseRecord:
    top_k = len(old.kinds) // len(old.askers)
    findings = b"".join(
        bytes([slot // top_k, NO_SUBJECT, _CITED])
        + old.references[slot * REFERENCE_BYTES : (slot + 1) * REFERENCE_BYTES]
        for slot, kind in enumerate(old.kinds)
        if kind
    )
    header = {name: getattr(old, name) for name in _RecordHeader.__struct_fields__}
    return ReleaseRecord(**header, batch_key=b"", findings=findings, waived_indexes=b"")


def _read_copy(content: bytes, anchor: LogAnchor) -> tuple[str, list[bytes]]:
    """Return what is wrong with a copy of the file of `anchor`, if anything, and its records."""
    payloads = list(parse_records(content))
    intact = list(filter(None, payloads))
    if len(intact) < anchor.record_count:
        return f"has {len(intact)} of record_count={anchor.record_count} records", intact
    if None in payloads:
        return "has damaged records", intact
    actual = extend_anchor(create_empty_anchor(anchor.file_name), intact[: anchor.record_count])
    return "" if actual == anchor else "was altered", intact


def read_releases(
    directory: Path,
    start_s: float,
    end_s: float,
    anchors: Iterable[LogAnchor] = (),
    archive_directories: Iterable[Path] = (),
    copy: CopyDirectory | None = None,
) -> Iterator[Release]:
    """Yield every intact release in the half-open interval, then raise if any can be missing."""
    paths = defaultdict[str, list[Path]](list)
    for each in (directory, *archive_directories):
        for path in list_log_files(each):
            paths[path.name].append(path)
    expected = {a.file_name: a for a in sorted(anchors) if a.start_s < end_s and start_s <= a.end_s}
    gaps = [expected.pop(name) for name in list(expected) if name.startswith(GAP_PREFIX)]
    parts = copy.list_parts() if copy else {}
    recent = select_file_names(parts, start_s - MAX_WRITE_OFFSET_S, end_s + MAX_WRITE_OFFSET_S)
    copied_names = parts.keys() & {*expected, *recent}
    problems = dict.fromkeys(expected.keys() - paths.keys() - copied_names, "is missing")
    for name in sorted(paths.keys() | copied_names):
        anchor = expected.get(name) or create_empty_anchor(name)
        contents = [path.read_bytes() for path in paths[name]]
        if copy and name in copied_names:
            contents.append(copy.read_content(name, parts[name]))
        contents += [merge_copies(contents)] if len(contents) > 1 else []
        results = (_read_copy(content, anchor) for content in contents)
        problem, intact = max(results, key=lambda result: (len(result[1]), not result[0]))
        if problem:
            problems[name] = problem
        for record in chain.from_iterable(map(decode_records, intact)):
            if start_s <= record.timestamp_s < end_s:
                yield from _expand_record(record)
    if problems:
        listed = "; ".join(f"{name} {problem}" for name, problem in sorted(problems.items()))
        message = f"The report is incomplete: {listed}. Restore them from a backup or an archive"
        raise ProtocolError("corrupt_release_log", message)
    if gaps:
        time = datetime.fromtimestamp(max(gap.end_s for gap in gaps), UTC)
        message = f"Releases before {time:%Y-%m-%d %H:%M} UTC may be missing, since the loss of"
        remedy = "A report that starts on a later day is complete"
        raise ProtocolError("unverified_release_log", f"{message} a ledger was accepted. {remedy}")


def read_last_records(directory: Path, interval_s: float) -> Iterator[ReleaseRecord]:
    """Yield the records of the log's last `interval_s`, newest first."""
    start_s = None
    for path in reversed(list_log_files(directory)):
        payloads = filter(None, reversed(list(parse_records(path.read_bytes()))))
        for record in chain.from_iterable(map(decode_records, payloads)):
            if start_s is None:
                start_s = record.timestamp_s - interval_s
            if record.timestamp_s < start_s:
                return
            yield record


def _expand_record(record: ReleaseRecord) -> Iterator[Release]:
    time = datetime.fromtimestamp(record.timestamp_s, UTC).isoformat(timespec="milliseconds")
    findings: list[list[Finding]] = [[] for _ in record.askers]
    for finding in decode_findings(record.findings):
        findings[finding.query_index].append(finding)
    for index, asker in enumerate(record.askers):
        member, _, investigator = asker.partition("/")
        cited = [item.reference for item in findings[index] if item.flags & _CITED]
        yield Release(
            time=time,
            member=member,
            investigator=investigator,
            purpose=record.purposes[index],
            outcome=Outcome(record.outcomes[index]).name.lower(),
            references=[reference.hex() for reference in dict.fromkeys(cited)],
            measurement=record.measurement,
            policy_version=record.policy_version,
            findings=[f.reference.hex() for f in findings[index] if f.flags != _SKIPPED],
            skipped=sorted({f.reference.hex() for f in findings[index] if f.flags == _SKIPPED}),
            is_waived=index in record.waived_indexes,
            query_id=create_query_id(record.batch_key, index).hex() if record.batch_key else "",
            leaf_measurement=record.leaf_measurement,
        )
