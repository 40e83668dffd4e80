"""Run fedanswer under the harness that measures OpenSearch, Sphinx and the other peers.

    python -m benchmarks.peers HARNESS_DIRECTORY DATA_DIRECTORY fedanswer 120 --concurrency 128 256

Everything after HARNESS_DIRECTORY goes to that directory's `run_benchmark.py`, which supplies the
corpus, the queries, the phases and the accounting. Only the validity check is replaced. The peers
return the top 10 whole documents for an OR of the terms, whereas an answer quotes excerpts of the
documents that match well enough. Every silo still searches and releases its top passages, so a
phase is valid if each excerpt holds a term, and the run fails unless the silos charged for them.
"""

import argparse
import asyncio
import os
import sys
import tempfile
from contextlib import AsyncExitStack
from importlib import import_module
from pathlib import Path
from typing import Any

import psutil

from benchmarks.generated_cluster import report_progress, start_cluster
from fedanswer import AsyncClient, SiloAdmin
from fedanswer.protocol.document import Document
from fedanswer.workload.corpus import write_documents
from fedanswer.workload.questions import INVESTIGATOR_COUNT
from fedanswer.workload.report import format_figures

MIN_PASSAGES_PER_QUERY = 2.9  # Of 3: a few queries have fewer than three hits in a silo.


def classify_result(terms: list[str], result: Any) -> str:
    if not all(any(term in text for term in terms) for text in result.texts):
        return "invalid"
    return "partial" if result.is_partial else "complete"


def convert_corpus(data_directory: Path, silo_count: int, output_directory: Path) -> None:
    for index in range(silo_count):
        with import_module("workload").get_corpus_path(data_directory, index).open() as rows:
            documents = (Document(*row.rstrip("\n").split("\t")) for row in rows)
            write_documents(output_directory / f"silo-{index:03d}.jsonl", documents)


def create_peer_type(settings: dict[str, object]) -> type:
    harness = import_module("harness")

    class FedanswerPeer(harness.Peer):
        """All processes but the silos count as the harness's `coordinator` role."""

        async def start(self) -> None:
            self.stack = AsyncExitStack()
            self.answer_count = self.excerpt_count = self.query_count = 0
            corpus_directory = Path(self.stack.enter_context(tempfile.TemporaryDirectory()))
            convert_corpus(self.work_directory, self.silo_count, corpus_directory)
            context = start_cluster(corpus_directory, **settings)
            self.cluster = await asyncio.to_thread(self.stack.enter_context, context)
            for node in (await asyncio.to_thread(self.cluster.get_status)).nodes:
                role = "silo" if node.role == "silo" else "coordinator"
                self.processes[role] += map(psutil.Process, node.pids)
            client = AsyncClient.from_profile(self.cluster.get_profile_path("silo-000"))
            self.client = await self.stack.enter_async_context(client)

        async def send_query(self, terms: list[str], silo_timeout_s: float | None) -> Any:
            self.query_count += 1
            answer = await self.client.ask(
                " ".join(terms),
                investigator=f"investigator-{self.query_count % INVESTIGATOR_COUNT}",
                wait_for_all=silo_timeout_s is None,
            )
            excerpts = [citation.excerpt for citation in answer.citations if citation.excerpt]
            self.answer_count += 1
            self.excerpt_count += len(excerpts)
            return harness.QueryResult(excerpts, bool(answer.missed_deadline))

        async def stop(self) -> None:
            async with self.stack, self.session:
                if self.answer_count:
                    self.check_releases()

        def check_releases(self) -> None:
            config_path = self.cluster.get_silo_config_path(self.cluster.silo_names[-1])
            passage_count = sum(SiloAdmin.from_config(config_path).get_usage().values())
            figures = {
                "cpu_count": len(os.sched_getaffinity(0)),
                "passages_per_silo_per_answer": round(passage_count / self.answer_count, 2),
                "excerpts_per_answer": round(self.excerpt_count / self.answer_count, 2),
            }
            report_progress(format_figures(figures))
            if passage_count < MIN_PASSAGES_PER_QUERY * self.answer_count:
                raise RuntimeError(f"A silo released fewer than {MIN_PASSAGES_PER_QUERY=}")

    return FedanswerPeer


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("harness_directory")
    parser.add_argument("--aggregator-count", type=int, default=1, help="per replica")
    parser.add_argument("--engine", help="retrieval engine, instead of the silos' default")
    options, sys.argv[1:] = parser.parse_known_args()
    settings = vars(options)
    sys.dont_write_bytecode = True  # The harness's directory stays unchanged.
    sys.path.append(settings.pop("harness_directory"))
    runner = import_module("run_benchmark")
    runner.PEER_TYPES = {"fedanswer": create_peer_type(settings)}
    import_module("harness").classify_result = classify_result
    runner.main()


if __name__ == "__main__":
    main()
