"""Selection of the identifiers and names that a question is about."""

import re
from collections.abc import Sequence
from itertools import pairwise

from fedanswer.member.text import gazetteer, lexicon
from fedanswer.member.text.companies import COMPANY_ENDINGS, find_companies
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.identifiers import find_identifiers
from fedanswer.member.text.masking import (
    LABEL_WORDS,
    is_card_number,
    mask_spans,
    mask_text,
    may_hold_tax_id,
)
from fedanswer.member.text.name_finder import INTERROGATIVES, NAMING_WORDS
from fedanswer.member.text.names import find_names
from fedanswer.member.text.ordinary_names import find_ordinary_names
from fedanswer.member.text.question import (
    ALWAYS,
    PROBABLE,
    Mention,
    Question,
    get_indices,
    split_sentences,
)
from fedanswer.member.text.rare_words import find_only_subject, find_random_words, list_rare_words
from fedanswer.member.text.requested_names import MAX_OBJECT_TOKENS, find_requested_names
from fedanswer.member.text.vocabulary import WordClass

MAX_LABEL_LENGTH = 100

NAME_CUES = NAMING_WORDS.union(
    gazetteer.AMBIGUOUS_GIVEN_NAMES - {"an"},
    gazetteer.BRAND_WORDS,
    gazetteer.GIVEN_NAMES,
    gazetteer.NAME_PARTICLES,
    gazetteer.SURNAMES,
    ["called"],
)
_CORRESPONDENCE_WORDS = parse_words("any gmbh inc llc llp ltd me my you")
_HOLDER_VERBS = parse_words("blocked flagged has holds knows mentions reported saw")
_FILE_NOUNS = frozenset(["alert", "case", "file", "ref", "reference", "ticket"])
_LIST_SEPARATOR = re.compile(r"[,;/|&\n]|\b(?:or|and|plus)\b", re.IGNORECASE)


def select_mentions(question: Question) -> list[Mention]:
    """Return the mentions that are searched as identifiers, in question order."""
    if question.is_investigative or _may_be_general_knowledge(question):
        return _select_mentions(question)
    question.is_investigative = True
    mentions = _select_mentions(question)
    question.is_investigative = bool(mentions)
    return mentions


def _may_be_general_knowledge(question: Question) -> bool:
    """Return whether `question` is keywords, or one impersonal claim or open question.

    Names in those are part of the topic. No list holds every way to ask for a lookup, so any other
    question is read as one if it has a mention.
    """
    keys = question.keys
    if lexicon.FUNCTION_WORDS.isdisjoint(keys):
        return True
    is_personal = "i" in keys[:3] or not _CORRESPONDENCE_WORDS.isdisjoint(keys)  # Not "type I".
    is_request = keys[0] == "who" and question.get_key(1) in _HOLDER_VERBS
    is_request |= keys[-1] in _HOLDER_VERBS and question.text.endswith("ed?")
    if is_personal or is_request or len(split_sentences(question.text)) > 1:
        return False
    return (
        question.text.endswith(".")
        or not INTERROGATIVES.isdisjoint(keys)
        or (len(keys) > 10 and not question.text.endswith("?"))
    )


def _select_mentions(question: Question) -> list[Mention]:
    mentions = find_identifiers(question)
    # A question with an account number or an address is not about general knowledge.
    if not question.is_investigative and any(m.max_topic_words == ALWAYS for m in mentions):
        question.is_investigative = True
        if any(mention.max_topic_words != ALWAYS for mention in mentions):
            mentions = find_identifiers(question)
    used = get_indices(mentions)
    rare = [index for index in list_rare_words(question) if index not in used]
    if rare and (random_words := find_random_words(question, rare)):
        mentions += random_words
    mentions = _add_names(question, mentions)
    used = get_indices(mentions)
    may_have_subject = 0 < len(rare) <= 2  # The second may be a signature.
    if not may_have_subject and all(mention.max_topic_words == ALWAYS for mention in mentions):
        return sorted(mentions, key=lambda mention: mention.first)
    subjects = [mention for mention in mentions if not _is_own_reference(question, mention)]
    if may_have_subject and all(mention.max_topic_words <= 0 for mention in subjects):
        mentions += find_only_subject(question, rare) if used.isdisjoint(rare) else []
    if not mentions:
        return []
    mentions.sort(key=lambda mention: mention.first)
    listed = {
        mention.first
        for left, right in pairwise(mentions)
        if _is_list(question, left, right)
        for mention in (left, right)
        if mention.max_topic_words > 0
    }
    # To one uncertain mention, each of the others is a topic word, unless they form a list.
    uncertain_count = sum([m.max_topic_words != ALWAYS and m.first not in listed for m in mentions])
    topic_count = count_topic_words(question, mentions) + max(uncertain_count - 1, 0)
    mentions = [mention for mention in mentions if topic_count <= mention.max_topic_words]
    # Holding any one identifier is a match, so in "$9,500 to account 48392017" the amount must not
    # be a second identifier, whereas in "$9,500 or account 48392017" it is.
    if any(mention.max_topic_words >= max(PROBABLE, topic_count) for mention in subjects):
        return [m for m in mentions if m.max_topic_words >= PROBABLE or m.first in listed]
    return mentions


def _add_names(question: Question, mentions: list[Mention]) -> list[Mention]:
    """Return `mentions` and the names of `question`. A name replaces the mentions inside it."""
    if not COMPANY_ENDINGS.isdisjoint(question.keys):
        used = get_indices([m for m in mentions if not _may_be_in_name(question, m)])
        companies = find_companies(question, used)
        indices = get_indices(companies)
        mentions = [m for m in mentions if indices.isdisjoint(range(m.first, m.last))] + companies
    used = get_indices(mentions)
    if not _has_name_evidence(question, used):
        return mentions
    names = find_ordinary_names(question, used)
    names += find_names(question, used | get_indices(names))
    topic_count = count_topic_words(question, mentions + names)
    used |= get_indices([name for name in names if name.max_topic_words >= topic_count])
    if _has_name_evidence(question, used) and (requested := find_requested_names(question, used)):
        indices = get_indices(requested)
        names = [m for m in names if indices.isdisjoint(range(m.first, m.last))] + requested
    starts = {mention.first for mention in mentions}
    return mentions + [m for m in names if not (m.last in starts and _may_be_label(question, m))]


def _may_be_label(question: Question, mention: Mention) -> bool:
    """Return whether `mention` has no listed name and is like "codice fiscale"."""
    keys = question.keys[mention.first : mention.last]
    words = question.words[mention.first : mention.last]
    is_ordinary = all(word.word_class < WordClass.UNLISTED for word in words)
    return (
        is_ordinary or question.get_text(mention.first, mention.last).islower()
    ) and NAME_CUES.isdisjoint(keys)


def _may_be_in_name(question: Question, mention: Mention) -> bool:
    """Return whether `mention` is a code like "A1 HAUL" or "360", unlike an account number."""
    tokens = question.tokens[mention.first : mention.last]
    return sum([len(token.key) for token in tokens if token.kind != "word"]) in range(1, 5)


def _is_own_reference(question: Question, mention: Mention) -> bool:
    """Return whether `mention` is like "our case 2026-88412", which is not what is asked about."""
    preceding = question.keys[max(0, mention.first - 3) : mention.first]
    return ("our" in preceding or "my" in preceding) and not _FILE_NOUNS.isdisjoint(preceding)


def _has_name_evidence(question: Question, used: set[int]) -> bool:
    """Return False if the words outside `used` are lower-case ASCII, and unlisted ones isolated."""
    if not question.text.isascii() or not NAME_CUES.isdisjoint(question.keys):
        return True
    unlisted, follows_unlisted = WordClass.UNLISTED, False
    for index, token in enumerate(question.tokens):
        is_unlisted = question.words[index].word_class >= unlisted
        if is_unlisted and question.get_key(index - 1) in gazetteer.AMBIGUOUS_SURNAMES:
            return True
        if (
            follows_unlisted
            and (is_unlisted or len(token.key) == 1 or token.key in gazetteer.AMBIGUOUS_SURNAMES)
        ) or (token.text != token.key and index not in used and (index or len(token.parts) > 1)):
            return True
        if follows_unlisted and question.words[index].is_topic:  # "zamani dental care"
            following = question.keys[index : index + MAX_OBJECT_TOKENS - 1]
            if not gazetteer.TRADE_WORDS.isdisjoint(following):
                return True
        follows_unlisted = is_unlisted
    return False


def count_topic_words(question: Question, mentions: Sequence[Mention]) -> int:
    """Return the number of words outside `mentions` that describe a topic."""
    used = get_indices(mentions)
    return sum([word.is_topic for index, word in enumerate(question.words) if index not in used])


def _is_list(question: Question, left: Mention, right: Mention) -> bool:
    start, end = question.tokens[left.last - 1].end, question.tokens[right.first].start
    return _LIST_SEPARATOR.search(question.text, start, end) is not None and all(
        question.keys[index] in ("and", "or", "plus", "the")
        or question.words[index].word_class == WordClass.LABEL
        for index in range(left.last, right.first)
    )


def get_label(question: Question, mention: Mention) -> str:
    """Return `mention` as typed, masked in its context like an excerpt."""
    start, end = question.tokens[mention.first].start, question.tokens[mention.last - 1].end
    if ")" in question.text[start:end] and question.text.endswith("(", 0, start):
        start -= 1
    start -= question.text.endswith(("+", "$", "@", "€", "£"), 0, start)
    label = question.text[start:end]
    key = mention.phrases[0][0]
    if is_card_number(key) and label[0] != "+":
        label = mask_spans(label, [(0, len(label))])
    elif not key.isalpha() and (
        (key[:16].isdigit() and len(key) >= 16)
        or not LABEL_WORDS.isdisjoint(question.keys)
        or may_hold_tax_id(label)
    ):
        label = mask_text(question.text[max(0, start - 40) : end])[start - end :]
    label = " ".join(label.split())
    return label if len(label) <= MAX_LABEL_LENGTH else label[: MAX_LABEL_LENGTH - 1] + "…"
