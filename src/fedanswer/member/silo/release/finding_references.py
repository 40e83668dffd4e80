"""Resolves the references that stand for a record of one reply, and not for a document."""

import mmap
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from fedanswer.common.protocol.fanout import BATCH_KEY_TIME
from fedanswer.common.protocol.grades import (
    BATCH_KEY_BYTES,
    FIRST_SLOT_INDEX,
    create_finding_reference,
    create_query_id,
)
from fedanswer.member.index.types import FindingFlag, decode_findings
from fedanswer.member.silo.record_log import (
    list_log_files,
    read_enclosing_record,
    select_file_names,
)
from fedanswer.member.silo.release.log import MAX_WRITE_OFFSET_S, ReleaseRecord, decode_records
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

_REFERENCE_LENGTH = 2 * (BATCH_KEY_BYTES + 2)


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
    """Yield the records of each of `batch_keys`. Read `copy` only for those that the log lacks.

    A section that was sent again has several, oldest first. Its root may have used any reply.
    """
    names, missing_keys = [path.name for path in list_log_files(directory)], []
    for key in batch_keys:
        paths = [directory / name for name in _select_files(names, key)]
        if not (records := [record for path in paths for record in _search_file(path, key)]):
            missing_keys.append(key)
        yield from records
    parts = copy.list_parts() if missing_keys else {}
    read_content = lru_cache(2)(lambda name: copy.read_content(name, parts[name]))
    for key in sorted(missing_keys, key=BATCH_KEY_TIME.unpack_from):
        for name in _select_files(parts, key):
            yield from _search_content(read_content(name), key)


def _select_files(names: Iterable[str], batch_key: bytes) -> list[str]:
    [time_s] = BATCH_KEY_TIME.unpack_from(batch_key)
    bounds_s = time_s - MAX_WRITE_OFFSET_S, time_s + MAX_WRITE_OFFSET_S
    return sorted(select_file_names(names, *bounds_s))


def _search_file(path: Path, batch_key: bytes) -> list[ReleaseRecord]:
    if not path.stat().st_size:
        return []
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        return list(_search_content(content, batch_key))


def _search_content(content: bytes | mmap.mmap, batch_key: bytes) -> Iterator[ReleaseRecord]:
    """Search a file's bytes for the random `batch_key`, and decode only the records with it."""
    offset = -1
    while (offset := content.find(batch_key, offset + 1)) >= 0:
        if payload := read_enclosing_record(content, offset):
            yield from (each for each in decode_records(payload) if each.batch_key == batch_key)
