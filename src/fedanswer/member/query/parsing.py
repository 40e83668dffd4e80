"""The entry points: parse a question, make a query safe to send, and check a purpose."""

from datetime import UTC, date, datetime

from msgspec.structs import replace

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.query import NotSearched, Query, validate_query
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.glossary.cues import add_cues
from fedanswer.member.query.patterns import list_terms
from fedanswer.member.query.resolver import list_private_texts, resolve_pattern, resolve_query
from fedanswer.member.query.spans import PRIVATE_REASONS, Reason
from fedanswer.member.query.tokens import Question
from fedanswer.member.text.words import split_words, stem_word

REMOVAL_MARK = "[...]"

_REQUIREMENTS = {
    "birth_date": "the form YYYY-MM-DD or YYYY",
    "amount": "a number",
    "last_four": "four digits",
    "card_last_four": "four digits",
    "prefix": "at least four characters",
    "ip_range": "CIDR notation, no wider than /8, or /16 for IPv6",
    "phrase": 'a number, or a word other than the likes of "the" and "of"',
}


def parse_question(question: str, *, today: date | None = None) -> Query:
    """Return the query that `question` asks. Relative dates count from `today`, in UTC by default.

    Raises RefusalError if it has nothing to search, has an ambiguous date or exceeds a limit.
    """
    query = resolve_query(Question(question), today or datetime.now(UTC).date())
    query = replace(query, question=question)
    _validate_query(query)
    return add_cues(query)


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
    question: str | Query, since: date | None = None, until: date | None = None
) -> Query:
    """Return the valid query to send for `question`, narrowed to `since` and `until`.

    The free-text pattern of a Query is reduced and disclosed like a question's. A second call
    changes nothing.
    """
    query = parse_question(question) if isinstance(question, str) else _reduce_pattern(question)
    if since or until:
        since = max(filter(None, (since, query.since)), default=None)
        until = min(filter(None, (until, query.until)), default=None)
        query = replace(query, since=since, until=until)
        validate_query(query)
    return query


def redact_query(query: Query, *, is_parsed: bool = False) -> Query:
    """Return `query` without the restricted statements, secrets and unsearched masked values.

    Unless `is_parsed`, the asker may have edited `not_searched`, so the question is read again.
    """
    is_read = is_parsed or not query.question
    parsed = query if is_read else resolve_query(Question(query.question))
    notices = (*parsed.not_searched, *query.not_searched)
    texts = {notice.text for notice in notices if notice.reason in PRIVATE_REASONS}
    texts -= {part.value for subject in query.subjects for part in subject.list_parts()}
    if not (texts := {text for text in texts if any(map(str.isalnum, text))}):
        return query

    def redact_text(text: str) -> str:
        for private_text in sorted(texts, key=len, reverse=True):
            text = text.replace(private_text, REMOVAL_MARK)
        return text

    remaining = []
    for notice in query.not_searched:
        text = redact_text(notice.text)
        redacted = notice if text == notice.text else NotSearched(text, notice.reason)
        if redacted not in remaining and notice.reason != Reason.IN_RESTRICTED:
            remaining.append(redacted)
    question = redact_text(normalize_text(query.question))
    return replace(query, question=question, not_searched=remaining)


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
    query = _add_negated_terms(query)
    reduced = resolve_pattern(Question(query.pattern))
    if reduced.not_searched and query.question:
        # Terms from separate sentences can read as a restricted statement when they are adjacent.
        disclosed_terms = resolve_query(Question(query.question)).pattern.split()
        if set(disclosed_terms).issuperset(query.pattern.split()):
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
    return add_cues(result)


def check_purpose(purpose: str, query: Query) -> None:
    """Raise RefusalError if `purpose` holds a restricted statement, or any subject."""
    names = [subject.name for subject in query.subjects if subject.name]
    names += [each.text for each in query.not_searched if each.subject and " " in each.text]
    repeated = [name for name in names if f" {name.lower()} " in f" {purpose.lower()} "]
    if private_texts := list_private_texts(purpose) + repeated:
        raise RefusalError(
            "invalid_request",
            "Every member records the purpose, so it cannot hold a name, an identifier or a "
            f'restricted statement. Remove "{private_texts[0]}". A case number belongs in the case '
            "reference, which no other member receives.",
        )
