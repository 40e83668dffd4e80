"""The sentence rule that disclosure, indexing and excerpts share."""

import re
from collections.abc import Sequence
from itertools import groupby

Spans = Sequence[tuple[int, int]]

# After one of these or an initial, a period does not end a sentence.
_ABBREVIATIONS = """mr mrs ms dr prof st mt ft det sgt lt ofc atty asst vs approx acct susp subp
cont orig prev reg cust dept attn ste apt soc"""
# After one of these or an ellipsis, it does so only before a capital letter.
_FINAL_ABBREVIATIONS = """inc ltd llc corp co jr sr no nos ref ext exp tel etc ave rd blvd sec act
rpt jan feb mar apr jun jul aug sep sept oct nov dec"""
# No name continues with one of these, so a sentence ends before it: "in the U.S. The wire".
_OPENERS = "The|An?|This|These|Several|Some(?:one)?|Our|We|She|They|It|His|Her|Their"


def _create_lookbehinds(words: str) -> str:
    """Return assertions that the preceding text is none of `words` and a period."""
    groups = groupby(sorted(words.split(), key=len), len)
    return "".join(rf"(?<!\b(?i:{'|'.join(group)})\.)" for _, group in groups)


_AFTER_TERMINATOR = rf"""(?:
      (?<=[a-z]{{4}}[a-wyz]\.)\s  # The common case: a word that is longer than an abbreviation.
    | (?<=[\n\u3002])\s? | \n | ["')\]]{{1,3}}\s
    | (?<!(?<![\w'/@-])[A-Za-z]\.){_create_lookbehinds(_ABBREVIATIONS)}
      (?:\ (?=[A-Z]) | (?<!\.\.){_create_lookbehinds(_FINAL_ABBREVIATIONS)}\ )
    | (?<=[A-Z]\.)\ (?=(?:{_OPENERS})\ [a-z])
    )"""
_BOUNDARY = re.compile(rf"[.!?\n\u3002]{_AFTER_TERMINATOR}", re.VERBOSE)
_PERIOD_BOUNDARY = re.compile(rf"\.{_AFTER_TERMINATOR}", re.VERBOSE)  # A literal is found faster.


def split_sentences(text: str) -> Spans:
    """Return the (start, end) of each sentence of normalized `text`, without whitespace."""
    spans, start = [], 0
    has_other_terminator = "\n" in text or "?" in text or "!" in text or not text.isascii()
    for match in (_BOUNDARY if has_other_terminator else _PERIOD_BOUNDARY).finditer(text):
        next_start = match.end()
        end = next_start - (text[next_start - 1] != "\u3002")
        if end > start:
            spans.append((start, end))
        start = next_start
    if start < len(text):
        spans.append((start, len(text)))
    return spans
