"""The unlabelled values of a question that a word of their sentence makes likely secrets.

A question must send its unlabelled subjects, so default-deny applies to it only beside such a word.
"""

import re
from bisect import bisect_right
from collections.abc import Iterator

from fedanswer.member.disclosure.default_deny import find_denied_masks
from fedanswer.member.disclosure.sentences import split_sentences
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.text.scanning import Scan

MAX_CUE_DISTANCE = 160

_CUE = re.compile(
    r"(?i)\b(?:pins?|nip|cid|cv[vc]2?|otp|passcode|code|clave|pass(?= -)"
    r"|to (?:verify|authenticate|confirm|reset|(?:log|sign)[ -]?[io]n))\b"
)
_SHORT_NUMBER = re.compile(r"(?:G-|CID |NIP )?(?:\d[ -]?){3,6}")
# A longer number or a word may be a subject, unless it is assigned.
_ASSIGNED_VALUE = re.compile(r"(?i)(?<=\d: )\d{7,8}|(?:(?<= es )|(?<=pass - ))[a-z]{3}\S*\d\S*")


def find_question_secrets(scan: Scan, masks: list[Mask]) -> Iterator[Mask]:
    """Yield the secrets of `scan` outside the disjoint `masks`."""
    text = scan.text
    if not _CUE.search(text):
        return
    sentences = split_sentences(text)
    for start, end, *_ in find_denied_masks(scan, masks):
        first, last = sentences[bisect_right(sentences, (start, len(text))) - 1]
        window = max(first, start - MAX_CUE_DISTANCE), min(last, end + MAX_CUE_DISTANCE)
        shapes = _SHORT_NUMBER, _ASSIGNED_VALUE
        if any(each.fullmatch(text, start, end) for each in shapes) and _CUE.search(text, *window):
            yield Mask(start, end, "secret")
