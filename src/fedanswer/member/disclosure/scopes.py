"""Masks the further secrets in a label's sentence or reply, after the value that is nearest to it.

The scanner gives a label to one number, which may be another: "PIN for account 48392017: 7316".
"""

import re
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from typing import NamedTuple

from fedanswer.member.disclosure.chains import join_digits, list_chains, split_items
from fedanswer.member.disclosure.dialogues import REPLY_MARK
from fedanswer.member.disclosure.numbers import PREPOSITION
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.text.scanner.clauses import MAX_CLAUSE_LENGTH
from fedanswer.member.text.scanner.codes import MIN_WHOLE_LENGTH
from fedanswer.member.text.scanning import Scan, encode_label_kinds
from fedanswer.member.text.values import list_values

PIN_LABELS = encode_label_kinds("pin")
MIN_PIN_DIGITS, MAX_PIN_DIGITS = 4, 8

_SCOPE = re.compile(rf"{re.escape(REPLY_MARK)}[^\n]*|(?:[^.!?;|\n]|[.!?](?=\S))*")
_SHORT_CODE_LABEL = re.compile(r"(?i)cv|cav|csc|card|security|back|seguridad")
_ARROW = r"(?:-+>|=>|\u2192|\d ?>|\d: ) ?"
_CHOICE = (
    r"\b(?:cho(?:se|oses?|sen)|pick(?:ed|s)?|select(?:ed|s)?|enter(?:ed|s)?|typed|keyed|tried"
    r"|became|said|says|gave|told|read|replied|answered|provided|wrote|repeated|gives|reads"
    r"|(?:it|one|which|that|hers|his|mine|answer|value)(?: is| was|'s))"
    r"(?: (?:it|him|her|them|me|us|out|back|down|as|now))*[,:]? [\"']?"
)
_REPLACES_SECRET = re.compile(rf"(?i)(?:{_ARROW}|{_CHOICE})\Z")
# Punctuation after a value, unlike the colon of another field's name.
_FOLLOWS_VALUE = re.compile(
    r"(?:[\d)][:,=]|\d[\"'],|[\d)] [-=/]|\d{7}[ /|]|[.@]\w+:|[.!?]|[\d)] \() ?[\"']?\Z"
)
_FOLLOWS_ITEM = re.compile(r"(?: are| were|:) [\d-]+ and \Z")  # "member number and PIN are"
_ACCOUNT = re.compile(r"\d{7,8}")  # It may be the PIN's owner: "member/PIN: 48392017/7316".
_AFTER_CARD = re.compile(r"[ ,/|]{1,3}(\d{3,8})(?![\w-]|[.,/]\d| [a-z]+s\b| ea\b)")
_FOLLOWS_VERB = re.compile(
    r"(?i)\b(?!deposited|moved|transferred|wired|charged|owed|received|totall?ed|requested)"
    r"[a-z]{2,}ed \Z"
)
_NO_SECRET_AFTER = re.compile(
    r"(?i)-?[a-z]|[-:.,/]\d|[@%]| (?!(?:was|is|as|has|this|his|yes)\b)(?:[a-z]+s|ea|each|in cash)\b"
    r"| (?:was|went|is) (?:gone|missing|taken|withdrawn|stolen|sent|wired)\b"
)


class _Item(NamedTuple):
    start: int
    end: int
    digit_count: int


def find_scoped_secrets(scan: Scan, masks: list[Mask]) -> Iterator[Mask]:
    """Yield the numbers of a PIN's length that nothing but a secret's label explains."""
    text, items = scan.text, _list_untyped_items(scan)
    after_cards = (_AFTER_CARD.match(text, mask.end) for mask in masks if mask.rule == "card")
    card_items = {_Item(*match.span(1), len(match[1])) for match in after_cards if match}
    items = sorted({*items, *card_items})
    secret_starts = sorted(
        mask.start
        for mask in masks
        if mask.rule == "secret"
        and mask.is_certain
        and not _ACCOUNT.fullmatch(text, mask.start, mask.end)
        and not PREPOSITION.search(text, max(0, mask.start - 6), mask.start)
    )
    for _, label_start, start in scan.list_labels(PIN_LABELS) if items else ():
        scope = _SCOPE.match(text, start, start + MAX_CLAUSE_LENGTH)
        end = scope.end() if scope else start
        min_digit_count = MIN_PIN_DIGITS - bool(_SHORT_CODE_LABEL.search(text, label_start, start))
        is_paired = text.endswith(" and ", 0, label_start)
        index = bisect_left(secret_starts, start)
        first_secret = secret_starts[index] if index < len(secret_starts) else end
        for item in items[bisect_left(items, (start,)) : bisect_left(items, (end,))]:
            window = max(start, item.start - 40), item.start
            is_first = item.start <= first_secret
            if min_digit_count <= item.digit_count <= MAX_PIN_DIGITS and (
                _REPLACES_SECRET.search(text, *window)
                or (is_first and (item in card_items or _FOLLOWS_VALUE.search(text, *window)))
                or (is_first and is_paired and _FOLLOWS_ITEM.search(text, *window))
                or (
                    is_first
                    and item.digit_count < MIN_WHOLE_LENGTH
                    and _FOLLOWS_VERB.search(text, *window)
                )
            ):
                first_secret = min(first_secret, item.start)
                yield Mask(item.start, item.end, "secret")


def _list_untyped_items(scan: Scan) -> list[_Item]:
    """Return the numbers that are no labelled value, part of a code, count or item of a list."""
    typed = [value for value in list_values(scan) if value.kind != "identifier"]
    starts, result = [value.start for value in typed], []
    for number in (number for chain in list_chains(scan)[0] for number in chain):
        items = [
            _Item(groups[0].start, groups[-1].end, len(join_digits(groups)))
            for groups in split_items(scan.text, number.groups)
        ]
        is_public = number.label == "public" and number.is_certain
        for item in items:
            index = bisect_right(starts, item.start) - 1
            is_typed = index >= 0 and item.start < typed[index].end
            is_listed = is_public and abs(item.digit_count - items[0].digit_count) <= 1
            is_listed &= item is items[0] or not scan.text.endswith((": ", "- "), 0, item.start)
            if not (is_typed or is_listed or _NO_SECRET_AFTER.match(scan.text, item.end)):
                result.append(item)
    return result
