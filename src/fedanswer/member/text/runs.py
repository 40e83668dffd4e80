"""Chooses where each identifier starts and ends in a run of adjacent groups.

A document is indexed under every plausible choice (`identifiers`). This likeliest one gives the
span that a question searches, and the value whose prefixes and last four digits are indexed.
"""

import re
from collections.abc import Iterator

from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.identifiers import MAX_GROUP_LENGTH, MIN_WHOLE_LENGTH
from fedanswer.member.text.lexicon import FUNCTION_WORDS
from fedanswer.member.text.words import compact_text

Run = list[re.Match[str]]

_MAX_GROUP_FREQUENCY = 3e-5
_MIN_IBAN_DIGITS = 18  # Of the IBANs that are printed with long groups.
_IBAN_START = re.compile(r"[a-z]{2} ?\d\d(?: |$)", re.IGNORECASE)
_CODE_LETTERS = re.compile(r"[A-Z]+|(?i:[^aeiouy]{2,})")
_COUNT = re.compile(r" \d| - \d\d?| \d\d?(?:st|nd|rd|th|[ap]m|x)")


def is_frequent_word(word: str) -> bool:
    """Return whether the folded `word` is too common in English to start or end a spaced code."""
    return word.isascii() and get_frequencies(word).word > _MAX_GROUP_FREQUENCY


def split_run(run: Run) -> Iterator[Run]:
    """Yield the tokens of each identifier in `run`."""
    codes = [compact_text(token[0]) for token in run]
    sizes = [0 if code.isalpha() else len(code) for code in codes]
    first = 0
    for index in range(1, len(run) + 1):
        if index == len(run) or _is_boundary(run, sizes, first, index):
            if any(sizes[first:index]):
                yield _trim_words(run[first:index], codes[first:index])
            first = index


def _is_boundary(run: Run, sizes: list[int], first: int, index: int) -> bool:
    """Return whether token `index` does not continue the identifier that starts at `first`."""
    left, right, text = run[index - 1], run[index], run[0].string
    separator = text[left.end() : right.start()]
    if "\n" in separator or ("(" in separator and not (right[0].isdigit() and sizes[index] > 1)):
        return "+" not in left[0]  # "+44 (0)20"
    size = sum(sizes[first:index])
    if not (size and sizes[index]) or max(sizes[index - 1], sizes[index]) <= 2:
        return False
    layout = list(filter(None, sizes[first:index]))
    if any(_IBAN_START.match(text, token.start()) for token in run[first:index][:3]):
        return size >= _MIN_IBAN_DIGITS and sizes[index] >= MIN_WHOLE_LENGTH
    if min(layout[-1], sizes[index]) > MAX_GROUP_LENGTH and not right[0][0].isdigit():
        return True
    if size < MIN_WHOLE_LENGTH:
        return False
    if _COUNT.fullmatch(text, left.end(), right.end()) and layout[-1] > 2:
        return True
    if layout[-1] >= MIN_WHOLE_LENGTH:
        return sizes[index] >= MIN_WHOLE_LENGTH or right[0].lstrip("(").isdigit()
    if sizes[index] >= MIN_WHOLE_LENGTH:
        return size >= 9 and not right[0].islower()
    # Numbers that are grouped alike: "415 555 0134 212 555 0177".
    is_complete = size >= (9 if len(set(layout)) > 1 else 12)
    return is_complete and sizes[index : index + len(layout)] == layout


def _trim_words(tokens: Run, codes: list[str]) -> Run:
    """Return `tokens` without the letter groups at either end that are likelier to be words."""
    indexes = [index for index, code in enumerate(codes) if not code.isalpha()]
    first, last = indexes[0], indexes[-1]
    core = "".join(codes[first : last + 1])
    if len(core) >= MIN_WHOLE_LENGTH and (core.isdigit() or first == last):
        first -= first > 0 and bool(_IBAN_START.match(tokens[0].string, tokens[first - 1].start()))
    else:
        first -= first > 0 and _is_code_group(tokens[first - 1][0])
        last += last + 1 < len(tokens) and _is_code_group(tokens[last + 1][0])
    return tokens[first : last + 1]


def _is_code_group(letters: str) -> bool:
    word = letters.lower()
    is_word = word in FUNCTION_WORDS or (len(word) > 2 and is_frequent_word(word))
    return bool(_CODE_LETTERS.fullmatch(letters)) and not is_word
