"""P2 to P5 on histories of real processes.

The deliberate violations are real too: a rollback of every disk at once, together with the loss of
the silos' high-water marks, is outside the promises.
"""

import asyncio

import pytest
from msgspec.structs import replace

from benchmarks.faults.injection import copy_disk, pause_nodes, replace_disk
from fedanswer.workload import operations
from fedanswer.workload.history import Outage, compute_roster_digest, select_answers
from fedanswer.workload.promises import Contract, check_history
from fedanswer.workload.questions import create_question
from tests.promises.support import ASKER, BYSTANDER, CONSORTIUM, OWNER

CONTRACT = Contract(CONSORTIUM.silo_names, quorum=2, daily_limit=60)
REPLICAS = ["replica-0", "replica-1", "replica-2"]
CANARY_QUESTION = create_question(CONSORTIUM, "canary", 0)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, corpus_directory):
    return start_module_cluster(
        corpus_directory, quorum=CONTRACT.quorum, daily_limit=CONTRACT.daily_limit
    )


async def repeat_until(operation, predicate):
    """Return the events of all attempts, so that the checker sees the unsuccessful ones too."""
    events = [await operation()]
    async with asyncio.timeout(60):
        while not predicate(events[-1]):
            await asyncio.sleep(0.2)
            events.append(await operation())
    return events


async def ask_owner(client, investigator, question=CANARY_QUESTION):
    return await repeat_until(
        lambda: operations.ask_question(client, investigator, question),
        lambda ask: ask.answer and OWNER not in ask.answer.missed,
    )


async def exhaust_limit(client, investigator):
    async def ask_concurrently():
        asks = (operations.ask_question(client, investigator, CANARY_QUESTION) for _ in range(25))
        return await asyncio.gather(*asks)

    bursts = await repeat_until(
        ask_concurrently, lambda asks: all(ask.error == "release_limit_exceeded" for ask in asks)
    )
    return [ask for asks in bursts for ask in asks]


async def fetch_answers(client, history):
    return [
        await operations.fetch_answer(client, ask.investigator, answer.id, is_final=True)
        for ask, answer in select_answers(history)
    ]


def list_broken_promises(history, contract=CONTRACT):
    return [
        name for name, verdict in check_history(history, contract).items() if verdict.violations
    ]


def check_promise(history, name):
    assert list_broken_promises(history) == []
    assert check_history(history, CONTRACT)[name].case_count > 0
    assert {answer.defect for _, answer in select_answers(history)} == {None}


async def test_answers_survive_the_loss_of_each_replica_in_turn(cluster, client):
    history = await ask_owner(client, "saver")
    for name in REPLICAS:
        replace_disk(cluster, name, None)
        history += await ask_owner(client, "saver")
        history += await fetch_answers(client, history)
        cluster.start_node(name)
    check_promise(history, "P2")

    assert list_broken_promises([*history, replace(history[-1], digest="altered")]) == ["P2"]
    missing = replace(history[-1], is_final=False, digest=None, error="not_found")
    assert list_broken_promises([*history, missing]) == ["P2"]


async def test_answers_list_a_paused_silo_and_need_a_quorum(cluster, client):
    with pause_nodes(cluster, BYSTANDER):
        history = await ask_owner(client, "lister")
        with pause_nodes(cluster, ASKER):
            refused = await operations.ask_question(client, "lister", CANARY_QUESTION)
    cluster.start_node(BYSTANDER)
    ask = history[-1]
    outage = Outage(BYSTANDER, history[0].sent_at - 1, refused.finished_at)
    assert (ask.answer.missed, refused.error) == ([BYSTANDER], "quorum_not_met")
    check_promise([*history, outage], "P3")

    assert list_broken_promises(history, CONTRACT._replace(quorum=3)) == ["P3"]
    for false_lists in (
        {"missed": []},
        {"missed": [], "contributed_count": CONSORTIUM.silo_count},
        {"roster_digest": compute_roster_digest([ASKER, ASKER, BYSTANDER])},
        {"cited_silos": [BYSTANDER]},
    ):
        false_ask = replace(ask, answer=replace(ask.answer, **false_lists))
        assert list_broken_promises([false_ask, outage]) == ["P3"]


async def test_retraction_survives_a_crash_and_an_old_disk(cluster, client, admin):
    question = create_question(CONSORTIUM, "retractable", 0)
    old_disk = copy_disk(cluster, OWNER)
    history = await ask_owner(client, "retractor", question)
    history += await asyncio.gather(
        operations.retract_documents(admin, [CONSORTIUM.create_retractable_document(0).id]),
        *(operations.ask_question(client, "retractor", question) for _ in range(10)),
    )
    replace_disk(cluster, OWNER, old_disk)
    restart = asyncio.create_task(asyncio.to_thread(cluster.start_node, OWNER))
    history += await ask_owner(client, "verifier", question)
    await restart
    check_promise(history, "P4")


async def test_limit_holds_across_silo_and_replica_failovers(cluster, client, admin):
    old_disk = copy_disk(cluster, OWNER)
    history = []
    for _ in range(30):
        history += await ask_owner(client, "heavy")
    replace_disk(cluster, OWNER, old_disk)
    cluster.start_node(OWNER)
    failover = asyncio.create_task(asyncio.to_thread(cluster.kill_node, "replica-0"))
    history += await exhaust_limit(client, "heavy")
    await failover
    cluster.start_node("replica-0")
    history += await ask_owner(client, "light")
    usage = await operations.read_usage(admin)
    check_promise([*history, usage], "P5")

    assert list_broken_promises([*history, replace(usage, counts={})]) == ["P5"]


async def test_checker_detects_a_rollback_of_every_disk(cluster, client, admin, image_file):
    cluster.down()
    old_disks = {name: copy_disk(cluster, name) for name in REPLICAS + CONSORTIUM.silo_names}
    cluster.up(image_file=image_file)
    history = await exhaust_limit(client, "forgotten")
    document_id = CONSORTIUM.create_retractable_document(1).id
    history.append(await operations.retract_documents(admin, [document_id]))
    cluster.down()
    for name, old_disk in old_disks.items():
        replace_disk(cluster, name, old_disk)
    cluster.up(image_file=image_file)
    assert "high-water mark" in cluster.get_node(OWNER).waiting_for
    cluster.down()
    for path in cluster.directory.glob("members/*/trust/ledger-mark.json"):
        path.unlink()
    cluster.up(image_file=image_file)

    history += await ask_owner(client, "auditor", create_question(CONSORTIUM, "retractable", 1))
    history += await fetch_answers(client, [select_answers(history)[0][0]])
    history += await exhaust_limit(client, "forgotten")
    assert list_broken_promises(history) == ["P2", "P4", "P5"]
