"""Resolves the references that stand for a record of one reply, and not for a document."""

import mmap
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from pathlib import Path

from fedanswer.common.protocol.fanout import BATCH_KEY_TIME
from fedanswer.common.protocol.grades import (
    BATCH_KEY_BYTES,
    FIRST_SLOT_INDEX,
    create_finding_reference,
    create_query_id,
)
from fedanswer.member.index.types import FindingFlag, decode_findings
from fedanswer.member.silo.record_log import list_log_files, parse_records, select_file_names
from fedanswer.member.silo.release.log import MAX_WRITE_OFFSET_S, ReleaseRecord, decode_record
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

_REFERENCE_LENGTH = 2 * (BATCH_KEY_BYTES + 2)
_MAX_RECORD_BYTES = 128 * 1024


def resolve_finding_references(
    directory: Path, references: Sequence[str], copy: CopyDirectory
) -> list[str]:
    """Return `references`, with the document's in place of each finding's that the log holds."""
    batch_keys = set()
    for reference in references:
        if len(reference) == _REFERENCE_LENGTH and reference.isalnum():
            with suppress(ValueError):
                batch_keys.add(bytes.fromhex(reference)[:BATCH_KEY_BYTES])
    documents = {}
    for record in _find_records(directory, copy, batch_keys) if batch_keys else ():
        slots: defaultdict[int, dict[bytes, int]] = defaultdict(dict)  # Of each query's records.
        for finding in decode_findings(record.findings):
            indexes = [finding.subject_index] if finding.flags & FindingFlag.BEST else []
            if finding.flags & FindingFlag.CITED:
                known = slots[finding.query_index]
                indexes.append(FIRST_SLOT_INDEX + known.setdefault(finding.reference, len(known)))
            query_id = create_query_id(record.batch_key, finding.query_index)
            for index in indexes:
                documents[create_finding_reference(query_id, index).hex()] = finding.reference.hex()
    return [documents.get(reference.lower(), reference) for reference in references]


def _find_records(
    directory: Path, copy: CopyDirectory, batch_keys: set[bytes]
) -> Iterator[ReleaseRecord]:
    """Yield the record of each of `batch_keys`. Read `copy` only for those that the log lacks."""
    names, missing_keys = [path.name for path in list_log_files(directory)], []
    for key in batch_keys:
        records = (_search_file(directory / name, key) for name in _select_files(names, key))
        if record := next(filter(None, records), None):
            yield record
        else:
            missing_keys.append(key)
    parts = copy.list_parts() if missing_keys else {}
    read_content = lru_cache(2)(lambda name: copy.read_content(name, parts[name]))
    for key in sorted(missing_keys, key=BATCH_KEY_TIME.unpack_from):
        records = (_search_content(read_content(name), key) for name in _select_files(parts, key))
        yield from islice(filter(None, records), 1)


def _select_files(names: Iterable[str], batch_key: bytes) -> Iterator[str]:
    [time_s] = BATCH_KEY_TIME.unpack_from(batch_key)
    return select_file_names(names, time_s - MAX_WRITE_OFFSET_S, time_s + MAX_WRITE_OFFSET_S)


def _search_file(path: Path, batch_key: bytes) -> ReleaseRecord | None:
    if not path.stat().st_size:
        return None
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        return _search_content(content, batch_key)


def _search_content(content: bytes | mmap.mmap, batch_key: bytes) -> ReleaseRecord | None:
    """Search a file's bytes for the random `batch_key`, and decode only the records around it.

    The last record counts, because a batch is sent again only if its first reply was lost.
    """
    offset = len(content)
    while (offset := content.rfind(batch_key, 0, offset)) >= 0:
        window = content[max(offset - _MAX_RECORD_BYTES, 0) : offset + _MAX_RECORD_BYTES]
        payloads = (each for each in parse_records(window) if each and batch_key in each)
        if records := [r for r in map(decode_record, payloads) if r.batch_key == batch_key]:
            return records[-1]
    return None
