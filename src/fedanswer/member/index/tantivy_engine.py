"""The comparison engine: one tantivy index beside each segment."""

import math
import shutil
import time
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import tantivy
from tantivy import Occur, Query

from fedanswer.common.protocol.search import IDF_EXPONENT_STEPS, MIN_DAY, NO_IDENTIFIER
from fedanswer.member.index.arrays import get_workspace
from fedanswer.member.index.engine import Search
from fedanswer.member.index.indexing import decode_passages
from fedanswer.member.index.kernels.collector import collect_candidates
from fedanswer.member.index.kernels.layout import ABSENT, MAX_SCORE
from fedanswer.member.index.kernels.query import claim_query
from fedanswer.member.index.segment import Segment
from fedanswer.member.index.snapshot import SegmentView, Snapshot

_WRITER_HEAP_BYTES = 512 << 20
_SENTENCE_SEPARATOR = " . "  # A token that no phrase holds.


def _build_schema() -> tantivy.Schema:
    builder = tantivy.SchemaBuilder()
    builder.add_text_field("terms", tokenizer_name="whitespace")
    builder.add_integer_field("passage", fast=True)
    builder.add_integer_field("day", fast=True, indexed=True)
    return builder.build()


_SCHEMA = _build_schema()


class TantivyIndex:
    """The tantivy index of one segment, built from its forward index if it is not on the disk."""

    def __init__(self, segment: Segment) -> None:
        self._directory = segment.path.with_suffix(".tantivy")
        try:
            self._open_searcher(segment)
        except (ValueError, OSError):
            self._write_index(segment)
            self._open_searcher(segment)

    def _open_searcher(self, segment: Segment) -> None:
        index = tantivy.Index.open(str(self._directory))
        index.config_reader("Manual")
        self.searcher = index.searcher()
        if self.searcher.num_docs != segment.passage_count:
            raise ValueError(f"{self._directory} is incomplete")

    def _write_index(self, segment: Segment) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)
        self._directory.mkdir(0o700)
        writer = tantivy.Index(_SCHEMA, str(self._directory)).writer(_WRITER_HEAP_BYTES, 1)
        vocabulary, passages = decode_passages(Snapshot([SegmentView(segment)]))
        words = np.array([f"{term:x}" for term in vocabulary.tolist()], object)
        for index, (first, last) in enumerate(pairwise(passages.sentence_offsets.tolist())):
            offsets = passages.token_offsets[first : last + 1]
            tokens = words.take(passages.tokens[offsets[0] : offsets[-1]]).tolist()
            sentences = [
                " ".join(tokens[a:b]) for a, b in pairwise((offsets - offsets[0]).tolist())
            ]
            document = tantivy.Document()
            document.add_text("terms", _SENTENCE_SEPARATOR.join(sentences))
            document.add_integer("passage", index)
            document.add_integer("day", int(passages.days[index]))
            writer.add_document(document)
        writer.commit()
        writer.wait_merging_threads()


def search_with_tantivy(search: Search) -> None:
    """Take each segment's best passages, for each identifier if any, as the candidates."""
    snapshot, top_k = search.snapshot, search.layout.reply_dtype["kinds"].shape[1]
    while (query_index := claim_query(search.batch)) != ABSENT:
        hits = []
        for segment_index, view in enumerate(snapshot.views):
            for query in _build_queries(search, query_index, view.segment.tantivy_index.searcher):
                if time.monotonic() >= search.deadline:
                    return
                hits += [(segment_index, *hit) for hit in _find_passages(view, query, top_k)]
        candidates = np.array(hits, np.float64).reshape(-1, 3)
        candidates[:, 2] = 1 + candidates[:, 2] / candidates[:, 2].max(initial=1e-9) * (
            MAX_SCORE - 1
        )
        rows = candidates.astype(np.int64)
        collect_candidates(search.batch, snapshot.table, query_index, rows, get_workspace())


def _compute_idf(passage_frequency: int, passage_count: int) -> float:
    return math.log((passage_count + 1) / (passage_frequency + 0.5))


def _build_queries(search: Search, query_index: int, searcher: tantivy.Searcher) -> Iterator[Query]:
    (plans, _, reply), clauses = search.get_parts(), []
    identifiers: dict[int, list[list[str]]] = {}
    start, stop = plans["term_offsets"][query_index : query_index + 2].tolist()
    ranking_terms = plans["terms"][start:stop][
        plans["term_identifiers"][start:stop] == NO_IDENTIFIER
    ]
    exponent = 1 + bisect_left(IDF_EXPONENT_STEPS, np.count_nonzero(ranking_terms))
    for column, term in enumerate(plans["terms"][start:stop].tolist(), start):
        if term == 0:
            break
        word, identifier = f"{term:x}", plans["term_identifiers"][column]
        if identifier != NO_IDENTIFIER:
            phrases = identifiers.setdefault(identifier, [])
            if plans["term_positions"][column] == 0 or not phrases:
                phrases.append([])
            phrases[-1].append(word)
        elif local_frequency := searcher.doc_freq("terms", word):
            # The boost replaces the segment's IDF by a power of the collection's.
            idf = _compute_idf(reply["passage_frequencies"][column], search.snapshot.passage_count)
            boost = idf**exponent / _compute_idf(local_frequency, searcher.num_docs)
            query = Query.term_query(_SCHEMA, "terms", word, "freq")
            clauses.append((Occur.Should, Query.boost_query(query, boost)))
    ranking = Query.boolean_query(clauses)
    filters = []
    if plans["filters"][query_index]:
        days = (
            max(int(plans["first_days"][query_index]), MIN_DAY + 1),
            int(plans["last_days"][query_index]),
        )
        filters.append(Query.range_query(_SCHEMA, "day", tantivy.FieldType.Integer, *days))
    if not identifiers:
        yield _add_filters(Occur.Must, ranking, filters) if filters else ranking
    for phrases in identifiers.values():
        holders = Query.boolean_query([(Occur.Should, _build_phrase(words)) for words in phrases])
        yield _add_filters(Occur.Should, ranking, [holders, *filters])


def _build_phrase(words: list[str]) -> Query:
    if len(words) == 1:
        return Query.term_query(_SCHEMA, "terms", words[0], "basic")
    return Query.phrase_query(_SCHEMA, "terms", list(words))


def _add_filters(occur: Occur, ranking: Query, filters: list[Query]) -> Query:
    clauses = [(Occur.Must, Query.const_score_query(query, 0.0)) for query in filters]
    return Query.boolean_query([(occur, ranking), *clauses])


def _find_passages(view: SegmentView, query: Query, top_k: int) -> list[tuple[int, float]]:
    """Return the best passage and its score for each of the `top_k` best live documents."""
    searcher, limit = view.segment.tantivy_index.searcher, top_k
    while True:
        hits = searcher.search(query, limit, count=False).hits
        passages = searcher.fast_field_values("passage", [address for _, address in hits])
        best: dict[int, tuple[int, float]] = {}
        for passage, (score, _) in zip(passages, hits, strict=True):
            document = view.segment.columns.passage_documents[passage]
            if view.is_live[document]:
                best.setdefault(document, (passage, score))
        if len(best) >= top_k or len(hits) < limit:
            return list(best.values())[:top_k]
        limit *= 8
