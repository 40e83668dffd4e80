"""Keeps the items of a pasted list apart, since normalization joins tabs and wrapped lines."""

import re
from itertools import pairwise

from fedanswer.member.disclosure import normalize_text

_LIST_MARK = re.compile(r"[\t\r\n)]")  # Several items need one.
_ROW_NUMBER = re.compile(r"(?m)^ ?(\d\d?)[\t ]+(?=[+(]|\d{3}\W\d{3}|\d{5})")
_ITEM_NUMBER = re.compile(r"(?:^|\s)(\d\d?)\) (?=[+(]|\d{3})")
_NAME_CELL = re.compile(r"[A-Z][\w.'-]*(?: [A-Z][\w.'-]*){1,4}")
_CELL = re.compile(r"([^\t\r\n]+)")
# A shorter cell can be one group of a number.
_NUMERIC_CELL = re.compile(r"[ (+]*(?:\d[ ().-]*){5,}")


def normalize_question(text: str) -> str:
    """Return the normalized `text`, with punctuation after row numbers and between cells."""
    if not _LIST_MARK.search(text):
        return normalize_text(text)
    for expression, replacement in (_ROW_NUMBER, r"\1. "), (_ITEM_NUMBER, r"\n\1. "):
        numbers = [int(row[1]) for row in expression.finditer(text)]
        if numbers[1:] and all(second == first + 1 for first, second in pairwise(numbers)):
            text = expression.sub(replacement, text)
    pieces = _CELL.split(text)  # Separators and cells alternate.
    for index in range(2, len(pieces) - 1, 2):
        left, right = pieces[index - 1].strip(), pieces[index + 1].strip()
        are_numeric = [bool(_NUMERIC_CELL.fullmatch(cell)) for cell in (left, right)]
        is_adjacent = left[-1:].isdigit() and right.lstrip("(+")[:1].isdigit()
        if is_adjacent and (any if "\t" in pieces[index] else all)(are_numeric):
            pieces[index - 1] = f"{pieces[index - 1].rstrip()},"
        elif "\t" in pieces[index] and _NAME_CELL.fullmatch(left) and _NAME_CELL.fullmatch(right):
            pieces[index - 1] = f"{pieces[index - 1].rstrip()};"
    return normalize_text("".join(pieces))
