"""The unlabelled values that a word of their sentence makes likely secrets.

No lookup finds a guessable one in a document.
A question sends all its other unlabelled values.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator

from fedanswer.member.disclosure.default_deny import find_denied_masks
from fedanswer.member.disclosure.sentences import Sentences, find_sentences
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.whole_values import is_unguessable, read_code
from fedanswer.member.text.scanning import Scan

MAX_CUE_DISTANCE = 160

_CUE = re.compile(
    r"(?i)\b(?=[cnopt])(?:pins?|nip|cid|cv[vc]2?|otp|passcode|code|clave|pass(?= -)"
    r"|to (?:verify|authenticate|confirm|reset|(?:log|sign)[ -]?[io]n))\b"
)
_SHORT_NUMBER = re.compile(r"(?:G-|CID |NIP )?(?:\d[ -]?){3,6}")
# A longer number or a word may be a subject, unless it is assigned.
_ASSIGNED_VALUE = re.compile(r"(?i)(?<=\d: )\d{7,8}|(?:(?<= es )|(?<=pass - ))[a-z]{3}\S*\d\S*")


def find_question_secrets(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Return the secrets of `scan` outside the disjoint `masks`."""
    denied = find_denied_masks(scan, masks) if _CUE.search(scan.text) else []
    marked = mark_secrets(scan.text, denied)
    return [mask._replace(terms=()) for mask in marked if mask.rule == "secret"]


def mark_secrets(
    text: str, denied: list[Mask], sentences: Sentences | None = None
) -> Iterator[Mask]:
    """Yield the masks of default-deny in `text`, with a secret's mask for each likely secret."""
    for mask in denied:
        start, end, is_secret = mask.start, mask.end, False
        if _SHORT_NUMBER.fullmatch(text, start, end) or _ASSIGNED_VALUE.fullmatch(text, start, end):
            sentences = sentences or find_sentences(text)
            index = bisect_right(sentences.starts, start) - 1
            first, last = sentences.starts[index], sentences.ends[index]
            window = max(first, start - MAX_CUE_DISTANCE), min(last, end + MAX_CUE_DISTANCE)
            is_secret = _CUE.search(text, *window) is not None
        # An answer has no notice for a long code, so it stays searchable.
        terms = mask.terms if is_secret and is_unguessable(read_code(text[start:end])) else ()
        yield Mask(start, end, "secret", terms=terms) if is_secret else mask
