"""Reads the written values of a text from left to right."""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Word, Workspace
from fedanswer.member.text.scanner import tokens
from fedanswer.member.text.scanner.amounts import read_amount
from fedanswer.member.text.scanner.characters import (
    continues_word,
    has_any,
    has_literal,
    is_alphanumeric,
    is_blank,
    is_digit,
    is_foreign_letter,
    is_letter,
    match_digits,
    parse_integer,
    precedes_digit,
)
from fedanswer.member.text.scanner.codes import add_exact_key
from fedanswer.member.text.scanner.dates import match_time, read_compact_birth_date, read_date
from fedanswer.member.text.scanner.formats import mark_time
from fedanswer.member.text.scanner.internet import read_internet_address
from fedanswer.member.text.scanner.output import add_key, add_value, append_code
from fedanswer.member.text.scanner.runs import finish_run

MAX_RUN_TOKENS = 40
MAX_LEADING_GROUPS = 5  # Of only letters.

_MAX_LEADING_WORDS = 8  # Before a value's first digit: "born in New York City on March 22".
_APPROXIMATE_BIRTH_DATE = -1
_VALUE_LABELS = 2 * layout.LAST_FOUR_LABEL - 1  # Bit i labels the kind of value i + 1.
_VALUE_STARTERS = layout.DIGITS | layout.MONTH | layout.CURRENCY_CODE
_LEADING_SYMBOLS = b"$@(+*.:" + bytes([layout.CURRENCY_SIGN, layout.BULLET])


def read_written_values(scan: Workspace) -> None:
    """Add every value but the dictated ones."""
    text, position, label_index, digit_index = scan.text, 0, 0, 0
    scan.token_count, scan.has_code, scan.next_label_end = 0, False, -1
    for index in range(scan.word_count + 1):
        word = scan.words[index]
        while position < word.start:
            position = position + 1 if text[position] in b" " else _read_symbol(scan, position)
        if position >= word.end:
            continue
        while digit_index < scan.word_count and (
            digit_index < index or not scan.words[digit_index].flags & layout.DIGITS
        ):
            digit_index += 1
        is_near_digits = scan.has_code != 0 or digit_index - index <= _MAX_LEADING_WORDS
        if _is_separate(scan, word) and not is_near_digits:  # As most words are.
            scan.token_count, position = 0, word.end
            continue
        while label_index < scan.label_count and scan.labels[label_index].start < position:
            label_index += 1
        label = scan.labels[label_index]
        kinds = label.kinds if label_index < scan.label_count and label.start == position else 0
        position = _read_word(scan, word, position, kinds & _VALUE_LABELS, label.end) or word.end
    _end_run(scan)


def _is_separate(scan: Workspace, word: Word) -> bool:
    """Return whether no address or code continues after `word`."""
    following = scan.text[word.end]
    return following in b" ,\n" or (following in b"." and is_blank(scan.text[word.end + 1]))


def _read_word(scan: Workspace, word: Word, start: int, label_kinds: int, label_end: int) -> int:
    """Like `_read_token`, where `start` is in `word`."""
    text = scan.text
    if is_alphanumeric(text[start - 1]) and start != scan.next_label_end:
        return 0
    may_start_value = word.flags & _VALUE_STARTERS != 0 or text[start] in b"xX"
    may_start_value |= has_literal(text, start, b"b.")
    if label_kinds or may_start_value or not _is_separate(scan, word):
        return _read_token(scan, start, label_kinds, label_end)
    if tokens.is_letter_group(text, word.start, word.end, word.flags):
        _extend_run(scan, word.start, word.end, False)
    else:
        _end_run(scan)
    return 0


def _read_symbol(scan: Workspace, start: int) -> int:
    """Read the value, if any, that starts between words. Return the next offset to read."""
    character, previous = scan.text[start], scan.text[start - 1]
    if not (character in _LEADING_SYMBOLS or is_foreign_letter(character)):
        return start + 1
    if has_literal(scan.text, start, b"...") and _follows_issuer_number(scan.text, start):
        return _read_last_four(scan, start, layout.IDENTIFIER) or start + 1
    if is_alphanumeric(previous) or is_foreign_letter(previous):
        return start + 1
    return _read_token(scan, start, 0, 0) or start + 1


def _follows_issuer_number(text: Buffer, start: int) -> bool:
    """Return whether exactly the six digits of a card's BIN end at `start`: "453914...6467"."""
    if start < 7 or is_alphanumeric(text[start - 7]):
        return False
    return text[start - 6] in b"23456" and match_digits(text, start - 6, 6, 6) == start


def _read_token(scan: Workspace, start: int, label_kinds: int, label_end: int) -> int:
    """Read what is at `start`, where a label of `label_kinds` may be. Return its end, or 0."""
    text = scan.text
    label = scan.next_label if start == scan.next_label_end else layout.IDENTIFIER
    end = _read_delimited_value(scan, start, label)
    if not end and is_letter(text[start]):
        end = _read_label(scan, start, label_kinds, label_end)
        if end and is_letter(text[end - 1]) and is_letter(text[end]):  # "IBANGB82WEST..."
            start, end = end, 0
    end = end or _read_handle(scan, start)
    if end:
        return end
    code_end = tokens.match_code(text, start)
    end = code_end or tokens.match_letter_group(scan, start)
    if end:
        _extend_run(scan, start, end, code_end > 0)
    return end


def _read_delimited_value(scan: Workspace, start: int, label: int) -> int:
    """Read a value or a time whose own shape shows where it ends."""
    is_birth_date = label == layout.BIRTH_DATE or label == _APPROXIMATE_BIRTH_DATE
    end = read_internet_address(scan, start) or read_amount(scan, start)
    end = end or read_date(scan, start, is_birth_date)
    if end:
        return end
    end = match_time(scan, start)
    if end:
        mark_time(scan, start, end)
    elif is_birth_date:
        end = read_compact_birth_date(scan, start, label == _APPROXIMATE_BIRTH_DATE)
    return end or _read_last_four(scan, start, label)


def _read_last_four(scan: Workspace, start: int, label: int) -> int:
    text = scan.text
    end = tokens.match_last_four(text, start)
    if not end and label == layout.LAST_FOUR and not continues_word(text, start + 4, b"-._"):
        end = match_digits(text, start, 4, 4)
    if end:
        offset = append_code(scan, end - 4, end)
        value = add_value(scan, layout.LAST_FOUR, start, end, offset)
        value.number = parse_integer(text, end - 4, end)
        add_key(scan, b"last_four:", offset, offset + 4)
        add_exact_key(scan, offset, offset + 4)
        if label != layout.ACCOUNT:
            add_key(scan, b"card_last_four:", offset, offset + 4)
        if label == layout.LAST_FOUR:
            scan.next_label, scan.next_label_end = label, _find_listed_ending(text, end)
    return end


def _skip_conjunction(text: Buffer, start: int) -> int:
    start += text[start] in b","
    if has_literal(text, start, b" and "):
        return start + 5
    return start + 4 if has_literal(text, start, b" or ") else 0


def _find_listed_ending(text: Buffer, start: int) -> int:
    """Return the offset of the next item of "ending in 8170, 2291 and 4455", or -1."""
    first = _skip_conjunction(text, start)
    if not first and has_literal(text, start, b", "):
        is_inner = text[start + 6] in b"," or _skip_conjunction(text, start + 6) > 0
        first = start + 2 if is_inner else 0
    is_ending = first > 0 and match_digits(text, first, 4, 4) > 0
    return first if is_ending and not precedes_digit(text, first + 4, b" ") else -1


def _read_handle(scan: Workspace, start: int) -> int:
    end = tokens.match_handle(scan.text, start)
    if end:
        offset = append_code(scan, start, end)
        add_value(scan, layout.HANDLE, start, end, offset)
        add_key(scan, b"", offset, scan.reading_size)
    return end


def _read_label(scan: Workspace, start: int, kinds: int, label_end: int) -> int:
    """Note the kind that the label at `start` gives, and return its value's offset, or else 0."""
    text, kind, end = scan.text, layout.IDENTIFIER, 0
    is_attached = has_literal(text, start, b"acct") or has_literal(text, start, b"iban")
    if is_attached and tokens.is_attached_value(text, start + 4):
        kind, end = layout.ACCOUNT, start + 4
    elif kinds:
        while kinds >> kind:
            kind += 1
        if kind == layout.BIRTH_DATE:
            label_end = tokens.skip_birthplace(text, label_end)
        end = link_end = tokens.skip_links(scan, label_end, layout.LABEL_LINK)
        if kind == layout.BIRTH_DATE:
            end = tokens.skip_links(scan, link_end, layout.APPROXIMATION)
            kind = _APPROXIMATE_BIRTH_DATE if end > link_end else kind
        end = tokens.match_label_separator(text, end)
    elif text[start] in b"b" and text[start + 1] in b".":
        kind, end = layout.BIRTH_DATE, tokens.match_label_separator(text, start + 1)
    elif has_literal(text, start, b"no.") and is_digit(text[start + 3]):
        end = start + 3
    if end:
        scan.next_label, scan.next_label_end = kind, end
    return end


def _extend_run(scan: Workspace, start: int, end: int, is_code: bool) -> None:
    """Append a token to the current run, or else start a new run with it."""
    if scan.token_count == MAX_RUN_TOKENS:
        _shorten_run(scan)
    if scan.token_count and (
        (is_code and has_any(scan.text, start, min(start + 2, end), b"+"))
        or not tokens.is_group_separator(scan.text, scan.tokens[scan.token_count - 1].end, start)
    ):
        _end_run(scan)
    if not (is_code or scan.has_code) and scan.token_count == MAX_LEADING_GROUPS:
        _drop_tokens(scan, 1)  # No identifier reaches further back.
    if scan.token_count == 0:
        scan.run_label, scan.run_label_end = scan.next_label, scan.next_label_end
    token = scan.tokens[scan.token_count]
    token.start, token.end = start, end
    scan.token_count += 1
    scan.has_code |= is_code


def _drop_tokens(scan: Workspace, count: int) -> None:
    scan.token_count -= count
    for index in range(scan.token_count):
        token, following = scan.tokens[index], scan.tokens[index + count]
        token.start, token.end = following.start, following.end


def _shorten_run(scan: Workspace) -> None:
    """Finish a full run, except its last identifier, which the next token may continue."""
    _drop_tokens(scan, finish_run(scan, True))
    scan.has_code = scan.token_count > 0


def _end_run(scan: Workspace) -> None:
    if scan.has_code:
        finish_run(scan, False)
    scan.token_count, scan.has_code = 0, False
