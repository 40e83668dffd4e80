"""Finds the cards, tax IDs and numeric secrets in a chain of numbers."""

import re
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise, takewhile

from fedanswer.member.disclosure.chains import DigitGroup, Number, join_digits, list_chains
from fedanswer.member.disclosure.shapes import Mask, MaskRule, has_card_checksum, is_issued_card
from fedanswer.member.text.lookups import CARD_LENGTHS, TAX_ID_LENGTH
from fedanswer.member.text.scanning import Scan

VISIBLE_CARD_DIGITS = 4
MAX_CARD_GROUP_DIGITS = 6
MIN_REPEATED_DIGITS = 3
MAX_INTERRUPTIONS = 3
MIN_ITEM_DIGITS = 7
MAX_ITEM_GROUPS = 3
MIN_TABLE_GROUPS = 60

_SECRET_LENGTHS = {"pin": range(3, 9), "code": range(3, 7)}
_CARD_LAYOUTS = ([4, 4, 4, 4], [4, 6, 5], [4, 6, 4], [4, 4, 4, 4, 3])
_VALUE_LENGTHS = (16, 15, 14, TAX_ID_LENGTH)
_SSN_LAYOUTS = ([3, 2, 4], [3, 6], [5, 4])
# After an unbroken number, a comma alone can be a pause between the halves of a card.
_LIST_SEPARATOR = re.compile(
    r"(?:,? (?:or|and) |(?:(?<=-\d\d-\d{4})|(?<=-\d{7}))[,;]?\s)(?:[A-Z]{3} )?"
)
_EIN = re.compile(r"(?<!\+)\d\d-\d{7}")
_ZIP_CODE = re.compile(r"\d{5}-\d{4}")
# Without a label or a checksum, only these may interrupt a value.
_FILLER = re.compile(
    r"\[[^]]*]|\w+(?: \w+)?:|[\W\d_]|(?:u+[hm]+|m+h?m*|h+m+|huh|er|ah|oh|ok(?:ay)?|ye[sp]"
    r"|yeah|(?:al)?right|sorry|and|then|dash|hyphen|space|go ahead|got it|(?:hold|hang) on|wait"
    r"|one (?:sec|second|moment))\b|(?P<prose>.)",
    re.IGNORECASE,
)
_SSN = re.compile(r"(?<![\w-])\d{3}([-. ])\d\d\1\d{4}(?!\w|-\w)")
_CODE_BEFORE = re.compile(r"(?:[A-Za-z]-?|\d[-.:])\Z")
_CODE_AFTER = re.compile(r"-?[A-Za-z]|[-:]\d|\.\d\d|@")
# Digits of a code with letters, or of a country code.
_OTHER_IDENTIFIER = re.compile(r"(?<=[A-Z])\d|(?<=[A-Z]-)\d|(?<=\+)(?<!\w\+)\d")
_LAST_FOUR_LABEL = re.compile(r"\b(?:last|end)|(?:[x*]-? ?|ssn\W*)\Z", re.IGNORECASE)
_ROUTING_PREFIX = re.compile("0[1-9]|1[0-2]|2[1-9]|3[0-2]")
_PAYMENT_WORD = re.compile(r"\b(?:ach|bank|transfer|(?:fed)?wire)", re.IGNORECASE)
# Track data, or an expiry date and a security code, directly after a card.
_CARD_SUFFIX = re.compile(
    r"(?:[=D]|\^[^^]{0,30}\^)(\d{7,})"
    r"|\W{1,3}(?:exp\w*\W{1,3})?\d\d[/|]\d{2,4}[ |,;:/]{1,3}(\d{3,4})\b"
    r"|[^.\n]{0,24}?\b(?i:cid|sec)\W{1,3}(\d{3,4})\b"
)


def find_number_masks(scan: Scan) -> list[Mask]:
    """Return the masks of the chains of `scan`. They may overlap."""
    chains, ambiguous_chains = list_chains(scan)
    masks = [mask for chain in chains for mask in _find_chain_masks(scan.text, chain)]
    masks += [mask for chain in ambiguous_chains for mask in _find_leading_masks(scan.text, chain)]
    if not masks:
        return masks
    labels = {n.groups[0].start: n.label for chain in chains for n in chain if n.is_certain}
    return [
        mask._replace(is_certain=mask.rule in ("secret", labels.get(mask.start))) for mask in masks
    ]


def _has_prose(text: str, groups: list[DigitGroup]) -> bool:
    """Return whether words other than fillers are between any two of `groups`."""
    gaps = [(left.end, right.start) for left, right in pairwise(groups)]
    return any(match.lastgroup for gap in gaps for match in _FILLER.finditer(text, *gap))


def _find_chain_masks(text: str, chain: list[Number]) -> list[Mask]:
    stream = [group for number in chain for group in number.groups]
    masks = []
    if len(join_digits(stream)) >= TAX_ID_LENGTH:
        masks = list(_match_chain(text, chain, stream))
        if len(unrepeated := _remove_repetitions(chain)) < len(chain):
            masks += _match_chain(text, unrepeated, stream)
    cards = {mask.value for mask in masks if mask.rule == "card"}
    for number in chain:
        # A valid card does not absorb the count in "4539 1488 0343 6467 3 times".
        masks += [
            mask
            for mask in _match_number(text, number)
            if len(number.groups) == 1 or cards.isdisjoint((mask.value[:15], mask.value[:16]))
        ]
    related = [each for mask in masks for each in _match_related_digits(text, mask, stream)]
    return masks + related or list(_match_misheard_value(text, chain))


def _find_leading_masks(text: str, chain: list[Number]) -> list[Mask]:
    """Return only a checked value that begins `chain`, which may really be dates or amounts."""
    stream = [group for number in chain for group in number.groups]
    masks = _match_chain(text, chain, stream)
    return list(takewhile(lambda mask: mask.start == stream[0].start, masks))


def _remove_repetitions(chain: list[Number]) -> list[Number]:
    """Return `chain` without the numbers that a listener reads back."""
    kept, digits = [], ""
    for number in chain:
        if not digits.endswith(number_digits := join_digits(number.groups)):
            kept.append(number)
            digits = digits[-CARD_LENGTHS.stop :] + number_digits
    return kept


def _create_mask(text: str, groups: Sequence[DigitGroup], rule: MaskRule, value: str) -> Mask:
    """Replace each digit of `groups` with an asterisk, and keep the text between them."""
    digits = join_digits(groups)
    visible = value[-VISIBLE_CARD_DIGITS:] if rule == "card" else ""
    masked = (visible if digits.endswith(visible) else "").rjust(len(digits), "*")
    pieces: list[str] = []
    end, digit_offset = groups[0].start, 0
    for group in groups:
        pieces += text[end : group.start], masked[digit_offset : digit_offset + len(group.digits)]
        end, digit_offset = group.end, digit_offset + len(group.digits)
    return Mask(groups[0].start, end, rule, "".join(pieces), value)


def _match_number(text: str, number: Number) -> Iterator[Mask]:
    """Yield the values that are evident from one number's label, length or checksum."""
    label, _, groups = number
    digits, start, end = join_digits(groups), groups[0].start, groups[-1].end
    if label in _SECRET_LENGTHS and not (label == "code" and _is_part_of_code(text, start, end)):
        for secret in (groups, groups[:1]):
            if len(join_digits(secret)) in _SECRET_LENGTHS[label]:
                yield Mask(start, secret[-1].end, "secret")
    if label == "tax_id" and len(digits) == 4:
        if _LAST_FOUR_LABEL.search(text, max(0, start - 60), start):
            yield _create_mask(text, groups, "tax_id", "")
    elif len(digits) >= TAX_ID_LENGTH and label != "public":
        eins = [[a, b] for a, b in pairwise(groups) if _EIN.fullmatch(text, a.start, b.end)]
        for run in [groups, *eins, *([group] for group in groups if len(groups) > 1)]:
            yield from _match_run(text, run, label)


def _match_run(text: str, groups: list[DigitGroup], label: str | None) -> Iterator[Mask]:
    digits, start, end = join_digits(groups), groups[0].start, groups[-1].end
    lengths = [len(group.digits) for group in groups]
    is_unbroken = len(groups) == 1 or max(lengths) <= 2 or text[start].isalpha()
    if len(digits) == TAX_ID_LENGTH:
        is_exempt = _is_part_of_code(text, start, end) or _is_routing_number(text, start, digits)
        if label == "tax_id" or ((is_unbroken or lengths == [2, 7]) and not is_exempt):
            yield _create_mask(text, groups, "tax_id", digits)
    elif len(digits) in CARD_LENGTHS:
        has_layout = is_unbroken or (min(lengths) > 2 and max(lengths) <= MAX_CARD_GROUP_DIGITS)
        if (
            label == "card"
            or lengths in _CARD_LAYOUTS
            or (has_layout and has_card_checksum(digits) and not _is_part_of_code(text, start, end))
        ):
            yield _create_mask(text, groups, "card", digits)
    elif len(digits) >= CARD_LENGTHS.stop and is_unbroken:  # An expiry date may follow.
        card = next(filter(is_issued_card, (digits[:16], digits[:15])), "")
        if (card and len(groups) == 1) or (label == "card" and not card):
            yield _create_mask(text, groups, "card", card)


def _match_chain(text: str, chain: list[Number], stream: list[DigitGroup]) -> Iterator[Mask]:
    """Yield the values among any consecutive groups. `stream` also has the repeated groups."""
    label, groups = chain[0].label, [group for number in chain for group in number.groups]
    # Among the groups of a list of numbers, two pass a card's checks by chance.
    is_list = label == "public" or sum([len(group.digits) >= 7 for group in groups]) > 2
    is_list |= label != "card" and all(map(_is_table, chain))
    all_digits, all_lengths = join_digits(groups), [len(group.digits) for group in groups]
    indexes = {offset: index for index, offset in enumerate(accumulate(all_lengths, initial=0))}
    card_end = 0
    for offset, index in indexes.items():
        for length in _VALUE_LENGTHS:
            if not (end_index := indexes.get(offset + length)):
                continue
            digits, lengths = all_digits[offset : offset + length], all_lengths[index:end_index]
            first, last = groups[index], groups[end_index - 1]
            rule: MaskRule = "tax_id" if length == TAX_ID_LENGTH else "card"
            if rule == "card":
                is_plausible = not is_list or len(lengths) == 1 or lengths in _CARD_LAYOUTS
                is_value = is_plausible and is_issued_card(digits)
                if is_value and label != "card":
                    is_value = not (
                        _joins_list_items(text, groups, index, end_index)
                        or _joins_unrelated_numbers(text, groups[index:end_index])
                    )
            elif index == 0 and label in ("tax_id", "public"):
                is_value = label == "tax_id" or (len(lengths) == 3 and _is_ssn(text, groups))
            elif lengths in _SSN_LAYOUTS and first.start >= card_end:
                is_value = not _has_prose(text, groups[index:end_index]) and (
                    len(lengths) == 3
                    or (len(groups) == 2 and not _ZIP_CODE.match(text, first.start))
                )
            else:
                is_value = len(lengths) == len(groups) == TAX_ID_LENGTH
            if is_value:
                span = slice(bisect_right(stream, first) - 1, bisect_right(stream, last))
                yield _create_mask(text, stream[span], rule, digits)
                card_end = last.end if rule == "card" else card_end


def _is_ssn(text: str, groups: list[DigitGroup]) -> bool:
    """Return whether `groups` start with an SSN's own layout, which no harmless label exempts."""
    return _SSN.match(text, groups[0].start) is not None


def _joins_unrelated_numbers(text: str, groups: list[DigitGroup]) -> bool:
    """Return whether prose separates `groups`, and they pass a card's checks only by chance."""
    lengths = [len(group.digits) for group in groups]
    if len(set(lengths)) == 1 or lengths in _CARD_LAYOUTS:
        return False
    gap_count = sum(_has_prose(text, list(pair)) for pair in pairwise(groups))
    if any(_OTHER_IDENTIFIER.match(text, group.start) for group in groups):
        return gap_count > 0
    return len(groups) > 4 and gap_count > MAX_INTERRUPTIONS


def _is_table(number: Number) -> bool:
    """Return whether `number` has more groups of uneven length than anyone dictates at once."""
    groups = number.groups
    return len(groups) >= MIN_TABLE_GROUPS and len({len(group.digits) for group in groups}) > 1


def _joins_list_items(text: str, groups: list[DigitGroup], first: int, stop: int) -> bool:
    """Return whether `groups[first:stop]` has parts of several complete numbers: "A or B"."""
    nearby = groups[max(0, first - MAX_ITEM_GROUPS) : stop + MAX_ITEM_GROUPS]
    items = [nearby[:1]]
    for previous, group in pairwise(nearby):
        if _LIST_SEPARATOR.fullmatch(text, previous.end, group.start):
            items.append([])
        items[-1].append(group)
    layouts = [
        [len(group.digits) for group in item]
        for item in items
        if groups[first] <= item[-1] and item[0] <= groups[stop - 1]
    ]
    # Two groups of four can be half of a card.
    return len(layouts) > 1 and all(
        sum(layout) >= MIN_ITEM_DIGITS and len(layout) <= MAX_ITEM_GROUPS and layout != [4, 4]
        for layout in layouts
    )


def _match_misheard_value(text: str, chain: list[Number]) -> Iterator[Mask]:
    """Mask a labelled value that is interrupted and also fails its checks."""
    if chain[0].label not in ("card", "tax_id"):
        return
    rule: MaskRule = "card" if chain[0].label == "card" else "tax_id"
    groups = [group for number in chain for group in number.groups][: 2 * CARD_LENGTHS.stop]
    lengths = [len(join_digits(number.groups)) for number in chain]
    min_length = CARD_LENGTHS.start if rule == "card" else TAX_ID_LENGTH
    is_dictated = max([len(group.digits) for group in groups]) <= MAX_CARD_GROUP_DIGITS
    is_connected = chain[0].is_certain or not _has_prose(text, groups)
    if is_dictated and is_connected and lengths[0] >= 3 and sum(lengths) >= min_length:
        yield _create_mask(text, groups, rule, "")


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
        if is_outside and len(group.digits) >= MIN_REPEATED_DIGITS and group.digits in hidden:
            yield _create_mask(text, [group], mask.rule, "")


def _is_part_of_code(text: str, start: int, end: int) -> bool:
    return bool(_CODE_BEFORE.search(text, max(0, start - 2), start) or _CODE_AFTER.match(text, end))


def _is_routing_number(text: str, start: int, digits: str) -> bool:
    """About 4% of SSNs have a routing number's prefix and checksum, so those are not enough.

    The text must be about a payment, or `digits` must have a field of zeros, which no SSN has.
    """
    from stdnum.us import rtn  # Few questions need it, and its import is slow.

    if not (_ROUTING_PREFIX.match(digits) and rtn.is_valid(digits)):
        return False
    has_zero_field = digits[3:5] == "00" or digits[5:] == "0000"
    return has_zero_field or _PAYMENT_WORD.search(text, max(0, start - 32), start) is not None
