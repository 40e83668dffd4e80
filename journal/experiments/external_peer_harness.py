"""Run fedanswer under the harness that measures OpenSearch, Sphinx and the other peers.

    python -m journal.experiments.external_peer_harness HARNESS_DIRECTORY DATA fedanswer 120

Everything after HARNESS_DIRECTORY goes to that directory's `run_benchmark.py`, which supplies the
corpus, the queries, the phases and the accounting. Its check of each reply is unchanged: an answer
counts only if it quotes ten whole documents that each hold a term. The last line compares a sample
of answers with exhaustive BM25 over all silos, and shows what one silo charged.

An excerpt is one passage, and a document of 100 words has two, so that check rejects the answers
unless the harness's `WORDS_PER_DOCUMENT` is at most 71, for every peer.
"""

import argparse
import asyncio
import os
import sys
import tempfile
from collections import deque
from collections.abc import Sequence
from contextlib import AsyncExitStack
from importlib import import_module
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from benchmarks.generated_cluster import report_progress, start_cluster
from benchmarks.peers.corpus import compute_recall
from fedanswer import AsyncClient, Query, SiloAdmin
from fedanswer.common.protocol.document import Document
from fedanswer.workload.corpus import write_documents
from fedanswer.workload.questions import INVESTIGATOR_COUNT
from fedanswer.workload.report import format_figures

MIN_PASSAGES_PER_QUERY = 2.9  # Of 3: a few queries have fewer than three hits in a silo.
SAMPLE_SIZE = 30
# The harness's words, such as `w00123`, would be read as identifiers. These letters form no suffix.
ENCODE_DIGITS = str.maketrans("0123456789", "bcfhjkmpqv")
DECODE_DIGITS = {letter: digit for digit, letter in ENCODE_DIGITS.items()}


def parse_words(texts: Sequence[str]) -> np.ndarray:
    """Return the ranks of the words `wNNNNN`, one row for each of the equally long `texts`."""
    characters = np.frombuffer(" ".join([*texts, ""]).encode(), np.uint8).reshape(len(texts), -1, 7)
    return (characters[..., 1:6] - ord("0")) @ np.array([10_000, 1000, 100, 10, 1], np.uint16)


def read_rows(data_directory: Path, silo_index: int) -> list[list[str]]:
    path = import_module("workload").get_corpus_path(data_directory, silo_index)
    return [row.split("\t") for row in path.read_text().splitlines()]


def convert_corpus(data_directory: Path, silo_count: int, output_directory: Path) -> None:
    for index in range(silo_count):
        rows = read_rows(data_directory, index)
        documents = (Document(name, text.translate(ENCODE_DIGITS)) for name, text in rows)
        write_documents(output_directory / f"silo-{index:03d}.jsonl", documents)


def create_peer_type(settings: dict[str, object]) -> type:
    harness = import_module("harness")

    class FedanswerPeer(harness.Peer):
        """All processes but the silos count as the harness's `coordinator` role."""

        async def start(self) -> None:
            self.stack = AsyncExitStack()
            self.answer_count = self.excerpt_count = self.query_count = 0
            self.sample: deque[tuple[list[str], list[str]]] = deque(maxlen=SAMPLE_SIZE)
            corpus_directory = Path(self.stack.enter_context(tempfile.TemporaryDirectory()))
            convert_corpus(self.work_directory, self.silo_count, corpus_directory)
            context = start_cluster(corpus_directory, **settings)
            self.cluster = await asyncio.to_thread(self.stack.enter_context, context)
            for node in (await asyncio.to_thread(self.cluster.get_status)).nodes:
                role = "silo" if node.role == "silo" else "coordinator"
                self.processes[role] += map(psutil.Process, node.pids)
            client = AsyncClient.from_profile(self.cluster.get_profile_path("silo-000"))
            self.client = await self.stack.enter_async_context(client)

        def list_processes(self, role: str) -> list[psutil.Process]:
            """The harness would list only its own descendants, which forked silos are not."""
            return self.processes[role]

        def read_private_memory_gb(self) -> float:
            usages = [each.memory_info() for row in self.processes.values() for each in row]
            return sum(usage.rss - usage.shared for usage in usages) / 1e9

        async def send_query(self, terms: list[str], silo_timeout_s: float | None) -> Any:
            self.query_count += 1
            answer = await self.client.ask(
                Query(pattern=" ".join(terms).translate(ENCODE_DIGITS)),
                investigator=f"investigator-{self.query_count % INVESTIGATOR_COUNT}",
                wait_for_all=silo_timeout_s is None,
            )
            quoted = filter(None, (citation.excerpt for citation in answer.citations))
            excerpts = [excerpt.translate(DECODE_DIGITS) for excerpt in quoted]
            self.answer_count += 1
            self.excerpt_count += len(excerpts)
            self.sample.append((terms, excerpts))
            return harness.QueryResult(excerpts, bool(answer.missed_deadline))

        async def stop(self) -> None:
            async with self.stack, self.session:
                if self.answer_count:
                    self.check_releases()

        def check_releases(self) -> None:
            config_path = self.cluster.get_silo_config_path(self.cluster.silo_names[-1])
            passage_count = sum(SiloAdmin.from_config(config_path).get_usage().values())
            silos = (read_rows(self.work_directory, index) for index in range(self.silo_count))
            corpus = np.concatenate([parse_words([text for _, text in rows]) for rows in silos])
            recalls = [
                compute_recall(corpus, *([x.translate(ENCODE_DIGITS) for x in row] for row in item))
                for item in self.sample
            ]
            figures = {
                "cpu_count": len(os.sched_getaffinity(0)),
                "passages_per_silo_per_answer": round(passage_count / self.answer_count, 2),
                "excerpts_per_answer": round(self.excerpt_count / self.answer_count, 2),
                "recall_at_10": round(float(np.mean(recalls)), 3),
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
    options, sys.argv[1:] = parser.parse_known_args()
    settings = vars(options)
    sys.dont_write_bytecode = True  # The harness's directory stays unchanged.
    sys.path.append(settings.pop("harness_directory"))
    runner = import_module("run_benchmark")
    runner.PEER_TYPES = {"fedanswer": create_peer_type(settings)}
    runner.main()


if __name__ == "__main__":
    main()
