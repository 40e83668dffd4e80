"""Chooses where each identifier starts and ends in a run of adjacent groups.

A document is indexed under every plausible choice (`identifiers`). This likeliest one gives the
span that a question searches, and the value whose prefixes and last four digits are indexed.
"""

import re
from collections.abc import Iterator

from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.identifiers import MAX_GROUP_LENGTH, MIN_WALLET_LENGTH, MIN_WHOLE_LENGTH
from fedanswer.member.text.lexicon import FUNCTION_WORDS
from fedanswer.member.text.words import compact_text

Run = list[re.Match[str]]

MAX_EDGE_GROUPS = 2  # Of only letters, at each end of a code.
_MIN_PHONE_LENGTH = 9
_MAX_GROUP_FREQUENCY = 3e-5
_MIN_IBAN_DIGITS = 18  # Of the IBANs that are printed with long groups.
_SHORT_WORDS = FUNCTION_WORDS | {"id", "ip"}
_IBAN_START = re.compile(r"[a-z]{2} ?\d\d(?: |$)", re.IGNORECASE)
_CODE_LETTERS = re.compile(r"[A-Z]+|(?i:[^aeiouy]{2,})")
_COUNT = re.compile(r"\d|\d\d?(?:st|nd|rd|th|[ap]m|x)")
_PLURAL = re.compile(r" [a-z]{3,}s\b")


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


def _get_separator(run: Run, index: int) -> str:
    is_inside = 0 < index < len(run)
    return run[0].string[run[index - 1].end() : run[index].start()] if is_inside else ""


def _is_boundary(run: Run, sizes: list[int], first: int, index: int) -> bool:
    """Return whether token `index` does not continue the identifier that starts at `first`.

    `sizes` are the tokens' lengths without punctuation, or zero for a token with no digit.
    """
    separator, size = _get_separator(run, index), sum(sizes[first:index])
    left_size, right_size = sizes[index - 1 : index + 1]
    if "\n" in separator or max(left_size, right_size) >= MIN_WALLET_LENGTH:
        return True
    if " " not in separator:  # "021000021/483920174455"
        return min(left_size, right_size) >= MIN_WHOLE_LENGTH
    if size < _MIN_PHONE_LENGTH and ("+" in run[first][0] or ")" in separator):
        return not (left_size and right_size)
    if run[index][0].startswith("(") and size >= MIN_WHOLE_LENGTH:
        return True
    if (
        separator in (" - ", " / ")
        and 2 < min(left_size, right_size) <= max(size, right_size) < MIN_WHOLE_LENGTH
    ):
        return False  # Neither side is an identifier by itself.
    if separator != " ":
        # Other spaced punctuation is inside an identifier only if it repeats: "415 - 555 - 0134".
        return not any(
            _get_separator(run, other) == separator
            and all(0 < item < MIN_WHOLE_LENGTH for item in sizes[min(index, other) - 1 :][:3])
            for other in (index - 1, index + 1)
        )
    if size <= MAX_GROUP_LENGTH or not right_size or max(left_size, right_size) <= 2:
        return False
    return _follows_complete_identifier(run, sizes, first, index)


def _follows_complete_identifier(run: Run, sizes: list[int], first: int, index: int) -> bool:
    """Return whether the space before token `index` separates identifiers, and not groups."""
    left, right, text = run[index - 1][0], run[index][0], run[0].string
    layout = list(filter(None, sizes[first:index]))
    size = sum(layout)
    if any(_IBAN_START.match(text, token.start()) for token in run[first:index][:3]):
        return size >= _MIN_IBAN_DIGITS and sizes[index] >= MIN_WHOLE_LENGTH
    if _COUNT.fullmatch(right) and (len(right) > 1 or _PLURAL.match(text, run[index].end())):
        return True
    if min(sizes[index - 1], sizes[index]) > MAX_GROUP_LENGTH and not (left + right).isdigit():
        is_alike = layout[-1] == sizes[index] and left[0].isdigit() == right[0].isdigit()
        is_delimited = (
            not (left + right).isalnum() or max(len(left), len(right)) > _MIN_PHONE_LENGTH
        )
        return is_alike or (is_delimited and min(size, sizes[index]) >= MIN_WHOLE_LENGTH)
    if layout[-1] >= MIN_WHOLE_LENGTH:
        return (len(layout) == 1 and right.isdigit()) or sizes[index] >= MIN_WHOLE_LENGTH
    if sizes[index] >= MIN_WHOLE_LENGTH:
        return size >= _MIN_PHONE_LENGTH and all(
            token[0].isdigit() for token in run[index - 2 : index]
        )
    # Numbers that are grouped alike: "415 555 0134 212 555 0177".
    is_complete = size >= (_MIN_PHONE_LENGTH if len(set(layout)) > 1 else 12)
    return is_complete and sizes[index : index + len(layout)] == layout


def _trim_words(tokens: Run, codes: list[str]) -> Run:
    """Return `tokens` without the letter groups at either end that are likelier to be words."""
    indexes = [index for index, code in enumerate(codes) if not code.isalpha()]
    first, last = indexes[0], indexes[-1]
    core = "".join(codes[first : last + 1])
    if is_complete_code(core) or (first == last and len(core) >= MIN_WHOLE_LENGTH):
        # "ZQ/8118/FD/120", whose first number is not an identifier by itself.
        is_attached = _get_separator(tokens, first) == "/" and len(codes[first]) < MIN_WHOLE_LENGTH
        first -= first > 0 and (
            (is_attached and _is_code_group(tokens[first - 1][0]))
            or bool(_IBAN_START.match(tokens[0].string, tokens[first - 1].start()))
        )
    else:
        for _ in range(MAX_EDGE_GROUPS):
            first -= first > 0 and _is_code_group(tokens[first - 1][0])
            last += last + 1 < len(tokens) and _is_code_group(tokens[last + 1][0])
    return tokens[first : last + 1]


def is_complete_code(code: str) -> bool:
    """Return whether the compact `code` is an identifier without the letters that are beside it."""
    return sum(map(str.isdigit, code)) >= MIN_WHOLE_LENGTH or len(code) > _MIN_PHONE_LENGTH


def _is_code_group(letters: str) -> bool:
    """Return whether `letters` beside a number are likelier to be part of a code than a word."""
    word = letters.lower()
    is_word = is_frequent_word(word) if len(word) > 2 else len(word) > 1 and word in _SHORT_WORDS
    return bool(_CODE_LETTERS.fullmatch(letters)) and not is_word
