"""Folding, word boundaries and stemming."""

import re
import unicodedata
from collections.abc import Iterable
from itertools import groupby

import Stemmer  # type: ignore[import-not-found]
from anyascii import anyascii

from fedanswer.member.text.lexicon import WORD_GROUPS

# Scripts without spaces between words: Thai, Lao, Myanmar, Khmer, kana, Han, and Hangul, whose
# particles are suffixes.
UNSPACED = "\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3041-\u30fa\u30fc\u3400-\u9fff\uac00-\ud7a3"
_INDIC = "\u0900-\u0963\u0970-\u0dff"  # Their vowel signs are not in \w.
_WORD = re.compile(
    r"((?:\d{1,3}(?:,\d{3}){1,5}|\d+)(?:\.\d\d?)?)(?![a-z\d])"
    rf"|([{UNSPACED}]+)"
    rf"|((?:[^\W_{UNSPACED}]+|[{_INDIC}]|(?<=[a-z])['\u2019](?=[a-z]))+)"
)
_CLITIC = re.compile("['\u2019\u02bb\u02bc](?:(?:s|ll|ve|re|d|m)$)?")
_ACCENT = re.compile("[\u0300-\u036f\u0591-\u05c7\u0640\u064b-\u065f]+")
_LATIN_LETTER = re.compile("[\u00df-\u00f6\u00f8-\u024f]")
_SEPARATOR = re.compile(r"[\W_]+")

# PyStemmer holds the GIL during a call, and without its cache a call keeps no state.
_STEMMER = Stemmer.Stemmer("english", 0)
GROUP_STEMS = {
    _STEMMER.stemWord(word): _STEMMER.stemWord(head) for word, head in WORD_GROUPS.items()
}


def fold_text(text: str) -> str:
    """Return `text` without case and accents."""
    if text.isascii():
        return text.lower()
    # Normalization sorts consecutive marks in quadratic time, so they are also removed first.
    decomposed = unicodedata.normalize("NFD", _ACCENT.sub("", text.casefold()))
    composed = unicodedata.normalize("NFC", _ACCENT.sub("", decomposed))
    return _LATIN_LETTER.sub(lambda match: anyascii(match[0]).lower(), composed)


def compact_text(text: str) -> str:
    """Return the folded letters and digits of `text`."""
    folded = fold_text(text)
    return folded if folded.isalnum() else _SEPARATOR.sub("", folded)


def split_words(text: str) -> list[str]:
    """Return the folded words of `text`, stop words included.

    "$9,500.00" is the word "9500". Overlapping character pairs stand for the words of a script
    without spaces.
    """
    words = []
    for number, unspaced, word in _WORD.findall(fold_text(text)):
        if word:
            words.append(word if word.isascii() and word.isalnum() else _CLITIC.sub("", word))
        elif number:
            number = number.replace(",", "")
            words.append(number.rstrip("0").rstrip(".") if "." in number else number)
        else:
            words += [unspaced[index : index + 2] for index in range(len(unspaced) - 1 or 1)]
    return words


def stem_word(word: str) -> str:
    """Return the English Snowball stem of the folded `word`, or that of its group."""
    stem = _STEMMER.stemWord(word)
    group_stem: str = GROUP_STEMS.get(stem, stem)
    return group_stem


def join_alternatives(words: Iterable[str]) -> str:
    """Return a regular expression for any of the alphanumeric `words`, which prefers the longest.

    The alternatives are nested by first character, because `re` tries them one by one.
    """
    groups = groupby(sorted(words, reverse=True), key=lambda word: word[0])
    branches = [f"{first}(?:{'|'.join(word[1:] for word in group)})" for first, group in groups]
    return f"(?:{'|'.join(branches)})"
