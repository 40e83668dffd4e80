"""Falsify a recorded history in one way per check, to show that each check can fail."""

from collections.abc import Callable

import msgspec

from benchmarks.independent.checker import CHECKS
from benchmarks.independent.history import History, Outage, Retraction, Scan

# Every history starts with a command that waits for all silos and cites each of them.


def leak_canary(history: History) -> None:
    history.scans.append(Scan("coordinator-0", "memory", history.list_nodes("silo")[:1]))


def alter_fetched_text(history: History) -> None:
    next(fetch for fetch in history.fetches if fetch.answer).answer["text"] += " "


def list_dead_contributor(history: History) -> None:
    ask = history.asks[0]
    history.outages.append(Outage(ask.answer["contributed"][0], "kill", 0, 0, ask.end_s, ask.end_s))


def drop_citation(history: History) -> None:
    history.asks[0].answer["citations"].pop()


def cite_retracted_document(history: History) -> None:
    ask = history.asks[0]
    citation = ask.answer["citations"][0]
    document_id = str(history.references[citation["silo"]][citation["reference"]])
    history.retractions.append(Retraction(citation["silo"], document_id, 0, ask.start_s - 0.001))


def exceed_limit(history: History) -> None:
    history.daily_limit = 2


def refuse_without_cause(history: History) -> None:
    history.asks[0].answer, history.asks[0].error_code = {}, "release_limit_exceeded"


def miss_healthy_silo(history: History) -> None:
    answer = history.asks[0].answer
    answer["missed_deadline"].append(answer["contributed"].pop())


def delay_answer(history: History) -> None:
    history.asks[0].exit_code = None
    history.asks[0].start_s -= 3


def change_exit_code(history: History) -> None:
    history.asks[0].exit_code = 1


MUTATIONS: dict[str, Callable[[History], None]] = {
    "p1_canaries": leak_canary,
    "p2_fetches": alter_fetched_text,
    "p3_lists": list_dead_contributor,
    "p3_citations": drop_citation,
    "p4_retractions": cite_retracted_document,
    "p5_limits": exceed_limit,
    "refusals": refuse_without_cause,
    "completeness": miss_healthy_silo,
    "deadline": delay_answer,
    "interface": change_exit_code,
}


def count_mutated_violations(encoded_history: bytes, check_name: str) -> int:
    history = msgspec.json.decode(encoded_history, type=History)
    MUTATIONS[check_name](history)
    return sum(not is_valid for is_valid, _ in CHECKS[check_name](history))
