"""Gives each birth date, routing number and partial value to the span that it narrows."""

import re
from dataclasses import replace

from fedanswer.common.protocol.query import NAME_KINDS, QUALIFIER_KINDS
from fedanswer.member.query.spans import Reason, Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.text import qualifiers

# The kinds that identify nobody alone, and the kinds of span that each narrows.
NARROWING_KINDS = {
    **dict.fromkeys(["last_four", "card_last_four", "prefix"], NAME_KINDS),
    "birth_date": frozenset({"name"}),
    "routing_number": frozenset({"account", "identifier", "last_four", "prefix"}),
}
ALTERNATIVE = re.compile(r"(?i)\bor\b|[;\n]|[a-z\d]{3}[.?] [A-Z]")
_LIST_GAP = re.compile(r"(?i),? (?:and|or|&) |, ")
# After a qualifier, these say that the subject may have another.
_RESERVATION = re.compile(
    r"(?i)[ ,(?]+(?:(?:is|was|seems|looks) )?(?:or (?:any|another|other|a different|similar)"
    r"|maybe|possibly|probably|likely|approx|unconfirmed|unverified|false|fake"
    r"|not (?:sure|confirmed)|(?:may|might|could) be|i think)"
)
_OWN_ITEM = re.compile(r"(?i),? or (?:\w+\W+){0,4}")


def attach_qualifiers(question: Question, spans: list[Span]) -> list[list[Span]]:
    """Return a group for each of `spans` that narrows no other, with those that narrow it."""
    groups = {span: [span] for span in spans}
    for kind in NARROWING_KINDS:
        for run in _list_runs(question, spans, kind):
            _attach_run(question, spans, run, groups)
    shared = {s.first_peer: group[1:] for s, group in groups.items() if s.first_peer and group[1:]}
    for span, group in groups.items():  # "accounts X and Y at routing Z"
        group[1:] = group[1:] or shared.get(span.first_peer or span, [])
    return list({id(group): group for group in groups.values()}.values())


def is_doubtful(question: Question, host: Span, span: Span) -> bool:
    """Return whether the wording leaves open whether the qualifier `span` is that of `host`."""
    if _RESERVATION.match(question.text, span.end):
        return True
    if host.first_peer and span.kind == "birth_date":  # An alias stands between them.
        return False
    first, second = sorted((host, span), key=lambda each: each.start)
    text = question.text
    before, gap = text[max(first.start - 80, 0) : first.start], text[first.end : second.start]
    if span.kind == "routing_number":
        return not qualifiers.is_plain_routing_number(before, gap)
    if first is span:
        return len(gap.split()) > 3 or not qualifiers.is_plain_leading_date(before, gap)
    return not qualifiers.is_plain_birth_date(before, text[host.start : host.end], gap, "")


def _list_runs(question: Question, spans: list[Span], kind: str) -> list[list[Span]]:
    """Return the spans of `kind`. Those that one label lists form a run: "born 1984 or 1985"."""
    runs: list[list[Span]] = []
    spans = [span for span in spans if span.kind == kind]
    # In a narrative, the name before a part of a number is seldom its holder's.
    for span in spans if kind in QUALIFIER_KINDS or not question.is_narrative else ():
        is_listed = runs and _LIST_GAP.fullmatch(question.text, runs[-1][-1].end, span.start)
        runs.append([*runs.pop(), span] if is_listed else [span])
    return runs


def _attach_run(
    question: Question, spans: list[Span], run: list[Span], groups: dict[Span, list[Span]]
) -> None:
    first, is_qualifier = run[0], run[0].kind in QUALIFIER_KINDS
    hosts = _list_hosts(spans, first, groups)
    earlier = [host for host in hosts if host.start < first.start][: len(run)]
    is_paired = is_qualifier and len(earlier) == len(run) > 1  # "X and Y, born 1984 and 1979"
    if is_paired and not ALTERNATIVE.search(question.text, first.end, run[-1].start):
        for owner, span in zip(sorted(earlier, key=lambda host: host.start), run, strict=True):
            groups[owner].append(span)
            groups[span] = groups[owner]
        return
    host = _choose_host(question, hosts, first)
    for span in run:
        if host and (is_qualifier or span is first):
            groups[host].append(span)
            groups[span] = groups[host]
        elif host:  # "Marchetti, accounts ending in 8170 and 4455"
            groups[span] = [host, span]
        elif _is_lone_routing_number(question, spans, first):
            # A record that does not label it masks it as a tax ID, so both kinds are searched.
            groups[span] = [replace(span, kind="identifier")]
        elif is_qualifier:
            del groups[span]
            question.add_notice(span.start, span.end, Reason.LONE_QUALIFIER)


def _is_lone_routing_number(question: Question, spans: list[Span], span: Span) -> bool:
    """Return whether `span` is a routing number that is asked for itself."""
    if span.kind != "routing_number" or question.is_narrative:
        return False
    index = spans.index(span)
    neighbors = [(other.end, span.start) for other in spans[:index][-1:]]
    neighbors += [(span.end, other.start) for other in spans[index + 1 :][:1]]
    is_item = all(_OWN_ITEM.fullmatch(question.text, *bounds) for bounds in neighbors)
    return is_item or all(other.kind == span.kind for other in spans)


def _list_hosts(spans: list[Span], span: Span, groups: dict[Span, list[Span]]) -> list[Span]:
    """Return the spans that `span` can narrow: those before it, nearest first, and then others."""
    index = spans.index(span)
    hosts = [
        host
        for host in (*reversed(spans[max(0, index - 8) : index]), *spans[index + 1 : index + 3])
        if ("name" if host.value.isalpha() else host.kind) in NARROWING_KINDS[span.kind]
        and all(part.kind != span.kind for part in groups[host])
        and (host.is_name or not re.search(r"[@(]|[a-z]\.", host.value))
    ]
    hosts.sort(key=lambda host: span.kind == "routing_number" and host.kind == "identifier")
    return hosts


def _choose_host(question: Question, hosts: list[Span], span: Span) -> Span | None:
    gaps = {h: question.text[min(h.end, span.end) : max(h.start, span.start)] for h in hosts}
    for host, gap in gaps.items():
        if not ALTERNATIVE.search(gap):
            return host
    # A form has one field a line, and a short question can give the qualifier in its own sentence.
    is_near = span.kind in QUALIFIER_KINDS and hosts and abs(hosts[0].end - span.start) < 80
    return hosts[0] if is_near and not _OWN_ITEM.fullmatch(gaps[hosts[0]]) else None
