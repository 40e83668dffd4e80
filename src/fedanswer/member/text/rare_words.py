"""Mentions that are one word outside the dictionary: a code word, a code of letters, a surname."""

import re
from functools import lru_cache

from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.gazetteer import AMBIGUOUS_NAMES, BRAND_WORDS, COMPANY_WORDS
from fedanswer.member.text.identifiers import get_letter_code_phrases
from fedanswer.member.text.lexicon import FUNCTION_WORDS
from fedanswer.member.text.name_finder import INTERROGATIVES, MAX_LOOKUP_TOPIC_WORDS, SIGN_OFFS
from fedanswer.member.text.question import (
    MAX_LOOKUP_WORDS,
    PROBABLE,
    Mention,
    Question,
    collect_mentions,
)
from fedanswer.member.text.vocabulary import WordClass

MIN_WORD_LENGTH = 5
MIN_UPPER_CASE_LENGTH = 8

# These spell one sound in English, German or Polish.
_CONSONANT_GROUP = re.compile(r"t?sch|tch|[cgpstwkz]h|[crs]z|ck|ng|st|(?<=[^aeiouy])s|(.)\1")
_UNPRONOUNCEABLE = re.compile(
    r"[^aeiouy]{5}|^[^aeiou][^aeiouy]{3}|[^aeiouy]{4}$|q[^aeiou]|[^aeiouy][jvx][^aeiouy]|[^aeiouynrl]x|[^aeiouyrl][jq]$"
)
_NOUN_PREFIXES = parse_words("a an by her his in near the their through via")
_NAME_WORDS = AMBIGUOUS_NAMES | BRAND_WORDS | COMPANY_WORDS
_RARE_CLASSES = frozenset([WordClass.DERIVED, WordClass.UNLISTED])
_SALUTATIONS = SIGN_OFFS | parse_words("am dear hello hey hi morning you")


@lru_cache(maxsize=1 << 15)
def _is_random(part: str) -> bool:
    """Return whether `part` has a sequence of letters that words and names seldom have."""
    if len(part) < MIN_WORD_LENGTH or not part.isascii() or "xxx" in part:  # A redaction.
        return False
    if not _UNPRONOUNCEABLE.search(part):
        return False
    letters = _CONSONANT_GROUP.sub(lambda match: "" if match[0] == "s" else match[0][0], part)
    return _UNPRONOUNCEABLE.search(letters) is not None


def list_rare_words(question: Question) -> list[int]:
    """Return the indices of the words of `question` that are in no word list."""
    if question.is_narrative or not question.is_english:
        return []
    rare = [index for index, word in enumerate(question.words) if word.word_class in _RARE_CLASSES]
    if not rare and question.text.count("-") > 1:  # "purple-elephant-kettle"
        rare = [
            index
            for index, token in enumerate(question.tokens)
            if token.kind == "word"
            and len(token.parts) > 2
            and FUNCTION_WORDS.isdisjoint(token.parts)
        ]
    return rare if len(rare) <= MAX_LOOKUP_WORDS else []


def find_random_words(question: Question, rare: list[int]) -> list[Mention]:
    """Return the words at the indices `rare` that are like "zqxjkvbw" and not part of a name."""
    tokens = question.tokens
    random = [i for i in rare if any(map(_is_random, tokens[i].parts))]
    if not random:
        return []
    max_topic_words = PROBABLE if question.is_investigative else MAX_LOOKUP_TOPIC_WORDS
    names = {i for i, word in enumerate(question.words) if word.word_class >= WordClass.UNLISTED}
    names.difference_update(random)
    # In a longer description, such a word may be a typing error.
    is_optional = sum([word.is_topic for word in question.words]) > len(random) + 3
    return collect_mentions(
        _create_mention(question, index, max_topic_words, is_optional=is_optional)
        for index in random
        if not tokens[index].text.istitle() and names.isdisjoint((index - 1, index + 1))
    )


def find_only_subject(question: Question, rare: list[int]) -> list[Mention]:
    """Return the one word among `rare` that is asked about, as in "lavozak wire transfer".

    Words such as "wire" and "fraud" describe most records, so they must not outweigh that word.
    Beside them it may also be rare English ("earthquake charity fraud"), so it is then optional.
    """
    rare = [index for index in rare if not _is_correspondent(question, index)]
    if len(rare) != 1 or len(question.keys[rare[0]]) < MIN_WORD_LENGTH:
        return []
    index = rare[0]
    token = question.tokens[index]
    if _may_continue_name(question, index - 1) or _may_continue_name(question, index + 1):
        return []
    if token.text.isupper() and len(token.key) >= MIN_UPPER_CASE_LENGTH:
        is_marked = not question.text.isupper()
        return [_create_mention(question, index, MAX_LOOKUP_TOPIC_WORDS if is_marked else 0)]
    if len(question.tokens) == len(token.parts) == 1:  # Ranking finds exactly its holders.
        return []
    max_topic_words = _rate_subject(question, index)
    is_optional = sum([word.is_topic for word in question.words]) > 1
    return [_create_mention(question, index, max_topic_words, is_optional=is_optional)]


def _may_continue_name(question: Question, index: int) -> bool:
    """Return whether token `index` and a rare word beside it can be one name."""
    if not question.get_key(index) or not question.words[index].is_topic:
        return False
    is_capitalized = question.tokens[index].text.istitle() and not question.starts_sentence(index)
    return not question.words[index].is_fraud_word and (
        is_capitalized or question.keys[index] in _NAME_WORDS
    )


def _rate_subject(question: Question, index: int) -> int:
    """Return the `max_topic_words` of the only rare word, which is token `index`."""
    if not question.is_investigative and not INTERROGATIVES.isdisjoint(question.keys):
        return 0
    is_modifier = any(
        w.is_topic or w.word_class == WordClass.LABEL for w in question.words[index + 1 : index + 2]
    )
    if question.get_key(index - 1) == "the" and not is_modifier:  # "the empire", not "the X case"
        return 0
    # A rare English noun has an article, a plural ending or another noun beside it.
    neighbors = [i for i in (index - 1, index + 1) if question.get_key(i)]
    is_proper = question.is_investigative and not (
        question.keys[index].endswith("s")
        or question.get_key(index - 1) in _NOUN_PREFIXES
        or any(question.words[neighbor].is_topic for neighbor in neighbors)
    )
    fraud_word_count = sum([word.is_topic and word.is_fraud_word for word in question.words])
    return MAX_LOOKUP_TOPIC_WORDS if is_proper else min(fraud_word_count + 1, 3)


def _is_correspondent(question: Question, index: int) -> bool:
    """Return whether token `index` is the name in a greeting or a signature."""
    is_last_line = 0 < index == len(question.keys) - 1 and question.starts_sentence(index)
    return question.get_key(index - 1) in _SALUTATIONS or (
        is_last_line and question.tokens[index].text.istitle()
    )


def _create_mention(
    question: Question, index: int, max_topic_words: int, *, is_optional: bool = False
) -> Mention:
    token = question.tokens[index]
    phrases = get_letter_code_phrases(token.key, token.parts)
    return Mention(index, index + 1, phrases, max_topic_words, is_optional)
