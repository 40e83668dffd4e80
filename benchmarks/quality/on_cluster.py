"""Evaluation through the public interface of a real local cluster with default settings."""

import asyncio
import tempfile
from pathlib import Path

from benchmarks.generated_cluster import report_progress, start_cluster
from benchmarks.quality.cases import CitedDocument, Dataset, Observation
from fedanswer import AsyncClient, AsyncSiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.common.errors import FedanswerError, RefusalError, UsageError
from fedanswer.common.protocol.answer import Answer
from fedanswer.workload.corpus import write_documents

QUESTIONS_PER_INVESTIGATOR = 20  # Within the daily limits on passages and lookups.


def evaluate_on_cluster(dataset: Dataset, *, has_word_vectors: bool) -> list[Observation]:
    """Start one process per silo of `dataset`, and return the observation of each case."""
    settings = {"population": dataset.population, "word_vectors": has_word_vectors}
    with tempfile.TemporaryDirectory() as directory:
        for name, documents in zip(dataset.silo_names, dataset.silos, strict=True):
            write_documents(Path(directory, f"{name}.jsonl"), documents)
        with start_cluster(Path(directory), **settings) as cluster:
            return asyncio.run(_observe_answers(cluster, dataset))


async def _observe_answers(cluster: LocalCluster, dataset: Dataset) -> list[Observation]:
    names = dataset.silo_names
    results: list[Answer | FedanswerError] = []
    async with AsyncClient.from_profile(cluster.get_profile_path(names[0])) as client:
        client.default_select = dataset.default_select
        for index, case in enumerate(dataset.cases):
            investigator = f"evaluator-{index // QUESTIONS_PER_INVESTIGATOR}"
            try:
                results.append(
                    await client.ask(case.question, investigator=investigator, wait_for_all=True)
                )
            except (RefusalError, UsageError) as error:
                results.append(error)
    answers = [result for result in results if isinstance(result, Answer)]
    incomplete_count = sum(bool(answer.missed_deadline) for answer in answers)
    report_progress(f"answer_count={len(answers)} incomplete_answer_count={incomplete_count}")
    document_ids = {name: await _resolve_references(cluster, name, answers) for name in names}

    def observe_answer(answer: Answer) -> Observation:
        return Observation(
            frozenset(names.index(match.silo) for match in answer.matches if not match.is_partial),
            frozenset(names.index(match.silo) for match in answer.matches),
            [
                CitedDocument(
                    names.index(item.silo), document_ids[item.silo][item.reference], item.excerpt
                )
                for item in answer.citations
            ],
            answer.query,
        )

    return [
        observe_answer(item) if isinstance(item, Answer) else Observation(refusal_code=item.code)
        for item in results
    ]


async def _resolve_references(
    cluster: LocalCluster, silo: str, answers: list[Answer]
) -> dict[str, str]:
    references = list(
        {item.reference for answer in answers for item in answer.citations if item.silo == silo}
    )
    if not references:
        return {}
    async with AsyncSiloAdmin.from_config(cluster.get_silo_config_path(silo)) as admin:
        return dict(zip(references, await admin.resolve_references(references), strict=True))
