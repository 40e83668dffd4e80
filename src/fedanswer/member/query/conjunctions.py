"""Groups the selected spans into subjects: conjunctions of parts, with exclusions."""

import re
from datetime import date
from typing import Literal, cast

from fedanswer.common.protocol.query import NAME_KINDS, QUALIFIER_KINDS, Part, PartKind, Subject
from fedanswer.member.query import vocabulary
from fedanswer.member.query.spans import Span
from fedanswer.member.query.tokens import Question, Token

MAX_EXCLUDED_PHRASE_WORDS = 3
MAX_RELATED_SUBJECTS = 3

_NUMBER_KINDS = frozenset({"account", "identifier", "last_four", "prefix"})
# The kinds that identify nobody alone, and the kinds of span that each narrows.
NARROWING_KINDS = {
    "last_four": NAME_KINDS,
    "card_last_four": NAME_KINDS,
    "birth_date": frozenset({"name"}),
    "routing_number": _NUMBER_KINDS,
}
_ALTERNATIVE = re.compile(r"\bor\b|[;\n]|[a-z\d]{3}[.?] [A-Z]", re.IGNORECASE)
_SAME_RECORD = re.compile(
    r"\btogether\b|\b(?:same|one|single) (?:record|case|note|file|document|report|account)\b"
    r"|\b(?:links?|connections?) between\b|\bboth\W*$",
    re.IGNORECASE,
)
_CONTRAST = re.compile(r"(?:\bbut|[,;(.?-]) ?\Z", re.IGNORECASE)


def find_excluding_token(question: Question, offset: int) -> Token | None:
    """Return the word that excludes the text at `offset`: "not" in "but not the one born 1951"."""
    if question.text.endswith((", ", "; "), 0, offset):
        return None
    tokens = question.list_tokens_before(offset, 7)
    for index, token in enumerate(tokens):
        key = token.word.key
        is_comparison = (
            key in ("other", "rather") and index and tokens[index - 1].word.key == "than"
        )
        is_refusal = (
            key in ("dont", "not") and index and tokens[index - 1].word.key in ("want", "need")
        )
        if key in vocabulary.EXCLUDING_WORDS or is_comparison or is_refusal:
            return token
        if key in ("not", "without"):
            # "We have not seen X" and "X is not Y" are statements.
            is_statement = any(
                t.word.key in vocabulary.AUXILIARIES for t in tokens[index + 1 : index + 2]
            )
            return None if is_statement else token
        if (
            token.word.word_class not in ("grammar", "request")
            or token.gap.strip(" (")
            or key == "but"
        ):
            break
    return None


def group_spans(
    question: Question, spans: list[Span]
) -> tuple[list[list[Span]], list[Span], list[Span]]:
    """Return the conjunctions among `spans`, the exclusions, and the qualifiers of nothing."""
    exclusions = _find_exclusions(question, spans)
    spans = [span for span in spans if span not in exclusions]
    groups = {span: [span] for span in spans}
    unattached = []
    for kind, host_kinds in NARROWING_KINDS.items():
        for index, span in enumerate(spans):
            if span.kind != kind:
                continue
            hosts = _find_hosts(question, spans, index, host_kinds, groups)
            for host in hosts:
                groups[host].append(span)
                groups[span] = groups[host]
            if (
                not hosts
                and kind == "routing_number"
                and all(s.kind == kind for s in spans)
                and not question.is_narrative
            ):
                # A record that does not label it masks it as a tax ID, so both kinds are searched.
                groups[span] = [Span(span.start, span.end, "identifier", span.values)]
            elif not hosts and kind in QUALIFIER_KINDS:
                unattached.append(groups.pop(span)[0])
    distinct = list({id(group): group for group in groups.values()}.values())
    return _join_conjunctions(question, distinct), exclusions, unattached


def _find_exclusions(question: Question, spans: list[Span]) -> list[Span]:
    """Return the excluded spans and short phrases, and consume the words that exclude them."""
    exclusions: list[Span] = []
    keys = question.request_keys if question.is_narrative else question.keys
    if keys.isdisjoint(vocabulary.NEGATING_WORDS) and "than" not in keys:
        return exclusions
    for span in sorted(spans + _list_free_phrases(question), key=lambda span: span.start):
        if exclusions and span.start < exclusions[-1].end:
            continue
        token = find_excluding_token(question, span.start)
        if token and (token.is_request or not question.is_narrative):
            is_excluded = span in spans or _is_contrast(question, token, span)
        elif exclusions:  # A further item of a list, or the excluded person's birth date.
            gap = question.text[exclusions[-1].end : span.start].strip(" ,(").lower()
            is_excluded = gap in ("or", "and", "nor", "dob", "born")
        else:
            continue
        if is_excluded and (span in spans or spans[0].start < span.start):
            exclusions.append(span)
            question.consume_range((token or span).start, span.end)
    return exclusions


def _is_contrast(question: Question, token: Token, span: Span) -> bool:
    """Return whether `token` excludes a referent, unlike the one in ", not sure"."""
    if token.word.key not in ("not", "without"):
        return True
    is_referent = bool(question.text[token.end : span.start].strip()) or span.values[0].istitle()
    follows_subject = any(each.is_consumed for each in question.list_tokens_before(token.start, 1))
    return is_referent and bool(
        follows_subject or _CONTRAST.search(question.text, max(0, token.start - 5), token.start)
    )


def _list_free_phrases(question: Question) -> list[Span]:
    """Return the short runs of content words that no subject covers, like "dentist"."""
    runs: list[list[Token]] = [[]]
    for token in question.tokens:
        is_free = not token.is_consumed and token.word.word_class not in ("grammar", "request")
        if runs[-1] and not (is_free and token.gap == " "):
            runs.append([])
        if is_free:
            runs[-1].append(token)
    ranges = [
        (run[0].start, run[-1].end) for run in runs if 0 < len(run) <= MAX_EXCLUDED_PHRASE_WORDS
    ]
    return [Span(start, end, "phrase", (question.text[start:end],)) for start, end in ranges]


def _find_hosts(
    question: Question,
    spans: list[Span],
    index: int,
    host_kinds: frozenset[str],
    groups: dict[Span, list[Span]],
) -> list[Span]:
    """Return the spans that `spans[index]` narrows: the nearest before it, or else after it."""
    span = spans[index]
    is_qualifier = span.kind in QUALIFIER_KINDS
    candidates = [
        host
        for host in (*reversed(spans[max(0, index - 8) : index]), *spans[index + 1 : index + 3])
        if ("name" if host.values[0].isalpha() else host.kind) in host_kinds
        and all(part.kind != span.kind for part in groups[host])
    ]
    if span.kind == "routing_number":
        candidates = [host for host in candidates if not re.search(r"[@(]|[a-z]\.", host.values[0])]
        candidates.sort(key=lambda host: host.kind == "identifier")
        is_shared = (
            question.keys & {"accounts", "accts"} and sum(s.kind == span.kind for s in spans) == 1
        )
        if is_shared and (accounts := [host for host in candidates if host.kind == "account"]):
            return accounts
    for host in candidates:
        gap = question.text[min(host.end, span.end) : max(host.start, span.start)]
        if not _ALTERNATIVE.search(gap):
            return [host]
    # A form has one field a line, and a short question can give the qualifier in its own sentence.
    return (
        candidates[:1]
        if is_qualifier and candidates and abs(candidates[0].end - span.start) < 80
        else []
    )


def _join_conjunctions(question: Question, groups: list[list[Span]]) -> list[list[Span]]:
    """Join "both X and Y", and all groups of a request for one record that holds them together."""
    if len(groups) < 2:
        return groups
    if (
        not question.is_narrative
        and len(groups) <= MAX_RELATED_SUBJECTS
        and "or" not in question.keys
        and _SAME_RECORD.search(question.text)
    ):
        return [[span for group in groups for span in group]]
    joined = groups[:1]
    for group in groups[1:]:
        first = min(joined[-1], key=lambda span: span.start)
        before = question.list_tokens_before(first.start, 4)
        is_both = any(
            t.word.key == "both" and (t.is_request or not question.is_narrative) for t in before
        )
        gap = question.text[max(span.end for span in joined[-1]) : group[0].start]
        if is_both and re.search(r"\band\b|&", gap, re.IGNORECASE) and not _ALTERNATIVE.search(gap):
            joined[-1] = joined[-1] + group
        else:
            joined.append(group)
    return joined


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
