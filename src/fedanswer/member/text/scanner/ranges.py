"""Indexes every identifier that a run of groups may hold.

Text does not mark where a spaced identifier ends ("4839 2017 4455 3 times"), so a run is divided
into *blocks* at each boundary that may be an end, and ranges of blocks are indexed.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text.layout import (
    DIRECTION,
    FREQUENT_WORD,
    MAX_AMOUNT_DIGITS,
    MIN_AMOUNT_DIGITS,
    STOP_WORD,
    Token,
    Workspace,
)
from fedanswer.member.text.scanner.characters import (
    count_digits,
    equals_literal,
    has_any,
    has_letter,
    has_literal,
    is_alphanumeric,
    is_blank,
    is_digit,
    is_upper,
    match_field,
    skip_alphanumerics,
)
from fedanswer.member.text.scanner.codes import (
    MAX_GROUP_LENGTH,
    MIN_PHONE_LENGTH,
    MIN_WHOLE_LENGTH,
    add_code_keys,
)
from fedanswer.member.text.scanner.output import add_key, append_code
from fedanswer.member.text.scanner.words import find_word_entry

MAX_IDENTIFIER_LENGTH = 128
# A range is indexed if it has few blocks, or if it omits few at each end of its run.
_MAX_RANGE_BLOCKS = 4
_MAX_OMITTED_BLOCKS = 2
_MAX_STREET_WORD_LENGTH = 25


def get_length(token: Token) -> int:
    """Return the number of letters and digits in `token`."""
    return token.code_end - token.code_start


def is_numeric(token: Token) -> bool:
    """Return whether `token` has only digits, and no punctuation."""
    return token.digit_count == token.end - token.start


def fill_token(scan: Workspace, token: Token) -> None:
    """Append the code of `token`, whose offsets in the text are set, and count its digits."""
    token.code_start = append_code(scan, token.start, token.end)
    token.code_end = scan.reading_size
    token.digit_count = count_digits(scan.text, token.start, token.end)


def _split_groups(scan: Workspace, start: int, end: int) -> int:
    """Write the groups of `text[start:end]` to `scan.blocks`, and return their count."""
    count = 0
    while start < end:
        if is_alphanumeric(scan.text[start]):
            group = scan.blocks[count]
            group.start, group.end = start, skip_alphanumerics(scan.text, start)
            fill_token(scan, group)
            start, count = group.end, count + 1
        start += 1
    return count


def _follows_punctuation(scan: Workspace, index: int, count: int) -> bool:
    if not 0 < index < count:
        return False
    end = scan.blocks[index - 1].end
    return scan.blocks[index].start == end + 1 and scan.text[end] in b"-._"


def _is_year(code: Buffer, start: int, end: int) -> bool:
    return end - start == 4 and has_literal(code, start, b"20") and code[start + 2] in b"23"


def _starts_spaced_number(scan: Workspace, index: int, count: int) -> bool:
    """Return whether only spaces divide the three groups from group `index`."""
    if not 0 <= index < count - 2:
        return False
    for left in range(index, index + 2):
        if not equals_literal(scan.text, scan.blocks[left].end, scan.blocks[left + 1].start, b" "):
            return False
    return True


def _continues_block(scan: Workspace, index: int, count: int, block_start: int) -> bool:
    """Return whether group `index` surely has one identifier with the block before it."""
    left, right, text = scan.blocks[index - 1], scan.blocks[index], scan.text
    if _follows_punctuation(scan, index, count):
        return max(get_length(left), get_length(right)) <= MAX_GROUP_LENGTH
    if not (is_numeric(left) and is_numeric(right)) or _follows_punctuation(scan, index - 1, count):
        return False
    if (
        not get_length(left) == get_length(right) < MAX_GROUP_LENGTH
        or equals_literal(text, left.end, right.start, b": ")
        or equals_literal(text, left.end, right.start, b" | ")
        or equals_literal(text, left.end, right.start, b"\n")
    ):
        return False
    if has_any(text, left.end, right.start, b"/-") and (  # "7731 0045 9921/7353"
        _starts_spaced_number(scan, index - 3, count) or _starts_spaced_number(scan, index, count)
    ):
        return False
    if index == count - 1:
        return get_length(right) > 2 and not _is_year(text, right.start, right.end)
    is_year = _is_year(scan.readings, block_start, left.code_end)
    return not is_year and not _follows_punctuation(scan, index + 1, count)


def _join_blocks(scan: Workspace, count: int, has_plus: bool) -> int:
    """Write the blocks of `count` groups after those groups, and return the end of their rows."""
    stop = count
    for index in range(count):
        group, block = scan.blocks[index], scan.blocks[stop - 1]
        if index == 0:
            is_joined = False
        elif has_plus and stop == count + 1 and get_length(block) < MIN_PHONE_LENGTH:
            # A country code is never omitted.
            is_joined = is_numeric(scan.blocks[index - 1]) and is_numeric(group)
        else:
            is_joined = _continues_block(scan, index, count, block.code_start)
        if not is_joined:
            block = scan.blocks[stop]
            block.code_start, block.digit_count = group.code_start, 0
            stop += 1
        block.code_end = group.code_end
        block.digit_count += group.digit_count
    return stop


def _is_long_number(scan: Workspace, count: int) -> bool:
    """Return whether the groups are the short parts of one number, which mean nothing alone."""
    number_count = digit_count = 0
    for index in range(count):
        group = scan.blocks[index]
        if is_numeric(group):
            if group.digit_count > MAX_GROUP_LENGTH:
                return False
            number_count, digit_count = number_count + 1, digit_count + group.digit_count
    return digit_count >= MIN_PHONE_LENGTH and number_count > 2


def add_range_keys(scan: Workspace, start: int, end: int) -> None:
    """Add the keys of every identifier and bare amount that the run `text[start:end]` may hold."""
    offset = scan.reading_size
    count = _split_groups(scan, start, end)
    has_plus = has_any(scan.text, start, scan.blocks[0].start, b"+")
    is_long_number = _is_long_number(scan, count)
    min_length = MIN_WHOLE_LENGTH if is_long_number else MIN_AMOUNT_DIGITS
    stop = _join_blocks(scan, count, has_plus)
    for first in range(count, stop):
        code_start, digit_count = scan.blocks[first].code_start, 0
        for last in range(first, stop):
            code_end = scan.blocks[last].code_end
            digit_count += scan.blocks[last].digit_count
            if last - first >= _MAX_RANGE_BLOCKS:
                is_inner = first - count > _MAX_OMITTED_BLOCKS
                if is_inner or code_end - code_start > MAX_IDENTIFIER_LENGTH:
                    break
                if last < stop - 1 - _MAX_OMITTED_BLOCKS:
                    continue
            if digit_count == code_end - code_start:
                if digit_count >= min_length:
                    add_code_keys(scan, code_start, code_end, has_plus and first == count)
            elif digit_count and first == last:
                add_code_keys(scan, code_start, code_end, False)
            elif digit_count:
                add_key(scan, b"", code_start, code_end)
    for index in range(count):
        if not is_long_number:
            _add_bare_amount_key(scan, scan.blocks[index], start, end)
            _add_street_start_keys(scan, scan.blocks[index])
        if index >= 3:
            _add_second_line_keys(scan, index)
    scan.reading_size = offset


def _add_bare_amount_key(scan: Workspace, group: Token, start: int, end: int) -> None:
    """Add the amount "9500" or "9 500" that starts with `group`, in the run `text[start:end]`."""
    text, last, length = scan.text, group.end, get_length(group)
    if not is_numeric(group) or text[group.start] in b"0":
        return
    if length < MIN_AMOUNT_DIGITS and last < end and match_field(text, last, b" ", 3, 3):
        last, length = last + 4, length + 3
    if (
        MIN_AMOUNT_DIGITS <= length <= MAX_AMOUNT_DIGITS
        and (
            group.start == start or is_blank(text[group.start - 1]) or text[group.start - 1] in b"("
        )
        and (last == end or is_blank(text[last]) or text[last] in b")")
    ):
        add_key(scan, b"amount:", group.code_start, group.code_start + length)


def _add_street_start_keys(scan: Workspace, group: Token) -> None:
    """Add `group` with the next word, and the one after a direction: "418 N. Larkspur"."""
    text, end = scan.text, group.end
    if not is_digit(text[group.start]) or get_length(group) >= MIN_WHOLE_LENGTH:
        return
    for index in range(2):
        start = end + (index > 0 and text[end] in b".") + 1
        if text[start - 1] not in b" ":
            return
        end = skip_alphanumerics(text, start)
        if end - start > _MAX_STREET_WORD_LENGTH or not has_letter(text, start, end):
            return
        flags = find_word_entry(scan, start, end).flags
        if is_upper(text[start]) or not flags & (FREQUENT_WORD | STOP_WORD):
            offset = append_code(scan, group.start, group.end)
            append_code(scan, start, end)
            add_key(scan, b"street_start:", offset, scan.reading_size)
            scan.reading_size = offset
        if not flags & DIRECTION:
            return


def _add_second_line_keys(scan: Workspace, index: int) -> None:
    """Add the second telephone of "415-555-0188/0134", if group `index` is its line number."""
    area, exchange, line = scan.blocks[index - 3], scan.blocks[index - 2], scan.blocks[index]
    first_line_end = match_field(scan.text, exchange.end, b"-.", 4, 4)
    if (
        match_field(scan.text, first_line_end, b"/", 4, 4) == line.end
        and area.digit_count == get_length(area) == 3
        and exchange.digit_count == get_length(exchange) == 3
    ):
        offset = append_code(scan, area.start, exchange.end)
        append_code(scan, line.start, line.end)
        add_code_keys(scan, offset, scan.reading_size, False)
