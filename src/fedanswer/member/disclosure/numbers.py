"""Finds cards, tax IDs and numeric secrets in the digit stream.

Groups that only punctuation separates form a *number*, which takes the nearest label before it.
Numbers that only a short interruption separates form a *chain*, and a value may span a chain.
Dates, amounts, telephone numbers and the like are removed from the stream first.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fedanswer.member.disclosure.digits import DigitGroup
from fedanswer.member.disclosure.shapes import (
    CARD_LENGTHS,
    FOREIGN_TAX_ID,
    TAX_ID_LENGTH,
    Mask,
    MaskRule,
    canonicalize_value,
    has_card_checksum,
    is_issued_card,
)

VISIBLE_CARD_DIGITS = 4
MAX_INTERRUPTION_LENGTH = 120
MAX_DICTATED_GROUP_DIGITS = 8
# The most characters between a label and its number, by the label's category in masks.toml.
LABEL_DISTANCES = {"card": 80, "tax_id": 80, "pin": 60, "code": 40, "public": 24}

_CARD_LAYOUTS = ([4, 4, 4, 4], [4, 6, 5], [4, 6, 4], [4, 4, 4, 4, 3])
# Matched at the first digit of a group.
_OTHER_FORMAT = re.compile(
    r"""(?<=[$\u00a3\u20ac])(?<!\d.)\d{1,9}(?:,\d{3})*(?:\.\d\d)?(?!\d)  # Amounts.
    | (?<!\d[.,])\d{1,3}(?:,\d{3}){0,2}\.\d\d(?![.,]?\d)
    | (?<!\d/)\d\d?/\d\d?(?:/\d\d(?:\d\d)?)?(?!/?\d)  # Dates and times.
    | (?<!\d-)(?:(?:19|20)\d\d-\d\d-\d\d|\d\d?-\d\d?-(?:19|20)\d\d)(?!-?\d)
    | (?<!\d:)\d\d?:\d\d(?::\d\d(?:\.\d{3})?)?(?!:?\d)
    | (?<!\d[-.])\d{3}(?:\)\ ?|[-.])\d{3}[-.]\d{4}(?![-.]?\d)  # Telephone numbers.
    | (?<=\+)(?<!\w\+)(?<!\d\ \+)\d(?:[-\ ]?\d){7,13}(?![-\ ]?\d)
    | (?<!\d\.)\d{1,3}(?:\.\d{1,3}){3}(?!\.?\d)  # IP addresses.
    | (?<=\b[A-Z]{2})(?<!CC|NO|SS|DL|ID)\d\d(?:[-\ ]?[A-Z\d]{4}){3,7}(?:[-\ ]?\d{1,3})?\b  # IBANs.
    """,
    re.VERBOSE,
)
_PERCENT_ESCAPE = re.compile("%(?:20|2[B-F]|0[9AD])")
_WORD = re.compile(r"[^\W\d_]")
_LIST_SEPARATOR = re.compile(r",? (?:and|or|to|&) ")
_SENTENCE_END = re.compile(r"[a-z]{3}[.!]\s")
_CODE_BEFORE = re.compile(r"[A-Za-z]-?\Z")
_CODE_AFTER = re.compile(r"-?[A-Za-z]")
_HEXADECIMAL = re.compile(r"[a-f]\d+[a-f]|0x|\d[a-f]{1,8}\d", re.IGNORECASE)
_ROUTING_PREFIX = re.compile("0[1-9]|1[0-2]|2[1-9]|3[0-2]")
_PAYMENT_WORD = re.compile(r"\b(?:ach|bank|transfer|(?:fed)?wire)", re.IGNORECASE)
_TRAILING_LABEL = re.compile(r",? (?:\(|(?:is|was|as|that's|that is) (?:my|his|her|the|their) )")
# Track data, or an expiry date and a security code, directly after a card.
_CARD_SUFFIX = re.compile(
    r"(?:[=D]|\^[^^]{0,30}\^)(\d{7,}+)"
    r"|\W{1,3}(?:exp\w*\W{1,3})?\d\d[/|]\d{2,4}[ |,;:/]{1,3}(\d{3,4})\b"
)

Label = tuple[str, int, int]  # Category, start and end.


class _Number(NamedTuple):
    label: str | None
    groups: list[DigitGroup]


def find_number_masks(text: str, groups: list[DigitGroup], labels: list[Label]) -> Iterator[Mask]:
    """Yield masks, which may overlap. `labels` are sorted by their end."""
    for chain in _build_chains(text, _remove_other_formats(text, groups), labels):
        stream = [group for number in chain for group in number.groups]
        for number in chain:
            if number.label != "public":
                yield from _match_number(text, number)
        if len(digits := _join_digits(stream)) < TAX_ID_LENGTH:
            continue
        if len(digits) < CARD_LENGTHS.start and len(stream) == 1:
            continue
        masks = list(_match_chain(text, chain, stream))
        if len(unrepeated := _remove_repetitions(chain)) < len(chain):
            masks += _match_chain(text, unrepeated, stream)
        yield from masks or _match_labelled_card(text, chain)
        for mask in masks:
            yield from _match_related_digits(text, mask, stream)
    for group in groups:
        if len(group.digits) <= 4 and (
            text[group.end : group.end + 1] == "." or text[group.start - 2 : group.start].isupper()
        ):
            match = FOREIGN_TAX_ID.search(text, max(0, group.start - 6), group.start + 20)
            if match:
                yield Mask(*match.span(), "tax_id", value=canonicalize_value(match[0]))


def _join_digits(groups: Sequence[DigitGroup]) -> str:
    return "".join([group.digits for group in groups])


def _remove_other_formats(text: str, groups: list[DigitGroup]) -> Iterator[DigitGroup]:
    end = 0
    for group in groups:
        if group.start < end:
            continue
        if match := _OTHER_FORMAT.match(text, group.start):
            end = match.end()
        elif text[group.start - 1] == "%" and _PERCENT_ESCAPE.match(text, group.start - 1):
            if digits := group.digits[2:]:
                yield DigitGroup(group.start + 2, group.end, digits)
        elif len(group.digits) > 2 or not _is_part_of_word(text, group):
            yield group


def _is_part_of_word(text: str, group: DigitGroup) -> bool:
    return (
        text[group.start - 1 : group.start].isalpha() or text[group.end : group.end + 1].isalpha()
    )


def _build_chains(
    text: str, groups: Iterator[DigitGroup], labels: list[Label]
) -> list[list[_Number]]:
    chains: list[list[_Number]] = []
    label_ends = [end for _, _, end in labels]
    previous_end = 0
    for group in groups:
        is_near = bool(chains) and group.start - previous_end <= MAX_INTERRUPTION_LENGTH
        index = bisect_right(label_ends, group.start)
        if is_near and not _WORD.search(text, previous_end, group.start):
            chains[-1][-1].groups.append(group)
        else:
            label = None
            if index and label_ends[index - 1] > previous_end:
                label = _choose_label(text, labels[max(0, index - 3) : index], previous_end, group)
            elif is_near and _LIST_SEPARATOR.fullmatch(text, previous_end, group.start):
                label = "public" if chains[-1][-1].label == "public" else None
            if is_near and label in (None, chains[-1][0].label) and label != "public":
                chains[-1].append(_Number(None, [group]))
            else:
                chains.append([_Number(label, [group])])
        previous_end = group.end
        if index < len(labels) and _TRAILING_LABEL.fullmatch(text, group.end, labels[index][1]):
            number = chains[-1][-1]
            chains[-1][-1] = number._replace(label=number.label or labels[index][0])
    return chains


def _choose_label(text: str, labels: list[Label], start: int, group: DigitGroup) -> str | None:
    """Return the category that applies to `group`, among the labels after offset `start`.

    The nearest wins, except that "the PIN for the account is" labels a PIN.
    """
    chosen, chosen_start = None, 0
    for category, label_start, end in reversed(labels):
        if end <= start or group.start - end > LABEL_DISTANCES[category]:
            continue
        if category not in ("card", "tax_id") and _SENTENCE_END.search(text, end - 3, group.start):
            continue
        is_qualified = text[end:chosen_start].startswith((" for ", " on ", " of "))
        if chosen is None or (
            is_qualified and re.search(r" is | was |\?", text[end : group.start])
        ):
            chosen, chosen_start = category, label_start
    return chosen


def _remove_repetitions(chain: list[_Number]) -> list[_Number]:
    """Return `chain` without the numbers that a listener reads back."""
    kept, digits = [], ""
    for number in chain:
        if not digits.endswith(number_digits := _join_digits(number.groups)):
            kept.append(number)
            digits = digits[-CARD_LENGTHS.stop :] + number_digits
    return kept


def _create_mask(text: str, groups: Sequence[DigitGroup], rule: MaskRule, value: str) -> Mask:
    """Replace each digit of `groups` with an asterisk, and keep the text between them."""
    digits = _join_digits(groups)
    visible = value[-VISIBLE_CARD_DIGITS:] if rule == "card" else ""
    masked = (visible if digits.endswith(visible) else "").rjust(len(digits), "*")
    pieces: list[str] = []
    end, digit_offset = groups[0].start, 0
    for group in groups:
        pieces += text[end : group.start], masked[digit_offset : digit_offset + len(group.digits)]
        end, digit_offset = group.end, digit_offset + len(group.digits)
    return Mask(groups[0].start, end, rule, "".join(pieces), value)


def _match_number(text: str, number: _Number) -> Iterator[Mask]:
    """Yield the values that are evident from one number's label, length or checksum."""
    label, groups = number
    digits, start, end = _join_digits(groups), groups[0].start, groups[-1].end
    if label in ("pin", "code"):
        secret = groups if len(digits) <= 8 else groups[:1]
        lengths = range(3, 9) if label == "pin" else range(3, 7)
        is_part_of_code = label == "code" and _is_part_of_code(text, start, end)
        if len(_join_digits(secret)) in lengths and not is_part_of_code:
            yield Mask(start, secret[-1].end, "secret")
    elif label == "tax_id" and len(digits) == 4:
        if re.search(r"(?i)last|end|[x*]-? ?\Z|ssn\W*\Z", text[max(0, start - 40) : start]):
            yield _create_mask(text, groups, "tax_id", "")
    elif len(digits) >= TAX_ID_LENGTH:
        for run in [groups, *([group] for group in groups if len(groups) > 1)]:
            yield from _match_run(text, run, label)


def _match_run(text: str, groups: list[DigitGroup], label: str | None) -> Iterator[Mask]:
    digits, start, end = _join_digits(groups), groups[0].start, groups[-1].end
    lengths = [len(group.digits) for group in groups]
    if len(digits) == TAX_ID_LENGTH:
        has_layout = lengths in ([9], [2, 7]) or max(lengths) <= 2 or text[start].isalpha()
        is_exempt = _is_part_of_code(text, start, end) or _is_routing_number(text, start, digits)
        if label == "tax_id" or (has_layout and not is_exempt):
            yield _create_mask(text, groups, "tax_id", digits)
    elif _HEXADECIMAL.search(text, max(0, start - 9), end + 9):
        return
    elif len(digits) in CARD_LENGTHS:
        is_list = len(groups) > 1 and max(lengths) >= MAX_DICTATED_GROUP_DIGITS
        if (
            label == "card"
            or lengths in _CARD_LAYOUTS
            or (has_card_checksum(digits) and not is_list)
        ):
            yield _create_mask(text, groups, "card", digits)
    elif len(groups) == 1 and len(digits) >= CARD_LENGTHS.stop:  # An expiry date may follow.
        for card in filter(is_issued_card, (digits[:16], digits[:15])):
            yield _create_mask(text, groups, "card", card)


def _match_chain(text: str, chain: list[_Number], stream: list[DigitGroup]) -> Iterator[Mask]:
    """Yield the values among any consecutive groups. `stream` also has the repeated groups."""
    groups = [group for number in chain for group in number.groups]
    public_count = len(chain[0].groups) if chain[0].label == "public" else 0
    card_end = 0
    for first, first_group in enumerate(groups):
        digits, lengths = "", []
        for group in groups[first : first + CARD_LENGTHS.stop]:
            digits += group.digits
            lengths.append(len(group.digits))
            rule: MaskRule
            if len(digits) >= CARD_LENGTHS.stop:
                break
            if len(digits) == TAX_ID_LENGTH and (
                (first == 0 and chain[0].label == "tax_id")
                or (lengths == [3, 2, 4] and (first > 0 or not public_count))
                or (len(lengths) == len(groups) >= 6 and not public_count)
            ):
                rule = "tax_id"
            elif is_issued_card(digits) and (
                first >= public_count or len(lengths) == 1 or lengths in _CARD_LAYOUTS
            ):
                rule = "card"
            else:
                continue
            if rule == "card" or first_group.start >= card_end:
                span = slice(bisect_right(stream, first_group) - 1, bisect_right(stream, group))
                yield _create_mask(text, stream[span], rule, digits)
                card_end = group.end if rule == "card" else card_end


def _match_labelled_card(text: str, chain: list[_Number]) -> Iterator[Mask]:
    """Mask an interrupted value that is misheard or corrected, and so fails its checks."""
    rule = chain[0].label
    if rule not in ("card", "tax_id") or len(chain) == 1:
        return
    min_length = CARD_LENGTHS.start if rule == "card" else TAX_ID_LENGTH
    groups = [group for number in chain for group in number.groups][: 2 * CARD_LENGTHS.stop]
    lengths = [len(_join_digits(number.groups)) for number in chain]
    if sum(lengths) >= min_length > lengths[0] >= 3 and min(lengths) >= 2 + (rule == "card"):
        yield _create_mask(text, groups, "card" if rule == "card" else "tax_id", "")


def _match_related_digits(text: str, mask: Mask, stream: list[DigitGroup]) -> Iterator[Mask]:
    """Yield a card's authentication data, and nearby repetitions of the hidden digits."""
    hidden = mask.value
    if mask.rule == "card":
        hidden = hidden[:-VISIBLE_CARD_DIGITS]
        if match := _CARD_SUFFIX.match(text, mask.end):
            yield Mask(*match.span(match.lastindex or 0), "secret")
    index = bisect_right(stream, (mask.start,))
    for group in stream[max(0, index - CARD_LENGTHS.stop) : index + 2 * CARD_LENGTHS.stop]:
        is_outside = not mask.start <= group.start < mask.end
        if is_outside and len(group.digits) >= 3 and group.digits in hidden:
            yield _create_mask(text, [group], mask.rule, "")


def _is_part_of_code(text: str, start: int, end: int) -> bool:
    return bool(_CODE_BEFORE.search(text, max(0, start - 2), start) or _CODE_AFTER.match(text, end))


def _is_routing_number(text: str, start: int, digits: str) -> bool:
    """About 4% of SSNs have a routing number's prefix and checksum, so those are not enough.

    The text must be about a payment, or `digits` must have a field of zeros, which no SSN has.
    """
    checksum = sum([int(digit) * (3, 7, 1)[index % 3] for index, digit in enumerate(digits)])
    if checksum % 10 or not _ROUTING_PREFIX.match(digits):
        return False
    has_zero_field = digits[3:5] == "00" or digits[5:] == "0000"
    return has_zero_field or _PAYMENT_WORD.search(text, max(0, start - 32), start) is not None
