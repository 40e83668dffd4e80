"""Divides the digit stream into labelled numbers and chains.

Groups that only punctuation separates form a *number*, which takes the nearest label before it.
Numbers that only a short interruption separates form a *chain*, and a value may span a chain.
Dates, amounts, telephone numbers and the like are no part of either.
"""

import re
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fedanswer.member.disclosure.digits import DigitGroup
from fedanswer.member.disclosure.lexicon import Phrase
from fedanswer.member.disclosure.shapes import is_issued_card

MAX_INTERRUPTION_LENGTH = 120
MAX_CODE_LENGTH = 130
# The most characters between a label and its number, by the label's category in masks.toml.
LABEL_DISTANCES = {"card": 80, "tax_id": 80, "pin": 60, "code": 40, "public": 24}

_MONTH = r"(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)[a-z]{0,6}\b"
# Each is matched at the first digit of a group.
_OTHER_FORMAT = re.compile(
    r"""(?<=[$\u00a3\u20ac])(?<!\d.)\d{1,9}(?:,\d{3})*(?:\.\d\d)?(?!\d)  # Amounts.
    | (?<!\d[-.])\d{3}(?:\)\ ?|[-.])\d{3}[-.]\d{4}(?![-.]?\d)  # Telephone numbers.
    | (?<!\d/)[0-3]?\d/[0-3]?\d/(?:19|20)\d\d(?!/?\d)  # Dates.
    | (?<!\d-)(?:(?:19|20)\d\d-[01]\d-[0-3]\d|[0-3]?\d-[0-3]?\d-(?:19|20)\d\d)(?!-?\d)
    | \d\d?\ MONTH(?:,?\ (?:19|20)\d\d\b)?
    | (?<=(?:ary|rch|ril|May|une|uly|ust|ber|Jan|Feb|Mar|Apr|Ju[nl]|Aug|Sep|Oct|Nov|Dec)\ )
      [0-3]?\d,\ (?:19|20)\d\d\b(?![,\ ]*\d)
    | (?<=[\[(])\d\d?:[\d:.]{2,9}[\])] | (?<=[a-z][\ _])\d(?=:\ )  # Times and speakers.
    | (?<=\b[A-Za-z]{2})(?<!(?i:cc|no|ss|dl|id))  # IBANs.
      \d\d(?:[-\ ]?[a-z]{4})?(?:[-\ ]?[A-Z\d]{4}){3,7}(?:[-\ ]?\d{1,3})?\b
    | (?P<ambiguous>  # Odd separators can give these shapes to a part of a card or tax ID.
        (?<!\d[.,])\d{1,3}(?:,\d{3}){0,2}\.\d\d(?![.,]?\d)
      | (?<!\d/)\d\d?/\d\d?(?:/\d\d)?(?!/?\d)
      | (?<!\d:)\d\d?:\d\d(?::\d\d(?:\.\d{3})?)?(?!:?\d)
      | (?<=\+)(?<!\w\+)\d(?:[-\ ]?\d){7,13}(?![-\ ]?\d)
      | (?<!\d\.)\d{1,3}(?:\[?\.\]?\d{1,3}){3}(?!\.?\d))
    """.replace("MONTH", _MONTH),
    re.VERBOSE,
)
_DIGITS_AS_ZEROS = bytes.maketrans(b"123456789", b"000000000")
_ZEROS = re.compile(b"00*")  # A literal is found several times faster than a character class.
_PERCENT_ESCAPE = re.compile("%(?:20|2[B-F]|0[9AD])")
_HEXADECIMAL_CODE = re.compile(
    r"\b(?:0x|(?!cc\d{13,19}\b)(?=[-:\d]{0,40}+[a-f])(?!\d++e\d++\b))[-:\da-f]{12,}+\b",
    re.IGNORECASE,
)
_MAILBOX_SUFFIX = re.compile(r"(?:(?<=[a-z])|(?<=[a-z][._]))\d{1,8}@[a-z]", re.IGNORECASE)
_COUNTRY_CODE = re.compile(r"(?<=\+)(?<!\w\+)\d|00[1-9]\d{0,2} ")
_LETTER = re.compile(r"[^\W\d_]")
_LIST_SEPARATOR = re.compile(r",? (?:and|or|to|into|from|&) ")
_SENTENCE_END = re.compile(r"[a-z]{3}(?<!acct)[.!]\s")
_COPULA = re.compile(r" is | was |\?")
_TRAILING_LABEL = re.compile(r",? (?:\(|(?:is|was|as|that's|that is) (?:my|his|her|the|their) )")


class Number(NamedTuple):
    """`label` is a key of LABEL_DISTANCES. In a chain, the first number's label covers the rest."""

    label: str | None
    groups: list[DigitGroup]


def join_digits(groups: Sequence[DigitGroup]) -> str:
    return "".join([group.digits for group in groups])


def find_written_groups(text: str) -> tuple[list[DigitGroup], list[DigitGroup]]:
    """Return the groups outside dates, amounts and the like, and those in an ambiguous format."""
    groups, ambiguous_groups, end = [], [], 0
    shape = text.encode("ascii", "replace").translate(_DIGITS_AS_ZEROS)
    while match := _ZEROS.search(shape, end):
        start, end = match.span()
        if not (other := _OTHER_FORMAT.match(text, start)):
            groups.append(DigitGroup(start, end, text[start:end]))
            continue
        end = other.end()
        if other.lastgroup:
            spans = [zeros.span() for zeros in _ZEROS.finditer(shape, start, end)]
            ambiguous_groups += [DigitGroup(*span, text[slice(*span)]) for span in spans]
    return groups, ambiguous_groups


def build_chains(text: str, groups: list[DigitGroup], labels: list[Phrase]) -> list[list[Number]]:
    """Return the chains of `groups`. `labels` are in order."""
    chains: list[list[Number]] = []
    label_ends = [end for _, _, end in labels]
    previous_end = 0
    for group in _remove_code_fragments(text, groups):
        is_near = bool(chains) and group.start - previous_end <= MAX_INTERRUPTION_LENGTH
        index = bisect_right(label_ends, group.start)
        if is_near and not _LETTER.search(text, previous_end, group.start):
            chains[-1][-1].groups.append(group)
        else:
            label = _choose_label(text, labels[max(0, index - 3) : index], previous_end, group)
            chain_label = chains[-1][0].label if is_near else None
            if chain_label == "public":
                is_listed = _LIST_SEPARATOR.fullmatch(text, previous_end, group.start)
                chains.append([Number("public" if is_listed else label, [group])])
            elif is_near and label in (None, chain_label):
                previous = chains[-1][-1]
                if (  # "PIN changed from 7316 to 5530"
                    previous.label == "pin"
                    and len(group.digits) == len(previous.groups[0].digits)
                    and _LIST_SEPARATOR.fullmatch(text, previous_end, group.start)
                ):
                    label = "pin"
                chains[-1].append(Number(label, [group]))
            else:
                chains.append([Number(label, [group])])
        previous_end = group.end
        if index < len(labels) and _TRAILING_LABEL.fullmatch(text, group.end, labels[index][1]):
            number = chains[-1][-1]
            chains[-1][-1] = number._replace(label=number.label or labels[index][0])
    return chains


def _remove_code_fragments(text: str, groups: list[DigitGroup]) -> Iterable[DigitGroup]:
    """Drop the digits of percent escapes, mailboxes, hexadecimal codes and words like "2nd"."""
    for group in groups:
        before, after = text[group.start - 1 : group.start], text[group.end : group.end + 1]
        if before == "%" and _PERCENT_ESCAPE.match(text, group.start - 1):
            if digits := group.digits[2:]:
                yield DigitGroup(group.start + 2, group.end, digits)
            continue
        if after == "@" and _MAILBOX_SUFFIX.match(text, group.start):
            continue
        touches_letter = before.isalpha() or after.isalpha()
        if touches_letter and len(group.digits) <= 2:
            continue
        if touches_letter or before in ("-", ":") or after in ("-", ":"):
            is_track_data = after == "D" and is_issued_card(group.digits)
            if _is_in_hexadecimal_code(text, group) and not is_track_data:
                continue
        yield group


def _is_in_hexadecimal_code(text: str, group: DigitGroup) -> bool:
    start, end = max(0, group.start - MAX_CODE_LENGTH), group.end + MAX_CODE_LENGTH
    start = text.rfind(" ", start, group.start) + 1 or start
    end = text.find(" ", group.end, end) + 1 or end
    codes = _HEXADECIMAL_CODE.finditer(text, start, end)
    return any(code.start() <= group.start < code.end() for code in codes)


def _choose_label(text: str, labels: list[Phrase], start: int, group: DigitGroup) -> str | None:
    """Return the category that applies to `group`, among the labels after offset `start`.

    The nearest wins, except that "the PIN for the account is" labels a PIN.
    """
    chosen, chosen_start = None, 0
    for category, label_start, end in reversed(labels):
        if end <= start or group.start - end > LABEL_DISTANCES[category]:
            continue
        if category not in ("card", "tax_id") and _SENTENCE_END.search(text, end - 3, group.start):
            continue
        if category == "card" and _COUNTRY_CODE.match(text, group.start):
            continue
        if chosen is None or (
            not {"for", "on", "of"}.isdisjoint(text[end:chosen_start].split()[:2])
            and _COPULA.search(text, end, group.start)
            and category != "public"
        ):
            chosen, chosen_start = category, label_start
    return chosen
