"""A central BM25 index and a clustering by topic, which share no code with the product."""

import re
from collections import Counter
from collections.abc import Sequence

import numpy as np
import Stemmer

from fedanswer.common.protocol.document import Document

TOPIC_DIMENSION_COUNT = 100
_WORD = re.compile(
    r"""\b(?!(?:a|about|after|all|also|among|an|and|any|are|as|at|be|been|before|between|both|but|by
    |can|cannot|could|do|during|each|for|from|had|has|have|however|if|in|into|is|it|its|less|may
    |more|most|no|not|of|on|only|or|other|our|over|such|than|that|the|their|then|there|these|they
    |this|those|through|to|under|upon|via|was|we|were|when|which|while|who|will|with|within
    |without)\b)\w+""",
    re.VERBOSE,
)


def count_stems(texts: Sequence[str]) -> list[Counter[str]]:
    """Return the number of occurrences of each stem in each of `texts`, without stop words."""
    stemmer = Stemmer.Stemmer("english")
    return [Counter(stemmer.stemWords(_WORD.findall(text.lower()))) for text in texts]


def build_count_matrix(counters: Sequence[Counter[str]], stems: Sequence[str]) -> np.ndarray:
    """Return the [text, stem] counts of `stems`."""
    columns = {stem: column for column, stem in enumerate(stems)}
    matrix = np.zeros((len(counters), len(stems)), np.float32)
    for row, counter in zip(matrix, counters, strict=True):
        for stem in counter.keys() & columns.keys():
            row[columns[stem]] = counter[stem]
    return matrix


def rank_centrally(documents: Sequence[Document], questions: Sequence[str]) -> list[list[str]]:
    """Return the IDs of the top 10 `documents` of each question, by BM25 with k1=1.2 and b=0.75."""
    counters = count_stems([f"{document.title or ''} {document.text}" for document in documents])
    question_counters = count_stems(questions)
    stems = sorted(set().union(*question_counters))
    counts = build_count_matrix(counters, stems)
    lengths = np.array([[counter.total()] for counter in counters])
    frequencies = np.count_nonzero(counts, axis=0)
    weights = np.log1p((len(documents) - frequencies + 0.5) / (frequencies + 0.5))
    impacts = weights * counts / (counts + 1.2 * (0.25 + 0.75 * lengths / lengths.mean()))
    scores = build_count_matrix(question_counters, stems) @ impacts.T
    return [[documents[index].id for index in np.argsort(-row)[:10]] for row in scores]


def cluster_by_topic(texts: Sequence[str], cluster_count: int, seed: int = 0) -> list[int]:
    """Return the cluster index of each of `texts`, by k-means++ on latent semantic vectors."""
    generator = np.random.default_rng(seed)
    vectors = _embed_texts(texts, generator)
    centroids, distances = np.zeros((cluster_count, vectors.shape[1])), np.full(len(texts), 4.0)
    for centroid in centroids:
        centroid[:] = generator.choice(vectors, p=distances / distances.sum())
        distances = np.minimum(distances, ((vectors - centroid) ** 2).sum(axis=1))
    for _ in range(50):
        labels = ((centroids**2).sum(axis=1) - 2 * vectors @ centroids.T).argmin(axis=1)
        for label in np.unique(labels):
            centroids[label] = vectors[labels == label].mean(axis=0)
    return labels.tolist()


def _embed_texts(texts: Sequence[str], generator: np.random.Generator) -> np.ndarray:
    """Return unit vectors: TF-IDF projected on its leading subspace, found by power iteration."""
    counters = count_stems(texts)
    frequencies = Counter(stem for counter in counters for stem in counter)
    counts = build_count_matrix(counters, [stem for stem in frequencies if frequencies[stem] >= 3])
    matrix = np.log1p(counts)
    matrix *= 1 + np.log(len(texts) / np.count_nonzero(counts, axis=0))
    matrix /= np.linalg.norm(matrix, axis=1, keepdims=True)
    basis = generator.standard_normal((matrix.shape[1], TOPIC_DIMENSION_COUNT), np.float32)
    for _ in range(6):
        basis = np.linalg.qr(matrix.T @ (matrix @ basis)).Q
    vectors = matrix @ basis
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
