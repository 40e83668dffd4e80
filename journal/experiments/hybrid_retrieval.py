"""Counts the relevant SciFact abstracts that silos release with and without hybrid retrieval.

A hybrid silo orders its 12 best lexical passages and its nearest ones by embedding:

    python -m journal.experiments.hybrid_retrieval DATA_DIRECTORY minishlab/potion-retrieval-32M
"""

import math
import sys
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
from model2vec import StaticModel

from benchmarks.quality.public import build_scifact_dataset
from benchmarks.retrieval.common import Query, open_collection, pack_batches, print_result
from fedanswer.common.protocol.plans import create_plan
from fedanswer.member.query import parse_question

TOP_K = 3
CANDIDATE_COUNT = 12
RANK_PENALTY = 0.02  # Of cosine, for each position in the lexical ranking.
SEMANTIC_RANK = 7  # A nearest document counts as this position at worst.


def fuse_rankings(lexical, cosines):
    """The best lexical document stays first."""
    ranks = {document: rank for rank, document in enumerate(lexical)}
    for document in np.argsort(-cosines)[:TOP_K].tolist():
        ranks[document] = min(ranks.get(document, SEMANTIC_RANK), SEMANTIC_RANK)
    ranking = sorted(ranks, key=lambda document: RANK_PENALTY * ranks[document] - cosines[document])
    return list(dict.fromkeys([*lexical[:1], *ranking]))


def rank_lexically(documents, batches):
    """Yield each query's candidates, as indexes into `documents`."""
    with tempfile.TemporaryDirectory() as directory, open_collection(Path(directory)) as collection:
        collection.add_documents(documents)
        indexes = {collection.get_reference(item.id): index for index, item in enumerate(documents)}
        for batch in batches:
            reply = collection.search(*batch[1:], math.inf)
            for references, kinds in zip(reply["references"], reply["kinds"], strict=True):
                yield [indexes[reference.tobytes()] for reference in references[kinds != 0]]


def main():
    model = StaticModel.from_pretrained(sys.argv[2], normalize=True)
    for is_topical in (False, True):
        dataset = build_scifact_dataset(Path(sys.argv[1]), "tuning", 120, is_topical=is_topical)
        questions, counts = [case.question for case in dataset.cases], Counter()
        queries = [
            Query(create_plan(parse_question(question, select="all"))) for question in questions
        ]
        batches, vectors = pack_batches(queries, 64, CANDIDATE_COUNT), model.encode(questions)
        for documents in filter(None, dataset.silos):
            all_cosines = vectors @ model.encode([item.text for item in documents]).T
            rankings = rank_lexically(documents, batches)
            for case, lexical, cosines in zip(dataset.cases, rankings, all_cosines, strict=True):
                for name, ranking in (
                    ("lexical", lexical),
                    ("hybrid", fuse_rankings(lexical, cosines)),
                ):
                    counts[name] += sum(
                        documents[i].id in case.relevant_ids for i in ranking[:TOP_K]
                    )
        total = sum(len(case.relevant_ids) for case in dataset.cases)
        print_result(
            is_topical=is_topical, **{name: count / total for name, count in counts.items()}
        )


if __name__ == "__main__":
    main()
