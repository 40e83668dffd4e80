"""Finds "the 111", the staff's name for a SAR, which is FinCEN's form 111.

The topic model cannot, because all numbers are one word to it.
"""

import re

_FORM = r"(?:the|an?|our|no|another|that|this) (?:(?:new|initial|amended|continuing|second) )?111"
# The number is a noun, and not a count or a house number as in "the 111 checks".
_NOUN_END = (
    r"(?=[.,;:!?)]?(?:\n|\Z)|[.,;:!?)] (?!\d)| (?:on|for|about|re|to|in|with|by|and|but|so|naming"
    r"|covering|last|this|today|yesterday|already|yet|I|we|s?he|they|the)\b)"
)
# Anyone may send in, draft or complete an amount or a number of things.
_ACTIVE = (
    r"(?:(?:e-?|re)?fil(?:e|ed|ing)|submit(?:ted|ting)?|amend(?:ed|ing)?|named in|subject of"
    r"|(?:we|bsa|aml|compliance)(?: \w+)? (?:drafted|completed|prepared|(?:sent|put|turned) in))"
)
_PASSIVE = (
    r"(?:(?:is|was|ha[sd]|will|must|be|been|not|already|now|got) ){1,3}"
    r"(?:(?:e-?|re)?filed|submitted|amended)"
)
_STATEMENT = re.compile(
    rf"(?i)\b(?:{_ACTIVE} {_FORM}{_NOUN_END}|{_FORM}(?: (?:on|for)(?: \S+){{1,4}}?)? {_PASSIVE}\b"
    r"|our 111 (?:names|covers|lists) (?=(?-i:[A-Z\d])|account|him|her))"
)


def find_form_numbers(text: str) -> list[re.Match[str]]:
    """Return each phrase of `text` that tells a step in the filing of "the 111"."""
    return list(_STATEMENT.finditer(text)) if " 111" in text else []
