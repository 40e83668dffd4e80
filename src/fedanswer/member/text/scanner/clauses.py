"""Decides which label a number belongs to.

The nearest label applies, unless the number fits a sensitive label of its clause: "the SSN used to
open the account was 536228174". A harmless label still keeps a number that is evidently its own.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import (
    CARD_LABEL,
    CODE_LABEL,
    PIN_LABEL,
    PUBLIC_LABELS,
    REFERENCE_LABEL,
    TAX_ID_LABEL,
    Label,
    Workspace,
)
from fedanswer.member.text.scanner.characters import (
    equals_literal,
    has_any,
    has_letter,
    has_literal,
    is_alphanumeric,
    is_blank,
    is_digit,
    is_letter,
    is_lower,
    is_upper,
    is_word_character,
    match_digits,
    skip_any,
)
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH
from fedanswer.member.text.scanner.tokens import skip_links
from fedanswer.member.text.scanner.words import count_labels, find_word

SECRET_LABELS = PIN_LABEL | CODE_LABEL
SENSITIVE_LABELS = CARD_LABEL | TAX_ID_LABEL | SECRET_LABELS
MAX_CLAUSE_LENGTH = 160

_MAX_HEADING_LENGTH = 40
_MAX_TRAILING_WORDS = 5
_MAX_VERB_DISTANCE = 4  # In words before a label: "changed her debit card PIN".


def _get_reach(kinds: int) -> int:
    """Return the most characters between a label and a number that nothing else connects."""
    if kinds & (CARD_LABEL | TAX_ID_LABEL):
        return 80
    return 60 if kinds & PIN_LABEL else 40 if kinds & CODE_LABEL else 24


def fits_label(kinds: int, digit_count: int) -> bool:
    """Return whether a value with a sensitive label of `kinds` can have `digit_count` digits."""
    if kinds & SECRET_LABELS:
        return 3 <= digit_count <= (8 if kinds & PIN_LABEL else 6)
    if kinds & TAX_ID_LABEL:
        return digit_count == layout.TAX_ID_LENGTH
    return (
        kinds & CARD_LABEL != 0 and layout.MIN_CARD_LENGTH <= digit_count <= layout.MAX_CARD_LENGTH
    )


def _match_heading(text: Buffer, start: int) -> int:
    """Match the rest of a field's name, and its colon."""
    end = start
    while end - start < _MAX_HEADING_LENGTH and (is_letter(text[end]) or text[end] in b" '/#().-_"):
        end += 1
    end += is_digit(text[end])
    return end + 1 if text[end] in b":" else 0


def starts_field(text: Buffer, start: int, end: int, separators: bytes) -> bool:
    """Return whether `text[start:end]` has one of `separators` before "Name:"."""
    while start < end and not (text[start] in separators and _match_heading(text, start + 1)):
        start += 1
    return start < end


def _is_in_other_field(text: Buffer, label: Label, start: int) -> bool:
    """Return whether `label` names a field whose value ends before `start`."""
    value_start = _match_heading(text, label.end)
    return value_start > 0 and starts_field(text, value_start + 1, start, b";|\n")


def _is_sentence_end(text: Buffer, index: int) -> bool:
    if text[index] not in b".!" or not is_blank(text[index + 1]):
        return False
    if is_lower(text[index - 1]) and is_lower(text[index - 2]) and is_lower(text[index - 3]):
        return not has_literal(text, index - 4, b"acct")
    is_word = is_alphanumeric(text[index - 2]) and is_alphanumeric(text[index - 3])
    return is_word and (
        is_digit(text[index - 1]) or is_upper(text[index + 2]) or text[index + 1] in b"\n"
    )


def _is_reply(scan: Workspace, line_end: int, start: int) -> bool:
    """Return whether the number at `start` opens a customer's turn in the line after `line_end`."""
    index, stop = find_word(scan, line_end), find_word(scan, start)
    is_speaker = scan.words[index].flags & layout.SPEAKER != 0 and 0 < stop - index <= 5
    return is_speaker and _match_heading(scan.text, line_end + 1) == scan.words[index].end + 1


def has_boundary(scan: Workspace, start: int, end: int, separators: bytes) -> bool:
    """Return whether a sentence's end or one of `separators` is before the number at `end`."""
    text = scan.text
    for index in range(start, end):
        if text[index] in b"\n" and text[index - 1] in b"?:":
            continue
        if text[index] in separators or _is_sentence_end(text, index):
            line_end = index if text[index] in b"\n" else index + 1
            return text[line_end] not in b"\n" or not _is_reply(scan, line_end, end)
    return False


def _is_in_clause(scan: Workspace, label: Label, start: int) -> bool:
    is_near = start - label.end <= MAX_CLAUSE_LENGTH
    return is_near and not has_boundary(scan, label.end, start, b";|\n")


def collect_labels(scan: Workspace, start: int) -> int:
    """Return the kinds of the labels that precede `start` in its clause."""
    kinds, index = 0, count_labels(scan, start) - 1
    while index >= 0 and _is_in_clause(scan, scan.labels[index], start):
        kinds, index = kinds | scan.labels[index].kinds, index - 1
    return kinds


def _has_word(scan: Workspace, start: int, end: int, flags: int) -> bool:
    index = find_word(scan, start)
    while scan.words[index].start < end and not scan.words[index].flags & flags:
        index += 1
    return scan.words[index].start < end


def is_adjacent(scan: Workspace, label: Label, start: int) -> bool:
    """Return whether only words such as "number is" separate `label` from `start`."""
    end = skip_links(scan, label.end, layout.LABEL_LINK)
    return skip_any(scan.text, end, b" \n-.#:=(+xX*", 16) >= start


def _is_introduced(scan: Workspace, start: int, flags: int) -> bool:
    """Return whether a colon or a word with `flags` directly precedes the number at `start`."""
    previous = scan.words[max(find_word(scan, start) - 1, 0)]
    return previous.flags & flags != 0 or has_any(scan.text, previous.end, start, b":=?")


def _is_year(text: Buffer, start: int) -> bool:
    is_recent = has_literal(text, start, b"19") or has_literal(text, start, b"20")
    return is_recent and match_digits(text, start, 4, 4) > 0


def has_reference_label(scan: Workspace, start: int) -> bool:
    """Return whether a number sign, or a label such as "check", directly precedes `start`."""
    index = count_labels(scan, start) - 1
    return has_any(scan.text, start - 2, start + 1, b"#") or (
        index >= 0
        and scan.labels[index].kinds & REFERENCE_LABEL != 0
        and is_adjacent(scan, scan.labels[index], start)
    )


def _has_country_code(text: Buffer, start: int) -> bool:
    if text[start - 1] in b"+":
        return not is_word_character(text[start - 2])
    end = match_digits(text, start, 3, 5)
    is_prefixed = has_literal(text, start, b"00") and text[start + 2] not in b"0"
    return is_prefixed and end > 0 and text[end] in b" "


def _find_nearest_label(scan: Workspace, start: int, previous_end: int, digit_count: int) -> int:
    """Return the index of the last label after `previous_end` that reaches `start`, or else -1."""
    text, count, partial_index = scan.text, count_labels(scan, start), -1
    for index in range(count - 1, -1, -1):
        label = scan.labels[index]
        if label.end <= previous_end or start - label.end > MAX_CLAUSE_LENGTH:
            break
        if label.kinds & layout.LAST_FOUR_LABEL and digit_count == 4:
            partial_index = index if is_adjacent(scan, label, start) else partial_index
        if (
            not label.kinds & (SENSITIVE_LABELS | PUBLIC_LABELS)
            or start - label.end > _get_reach(label.kinds)
            or _is_in_other_field(text, label, start)
            or (label.kinds & CARD_LABEL and _has_country_code(text, start))
        ):
            continue
        if label.kinds & TAX_ID_LABEL:
            return index
        if label.kinds & CARD_LABEL or not has_boundary(scan, label.end, start, b""):
            return max(index, partial_index)
    return partial_index


def _keeps_number(scan: Workspace, nearest: Label, label: Label, start: int, size: int) -> bool:
    """Return whether a number of `size` digits is `nearest`'s, though it fits `label` too."""
    if not is_adjacent(scan, nearest, start):
        return False
    is_attached = not _is_introduced(scan, start, layout.COPULA)
    is_separate = has_any(scan.text, label.end, nearest.start, b",") or _has_word(
        scan, label.end, nearest.start, layout.CONJUNCTION
    )
    if label.kinds & TAX_ID_LABEL:
        return nearest.kinds & layout.ROUTING_LABEL != 0 or (is_attached and is_separate)
    if size < MIN_WHOLE_LENGTH and nearest.kinds & layout.PHONE_LABEL:
        return is_attached and size == 4
    if size < MIN_WHOLE_LENGTH and not nearest.kinds & (REFERENCE_LABEL | layout.LAST_FOUR_LABEL):
        return is_attached
    return is_attached or is_separate or label.is_used != 0


def _reaches_number(scan: Workspace, label: Label, start: int, previous_end: int) -> bool:
    """Return whether a sensitive `label` of its clause may be that of the number at `start`."""
    if not label.kinds & SECRET_LABELS:
        return not label.is_used
    is_first = label.end > previous_end
    if not is_first and label.is_used and _has_word(scan, label.end, start, layout.CONJUNCTION):
        return False
    if _is_introduced(scan, start, layout.COPULA):
        is_field = has_any(scan.text, max(previous_end, start - 3), start, b":")
        is_first_field = not label.is_used and not has_any(scan.text, label.end, start - 3, b":")
        return is_first_field or not is_field
    is_listed = _is_introduced(scan, start, layout.LIST_WORD)  # "the PIN on the card to 1987"
    if label.kinds & CODE_LABEL or label.is_used or (_is_year(scan.text, start) and not is_listed):
        return False
    if _has_word(scan, label.end, start, layout.CONJUNCTION):
        return False
    is_near = start - label.end <= _get_reach(label.kinds)
    return is_near and (is_first or is_listed)


def choose_label(scan: Workspace, start: int, previous_end: int, size: int, total: int) -> int:
    """Return the index of the label of the number at `start`, or else -1.

    It has `total` digits, of which the first `size` have no pause between them. The number before
    it ends at `previous_end`.
    """
    index = _find_likeliest_label(scan, start, previous_end, size, total)
    if index < 0 or not scan.labels[index].kinds & SECRET_LABELS:
        return index
    label, subject = scan.labels[index], find_harmless_subject(scan, index, start)
    if subject >= 0 and size >= MIN_WHOLE_LENGTH:
        return subject
    is_whole = size == total or scan.text[start + size] in b":"
    is_owned = is_whole and _follows_owner(scan, start, size)
    return -1 if is_owned or _is_transferred(scan, label, start) else index


def _follows_owner(scan: Workspace, start: int, size: int) -> bool:
    """Return whether the `size` digits at `start` identify the noun before them: "payee 48392017".

    A person can also say or receive a secret: "read by customer 483920", "told member 48392017".
    """
    text, index = scan.text, find_word(scan, start) - 1
    noun = scan.words[index]
    if not noun.flags & layout.OWNER or skip_any(text, noun.end, b" #", 3) != start:
        return False
    if has_any(text, noun.end, start, b"#"):
        return True
    has_determiner = index > 1 and scan.words[index - 1].flags & layout.DETERMINER != 0
    previous = scan.words[index - 1 - has_determiner]
    if size < MIN_WHOLE_LENGTH or equals_literal(text, previous.start, previous.end, b"by"):
        return False
    if not (has_determiner or noun.flags & layout.SPEAKER):
        return not previous.flags & layout.TELLING
    is_object = not previous.flags & layout.FUNCTION_WORD and text[previous.end] not in b","
    return not is_object and match_digits(text, start, size, size) > 0


def introduces_replacement(scan: Workspace, previous_end: int, start: int) -> bool:
    """Return whether the number at `start` replaces the secret that ends at `previous_end`.

    The words between them name nothing else: "changed from 4839 to", "4839 and the new one is".
    """
    label_index = count_labels(scan, previous_end) - 1
    if label_index < 0 or start - scan.labels[label_index].end > MAX_CLAUSE_LENGTH:
        return False
    first = max(find_word(scan, scan.labels[label_index].start) - _MAX_VERB_DISTANCE, 0)
    is_change = _has_word(scan, scan.words[first].start, start, layout.CHANGE)
    is_introduced = False
    for index in range(find_word(scan, previous_end), find_word(scan, start)):
        word = scan.words[index]
        if word.flags & layout.REPLACEMENT:
            is_introduced = True
        elif not word.flags & (layout.COPULA | layout.NUMBER_WORD):
            if not word.flags & (layout.FUNCTION_WORD | layout.CHANGE):
                return False
            is_introduced = is_change and equals_literal(scan.text, word.start, word.end, b"to")
    return is_introduced


def find_harmless_subject(scan: Workspace, index: int, start: int) -> int:
    """Return the index of "account" in "The account that the PIN unlocked was", or else -1."""
    if index == 0 or not _is_introduced(scan, start, layout.COPULA):
        return -1
    subject, end = scan.labels[index - 1], scan.labels[index].start
    if has_literal(scan.text, end - 6, b"whose ") and is_adjacent(scan, scan.labels[index], start):
        return -1  # The verb is that of the relative clause.
    first = find_word(scan, subject.start)
    first -= first > 0 and scan.words[first - 1].flags & layout.DETERMINER != 0
    if first > 0 and not has_boundary(scan, scan.words[first - 1].end, subject.start, b",;|\n"):
        return -1
    is_described = _has_word(scan, subject.end, end, layout.FUNCTION_WORD) and not (
        _has_word(scan, subject.end, end, layout.COPULA | layout.CONJUNCTION | layout.DIGITS)
        or has_any(scan.text, subject.end, end, b",:;|.\n")
    )
    return index - 1 if is_described and subject.kinds & PUBLIC_LABELS else -1


def _is_transferred(scan: Workspace, label: Label, start: int) -> bool:
    """Return whether the number after a secret's `label` is money, or where something was sent."""
    index = find_word(scan, start) - 1
    previous = scan.words[index]
    if previous.start < label.end or start > previous.end + 1:
        return False
    if not has_literal(scan.text, previous.end - 2, b"to") or not previous.flags & layout.LIST_WORD:
        return previous.flags & layout.TRANSFER != 0 and not has_literal(
            scan.text, previous.start, b"sent"
        )
    while index > 0 and scan.words[index].start >= label.end:
        if scan.words[index].flags & (layout.TRANSFER | layout.CHANGE):
            return scan.words[index].flags & layout.TRANSFER != 0
        index -= 1
    return False


def _find_likeliest_label(
    scan: Workspace, start: int, previous_end: int, size: int, total: int
) -> int:
    chosen = _find_nearest_label(scan, start, previous_end, size)
    kinds = scan.labels[chosen].kinds if chosen >= 0 else 0
    if fits_label(kinds, size) or fits_label(kinds, total):
        return chosen
    for index in range(count_labels(scan, start) - 1, -1, -1):
        label = scan.labels[index]
        if start - label.end > MAX_CLAUSE_LENGTH:
            break
        is_partial = label.kinds & TAX_ID_LABEL != 0 and size == 4
        if is_partial and _is_last_four_of(scan, index, chosen, start):
            return index
        if not (fits_label(label.kinds, size) or fits_label(label.kinds, total)):
            continue
        if not _is_in_clause(scan, label, start):
            break
        if chosen >= 0 and _keeps_number(scan, scan.labels[chosen], label, start, size):
            continue
        if _reaches_number(scan, label, start, previous_end):
            return index
    return chosen


def _is_last_four_of(scan: Workspace, index: int, chosen: int, start: int) -> bool:
    """Return whether the text is like "the last four of the SSN on the account are 8174"."""
    if index == 0 or chosen == index or scan.labels[index].is_used:
        return False
    partial = scan.labels[index - 1]
    if not partial.kinds & layout.LAST_FOUR_LABEL or not _is_in_clause(scan, partial, start):
        return False
    return _is_introduced(scan, start, layout.COPULA)


def find_trailing_label(scan: Workspace, end: int) -> int:
    """Return the kinds of the label in "7316 is her PIN" or "7316 (PIN)", or else 0."""
    text, index = scan.text, count_labels(scan, end)
    if index == scan.label_count or scan.labels[index].start - end > _MAX_HEADING_LENGTH:
        return 0
    label = scan.labels[index]
    while index + 1 < scan.label_count and scan.labels[index + 1].start <= label.end + 1:
        index += 1  # "her card PIN"
        label = scan.labels[index]
        if label.start - end > _MAX_HEADING_LENGTH:
            return 0
    start = skip_any(text, end, b",", 1)
    if not has_letter(text, end, label.start):
        is_closed = text[skip_links(scan, label.end, layout.LABEL_LINK)] in b")"
        return label.kinds if has_literal(text, start, b" (") and is_closed else 0
    first, stop = find_word(scan, end), find_word(scan, label.start)
    if stop - first > _MAX_TRAILING_WORDS or has_any(text, start, label.start, b".,;:!?\n"):
        return 0
    first += has_literal(text, scan.words[first].start, b"that")
    if stop - first < 2 or not scan.words[first].flags & layout.COPULA:
        return 0
    determiner = scan.words[first + 1]
    is_noun_phrase = not _has_word(scan, determiner.end, label.start, layout.FUNCTION_WORD)
    return label.kinds if determiner.flags & layout.DETERMINER and is_noun_phrase else 0
