"""Divides the written and dictated digits of a text into labelled numbers and chains.

Groups that only punctuation separates form a *number*. Numbers that only a short interruption
separates form a *chain*, and a card or tax ID may span a chain. Masking decides from the chains.
"""

from fedanswer.member.native.structs import Buffer
from fedanswer.member.text import layout
from fedanswer.member.text.layout import (
    REFERENCE_LABEL,
    TAX_ID_LENGTH,
    Group,
    Link,
    Workspace,
)
from fedanswer.member.text.scanner import clauses
from fedanswer.member.text.scanner.candidates import get_length, may_hold_value
from fedanswer.member.text.scanner.characters import (
    count_digits,
    has_any,
    has_letter,
    has_literal,
    is_digit,
    skip_any,
)
from fedanswer.member.text.scanner.dictation import is_number_word, read_digit_group
from fedanswer.member.text.scanner.words import count_labels, match_word

MAX_INTERRUPTION_LENGTH = 120
_MAX_PAUSE_LENGTH = 40
_MIN_CARD_GROUP_DIGITS = 4
_MIN_PIN_DIGITS = 4  # A card's security code has 3, and its holder cannot change it.
_MAX_DICTATION_GAP = len(", uh, double ")
_MAX_SPOKEN_GAP = len(", ")
_GROUP_STARTERS = layout.NUMBER_WORD | layout.REPETITION


def _is_interjection(scan: Workspace, index: int) -> bool:
    word = scan.words[index]
    return word.flags & layout.NUMBER_WORD != 0 and word.end - word.start <= len(b"oh")


def _has_dictation(scan: Workspace) -> bool:
    """Return whether two number words are close, unlike those of ordinary prose."""
    previous_end = -MAX_INTERRUPTION_LENGTH
    for index in range(scan.word_count):
        is_listed = scan.words[index].flags & layout.NUMBER_WORD != 0
        if is_listed and is_number_word(scan, index) and not _is_interjection(scan, index):
            if scan.words[index].start - previous_end <= _MAX_DICTATION_GAP:
                return True
            previous_end = scan.words[index].end
    return False


def _adjoins_digit(scan: Workspace, index: int) -> bool:
    """Return whether a dictated digit is beside word `index`, so that "oh" is a zero."""
    word = scan.words[index]
    for other_index in range(max(index - 1, 0), index + 2):
        other = scan.words[other_index]
        flags = _GROUP_STARTERS | (layout.DIGITS if other.end == other.start + 1 else 0)
        gap = max(other.start - word.end, word.start - other.end)
        if other_index != index and other.flags & flags and gap <= _MAX_SPOKEN_GAP:
            return True
    return False


def _starts_pin_label(scan: Workspace, start: int) -> bool:
    """Return whether the word at `start` is like the "one" of "one-time code", so no digit."""
    index = count_labels(scan, start)
    is_label = index < scan.label_count and scan.labels[index].start == start
    return is_label and scan.labels[index].kinds & layout.PIN_LABEL != 0


def _find_groups(scan: Workspace) -> bool:
    """Fill `scan.groups`, and return whether one is in an ambiguous format."""
    text, index, has_ambiguous_group = scan.text, 0, False
    starters = layout.DIGITS | layout.REPETITION | (_GROUP_STARTERS if _has_dictation(scan) else 0)
    while index < scan.word_count:
        word, offset, stop = scan.words[index], scan.reading_size, index
        is_candidate = word.flags & starters != 0 and not word.flags & layout.OTHER_FORMAT
        is_candidate = is_candidate and not _starts_pin_label(scan, word.start)
        if is_candidate and (not _is_interjection(scan, index) or _adjoins_digit(scan, index)):
            stop = read_digit_group(scan, index)
        if stop > index:
            is_escaped = has_literal(text, word.start - 1, b"%20")
            escape_length = 2 if is_escaped or has_literal(text, word.start - 1, b"%09") else 0
            group = scan.groups[scan.group_count]
            group.start, group.end = word.start + escape_length, scan.words[stop - 1].end
            group.digit_start, group.digit_end = offset + escape_length, scan.reading_size
            is_quantity = scan.words[stop - 1].flags & layout.SCALE != 0
            group.is_ambiguous = is_quantity or word.flags & layout.AMBIGUOUS_FORMAT != 0
            has_ambiguous_group |= group.is_ambiguous != 0
            scan.group_count += group.digit_start < group.digit_end
        index = max(stop, index + 1)
    return has_ambiguous_group


def _add_link(scan: Workspace, group: Group, boundary: int) -> None:
    link = scan.links[scan.link_count]
    link.start, link.end = group.start, group.end
    link.digit_start, link.digit_end = group.digit_start, group.digit_end
    link.boundary, link.label, link.is_certain = boundary, 0, False
    scan.link_count += 1


def _get_category(kinds: int) -> int:
    """Return the one sensitive kind among `kinds`, or else REFERENCE_LABEL."""
    sensitive = kinds & clauses.SENSITIVE_LABELS
    return sensitive & -sensitive if sensitive else REFERENCE_LABEL


def _label_number(
    scan: Workspace, first: int, stop: int, previous_end: int, previous_label: int
) -> None:
    """Set the label of the number that is links `first` to `stop`."""
    link, size, total = scan.links[first], 0, 0
    for index in range(first, stop):
        current = scan.links[index]
        is_joined = index == first or current.start - scan.links[index - 1].end <= 1
        if size == total and (is_joined or not is_digit(scan.text[current.start])):
            size += get_length(current)
        total += get_length(current)
    index, is_fitting = clauses.choose_label(scan, link.start, previous_end, size, total), False
    if index >= 0:
        label = scan.labels[index]
        link.label = _get_category(label.kinds)
        is_adjacent = clauses.is_adjacent(scan, label, link.start)
        link.is_certain = is_adjacent and clauses.find_harmless_subject(scan, index, link.start) < 0
        is_fitting = clauses.fits_label(link.label, size) or clauses.fits_label(link.label, total)
        label.is_used |= is_fitting or (link.is_certain != 0 and size >= 4)
    if not (is_fitting or link.is_certain):
        kinds = clauses.find_trailing_label(scan, scan.links[stop - 1].end)
        is_relevant = kinds & (clauses.SENSITIVE_LABELS | layout.PUBLIC_LABELS) != 0
        if clauses.fits_label(kinds, total) or (is_relevant and link.label == 0):
            link.label = _get_category(kinds)
    secret = previous_label & clauses.SECRET_LABELS
    may_replace = total >= _MIN_PIN_DIGITS and clauses.fits_label(secret, size) and not link.label
    if may_replace and clauses.introduces_replacement(scan, previous_end, link.start):
        link.label = secret


def _is_listed(scan: Workspace, start: int, end: int) -> bool:
    """Return whether `text[start:end]` is like " and " or ", or "."""
    start = skip_any(scan.text, start, b",", 1)
    return scan.text[start] in b" " and match_word(scan, start + 1, layout.LIST_WORD) == end - 1


def _continues_chain(scan: Workspace, head: Link, previous: Link, link: Link, end: int) -> bool:
    """Return whether the number at `link` continues a chain, whose last number ends at `end`.

    A number that is listed after a public number or after a PIN also takes its label.
    """
    if link.start - end > MAX_INTERRUPTION_LENGTH:
        return False
    is_listed = _is_listed(scan, end, link.start)
    if head.label == REFERENCE_LABEL:
        if is_listed and link.label == 0:
            link.label = REFERENCE_LABEL
        return False
    if link.label != 0 and (link.label != head.label or get_length(link) >= TAX_ID_LENGTH):
        return False
    is_alike = get_length(link) == get_length(previous)
    if previous.label == layout.PIN_LABEL and is_listed and is_alike:
        link.label = layout.PIN_LABEL  # "PIN 7316 or 5530"
    return not clauses.starts_field(scan.text, end, link.start, b";|")


def _is_unrelated(scan: Workspace, left: Link, right: Link) -> bool:
    """Return whether sentences of prose separate two groups, of which one is short for a card's."""
    if min(get_length(left), get_length(right)) >= _MIN_CARD_GROUP_DIGITS:
        return False
    is_distant = right.start - left.end > _MAX_PAUSE_LENGTH
    if not is_distant or has_any(scan.text, left.end, right.start, b":["):  # Another speaker.
        return False
    return clauses.has_boundary(scan, left.end, right.start, b"\n")


def _is_punctuation(text: Buffer, start: int, end: int) -> bool:
    """Return whether the gap between two groups has no word, date or amount, only "%20"."""
    return not has_letter(text, start, end) and count_digits(text, start, end) <= len(b"20")


def _build_chains(scan: Workspace, boundary: int) -> None:
    """Append the chains, whose first links get `boundary`."""
    links, start = scan.links, scan.link_count
    for index in range(scan.group_count):
        group = scan.groups[index]
        if boundary == layout.NEW_AMBIGUOUS_CHAIN or not group.is_ambiguous:
            end = links[scan.link_count - 1].end if scan.link_count > start else -1
            is_near = end >= 0 and group.start - end <= MAX_INTERRUPTION_LENGTH
            is_joined = is_near and _is_punctuation(scan.text, end, group.start)
            _add_link(scan, group, layout.SAME_NUMBER if is_joined else layout.NEW_NUMBER)
    first = head = previous = start
    while first < scan.link_count:
        stop = _find_boundary(scan, first, layout.NEW_NUMBER)
        end = links[first - 1].end if first > start else 0
        _label_number(scan, first, stop, end, links[previous].label)
        if (
            first == start
            or not _continues_chain(scan, links[head], links[previous], links[first], end)
            or (not links[head].is_certain and _is_unrelated(scan, links[first - 1], links[first]))
        ):
            head, links[first].boundary = first, boundary
        previous, first = first, stop


def _find_boundary(scan: Workspace, first: int, min_boundary: int) -> int:
    """Return the end of the number or chain that starts at link `first`."""
    stop = first + 1
    while stop < scan.link_count and scan.links[stop].boundary < min_boundary:
        stop += 1
    return stop


def find_chains(scan: Workspace) -> None:
    """Fill `scan.links` with the chains that may hold a masked value."""
    has_ambiguous_group = _find_groups(scan)
    _build_chains(scan, layout.NEW_CHAIN)
    if has_ambiguous_group:
        _build_chains(scan, layout.NEW_AMBIGUOUS_CHAIN)
    has_secret = scan.label_kinds & layout.PIN_LABEL != 0
    for index in range(scan.link_count):
        has_secret |= scan.links[index].label & clauses.SECRET_LABELS != 0
    if has_secret:  # Any other number may be one, or repeat one.
        return
    first = count = 0
    while first < scan.link_count:
        stop = _find_boundary(scan, first, layout.NEW_CHAIN)
        if may_hold_value(scan, first, stop):
            for index in range(first, stop):
                source, link = scan.links[index], scan.links[count]
                link.start, link.end, link.boundary = source.start, source.end, source.boundary
                link.digit_start, link.digit_end = source.digit_start, source.digit_end
                link.label, link.is_certain = source.label, source.is_certain
                count += 1
        first = stop
    scan.link_count = count
