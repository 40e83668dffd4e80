"""Fault schedules. Each leaves every node running."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from benchmarks.independent.corpus import HOT_ACCOUNT, SHARED_ACCOUNT, SPARSE_ACCOUNTS
from benchmarks.independent.recorder import Recorder

QUERY_RATE = 50
FETCH_RATE = 10
RETRACTION_RATE = 5
HIGH_LIMIT = 10_000_000


class Scenario(NamedTuple):
    silo_count: int
    replica_count: int
    daily_limit: int
    inject_faults: Callable[[Recorder], Awaitable[None]]


async def run_scenario(scenario: Scenario, recorder: Recorder) -> None:
    await recorder.ask_question(wait_for_all=True, use_command=True)
    if scenario.daily_limit < HIGH_LIMIT:  # The background load would exhaust the member limits.
        await scenario.inject_faults(recorder)
        return
    async with (
        recorder.generate_load(recorder.ask_random_question, QUERY_RATE),
        recorder.generate_load(recorder.fetch_random_answer, FETCH_RATE),
        recorder.generate_load(recorder.retract_cited_document, RETRACTION_RATE),
    ):
        await asyncio.sleep(1)
        await scenario.inject_faults(recorder)


async def _start_and_ask(recorder: Recorder, *names: str, needs_import: bool = False) -> None:
    await recorder.cluster.start_nodes(*names, needs_import=needs_import)
    await recorder.ask_question(HOT_ACCOUNT, wait_for_all=True)


async def fail_replicas(recorder: Recorder) -> None:
    cluster, replicas = recorder.cluster, recorder.history.list_nodes("replica")
    minority_count = len(replicas) // 2
    for name in replicas:
        await cluster.copy_data(name)
        await asyncio.sleep(0.5)
    for index in range(0, len(replicas), minority_count):
        names = (replicas * 2)[index : index + minority_count]
        recorder.phase = f"pause {names}"
        await cluster.pause_nodes(*names)
        await asyncio.gather(asyncio.sleep(3), recorder.ask_question(use_command=True))
        cluster.resume_nodes(*names)
        for damage_data in (cluster.wipe_data, cluster.restore_data):
            await asyncio.sleep(recorder.random.uniform(0.5, 1.5))
            recorder.phase = f"{damage_data.__name__} {names}"
            await cluster.kill_nodes(*names)
            await recorder.ask_question(use_command=True)
            for name in names:
                await asyncio.to_thread(damage_data, name)
            await _start_and_ask(recorder, *names)
    for name in recorder.history.list_nodes("coordinator"):
        recorder.phase = f"pause {name} and {replicas[0]}"
        await cluster.pause_nodes(name, replicas[0])
        await asyncio.gather(asyncio.sleep(3), recorder.ask_question(use_command=True))
        cluster.resume_nodes(name, replicas[0])
        await asyncio.sleep(1)
    for name in [*recorder.history.list_nodes("coordinator"), "platform-0"]:
        recorder.phase = f"kill {name}"
        await cluster.kill_nodes(name)
        await asyncio.sleep(1)
        await _start_and_ask(recorder, name)


async def fail_silos(recorder: Recorder) -> None:
    cluster = recorder.cluster
    first, second, third = recorder.random.sample(recorder.history.list_nodes("silo"), 3)
    await cluster.copy_data(first)
    for duration_s in (2, 2, 13):  # The last pause outlasts the links' idle timeout.
        recorder.phase = f"pause {third} for {duration_s} s"
        await cluster.pause_nodes(third)
        await asyncio.sleep(duration_s)
        cluster.resume_nodes(third)
        await recorder.ask_question(wait_for_all=True)
        await asyncio.sleep(1)
    for silo, damage_data in [(first, cluster.restore_data)] * 3 + [(second, cluster.wipe_data)]:
        recorder.phase = f"{damage_data.__name__} {silo} after a retraction"
        await cluster.refresh_status()
        await recorder.retract_cited_document(silo)
        await cluster.kill_nodes(silo, "replica-0")
        await asyncio.sleep(0.5)
        await asyncio.to_thread(damage_data, silo)
        await asyncio.to_thread(cluster.wipe_data, "replica-0")
        await _start_and_ask(recorder, silo, needs_import=silo == second)
        await _start_and_ask(recorder, "replica-0")
    recorder.phase = f"roll {first} back after the first queries of many investigators"
    await cluster.refresh_status()
    for _ in range(40):  # More than a silo appends to its ledger without a delay.
        await recorder.ask_question()
    await cluster.kill_nodes(first)
    await asyncio.sleep(0.5)
    await asyncio.to_thread(cluster.restore_data, first)
    await _start_and_ask(recorder, first)
    recorder.phase = f"import retracted documents into {third}, and restart it"
    await cluster.import_corpus(third)
    await cluster.stop_nodes(third)
    await _start_and_ask(recorder, third)


async def fail_all_nodes(recorder: Recorder) -> None:
    cluster, history = recorder.cluster, recorder.history
    replicas, silos = history.list_nodes("replica"), history.list_nodes("silo")
    minority, majority = replicas[: len(replicas) // 2], replicas[len(replicas) // 2 :]
    for name in [*minority, *silos[:2]]:
        await cluster.copy_data(name)
    await asyncio.sleep(4)
    recorder.phase = "kill all nodes, and roll back a minority and two silos"
    await cluster.kill_nodes(*history.roles)
    await asyncio.sleep(1)
    for name in [*minority, *silos[:2]]:
        await asyncio.to_thread(cluster.restore_data, name)
    await cluster.reopen_cluster()
    await recorder.ask_question(HOT_ACCOUNT, wait_for_all=True)
    await asyncio.sleep(3)
    recorder.phase = "kill all replicas, and fetch while a minority stays down"
    await cluster.kill_nodes(*replicas)
    await cluster.start_without_recovery(*majority)
    await recorder.fetch_all_answers()
    for name in minority:
        cluster.wipe_data(name)
    await _start_and_ask(recorder, *replicas)
    await asyncio.sleep(3)
    recorder.phase = "stop and reopen the cluster"
    await cluster.stop_cluster()
    await cluster.reopen_cluster()
    await recorder.ask_question(HOT_ACCOUNT, wait_for_all=True)
    await asyncio.sleep(2)


async def lose_quorum(recorder: Recorder) -> None:
    cluster, history = recorder.cluster, recorder.history
    last_silo, *spare_silos = history.list_nodes("silo")[history.quorum - 1 :]
    recorder.phase = "exclude silos, and fetch IDs that the asker does not own"
    await recorder.ask_question(excluded=[last_silo, *spare_silos])
    ask = await recorder.ask_question(excluded=spare_silos)
    for answer_id in ("unknown", ask.answer["id"][::-1], ask.answer["id"][:-1]):
        await recorder.fetch_answer(answer_id, ask.asker, use_command=True)
    await recorder.fetch_answer(ask.answer["id"], recorder.create_asker(), use_command=True)
    recorder.phase = "exactly a quorum is not paused"
    await cluster.pause_nodes(*spare_silos)
    await recorder.ask_question(wait_for_all=True)
    recorder.phase = "one fewer than a quorum is not paused"
    await cluster.pause_nodes(last_silo)
    await asyncio.gather(asyncio.sleep(5), recorder.ask_question(use_command=True))
    cluster.resume_nodes(last_silo, *spare_silos)
    await recorder.ask_question(wait_for_all=True)
    await asyncio.sleep(2)
    recorder.phase = "exactly a quorum runs, and one of its silos pauses for 1 s"
    await cluster.kill_nodes(*spare_silos)
    for _ in range(3):
        await asyncio.sleep(2)
        await cluster.pause_nodes(last_silo, kind="short_pause")
        await asyncio.sleep(1)
        cluster.resume_nodes(last_silo)
    await asyncio.sleep(2)
    recorder.phase = "one fewer than a quorum runs"
    await cluster.kill_nodes(last_silo)
    await asyncio.gather(asyncio.sleep(2), recorder.ask_question(use_command=True))
    recorder.phase = "exactly a quorum runs, and a replica restarts"
    await _start_and_ask(recorder, last_silo)
    await cluster.kill_nodes("replica-0")
    await _start_and_ask(recorder, "replica-0")
    await _start_and_ask(recorder, *spare_silos)


async def exhaust_limits(recorder: Recorder) -> None:
    cluster, history = recorder.cluster, recorder.history
    silo = recorder.random.choice(history.list_nodes("silo"))
    askers: list[str] = []

    async def ask_as_latest_asker() -> None:
        await recorder.ask_question(SHARED_ACCOUNT, askers[-1])

    async def exhaust_all_askers() -> None:
        burst = askers * (history.daily_limit // 3 + 2)
        await asyncio.gather(*(recorder.ask_question(SHARED_ACCOUNT, asker) for asker in burst))
        await recorder.ask_question(SHARED_ACCOUNT, askers[-1], use_command=True)

    await cluster.copy_data(silo)
    recorder.phase = "spend limits without faults"
    askers += [recorder.create_asker(), recorder.create_asker()]
    await asyncio.gather(*(recorder.ask_question(SPARSE_ACCOUNTS[0], askers[0]) for _ in range(60)))
    for _ in range(history.daily_limit):
        await recorder.ask_question(recorder.random.choice(SPARSE_ACCOUNTS), askers[0])
    await exhaust_all_askers()
    recorder.phase = "spend a limit across a clean restart"
    askers.append(recorder.create_asker())
    await ask_as_latest_asker()
    await cluster.stop_nodes(silo)
    await _start_and_ask(recorder, silo)
    for _ in range(history.daily_limit // 3):
        await ask_as_latest_asker()
    for names in (["replica-0"], [silo, "replica-1"], list(history.roles)):
        recorder.phase = f"spend a limit while {len(names)} nodes are killed"
        await cluster.refresh_status()
        askers.append(recorder.create_asker())
        async with recorder.generate_load(ask_as_latest_asker, history.daily_limit):
            await asyncio.sleep(0.15)
            await cluster.kill_nodes(*names)
            await asyncio.sleep(0.05)
        if silo in names:
            await asyncio.sleep(0.5)
            cluster.restore_data(silo)
        await (cluster.reopen_cluster() if len(names) > 2 else cluster.start_nodes(*names))
        await recorder.ask_question(wait_for_all=True)
        await exhaust_all_askers()


async def run_edge_cases(recorder: Recorder) -> None:
    cluster, silo = recorder.cluster, recorder.history.list_nodes("silo")[-1]
    recorder.phase = "kill a replica while queries wait for a paused silo"
    await cluster.pause_nodes(silo)
    async with recorder.generate_load(lambda: recorder.ask_question(wait_for_all=True), QUERY_RATE):
        await asyncio.sleep(3)
        await cluster.kill_nodes("replica-0")
        await asyncio.sleep(0.5)
    cluster.resume_nodes(silo)
    await _start_and_ask(recorder, "replica-0")
    recorder.phase = "roll a silo back past an import that changed nothing"
    await cluster.copy_data(silo)
    await cluster.import_corpus(silo)
    await cluster.stop_nodes(silo)
    await asyncio.to_thread(cluster.restore_data, silo)
    await _start_and_ask(recorder, silo)
    recorder.phase = "ask for a name of 300 words"
    await recorder.ask_question("holders named " + "'".join(["Жанна"] * 300))
    await asyncio.sleep(2)


SCENARIOS = {
    "replicas-5": Scenario(12, 5, HIGH_LIMIT, fail_replicas),
    "replicas-3": Scenario(6, 3, HIGH_LIMIT, fail_replicas),
    "silos": Scenario(6, 3, HIGH_LIMIT, fail_silos),
    "all-nodes-5": Scenario(6, 5, HIGH_LIMIT, fail_all_nodes),
    "all-nodes-3": Scenario(6, 3, HIGH_LIMIT, fail_all_nodes),
    "quorum": Scenario(7, 3, HIGH_LIMIT, lose_quorum),
    "edge-cases": Scenario(6, 3, HIGH_LIMIT, run_edge_cases),
    "limit-10": Scenario(6, 3, 10, exhaust_limits),
    "limit-30": Scenario(6, 5, 30, exhaust_limits),
    "limit-100": Scenario(6, 3, 100, exhaust_limits),
}
