"""Measure the CPU time and the record size of composing and expanding answers at 120 silos."""

import time
from collections.abc import Callable
from functools import partial
from statistics import fmean

import msgspec

from benchmarks.quality.generated import build_keyword_dataset
from benchmarks.quality.in_process import TOP_K, SearchedBatch, search_silos
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.findings import Findings, expand_findings, get_findings_size_limit
from fedanswer.enclave.answering.compose import compose_findings
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import create_question

KINDS = ("absent_pattern", "identifier", "pattern", "topic", "narrative")
BATCH_SIZES = (1, 32)
QUESTION_COUNT = 32
SILO_COUNT = 120
DOCUMENTS_PER_SILO = 1000


def measure_cpu_us(function: Callable[[], object]) -> str:
    """Return the range of CPU microseconds per question over five runs of `function`."""
    durations = []
    for _ in range(5):
        start = time.process_time()
        function()
        durations.append((time.process_time() - start) * 1e6 / QUESTION_COUNT)
    return f"{min(durations):.0f}-{max(durations):.0f}"


def compose_batches(batches: list[SearchedBatch], names: list[str]) -> list[Findings]:
    return [
        findings
        for batch in batches
        for findings in compose_findings(
            *batch, batch.replies["outcomes"], names, [0] * len(batch.questions)
        )
    ]


def expand_records(records: list[Findings], names: list[str]) -> None:
    for findings in records:
        expand_findings(findings, names, names)


def report_costs(silos: list[list[Document]], texts_by_kind: dict[str, list[str]]) -> None:
    names = [f"bank-{index:03d}" for index in range(len(silos))]
    texts = [text for kind_texts in texts_by_kind.values() for text in kind_texts]
    for batch_size in BATCH_SIZES:
        batches = iter(search_silos(silos, texts, batch_size=batch_size).batches)
        for kind in texts_by_kind:
            kind_batches = [next(batches) for _ in range(QUESTION_COUNT // batch_size)]
            records = compose_batches(kind_batches, names)
            print(
                f"{kind:15}{batch_size=:<3}",
                f"citations={fmean(len(item.citation_silos) for item in records):.0f}",
                f"max_bytes={max(len(msgspec.msgpack.encode(item)) for item in records)}",
                f"compose_us={measure_cpu_us(partial(compose_batches, kind_batches, names))}",
                f"expand_us={measure_cpu_us(partial(expand_records, records, names))}",
            )


def main() -> None:
    keywords = build_keyword_dataset("tuning", SILO_COUNT, DOCUMENTS_PER_SILO)
    texts = [case.question for case in keywords.cases[:QUESTION_COUNT]]
    report_costs(keywords.silos, {"keywords": texts})
    consortium = Consortium(seed=3, silo_count=SILO_COUNT)
    silos = [
        list(consortium.generate_documents(index, DOCUMENTS_PER_SILO))
        for index in range(SILO_COUNT)
    ]
    texts_by_kind = {
        kind: [create_question(consortium, kind, serial).text for serial in range(QUESTION_COUNT)]
        for kind in KINDS
    }
    texts = ["Who has seen a transfer with a payment or a deposit?"] * QUESTION_COUNT
    report_costs(silos, texts_by_kind | {"all_match": texts})
    print(f"size_limit_bytes={get_findings_size_limit(consortium.silo_names, TOP_K, 16)}")


if __name__ == "__main__":
    main()
