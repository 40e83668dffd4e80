"""Recognizes the text that release 0.5.0 read from an unchanged HTML, Word or e-mail file."""

from collections import Counter

from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.importers.struck_text import STRUCK_MARK


def _count_boxes(text: str, suffix: str = "") -> int:
    return text.count(f"[x]{suffix}") + text.count(f"[ ]{suffix}")


def is_earlier_reading(stored_text: str, text: str) -> bool:
    """That release marked no struck text, and read each box as a field, with a label and a `;`."""
    has_fewer_fields = _count_boxes(text, ";") < _count_boxes(stored_text, ";")
    if has_fewer_fields and _count_boxes(text) == _count_boxes(stored_text):
        words, stored_words = (Counter(normalize_words(t).split()) for t in (text, stored_text))
        return words <= stored_words
    is_marked = STRUCK_MARK in text and STRUCK_MARK not in stored_text
    return is_marked and normalize_words(text) == normalize_words(stored_text)
