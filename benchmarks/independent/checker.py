"""Judge a history. Each check yields, for every case, whether it holds and its description."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from benchmarks.independent.corpus import get_account
from benchmarks.independent.history import NEVER_S, Ask, Call, History

TOP_K = 3
DEADLINE_S = 3.0
FAILOVER_DELAY_S = 0.5
MAX_ATTEMPT_COUNT = 4
# A silo that was paused for this long has lost its links, and needs RECONNECTION_S to dial again.
IDLE_TIMEOUT_S = 10.0
RECONNECTION_S = 1.0
NEW_ASKER_LAG_S = 4.0  # A silo appends new names to its ledger at least every 3 s.
REFUSAL_CODES = {"quorum_not_met", "release_limit_exceeded", "overloaded", "unavailable"}

Cases = Iterator[tuple[bool, str]]


def _describe_ask(ask: Ask) -> str:
    result = f"{ask.error_code}: {ask.error_message}"
    if ask.answer:
        outcomes = ask.answer["audit"].get("outcomes", {})
        result = f"missed={ {silo: outcomes.get(silo) for silo in ask.answer['missed_deadline']} }"
    timing = f"start_s={ask.start_s:.3f} duration_s={ask.end_s - ask.start_s:.3f}"
    return f"phase={ask.phase!r} asker={ask.asker} {timing} {result}"


def _find_possibly_down(history: History, call: Call, ignored_kind: str = "") -> set[str]:
    outages = (outage for outage in history.outages if outage.kind != ignored_kind)
    return {outage.node for outage in outages if outage.overlaps_call(call)}


def _is_service_running(history: History, call: Call) -> bool:
    """Return whether a majority of replicas and one coordinator ran throughout `call`."""
    down, replicas = _find_possibly_down(history, call), set(history.list_nodes("replica"))
    has_coordinator = bool(set(history.list_nodes("coordinator")) - down)
    return has_coordinator and 2 * len(replicas - down) > len(replicas)


def find_healthy_silos(history: History, ask: Ask) -> set[str]:
    reconnecting = {
        outage.node
        for outage in history.outages
        if outage.kind == "pause"
        and outage.end_s - outage.start_s > IDLE_TIMEOUT_S
        and 0 <= ask.start_s - outage.end_s < RECONNECTION_S
    }
    return set(history.texts) - _find_possibly_down(history, ask) - reconnecting - {*ask.excluded}


def _group_documents(history: History) -> dict[tuple[str, str], list[str]]:
    document_ids = defaultdict(list)
    for silo, texts in history.texts.items():
        for document_id in texts:
            document_ids[silo, get_account(document_id)].append(document_id)
    return document_ids


def _list_cited(history: History, ask: Ask) -> list[tuple[str, str]]:
    return [
        (citation["silo"], history.references[citation["silo"]].get(citation["reference"]) or "")
        for citation in ask.answer["citations"]
    ]


def check_confidentiality(history: History) -> Cases:
    """P1. A silo's own data directory must hold its canary, which shows that the scan works."""
    for scan in history.scans:
        is_owner = scan.node in history.texts and scan.location == "data"
        yield scan.canary_owners == [scan.node] * is_owner, repr(scan)


def check_fetches(history: History) -> Cases:
    """P2, and that only the asker can fetch."""
    asks = {ask.answer["id"]: ask for ask in history.list_answered()}
    yield len(asks) == len(history.list_answered()), "Two answers have the same ID"
    for fetch in history.fetches:
        ask = asks.get(fetch.answer_id)
        if ask is None:
            is_valid = fetch.error_code == "not_found"
        elif ask.asker != fetch.asker:
            is_valid = fetch.error_code in ("not_found", "forbidden")
        elif fetch.answer:
            has_same_bytes = not (ask.output and fetch.output) or ask.output == fetch.output
            is_valid = fetch.answer == ask.answer and has_same_bytes
        else:
            may_fail = not fetch.must_succeed and not _is_service_running(history, fetch)
            is_valid = may_fail and fetch.error_code == "unavailable"
        result = f"{fetch.error_code}: {fetch.error_message}" if fetch.error_code else "answered"
        yield is_valid, f"answer_id={fetch.answer_id[:16]} start_s={fetch.start_s:.3f} {result}"


def check_silo_lists(history: History) -> Cases:
    """P3: the lists partition the roster, a quorum contributed, and no silo that was down did."""
    for ask in history.list_answered():
        contributed, excluded = ask.answer["contributed"], ask.answer["excluded"]
        down = {outage.node for outage in history.outages if outage.covers_call(ask)}
        is_valid = (
            sorted(contributed + ask.answer["missed_deadline"] + excluded) == sorted(history.texts)
            and sorted(excluded) == sorted(ask.excluded)
            and len(contributed) >= history.quorum
            and down.isdisjoint(contributed)
        )
        yield is_valid, _describe_ask(ask)


def check_citations(history: History) -> Cases:
    """P3: exactly the contributors that hold the account are cited, with their own text."""
    document_ids = _group_documents(history)
    retraction_times = defaultdict(list)
    for item in history.retractions:
        retraction_times[item.silo, get_account(item.document_id)].append(item.start_s)
    for ask in history.list_answered():
        cited = _list_cited(history, ask)
        counts = Counter(silo for silo, _ in cited)
        is_valid = len(set(cited)) == len(cited) and set(counts) <= set(ask.answer["contributed"])
        for (silo, document_id), citation in zip(cited, ask.answer["citations"], strict=True):
            is_valid &= get_account(document_id) == ask.account
            is_valid &= citation["excerpt"] in (None, history.texts[silo].get(document_id))
        for silo in ask.answer["contributed"]:
            key = silo, ask.account
            retracted_count = sum(start_s <= ask.end_s for start_s in retraction_times[key])
            is_valid &= counts[silo] >= min(TOP_K, len(document_ids[key]) - retracted_count)
        yield is_valid, _describe_ask(ask)


def check_retractions(history: History) -> Cases:
    """P4. A case is one acknowledged retraction of a document that had been cited."""
    last_cited_s: dict[tuple[str, str], float] = defaultdict(float)
    for ask in history.list_answered():
        for key in _list_cited(history, ask):
            last_cited_s[key] = max(last_cited_s[key], ask.start_s)
    for retraction in history.retractions:
        if retraction.acknowledged_s < NEVER_S:
            cited_s = last_cited_s[retraction.silo, retraction.document_id]
            yield cited_s < retraction.acknowledged_s, f"{retraction} has cited_s={cited_s}"


def _may_omit_asker(history: History, silo: str, asker: str) -> bool:
    """docs/threat-model.md: a new name is lost only with both the silo's disk and an aggregator."""
    first = min((ask for ask in history.asks if ask.asker == asker), key=lambda ask: ask.start_s)
    restarts = [
        outage
        for outage in history.outages
        if history.roles[outage.node] == "replica" and outage.kind in ("kill", "stop")
    ]
    return any(
        0 <= crash.effective_s - first.start_s <= NEW_ASKER_LAG_S
        and any(first.start_s <= each.effective_s <= crash.end_s for each in restarts)
        for crash in history.outages
        if crash.node == silo and crash.kind == "kill" and crash.has_lost_data
    )


def check_limits(history: History) -> Cases:
    """P5: passages received <= the silo's reported usage <= the limit."""
    counts = Counter(
        (ask.answer["audit"]["asked_at"][:10], citation["silo"], ask.asker)
        for ask in history.list_answered()
        for citation in ask.answer["citations"]
    )
    last_day = max(day for day, _, _ in counts)
    for (day, silo, asker), count in counts.items():
        usage = history.usage[silo].get(asker, 0) if day == last_day else count
        if not usage and _may_omit_asker(history, silo, asker):
            usage = count
        yield count <= usage <= history.daily_limit, f"{silo=} {asker=} {count=} {usage=}"


def _may_be_exhausted(history: History, ask: Ask) -> bool:
    """Return whether the highest charge that the design allows leaves fewer than TOP_K passages."""
    document_ids, charges = _group_documents(history), Counter[str]()
    for outage in history.outages:
        if outage.kind == "kill" and outage.node in history.texts and outage.start_s < ask.end_s:
            charges[outage.node] += max(TOP_K, history.daily_limit // 20)
    for other in history.asks:
        if other is not ask and other.asker == ask.asker and other.start_s < ask.end_s:
            is_slow = other.end_s - other.start_s > FAILOVER_DELAY_S
            may_repeat = is_slow or _find_possibly_down(history, other)
            for silo in history.texts:
                passage_count = min(TOP_K, len(document_ids[silo, other.account]))
                charges[silo] += passage_count * (MAX_ATTEMPT_COUNT if may_repeat else 1)
    return max(charges.values(), default=0) + TOP_K > history.daily_limit


def check_refusals(history: History) -> Cases:
    """Every refusal has the cause that its code names. No scenario overloads the service."""
    for ask in history.asks:
        if ask.answer:
            is_valid = True
        elif ask.error_code == "release_limit_exceeded":
            is_valid = _may_be_exhausted(history, ask)
        elif ask.error_code in ("invalid_question", "question_too_long", "too_many_identifiers"):
            is_valid = not ask.account.isdigit()
        elif not _is_service_running(history, ask):
            is_valid = ask.error_code in REFUSAL_CODES
        else:
            down = _find_possibly_down(history, ask, "short_pause") | set(ask.excluded)
            is_below_quorum = len(set(history.texts) - down) < history.quorum
            is_valid = is_below_quorum and ask.error_code == "quorum_not_met"
        yield is_valid, _describe_ask(ask)


def check_completeness(history: History) -> Cases:
    """With `wait_for_all` every healthy silo contributes, even one that has just started."""
    for ask in history.list_answered():
        if ask.wait_for_all:
            missed = find_healthy_silos(history, ask) - set(ask.answer["contributed"])
            yield not missed, _describe_ask(ask)


def check_deadline(history: History) -> Cases:
    """A command's duration includes the interpreter's start, so only SDK calls are cases."""
    for ask in history.asks:
        if ask.exit_code is None and _is_service_running(history, ask):
            yield ask.end_s - ask.start_s <= DEADLINE_S, _describe_ask(ask)


def check_interface(history: History) -> Cases:
    """Exit codes, and the consistency of an answer's fields."""
    for call in [*history.asks, *history.fetches]:
        if call.exit_code is not None:
            is_valid = call.exit_code == (0 if call.answer else 3)
            yield is_valid, f"exit_code={call.exit_code} error_code={call.error_code}"
    for ask in history.list_answered():
        answer, citations = ask.answer, ask.answer["citations"]
        numbers = list(range(1, len(citations) + 1))
        matched = [(n, match["silo"]) for match in answer["matches"] for n in match["citations"]]
        is_valid = (
            answer["question"] == ask.question
            and [citation["number"] for citation in citations] == numbers
            and sorted(matched) == [(item["number"], item["silo"]) for item in citations]
            and set(map(int, re.findall(r"\[(\d+)\]", answer["text"]))) == set(numbers)
            and sum(item["excerpt"] is not None for item in citations) == min(10, len(citations))
        )
        yield is_valid, _describe_ask(ask)


CHECKS: dict[str, Callable[[History], Cases]] = {
    "p1_canaries": check_confidentiality,
    "p2_fetches": check_fetches,
    "p3_lists": check_silo_lists,
    "p3_citations": check_citations,
    "p4_retractions": check_retractions,
    "p5_limits": check_limits,
    "refusals": check_refusals,
    "completeness": check_completeness,
    "deadline": check_deadline,
    "interface": check_interface,
}
