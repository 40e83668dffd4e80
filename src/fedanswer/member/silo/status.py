"""What a silo reports about itself."""

import asyncio
import os
import shutil
import time

from fedanswer.member.silo.admin.messages import (
    MAX_OUTDATED_IMPORTS,
    MissingImport,
    SiloState,
    SiloStatus,
)
from fedanswer.member.silo.record_log import EXTENSION_BYTES
from fedanswer.member.silo.service import Silo

FIRST_IMPORT_CAUSE = "its first import"
MAX_NAMED_IMPORTS = 5
MIN_FREE_BYTES = 2 * EXTENSION_BYTES


def _is_disk_full(silo: Silo) -> bool:
    """A release needs room in the release log, and a top-up in the trust directory."""
    directories = (silo.config.release_log_directory, silo.config.trust_directory)
    return any(
        shutil.disk_usage(each).free < MIN_FREE_BYTES for each in directories if each.exists()
    )


def get_state(silo: Silo) -> tuple[SiloState, str]:
    """Return the state and what keeps it from being `ready`."""
    if silo.is_stopping:
        return "stopping", ""
    if _is_disk_full(silo):
        return "recovering", "free disk space"
    if error := silo.release_log.write_error:
        return "recovering", f"a release log that it can write ({error.strerror})"
    if not silo.recovered.is_set():
        if cause := silo.ledger.incomplete_cause:
            return "recovering", f"its complete ledger: {cause}"
        if not silo.connections.get_statuses():
            return "recovering", "a coordinator"
        if not silo.store.is_majority_connected:
            slots = sorted(silo.store.connected_slots)
            return "recovering", f"a majority of stores (connected_slots={slots})"
        return "recovering", "its ledger from the stores"
    if missing := silo.imports.get_missing_imports():
        names = ", then ".join(map(str, missing[:MAX_NAMED_IMPORTS]))
        suffix = " and others" if len(missing) > MAX_NAMED_IMPORTS else ""
        return "recovering", f"the missing import of {names}{suffix}"
    if silo.gate.lacks_word_vectors:
        return "recovering", "the policy's word vectors, from their hub or word_vector_directory"
    if silo.gate.is_paused:
        return "paused", "`fedanswer silo resume`"
    if silo.gate.is_limit_below_minimum:
        minimum = silo.identity.chain.current.minimum_daily_limit
        return "paused", f"a daily_limit of at least minimum_daily_limit={minimum}"
    if time.monotonic() > silo.gate.lease_end_s:
        return (
            "recovering",
            f"a majority of stores (connected_slots={sorted(silo.store.connected_slots)})",
        )
    if not silo.aggregators.measurements:
        return "recovering", "a verified aggregator"
    if silo.gate.awaits_import:
        return "recovering", FIRST_IMPORT_CAUSE
    return "ready", ""


async def get_status(silo: Silo) -> SiloStatus:
    """A coroutine, so that other threads read the silo's state on the event loop."""
    outdated_counts = {}
    if silo.collection.outdated_count:
        count_sources = silo.collection.count_outdated_sources
        outdated_counts = await asyncio.to_thread(count_sources, MAX_OUTDATED_IMPORTS)
    statistics = silo.collection.get_statistics()
    state, waiting_for = get_state(silo)
    boot, error = silo.aggregators.boot, silo.releaser.last_error
    member = silo.identity.chain.current.members_by_name.get(silo.config.member)
    return SiloStatus(
        member=silo.config.member,
        pid=os.getpid(),
        state=state,
        waiting_for=waiting_for,
        missing_imports=silo.imports.get_missing_imports(),
        outdated_count=silo.collection.outdated_count,
        outdated_imports=[MissingImport(*item) for item in outdated_counts.items()],
        awaits_import=waiting_for == FIRST_IMPORT_CAUSE,
        ledger_error=silo.ledger.incomplete_cause,
        has_store_loss=silo.trust.has_store_loss,
        release_copy_problem=silo.release_log.describe_copy_problem(),
        is_disk_full=_is_disk_full(silo),
        boot_counter=boot.counter if boot else None,
        policy_version=silo.identity.chain.version,
        registered_until_s=member.registered_until_s if member else 0,
        daily_limit=silo.config.daily_limit,
        document_count=statistics.document_count,
        passage_count=statistics.passage_count,
        retracted_count=statistics.retracted_count,
        disk_bytes=statistics.disk_bytes,
        vetoed_measurements=sorted(silo.identity.vetoed_measurements),
        links=silo.connections.get_statuses(),
        clock_difference_s=silo.gate.clock_difference_s,
        batch_error=(getattr(error, "strerror", None) or type(error).__name__) if error else "",
    )
