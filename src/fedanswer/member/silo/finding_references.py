"""Resolves the reference of a subject that an answer lists without a citation."""

import mmap
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from fedanswer.common.protocol.fanout import BATCH_KEY_TIME, MAX_CLOCK_DIFFERENCE_S
from fedanswer.common.protocol.grades import (
    BATCH_KEY_BYTES,
    create_finding_reference,
    create_query_id,
)
from fedanswer.member.index.types import FindingFlag, decode_findings
from fedanswer.member.silo.record_log import format_file_name, list_log_files, parse_records
from fedanswer.member.silo.release_log import ReleaseRecord, decode_record

_REFERENCE_LENGTH = 2 * (BATCH_KEY_BYTES + 2)
# A record is written at most this long before or after its batch's timestamp, by the silo's clock.
_MAX_WRITE_OFFSET_S = 2 * MAX_CLOCK_DIFFERENCE_S
_MAX_RECORD_BYTES = 128 * 1024


def resolve_finding_references(directory: Path, references: Sequence[str]) -> list[str]:
    """Return `references`, with the document's in place of each finding's that the log holds."""
    batch_keys = set()
    for reference in references:
        if len(reference) == _REFERENCE_LENGTH and reference.isalnum():
            with suppress(ValueError):
                batch_keys.add(bytes.fromhex(reference)[:BATCH_KEY_BYTES])
    paths, documents = list_log_files(directory) if batch_keys else [], {}
    for batch_key in batch_keys:
        records = (_find_record(path, batch_key) for path in _select_files(paths, batch_key))
        record = next(filter(None, records), None)
        for finding in decode_findings(record.findings) if record else ():
            if finding.flags & FindingFlag.BEST:
                query_id = create_query_id(batch_key, finding.query_index)
                reference = create_finding_reference(query_id, finding.subject_index).hex()
                documents[reference] = finding.reference.hex()
    return [documents.get(reference.lower(), reference) for reference in references]


def _select_files(paths: list[Path], batch_key: bytes) -> Iterator[Path]:
    """Yield the files that were being written near the time in `batch_key`, newest first."""
    [timestamp_s] = BATCH_KEY_TIME.unpack_from(batch_key)
    first_name = format_file_name(timestamp_s - _MAX_WRITE_OFFSET_S)
    last_name = format_file_name(timestamp_s + _MAX_WRITE_OFFSET_S)
    for path in reversed(paths):
        if path.name <= last_name:
            yield path
        if path.name < first_name:
            return


def _find_record(path: Path, batch_key: bytes) -> ReleaseRecord | None:
    """Search the file's bytes for the random `batch_key`, and decode only the records around it.

    The last record counts, because a batch is sent again only if its first reply was lost.
    """
    if not path.stat().st_size:
        return None
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        offset = len(content)
        while (offset := content.rfind(batch_key, 0, offset)) >= 0:
            window = content[max(offset - _MAX_RECORD_BYTES, 0) : offset + _MAX_RECORD_BYTES]
            payloads = (each for each in parse_records(window) if each and batch_key in each)
            if records := [r for r in map(decode_record, payloads) if r.batch_key == batch_key]:
                return records[-1]
    return None
