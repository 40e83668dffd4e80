"""Data sets from the generators that the speed benchmarks use."""

from pathlib import Path
from random import Random

from benchmarks.quality.cases import Case, Dataset, Split
from fedanswer.common.protocol.document import Document
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.questions import QuestionKind, create_question

_CASE_KINDS: dict[QuestionKind, str] = {
    "identifier": "identifier",
    "absent_identifier": "absent_identifier",
    "pattern": "pattern",
    "absent_pattern": "unanswerable",
    "narrative": "narrative",
}


def build_workload_dataset(
    split: Split,
    silo_count: int,
    documents_per_silo: int,
    question_count: int = 100,
    text_file: Path | None = None,
) -> Dataset:
    """Return a consortium of `fedanswer.workload`, and `question_count` questions of each kind."""
    consortium = Consortium(1 if split == "tuning" else 2, silo_count, text_file)
    cases = []
    for question_kind, case_kind in _CASE_KINDS.items():
        for serial in range(question_count):
            question = create_question(consortium, question_kind, serial)
            members = frozenset(map(consortium.silo_names.index, question.expected_silos))
            cases.append(Case(case_kind, question.text, members))
    silos = [
        list(consortium.generate_documents(index, documents_per_silo))
        for index in range(silo_count)
    ]
    return Dataset(silos, cases)


def build_keyword_dataset(split: Split, silo_count: int, documents_per_silo: int) -> Dataset:
    """Return documents of independent Zipf-distributed words, and lists of four such words."""
    random = Random(split)

    def sample_words(count: int, min_rank: int, max_rank: int) -> str:
        ranks = (min_rank * (max_rank / min_rank) ** random.random() for _ in range(count))
        return " ".join(f"w{int(rank):05d}" for rank in ranks)

    silos = [
        [Document(str(index), sample_words(100, 1, 50_000)) for index in range(documents_per_silo)]
        for _ in range(silo_count)
    ]
    return Dataset(silos, [Case("keywords", sample_words(4, 100, 10_000)) for _ in range(100)])
