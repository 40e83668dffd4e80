"""What a silo reports about itself."""

import asyncio
import os
import shutil
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedanswer.common.protocol.fanout import MAX_CLOCK_DIFFERENCE_S
from fedanswer.common.protocol.sources import LEGACY_SOURCE
from fedanswer.member.index.types import KEYLESS_FLAG
from fedanswer.member.ingest.sources import SourceState
from fedanswer.member.silo.admin.messages import (
    MAX_LISTED_COPY_IDS,
    MAX_OUTDATED_IMPORTS,
    MissingImport,
    SiloState,
    SiloStatus,
    SourceStatus,
)
from fedanswer.member.silo.config import MIN_MEMBER_LIMIT_FACTOR
from fedanswer.member.silo.record_log import MIN_FREE_BYTES
from fedanswer.member.silo.service import Silo
from fedanswer.member.silo.standby.copied_log import MAX_APPEND_S
from fedanswer.member.storage.identity_keys import compute_source_key

MAX_FAILED_SEARCHES = MAX_SLOW_APPENDS = 3  # In a row.
MAX_NAMED_IMPORTS = 5
MAX_SEARCH_DELAY_S = 5.0  # Beyond its deadline, at which a working search stops.


class Blocker(NamedTuple):
    """`cause` is a fixed word, for metrics. `waiting_for` may name the member's files."""

    state: SiloState
    cause: str
    waiting_for: str


def _is_disk_full(silo: Silo) -> bool:
    """A release needs room in the release log, and a top-up in the trust directory."""
    directories = (silo.config.release_log_directory, silo.config.trust_directory)
    return any(
        shutil.disk_usage(each).free < MIN_FREE_BYTES for each in directories if each.exists()
    )


def find_blocker(silo: Silo) -> Blocker | None:
    """Return what keeps the silo from contributing, or None if it is ready."""
    if silo.is_stopping:
        return Blocker("stopping", "stop", "")
    return (
        _find_membership_blocker(silo)  # First, because enclaves refuse an inactive member's links.
        or _find_recovery_blocker(silo)
        or _find_serving_blocker(silo)
    )


def _find_membership_blocker(silo: Silo) -> Blocker | None:
    policy, now_s = silo.identity.chain.current, time.time()
    member = policy.members_by_name.get(silo.config.member)
    is_active = member and member.is_active(now_s) and now_s < policy.expires_at_s
    if is_active or not silo.connections.get_statuses():  # A coordinator may have a newer policy.
        return None
    return Blocker("paused", "membership", "an unexpired policy in which its member is active")


def _describe_store_majority(silo: Silo) -> Blocker:
    slots = sorted(silo.store.connected_slots)
    return Blocker("recovering", "stores", f"a majority of stores (connected_slots={slots})")


def describe_missing_imports(
    missing: Sequence[MissingImport], states: Mapping[str, SourceState]
) -> str:
    """Name no old snapshot, because repeating one would delete the later imports' documents."""
    counts, imports = Counter[str](), []
    for item in missing:
        if states.get(item.source_name, SourceState()).has_snapshots:
            counts[item.source_name] += item.document_count
        else:
            imports.append(item)
    needs = [
        f"a current snapshot of {source=} ({document_count=})"
        for source, document_count in counts.items()
    ]
    if imports:
        names = ", then ".join(map(str, imports[:MAX_NAMED_IMPORTS]))
        suffix = " and others" if len(imports) > MAX_NAMED_IMPORTS else ""
        needs.append(f"the missing import of {names}{suffix}")
    return ", and ".join(needs)


def _find_recovery_blocker(silo: Silo) -> Blocker | None:
    if _is_disk_full(silo):
        return Blocker("recovering", "disk", "free disk space")
    if error := silo.release_log.write_error:
        return Blocker("recovering", "disk", f"a release log that it can write ({error.strerror})")
    if silo.imports.has_searchable_copies:
        return Blocker("recovering", "disk", "a disk on which it can restrict possible copies")
    if not silo.recovered.is_set():
        if cause := silo.ledger.incomplete_cause:
            return Blocker("recovering", "ledger", f"its complete ledger: {cause}")
        if not silo.connections.get_statuses():
            return Blocker("recovering", "coordinator", "a coordinator")
        if not silo.store.is_majority_connected:
            return _describe_store_majority(silo)
        return Blocker("recovering", "ledger", "its ledger from the stores")
    if missing := silo.imports.get_missing_imports():
        need = describe_missing_imports(missing, silo.imports.sources.get_states())
        labels = recovery.old_snapshot_labels if (recovery := silo.imports.recovery) else {}
        if old_labels := sorted({labels[s] for s in {m.source_name for m in missing} & {*labels}}):
            need += (
                f". The snapshots {old_labels} precede confirmed changes. Without a later one, run "
                "`fedanswer silo accept-loss`"
            )
        return Blocker("recovering", "missing_import", need)
    if silo.gate.lacks_word_vectors:
        need = "the policy's word vectors, from their hub or word_vector_directory"
        return Blocker("recovering", "word_vectors", need)
    return None


def _find_serving_blocker(silo: Silo) -> Blocker | None:
    policy, now_s = silo.identity.chain.current, time.time()
    if silo.gate.is_paused:
        return Blocker("paused", "pause", "`fedanswer silo resume`")
    if silo.gate.is_limit_below_minimum:
        minimum = policy.minimum_daily_limit
        need = f"a daily_limit of at least minimum_daily_limit={minimum}, and a member_daily_limit"
        return Blocker("paused", "limit", f"{need} of at least {MIN_MEMBER_LIMIT_FACTOR * minimum}")
    if time.monotonic() > silo.gate.lease_end_s:
        return _describe_store_majority(silo)
    if (
        silo.release_log.slow_append_count >= MAX_SLOW_APPENDS
        or silo.releaser.measure_log_delay_s() > MAX_SEARCH_DELAY_S
    ):
        return Blocker("recovering", "disk", f"a release log write within {MAX_APPEND_S:g} s")
    if not silo.aggregators.roots.by_link:
        return Blocker("recovering", "aggregator", "a verified aggregator")
    if silo.gate.awaits_import:
        return Blocker("recovering", "first_import", "its first import")
    if not abs(difference_s := silo.aggregators.get_clock_difference_s()) <= MAX_CLOCK_DIFFERENCE_S:
        need = f"a clock within {MAX_CLOCK_DIFFERENCE_S} s of the service's ({difference_s=:.0f})"
        return Blocker("paused", "clock", need)
    is_unanchored = silo.release_log.failure_count > silo.releaser.anchored_failure_count
    if error := silo.bookkeeper.top_up_error or (is_unanchored and silo.releaser.anchor_error):
        return Blocker("recovering", "ledger", f"a ledger that it can append to ({error})")
    if silo.releaser.quota.is_forfeited(now_s):
        need = "00:00 UTC or a higher daily_limit, because crashes have forfeited today's"
        return Blocker("paused", "limit", need)
    if silo.releaser.measure_search_delay_s() > MAX_SEARCH_DELAY_S:
        return Blocker("recovering", "search", "the end of a search that hangs, or a restart")
    if silo.releaser.failed_search_count >= MAX_FAILED_SEARCHES:
        return Blocker(
            "recovering", "search", "a search that succeeds (see `batch_failed` in its log)"
        )
    return None


def _list_sources(silo: Silo) -> list[SourceStatus]:
    counts, now_s = silo.collection.store.count_by_source(), time.time()

    def count_documents(source: str) -> int:
        return counts[key := compute_source_key(source)] + counts[key | KEYLESS_FLAG]

    sources = [
        SourceStatus(
            name=name,
            document_count=count_documents(name),
            mode=state.settings.mode,
            updated_at_s=state.updated_at_s,
            expected_interval_s=state.settings.expected_interval_s or 0.0,
            is_overdue=now_s > state.due_at_s,
            withheld_count=state.withheld_count,
        )
        for name, state in sorted(silo.imports.sources.get_states().items())
    ]
    if legacy_count := count_documents(""):
        sources.append(SourceStatus(name=LEGACY_SOURCE, document_count=legacy_count))
    return sources


async def get_status(silo: Silo) -> SiloStatus:
    """A coroutine, so that other threads read the silo's state on the event loop."""
    outdated_counts = {}
    if silo.collection.outdated_count:
        count_sources = silo.collection.count_outdated_sources
        outdated_counts = await asyncio.to_thread(count_sources, MAX_OUTDATED_IMPORTS)
    statistics = silo.collection.get_statistics()
    state, cause, waiting_for = find_blocker(silo) or Blocker("ready", "", "")
    boot, error = silo.aggregators.boot, silo.releaser.last_error
    member = silo.identity.chain.current.members_by_name.get(silo.config.member)
    return SiloStatus(
        member=silo.config.member,
        pid=os.getpid(),
        state=state,
        cause=cause,
        waiting_for=waiting_for,
        missing_imports=silo.imports.get_missing_imports(),
        sources=_list_sources(silo),
        outdated_count=silo.collection.outdated_count,
        outdated_imports=[MissingImport(*item) for item in outdated_counts.items()],
        possible_copy_count=len(copy_ids := silo.imports.possible_copies.stored_ids),
        possible_copy_ids=copy_ids[:MAX_LISTED_COPY_IDS],
        awaits_import=cause == "first_import",
        ledger_error=silo.ledger.incomplete_cause,
        has_store_loss=silo.trust.has_store_loss,
        standby_problem=silo.replicator.problem if silo.replicator else "",
        desk_problem=silo.desk.describe_problem(),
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
        clock_difference_s=silo.aggregators.get_clock_difference_s(),
        batch_error=(getattr(error, "strerror", None) or type(error).__name__) if error else "",
    )
