"""Masking: the policy that decides which of the scanner's findings other members may not see."""

import re
from bisect import bisect_left
from collections.abc import Iterator

from fedanswer.member.disclosure.health import find_health_masks
from fedanswer.member.disclosure.labelled import (
    LABEL_KINDS,
    find_labelled_masks,
    find_url_passwords,
)
from fedanswer.member.disclosure.numbers import find_number_masks
from fedanswer.member.disclosure.related import find_related_masks
from fedanswer.member.disclosure.rules import DisclosureRules
from fedanswer.member.disclosure.shapes import (
    PRINTED_DOCUMENT_NUMBER,
    Mask,
    MaskRule,
    canonicalize_value,
)
from fedanswer.member.text import layout
from fedanswer.member.text.scanning import Scan, unpack_rows

_MAX_DOCUMENT_NUMBER_LENGTH = 20
_SUFFIX = re.compile(r"[ /](\d{1,6})\b")  # That of a member's account: "483920174 01".
_INTERRUPTION = re.compile(r"\w\W*\*")  # Text that a mask keeps between two groups of digits.


def find_masks(scan: Scan, rules: DisclosureRules) -> list[Mask]:
    """Return the disjoint masks of `scan`, in order."""
    text = scan.text
    masks = find_number_masks(scan) if scan.links else []
    if scan.label_kinds & LABEL_KINDS:
        masks += find_labelled_masks(scan)
    if scan.hints:
        masks += _find_printed_numbers(scan)
    if "@" in text:
        masks += find_url_passwords(text)
    masks += find_health_masks(text)
    for pattern in rules.mask_expressions:
        masks += [
            Mask(*match.span(), "member_rule") for match in pattern.finditer(text) if match[0]
        ]
    if not masks:
        return masks
    masks = _merge_masks(masks)
    return _merge_masks(masks + related) if (related := find_related_masks(scan, masks)) else masks


def list_possible_codes(scan: Scan, masks: list[Mask]) -> list[tuple[str, ...]]:
    """Return, for each of `masks`, the accounts or telephones that it may hide.

    They are its value and any identifier that contains it. A part of it could be guessed.
    """
    rows = (
        [] if all(mask.is_certain for mask in masks) else unpack_rows(layout.ValueRow, scan.values)
    )
    identifiers = sorted((*row[1:3], *row[5:7]) for row in rows if row[0] <= layout.PHONE)
    result = []
    for mask in masks:
        index = bisect_left(identifiers, (mask.start + 1,))
        enclosing = [
            scan.readings[first:last].decode()
            for _, end, first, last in identifiers[max(0, index - 2) : index]
            if end >= mask.end
        ]
        if suffix := _SUFFIX.match(scan.text, mask.end):
            enclosing.append(mask.value and mask.value + suffix[1])
        codes = set() if mask.is_certain else {mask.value, *enclosing}
        # A question takes the letters of "DE 211 341 948" for a label.
        if (
            (letters := scan.text[mask.start : mask.end].partition(" ")[0]).isupper()
            and letters.isalpha()
            and mask.rule == "tax_id"
        ):
            codes.add(mask.value.removeprefix(letters.lower()))
        result.append(tuple(sorted(codes - {""})))
    return result


def _find_printed_numbers(scan: Scan) -> Iterator[Mask]:
    for kind, start, end in unpack_rows(layout.Hint, scan.hints):
        window = max(0, end - _MAX_DOCUMENT_NUMBER_LENGTH), start + _MAX_DOCUMENT_NUMBER_LENGTH
        if kind == layout.DOCUMENT_HINT and (
            match := PRINTED_DOCUMENT_NUMBER.search(scan.text, *window)
        ):
            rule: MaskRule = "identity_document" if match["medicare"] else "tax_id"
            yield Mask(*match.span(), rule, value=canonicalize_value(match[0]), is_certain=False)


def _merge_masks(masks: list[Mask]) -> list[Mask]:
    """Drop each mask that another contains. One that extends past another hides the remainder."""
    merged: list[Mask] = []
    for mask in sorted(
        masks, key=lambda m: (m.start, -m.end, m.rule != "member_rule", not m.value)
    ):
        if not merged or mask.start >= merged[-1].end:
            merged.append(mask)
        elif mask.end > merged[-1].end:
            merged[-1] = merged[-1]._replace(replacement="****")
            merged.append(mask._replace(start=merged[-1].end, replacement=" ****"))
        elif mask.replacement == "****" and _INTERRUPTION.search(merged[-1].replacement):
            merged[-1] = merged[-1]._replace(replacement="****")
    return merged
