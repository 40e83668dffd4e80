"""Keeps a masked number searchable if it answers a prompt for both an account and a secret.

The reply to "Your account number and PIN?" may be either item, so it is not shown.
"""

import re
from bisect import bisect_left

from fedanswer.member.disclosure.exact_terms import LONG_NUMBER
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.text.scanning import Scan, encode_label_kinds
from fedanswer.member.text.values import Value, list_values

MAX_PROMPT_LENGTH = 120
MAX_REPLY_DISTANCE = 240
MIN_ACCOUNT_DIGITS = 7
MIN_SEARCHABLE_DIGITS = 9  # For a shorter number, the answer has a notice.

_SENSITIVE_LABELS = encode_label_kinds(
    "pin", "password", "security_answer", "tax_id", "identity_document"
)
_ITEM = r"\b(?:account|acct|(?:member|membership|customer|(?:tele)?phone|mobile) (?:number|id))\b"
_EARLIER_ITEM = re.compile(rf"(?i){_ITEM}(?: number)?(?:, [\w' ]{{2,32}})*,? (?:and|or) [\w' -]*\Z")
_LATER_ITEM = re.compile(rf"(?i)(?: \w+){{0,2}},? (?:and|or) (?:your |the )?{_ITEM}")
_PROMPT_END = re.compile(r"[^\d.?\n]{0,60}[.?\n]")


def add_requested_accounts(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Return the disjoint, ordered `masks` of `scan`, with what finds each such number."""
    if not (masks and scan.label_kinds & _SENSITIVE_LABELS):
        return masks
    if not (replies := _list_replies(scan)):
        return masks
    numbers = [value for value in list_values(scan) if _count_digits(value) >= MIN_ACCOUNT_DIGITS]
    result = list(masks)
    for start, end in replies:
        index = bisect_left(numbers, start, key=lambda value: value.start)
        for number in numbers[index : index + 1]:
            index = bisect_left(masks, number.start + 1, key=lambda mask: mask.end)
            if number.start < end and index < len(masks) and masks[index].start < number.end:
                result[index] = _add_number(result[index], number)
    return result


def _list_replies(scan: Scan) -> list[tuple[int, int]]:
    """Return the span after each prompt for both items, up to the next sensitive label."""
    text, labels = scan.text, sorted({each[1:] for each in scan.list_labels(_SENSITIVE_LABELS)})
    replies = []
    for start, end in labels:
        has_account = _LATER_ITEM.match(text, end) or _EARLIER_ITEM.search(
            text, max(0, start - MAX_PROMPT_LENGTH), start
        )
        if has_account and (prompt := _PROMPT_END.match(text, end)):
            index = bisect_left(labels, (prompt.end(),))
            stops = [label_start for label_start, _ in labels[index : index + 1]]
            replies.append((prompt.end(), min([prompt.end() + MAX_REPLY_DISTANCE, *stops])))
    return replies


def _count_digits(value: Value) -> int:
    is_number = value.kind in ("identifier", "account", "phone") and value.readings[0].isdigit()
    return len(value.readings[0]) if is_number else 0


def _add_number(mask: Mask, number: Value) -> Mask:
    digits = number.readings[0]
    if len(digits) < MIN_SEARCHABLE_DIGITS or mask.rule == "card":
        return mask
    if LONG_NUMBER.fullmatch(digits):
        return mask._replace(terms=(*mask.terms, number.terms[0]))
    return mask._replace(codes=(*mask.codes, digits))
