"""The sentence rule that disclosure, indexing and excerpts share."""

import re

_BOUNDARY = re.compile(r"""[.!?\n\u3002](?:(?<=[\n\u3002])\s?|["')\]]{0,3}\s)""")
# An initial, dotted letters such as "U.S.", or a word whose period rarely ends a sentence.
_ABBREVIATION = re.compile(
    r"(?<![\w'/@-])(?:[a-z]|mrs?|ms|dr|prof|st|mt|ft|det|sgt|lt|ofc|atty|asst|vs|approx|acct|susp"
    r"|cust|dept|attn|ste|apt|soc)\Z",
    re.IGNORECASE,
)
# These end a sentence only before a capital letter.
_FINAL_ABBREVIATION = re.compile(
    r"(?:\b(?:inc|ltd|llc|corp|co|jr|sr|no|nos|ref|ext|exp|tel|etc|ave|rd|blvd|sec|act|rpt|jan|feb"
    r"|mar|apr|jun|jul|aug|sept?|oct|nov|dec)|\.)\Z",
    re.IGNORECASE,
)
_MAX_ABBREVIATION_LENGTH = 6


def split_sentences(text: str) -> list[tuple[int, int]]:
    """Return the (start, end) of each sentence of normalized `text`, without whitespace."""
    spans, start = [], 0
    for match in _BOUNDARY.finditer(text):
        offset, next_start = match.span()
        if match[0] == ". ":
            word_start = max(0, offset - _MAX_ABBREVIATION_LENGTH)
            if _ABBREVIATION.search(text, word_start, offset) or (
                not text[next_start : next_start + 1].isupper()
                and _FINAL_ABBREVIATION.search(text, word_start, offset)
            ):
                continue
        end = offset + len(match[0].rstrip())
        if end > start:
            spans.append((start, end))
        start = next_start
    if start < len(text):
        spans.append((start, len(text)))
    return spans
