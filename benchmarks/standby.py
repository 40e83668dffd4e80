"""How long a member with a standby is missed after each fault, while questions arrive.

python -m benchmarks.standby DIRECTORY [--document-count 2000000] [--rounds 3] [--faults kill]

A fault whose name starts with `standby:` affects the passive process. With `--daily-limit`, one
more investigator asks until that limit refuses them.
"""

import argparse
import json
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import cycle, islice, pairwise
from pathlib import Path

from fedanswer import Client, RefusalError, SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.member.silo.admin.release_report import report_releases
from fedanswer.workload.corpus import Consortium
from tests.cluster.pairs import (
    MEMBER,
    PRIMARY_FAULTS,
    Network,
    SeparatePair,
    create_document,
    format_account,
)
from tests.support import wait_until

QUESTION_INTERVAL_S = 0.05
TEXT_COUNT = 100_000
STANDBY_FAULTS = [f"standby:{name}" for name in ("partition", "kill", "pause", "EIO", "hung_disk")]


def generate_documents(document_count):
    texts = [
        each.text
        for each in Consortium(1, 120).generate_documents(0, min(document_count, TEXT_COUNT))
    ]
    for index, text in enumerate(islice(cycle(texts), document_count)):
        yield {"id": str(index), "text": f"Case {index}. {text}"}


def ask_question(client, index, investigator):
    """Return whether the member cited document `index`, or None if it was missed."""
    question = f"account {format_account(index)}"
    answer = client.ask(question, investigator=investigator, wait_for_all=True)
    is_cited = any(citation.silo == MEMBER for citation in answer.citations)
    return is_cited if MEMBER in answer.contributed else None


def measure_outage(client, index, cause_fault):
    """Return the longest time between two answers with the member, and the number of those."""
    times_s, recovered = [time.monotonic()], threading.Event()

    def record_answer(number):
        is_after_fault = fault.done()
        if (is_cited := ask_question(client, index, f"user-{index}-{number % 16}")) is not None:
            assert is_cited, f"{index=} is missed after its import"
            times_s.append(time.monotonic())
            if is_after_fault:
                recovered.set()

    with ThreadPoolExecutor(128) as executor:
        futures = [fault := executor.submit(lambda: (cause_fault(), time.sleep(0.3)))]
        while not recovered.wait(QUESTION_INTERVAL_S):
            if any(future.done() and future.exception() for future in futures):
                break
            futures.append(executor.submit(record_answer, len(futures)))
    for future in futures:
        future.result()
    times_s.sort()
    return max(later - earlier for earlier, later in pairwise(times_s)), len(times_s) - 1


def run_round(pair, client, index, name):
    """Return the number of the member's citations."""
    active = pair.wait_for_sync()
    pair.run_command(lambda silo: silo.import_documents([create_document(index)]))
    pair.run_command(lambda silo: silo.retract_documents([f"D-{index - 1}"]))
    fault = name.removeprefix("standby:")
    target = active if fault == name else 1 - active

    def cause_fault():
        pair.start_fault(target, fault)
        if target == active:
            wait_until(lambda: pair.get_role(1 - active) == "active")
        else:
            wait_until(lambda: pair.get_status(active).problem)

    missed_s, citation_count = measure_outage(client, index, cause_fault)
    assert not ask_question(client, index - 1, "bob"), "a retracted document is cited"
    start_s = time.monotonic()
    pair.end_fault(target, fault)
    assert pair.wait_for_sync() == 1 - target
    result = {"missed_s": round(missed_s, 2), "return_s": round(time.monotonic() - start_s, 2)}
    print(json.dumps({"round": index, "fault": name, **result}), flush=True)
    return citation_count


def spend_limit(client, index, question_count):
    """Return how many of `question_count` questions of one investigator got a citation."""
    citation_count = 0
    try:
        for _ in range(question_count):
            citation_count += bool(ask_question(client, index, "alice"))
    except RefusalError as error:
        assert error.code == "release_limit_exceeded", error
    return citation_count


def run_rounds(pair, client, faults, daily_limit):
    citation_count = spent_count = 0
    for index, fault in enumerate(faults, 1):
        citation_count += run_round(pair, client, index, fault)
        if daily_limit:
            spent_count += spend_limit(client, index, math.ceil(daily_limit / len(faults)))
    config = pair.configs[pair.wait_for_sync()]
    logged_count = sum(len(row.references) for row in report_releases(config, 0, math.inf))
    result = {"cited": citation_count + spent_count, "logged": logged_count, "spent": spent_count}
    print(json.dumps(result), flush=True)
    assert citation_count + spent_count <= logged_count and spent_count <= (daily_limit or 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--document-count", type=int, default=20_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--daily-limit", type=int)
    default_faults = ["switch_over", *PRIMARY_FAULTS, *STANDBY_FAULTS]
    parser.add_argument("--faults", nargs="+", default=default_faults)
    arguments = parser.parse_args()
    (corpus := arguments.directory / "corpus").mkdir(parents=True)
    for name in ("alder", MEMBER):
        (corpus / f"{name}.jsonl").write_text(json.dumps(create_document(0)))
    limit = arguments.daily_limit
    settings = ClusterSettings(standby=True, quorum=1, gateway=False, daily_limit=limit)
    with (
        closing(Network(is_recording=False)) as network,
        LocalCluster(arguments.directory / "cluster") as cluster,
    ):
        cluster.up(corpus, settings)
        silo = SiloAdmin.from_config(cluster.get_silo_config_path(MEMBER))
        start_s = time.monotonic()
        silo.import_documents(generate_documents(arguments.document_count))
        result = {"import_s": time.monotonic() - start_s, "bytes": silo.get_status().disk_bytes}
        print(json.dumps(result), flush=True)
        pair = SeparatePair(cluster, network)
        with Client.from_profile(cluster.get_profile_path("alder")) as client:
            run_rounds(pair, client, arguments.faults * arguments.rounds, limit)


if __name__ == "__main__":
    main()
