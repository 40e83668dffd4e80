"""Report the secrets that excerpts quote, the identifiers that they lose, and missed holders.

    python -m benchmarks.disclosure.default_deny

The inputs are model-written. Each record is the only document of its silo.
"""

import json
from pathlib import Path
from typing import Any

from benchmarks.quality.cases import Observation
from benchmarks.quality.in_process import observe_answers, search_silos
from fedanswer.common.protocol.document import Document

DATA_DIRECTORY = Path(__file__).with_name("data")


def read_cases(name: str) -> list[dict[str, Any]]:
    return list(map(json.loads, (DATA_DIRECTORY / name).read_text().splitlines()))


def ask_case(case: dict[str, Any]) -> Observation:
    """Return the answer to the question of `case` from a silo that holds its text."""
    results = search_silos([[Document(id="1", text=case["text"])]], [case["question"]])
    return observe_answers(results)[0]


def join_excerpts(observation: Observation) -> str:
    return " ".join(citation.excerpt or "" for citation in observation.citations)


def main() -> None:
    cases = read_cases("unusual_secrets.jsonl")
    quoted = [case for case in cases if case["secret"] in join_excerpts(ask_case(case))]
    print(f"Secrets quoted: {len(quoted)} of {len(cases)}")
    for case in quoted:
        print(f"  {case['text']!r}")
    pivot_count = lost_count = 0
    for case in read_cases("pivot_records.jsonl"):
        observation = ask_case(case)
        excerpt = join_excerpts(observation)
        if not observation.matching_silos:
            grade = "possible" if observation.listed_silos else "missed"
            print(f"Holder {grade}: {case['question']}")
        lost = [pivot for pivot in case["pivots"] if pivot not in excerpt]
        if lost:
            print(f"Not shown: {lost} in {excerpt!r}")
        pivot_count += len(case["pivots"])
        lost_count += len(lost)
    print(f"Identifiers shown: {pivot_count - lost_count} of {pivot_count}")


if __name__ == "__main__":
    main()
