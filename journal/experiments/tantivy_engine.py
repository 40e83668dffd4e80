"""Ranks patterns with tantivy, on the terms of a collection, and compares it with the kernels.

Needs `pip install tantivy`, and a collection from `python -m benchmarks.retrieval.large import`:

    python -m journal.experiments.tantivy_engine DIRECTORY
"""

import math
import sys
import time
from bisect import bisect_left
from itertools import pairwise
from pathlib import Path

import numpy as np
import tantivy
from tantivy import Occur, Query

from benchmarks.retrieval.common import (
    generate_queries,
    open_collection,
    pack_batches,
    print_result,
)
from fedanswer.member.index.indexing import decode_passages
from fedanswer.member.index.kernels.query import IDF_EXPONENT_STEPS
from fedanswer.member.text.terms import hash_word

TOP_K = 3


class TantivyEngine:
    """One in-memory tantivy index of all passages of a snapshot."""

    def __init__(self, snapshot):
        builder = tantivy.SchemaBuilder()
        builder.add_text_field("terms", tokenizer_name="whitespace", index_option="freq")
        builder.add_integer_field("document", fast=True)
        self._schema = builder.build()
        index = tantivy.Index(self._schema)
        writer = index.writer(1 << 30, 1)
        vocabulary, passages = decode_passages(snapshot)
        words = np.array([f"{term:x}" for term in vocabulary.tolist()], object)
        bounds = pairwise(passages.token_offsets[passages.sentence_offsets].tolist())
        for number, (start, stop) in zip(passages.documents.tolist(), bounds, strict=True):
            document = tantivy.Document()
            document.add_text("terms", " ".join(words[passages.tokens[start:stop]]))
            document.add_integer("document", number)
            writer.add_document(document)
        writer.commit()
        writer.wait_merging_threads()
        index.reload()
        self._searcher = index.searcher()
        references = [view.segment.columns.references for view in snapshot.views]
        self._references = np.concatenate(references).reshape(-1, 3)

    def find_references(self, words):
        """Boosts raise tantivy's IDF to the power that the kernels use."""
        searcher, clauses = self._searcher, []
        for term in (f"{hash_word(word):x}" for word in words):
            idf = math.log((searcher.num_docs + 1) / (searcher.doc_freq("terms", term) + 0.5))
            boost = idf ** bisect_left(IDF_EXPONENT_STEPS, len(words))
            query = Query.term_query(self._schema, "terms", term, "freq")
            clauses.append((Occur.Should, Query.boost_query(query, boost)))
        hits = searcher.search(Query.boolean_query(clauses), TOP_K, count=False).hits
        documents = searcher.fast_field_values("document", [address for _, address in hits])
        return {self._references[document].tobytes() for document in documents}


def main():
    with open_collection(Path(sys.argv[1])) as collection:
        engine = TantivyEngine(collection._store.snapshot)
        for kind in ("pattern", "topic"):
            rows = []
            for batch in pack_batches(generate_queries(200, 0, {kind: 1}), 1, TOP_K):
                start = time.process_time()
                references = engine.find_references(batch.plans.plans[0].terms)
                middle = time.process_time()
                reply = collection.search(*batch[1:], math.inf)
                shared = references & {row.tobytes() for row in reply["references"][0]}
                agreement = len(shared) / len(references) if references else 1
                rows.append(
                    (1000 * (middle - start), 1000 * (time.process_time() - middle), agreement)
                )
            tantivy_ms, kernel_ms, agreement = np.mean(rows, axis=0)
            print_result(kind=kind, tantivy_ms=tantivy_ms, kernel_ms=kernel_ms, agreement=agreement)


if __name__ == "__main__":
    main()
