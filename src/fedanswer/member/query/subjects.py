"""Groups the selected spans into subjects: conjunctions of parts, with exclusions.

"X with Y" asks for both, but is often meant as either. Both readings are searched, and the looser
one is partial, since choosing one would give either a false all-clear or a false match.
"""

import re
from dataclasses import replace
from datetime import date
from enum import IntEnum
from itertools import pairwise
from typing import Literal, cast

from fedanswer.common.protocol.query import NAME_KINDS, QUALIFIER_KINDS, Part, PartKind, Subject
from fedanswer.member.query.spans import Confidence, Reason, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS

MAX_EXCLUDED_PHRASE_WORDS = 3
MAX_RELATED_SUBJECTS = 3
MIN_COMMON_NAME_FREQUENCY = 5e-7  # Of each of its words, in English text.

# The kinds that identify nobody alone, and the kinds of span that each narrows.
NARROWING_KINDS = {
    **dict.fromkeys(["last_four", "card_last_four", "prefix"], NAME_KINDS),
    "birth_date": frozenset({"name"}),
    "routing_number": frozenset({"account", "identifier", "last_four", "prefix"}),
}
_EXCLUDING_PAIRS = ("other than", "rather than", "dont want", "dont need", "not want", "not need")
_RELATING_WORDS = {"with", "w", "to", "by", "where", "who", "whose", "that", "using"}
_ALTERNATIVE = re.compile(r"(?i)\bor\b|[;\n]|[a-z\d]{3}[.?] [A-Z]")
_LISTING = re.compile(r"(?i)[,;(|]|\b(?:and|or|as|vs|aka|dba)\b")
_SAME_RECORD = re.compile(
    r"(?i)\btogether\b|\b(?:same|one|single) (?:record|case|note|file|document|report|account)\b"
    r"|\b(?:links?|connections?) between\b|\bboth\W*$"
)
_CONDITION = re.compile(r" \+ |[a-z\d] AND [a-z]|(?i:\b(both(?=\W*$| .+ and )|only (if|whe\w+))\b)")
_FRAGMENT = re.compile(
    r"\b(?i:(?:start|begin|end)(?:s|n?ing)(?: with| in)?|last (?:4|four)(?: of \w+)?|bin) "
    r"\W?([A-Z]\w*|\w*\d\w*)"
)


class _Link(IntEnum):
    LISTED = 0  # "X or Y": either matches.
    RELATED = 1  # "X with Y": an identifier matches alone, and a name does not.
    JOINED = 2  # "X + Y": only both match.


def list_subjects(question: Question, spans: list[Span]) -> list[Subject]:
    """Return the distinct subjects of `spans`, and give notice of what they leave out."""
    if question.sentences[1:]:  # There, "Nguyen" only mentions Thanh Nguyen again.
        words = {key for span in spans if span.is_name and span.tokens[1:] for key in span.keys}
        spans = [span for span in spans if span.tokens[1:] or span.tokens[0].key not in words]
    exclusions = _find_exclusions(question, spans)
    groups = _attach_qualifiers(question, [s for s in spans if s not in exclusions])
    for span in [] if groups else exclusions:
        start = (find_excluding_token(span) or span).start
        question.add_notice(start, span.end, Reason.LONE_EXCLUSION)
    subjects: dict[str, Subject] = {}
    has_fragment = _report_fragments(question, spans) and "or" not in question.keys
    for group, is_partial in _list_readings(question, _join_pairs(question, groups)):
        is_incomplete = has_fragment and group[0].kind in (*NAME_KINDS, *NARROWING_KINDS)
        # An exclusion applies to the subjects before it, or to all if it comes first.
        applied = [s for s in exclusions if not groups[0][0].start < s.start < group[0].start]
        for subject in create_subjects(group, applied, is_partial or is_incomplete):
            key = repr((subject.list_parts(), subject.exclusions)).lower()
            if key not in subjects or not subject.is_partial:
                subjects[key] = subject
    return list(subjects.values())


def _report_fragments(question: Question, spans: list[Span]) -> bool:
    """Give notice of each asked start or end of a value that has no index, and return if any."""
    has_fragment = False
    for match in () if question.is_narrative else _FRAGMENT.finditer(question.text):
        token = question.get_tokens(*match.span(1))[0]
        is_unindexed = not token.is_consumed
        for span in (span for span in spans if token in span.tokens):
            is_whole = span.kind in ("identifier", "name")
            is_unindexed = is_whole and not (span.partial_reading or span.tokens[1:])
        if is_unindexed:
            question.add_notice(*match.span(), Reason.FRAGMENT)
        has_fragment |= is_unindexed or token.is_secret
    return has_fragment


def find_excluding_token(span: Span) -> Token | None:
    """Return the word that excludes `span`: "not" in "but not the one born 1951"."""
    following_key = ""
    for index, token in enumerate([] if span.tokens[0].gap in (", ", "; ") else span.before[:7]):
        key = token.key
        if "excluding" in token.tags or f"{key} {following_key}" in _EXCLUDING_PAIRS:
            return token
        if key in ("not", "without"):  # "We have not seen X" and "X is not Y" are statements.
            before = span.before[index + 1 :][:1]
            return None if any("auxiliary" in each.tags for each in before) else token
        if token.word.is_content or token.gap.strip(" (") or key == "but":
            break
        following_key = key
    return None


def _find_exclusions(question: Question, spans: list[Span]) -> list[Span]:
    """Return the excluded spans and short phrases, and consume the words that exclude them."""
    exclusions: list[Span] = []
    if question.asked_keys.isdisjoint(WORDS["negating"]) and "than" not in question.asked_keys:
        return exclusions
    phrases = [span for span in _list_free_phrases(question) if spans[0].start < span.start]
    for span in sorted(spans + phrases, key=lambda span: span.start):
        end = exclusions[-1].end if exclusions else 0
        token = find_excluding_token(span)
        if token and (token.is_request or not question.is_narrative):
            is_excluded = span in spans or _is_contrast(question, token, span)
        else:  # A further item of a list, or the excluded person's birth date.
            gap = question.text[end : span.start].strip(" ,(").lower()
            is_excluded = end > 0 and gap in ("or", "and", "nor", "dob", "born")
        if is_excluded and span.start >= end:
            exclusions.append(span)
            question.consume_range((token or span).start, span.end)
    return exclusions


def _is_contrast(question: Question, token: Token, span: Span) -> bool:
    """Return whether `token` excludes a referent, unlike the one in ", not sure"."""
    is_referent = question.text[token.end : span.start].strip() or span.value.istitle()
    before = span.before[span.before.index(token) + 1 :][:1]
    is_new_clause = token.gap != " " or any(t.is_consumed or t.key == "but" for t in before)
    return token.key not in ("not", "without") or bool(is_referent and is_new_clause)


def _list_free_phrases(question: Question) -> list[Span]:
    """Return the short runs of content words that no subject covers, like "dentist"."""
    runs: list[list[Token]] = []
    for previous, token in pairwise(question.tokens[:1] + question.tokens):
        if token.word.is_content and not (token.is_consumed or token.key in _RELATING_WORDS):
            is_adjacent = runs and runs[-1][-1] is previous and token.gap == " "
            runs.append([*runs.pop(), token] if is_adjacent else [token])
    runs = [run for run in runs if len(run) <= MAX_EXCLUDED_PHRASE_WORDS]
    return [question.create_span(run[0].start, run[-1].end, "phrase") for run in runs]


def _attach_qualifiers(question: Question, spans: list[Span]) -> list[list[Span]]:
    """Return a group for each of `spans` that narrows no other, with those that narrow it."""
    groups = {span: [span] for span in spans}
    for kind in NARROWING_KINDS:
        for span in [span for span in spans if span.kind == kind]:
            if host := _find_host(question, spans, span, groups):
                groups[host].append(span)
                groups[span] = groups[host]
            elif all(s.kind == "routing_number" for s in spans) and not question.is_narrative:
                # A record that does not label it masks it as a tax ID, so both kinds are searched.
                groups[span] = [replace(span, kind="identifier")]
            elif kind in QUALIFIER_KINDS:
                del groups[span]
                question.add_notice(span.start, span.end, Reason.LONE_QUALIFIER)
    shared = {s.first_peer: group[1:] for s, group in groups.items() if s.first_peer and group[1:]}
    for span, group in groups.items():  # "accounts X and Y at routing Z"
        group[1:] = group[1:] or shared.get(span.first_peer or span, [])
    return list({id(group): group for group in groups.values()}.values())


def _find_host(
    question: Question, spans: list[Span], span: Span, groups: dict[Span, list[Span]]
) -> Span | None:
    """Return the span that `span` narrows: the nearest before it, or else after it."""
    index = spans.index(span)
    hosts = [
        host
        for host in (*reversed(spans[max(0, index - 8) : index]), *spans[index + 1 : index + 3])
        if ("name" if host.value.isalpha() else host.kind) in NARROWING_KINDS[span.kind]
        and all(part.kind != span.kind for part in groups[host])
        and (host.is_name or not re.search(r"[@(]|[a-z]\.", host.value))
    ]
    hosts.sort(key=lambda host: span.kind == "routing_number" and host.kind == "identifier")
    for host in hosts:
        start, end = min(host.end, span.end), max(host.start, span.start)
        if not _ALTERNATIVE.search(question.text, start, end):
            return host
    # A form has one field a line, and a short question can give the qualifier in its own sentence.
    is_near = span.kind in QUALIFIER_KINDS and hosts and abs(hosts[0].end - span.start) < 80
    return hosts[0] if is_near else None


def _join_pairs(question: Question, groups: list[list[Span]]) -> list[list[Span]]:
    """Join the groups of "both X and Y"."""
    joined = groups[:1]
    for group in groups[1:]:
        first = min(joined[-1], key=lambda span: span.start)
        is_both = "both" in question.asked_keys and "both" in first.list_keys_before(4)
        gap = question.text[max(span.end for span in joined[-1]) : group[0].start]
        is_pair = is_both and re.search(r"(?i)\band\b|&", gap) and not _ALTERNATIVE.search(gap)
        joined.append(joined.pop() + group if is_pair else group)
    return joined


def _list_readings(question: Question, groups: list[list[Span]]) -> list[tuple[list[Span], bool]]:
    """Return each conjunction to search, and whether it is only a part of what is asked."""
    spans = [span for group in groups for span in group]
    is_short = not question.is_narrative and 1 < len(groups) <= MAX_RELATED_SUBJECTS
    if is_short and "or" not in question.keys and _SAME_RECORD.search(question.text):
        groups, is_short = [spans], False
    link = min(_find_link(question, *p) for p in pairwise(groups)) if is_short else _Link.LISTED
    is_single = len(groups) == 1 and not question.is_narrative
    if is_single and (phrases := _list_conditions(question, spans)):
        # The record may say it in other words, so the subject alone is a possible match.
        return [(spans + phrases[:MAX_RELATED_SUBJECTS], False), (spans, True)]
    readings = []
    for head, *rest in groups:
        is_partial = head.confidence < Confidence.LIKELY
        if is_short and not rest:
            is_partial = _is_partial(head, spans, link)
        readings.append(([head, *rest], is_partial or link is _Link.JOINED))
    if link and all(is_partial for _, is_partial in readings):
        readings.insert(0, (spans, False))
    return readings + [
        ([replace(head, kind=p.kind, values=(p.value,)) for p in head.partial_reading] + rest, True)
        for head, *rest in groups
        if head.partial_reading
    ]


def _list_conditions(question: Question, spans: list[Span]) -> list[Span]:
    """Return the phrases that the question requires, or the location of a common name."""
    if _CONDITION.search(question.text):
        return [each for each in _list_free_phrases(question) if not each.keys & spans[0].keys]
    if (location := spans[0].location) and len(spans) == 1 and _is_common_name(spans[0]):
        return [replace(location, kind="phrase", values=(location.tokens[0].text,))]
    return []


def _is_common_name(span: Span) -> bool:
    words = [token.word for token in span.tokens]
    return all(w.is_english or w.frequencies.word > MIN_COMMON_NAME_FREQUENCY for w in words)


def _is_partial(span: Span, spans: list[Span], link: _Link) -> bool:
    is_word = span.value.isalpha()
    other_confidence = max(other.confidence for other in spans if other is not span)
    if link is _Link.RELATED and (is_word or span.is_name):
        return span.confidence <= other_confidence
    # An uncertain word beside a certain subject is often its label or its bank.
    return is_word and span.confidence < other_confidence


def _find_link(question: Question, first: list[Span], second: list[Span]) -> _Link:
    start, end, token = max(span.end for span in first), second[0].start, first[0].tokens[0]
    gap = question.text[start:end]
    if gap.startswith(" + ") or (gap.startswith(" AND ") and not question.text.isupper()):
        return _Link.JOINED
    is_requested = len(question.sentences) == 1 or token.is_request
    if not is_requested or question.get_sentence(token)[-1].end < end:
        return _Link.LISTED
    keys = {token.key for token in question.get_tokens(start, end)}
    # An identifier tells namesakes apart: "John Smith, phone 415-555-0134".
    is_attribute = first[0].is_name and not (second[0].is_name or keys & {"and", "or"})
    is_attribute &= second[0].kind in ("tax_id", "identity_document") or _is_common_name(first[0])
    # After "at" or "on", one word is likelier to be a bank or a payment system.
    is_related = keys & _RELATING_WORDS or (keys & {"at", "on"} and not second[0].value.isalpha())
    if is_attribute or (is_related and not _LISTING.search(gap)):
        return _Link.JOINED if "only" in question.keys else _Link.RELATED
    return _Link.LISTED


def _list_parts(spans: list[Span]) -> list[Part]:
    return [Part(cast(PartKind, span.kind), value) for span in spans for value in span.values]


def create_subjects(
    group: list[Span], exclusions: list[Span], is_partial: bool = False
) -> list[Subject]:
    """Return the subject of `group`, or one for each network of an IP address range."""
    parts, excluded_parts = _list_parts(group), _list_parts(exclusions)
    if len(group) == 1 and group[0].kind == "ip_range":
        return [Subject(identifiers=[part], exclusions=excluded_parts) for part in parts]
    name = next((part for part in parts if part.kind in NAME_KINDS), None)
    births = [part for part in parts if part.kind == "birth_date"]
    birth = births[0] if len(births) == 1 and "-" in births[0].value else None
    subject = Subject(
        name=name.value if name else None,
        name_kind=cast(Literal["name", "organization"], name.kind) if name else "name",
        birth_date=date.fromisoformat(birth.value) if birth else None,
        identifiers=[part for part in parts if part not in (name, birth)],
        exclusions=excluded_parts,
        is_partial=is_partial,
    )
    return [subject]
