"""What is known about the origin of stored documents, which do not record their files."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence

import msgspec
import numpy as np
from xxhash import xxh3_64_digest

from fedanswer.common.protocol.document import FINGERPRINT_BYTES, Document, shorten_header
from fedanswer.common.protocol.encoding import compute_digest
from fedanswer.member.compat.adoption import has_merged_messages
from fedanswer.member.importers.identity import derive_id
from fedanswer.member.importers.markings import Marking
from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.index.records import get_encoded_document
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView
from fedanswer.member.ingest.legacy_imports import compute_batch_digest
from fedanswer.member.silo.ledger.entries import Import
from fedanswer.member.storage.upgrade import KeySet, get_content_keys, get_reference_keys

_DERIVED_ID = re.compile(r"(.*)-[0-9a-f]{24}")
_decode_document = msgspec.msgpack.Decoder(Document).decode


class _SortedColumn:
    def __init__(self, values: Array) -> None:
        self._order = np.argsort(values)
        self._values = values[self._order]

    def find_indexes(self, values: Array) -> Array:
        """Return the index of every element that is among `values`."""
        starts = np.searchsorted(self._values, values)
        counts = np.searchsorted(self._values, values, "right") - starts
        offsets = np.repeat(starts - counts.cumsum() + counts, counts)
        return np.asarray(self._order[offsets + np.arange(counts.sum())])


class Inventory:
    """The documents of `views` that are not `reviewed`, deleted ones included, by index.

    `file_prefixes` has the prefix of each ID that was derived from content: a file's stem.
    """

    def __init__(
        self, views: Sequence[SegmentView], reviewed: KeySet, get_reference: Callable[[str], bytes]
    ) -> None:
        self._get_reference = get_reference
        self.file_prefixes: dict[int, str] = {}
        self._merged_indexes: dict[str, list[int]] = defaultdict(list)  # By first message's ID.
        content_keys, reference_keys, fingerprints, markings = [], [], bytearray(), bytearray()
        text_keys, is_live = bytearray(), []
        self._segments: list[tuple[Segment, Array]] = []
        for view, segment in ((view, view.segment) for view in views):
            indexes = np.flatnonzero(~reviewed.contains_keys(keys := get_content_keys(segment)))
            content_keys.append(keys[indexes])
            is_live.append(view.is_live[indexes])
            self._segments.append((segment, indexes))
            reference_keys.append(get_reference_keys(segment)[indexes])
            for encoded in map(get_encoded_document, segment.read_records(indexes.tolist())):
                document = _decode_document(encoded)
                if prefix := _get_file_prefix(document):
                    self.file_prefixes[len(fingerprints) // FINGERPRINT_BYTES] = prefix
                if has_merged_messages(document):
                    index = len(fingerprints) // FINGERPRINT_BYTES
                    self._merged_indexes[document.alias_ids[0]].append(index)
                fingerprints += compute_digest(shorten_header(encoded))[:FINGERPRINT_BYTES]
                text_keys += _compute_text_key(document)
                markings.extend(
                    (
                        document.type == "sar",
                        document.is_restricted or bool(document.outdated_source),
                    )
                )
        self.content_keys = np.concatenate(content_keys)
        self.is_live = np.concatenate(is_live)
        self._is_sar, self._is_restricted = np.frombuffer(markings, np.bool_).reshape(-1, 2).T
        self._fingerprints = np.frombuffer(fingerprints, "<u8")
        self._by_fingerprint = _SortedColumn(self._fingerprints)
        self._by_text = _SortedColumn(np.frombuffer(text_keys, "<u8"))
        self._reference_keys = np.concatenate(reference_keys)
        self._by_reference = _SortedColumn(self._reference_keys)

    def select_unmarked(self, indexes: Array, marking: Marking) -> Array:
        """Return those of `indexes` that are disclosed more than `marking` allows."""
        lacks_marking = marking.is_restricted | (marking.is_sar & ~self._is_sar[indexes])
        return indexes[lacks_marking & ~self._is_restricted[indexes]]

    def read_documents(self, sorted_indexes: Array) -> Iterator[Document]:
        offset = 0
        for segment, indexes in self._segments:
            start, stop = np.searchsorted(sorted_indexes, [offset, offset + len(indexes)])
            records = segment.read_records(indexes[sorted_indexes[start:stop] - offset].tolist())
            yield from map(_decode_document, map(get_encoded_document, records))
            offset += len(indexes)

    def find_by_id(self, documents: Sequence[Document]) -> Array:
        return self._by_reference.find_indexes(self._compute_keys(each.id for each in documents))

    def find_by_alias(self, documents: Sequence[Document]) -> Array:
        """A message with several documents may also be stored whole, under a former ID."""
        ids = (n for d in documents for n in (*d.alias_ids, *d.former_ids * bool(d.linked_ids)))
        return self._by_reference.find_indexes(self._compute_keys(ids))

    def find_merged(self, document: Document) -> Array:
        """Return the merged messages that start with `document`, whichever ones follow it now."""
        ids = (document.id, *document.alias_ids) if document.merged_ids else ()
        return np.array([i for name in ids for i in self._merged_indexes.get(name, ())], np.intp)

    def _compute_keys(self, document_ids: Iterable[str]) -> Array:
        return np.frombuffer(
            b"".join(self._get_reference(name)[:8] for name in document_ids), "<u8"
        )

    def find_identical(self, documents: Sequence[Document]) -> Array:
        """Compare only the ID and the text, because an import's options set the other fields."""
        keys = b"".join(map(_compute_text_key, documents))
        return self._by_text.find_indexes(np.frombuffer(keys, "<u8"))

    def find_batch(self, entry: Import) -> Array | None:
        """Return the documents of `entry`, or None for a large batch that is no longer whole."""
        indexes = self._by_fingerprint.find_indexes(np.frombuffer(entry.fingerprints, "<u8"))
        if len(entry.fingerprints) == FINGERPRINT_BYTES * entry.document_count:
            return indexes
        for start in indexes.tolist():
            run = self._fingerprints[start : start + entry.document_count]
            if compute_batch_digest([value.tobytes() for value in run]) == entry.digest:
                return np.arange(start, start + len(run))
        return None


def _compute_text_key(document: Document) -> bytes:
    return xxh3_64_digest(f"{document.id}\n{document.text}".encode())


def _get_file_prefix(document: Document) -> str | None:
    match = _DERIVED_ID.fullmatch(document.id)
    if not match or (match[1] != "mail" and (document.title or document.created_at)):
        return None
    is_derived = document.id == derive_id(
        match[1], document.text, document.title, document.created_at
    )
    return match[1] if is_derived else None
