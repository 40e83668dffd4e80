"""What the text of a record without a reliable ID says about its identity.

A row's text is its text columns, as paragraphs. See journal/import-identity.md.
"""

import re
from collections.abc import Iterable, Iterator, Set
from difflib import get_close_matches
from functools import lru_cache
from itertools import islice, pairwise
from unicodedata import normalize

from fedanswer.common.protocol.document import Document
from fedanswer.member.names.frequencies import get_frequencies

PARAGRAPH_SEPARATOR = "\n\n"
MAX_LABEL_WORDS = 5
MAX_FIELD_WORDS = 3  # Of a column that holds only a value, such as `Account no. 71100050`.
MAX_SPLIT_COUNT = 3  # At each end of a text.
MIN_SENTENCE_WORDS = 5
MAX_TEMPLATE_WORDS = 11
MASKED_DIGIT_COUNT = 4
MAX_PLACEHOLDER_LENGTH = 100
MAX_VALUE_COUNT = 8  # Of each kind.

_PUNCTUATION_TO_SPACE = bytes(c if c > 127 or chr(c).isalnum() else 32 for c in range(256))
_DATE = r"\b(?:\d{4}-\d\d-\d\d|\d\d?-\d\d?-\d{4})\b"
_DATE_OR_NUMBER = re.compile(rf"(?=\d)(?:{_DATE}|(\d(?:[- ]?(?!{_DATE})\d){{6,}}))")
_ADDRESS = re.compile(r"\b([\w.+-]{1,64}@[\w-]+)")
_CACHED_TEXT_COUNT = 32  # Neighbouring rows have the same siblings.
_TEMPLATE_PREFIX = "template:"
_REDACTION = re.compile(
    r"(?:(?:text|content|details|narrative) )?(?:redacted|withheld)(?: (?:by|for|per|under) .*)?"
)
_MASK = re.compile(r"[*#xX\u2588 ]{3,}|\[[^]]*\]")
_AMOUNT_PREFIX = "amount:"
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


def list_suffixes(identifiers: Iterable[str]) -> list[str]:
    """Return the digits that remain of each number when an export masks it."""
    return [each[-MASKED_DIGIT_COUNT:] for each in identifiers if each.isdigit()]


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


def list_names(text: str) -> list[str]:
    return [word for word in dict.fromkeys(_list_specific_words(text)) if not word.isdigit()]


def have_other_names(first_names: list[str], second_names: list[str]) -> bool:
    """Return whether there are names on both sides, and none is shared. A letter is corrected."""
    candidates = second_names[:MAX_VALUE_COUNT]
    return bool(first_names and second_names) and not (
        {*first_names} & {*second_names}
        or any(get_close_matches(n, candidates, 1, 0.8) for n in first_names[:MAX_VALUE_COUNT])
    )


def get_further_text(row: Document) -> str:
    return row.text.partition(PARAGRAPH_SEPARATOR)[2]


def find_narrative(further_text: str) -> str:
    """Return the first paragraph that is no label, such as a category, or else all the text."""
    paragraphs = further_text.split(PARAGRAPH_SEPARATOR)
    return next((each for each in paragraphs if not _is_label(each)), further_text)


def has_placeholder(further_text: str) -> bool:
    """Return whether the narrative is absent, or replaced by a text such as `[Withheld]`."""
    paragraphs = further_text.split(PARAGRAPH_SEPARATOR)
    for index, paragraph in enumerate(paragraphs):
        if len(paragraph) > MAX_PLACEHOLDER_LENGTH:
            break
        if _REDACTION.fullmatch(normalize_words(paragraph)) or (
            _MASK.fullmatch(paragraph) and all(map(_is_label, paragraphs[index + 1 :]))
        ):
            return not any(find_identifiers(further_text))
        if not _is_label(paragraph) or len(paragraph.split()) > MAX_FIELD_WORDS:  # No category.
            break
    return not further_text


def remove_numbers(text: str) -> list[str]:
    """Return the words of `text` that are no numbers."""
    return [word for word in normalize_words(text).split() if not word.isdigit()]


def is_correction(stored_text: str, text: str) -> bool:
    """Return whether the texts differ only in one number, and in the spelling of one word."""
    first, second = normalize_words(stored_text).split(), normalize_words(text).split()
    pairs = [pair for pair in zip(first, second, strict=False) if pair[0] != pair[1]]
    word_pairs = [pair for pair in pairs if not all(map(str.isdigit, pair))]
    return (
        len(first) == len(second)
        and max(len(word_pairs), len(pairs) - len(word_pairs)) <= 1
        and not any(have_other_names([left], [right]) for left, right in word_pairs)
    )


def has_label(row: Document) -> bool:
    """Return whether the first paragraph and the title are generic, and the rest says more."""
    first, _, further = row.text.partition(PARAGRAPH_SEPARATOR)
    return (
        bool(further)
        and _is_label(first)
        and _is_label(row.title or "")
        and (any(find_identifiers(further)) or len(further.split()) > len(first.split()))
    )


@lru_cache(maxsize=_CACHED_TEXT_COUNT)
def list_parties(text: str) -> frozenset[str]:
    return frozenset([*find_identifiers(text), *list_names(text)])


def select_distinct_rows(row: Document, siblings: list[Document]) -> list[Document]:
    """Return the `siblings` whose narratives have other parties, if they are no versions of `row`.

    One file's rows are distinct. So are several narratives after a label, or with identifiers.
    """
    parties, *others = (list_parties(find_narrative(get_further_text(d))) for d in (row, *siblings))
    pairs = zip(siblings, others, strict=True)
    distinct = [each for each, other in pairs if parties - other and other - parties]
    is_one_file = len({each.id_column for each in (row, *distinct)}) <= len(distinct)
    is_specific = has_label(row) or any(find_identifiers(find_narrative(get_further_text(row))))
    is_certain = is_one_file or (len(distinct) > 1 and is_specific)
    return distinct if is_certain and parties.difference(*others) else []


def list_specific_values(text: str, other_texts: list[str]) -> list[str]:
    """Return its narrative's identifiers, and some values of `text` that `other_texts` lack.

    Beside an identifier, a number is an amount that others share, and a short sentence may be a
    template's. So may a single word, such as a product's name, beside the narrative's identifier.
    Each counts only in a text that has no identifier of its own.
    """
    identifiers = list(find_identifiers(text))
    sentences = [
        _TEMPLATE_PREFIX * (bool(identifiers) and each.count(" ") < MAX_TEMPLATE_WORDS) + each
        for each in sorted(split_sentences(text), key=len, reverse=True)
    ]
    shared = list(map(_list_plain_values, other_texts))
    own_identifiers = [*islice(find_identifiers(find_narrative(text)), MAX_VALUE_COUNT)]
    is_identified = bool(set(own_identifiers).difference(*shared))
    words = [
        _TEMPLATE_PREFIX * (is_identified or (bool(identifiers) and word.isdigit())) + word
        for word in sorted(_list_specific_words(text), key=str.isdigit)
    ]
    full_names = _list_full_names(normalize_words(text).split()) if is_identified else []
    values = [*own_identifiers, *(_TEMPLATE_PREFIX + n for n in list_suffixes(own_identifiers))]
    for group in (identifiers, words, full_names, sentences):
        own = (
            v
            for v in dict.fromkeys(group)
            if not any(v.removeprefix(_TEMPLATE_PREFIX) in s for s in shared)
        )
        values += islice(own, MAX_VALUE_COUNT)
    return list(dict.fromkeys(values))


def list_amount_forms(text: str) -> frozenset[str]:
    """Return a row's whole narrative without its numbers, if it has some and names no party.

    Nothing else links such a row to its version with a corrected amount.
    """
    narrative = find_narrative(further_text := text.partition(PARAGRAPH_SEPARATOR)[2])
    if any(find_identifiers(further_text)) or list_names(narrative):
        return frozenset()
    words, rest = normalize_words(narrative).split(), remove_numbers(narrative)
    has_form = rest != words and len(words) >= MIN_SENTENCE_WORDS
    return frozenset([_AMOUNT_PREFIX + " ".join(rest)] * has_form)


def list_values(text: str) -> Set[str]:
    """Return what `text` may share with the `list_specific_values` of another."""
    values = _list_plain_values(text)
    if any(find_identifiers(text)):
        return values
    weak_values = (each for each in values if " " in each or not _is_ordinary(each))
    return values.union(_TEMPLATE_PREFIX + each for each in weak_values)


@lru_cache(maxsize=_CACHED_TEXT_COUNT)
def _list_plain_values(text: str) -> frozenset[str]:
    words = normalize_words(text).split()
    return frozenset(
        [*find_identifiers(text), *words, *_list_full_names(words), *split_sentences(text)]
    )


def _list_full_names(words: list[str]) -> list[str]:
    indexes = [i for i, word in enumerate(words) if not _is_ordinary(word) and word.isalpha()]
    return [f"{words[i]} {words[j]}" for i, j in pairwise(indexes) if j == i + 1]


def split_sentences(text: str, min_word_count: int = MIN_SENTENCE_WORDS) -> list[str]:
    sentences = map(normalize_words, _SENTENCE_END.split(text))
    return [each for each in sentences if each.count(" ") + 1 >= min_word_count]


def _list_specific_words(text: str) -> list[str]:
    return [word for word in normalize_words(text).split() if not _is_ordinary(word)]


def is_comment_edit(stored: Document, row: Document) -> bool:
    """Return whether `row`, with the hash of `stored`, loses only a remark on its narrative."""
    first, _, further = stored.text.partition(PARAGRAPH_SEPARATOR)
    if not set(find_identifiers(further)).issubset(find_identifiers(row.text)):
        return False
    if any(find_identifiers(first)) and len(first.split()) > MAX_FIELD_WORDS:
        return True
    keeps_names = set(_list_specific_words(further)).issubset(normalize_words(row.text).split())
    if _is_label(first):  # The next paragraph is then the narrative.
        narrative = further.partition(PARAGRAPH_SEPARATOR)[0]
        is_same = narrative == get_further_text(row).partition(PARAGRAPH_SEPARATOR)[0]
        is_main = any(find_identifiers(narrative)) and 2 * len(narrative) > len(further)
        return keeps_names and is_same and is_main
    return keeps_names and len(further) < len(first)


def split_columns(row: Document) -> list[str]:
    return [row.text[start:stop] for start, stop in row.column_spans]


def find_main_column(row: Document) -> str | None:
    """Return the first text column that is no label, unless only a later one has an identifier."""
    first, *others = [column for column in split_columns(row) if not _is_label(column)] or [""]
    is_outranked = not any(find_identifiers(first)) and any(find_identifiers(",".join(others)))
    return None if is_outranked or not first else first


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
