"""The words around a described pattern, like "Have your customers been hit by ... on your side?".

They are content in other positions ("a check", "several branches"), so no stop list can remove
them. A record lacks them, which would count against it. See `journal/request-frames.md`.
"""

import re
from collections.abc import Callable, Sequence
from functools import lru_cache

from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.vocabulary import CONVERSATIONAL_WORDS, WordClass, classify_word

# These describe the request if only such words precede them, and a function word follows.
_LEAD_IN_WORDS = CONVERSATIONAL_WORDS | parse_words(
    """accounts affected aml analyst analysts behavior behaviour call calls case clients compare
    consistent customer customers determine establish evidence examples experience fallen flag fraud
    group happening incidents increase indications indicative indicators instances investigator
    investigators losses lost money monitoring one ongoing open opened pointing receive rise sars
    scam scams scheme schemes signs spike surge suspect suspected suspicious targeted trend trends
    uptick used victim victims wave widespread working"""
)
# These can also end the lead-in, because the pattern is their object.
_REQUEST_VERBS = parse_words(
    """detected documented encountering getting handled handling identified investigated noticing
    received report researching suggesting tracking using"""
)
_LOCATION_WORDS = parse_words(
    "bank books branches end footprint network organisation organization portfolio region side"
)
_FRAME_WORDS = _LEAD_IN_WORDS | _REQUEST_VERBS | _LOCATION_WORDS | {"pattern", "typology"}

# Other roles: f is a function word, boilerplate or a request verb, l a lead-in word, p a location
# word, and x content. m is content too, except in the label before a colon.
_ROLES = {"your": "y", "our": "y", "this": "t", "following": "t", "a": "a", "the": "a"}
_ROLES |= {"check": "c", "and": "o", "or": "o"}
_ROLES |= dict.fromkeys(["mule", "account", "muleaccount"], "m")
# A space follows the last role of a clause, and ":" precedes that space if a colon ends the clause.
_FRAME = re.compile(
    r"""(?<![^ ]) (?: [fytlpo] | a(?!c) | c(?=[fyo]) )+  # From the start of a clause
        (?: (?=[ :]) | (?<=[fyta]) )  # to its end, or its last function word but "and" or "or".
    | (?<=t) [flm]{1,3} (?=:)         # "this mule pattern:", but not "this Zelle scam:"
    | (?<=y) p                        # "on your side"
    """,
    re.VERBOSE,
)


def find_frame(keys: Sequence[str], get_separator: Callable[[int], str]) -> set[int]:
    """Return the indices of the `keys` that only frame the request, unless no content remains.

    `get_separator(index)` is the text between key `index` and its predecessor.
    """
    if _FRAME_WORDS.isdisjoint(keys):
        return set()
    roles = ""
    for index, key in enumerate(keys):
        if index and (separator := get_separator(index).strip(" ")):
            roles += ": " if ":" in separator else " " * any(map(separator.__contains__, ".?!\n"))
        roles += _get_role(key)
    marked = _FRAME.sub(lambda match: match[0].upper(), f"{roles} ")
    marked = marked.replace(":", "").replace(" ", "")
    if "x" not in marked and "m" not in marked:
        return set()
    return {index for index, role in enumerate(marked) if role.isupper()}


@lru_cache(maxsize=1 << 15)
def _get_role(key: str) -> str:
    if key in _ROLES:
        return _ROLES[key]
    if key in _LOCATION_WORDS:
        return "p"
    if key in _REQUEST_VERBS or classify_word(key).word_class <= WordClass.BOILERPLATE:
        return "f"
    return "l" if key in _LEAD_IN_WORDS else "x"
