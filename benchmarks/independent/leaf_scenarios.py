"""Faults of roots and leaves. Each leaves every node running.

A small roster uses one leaf, which the aggregators' random keys select. So every fault is
repeated for each aggregator, and pausing that leaf holds batches between the tiers.
"""

import asyncio
import itertools
import shutil
import time
from contextlib import AbstractAsyncContextManager, ExitStack
from functools import partial

from benchmarks.independent.cluster import run_checked_command
from benchmarks.independent.corpus import HOT_ACCOUNT
from benchmarks.independent.history import Revocation, Veto
from benchmarks.independent.recorder import Recorder
from fedanswer.platform.builder import PACKAGE_DIRECTORY, build_image

EXTRA_QUERY_RATE = 20
SHORT_PAUSE_S = 0.15  # Roots do not resend yet.
LONG_PAUSE_S = 0.7  # Roots resend, and the leaf still forwards the first copy when it resumes.
ADDED_MEMBER = "a-bank"  # Its name sorts first.


def _generate_exclusions(recorder: Recorder) -> AbstractAsyncContextManager[None]:
    silos = list(recorder.history.texts)

    async def ask_with_exclusions() -> None:
        excluded = recorder.random.sample(silos, recorder.random.randint(1, 2))
        await recorder.ask_question(HOT_ACCOUNT, excluded=excluded)

    return recorder.generate_load(ask_with_exclusions, EXTRA_QUERY_RATE)


async def fail_aggregators(recorder: Recorder) -> None:
    cluster, replicas = recorder.cluster, recorder.history.list_nodes("replica")
    indexes = range(len(cluster.list_ports(replicas[0])) - 1)
    async with _generate_exclusions(recorder):
        for index, replica in itertools.product(indexes, replicas):
            for duration_s in SHORT_PAUSE_S, LONG_PAUSE_S, 2:
                recorder.phase = f"pause aggregator {index} of {replica} for {duration_s} s"
                async with cluster.pause_aggregator(replica, index):
                    await asyncio.sleep(duration_s)
        for index, replica in itertools.product(indexes, replicas):
            recorder.phase = f"kill aggregator {index} of {replica}"
            await cluster.kill_aggregator(replica, index)
            await recorder.ask_question(HOT_ACCOUNT, wait_for_all=True)


async def partition_leaves(recorder: Recorder) -> None:
    """Each aggregator in turn hears fewer silos than a quorum, while their links stay open."""
    cluster, history = recorder.cluster, recorder.history
    silos = history.list_nodes("silo")[history.quorum - 1 :]
    for silo in silos:
        await cluster.restart_in_own_group(silo)
    for replica in history.list_nodes("replica"):
        recorder.phase = f"partition {silos} from the aggregator of {replica}"
        with cluster.record_outage(replica, "partition"), ExitStack() as outages:
            for silo in silos:  # Their replies are late, which justifies no refusal.
                outages.enter_context(cluster.record_outage(silo, "short_pause"))
            with cluster.drop_packets(*silos, ports=cluster.list_ports(replica)[1:]):
                await asyncio.sleep(4)
            await asyncio.sleep(5)


async def change_state_between_tiers(recorder: Recorder) -> None:
    cluster, history = recorder.cluster, recorder.history
    silos = list(history.texts)
    async with _generate_exclusions(recorder):
        for replica in history.list_nodes("replica"):
            for duration_s in SHORT_PAUSE_S, LONG_PAUSE_S:
                recorder.phase = f"retract at every silo while {replica} pauses for {duration_s} s"
                ask = await recorder.ask_question(HOT_ACCOUNT)
                async with cluster.pause_aggregator(replica, 0):
                    retractions = (recorder.retract_document(silo, ask) for silo in silos)
                    await asyncio.gather(asyncio.sleep(duration_s), *retractions)
            silo = recorder.random.choice(silos)
            recorder.phase = f"kill {silo} while {replica} pauses"
            async with cluster.pause_aggregator(replica, 0):
                await cluster.kill_nodes(silo)
                start = asyncio.create_task(cluster.start_nodes(silo))
                await asyncio.sleep(2)
            await start
            await recorder.retract_cited_document(silo)
            recorder.phase = f"revoke an investigator while {replica} pauses"
            await _revoke_investigator(recorder, replica)


async def _revoke_investigator(recorder: Recorder, paused_replica: str) -> None:
    member, name = (asker := recorder.create_asker()).split("/")
    config_file = recorder.cluster.get_member_file(member, "silo.toml")
    recorder.history.revocations.append(revocation := Revocation())
    ask_question = partial(recorder.ask_until_revoked, revocation, asker)
    await ask_question()
    async with recorder.generate_load(ask_question, EXTRA_QUERY_RATE):
        async with recorder.cluster.pause_aggregator(paused_replica, 0):
            await run_checked_command("silo", "revoke", "-c", config_file, "--investigator", name)
            revocation.acknowledged_s = time.monotonic()
            await asyncio.sleep(SHORT_PAUSE_S)
        await asyncio.sleep(1)


async def veto_one_tier(recorder: Recorder) -> None:
    """Each replica in turn is the only one with its code. One of the two vetoes hits the leaf."""
    cluster, history = recorder.cluster, recorder.history
    image_file = cluster.directory / "run/enclave.zip"
    package = cluster.directory.with_name("next") / "fedanswer"
    image_files = [package.with_name("old.zip"), package.with_name("new.zip")]

    def build_images() -> str:
        shutil.copytree(PACKAGE_DIRECTORY, package, ignore=shutil.ignore_patterns("__pycache__"))
        with (package / "common/errors.py").open("a") as file:
            file.write("\n")
        shutil.copy(image_file, image_files[0])
        return build_image(image_files[1], package)

    async def restart_replica(replica: str, image_index: int) -> None:
        await cluster.stop_nodes(replica)
        shutil.copy(image_files[image_index], image_file)
        await cluster.start_nodes(replica)

    async def remove_veto(veto: Veto) -> None:
        veto.removed_s = time.monotonic()
        await recorder.set_veto(veto.silo, veto.measurement, False)

    [old_measurement], last_silo = history.approved_measurements, list(history.texts)[-1]
    history.approved_measurements.append(measurement := await asyncio.to_thread(build_images))
    options = "--approve-measurement", measurement, "--retire-old-code", "2999-01-01"
    await cluster.change_policy(*options)
    for silo, replica in zip(history.texts, history.list_nodes("replica"), strict=False):
        recorder.phase = f"upgrade {replica}"
        await restart_replica(replica, 1)
        await asyncio.sleep(2)
        recorder.phase = f"{silo} vetoes the code of {replica}"
        with cluster.record_outage(silo, "partial_veto"):
            async with cluster.pause_aggregator(replica, 0):
                await asyncio.sleep(SHORT_PAUSE_S / 2)
                history.vetoes.append(Veto(silo, measurement, time.monotonic()))
                await recorder.set_veto(silo, measurement, True)
                await asyncio.sleep(SHORT_PAUSE_S / 2)
            await asyncio.sleep(2)
            # Clients avoid a root that lacks a silo, unless every root does.
            recorder.phase = f"{last_silo} also vetoes all code but that of {replica}"
            with cluster.record_outage(last_silo, "partial_veto"):
                await recorder.set_veto(last_silo, old_measurement, True)
                history.vetoes.append(Veto(last_silo, old_measurement, time.monotonic()))
                await asyncio.sleep(4)
                await asyncio.gather(*map(remove_veto, history.vetoes[-2:]))
                await restart_replica(replica, 0)
        await recorder.ask_question(HOT_ACCOUNT, wait_for_all=True)


async def change_policies(recorder: Recorder) -> None:
    """Batches of two policy versions, and of two rosters, meet at a leaf."""
    cluster, history = recorder.cluster, recorder.history
    directory = cluster.directory.with_name(ADDED_MEMBER)
    options = "--contact", "fraud@example.org", "--sar", "exclude"
    await run_checked_command("silo", "init", directory, "--name", ADDED_MEMBER, *options)

    async def pause_aggregators() -> None:
        for replica in itertools.cycle(history.list_nodes("replica")):
            async with cluster.pause_aggregator(replica, 0):
                await asyncio.sleep(SHORT_PAUSE_S)

    async with _generate_exclusions(recorder), asyncio.TaskGroup() as group:
        pauses = group.create_task(pause_aggregators())
        recorder.phase = "change a deadline"
        await cluster.change_policy("--grace-period-ms", 300)
        recorder.phase = "add a member"
        quorum = "--quorum", history.quorum
        await cluster.change_policy("--add-member", directory / "join-request.json", *quorum)
        history.added_members.append(ADDED_MEMBER)
        await asyncio.sleep(2)
        recorder.phase = "remove that member"
        await cluster.change_policy("--remove-member", ADDED_MEMBER, *quorum)
        await asyncio.sleep(2)
        pauses.cancel()
