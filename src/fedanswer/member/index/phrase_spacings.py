"""The lookup of a phrase, which a record can space, hyphenate and punctuate differently.

`kernels.subjects.spacings` gives the same lookup for a plain phrase, without Python.
"""

import re
from collections.abc import Iterator
from itertools import chain, islice, pairwise
from typing import NamedTuple

from fedanswer.common.protocol.query import Part
from fedanswer.member.disclosure import normalize_text, split_sentences
from fedanswer.member.index.kernels.subjects.layout import (
    DIVIDED_PREFIXES,
    MAX_DIVIDED_LETTERS,
    MAX_JOINED_WORDS,
    MAX_RUN_TERMS,
    MAX_SPACINGS,
    MIN_PART_LETTERS,
    MIN_RUN_TERMS,
)
from fedanswer.member.index.sentence_cuts import hash_cut
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.parts import Lookup, Phrase, create_lookup
from fedanswer.member.text.words import split_words


class _Respacing(NamedTuple):
    """The terms of the words from `start` on, joined or divided."""

    start: int
    terms: Phrase


def create_phrase_lookup(value: str) -> Lookup:
    """Return the candidates of the phrase, and of its longest sentence, in each spacing."""
    text = normalize_text(value)
    phrases, _, argument = create_lookup(Part("phrase", text))
    sentences = [text[start:end] for start, end in split_sentences(text)]
    longest = text
    if len(sentences) > 1:
        options = {each: create_lookup(Part("phrase", each)).phrases for each in sentences}
        longest = max(options, key=lambda each: sum(map(len, options[each])))
        phrases += options[longest]
    if phrases:
        phrases.append(_hash_words(["".join(split_words(text))]))
        spacings = (_list_spacings(split_words(each)) for each in dict.fromkeys([longest, text]))
        cuts = [(hash_cut(*pair),) for pair in pairwise(_hash_words(longest.split()))]
        phrases += islice(chain(cuts, *spacings), MAX_SPACINGS)
    return Lookup(list(filter(None, dict.fromkeys(phrases))), TextCheck.PHRASE_SPELLING, argument)


def _hash_words(words: list[str]) -> Phrase:
    return tuple(term for word in words for term in list_word_terms(word))


def _list_spacings(words: list[str]) -> Iterator[Phrase]:
    """Yield runs of terms, of which a text with `words` in any other spacing has at least one.

    Each run has that spacing's last change, and so only unchanged words follow it.
    """
    own_terms = [_hash_words([word]) for word in words]
    respacings = [list(_list_respacings(words, index)) for index in range(len(words))]

    def extend_run(start: int, terms: Phrase) -> Iterator[Phrase]:
        if len(terms) >= MIN_RUN_TERMS or not start:
            yield terms[:MAX_RUN_TERMS]
            return
        for previous in [_Respacing(start - 1, own_terms[start - 1]), *respacings[start - 1]]:
            yield from extend_run(previous.start, previous.terms + terms)

    for index, options in enumerate(respacings):
        following = tuple(islice(chain(*own_terms[index + 1 :]), MAX_RUN_TERMS))
        for start, terms in options:
            yield from extend_run(start, terms + following)


def _list_respacings(words: list[str], index: int) -> Iterator[_Respacing]:
    """Yield word `index` joined with the words before it, and divided."""
    for start in range(max(index + 1 - MAX_JOINED_WORDS, 0), index):
        yield _Respacing(start, _hash_words(["".join(words[start : index + 1])]))
    for parts in _divide_word(words[index]) if len(words[index]) <= MAX_DIVIDED_LETTERS else ():
        if len(parts) > 1:
            yield _Respacing(index, _hash_words(parts))


def _divide_word(word: str, max_count: int = 3) -> Iterator[list[str]]:
    """Yield `word` as up to `max_count` English words, or as its letters and its digits."""
    if not word.isalpha():
        yield re.findall(r"\d+|[^\W\d]+", word)
        return
    for size in range(1, len(word) - 1):
        head, tail = word[:size], word[size:]
        if head in DIVIDED_PREFIXES or (size >= MIN_PART_LETTERS and get_frequencies(head).word):
            if get_frequencies(tail).word:
                yield [head, tail]
            if max_count > 2 and not get_frequencies(word).is_word:
                yield from ([head, *parts] for parts in _divide_word(tail, max_count - 1))
