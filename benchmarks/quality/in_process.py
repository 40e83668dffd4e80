"""The product's planner, indexes and answerer in one process, for tuning."""

import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np

from benchmarks.quality.cases import CitedDocument, Dataset, Observation
from fedanswer.common.protocol.document import Document, DocumentType
from fedanswer.common.protocol.findings import expand_findings
from fedanswer.common.protocol.search import BatchShape, Records, get_reply_dtype, pack_plans
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.member.index.collection import Collection
from fedanswer.member.text.planning import PlannedQuestion, plan_question

TOP_K = 3
SEARCH_TIMEOUT_S = 600


class SearchedBatch(NamedTuple):
    """Planned questions and all silos' replies to them."""

    questions: list[PlannedQuestion]
    shape: BatchShape
    plans: Records
    replies: Records


class SearchResults(NamedTuple):
    """All batches, and the document ID of each hexadecimal reference."""

    batches: list[SearchedBatch]
    document_ids: dict[str, str]


def search_silos(
    silos: Sequence[Sequence[Document]],
    texts: Sequence[str],
    embedding_model: str | None = None,
    batch_size: int = 16,
    top_k: int = TOP_K,
) -> SearchResults:
    """Index each of `silos` in turn, and search it for every question of `texts`."""
    batches, document_ids = [], {}
    for start in range(0, len(texts), batch_size):
        questions = [plan_question(text) for text in texts[start : start + batch_size]]
        shape, plans = pack_plans([question.plan for question in questions], top_k)
        replies = np.zeros(len(silos), get_reply_dtype(shape))
        batches.append(SearchedBatch(questions, shape, plans, replies))
    disclosures = dict.fromkeys(get_args(DocumentType), "excerpt")
    for index, documents in enumerate(silos):
        with (
            tempfile.TemporaryDirectory() as directory,
            Collection(
                Path(directory), index.to_bytes(32), disclosures, embedding_model=embedding_model
            ) as collection,
        ):
            collection.add_documents(documents)
            for questions, shape, plans, replies in batches:
                replies[index] = collection.search(
                    shape,
                    plans,
                    np.ones(shape.query_count, bool),
                    time.monotonic() + SEARCH_TIMEOUT_S,
                    [question.plan.keywords for question in questions],
                )
            document_ids |= {collection.get_reference(item.id).hex(): item.id for item in documents}
    return SearchResults(batches, document_ids)


def observe_answers(results: SearchResults, silo_names: list[str]) -> list[Observation]:
    """Return what a client of the first silo sees for each question."""
    silo_indexes = {name: index for index, name in enumerate(silo_names)}
    observations = []
    for batch in results.batches:
        askers = [0] * batch.shape.query_count
        for findings in compose_findings(*batch, batch.replies["outcomes"], silo_names, askers):
            _, matches, citations = expand_findings(findings, silo_names, silo_names)
            cited_documents = [
                CitedDocument(
                    silo_indexes[item.silo], results.document_ids[item.reference], item.excerpt
                )
                for item in citations
            ]
            matching_silos = frozenset(silo_indexes[match.silo] for match in matches)
            observations.append(Observation(matching_silos, cited_documents))
    return observations


def evaluate_in_process(dataset: Dataset, embedding_model: str | None) -> list[Observation]:
    """Return the observation of each case of `dataset`."""
    texts = [case.question for case in dataset.cases]
    return observe_answers(search_silos(dataset.silos, texts, embedding_model), dataset.silo_names)
