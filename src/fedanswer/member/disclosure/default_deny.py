"""Masks each value with digits, written or dictated, that `shareable` does not allow.

It applies only to documents, after the masks of cards, tax IDs and secrets.
"""

import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from functools import cached_property, lru_cache
from itertools import chain, pairwise, product, takewhile
from operator import attrgetter

import msgspec

from fedanswer.member.disclosure import shareable
from fedanswer.member.disclosure.quantities import is_count, is_in_name, is_quantity
from fedanswer.member.disclosure.shapes import Mask, is_routing_number
from fedanswer.member.disclosure.whole_values import (
    create_address_mask,
    create_denied_mask,
    is_unguessable,
    read_code,
)
from fedanswer.member.labels.boundaries import LETTER_WORD
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text import layout
from fedanswer.member.text.addresses import UNIT_LABEL
from fedanswer.member.text.lexicon import (
    DICTATION_FILLERS,
    FUNCTION_WORDS,
    NUMBER_WORDS,
    SPANISH_NUMBER_WORDS,
)
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH
from fedanswer.member.text.scanning import Scan, encode_text, unpack_rows
from fedanswer.member.text.values import find_values, read_hints
from fedanswer.member.text.words import UNSPACED, join_alternatives

_MAX_SHORT_DIGITS = 2
_MAX_QUANTITY_LENGTH = 3
_MIN_SERIES_LENGTH = 3
_MAX_UNIT_LABEL_LENGTH = 12
_HIDDEN = "\0"  # It replaces the characters that are already masked or shown.
_LETTER, _JOINER = rf"[^\W\d_{UNSPACED}]", r"(?:[-_!#%&*@$^+~?]{1,3}|[.'])"
_ALPHANUMERIC = rf"[^\W_{UNSPACED}]"
_WRITTEN_TOKEN = re.compile(
    rf"(?<!{_ALPHANUMERIC})(?:{_LETTER}+{_JOINER}){{0,8}}{_LETTER}*\d{_ALPHANUMERIC}*"
    rf"(?:{_JOINER}{_ALPHANUMERIC}+)*"
)
_DIGIT, _WORD_CHARACTER = re.compile(r"\d"), re.compile(r"\w")
_DIGITS = {**NUMBER_WORDS, **{word: str(number) for word, number in SPANISH_NUMBER_WORDS.items()}}
_OTHER_NUMBER_WORDS = {"double": "0", "triple": "00", "hundred": "00", "thousand": "000", "o": "0"}
_PAUSE = re.compile(
    r"(?i)(?:[ ,/:-]|\.\.\.|(?<=[a-z])\.(?= \Z)|(?<=hundred )and|(?<=thousand )and"
    rf"|\b(?:and then|{join_alternatives(DICTATION_FILLERS)})\b){{1,12}}"
)
_LONG_PAUSE = re.compile(r"[.;]\s?|\n| (?:left|right),? (?:then )?")
_URL_MARK = re.compile(r"[/:?]")
_URL_TOKEN = re.compile(  # A parameter's value, or a path's segment that mixes letters and digits.
    r"[?&#][\w-]{1,32}=([\w.~-]*\w)(?![^&#])|(?<!/)/((?:[A-Za-z]*\d+(?=[A-Za-z])){2}\w+)(?![^/?#])"
)
_ACCOUNT_AND_PIN = re.compile(
    r"\d[\d-]{6,}[ /:|]+(?![A-Z]\d\d\Z)\S{3,}|\d{3,6}[ /:|]+(?:\d{7,}|\d[\d-]{11,})"
)
# Unlike a PIN, it has three digits, several groups or a plus sign.
_NUMBER_PREFIX = re.compile(r"(?:\d{3}|\d{1,6}(?:[ -]\d{1,6})+|\+\d[ ()\d/]{1,12})[ /]+")
_PROSE_GAP = re.compile(r" [a-z]{3,} ")  # Before a count: "7730-4188-26 took 6 credits".
_WORD_GAP = re.compile(r"(?: [A-Za-z]+)+ ")
_NAME_START = re.compile(r"(?=[A-Z]{0,3}[AEIOU])[A-Z]{3,4} ([A-Z]{3,})\b")
_LIST_SEPARATOR = re.compile(r",? (?:and|or|to|through|thru|&) #?|[,;] #?|/| ?- ?")
_NUMBERED_LABEL = re.compile(r"(?i)\b(?:addr(?:ess)?|line|street) \Z")
_UNIT_LABEL = re.compile(rf"(?i)(?<![a-z])(?:{UNIT_LABEL}|floor )\Z")
_SUFFIX = re.compile(r"[A-Z]?\d\d?")
_CAPITAL_GROUP = re.compile(r" [A-Z]{5,10} ")
_FIELD_SEPARATOR = re.compile(r"[^\w.\n]{1,4}| at ")
_NEXT_NUMBER = re.compile(rf"(?:{_FIELD_SEPARATOR.pattern})(\d{{9}})\b")
_LEFT_LETTERS = re.compile(r"(?<![\w'])([A-Za-z]{1,4}|[A-Z]{5,6})([ /:])\Z")
_RIGHT_LETTERS = re.compile(r"[ /:]([A-Za-z]{1,4})(?![\w':]|[-.]\w)")
_GROUPS_BEFORE = re.compile(r"(?<![\w'])(?:[A-Za-z]{1,4}[ /:\\]){1,2}\Z")
_INITIALS, _CONSONANTS = (
    re.compile(r"[A-Z]{2,4}"),
    re.compile(r"(?i:[b-df-hj-np-tv-xz])[b-df-hj-np-tv-xz]{1,3}"),
)
_SPELLED_LETTER = re.compile(r"\b[A-Za-z],? (?:as in|for) [a-z]")
_FUNCTION_DIGIT = re.compile(rf"\d ?(?:[){UNSPACED}]|:\s)|(?<=[{UNSPACED}])")
_THOUSANDS = re.compile(r"\d{1,3},\d{3}")
_SHORT_RANGE = re.compile(r"\d\d?[-.]\d\d?")


class _Row(msgspec.Struct, order=True, gc=False):
    """An identifier of the scanner."""

    start: int
    end: int
    reading: str
    is_tentative: int


class _Token(msgspec.Struct, order=True, gc=False):
    """`digits` is empty unless it is a short number, or a number word."""

    start: int
    end: int
    digits: str
    is_spoken: bool


_get_digits, _get_is_spoken, _get_start = map(attrgetter, ("digits", "is_spoken", "start"))


def find_denied_masks(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Return, in order, the masks of the values of `scan` outside the disjoint `masks`."""
    denied = []
    if scan.hints and "=" in scan.text:
        denied = [mask for mask in _find_url_masks(scan) if not _overlaps_mask(mask, masks)]
    if scan.numerals:
        rows = [*unpack_rows(layout.ValueRow, scan.values)]
        if addresses := [row for row in rows if layout.EMAIL <= row[0] <= layout.IP]:
            denied += [*_find_address_masks(scan, addresses, masks + denied)]
        denied += _Finder(scan, rows, masks + denied).list_masks()
        denied.sort()
    return denied


def _overlaps_mask(mask: Mask, masks: list[Mask]) -> bool:
    index = bisect_left(masks, mask.end, key=lambda each: each.start)
    return index > 0 and masks[index - 1].end > mask.start


def _find_url_masks(scan: Scan) -> Iterator[Mask]:
    """Mask each long, unlabelled token of a URL, which may be a sign-in link.

    The URL is still found whole, so a guessable value counts as a part of the address.
    """
    text = scan.text
    for url in read_hints(scan, is_strict=False):
        for match in _URL_TOKEN.finditer(text, url.start, url.end) if url.kind == "url" else ():
            start, end = match.span(match.lastindex or 0)
            value = text[start:end]
            if is_unguessable(read_code(value)) and not (
                any(each.kind in ("url", "ip") for each in find_values(value))
                or ((evident := shareable.match_evident_value(value, 0)) and evident[0] == value)
                or shareable.find_labelled_kind(text, start - (text[start - 1] == "/"), value)
            ):
                mask, terms = create_denied_mask(text, start, end, value, []), url.terms[:1]
                own_terms = mask.own_terms and (*mask.own_terms, *terms)
                yield mask._replace(terms=(*mask.terms, *terms), own_terms=own_terms)


def _find_address_masks(
    scan: Scan, rows: list[tuple[int, ...]], masks: list[Mask]
) -> Iterator[Mask]:
    """Mask each unlabelled e-mail address, host or IP address with a digit outside `masks`.

    It keeps its terms, so its domain or network still finds the record.
    """
    text, shown_end = scan.text, -1
    terms = memoryview(scan.terms).cast("q")
    for _, start, end, *_, first, last, _, is_tentative in rows:
        # A scheme, a path or a port is a label.
        if is_tentative or _URL_MARK.search(text, start, end):
            continue
        if _DIGIT.search(text, start, end) and not (
            (shown_end >= 0 and _LIST_SEPARATOR.fullmatch(text, shown_end, start))
            or shareable.has_internet_label(text, start, end)
            or any(mask.start < end and start < mask.end for mask in masks)
        ):
            yield create_address_mask(text, start, end, terms[first:last].tolist())
        else:
            shown_end = end


def _hide_spans(text: str, spans: Iterable[tuple[int, int]]) -> str:
    pieces, offset = list[str](), 0
    for start, end in sorted(spans):
        if end > offset:
            pieces += text[offset:start], _HIDDEN * (end - (start if start > offset else offset))
            offset = end
    return "".join([*pieces, text[offset:]])


class _Finder:
    def __init__(self, scan: Scan, rows: list[tuple[int, ...]], masks: list[Mask]) -> None:
        self._scan, self._text = scan, scan.text
        self._rows: list[_Row] = []
        self._previous: tuple[str | None, int, str] = None, 0, ""  # A value's kind, end and text.
        spans, readings = [mask[:2] for mask in masks], scan.readings.decode("latin-1")
        for kind, start, end, _, _, first, last, _, _, _, is_tentative in rows:
            if kind <= layout.PHONE:
                self._rows.append(_Row(start, end, readings[first:last], is_tentative))
            elif self._is_evident(kind, start, end):
                spans.append((start, end))
        self._rows.sort()
        self._row_starts = [*map(_get_start, self._rows)]
        self._remainder = _hide_spans(self._text, spans) if spans else self._text

    def _is_evident(self, kind: int, start: int, end: int) -> bool:
        """Return whether a date, amount, address or handle of the scanner needs no label."""
        text = self._text
        if kind == layout.AMOUNT:
            return shareable.is_evident_amount(text, start, end)
        if kind in (layout.EMAIL, layout.HANDLE):
            return shareable.is_evident_address(text, start, end)
        return kind != layout.LAST_FOUR or shareable.is_evident_last_four(text, start, end)

    def list_masks(self) -> Iterator[Mask]:
        for tokens in self._group_tokens(self._list_tokens()):
            previous = self._previous
            if not (whole := self._judge_tokens(tokens)):
                continue
            parts = _split_at_prose(tokens, self._text)
            if len(parts) == 1:
                yield whole
                continue
            # The words stay, and the whole can still be found as one code.
            self._previous = previous
            for index, mask in enumerate(filter(None, map(self._judge_tokens, parts))):
                yield mask if index else mask._replace(terms=(*mask.terms, *whole.terms))

    def _judge_tokens(self, tokens: list[_Token]) -> Mask | None:
        """Return the mask of the next value, unless it may be shown."""
        if _is_short_quantity(tokens, self._text):
            return None
        kind, previous_end, previous_value = self._previous
        start, end = self._find_edges(tokens[0].start, tokens[-1].end, previous_end)
        value = self._read_value(tokens, start, end)
        gap = self._text[previous_end : min(start, previous_end + 12)] if kind else ""
        if not (kind and _continues_list(kind, previous_value, gap, value)):
            kind = self._find_kind(tokens, start, end, value)
        self._previous = kind, end, value
        return None if kind else self._deny_tokens(tokens, start, end, value)

    def _list_tokens(self) -> list[_Token]:
        text, offset = self._remainder, 0
        tokens: list[_Token] = []
        spoken_spans = []
        for start, end, is_spoken in unpack_rows(layout.Numeral, self._scan.numerals):
            if is_spoken:
                spoken_spans.append((start, end))
                continue
            while offset < end:
                if start > offset and text[start - 1] == " " and text[start] != _HIDDEN:
                    first = start
                elif digit := _DIGIT.search(text, max(offset, start), end):
                    first = max(offset, text.rfind(" ", offset, digit.start()) + 1)
                else:
                    break
                if not (match := _WRITTEN_TOKEN.search(text, first)):
                    offset = len(text)
                    break
                first, offset = match.span()
                evident = shareable.match_evident_value(text, first)
                if evident and evident.end() >= offset and not self._is_last_group(evident, tokens):
                    offset = evident.end()
                elif (written := match[0]).isdigit():
                    digits = written if len(written) <= _MAX_SHORT_DIGITS else ""
                    tokens.append(_Token(first, offset, digits, False))
                elif not shareable.is_field_name(text, first, offset):
                    tokens.append(_Token(first, offset, "", False))
        return sorted(tokens + self._read_words(spoken_spans, tokens)) if spoken_spans else tokens

    def _read_words(self, spans: list[tuple[int, int]], written: list[_Token]) -> list[_Token]:
        """Return the number words at `spans` that are whole, and outside the `written` tokens."""
        tokens = []
        for start, end in spans:
            padded = encode_text(self._remainder[max(start - 1, 0) : end + 1]).decode("latin-1")
            word = padded[start > 0 :][: end - start].lower()
            digits = _DIGITS.get(word) or _OTHER_NUMBER_WORDS.get(word)
            index = bisect_left(written, start + 1, key=_get_start)
            is_free = not (index and start < written[index - 1].end)
            if digits and is_free and len(_WORD_CHARACTER.findall(padded)) == len(word):
                tokens.append(_Token(start, end, digits, True))
        return tokens

    def _is_last_group(self, match: re.Match[str], earlier: list[_Token]) -> bool:
        """Return whether a quantity like "01s" ends a longer code."""
        row = self._find_row(match.start()) if len(match[0]) <= _MAX_QUANTITY_LENGTH else None
        return row is not None and bool(earlier) and earlier[-1].end > row.start

    def _find_row(self, start: int, end: int = 0) -> _Row | None:
        """Return the longest certain identifier that holds offset `start`, and reaches `end`."""
        stop, longest = bisect_left(self._row_starts, start + 1), None
        for row in self._rows[stop - 4 if stop > 4 else 0 : stop]:
            if row.end <= start or row.end <= end or row.is_tentative:
                continue
            if not (longest and longest.end - longest.start >= row.end - row.start):
                longest = row
        return longest

    def _group_tokens(self, tokens: list[_Token]) -> list[list[_Token]]:
        """Join the groups of one identifier, and the items of a dictation."""
        groups: list[list[_Token]] = []
        for token in tokens:
            if groups and self._is_joined(groups[-1][-1], token):
                groups[-1].append(token)
            else:
                groups.append([token])
        return self._join_sequences(groups) if len(tokens) >= _MIN_SERIES_LENGTH else groups

    def _join_sequences(self, groups: list[list[_Token]]) -> list[list[_Token]]:
        """Join three or more short numbers that lines, sentences or the like divide: "7. 3. 1"."""
        sequences: list[list[list[_Token]]] = []
        for previous, group in zip([None, *groups], groups, strict=False):
            if (
                previous
                and group[0].digits
                and previous[-1].digits
                and _LONG_PAUSE.fullmatch(self._remainder, previous[-1].end, group[0].start)
                and all(token.digits for token in previous + group)
            ):
                sequences[-1].append(group)
            else:
                sequences.append([group])
        if len(sequences) == len(groups):
            return groups
        return [
            group
            for each in sequences
            for group in ([[*chain(*each)]] if sum(map(len, each)) >= _MIN_SERIES_LENGTH else each)
        ]

    def _is_joined(self, left: _Token, right: _Token) -> bool:
        if self._starts_address(left, right) or _is_item_number(left, self._text):
            return False
        if (
            left.digits and right.digits and _PAUSE.fullmatch(self._text, left.end, right.start)
        ) or (
            right.start == left.end + 1 and _THOUSANDS.fullmatch(self._text, left.start, right.end)
        ):  # Such thousands are no evident amount.
            return self._remainder.find(_HIDDEN, left.end, right.start) < 0
        row = self._find_row(left.end - 1, right.start)
        if row is None or self._remainder.find(_HIDDEN, left.end, right.start) >= 0:
            return False
        if _is_count(right) and _PROSE_GAP.fullmatch(self._text, left.end, right.start):
            return False
        if shareable.is_year(self._text, left.start, left.end):  # "In 2025 48392017 was closed"
            return False
        # Whoever knows an account could guess a PIN that is joined to it.
        is_pair = _ACCOUNT_AND_PIN.fullmatch(self._text, left.start, right.end)
        return not (is_pair and row.reading[0].isdigit()) or self._has_prefix(row, right.start)

    def _starts_address(self, left: _Token, right: _Token) -> bool:
        """Return whether `left` numbers a field or a unit, and `right` is then a house number."""
        window = max(0, left.start - _MAX_UNIT_LABEL_LENGTH), left.start
        if self._text[left.end : right.start] == ": ":
            return _NUMBERED_LABEL.search(self._text, *window) is not None and len(left.digits) == 1
        if not (self._scan.hints and _UNIT_LABEL.search(self._text, *window)):
            return False
        return any(start == right.start for start, _ in self._hinted_spans)

    def _has_prefix(self, row: _Row, end: int) -> bool:
        """Return whether `row` is only a bank's or an area's code up to offset `end`."""
        prefix = self._text[row.start : end]
        is_prefix = _NUMBER_PREFIX.fullmatch(prefix) is not None
        if is_prefix and not is_unguessable(read_code(prefix)):
            return True
        may_be_prefix = is_prefix or _is_short_number(prefix.lstrip("0"))
        return may_be_prefix and bool(
            shareable.find_labelled_kind(self._text, row.start, row.reading)
        )

    def _find_edges(self, start: int, end: int, min_start: int) -> tuple[int, int]:
        """Return the span with the letter groups of "ZX 4471 KQ", but not of "GATE 4471"."""
        row = self._find_row(start)
        if (
            row
            and " " in self._text[row.start : row.end]
            and self._is_spelled(row)
            and row.start >= min_start
        ):
            return min(start, row.start), max(end, row.end)
        left = _LEFT_LETTERS.search(self._remainder, max(min_start, start - 7), start)
        right = _RIGHT_LETTERS.match(self._remainder, end)
        if right and _starts_name(self._remainder, right.start(1)):
            right = None
        if not (left or right):
            return start, end
        is_short = _is_short_number(self._text[start:end])
        is_group = left is not None and _is_code_group(left[1], is_short)
        if left and right:
            has_check_letter = is_group and right[1].isupper() and len(right[1]) == 1
            if has_check_letter or _INITIALS.fullmatch(left[1] + right[1]):
                return left.start(), right.end()
        first = left.start() if left and is_group and left[2] != ":" else start
        return first, right.end() if right and _is_code_group(right[1], is_short) else end

    def _is_spelled(self, row: _Row) -> bool:
        """Return whether `row` has letters like "K as in kilo", and nothing that is hidden."""
        written = self._remainder[row.start : row.end]
        return _HIDDEN not in written and _SPELLED_LETTER.search(written) is not None

    def _read_value(self, tokens: list[_Token], start: int, end: int) -> str:
        """Return the text from `start` to `end`, or its digits if it is dictated."""
        token = tokens[0]
        if len(tokens) == 1 and start == token.start and end == token.end and not token.is_spoken:
            return self._text[start:end]
        if _has_pause_words(tokens, self._text):  # They would make "7 then 3 then 1" a long code.
            return _join_digits(tokens, self._text)
        if not (any(map(_get_is_spoken, tokens)) or _SPELLED_LETTER.search(self._text, start, end)):
            return self._text[start:end]
        row = self._find_row(tokens[len(tokens) // 2].start)
        if not row:
            return _join_digits(tokens, self._text)
        count_length = sum(map(str.isdigit, self._text[end : row.end]))  # "... four 3 times"
        return row.reading[: len(row.reading) - count_length].upper()

    def _find_kind(self, tokens: list[_Token], start: int, end: int, value: str) -> str | None:
        text, first, last = self._text, tokens[0].start, tokens[-1].end
        if (start, end) != (first, last) and (
            kind := self._find_kind(tokens, first, last, self._read_value(tokens, first, last))
        ):
            return kind
        return (
            shareable.find_labelled_kind(text, start, value)
            or shareable.find_attached_kind(value)
            or shareable.find_contextual_kind(text, start, end, value)
            or self._find_payment_kind(end, value)
            or self._find_hinted_kind(first, last)
        )

    def _find_payment_kind(self, end: int, value: str) -> str | None:
        """A valid routing number that is not masked as a tax ID labels an adjacent account."""
        if len(value) < MIN_WHOLE_LENGTH:
            return None
        if is_routing_number(value):
            return "routing_number"
        following = _NEXT_NUMBER.match(self._remainder, end)
        is_paired = following and is_routing_number(following[1])
        return "account" if is_paired and shareable.has_shape("party", value) else None

    def _find_hinted_kind(self, start: int, end: int) -> str | None:
        if not self._scan.hints:
            return None
        index = bisect_left(self._hinted_spans, (start + 1,))
        is_inside = any(end <= last for _, last in self._hinted_spans[max(0, index - 2) : index])
        return "location" if is_inside else None

    @cached_property
    def _hinted_spans(self) -> list[tuple[int, int]]:
        """The spans of street addresses, URLs with a path, and dictated or IPv6 addresses."""
        return sorted((value.start, value.end) for value in read_hints(self._scan, is_strict=False))

    def _list_enclosing_readings(self, start: int, end: int) -> list[str]:
        """Return the readings of the identifiers that add only letters to a span: "IT 87 ..."."""
        stop = bisect_left(self._row_starts, end)
        return [
            row.reading
            for row in self._rows[max(0, stop - 4) : stop]
            if row.end > start
            and not _DIGIT.search(self._text[row.start : start] + self._text[end : row.end])
            if _HIDDEN not in self._remainder[row.start : row.end]
        ]

    def _list_lettered_readings(self, start: int, end: int, value: str) -> list[str]:
        """Return `value` with the letter groups beside its span.

        Letters at a code's ends do not count toward its length, so these are as hard to guess.
        """
        before = _GROUPS_BEFORE.search(self._remainder, max(0, start - 10), start)
        after = _RIGHT_LETTERS.match(self._remainder, end)
        groups = LETTER_WORD.findall(before[0]) if before else []
        groups = [*takewhile(_may_be_code_group, reversed(groups))]
        prefixes = ["".join(groups[:count][::-1]) for count in range(len(groups) + 1)]
        suffixes = ["", after[1]] if after and _may_be_code_group(after[1]) else [""]
        return [prefix + value + suffix for prefix, suffix in product(prefixes, suffixes)]

    def _deny_tokens(self, tokens: list[_Token], start: int, end: int, value: str) -> Mask:
        core, values = (tokens[0].start, tokens[-1].end), {(start, end): value}
        if core != (start, end):
            spans = product({start, core[0]}, {end, core[1]})
            values = {span: self._read_value(tokens, *span) for span in spans}
        is_short = _is_short_number(values[core])
        rows = self._rows[bisect_left(self._row_starts, start) : bisect_left(self._row_starts, end)]
        readings = [row.reading for row in rows if row.end <= end]
        if not is_short:
            readings += self._list_enclosing_readings(*core)
        if _has_pause_words(tokens, self._text):
            readings = list(filter(str.isdigit, readings))
        if len(values) > 1 and not (is_short or _SPELLED_LETTER.search(self._text, start, end)):
            start, end = core  # The letters beside a searchable value may be a name.
        readings += values.values()
        if not is_short:
            readings += self._list_lettered_readings(*core, values[core])
        return create_denied_mask(self._text, start, end, values[start, end], readings)


def _split_at_prose(tokens: list[_Token], text: str) -> list[list[_Token]]:
    """Divide `tokens` where the letters between them are words, and no groups of a code."""
    parts = [tokens[:1]]
    for left, right in pairwise(tokens):
        gap = text[left.end : right.start]
        words = gap.lower().split() if _WORD_GAP.fullmatch(gap) else []
        if any(map(_is_prose_word, words)) and not _SPELLED_LETTER.search(gap):
            parts.append([])
        parts[-1].append(right)
    return parts


def _is_prose_word(word: str) -> bool:
    if len(word) == 1 or word in DICTATION_FILLERS or word == "and":
        return False
    frequencies = get_frequencies(word)
    is_listed = len(word) > 2 and bool(frequencies.is_in_dictionary or frequencies.name)
    return is_listed or word in FUNCTION_WORDS


def _starts_name(text: str, start: int) -> bool:
    """Return whether letters that can be spoken precede a noun, as in "KWIK MART"."""
    match = _NAME_START.match(text, start)
    return bool(match and get_word_classes(match[1].lower()) & WordClass.NOUN)


def _join_digits(tokens: list[_Token], text: str) -> str:
    """Return about the digits of a short dictation. "Seventy-three" has two."""
    if len(tokens) == 1 and tokens[0].digits:
        return tokens[0].digits
    digits = ""
    for previous, token in zip([None, *tokens], tokens, strict=False):
        is_tens = previous and previous.is_spoken and re.fullmatch("[2-9]0", previous.digits)
        digits = digits[:-1] if is_tens and len(token.digits) == 1 else digits
        digits += token.digits or text[token.start : token.end]
    return digits


def _has_pause_words(tokens: list[_Token], text: str) -> bool:
    """Return whether `tokens` are written numbers that words divide, and no letters of a code."""
    if len(tokens) == 1 or not all(text[token.start : token.end].isdigit() for token in tokens):
        return False
    words = LETTER_WORD.findall(text, tokens[0].end, tokens[-1].start)
    return bool(words) and all(
        word in DICTATION_FILLERS or (len(word) > 2 and get_frequencies(word).is_ordinary)
        for word in words
    )


def _is_short_number(value: str) -> bool:
    if value.isdigit():
        return len(value) < MIN_WHOLE_LENGTH
    return not any(map(str.isalpha, value)) and sum(map(str.isdigit, value)) < MIN_WHOLE_LENGTH


def _is_count(token: _Token) -> bool:
    return bool(token.digits) and not token.is_spoken


def _is_short_quantity(tokens: list[_Token], text: str) -> bool:
    """Return whether `tokens` are a short number of a shareable kind."""
    start, end = tokens[0].start, tokens[-1].end
    if not all(map(_get_digits, tokens)):
        return bool(_SHORT_RANGE.fullmatch(text, start, end)) and is_quantity(text, start, end)
    if len(tokens) == 1 and _is_function_digit(tokens[0], text):
        return True
    if shareable.CURRENCY.match(text, end):
        return True
    if len(_join_digits(tokens, text)) > _MAX_SHORT_DIGITS:
        is_round = text[tokens[-1].start : end].lower() in ("hundred", "thousand")
        return is_round and (is_count(text, start, end) or shareable.is_money(text, start, end))
    return is_quantity(text, start, end) or is_in_name(text, start, end)


def _is_item_number(token: _Token, text: str) -> bool:
    """Return whether `token` starts a line as "1) " does, so that it is no group of a value."""
    starts_line = text[token.start - 1 : token.start] in ("", "\n")
    return starts_line and len(token.digits) == 1 and text.startswith(") ", token.end)


def _is_function_digit(token: _Token, text: str) -> bool:
    """Return whether `token` numbers an item or a field, is in unspaced text, or is a word.

    Alone, "one" may be a pronoun, "once" is not the Spanish 11, and "hundred" is no number.
    """
    if not token.is_spoken:
        return _FUNCTION_DIGIT.match(text, token.start) is not None and len(token.digits) == 1
    word = text[token.start : token.end].lower()
    return len(token.digits) == 1 or word == "once" or word in _OTHER_NUMBER_WORDS


@lru_cache(maxsize=4096)
def _is_code_group(letters: str, is_masked: bool) -> bool:
    """Return whether `letters` are part of a code. If `is_masked`, no name or initial is."""
    word = letters.lower()
    frequencies = get_frequencies(word)
    if is_masked and (len(word) == 1 or frequencies.name or (len(word) > 2 and frequencies.word)):
        return False
    is_word = word in FUNCTION_WORDS or (len(word) > 2 and frequencies.is_in_dictionary)
    return not is_word and (letters.isupper() or _CONSONANTS.fullmatch(letters) is not None)


def _may_be_code_group(letters: str) -> bool:
    return letters.isupper() or not get_frequencies(letters.lower()).is_ordinary


def _continues_list(kind: str, previous: str, gap: str, value: str) -> bool:
    """Return whether `value` is the next item after `previous`, a shareable value of `kind`."""
    if kind == "routing_number" and _FIELD_SEPARATOR.fullmatch(gap):
        return shareable.has_shape("party", value)
    if kind == "account" and gap == " " and _SUFFIX.fullmatch(value):
        return not _is_short_number(previous)  # "483920174 01"
    if kind == "reference" and not previous.isdigit() and _CAPITAL_GROUP.fullmatch(gap):
        return shareable.has_shape(kind, value)  # "ZX44 HARBOR 7719"
    is_alike = len(previous) == len(value) or shareable.has_shape("party", value)
    return is_alike and bool(_LIST_SEPARATOR.fullmatch(gap)) and shareable.has_shape(kind, value)
