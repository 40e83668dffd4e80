"""Creates segment files, from documents or from other segments."""

import secrets
import shutil
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, date
from itertools import chain, pairwise
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64, xxh3_64_intdigest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.document import NO_PROVENANCE, Document, DocumentType, shorten_header
from fedanswer.member.disclosure import DEFAULT_RULES, DisclosureRules
from fedanswer.member.index.analysis import (
    ANALYZER_VERSION,
    MIN_SEARCHABLE_VERSION,
    AnalyzedBatch,
    analyze_documents,
)
from fedanswer.member.index.arrays import build_vocabulary, compute_offsets
from fedanswer.member.index.indexing import build_index, decode_passages
from fedanswer.member.index.kernels.forward import Passages
from fedanswer.member.index.kernels.layout import (
    MAX_PASSAGE_SENTENCES,
    MAX_PASSAGE_TOKENS,
    MIN_DAY,
    Array,
)
from fedanswer.member.index.kernels.names.mentions import Mentions
from fedanswer.member.index.mentions import build_name_dictionary
from fedanswer.member.index.records import SIZE_BYTES, RecordWriter, encode_record
from fedanswer.member.index.segment import NOTHING_DISCLOSED, SEGMENT_SUFFIX, Segment, write_segment
from fedanswer.member.index.snapshot import Snapshot
from fedanswer.member.index.types import (
    OUTDATED_FLAG,
    RESTRICTED_FLAG,
    SAR_FLAG,
    TOMBSTONE_FLAG,
    WITHHELD_PARTIES_FLAG,
)
from fedanswer.member.storage.identity_keys import get_alias_key, get_source_key

SEGMENT_DIRECTORY_NAME = "segments"
DOCUMENT_TYPES: tuple[DocumentType, ...] = get_args(DocumentType)
# The encoded documents of one imported segment, which keeps it under MAX_SEGMENT_PASSAGES.
MAX_IMPORT_SEGMENT_BYTES = 12 << 20
_ANALYSIS_BYTES = 1 << 20
_EPOCH = date(1970, 1, 1)

_decode_document = msgspec.msgpack.Decoder(Document).decode


def split_by_size(items: Iterable[bytes], max_bytes: int) -> Iterator[list[bytes]]:
    """Yield consecutive groups of `items`, each of which ends once it reaches `max_bytes`.

    A document counts once for each of its dates.
    """
    group, byte_count = [], 0
    for item in items:
        group.append(item)
        has_dates = b"\xadearlier_dates" in item
        byte_count += len(item) * (1 + (has_dates and len(_decode_document(item).earlier_dates)))
        if byte_count >= max_bytes:
            yield group
            group, byte_count = [], 0
    if group:
        yield group


def compute_digests(encoded_documents: Iterable[bytes]) -> Array:
    """Return the values by which an unchanged document is recognized."""
    return np.fromiter(map(_compute_digest, encoded_documents), np.uint64)


def compute_document_digests(documents: Iterable[Document]) -> Array:
    """Return the `compute_digests` of `documents`, without keeping their encodings."""
    contents = map(_remove_annotations, documents)
    encoded = map(shorten_header, map(msgspec.msgpack.Encoder().encode, contents))
    return np.fromiter(map(xxh3_64_intdigest, encoded), np.uint64)


def _remove_annotations(document: Document) -> Document:
    """`id_column` and `provenance` are no content, and earlier releases did not store them."""
    if document.id_column or document.provenance is not NO_PROVENANCE:
        return replace(document, id_column="", provenance=NO_PROVENANCE)
    return document


def _compute_digest(encoded: bytes) -> int:
    if b"\xa9id_column" in encoded or b"\xaaprovenance" in encoded:
        encoded = msgspec.msgpack.encode(_remove_annotations(_decode_document(encoded)))
    return xxh3_64_intdigest(shorten_header(encoded))


@dataclass(frozen=True)
class SegmentBuilder:
    """Creates, opens and removes the segments in `directory`. Worker processes receive a copy.

    Documents of `excluded_types` are stored without passages, so no statistic reveals them.
    """

    directory: Path
    excluded_types: frozenset[DocumentType] = frozenset()
    rules: DisclosureRules = DEFAULT_RULES

    @property
    def fingerprint(self) -> str:
        """The settings that determine a segment's index."""
        return self._format_fingerprint(ANALYZER_VERSION)

    def is_searchable(self, segment: Segment) -> bool:
        """Return whether `segment` has the current disclosure, and terms that lookups produce."""
        versions = range(MIN_SEARCHABLE_VERSION, ANALYZER_VERSION + 1)
        return segment.fingerprint in set(map(self._format_fingerprint, versions))

    def check_new_segment(self, segment: Segment) -> None:
        if segment.fingerprint != self.fingerprint:
            message = "A new segment's index is corrupt, or a worker ran an upgraded analyzer."
            raise FedanswerError("import_failed", f"{message} Restart the silo.")

    def _format_fingerprint(self, analyzer_version: int) -> str:
        return repr((analyzer_version, sorted(self.excluded_types), self.rules.fingerprint))

    def open_segment(self, name: str) -> Segment:
        """Map and verify a segment."""
        return Segment(self.directory / f"{name}{SEGMENT_SUFFIX}")

    def load_index(self, segment: Segment) -> None:
        """Load the index of an opened segment, unless it must be rebuilt first."""
        if self.is_searchable(segment) and not segment.is_legacy:
            segment.load_index()

    def list_segments(self) -> set[str]:
        """Return the name of each segment that has a file, even an incomplete one."""
        return {path.name.partition(".")[0] for path in self.directory.iterdir()}

    def remove_segment(self, name: str) -> None:
        """Remove a segment's files. Snapshots that have it open can still read it."""
        for path in [p for p in self.directory.iterdir() if p.name.startswith(f"{name}.")]:
            if path.is_dir():  # Release 0.1.0 could keep a tantivy index beside a segment.
                shutil.rmtree(path)
            else:
                path.unlink(missing_ok=True)

    def build_segment(self, encoded: list[bytes], references: Array, is_compressed: bool) -> str:
        """Analyze MessagePack documents into a new segment, and return its name."""
        writer = RecordWriter(is_compressed)
        types: list[int] = []
        record_sizes: list[int] = []
        source_keys: list[int] = []
        alias_keys: list[int] = []
        disclosed_digests: list[int] = []
        parts, mentions, digests = [], [], compute_digests(encoded)
        for group in split_by_size(encoded, _ANALYSIS_BYTES):
            documents = [_decode_document(item) for item in group]
            included, batch, vocabulary, passages = self._analyze_group(documents)
            disclosed_digests += self._list_disclosed_digests(documents, batch, passages)
            record_sizes += _write_records(writer, group, batch, passages)
            passages.documents[:] += len(types)
            flags = np.zeros(len(documents), np.int64)
            flags[included[batch.has_withheld_parties]] = WITHHELD_PARTIES_FLAG
            for item, flag in zip(documents, flags.tolist(), strict=True):
                if item.outdated_source:  # Its digest groups it by source, and equals no import's.
                    digests[len(types)] = xxh3_64_intdigest(item.outdated_source.encode())
                flag |= OUTDATED_FLAG if item.outdated_source and not item.is_restricted else 0
                flag |= TOMBSTONE_FLAG if item.tombstone else 0
                flag |= RESTRICTED_FLAG * item.is_restricted | SAR_FLAG * (item.type == "sar")
                types.append(DOCUMENT_TYPES.index(item.type) | flag)
            source_keys += map(get_source_key, documents)
            alias_keys += map(get_alias_key, documents)
            parts.append((vocabulary, passages))
            mentions.append(batch.mentions)
        vocabulary, passages = _concatenate_passages(parts)
        rows = np.arange(len(passages.documents))
        columns = build_index(references, vocabulary, passages, rows)
        columns |= build_name_dictionary(mentions, columns)
        columns |= {
            "references": references,
            "digests": digests,
            "document_types": np.array(types),
            "source_keys": np.array(source_keys, np.uint32),
            "alias_keys": np.array(alias_keys, np.uint64),
            "disclosed_digests": np.array(disclosed_digests, np.uint32),
            "record_offsets": compute_offsets(record_sizes),
        }
        return self._write_columns(columns | writer.finish_columns())

    def compute_disclosed_digests(self, documents: Sequence[Document]) -> list[int]:
        _, batch, _, passages = self._analyze_group(documents)
        return list(self._list_disclosed_digests(documents, batch, passages))

    def _analyze_group(
        self, documents: Sequence[Document]
    ) -> tuple[Array, AnalyzedBatch, Array, Passages]:
        """The first result has the index in `documents` of each document of the batch."""
        days = [_list_days(item) if self._is_indexed(item) else [] for item in documents]
        included = np.repeat(np.arange(len(documents)), list(map(len, days)))
        batch = analyze_documents([documents[index] for index in included.tolist()], self.rules)
        day_array = np.fromiter(chain(*days), np.int64)
        return included, batch, *_convert_batch(batch, included, day_array)

    def _list_disclosed_digests(
        self, documents: Sequence[Document], batch: AnalyzedBatch, passages: Passages
    ) -> Iterator[int]:
        """Hash what a search can learn of each document, which excludes its type (P7)."""
        first_passages = np.searchsorted(passages.documents, np.arange(len(documents) + 1))
        sentences = passages.sentence_offsets[first_passages]
        columns = [
            (memoryview(batch.text), batch.sentence_text_offsets[sentences].tolist()),
            (batch.terms.data, batch.sentence_term_offsets[sentences].tolist()),
            (batch.sentence_flags.data, sentences.tolist()),
        ]
        days, sends_roles = passages.days.tolist(), "sar" in self.excluded_types
        for index, (first, stop) in enumerate(pairwise(first_passages.tolist())):
            if first == stop:
                yield NOTHING_DISCLOSED
                continue
            document = documents[index]
            attributes = (document.role, document.disposition) if sends_roles else ()
            hasher = xxh3_64(f"{days[first]}{attributes}{document.earlier_dates or ''}".encode())
            for content, offsets in columns:
                hasher.update(content[offsets[index] : offsets[index + 1]])
            yield max(hasher.intdigest() >> 32, NOTHING_DISCLOSED + 1)

    def _is_indexed(self, document: Document) -> bool:
        is_hidden = document.outdated_source or document.tombstone
        return document.type not in self.excluded_types and not is_hidden

    def merge_segments(self, sources: Snapshot, is_compressed: bool) -> str:
        """Copy the live documents of `sources` into a new segment, and return its name."""
        is_live = np.concatenate([view.is_live for view in sources.views])
        inputs = [view.segment.columns for view in sources.views]
        references = np.concatenate([c.references for c in inputs]).reshape(-1, 3)[is_live]
        record_sizes = np.concatenate([np.diff(c.record_offsets) for c in inputs])
        disclosed_digests = np.concatenate([v.segment.disclosed_digests for v in sources.views])
        vocabulary, passages = decode_passages(sources)
        rows = np.flatnonzero(is_live[passages.documents])
        passages.documents[:] = compute_offsets(is_live)[passages.documents]
        columns = build_index(references, vocabulary, passages, rows) | {
            "references": references,
            "digests": np.concatenate([c.digests for c in inputs])[is_live],
            "document_types": np.concatenate([c.document_types for c in inputs])[is_live],
            "source_keys": np.concatenate([v.segment.source_keys for v in sources.views])[is_live],
            "alias_keys": np.concatenate([v.segment.alias_keys for v in sources.views])[is_live],
            "disclosed_digests": disclosed_digests[is_live],
            "record_offsets": compute_offsets(record_sizes[is_live]),
        }
        del vocabulary, passages
        mentions = [Mentions(c.term_hashes, c.mention_offsets, c.mention_texts) for c in inputs]
        columns |= build_name_dictionary(mentions, columns)
        writer = RecordWriter(is_compressed)
        for view in sources.views:
            writer.copy_records(view.segment, view.is_live)
        return self._write_columns(columns | writer.finish_columns())

    def _write_columns(self, columns: Mapping[str, Array]) -> str:
        name = secrets.token_hex(8)
        try:
            write_segment(self.directory / f"{name}{SEGMENT_SUFFIX}", columns, self.fingerprint)
        except BaseException:
            self.remove_segment(name)
            raise
        return name


def _list_days(document: Document) -> list[int]:
    """Its passages are indexed once for each of them, so that a date filter finds any."""
    return [_get_day(document), *((each - _EPOCH).days for each in document.earlier_dates)]


def _get_day(document: Document) -> int:
    created_at = document.created_at or document.inferred_date
    if created_at is None:
        return MIN_DAY
    aware = created_at if created_at.tzinfo else created_at.replace(tzinfo=UTC)
    return int(aware.timestamp() // 86_400)


def _convert_batch(batch: AnalyzedBatch, included: Array, days: Array) -> tuple[Array, Passages]:
    """Return the vocabulary and passages of `batch`, with text offsets into `batch.text`."""
    offsets = _split_oversized_passages(batch)
    sources = np.searchsorted(batch.passage_sentence_offsets, offsets[:-1], "right") - 1
    passage_documents = included[batch.passage_documents[sources]]
    vocabulary, tokens = build_vocabulary(batch.terms)
    return vocabulary, Passages(
        documents=passage_documents,
        days=days[batch.passage_documents[sources]],
        text_offsets=batch.sentence_text_offsets[offsets[:-1]],
        sentence_offsets=offsets,
        sentence_sizes=np.diff(batch.sentence_text_offsets).astype(np.int32),
        sentence_negations=batch.sentence_negations,
        sentence_flags=batch.sentence_flags,
        token_offsets=batch.sentence_term_offsets,
        tokens=tokens,
    )


def _split_oversized_passages(batch: AnalyzedBatch) -> Array:
    """Return sentence offsets that halve passages until each fits the kernels' workspace."""
    offsets: Array = batch.passage_sentence_offsets
    while True:
        sentence_counts = np.diff(offsets)
        is_oversized = np.diff(batch.sentence_term_offsets[offsets]) > MAX_PASSAGE_TOKENS
        is_oversized |= sentence_counts > MAX_PASSAGE_SENTENCES
        if not is_oversized.any():
            return offsets
        offsets = np.union1d(offsets, (offsets[:-1] + sentence_counts // 2)[is_oversized])


def _write_records(
    writer: RecordWriter, encoded: list[bytes], batch: AnalyzedBatch, passages: Passages
) -> list[int]:
    """Write records, make `passages.text_offsets` relative to them, and return their sizes."""
    text, spellings = memoryview(batch.text), batch.spellings
    first_passages = np.searchsorted(passages.documents, np.arange(len(encoded) + 1))
    text_starts = np.append(passages.text_offsets, len(text))[first_passages]
    shifts = SIZE_BYTES + np.fromiter(map(len, encoded), np.int64) - text_starts[:-1]
    passages.text_offsets[:] += shifts[passages.documents]
    sizes = []
    bounds = np.searchsorted([each.offset for each in spellings], text_starts).tolist()
    for document, (start, stop), (first, last), shift in zip(
        encoded, pairwise(text_starts.tolist()), pairwise(bounds), shifts.tolist(), strict=True
    ):
        record = encode_record(document, text[start:stop], spellings[first:last], shift)
        writer.add_record(record)
        sizes.append(len(record))
    return sizes


def _concatenate_passages(parts: Sequence[tuple[Array, Passages]]) -> tuple[Array, Passages]:
    if len(parts) == 1:
        vocabulary, passages = parts[0]
        return vocabulary, passages._replace(token_offsets=passages.token_offsets.astype(np.int32))
    vocabularies, groups = zip(*parts, strict=True)
    vocabulary, term_map = build_vocabulary(np.concatenate(vocabularies))
    term_maps = np.split(term_map, np.cumsum([len(terms) for terms in vocabularies])[:-1])
    return vocabulary, Passages(
        documents=np.concatenate([group.documents for group in groups]),
        days=np.concatenate([group.days for group in groups]),
        text_offsets=np.concatenate([group.text_offsets for group in groups]),
        sentence_offsets=compute_offsets(
            np.concatenate([np.diff(group.sentence_offsets) for group in groups])
        ),
        sentence_sizes=np.concatenate([group.sentence_sizes for group in groups]),
        sentence_negations=np.concatenate([group.sentence_negations for group in groups]),
        sentence_flags=np.concatenate([group.sentence_flags for group in groups]),
        token_offsets=compute_offsets(
            np.concatenate([np.diff(group.token_offsets) for group in groups]), np.int32
        ),
        tokens=np.concatenate(
            [indexes.take(group.tokens) for indexes, group in zip(term_maps, groups, strict=True)]
        ),
    )
