"""The product's parser, indexes and enclave code in one process, for tests and fitting."""

import math
import tempfile
from collections.abc import Sequence
from itertools import groupby, product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.quality.cases import CitedDocument, Dataset, Observation
from benchmarks.reply_records import create_table
from fedanswer.common.errors import RefusalError, UsageError
from fedanswer.common.protocol.document import Document, DocumentType
from fedanswer.common.protocol.findings import Findings, decompress_details
from fedanswer.common.protocol.grades import Grade
from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import Query, validate_query
from fedanswer.common.protocol.replies import Records
from fedanswer.common.selection import Selection
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.member.answers.citations import read_citations
from fedanswer.member.index.reply_columns import PlanColumns, get_reply_dtype
from fedanswer.member.query import parse_question
from fedanswer.member.storage.collection import Collection
from fedanswer.member.vectors.model import HUB_DIGEST
from fedanswer.member.vectors.table import load_word_table

TOP_K = 3


class SearchedBatch(NamedTuple):
    """Queries, and all silos' replies to them."""

    queries: list[Query]
    plans: PlanColumns
    replies: Records
    has_word_vectors: bool = False

    def compose_findings(self) -> list[Findings]:
        table = create_table(self.plans, self.replies)
        return compose_findings(
            self.queries, self.plans, table, self.replies["outcomes"], self.has_word_vectors
        )


class SearchResults(NamedTuple):
    """All batches, and the document ID of each reference."""

    batches: list[SearchedBatch]
    document_ids: dict[bytes, str]


def read_question(question: str | Query, default_select: Selection = "all") -> Query:
    """Return the query that the SDK would send, or raise its refusal."""
    query = (
        parse_question(question, default_select=default_select)
        if isinstance(question, str)
        else question
    )
    validate_query(query)
    return query


def read_questions(dataset: Dataset) -> list[Query | str]:
    """Return each case's query, or the code with which it is refused."""
    results: list[Query | str] = []
    for case in dataset.cases:
        try:
            results.append(read_question(case.question, dataset.default_select))
        except (RefusalError, UsageError) as error:
            results.append(error.code)
    return results


def search_batches(collection: Collection, batches: Sequence[SearchedBatch], silo: int) -> None:
    """Fill the replies of `silo` in each of `batches`."""
    for has_word_vectors, group in groupby(batches, lambda batch: batch.has_word_vectors):
        collection.set_word_table(load_word_table(HUB_DIGEST if has_word_vectors else None))
        for queries, plans, replies, _ in group:
            replies[silo] = collection.search(plans, np.ones(len(queries), bool), math.inf)


def search_silos(
    silos: Sequence[Sequence[Document]],
    questions: Sequence[str | Query],
    has_word_vectors: bool | tuple[bool, ...] = False,
    batch_size: int = 16,
    population: int | None = None,
) -> SearchResults:
    """Index each of `silos` in turn, and search it for all `questions`.

    With several values of `has_word_vectors`, the result has all batches for each.
    """
    batches, document_ids = [], {}
    modes = has_word_vectors if isinstance(has_word_vectors, tuple) else (has_word_vectors,)
    for has_vectors, start in product(modes, range(0, len(questions), batch_size)):
        queries = list(map(read_question, questions[start : start + batch_size]))
        plans = PlanColumns(list(map(create_plan, queries)), TOP_K)
        replies = np.zeros(len(silos), get_reply_dtype(plans.shape))
        batches.append(SearchedBatch(queries, plans, replies, has_vectors))
    for index, documents in enumerate(silos):
        has_sars = any(document.type == "sar" for document in documents)
        excluded_types: frozenset[DocumentType] = frozenset([] if has_sars else ["sar"])
        with (
            tempfile.TemporaryDirectory() as directory,
            Collection(
                Path(directory), index.to_bytes(32), excluded_types=excluded_types
            ) as collection,
        ):
            collection.set_population(population or max(sum(map(len, silos)), 1))
            collection.add_documents(documents)
            search_batches(collection, batches, index)
            document_ids |= {collection.get_reference(item.id): item.id for item in documents}
    return SearchResults(batches, document_ids)


def observe_answers(results: SearchResults) -> list[Observation]:
    """Return what a client sees for each query."""
    observations = []
    for batch in results.batches:
        for query, findings in zip(batch.queries, batch.compose_findings(), strict=True):
            bits = np.unpackbits(np.frombuffer(findings.grades, np.uint8), bitorder="little")
            grades = bits.reshape(-1, 2)[: len(batch.replies)] @ [1, 2]
            matching_silos, listed_silos = (
                frozenset(np.flatnonzero(grades >= grade).tolist())
                for grade in (Grade.MATCH, Grade.POSSIBLE)
            )
            details = decompress_details(findings)
            excerpts = dict(enumerate(details.excerpts))  # Only its first citation quotes a text.
            cited = read_citations(findings, details, format_version=6)
            document_ids = [results.document_ids[bytes.fromhex(each)] for each in cited.references]
            texts = [excerpts.pop(index, None) for index in cited.excerpts]
            citations = list(map(CitedDocument, cited.silos, document_ids, texts))
            observations.append(Observation(matching_silos, listed_silos, citations, query))
    return observations


def evaluate_in_process(dataset: Dataset, *, has_word_vectors: bool) -> list[Observation]:
    """Return the observation of each case of `dataset`."""
    items = read_questions(dataset)
    queries = [item for item in items if isinstance(item, Query)]
    results = search_silos(dataset.silos, queries, has_word_vectors, population=dataset.population)
    observations = iter(observe_answers(results))
    return [
        next(observations) if isinstance(item, Query) else Observation(refusal_code=item)
        for item in items
    ]
