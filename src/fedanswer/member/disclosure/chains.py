"""The scanner's chains of numbers (`text.scanner.chains`), as masking reads them."""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from fedanswer.member.text import layout
from fedanswer.member.text.scanner.codes import MAX_GROUP_LENGTH
from fedanswer.member.text.scanning import Scan, unpack_rows

_LABELS = {
    layout.REFERENCE_LABEL: "public",
    layout.CARD_LABEL: "card",
    layout.TAX_ID_LABEL: "tax_id",
    layout.PIN_LABEL: "pin",
    layout.CODE_LABEL: "code",
}


class DigitGroup(NamedTuple):
    """text[start:end] is read as `digits`."""

    start: int
    end: int
    digits: str


class Number(NamedTuple):
    """In a chain, the first number's label covers the rest. If `is_certain`, it is adjacent."""

    label: str | None
    is_certain: bool
    groups: list[DigitGroup]


def join_digits(groups: Sequence[DigitGroup]) -> str:
    return groups[0].digits if len(groups) == 1 else "".join([group.digits for group in groups])


def split_items(text: str, groups: list[DigitGroup]) -> list[list[DigitGroup]]:
    """Return the items of a list such as "4839-2017, 5501-2880" or "483920 771204"."""
    items = [groups[:1]]
    for left, right in pairwise(groups):
        is_alike = len(left.digits) == len(right.digits) >= MAX_GROUP_LENGTH
        if is_alike or text[left.end : right.start] not in (" ", "-", "."):
            items.append([])
        items[-1].append(right)
    return items


def list_chains(scan: Scan) -> tuple[list[list[Number]], list[list[Number]]]:
    """Return the chains without, and those with, the groups that seem to be dates or amounts."""
    chains: tuple[list[list[Number]], list[list[Number]]] = [], []
    chain: list[Number] = []
    readings = scan.readings.decode("latin-1")
    for start, end, first, last, boundary, label, is_certain in unpack_rows(
        layout.Link, scan.links
    ):
        if boundary >= layout.NEW_CHAIN:
            chains[boundary - layout.NEW_CHAIN].append(chain := [])
        if boundary >= layout.NEW_NUMBER:
            chain.append(Number(_LABELS.get(label), bool(is_certain), []))
        chain[-1].groups.append(DigitGroup(start, end, readings[first:last]))
    return chains
