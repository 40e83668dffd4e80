"""Analysis of a question into the plan that silos search."""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date
from functools import lru_cache
from itertools import pairwise

from fedanswer.errors import RefusalError
from fedanswer.protocol.search import MAX_DAY, MAX_IDENTIFIERS, MIN_DAY, TERM_CAPACITIES, Plan
from fedanswer.text import lexicon, vocabulary
from fedanswer.text.companies import find_companies
from fedanswer.text.dates import extract_date_filters, has_period
from fedanswer.text.filing import remove_filing_statements
from fedanswer.text.identifiers import find_identifiers
from fedanswer.text.masking import mask_text
from fedanswer.text.names import find_names
from fedanswer.text.normalization import join_spelled_addresses, normalize_text
from fedanswer.text.question import ALWAYS, PROBABLE, Mention, Question, get_indices, parse_question
from fedanswer.text.terms import get_bigrams, hash_key
from fedanswer.text.vocabulary import WordClass

MAX_QUESTION_LENGTH = 30_000
MAX_QUESTION_WORDS = 3_000
MAX_LABEL_LENGTH = 100
KEYWORD_BYTES_PER_TERM = 12

_EPOCH_ORDINAL = date(1970, 1, 1).toordinal()
_WORD = re.compile(r"[^\W_]+")
_SENTENCE_BOUNDARY = re.compile(r"(?<=[?!])(?=\s)|(?:(?<=[a-z\d]{3}\.)|(?<=\W\.))(?=\s[A-Z])")
_LIST_SEPARATOR = re.compile(r"[,;\n]|\b(?:or|and)\b", re.IGNORECASE)
_UNPRINTABLE = re.compile("[\x00-\x08\x0e-\x1f\x7f-\x9f\ud800-\udfff]")
_MEMBER_PHRASE = re.compile(
    r"\b(?:(?:which|what|any|other|another|member|or|and)\s(?:credit\sunions?|financial\sinstitutions?)"
    r"|(?:which|what|any|other|member)\sbank(?!\saccount))\b",
    re.IGNORECASE,
)
_get_term = lru_cache(maxsize=1 << 15)(hash_key)

Identifier = tuple[tuple[int, ...], ...]


@dataclass(frozen=True, slots=True, repr=False)
class PlannedQuestion:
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


def plan_question(
    question: str, since: date | None = None, until: date | None = None, today: date | None = None
) -> PlannedQuestion:
    """Return the plan of `question`. `today` resolves filters such as "in the last 30 days".

    Raises RefusalError with code `invalid_question`, `question_too_long` or `too_many_identifiers`.
    """
    _check_length(question)
    text = _prepare_text(question.strip())
    parsed, since, until = _apply_date_filters(parse_question(text), since, until, today)
    mentions = _select_mentions(parsed)
    identifiers = _hash_mentions(mentions)
    capacity = TERM_CAPACITIES[-1] - sum(len(p) for phrases in identifiers for p in phrases)
    words, counts = _count_terms(_get_ranking_keys(parsed, mentions), capacity)
    if not counts and not identifiers:
        message = "question has no searchable word, identifier or name."
        raise RefusalError("invalid_question", message)
    term_count = len(counts) + TERM_CAPACITIES[-1] - capacity
    plan = Plan(
        terms=tuple(counts),
        identifiers=tuple(identifiers),
        keywords=_join_keywords(words, term_count),
        first_day=since.toordinal() - _EPOCH_ORDINAL if since else MIN_DAY,
        last_day=until.toordinal() - _EPOCH_ORDINAL if until else MAX_DAY,
    )
    return PlannedQuestion(
        plan=plan,
        text=question,
        identifier_labels=tuple([_get_label(parsed, mention) for mention in identifiers.values()]),
        words=words,
        term_counts=tuple(counts.values()),
        is_narrative=parsed.is_narrative,
        is_investigative=parsed.is_investigative,
        since=since,
        until=until,
    )


def _check_length(question: str) -> None:
    if len(question) > MAX_QUESTION_LENGTH:
        message = f"question has {len(question)} characters; the limit is {MAX_QUESTION_LENGTH}."
        raise RefusalError("question_too_long", message)
    word_count = len(_WORD.findall(question)) if len(question) > MAX_QUESTION_WORDS else 0
    if word_count > MAX_QUESTION_WORDS:
        message = f"question has {word_count} words; the limit is {MAX_QUESTION_WORDS}."
        raise RefusalError("question_too_long", message)


def _prepare_text(question: str) -> str:
    text = normalize_text(question if question.isprintable() else _UNPRINTABLE.sub(" ", question))
    if len(text) > len(question):  # One compatibility character expands to as many as 18.
        _check_length(text)
    text = remove_filing_statements(text)
    lower_case = text.lower()
    if " dot " in lower_case or " @ " in lower_case:
        text = join_spelled_addresses(text)
    if "bank " in lower_case or " union" in lower_case or "l institution" in lower_case:
        text = _MEMBER_PHRASE.sub("which members", text)
    return text


def _apply_date_filters(
    question: Question, since: date | None, until: date | None, today: date | None
) -> tuple[Question, date | None, date | None]:
    """Intersect `since` and `until` with the filters typed in a request for records.

    A date in a narrative or a general-knowledge question dates an event, so it is no filter.
    """
    if not question.is_narrative and has_period(question.text):
        sentences = _SENTENCE_BOUNDARY.split(question.text)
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
    mentions = _select_mentions(question)
    is_lookup = is_whole_question and (bool(mentions) or question.is_investigative)
    return is_lookup and _count_topic_words(question, mentions) <= (1 if mentions else 6)


def _count_topic_words(question: Question, mentions: Sequence[Mention]) -> int:
    used, minimum = get_indices(mentions), WordClass.COMMON
    return sum([w.word_class >= minimum for i, w in enumerate(question.words) if i not in used])


def _select_mentions(question: Question) -> list[Mention]:
    """Return the mentions that restrict the search, in question order."""
    mentions = find_identifiers(question)
    mentions += find_companies(question, get_indices(mentions))
    mentions += find_names(question, get_indices(mentions))
    uncertain_count = sum([mention.max_topic_words != ALWAYS for mention in mentions])
    if uncertain_count:
        # To one uncertain mention, each of the others is a topic word.
        topic_count = _count_topic_words(question, mentions) + uncertain_count - 1
        mentions = [mention for mention in mentions if topic_count <= mention.max_topic_words]
    mentions.sort(key=lambda mention: mention.first)
    # Holding any one identifier is a match, so in "$9,500 to account 48392017" the amount must not
    # be a second identifier, whereas in "$9,500 or account 48392017" it is.
    if uncertain_count and any(mention.max_topic_words >= PROBABLE for mention in mentions):
        listed = {
            mention.first
            for left, right in pairwise(mentions)
            if _is_list(question, left, right)
            for mention in (left, right)
        }
        return [
            item for item in mentions if item.max_topic_words >= PROBABLE or item.first in listed
        ]
    return mentions


def _is_list(question: Question, left: Mention, right: Mention) -> bool:
    start, end = question.tokens[left.last - 1].end, question.tokens[right.first].start
    return _LIST_SEPARATOR.search(question.text, start, end) is not None and all(
        question.keys[index] in ("and", "or", "the")
        or question.words[index].word_class == WordClass.LABEL
        for index in range(left.last, right.first)
    )


def _hash_mentions(mentions: Sequence[Mention]) -> dict[Identifier, Mention]:
    """Return the distinct identifiers, each with as many alternatives as fit its share of terms."""
    distinct: list[Mention] = []
    seen_phrases: set[tuple[str, ...]] = set()
    for mention in mentions:
        if mention.phrases[0] not in seen_phrases:
            distinct.append(mention)
            seen_phrases.add(mention.phrases[0])
    if len(distinct) > MAX_IDENTIFIERS:
        message = f"question has {len(distinct)} identifiers; the limit is {MAX_IDENTIFIERS}."
        raise RefusalError("too_many_identifiers", message)
    identifiers = {}
    for mention in distinct:
        remaining = (TERM_CAPACITIES[-1] - MAX_IDENTIFIERS) // len(distinct)
        phrases = []
        for phrase in dict.fromkeys([mention.phrases[0][:remaining], *mention.phrases]):
            if 0 < len(phrase) <= remaining:
                phrases.append(tuple(map(hash_key, phrase)))
                remaining -= len(phrase)
        identifiers[tuple(dict.fromkeys(phrases))] = mention
    return identifiers


def _get_ranking_keys(question: Question, mentions: Sequence[Mention]) -> list[str]:
    """Return the keys outside `mentions`. Boilerplate counts only if nothing else remains."""
    used = get_indices(mentions)
    if mentions:
        minimums = [WordClass.COMMON]
    elif question.is_investigative:
        minimums = [WordClass.LABEL, WordClass.BOILERPLATE]
    else:
        minimums = [WordClass.BOILERPLATE, WordClass.FUNCTION]
    keys: list[str] = []
    for minimum in minimums:
        for index, (token, word) in enumerate(zip(question.tokens, question.words, strict=True)):
            if word.word_class < minimum or index in used or token.key in lexicon.STOP_WORDS:
                continue
            if token.kind == "unspaced":
                keys += get_bigrams(token.key) or token.key
            elif len(token.parts) == 1 or token.key.isdigit():
                keys.append(token.key)
            else:
                keys += [part for part in token.parts if part not in lexicon.FUNCTION_WORDS]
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
        weights = Counter({t: counts[t] + (not lexicon.is_common_word(words[t])) for t in counts})
        kept = dict(weights.most_common(capacity))
        counts = {term: count for term, count in counts.items() if term in kept}
    return tuple([words[term] for term in counts]), counts


def _join_keywords(words: Sequence[str], term_count: int) -> str:
    """Return the sorted `words` that fit the plan's capacity. Sorting hides their syntax."""
    capacity = next(capacity for capacity in TERM_CAPACITIES if term_count <= capacity)
    encoded = " ".join(words).encode()
    if len(encoded) > (limit := capacity * KEYWORD_BYTES_PER_TERM):
        words = encoded[: limit + 1].rpartition(b" ")[0].decode().split()
    return " ".join(sorted(words))


def _get_label(question: Question, mention: Mention) -> str:
    """Return `mention` as typed, masked in its context like an excerpt."""
    start, end = question.tokens[mention.first].start, question.tokens[mention.last - 1].end
    if ")" in question.text[start:end] and question.text.endswith("(", 0, start):
        start -= 1
    start -= question.text.endswith(("+", "$", "@", "€", "£"), 0, start)
    label = question.text[start:end]
    if sum(map(str.isdigit, label)) >= 8:
        label = mask_text(question.text[max(0, start - 40) : end])[start - end :]
    label = " ".join(label.split())
    return label if len(label) <= MAX_LABEL_LENGTH else label[: MAX_LABEL_LENGTH - 1] + "…"
