"""Chooses where each identifier starts and ends in a *run* of adjacent tokens.

A document is indexed under every plausible choice (`ranges`). This likeliest one gives the span
that a question searches, and the value whose prefixes and last four digits are indexed.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Token, Workspace
from fedanswer.member.text.scanner.amounts import add_padded_amount_key
from fedanswer.member.text.scanner.characters import (
    count_digits,
    equals_literal,
    has_any,
    has_lower,
    is_blank,
    is_digit,
    is_letter,
    is_lower,
    is_number,
    is_word_character,
    match_digits,
    parse_integer,
    skip_any,
    skip_letters,
)
from fedanswer.member.text.scanner.clauses import has_reference_label
from fedanswer.member.text.scanner.codes import (
    MAX_GROUP_LENGTH,
    MIN_PHONE_LENGTH,
    MIN_WALLET_LENGTH,
    MIN_WHOLE_LENGTH,
    add_code_keys,
    add_exact_key,
    add_partial_keys,
)
from fedanswer.member.text.scanner.output import add_key, add_value, append_code
from fedanswer.member.text.scanner.ranges import add_range_keys, fill_token, get_length, is_numeric
from fedanswer.member.text.scanner.tokens import match_code
from fedanswer.member.text.scanner.words import find_word_entry, match_word

MAX_EDGE_GROUPS = 2  # Of only letters, at each end of a code.
_MAX_WORD_LENGTH = 16  # Of a group of only letters.
_MAX_ACCOUNT_LENGTH = 32
_MIN_IBAN_DIGITS = 18  # Of the IBANs that are printed with long groups.


def _get_size(scan: Workspace, index: int) -> int:
    """Return the length of token `index` without punctuation, or 0 if it has no digit."""
    token = scan.tokens[index]
    return get_length(token) if token.digit_count else 0


def _has_separator(scan: Workspace, index: int, separator: bytes) -> bool:
    """Return whether exactly `separator` stands between token `index` and the one before it."""
    start, end = scan.tokens[index - 1].end, scan.tokens[index].start
    return equals_literal(scan.text, start, end, separator)


def _is_iban_start(text: Buffer, start: int) -> bool:
    end = match_digits(text, skip_any(text, start + 2, b" ", 1), 2, 2)
    return is_letter(text[start]) and is_letter(text[start + 1]) and end > 0 and is_blank(text[end])


def is_complete_code(code: Buffer, start: int, end: int) -> bool:
    """Return whether `code[start:end]` is an identifier without the letters that are beside it."""
    return count_digits(code, start, end) >= MIN_WHOLE_LENGTH or end - start > MIN_PHONE_LENGTH


def _repeats_separator(scan: Workspace, index: int) -> bool:
    """Return whether token `index` is between two equal separators and two short numbers."""
    if not 0 < index < scan.token_count - 1:
        return False
    for neighbor in range(index - 1, index + 2):
        if not 0 < _get_size(scan, neighbor) < MIN_WHOLE_LENGTH:
            return False
    left_end, token = scan.tokens[index - 1].end, scan.tokens[index]
    length, offset = token.start - left_end, 0
    while offset < length and scan.text[left_end + offset] == scan.text[token.end + offset]:
        offset += 1
    return offset == length == scan.tokens[index + 1].start - token.end


def _is_boundary(scan: Workspace, first: int, index: int, size: int) -> bool:
    """Return whether token `index` does not continue the `size` characters from token `first`."""
    text, start, end = scan.text, scan.tokens[index - 1].end, scan.tokens[index].start
    left_size, right_size = _get_size(scan, index - 1), _get_size(scan, index)
    min_size, max_size = min(left_size, right_size), max(left_size, right_size)
    if has_any(text, start, end, b"\n") or max_size >= MIN_WALLET_LENGTH:
        return True
    if not has_any(text, start, end, b" "):  # "021000021/483920174455"
        return min_size >= MIN_WHOLE_LENGTH
    has_plus = has_any(text, scan.tokens[first].start, scan.tokens[first].end, b"+")
    if size < MIN_PHONE_LENGTH and (has_plus or has_any(text, start, end, b")")):
        return min_size == 0
    if text[end] in b"(" and size >= MIN_WHOLE_LENGTH:
        return True
    if end - start > 1:
        is_spaced = _has_separator(scan, index, b" - ") or _has_separator(scan, index, b" / ")
        if is_spaced and min_size > 2 and max(size, right_size) < MIN_WHOLE_LENGTH:
            return False  # Neither side is an identifier by itself.
        # Other spaced punctuation is inside an identifier only if it repeats: "415 - 555 - 0134".
        return not (_repeats_separator(scan, index - 1) or _repeats_separator(scan, index))
    if size <= MAX_GROUP_LENGTH or right_size == 0 or max_size <= 2:
        return False
    return _follows_complete_identifier(scan, first, index, size)


def _is_count(scan: Workspace, token: Token) -> bool:
    """Return whether `token` is like "2nd", "5pm" or "3x", or the digit of "3 times"."""
    text, end = scan.text, token.end
    start = match_digits(text, token.start, 1, 2)
    if start and start < end:
        return (
            match_word(scan, start, layout.ORDINAL_SUFFIX) == end
            or equals_literal(text, start, end, b"x")
            or (text[start] in b"ap" and equals_literal(text, start + 1, end, b"m"))
        )
    if end - token.start > 1 or text[end] not in b" " or not is_lower(text[end + 1]):
        return False
    noun_end = skip_letters(text, end + 1)
    return (
        noun_end - end > 4 and text[noun_end - 1] in b"s" and not is_word_character(text[noun_end])
    )


def _follows_complete_identifier(scan: Workspace, first: int, index: int, size: int) -> bool:
    """Return whether the space before token `index` separates identifiers, and not groups."""
    text, left, right = scan.text, scan.tokens[index - 1], scan.tokens[index]
    right_size, last_size = get_length(right), 0
    for other in range(first, index):
        if other < first + 3 and _is_iban_start(text, scan.tokens[other].start):
            return size >= _MIN_IBAN_DIGITS and right_size >= MIN_WHOLE_LENGTH
        last_size = _get_size(scan, other) or last_size
    if _is_count(scan, right):
        return True
    is_long = min(_get_size(scan, index - 1), right_size) > MAX_GROUP_LENGTH
    if is_long and not (is_numeric(left) and is_numeric(right)):
        if last_size == right_size and is_digit(text[left.start]) == is_digit(text[right.start]):
            return True
        has_punctuation = right.end - left.start > last_size + 1 + right_size
        is_delimited = has_punctuation or max(last_size, right_size) > MIN_PHONE_LENGTH
        return is_delimited and min(size, right_size) >= MIN_WHOLE_LENGTH
    if last_size >= MIN_WHOLE_LENGTH:
        return (last_size == size and is_numeric(right)) or right_size >= MIN_WHOLE_LENGTH
    if right_size >= MIN_WHOLE_LENGTH:
        return size >= MIN_PHONE_LENGTH and is_numeric(left) and is_numeric(scan.tokens[index - 2])
    return _repeats_layout(scan, first, index, size, last_size)


def _repeats_layout(scan: Workspace, first: int, index: int, size: int, last_size: int) -> bool:
    """Return whether two numbers are grouped alike: "415 555 0134 212 555 0177"."""
    is_uniform, following = True, index
    for other in range(first, index):
        if _get_size(scan, other):
            if following == scan.token_count or _get_size(scan, following) != _get_size(
                scan, other
            ):
                return False
            is_uniform &= _get_size(scan, other) == last_size
            following += 1
    return size >= (12 if is_uniform else MIN_PHONE_LENGTH)


def _is_code_group(scan: Workspace, index: int) -> bool:
    """Return whether the letters of token `index` are likelier to be part of a code than a word."""
    text, start, end = scan.text, scan.tokens[index].start, scan.tokens[index].end
    if has_lower(text, start, end) and (
        end - start < 2 or has_any(text, start, end, b"aeiouyAEIOUY")
    ):
        return False
    flags = find_word_entry(scan, start, end).flags
    if end - start != 2:
        return end - start == 1 or not flags & layout.FREQUENT_WORD
    is_label = equals_literal(text, start, end, b"id") or equals_literal(text, start, end, b"ip")
    return not is_label and not flags & layout.FUNCTION_WORD


def _add_identifier(scan: Workspace, start: int, stop: int) -> None:
    """Add tokens `start` to `stop`, without the letters at each end that are likelier words."""
    tokens, first, last = scan.tokens, start, stop - 1
    while tokens[first].digit_count == 0:
        first += 1
    while tokens[last].digit_count == 0:
        last -= 1
    is_whole = get_length(tokens[first]) >= MIN_WHOLE_LENGTH
    code_start, code_end = tokens[first].code_start, tokens[last].code_end
    if not (is_complete_code(scan.readings, code_start, code_end) or (first == last and is_whole)):
        for _ in range(MAX_EDGE_GROUPS):
            first -= first > start and _is_code_group(scan, first - 1)
            last += last + 1 < stop and _is_code_group(scan, last + 1)
    elif first > start:
        # "ZQ/8118/FD/120", whose first number is not an identifier by itself.
        is_attached = _has_separator(scan, first, b"/") and not is_whole
        is_iban = _is_iban_start(scan.text, tokens[first - 1].start)
        first -= is_iban or (is_attached and _is_code_group(scan, first - 1))
    _add_code_value(scan, tokens[first], tokens[last])


def _add_code_value(scan: Workspace, first: Token, last: Token) -> None:
    start, end = first.code_start, last.code_end
    kind = scan.run_label if first.start == scan.run_label_end else layout.IDENTIFIER
    has_plus = has_any(scan.text, first.start, first.end, b"+")
    value = add_value(scan, layout.IDENTIFIER, first.start, last.end, start)
    value.reading_end = end
    if is_number(scan.readings, start, end):
        value.number = parse_integer(scan.readings, start, end)
    add_code_keys(scan, start, end, has_plus)
    if kind == layout.ROUTING_NUMBER and value.number >= 0 and 8 <= end - start <= 9:
        value.kind = kind
        return
    if has_plus:
        value.kind = layout.PHONE
    elif (kind == layout.ACCOUNT or kind == layout.PHONE) and end - start >= 4:
        value.kind = kind
    add_partial_keys(scan, start, end, has_plus)
    is_numbered = value.number >= 0 and end - start == 4 and has_reference_label(scan, first.start)
    if is_numbered or (value.kind == layout.ACCOUNT and end - start <= MAX_GROUP_LENGTH):
        add_key(scan, b"last_four:", end - 4, end)
    if kind != layout.ACCOUNT and _is_truncated_card(scan.readings, start, end):
        add_key(scan, b"card_last_four:", end - 4, end)
    if value.kind == layout.IDENTIFIER:
        add_padded_amount_key(scan, first.start, last.end)
    _add_adjacent_word_keys(scan, first.start, last.end, value.number >= 0)


def _is_truncated_card(code: Buffer, start: int, end: int) -> bool:
    """Return whether `code[start:end]` is a BIN, a mask and four digits: "453914XXXXXX6467"."""
    if not 13 <= end - start <= 19 or code[start] not in b"23456":
        return False
    mask_start = skip_any(code, start, b"0123456789", 8)
    is_masked = mask_start <= end - 8 and skip_any(code, mask_start, b"xX", 15) == end - 4
    return is_masked and is_number(code, end - 4, end)


def _may_be_group(scan: Workspace, start: int, end: int) -> bool:
    """Return whether the word `text[start:end]` may be a part of an indexed code."""
    is_frequent = find_word_entry(scan, start, end).flags & layout.FREQUENT_WORD != 0
    is_prose = is_frequent and has_lower(scan.text, start, end)
    return 0 < end - start <= _MAX_WORD_LENGTH and not is_prose


def _add_joined_key(scan: Workspace, start: int, end: int) -> None:
    offset = append_code(scan, start, end)
    add_key(scan, b"", offset, scan.reading_size)
    scan.reading_size = offset


def _add_adjacent_word_keys(scan: Workspace, start: int, end: int, is_only_digits: bool) -> None:
    """Join the code `text[start:end]` with a word that ends its run: "20260315 IOREDHAS 247385".

    Unless another code follows that word, only one in capitals is joined with a number.
    """
    text, word_start = scan.text, start - 1
    while is_letter(text[word_start - 1]) and text[start - 1] in b" ":
        word_start -= 1
    is_word = not is_word_character(text[word_start - 1])
    is_word = is_word and _may_be_group(scan, word_start, start - 1)
    if is_word and not (is_only_digits and has_lower(text, word_start, start)):
        _add_joined_key(scan, word_start, end)
    word_end = skip_letters(text, end + 1) if text[end] in b" " else end + 1
    if is_word_character(text[word_end]) or not _may_be_group(scan, end + 1, word_end):
        return
    if not (is_only_digits and has_lower(text, end, word_end)):
        _add_joined_key(scan, start, word_end)
    code_end = match_code(text, word_end + 1) if text[word_end] in b" " else 0
    if code_end:
        _add_joined_key(scan, start, code_end)


def _add_bank_code_key(scan: Workspace, token: Token) -> None:
    """Join `token` with the number after a comma, if one has six digits: "805539, 71569380"."""
    text = scan.text
    if text[token.end] not in b",;" or token.digit_count != get_length(token):
        return
    start = skip_any(text, token.end + 1, b" ", 1)
    end = skip_any(text, start, b"0123456789-", _MAX_ACCOUNT_LENGTH)
    digit_count = count_digits(text, start, end)
    is_pair = min(token.digit_count, digit_count) == layout.BANK_CODE_LENGTH
    if is_pair and token.digit_count != digit_count and not is_word_character(text[end]):
        offset = append_code(scan, token.start, end)
        add_exact_key(scan, offset, scan.reading_size)
        scan.reading_size = offset


def _is_edge_group(scan: Workspace, index: int) -> bool:
    """Return whether the letters of token `index` may start or end an indexed code."""
    if not 0 <= index < scan.token_count:
        return False
    return _may_be_group(scan, scan.tokens[index].start, scan.tokens[index].end)


def _add_other_readings(scan: Workspace) -> None:
    tokens, first, last = scan.tokens, 0, scan.token_count - 1
    # Any number of groups may be joined by colons: "d4:af:65:bb:ec:ea".
    while tokens[first].digit_count == 0 and not _has_separator(scan, first + 1, b":"):
        first += 1
    while tokens[last].digit_count == 0 and not _has_separator(scan, last, b":"):
        last -= 1
    for _ in range(MAX_EDGE_GROUPS):
        first -= _is_edge_group(scan, first - 1)
        last += _is_edge_group(scan, last + 1)
    if (
        first < last
        or not is_numeric(tokens[first])
        or get_length(tokens[first]) <= MIN_WHOLE_LENGTH
    ):
        add_range_keys(scan, tokens[first].start, tokens[last].end)
    _add_bank_code_key(scan, tokens[scan.token_count - 1])


def finish_run(scan: Workspace, is_open: bool) -> int:
    """Add the identifiers of `scan.tokens`. The first has the terms of all other readings.

    If `is_open`, omit the last of several. Return the number of tokens that are finished.
    """
    for index in range(scan.token_count):
        fill_token(scan, scan.tokens[index])
    first, size, value_count = 0, 0, scan.value_count
    for index in range(1, scan.token_count + 1):
        size += _get_size(scan, index - 1)
        if index == scan.token_count or _is_boundary(scan, first, index, size):
            if size and is_open and index == scan.token_count and first > 0:
                return first
            if size:
                _add_identifier(scan, first, index)
                if scan.value_count == value_count + 1:
                    _add_other_readings(scan)
            first, size = index, 0
    return scan.token_count
