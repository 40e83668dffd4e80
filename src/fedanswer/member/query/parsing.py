"""The entry points: parse a question, make a query safe to send, and check a purpose."""

from datetime import UTC, date, datetime

from msgspec.structs import replace

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import (
    MASKED_KINDS,
    NotSearched,
    Query,
    Subject,
    validate_query,
    validate_sizes,
)
from fedanswer.common.selection import Candidate, Selection
from fedanswer.member.disclosure import find_redactions, normalize_text
from fedanswer.member.glossary.cues import add_cues
from fedanswer.member.query.lexicon import get_word
from fedanswer.member.query.lists import normalize_question
from fedanswer.member.query.patterns import list_terms
from fedanswer.member.query.proposals import propose_spans
from fedanswer.member.query.resolver import (
    list_private_texts,
    read_question,
    resolve_pattern,
    resolve_query,
)
from fedanswer.member.query.spans import PRIVATE_REASONS, Reason
from fedanswer.member.query.tokens import Question
from fedanswer.member.query.typed_parts import check_typed_parts
from fedanswer.member.text.lookups import REQUIRED_LOOKUP, classify_lookup
from fedanswer.member.text.words import compact_text, split_words, stem_word

REMOVAL_MARK = "[...]"
_SEPARATOR = "\ud800"  # No valid text has a lone surrogate.

_REQUIREMENTS = {
    "birth_date": "the form YYYY-MM-DD or YYYY",
    "amount": "a number",
    "last_four": "four digits",
    "card_last_four": "four digits",
    "prefix": "at least four characters",
    "ip_range": "CIDR notation, no wider than /8, or /16 for IPv6",
    "phrase": 'a number, or a word other than the likes of "the" and "of"',
}


def parse_question(
    question: str,
    *,
    today: date | None = None,
    select: Selection | None = None,
    default_select: Selection | None = None,
) -> Query:
    """Return the query that `question` asks. Relative dates count from `today`, in UTC by default.

    `select` chooses among the candidates. `default_select` does so only if a choice is required.

    Raises:
        SelectionRequiredError: if it needs a selection, and has neither.
        RefusalError: if it has nothing to search, has an ambiguous date or exceeds a limit.
    """
    today = today or datetime.now(UTC).date()
    query = resolve_query(Question(question), today, select, default_select)
    query = replace(query, question=question)
    _validate_query(query)
    return add_cues(query)


def list_candidates(question: str) -> list[Candidate]:
    """Return the names and values that `select` numbers."""
    return read_question(Question(question), datetime.now(UTC).date()).candidates


def _validate_query(query: Query) -> None:
    if not (query.subjects or query.pattern):
        reasons = "".join(dict.fromkeys(f" {notice.reason}" for notice in query.not_searched))
        raise RefusalError("invalid_question", f"The question has nothing to search.{reasons}")
    validate_query(query)
    for subject in query.subjects:
        for part in subject.list_parts() + subject.list_exclusions():
            is_searchable = any(map(str.isalnum, part.value))
            if part.kind in _REQUIREMENTS:  # Few queries need this slow import.
                from fedanswer.member.text.parts import list_phrases

                is_searchable = bool(list_phrases(part))
            if not is_searchable:
                requirement = _REQUIREMENTS.get(part.kind, "a letter or digit")
                message = f'The {part.kind} "{part.label}" cannot be searched.'
                raise RefusalError("invalid_question", f"{message} It needs {requirement}.")


def prepare_query(
    question: str | Query,
    since: date | None = None,
    until: date | None = None,
    *,
    select: Selection | None = None,
    default_select: Selection | None = None,
) -> Query:
    """Return the valid query to send for `question`, narrowed to `since` and `until`.

    The free-text pattern of a Query is reduced and disclosed like a question's. A second call
    changes nothing.
    """
    if isinstance(question, str):
        query = parse_question(question, select=select, default_select=default_select)
    elif select in (None, "all", "none"):
        query = _reduce_pattern(question)
    else:
        raise RefusalError("invalid_request", "Invalid select: a Query has no candidates")
    if since or until:
        typed = replace(query, since=since, until=until)
        validate_query(typed)
        since = max(filter(None, (since, query.since)), default=None)
        until = min(filter(None, (until, query.until)), default=None)
        if since and until and since > until:
            raise RefusalError(
                "invalid_question",
                f"The question's dates ({_format_dates(query)}) and the given dates "
                f"({_format_dates(typed)}) have no day in common. Remove one of them.",
            )
        query = replace(query, since=since, until=until)
    return query


def _format_dates(query: Query) -> str:
    bounds = {"since": query.since, "until": query.until}
    return " ".join(f"{name} {day}" for name, day in bounds.items() if day)


def redact_query(query: Query, *, is_parsed: bool = False) -> Query:
    """Return `query` without the restricted statements, secrets and unsearched masked values.

    Unless `is_parsed`, the asker may have edited `not_searched`, so the question is read again.
    """
    private_texts = _list_private_notices(query)
    if query.question and not is_parsed:
        private_texts |= _list_private_notices(_resolve_unselected(query.question))
        private_texts |= _list_masked_texts(query.question)
    if query.not_searched and not is_parsed:
        private_texts |= _list_removed_values(query)
    if not private_texts:
        return query
    parts = [part for each in query.subjects for part in each.list_parts() + each.list_exclusions()]
    searched = {compact_text(part.value) for part in parts}
    private_texts = {text for text in private_texts if compact_text(text) not in searched}
    if not (private_texts := {text for text in private_texts if any(map(str.isalnum, text))}):
        return query
    notices = [notice for notice in query.not_searched if notice.reason != Reason.IN_RESTRICTED]
    joined = _SEPARATOR.join([normalize_question(query.question), *(n.text for n in notices)])
    for text in sorted(private_texts, key=len, reverse=True):
        joined = joined.replace(text, REMOVAL_MARK)
    question, *texts = joined.split(_SEPARATOR)
    private_keys, remaining = set(map(compact_text, private_texts)), {}
    for notice, text in zip(notices, texts, strict=True):
        is_public = text == notice.text and private_keys.isdisjoint(_list_keys(notice.subject))
        redacted = notice if is_public else NotSearched(text, notice.reason)
        remaining[repr(redacted)] = redacted
    return replace(query, question=question, not_searched=list(remaining.values()))


def _resolve_unselected(text: str) -> Query:
    return resolve_query(Question(text), default_select="none")


def _list_disclosed_terms(query: Query) -> set[str]:
    """Return the terms that any selection leaves of `query.question`."""
    terms = _resolve_unselected(query.question).pattern.split()
    return {*terms, *resolve_query(Question(query.question), select="all").pattern.split()}


def _list_private_notices(query: Query) -> set[str]:
    return {notice.text for notice in query.not_searched if notice.reason in PRIVATE_REASONS}


def _list_masked_texts(text: str) -> set[str]:
    """Return the cards, tax IDs and identity numbers of a question, even those that it asks for."""
    question = Question(text)
    spans = [span for span in propose_spans(question, None) if span.is_masked]
    return {question.text[span.start : span.end] for span in spans}


def _list_removed_values(query: Query) -> set[str]:
    """Return the masked values of the notices, which an editor may have added to the question."""
    subjects = filter(None, (notice.subject for notice in query.not_searched))
    parts = [part for each in subjects for part in each.list_parts() + each.list_exclusions()]
    values = {part.value for part in parts if classify_lookup(part) == REQUIRED_LOOKUP}
    texts = [notice.text for notice in query.not_searched if any(map(str.isdigit, notice.text))]
    text = normalize_text("\n\n".join(texts))
    masks = find_redactions(text) if text else []
    return values | {text[each.start : each.end] for each in masks if each.rule in MASKED_KINDS}


def _list_keys(subject: Subject | None) -> list[str]:
    return [compact_text(part.value) for part in subject.list_parts()] if subject else []


def _add_negated_terms(query: Query) -> Query:
    """Map each negated word to the pattern's word of the same stem, or add it to the pattern."""
    if set(query.negated_terms).issubset(query.pattern.lower().split()):
        return query
    words = {stem_word(word): word for word in split_words(query.pattern)}
    terms = list_terms(Question(" ".join(query.negated_terms)).tokens)
    added = [term for term in terms if stem_word(term) not in words]
    negated_terms = [words.get(stem_word(term), term) for term in terms]
    return replace(query, pattern=" ".join([query.pattern, *added]), negated_terms=negated_terms)


def _reduce_pattern(query: Query) -> Query:
    """Reduce `query.pattern` until it is a fixed point."""
    validate_sizes(query)
    query = _add_negated_terms(query)
    reduced = resolve_pattern(Question(query.pattern)) if query.pattern else Query()
    # Terms from separate sentences can read as a restricted statement when they are adjacent.
    is_suspect = reduced.not_searched and query.question
    if is_suspect and _list_disclosed_terms(query).issuperset(query.pattern.split()):
        reduced = Query(pattern=" ".join(dict.fromkeys(query.pattern.split())))
    negated_terms = {*reduced.negated_terms, *query.negated_terms}
    notices = [each for each in (*query.not_searched, *reduced.not_searched) if not each.silos]
    result = replace(
        query,
        pattern=reduced.pattern,
        negated_terms=[term for term in reduced.pattern.split() if term in negated_terms],
        not_searched=[notice for notice in notices if notice.subject not in query.subjects],
    )
    if result.pattern != query.pattern:
        return _reduce_pattern(result)
    _validate_query(result)
    check_typed_parts(result)
    return add_cues(result)


def check_purpose(purpose: str, query: Query) -> None:
    """Raise RefusalError if `purpose` holds a restricted statement, or any subject."""
    names = [subject.name for subject in query.subjects if subject.name]
    names += [each.text for each in query.not_searched if each.subject and " " in each.text]
    names += [each.text for each in query.not_searched if each.reason == Reason.UNSELECTED]
    words = [word for name in names for word in name.split() if not get_word(word).is_plain]
    names += [word for word in words if len(word) > 2 and get_word(word).is_content]
    text = f" {' '.join(split_words(purpose))} "
    repeated = [name for name in names if f" {' '.join(split_words(name))} " in text]
    if private_texts := list_private_texts(purpose) + repeated:
        raise RefusalError(
            "invalid_request",
            "Every member records the purpose, so it cannot hold a name, an identifier or a "
            f'restricted statement. Remove "{private_texts[0]}". A case number belongs in the case '
            "reference, which no other member receives.",
        )
