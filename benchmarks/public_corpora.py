"""Ask real clusters about two public corpora, and compare the answers with a plain text search.

ROBOCALLS_CSV is the transcripts of the NCSU Robocall Audio Dataset, with one silo per FTC letter.
COMPLAINTS_CSV holds CFPB consumer complaints in a `narrative` column, split across 120 silos.
"""

import argparse
import csv
import re
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from benchmarks.generated_cluster import handle_termination, start_cluster
from fedanswer import Client
from fedanswer.workload.report import format_figures

COMPLAINT_SILO_COUNT = 120

Row = dict[str, str]


class Probe(NamedTuple):
    """A question about the documents that match all of `patterns`."""

    question: str
    patterns: list[str]
    min_recall: float = 0.9
    min_precision: float = 0.8


ROBOCALL_PROBES = [
    Probe(
        "Which members have seen calls about an Amazon order for an iPhone?", ["amazon", "iphone"]
    ),
    Probe("Who has seen (315) 232-8257?", [r"315\W*232\W*8257"], 1, 1),
]
COMPLAINT_PROBES = [
    Probe("Which members have seen a scam paid through Zelle?", ["zelle", r"\bscam"]),
    Probe("Who has seen complaints about MoneyGram?", [r"money ?gram"]),
]


def read_silos(path: Path, get_silo: Callable[[int, Row], str]) -> dict[str, list[Row]]:
    rows_by_silo = defaultdict(list)
    with path.open(newline="", encoding="utf-8") as file:
        for index, row in enumerate(csv.DictReader(file)):
            rows_by_silo[get_silo(index, row)].append(row)
    return rows_by_silo


def check_probe(client: Client, probe: Probe, texts_by_silo: dict[str, list[str]]) -> bool:
    answer = client.ask(probe.question, investigator="alice", select="all", wait_for_all=True)
    matched = {match.silo for match in answer.matches}
    expected = {
        silo
        for silo, texts in texts_by_silo.items()
        for text in texts
        if all(re.search(pattern, text, re.IGNORECASE) for pattern in probe.patterns)
    }
    found_count = len(expected & matched)
    is_passed = (
        len(answer.contributed) == len(texts_by_silo)
        and found_count >= max(1, probe.min_recall * len(expected))
        and found_count >= probe.min_precision * len(matched)
        and client.fetch(answer.id, investigator="alice") == answer
    )
    figures = {
        "contributed": f"{len(answer.contributed)}/{len(texts_by_silo)}",
        "found": f"{found_count}/{len(expected)}",
        "other_matches": len(matched - expected),
    }
    print("PASS" if is_passed else "FAIL", probe.question, format_figures(figures))
    for citation in answer.citations[:2]:
        print(f"     [{citation.number}] {citation.silo}: {citation.excerpt!r}")
    return is_passed


def check_corpus(rows_by_silo: dict[str, list[Row]], column: str, probes: list[Probe]) -> int:
    """Import each silo's rows as a CSV file, and return the number of failed `probes`."""
    texts_by_silo = {silo: [row[column] for row in rows] for silo, rows in rows_by_silo.items()}
    with tempfile.TemporaryDirectory() as directory:
        for silo, rows in rows_by_silo.items():
            with Path(directory, f"{silo}.csv").open("w", newline="", encoding="utf-8") as file:
                csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])
        with (
            start_cluster(Path(directory)) as cluster,
            Client.from_profile(cluster.get_profile_path(cluster.silo_names[0])) as client,
        ):
            return sum(not check_probe(client, probe, texts_by_silo) for probe in probes)


def main() -> None:
    handle_termination()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("robocalls_csv", type=Path)
    parser.add_argument("complaints_csv", type=Path)
    options = parser.parse_args()
    robocalls = read_silos(options.robocalls_csv, lambda _, row: Path(row["case_pdf"]).stem)
    complaints = read_silos(
        options.complaints_csv, lambda index, _: f"bank-{index % COMPLAINT_SILO_COUNT:03d}"
    )
    failure_count = check_corpus(robocalls, "transcript", ROBOCALL_PROBES)
    failure_count += check_corpus(complaints, "narrative", COMPLAINT_PROBES)
    sys.exit(1 if failure_count else 0)


if __name__ == "__main__":
    main()
