"""Account numbers, telephones, IBANs, wallets and other codes.

No rule knows a bank's format. An identifier is its letters and digits without separators. Text does
not mark where a spaced one ends ("4839 2017 4455 3 times"), so a *run* of groups is divided into
*blocks* at each boundary that may be an end, and ranges of blocks are indexed.
"""

import re
from string import ascii_lowercase

from fedanswer.member.text.phones import list_indexed_phone_keys, split_country_code
from fedanswer.member.text.terms import MAX_AMOUNT_DIGITS, MIN_AMOUNT_DIGITS

MAX_GROUP_LENGTH = 5  # A longer group may be an identifier by itself.
MIN_WHOLE_LENGTH = 7  # From this length, a number is complete without the groups beside it.
MIN_WALLET_LENGTH = 26
MAX_IDENTIFIER_LENGTH = 128
PREFIX_LENGTHS = _SHORT_PREFIX, _LONG_PREFIX = 4, 6
# A range is indexed if it has few blocks, or if it omits few at each end of its run.
_MAX_RANGE_BLOCKS = 4
_MAX_OMITTED_BLOCKS = 2

_GROUP = re.compile(r"([^a-z\d]*)([a-z\d]+)")
_NUMBER_WITH_AFFIXES = re.compile(r"[a-z]*(\d{7,})(?:[a-z]*|(?:x|ext)\d{1,5})")
_BARE_AMOUNT = re.compile(
    rf"(?<![^\s(])(?!0)(?:\d{{{MIN_AMOUNT_DIGITS},{MAX_AMOUNT_DIGITS}}}|\d\d? \d{{3}})(?![^\s)])"
)
_SECOND_LINE = re.compile(r"(\d{3})\)?[-. ](\d{3})[-.]\d{4}/(\d{4})\b")  # "415-555-0188/0134"
_YEAR = re.compile(r"20[2-3]\d")
_PUNCTUATION = ("-", ".", "_")


def normalize_code(code: str) -> str:
    """Return the compact `code` without the "0x" of a hexadecimal wallet address."""
    return code[2:] if code.startswith("0x") and len(code) > MAX_GROUP_LENGTH else code


def get_identifier_key(code: str) -> str:
    """Return the key of the compact `code`. A code with letters is also a word, with that key."""
    if code.isdigit():
        return f"number:{code.lstrip('0') if len(code) > MAX_GROUP_LENGTH else code}"
    return normalize_code(code)


def list_prefixed_forms(code: str) -> list[str]:
    """Return the forms of a compact `code`, with any plus sign, that a prefix is compared with."""
    if code[0] not in "+01":
        return [code]
    digits = code.removeprefix("+")
    number = split_country_code(digits, has_plus=digits != code)
    return [digits, number[1]] if number else [normalize_code(digits)]


def list_code_keys(code: str, has_plus: bool = False) -> list[str]:
    """Return the key of the compact `code`, and those of the shorter forms that it is known by."""
    keys = [get_identifier_key(code)]
    if code.isdigit():
        if has_plus or len(code) > 10:
            keys += list_indexed_phone_keys(code, has_plus)
    elif match := _NUMBER_WITH_AFFIXES.fullmatch(code):
        keys += list_code_keys(match[1], has_plus)
    elif len(code) > len(unprefixed := code.lstrip(ascii_lowercase)) >= MIN_WHOLE_LENGTH:
        keys.append(unprefixed)
    return keys


def list_partial_keys(code: str) -> list[str]:
    """Return the keys of the prefixes and last four digits of `code`, which may start with "+"."""
    if len(code) <= MAX_GROUP_LENGTH:
        return []
    keys: list[str] = []
    for form in list_prefixed_forms(code):
        keys += (f"prefix:{form[:_SHORT_PREFIX]}", f"prefix:{form[:_LONG_PREFIX]}")
    if code[-1 - MAX_GROUP_LENGTH :].isdigit():
        keys.append(f"last_four:{code[-4:]}")
    return keys


def _split_blocks(groups: list[tuple[str, str]]) -> list[str]:
    """Join those `groups`, each with its preceding separator, that are surely one identifier's."""
    blocks = [groups[0][1]]
    has_plus = "+" in groups[0][0]
    for index in range(1, len(groups)):
        (previous_separator, left), (separator, right) = groups[index - 1], groups[index]
        is_numeric = left.isdigit() and right.isdigit()
        if has_plus and len(blocks) == 1 and len(blocks[0]) < 9:
            is_joined = is_numeric  # A country code is never omitted.
        elif separator in _PUNCTUATION:
            is_joined = max(len(left), len(right)) <= MAX_GROUP_LENGTH
        else:
            is_last = index == len(groups) - 1
            is_joined = (
                is_numeric
                and len(left) == len(right) < MAX_GROUP_LENGTH
                and separator not in (": ", " | ", "\n")
                and not _YEAR.fullmatch(right if is_last else blocks[-1])
                and previous_separator not in _PUNCTUATION
                and (len(right) > 2 if is_last else groups[index + 1][0] not in _PUNCTUATION)
            )
        if is_joined:
            blocks[-1] += right
        else:
            blocks.append(right)
    return blocks


def list_run_keys(run: str) -> list[str]:
    """Return the keys of every identifier that the lower-case `run` of groups may hold."""
    groups = _GROUP.findall(run)
    blocks = _split_blocks(groups)
    sizes = [len(group) for _, group in groups if group.isdigit()]
    # The short groups of a long number mean nothing alone.
    is_long_number = sum(sizes) >= 9 and len(sizes) > 2 and max(sizes) <= MAX_GROUP_LENGTH
    min_length = MIN_WHOLE_LENGTH if is_long_number else MIN_AMOUNT_DIGITS
    keys = []
    for first in range(len(blocks)):
        code = ""
        for last in range(first, len(blocks)):
            code += blocks[last]
            if last - first >= _MAX_RANGE_BLOCKS:
                if first > _MAX_OMITTED_BLOCKS or len(code) > MAX_IDENTIFIER_LENGTH:
                    break
                if last < len(blocks) - 1 - _MAX_OMITTED_BLOCKS:
                    continue
            if code.isdigit():
                if len(code) >= min_length:
                    keys += list_code_keys(code, first == 0 and "+" in groups[0][0])
            elif not code.isalpha():
                keys += list_code_keys(code) if first == last else [code]
    if not is_long_number:
        keys += [f"amount:{number.replace(' ', '')}" for number in _BARE_AMOUNT.findall(run)]
    for *exchange, line in _SECOND_LINE.findall(run) if "/" in run else ():
        keys += list_code_keys("".join(exchange) + line)
    return keys
