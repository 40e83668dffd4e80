"""The lookup of a phrase, which a record can space, hyphenate and punctuate differently."""

import re
from collections.abc import Iterator
from itertools import islice

from fedanswer.common.protocol.query import Part
from fedanswer.member.disclosure import normalize_text, split_sentences
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.parts import Lookup, create_lookup
from fedanswer.member.text.words import split_words

# A longer phrase or word is looked up only as it is spaced, which bounds the alternatives.
MAX_RESPACED_WORDS, MAX_DIVIDED_LETTERS = 12, 24
MAX_SPACINGS = 64
_MIN_PART_LETTERS = 3
_PREFIXES = ("e", "x", "co", "re", "un", "de", "on", "in", "up", "my")


def create_phrase_lookup(value: str) -> Lookup:
    """Return the candidates of the phrase's longest sentence in each of its spacings."""
    text = normalize_text(value)
    phrases, check, argument = create_lookup(Part("phrase", text))
    sentences = [text[start:end] for start, end in split_sentences(text)]
    if len(sentences) > 1:
        options = [create_lookup(Part("phrase", sentence)).phrases for sentence in sentences]
        phrases += max(options, key=lambda option: sum(map(len, option)))
        check = TextCheck.PASSAGE_SPELLING
    words = split_words(text)
    spacings = _list_spacings(words) if phrases and len(words) <= MAX_RESPACED_WORDS else iter(())
    for spacing in islice(spacings, MAX_SPACINGS):
        phrases.append(tuple(term for word in spacing for term in list_word_terms(word)))
    return Lookup(list(filter(None, dict.fromkeys(phrases))), check, argument)


def _list_spacings(words: list[str]) -> Iterator[list[str]]:
    """Yield `words` with all or two of them joined, and with one divided."""
    yield ["".join(words)]
    for index in range(len(words) - 1):
        yield [*words[:index], "".join(words[index : index + 2]), *words[index + 2 :]]
    for index, word in enumerate(words):
        for parts in _divide_word(word) if len(word) <= MAX_DIVIDED_LETTERS else ():
            yield [*words[:index], *parts, *words[index + 1 :]]


def _divide_word(word: str, max_count: int = 3) -> Iterator[list[str]]:
    """Yield `word` as up to `max_count` English words, or as its letters and its digits."""
    if not word.isalpha():
        yield re.findall(r"\d+|[^\W\d]+", word)
        return
    for size in range(1, len(word) - 1):
        head, tail = word[:size], word[size:]
        if head in _PREFIXES or (size >= _MIN_PART_LETTERS and get_frequencies(head).word):
            if get_frequencies(tail).word:
                yield [head, tail]
            if max_count > 2 and not get_frequencies(word).is_word:
                yield from ([head, *parts] for parts in _divide_word(tail, max_count - 1))
