"""How long a member with a standby is missed after each fault, while questions arrive.

python -m benchmarks.standby DIRECTORY [--document-count 2000000] [--rounds 3] [--faults kill]
"""

import argparse
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice, pairwise
from pathlib import Path

from fedanswer import Client, SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.member.silo.standby.client import switch_over
from fedanswer.workload.corpus import Consortium

MEMBER = "birch"
QUESTION_INTERVAL_S = 0.05
TEXT_COUNT = 100_000
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "stop": signal.SIGTERM}


def create_document(index):
    return {"id": f"probe-{index}", "text": f"Account 7731-0045-{9000 + index} got a wire."}


def generate_documents(document_count):
    texts = [
        each.text
        for each in Consortium(1, 120).generate_documents(0, min(document_count, TEXT_COUNT))
    ]
    for index, text in enumerate(islice(cycle(texts), document_count)):
        yield {"id": str(index), "text": f"Case {index}. {text}"}


def ask_question(client, index):
    """Return whether the member cited its probe, or None if it was missed."""
    question = f"account 7731-0045-{9000 + index}"
    answer = client.ask(question, investigator="alice", wait_for_all=True)
    is_cited = any(citation.silo == MEMBER for citation in answer.citations)
    return is_cited if MEMBER in answer.contributed else None


def measure_outage(client, index, cause_fault):
    """Return the longest time between two answers with the member, around `cause_fault`."""
    times_s, fault_ended = [time.monotonic()], threading.Event()
    recovered = threading.Event()

    def record_answer():
        is_after_fault = fault_ended.is_set()
        if (is_cited := ask_question(client, index)) is not None:
            assert is_cited, f"{index=} is missed after its import"
            times_s.append(time.monotonic())
            if is_after_fault:
                recovered.set()

    with ThreadPoolExecutor(128) as executor:
        futures = [executor.submit(lambda: (cause_fault(), time.sleep(0.3), fault_ended.set()))]
        while not recovered.wait(QUESTION_INTERVAL_S):
            futures.append(executor.submit(record_answer))
    for future in futures:
        future.result()
    times_s.sort()
    return max(later - earlier for earlier, later in pairwise(times_s))


def run_round(cluster, silo, client, index, fault):
    roles = {cluster.get_node(name).role: name for name in (MEMBER, f"{MEMBER}-standby")}
    silo.import_documents([create_document(index)])
    silo.retract_documents([f"probe-{index - 1}"])

    def cause_fault():
        if fault in SIGNALS:
            cluster.signal_node(roles["silo"], SIGNALS[fault])
        else:
            switch_over(silo.config)

    missed_s = measure_outage(client, index, cause_fault)
    assert not ask_question(client, index - 1), "a retracted document is cited"
    start_s = time.monotonic()
    if fault == "stop":
        cluster.stop_node(roles["silo"])
    cluster.start_node(roles["silo"])
    assert cluster.get_node(roles["standby"]).role == "silo"
    result = {"missed_s": round(missed_s, 2), "return_s": round(time.monotonic() - start_s, 2)}
    print(json.dumps({"round": index, "fault": fault, **result}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--document-count", type=int, default=20_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--faults", nargs="+", default=["switch-over", *SIGNALS])
    arguments = parser.parse_args()
    (corpus := arguments.directory / "corpus").mkdir(parents=True)
    for name in ("alder", MEMBER):
        (corpus / f"{name}.jsonl").write_text(json.dumps(create_document(0)))
    with LocalCluster(arguments.directory / "cluster") as cluster:
        cluster.up(corpus, ClusterSettings(standby=True, quorum=1, gateway=False))
        silo, start_s = (
            SiloAdmin.from_config(cluster.get_silo_config_path(MEMBER)),
            time.monotonic(),
        )
        silo.import_documents(generate_documents(arguments.document_count), process_count=6)
        result = {"import_s": time.monotonic() - start_s, "bytes": silo.get_status().disk_bytes}
        print(json.dumps(result), flush=True)
        with Client.from_profile(cluster.get_profile_path("alder")) as client:
            for index, fault in enumerate(arguments.faults * arguments.rounds, 1):
                run_round(cluster, silo, client, index, fault)


if __name__ == "__main__":
    main()
