"""Analysis of a question into the plan that silos search."""

import re
from bisect import bisect_left
from collections.abc import Sequence
from datetime import date
from functools import lru_cache

import msgspec

from fedanswer.common.errors import RefusalError
from fedanswer.common.protocol.search import (
    KEYWORD_BYTES_PER_TERM,
    MAX_DAY,
    MAX_IDENTIFIERS,
    MIN_DAY,
    TERM_CAPACITIES,
    Plan,
)
from fedanswer.member.text import vocabulary
from fedanswer.member.text.dates import extract_date_filters, has_period
from fedanswer.member.text.dictation import abbreviate_scales, join_dictated_groups
from fedanswer.member.text.filing import remove_filing_statements
from fedanswer.member.text.mentions import count_topic_words, get_label, select_mentions
from fedanswer.member.text.narratives import Narrative, parse_narrative
from fedanswer.member.text.normalization import (
    join_initials,
    join_name_fields,
    join_spelled_addresses,
    normalize_text,
)
from fedanswer.member.text.plain_questions import read_plain_question
from fedanswer.member.text.question import (
    PROBABLE,
    Mention,
    Phrase,
    Question,
    get_indices,
    get_ranking_keys,
    parse_question,
    split_sentences,
)
from fedanswer.member.text.request_frames import find_frame
from fedanswer.member.text.synonyms import hash_ranking_key
from fedanswer.member.text.terms import hash_phrase
from fedanswer.member.text.vocabulary import WordClass, classify_word

MAX_QUESTION_LENGTH = 30_000
MAX_QUESTION_WORDS = 3_000

_EPOCH_ORDINAL = date(1970, 1, 1).toordinal()
_WORD = re.compile(r"[^\W_]+")
_ASCII_SEPARATORS = {code: " " for code in range(128) if not chr(code).isalnum()}
_UNPRINTABLE = re.compile("[\x00-\x08\x0e-\x1f\x7f-\x9f\ud800-\udfff]")
_MEMBER_PHRASE = re.compile(
    r"\b(?:(?:which|what|any|other|another|member|or|and)\s(?:credit\sunions?|financial\sinstitutions?)"
    r"|(?:which|what|any|other|member)\sbank(?!\saccount))\b",
    re.IGNORECASE,
)
_ADDRESS_CUE = re.compile(r" (?:dot |@ |at \w{1,10}\.\w)")
_INITIAL_CUE = re.compile(r" and [b-z] ")
_get_term = lru_cache(maxsize=1 << 15)(hash_ranking_key)

Identifier = tuple[tuple[int, ...], ...]
Subject = tuple[Question, Mention]


class PlannedQuestion(msgspec.Struct, frozen=True):
    """A question's `plan`, which silos receive, and what only the enclave knows about it.

    `identifier_labels` (as typed, masked) are parallel to `plan.identifiers`. `words` and
    `term_counts` are parallel to `plan.terms`, which are in question order. `since` and `until`
    combine the caller's filters with those typed in `text`.
    """

    plan: Plan
    text: str
    identifier_labels: tuple[str, ...]
    words: tuple[str, ...]
    term_counts: tuple[int, ...]
    is_narrative: bool
    is_investigative: bool
    since: date | None
    until: date | None

    def __repr__(self) -> str:
        return "PlannedQuestion(...)"


def plan_question(
    question: str, since: date | None = None, until: date | None = None, today: date | None = None
) -> PlannedQuestion:
    """Return the plan of `question`. `today` resolves filters such as "in the last 30 days".

    Raises RefusalError with code `invalid_question`, `question_too_long` or `too_many_identifiers`.
    """
    if not (since and until and since > until) and (plain := read_plain_question(question)):
        return _create_plan(question, plain[0], plain[1], since, until)
    return plan_any_question(question, since, until, today)


def plan_any_question(
    question: str, since: date | None = None, until: date | None = None, today: date | None = None
) -> PlannedQuestion:
    """Plan `question` by the general path, whose result `plan_question` must equal."""
    text = _normalize_question(question)
    narrative = parse_narrative(text)
    request = _parse_text(narrative.request if narrative else remove_filing_statements(text))
    request, since, until = _apply_date_filters(request, since, until, today)
    mentions = select_mentions(request)
    if narrative:
        subjects, keys, is_optional = _read_narrative(narrative, request, mentions)
    else:
        subjects = [(request, mention) for mention in mentions]
        is_optional = bool(mentions) and all(mention.is_optional for mention in mentions)
        keys = _list_ranking_keys(request, [] if is_optional else mentions)
    is_narrative = narrative is not None
    is_investigative = is_narrative or request.is_investigative
    return _create_plan(
        question, keys, is_investigative, since, until, subjects, is_optional, is_narrative
    )


def _create_plan(
    question: str,
    keys: list[str],
    is_investigative: bool,
    since: date | None,
    until: date | None,
    subjects: Sequence[Subject] = (),
    is_optional: bool = False,
    is_narrative: bool = False,
) -> PlannedQuestion:
    identifiers = _hash_identifiers(subjects) if subjects else {}
    capacity = TERM_CAPACITIES[-1] - sum([len(p) for phrases in identifiers for p in phrases])
    words, counts = _count_terms(keys, capacity)
    if not counts and not identifiers:
        message = "question has no searchable word, identifier or name."
        raise RefusalError("invalid_question", message)
    plan = Plan(
        terms=tuple(counts),
        identifiers=tuple(identifiers),
        keywords=_join_keywords(words, len(counts) + TERM_CAPACITIES[-1] - capacity),
        first_day=since.toordinal() - _EPOCH_ORDINAL if since else MIN_DAY,
        last_day=until.toordinal() - _EPOCH_ORDINAL if until else MAX_DAY,
        is_identifier_optional=is_optional and bool(identifiers),
    )
    return PlannedQuestion(
        plan=plan,
        text=question,
        identifier_labels=tuple(identifiers.values()),
        words=words,
        term_counts=tuple(counts.values()),
        is_narrative=is_narrative,
        is_investigative=is_investigative,
        since=since,
        until=until,
    )


def _check_length(question: str) -> None:
    if len(question) > MAX_QUESTION_LENGTH:
        message = f"question has {len(question)} characters; the limit is {MAX_QUESTION_LENGTH}."
        raise RefusalError("question_too_long", message)
    if len(question) <= 2 * MAX_QUESTION_WORDS:
        return
    words = (
        question.translate(_ASCII_SEPARATORS).split()
        if question.isascii()
        else _WORD.findall(question)
    )
    word_count = len(words)
    if word_count > MAX_QUESTION_WORDS:
        message = f"question has {word_count} words; the limit is {MAX_QUESTION_WORDS}."
        raise RefusalError("question_too_long", message)


def _normalize_question(question: str) -> str:
    _check_length(question)
    text = normalize_text(question if question.isprintable() else _UNPRINTABLE.sub(" ", question))
    if len(text) > len(question):  # One compatibility character expands to as many as 18.
        _check_length(text)
    return text.strip()


def _parse_text(text: str, is_narrative: bool = False) -> Question:
    lower_case = text.lower()
    if _ADDRESS_CUE.search(lower_case):
        text = join_spelled_addresses(text)
    if "first name" in lower_case or "given name" in lower_case:
        text = join_name_fields(text)
    if " million" in lower_case or " thousand" in lower_case:
        text = abbreviate_scales(text)
    text = text.replace(" w/ ", " with ")
    if ", " in text:
        text = join_dictated_groups(text)
    if " & " in text or _INITIAL_CUE.search(lower_case):
        text = join_initials(text)
    if not is_narrative and (
        "bank " in lower_case or " union" in lower_case or "l institution" in lower_case
    ):
        text = _MEMBER_PHRASE.sub("which members", text)
    return parse_question(text, is_narrative)


def _read_narrative(
    narrative: Narrative, request: Question, requested: list[Mention]
) -> tuple[list[Subject], list[str], bool]:
    """Return the identifiers and ranking keys of `narrative`, and whether the former are optional.

    They are required only if the request asks about one of them and not about the pattern.
    """
    details = _parse_text(narrative.details, is_narrative=True)
    requested = [mention for mention in requested if mention.max_topic_words > 1]
    described = [m for m in select_mentions(details) if m.max_topic_words >= PROBABLE]
    if narrative.asks_about_party and not described:  # The party may be the asker's own customer.
        details.is_narrative = False
        described = [m for m in select_mentions(details) if m.max_topic_words >= PROBABLE]
    subjects = []
    used_keys: set[str] = set()
    for question, mentions in (details, described), (request, requested):
        for mention in mentions:
            subjects.append((question, mention))
            for token in question.tokens[mention.first : mention.last]:
                used_keys.update(get_ranking_keys(token))
    is_lookup = narrative.asks_about_party or (bool(requested) and not narrative.asks_about_pattern)
    return subjects, [key for key in narrative.ranking_keys if key not in used_keys], not is_lookup


def _apply_date_filters(
    question: Question, since: date | None, until: date | None, today: date | None
) -> tuple[Question, date | None, date | None]:
    """Intersect `since` and `until` with the filters typed in a request for records.

    A date in another sentence or in a general-knowledge question dates an event, so is no filter.
    """
    if has_period(question.text):
        sentences = split_sentences(question.text)
        for index, sentence in enumerate(sentences):
            remainder, first_day, last_day = extract_date_filters(sentence, today)
            if remainder != sentence and _requests_records(remainder, len(sentences) == 1):
                since = since if first_day == date.min else max(first_day, since or date.min)
                until = until if last_day == date.max else min(last_day, until or date.max)
                sentences[index] = remainder
        if (text := "".join(sentences)) != question.text:
            question = parse_question(text)
    if since and until and since > until:
        raise RefusalError("invalid_question", f"since={since} is after until={until}.")
    return question, since, until


def _requests_records(sentence: str, is_whole_question: bool) -> bool:
    """Return whether `sentence` addresses the consortium, or is a whole question of few words."""
    question = parse_question(sentence)
    if not vocabulary.REQUEST_WORDS.isdisjoint(question.keys):
        return True
    mentions = select_mentions(question)
    is_lookup = is_whole_question and (bool(mentions) or question.is_investigative)
    return is_lookup and count_topic_words(question, mentions) <= (1 if mentions else 6)


def _hash_identifiers(subjects: Sequence[Subject]) -> dict[Identifier, str]:
    """Return each distinct identifier's label. It keeps the alternatives that fit its share."""
    distinct: dict[Phrase, Subject] = {}
    for question, mention in subjects:
        distinct.setdefault(mention.phrases[0], (question, mention))
    if len(distinct) > MAX_IDENTIFIERS:
        message = f"question has {len(distinct)} identifiers; the limit is {MAX_IDENTIFIERS}."
        raise RefusalError("too_many_identifiers", message)
    identifiers = {}
    for question, mention in distinct.values():
        remaining = (TERM_CAPACITIES[-1] - MAX_IDENTIFIERS) // len(distinct)
        alternatives = []
        for phrase in dict.fromkeys([mention.phrases[0][:remaining], *mention.phrases]):
            if 0 < len(phrase) <= remaining:
                alternatives.append(hash_phrase(phrase))
                remaining -= len(phrase)
        identifiers[tuple(dict.fromkeys(alternatives))] = get_label(question, mention)
    return identifiers


def _list_ranking_keys(question: Question, mentions: Sequence[Mention]) -> list[str]:
    """Return the keys outside `mentions`. Boilerplate counts only if nothing else remains."""
    used = get_indices(mentions)
    if mentions:
        minimums = [WordClass.COMMON]
    elif question.is_investigative:
        used = find_frame(question.keys, question.get_separator)
        minimums = [WordClass.LABEL, WordClass.BOILERPLATE]
    else:
        minimums = [WordClass.BOILERPLATE, WordClass.FUNCTION]
    keys: list[str] = []
    for minimum in minimums:
        for index, word in enumerate(question.words):
            if word.word_class >= minimum and index not in used:
                keys += get_ranking_keys(question.tokens[index])
        if keys:
            break
    return keys


def _count_terms(keys: list[str], capacity: int) -> tuple[tuple[str, ...], dict[int, int]]:
    """Return one word and the occurrence count for each of at most `capacity` distinct terms."""
    words: dict[int, str] = {}
    counts: dict[int, int] = {}
    for key in keys:
        term = _get_term(key)
        words.setdefault(term, key)
        counts[term] = counts.get(term, 0) + 1
    if len(counts) > capacity:
        common = WordClass.COMMON
        weights = {t: counts[t] + (classify_word(words[t]).word_class > common) for t in counts}
        kept = set(sorted(weights, key=weights.__getitem__, reverse=True)[:capacity])
        counts = {term: count for term, count in counts.items() if term in kept}
    return tuple([words[term] for term in counts]), counts


def _join_keywords(words: Sequence[str], term_count: int) -> str:
    """Return the sorted `words` that fit the plan's capacity. Sorting hides their syntax."""
    capacity = TERM_CAPACITIES[bisect_left(TERM_CAPACITIES, term_count)]
    encoded = " ".join(words).encode()
    if len(encoded) > (limit := capacity * KEYWORD_BYTES_PER_TERM):
        words = encoded[: limit + 1].rpartition(b" ")[0].decode().split()
    return " ".join(sorted(words))
