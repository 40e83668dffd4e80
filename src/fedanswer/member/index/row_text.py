"""What the text of a record without a reliable ID says about its identity.

A row's text is its text columns, as paragraphs. See journal/import-identity.md.
"""

import re
from collections.abc import Iterator
from functools import lru_cache
from itertools import accumulate, islice
from unicodedata import normalize

from fedanswer.common.protocol.document import Document
from fedanswer.member.names.frequencies import get_frequencies

PARAGRAPH_SEPARATOR = "\n\n"
MAX_LABEL_WORDS = 5
MAX_SPLIT_COUNT = 3  # At each end of a text.
MIN_SENTENCE_WORDS = 5

_PUNCTUATION_TO_SPACE = bytes(c if c > 127 or chr(c).isalnum() else 32 for c in range(256))
_DATE = r"\b(?:\d{4}-\d\d-\d\d|\d\d?-\d\d?-\d{4})\b"
_DATE_OR_NUMBER = re.compile(rf"(?=\d)(?:{_DATE}|(\d(?:[- ]?(?!{_DATE})\d){{6,}}))")
_ADDRESS = re.compile(r"\b([\w.+-]{1,64}@[\w-]+)")
_SENTENCE_END = re.compile(r"[.!?]\s|\n\n")


def normalize_words(text: str) -> str:
    """Return `text` without the case, ASCII punctuation and white space that a format changes."""
    encoded = normalize("NFKC", text).casefold().encode()
    return b" ".join(encoded.translate(_PUNCTUATION_TO_SPACE).split()).decode()


def find_identifiers(text: str) -> Iterator[str]:
    """Yield each number of at least 7 digits that is not a date, and then each e-mail address."""
    for pattern in (_DATE_OR_NUMBER, _ADDRESS) if "@" in text else (_DATE_OR_NUMBER,):
        for match in pattern.finditer(text):
            if match[1]:
                yield normalize_words(match[1]).replace(" ", "")


def is_extension(stored: Document, document: Document) -> bool:
    """Return whether no word of `stored` is lost if `document` replaces it."""
    return f" {normalize_words(stored.text)} " in f" {normalize_words(document.text)} "


def is_edit(stored_text: str, text: str) -> bool:
    """Return whether the texts share an identifier or, unless both have some, half of the words.

    The words of texts with other identifiers may be those of a template.
    """
    stored_identifiers, identifiers = (set(find_identifiers(each)) for each in (stored_text, text))
    if stored_identifiers and identifiers:
        return not stored_identifiers.isdisjoint(identifiers)
    words = set(normalize_words(stored_text).split())
    return 2 * len(words.intersection(normalize_words(text).split())) >= len(words)


def get_further_text(row: Document) -> str:
    return row.text.partition(PARAGRAPH_SEPARATOR)[2]


def has_label(row: Document) -> bool:
    """Return whether the first paragraph and the title are generic, and the rest says more."""
    first, _, further = row.text.partition(PARAGRAPH_SEPARATOR)
    return (
        bool(further)
        and _is_label(first)
        and _is_label(row.title or "")
        and (any(find_identifiers(further)) or len(further.split()) > len(first.split()))
    )


def are_distinct_rows(stored: Document, row: Document) -> bool:
    """Return whether two rows with one hash share only a label, and have other identifiers."""
    texts = get_further_text(stored), get_further_text(row)
    has_identifiers = all(any(find_identifiers(text)) for text in texts)
    return has_identifiers and has_label(stored) and not is_edit(*texts)


def list_values(text: str, is_specific: bool) -> list[str]:
    """Return the identifiers, words and sentences of `text`, in that order.

    `is_specific` omits what distinct rows share: ordinary words, and templates around identifiers.
    """
    words = [w for w in normalize_words(text).split() if not (is_specific and _is_ordinary(w))]
    identifiers = list(find_identifiers(text))
    sentences = map(
        normalize_words, [] if is_specific and identifiers else _SENTENCE_END.split(text)
    )
    long_sentences = (each for each in sentences if each.count(" ") + 1 >= MIN_SENTENCE_WORDS)
    return list(dict.fromkeys([*identifiers, *words, *long_sentences]))


def split_columns(row: Document) -> list[str]:
    step = len(PARAGRAPH_SEPARATOR)
    stops = accumulate(length + step for length in row.column_lengths)
    return [
        row.text[stop - step - length : stop - step]
        for stop, length in zip(stops, row.column_lengths, strict=True)
    ]


def find_main_column(row: Document) -> str:
    """Return the first of several text columns that has an identifier, or else the longest."""
    columns = split_columns(row)
    return next((c for c in columns if any(find_identifiers(c))), max(columns, key=len))


def list_main_columns(row: Document) -> list[str]:
    """Return what `find_main_column` may have given for a stored row, whose columns are unknown."""
    paragraphs = row.text.split(PARAGRAPH_SEPARATOR)
    if len(paragraphs) == 1:
        return []
    indexes = range(1, len(paragraphs))
    splits = sorted({*indexes[:MAX_SPLIT_COUNT], *indexes[-MAX_SPLIT_COUNT:]})
    ends = (part for index in splits for part in (paragraphs[:index], paragraphs[index:]))
    parts = dict.fromkeys([*map(PARAGRAPH_SEPARATOR.join, ends), *paragraphs])
    if identifier := next(find_identifiers(row.text), None):
        columns = (part for part in parts if identifier in find_identifiers(part))
    else:
        min_length = max(map(len, paragraphs))
        columns = (part for part in parts if len(part) >= min_length and not _is_label(part))
    return list(islice(columns, 2 * len(splits)))


def _is_label(text: str) -> bool:
    if len(text.split(maxsplit=MAX_LABEL_WORDS)) > MAX_LABEL_WORDS:
        return False
    return all(map(_is_ordinary, normalize_words(text).split())) and not any(find_identifiers(text))


@lru_cache(maxsize=1 << 14)
def _is_ordinary(word: str) -> bool:
    return len(word) < 3 or (word.isascii() and word.isalpha() and get_frequencies(word).is_word)
