"""Division of a question's adjacent groups into single identifiers and amounts."""

import re
from collections.abc import Iterator

from fedanswer.member.text import gazetteer, lexicon, vocabulary
from fedanswer.member.text.dates import find_numeric_dates
from fedanswer.member.text.phones import has_plus_prefix
from fedanswer.member.text.question import Question
from fedanswer.member.text.terms import MIN_IDENTIFIER_LENGTH
from fedanswer.member.text.tokens import is_group, is_iban_prefix, split_runs
from fedanswer.member.text.vocabulary import WordClass

MAX_ALPHABETIC_GROUPS = 3

_ORDINAL_OR_TIME = re.compile(r"\d?(?:1st|2nd|3rd|\dth|\d[ap]m)|[2-9]x")
_PUNCTUATED_CODE = re.compile(r"^(?=.*[A-Za-z])\W*\w+(?:[-./:]\w+){2}")
_COMPACT_DATE = re.compile(r"20[0-4]\d(?:0[1-9]|1[0-2])(?:[0-2]\d|3[01])")
_COUNTED_NOUNS = frozenset(["cases", "hits", "matches", "members", "reports", "attempts"])
_MIN_IBAN_LENGTH = 15
_IBAN_LENGTHS = {
    country: length
    for length, countries in {
        16: "be",
        18: "dk fi fo gl nl",
        19: "mk si",
        20: "at ba ee kz lt lu xk",
        21: "ch hr li lv",
        22: "bg bh cr de gb ge ie me rs",
        23: "ae gi il iq",
        24: "ad cz es md pk ro sa se sk tn vg",
        25: "pt",
        26: "is tr",
        27: "fr gr it mc sm",
        28: "al az by cy do gt hu lb pl sv",
        29: "br eg ps qa ua",
        30: "jo kw mu",
        31: "mt sc",
    }.items()
    for country in countries.split()
}


def split_numbers(
    question: Question, numeric: list[int], excluded: set[int]
) -> Iterator[tuple[int, int]]:
    """Yield token ranges with at most one identifier or amount, no date and nothing `excluded`."""
    tokens = question.tokens
    if len(numeric) == 1 and _is_isolated_number(question, numeric[0]):
        yield numeric[0], numeric[0] + 1
        return
    for span in find_numeric_dates(
        question.text, tokens[max(0, numeric[0] - 2)].start, tokens[numeric[-1]].end + 10
    ):
        excluded.update(question.get_token_range(*span))
    # A run holds few words beyond its digits, so the rest of the question is not examined.
    start = max(0, numeric[0] - MAX_ALPHABETIC_GROUPS)
    for run in split_runs(question.text, tokens[start : numeric[-1] + 1 + MAX_ALPHABETIC_GROUPS]):
        first, last = start + run[0], start + run[1]
        if last - first == 1 and tokens[first].kind == "word" and len(tokens[first].parts) == 1:
            continue
        length = 0
        for index in range(first, last):
            if index in excluded or (
                index > first and _starts_number(question, first, index, length)
            ):
                if first < index:
                    yield first, index
                is_conjunction = question.words[index].word_class == WordClass.FUNCTION
                first, length = index + (index in excluded or is_conjunction), 0
            if index not in excluded and tokens[index].kind != "word":
                length += len(tokens[index].key)
        if first < last:
            yield first, last


def _is_isolated_number(question: Question, index: int) -> bool:
    """Return whether token `index` is unbroken digits that no neighbor can continue."""
    tokens = question.tokens
    if len(tokens[index].key) < MIN_IDENTIFIER_LENGTH or not tokens[index].text.isdigit():
        return False
    return all(
        question.get_separator(max(index, neighbor)) == " " and not is_group(tokens[neighbor])
        for neighbor in (index - 1, index + 1)
        if 0 <= neighbor < len(tokens)
    )


def _starts_number(question: Question, first: int, index: int, length: int) -> bool:
    """Return whether token `index` is separate from the `length` code characters before it."""
    token, previous = question.tokens[index], question.tokens[index - 1]
    separator = question.get_separator(index)
    if previous.kind == "amount" or "+" in separator or _is_prose_boundary(question, index):
        return True
    if token.kind == "amount":
        return not previous.key.isdigit() or len(previous.key) > 3
    shorter, longer = sorted([previous.key, token.key], key=len)
    if separator == " " and len(longer) >= 10 and is_year(shorter):
        return True
    if length < MIN_IDENTIFIER_LENGTH:
        return "|" in separator or "\t" in separator or ("\n" in separator and len(token.key) >= 7)
    if "\n" in separator or (separator == " " and _are_whole_codes(question, index)):
        return True
    if token.kind == "word":
        is_word = question.words[index].word_class <= WordClass.LABEL
        return is_word and " " in separator and len(token.key) != len(previous.key)
    if len(token.key) <= 2 and separator[:1] == " " and _is_count(question, first, index):
        return True
    if separator[:3] in (" | ", " (", "\t") or (separator == " / " and length > 7):
        return True
    return _follows_whole_number(question, first, index, length)


def _is_prose_boundary(question: Question, index: int) -> bool:
    """Return whether a number ends before token `index` however short it is: "Priority 1: 4839"."""
    separator = question.get_separator(index)
    if " " not in separator:
        return False
    previous, token = question.tokens[index - 1 : index + 1]
    if separator[0] == ":" or _ORDINAL_OR_TIME.fullmatch(token.text):
        return True
    if token.kind == previous.kind == "word":  # "Is JING XU one of yours?"
        neighbors = previous.key, question.get_key(index + 1)
        return token.key == "one" and lexicon.DIGIT_WORDS.keys().isdisjoint(neighbors)
    if token.kind == previous.kind:
        # Spaced punctuation is inside a number only between similar groups: "441 - 12 - 6789".
        is_first = index < 2 or question.tokens[index - 2].kind != "code"
        is_repeated = question.get_separator(index + 1) == separator and len(token.key) <= 6
        is_short = len(previous.key) <= 2 and not has_plus_prefix(question.text, previous.start)
        return (
            separator in (" - ", " / ", " #", " * ") and is_first and is_short and not is_repeated
        )
    position, step = (index, 1) if token.kind == "word" else (index - 1, -1)
    word = question.tokens[position]
    if word.key in lexicon.DIGIT_WORDS:  # "This one 48392017"
        return question.get_key(position + step) not in lexicon.DIGIT_WORDS
    is_code_group = word.text.isupper() and (step > 0 or len(token.key) > 2)
    is_legal_form = word.key in gazetteer.LEGAL_FORMS and len(word.key) > 2
    return is_legal_form or (separator == " - " and not is_code_group)


def _follows_whole_number(question: Question, first: int, index: int, length: int) -> bool:
    """Return whether the groups `first:index` are complete, and another number follows them."""
    keys = question.keys
    for start in range(first, min(first + 3, index)):
        if is_iban_prefix(prefix := keys[start] + keys[start + 1]):
            iban_length = sum(map(len, keys[start : min(index, start + 32)]))
            if iban_length + len(keys[index]) <= _IBAN_LENGTHS.get(prefix[:2], _MIN_IBAN_LENGTH):
                return False
    if length >= 9 and 1 < index - first <= 6:  # A list of numbers that are grouped alike.
        sizes = list(map(len, keys[first : 2 * index - first]))
        is_complete = (length >= 16 or len(set(sizes)) > 1) and "".join(keys[first:index]).isdigit()
        if is_complete and sizes[: index - first] == sizes[index - first :]:
            return True
    if len(keys[index]) < 7 or (
        _COMPACT_DATE.fullmatch(keys[index - 1]) and not keys[index].isdigit()
    ):
        return False
    is_same_format = (
        len(question.tokens[index].parts) == 1
        and not "".join(keys[max(first, index - 3) : index]).isdigit()
    )
    return len(keys[index - 1]) >= 7 or (length >= 9 and not is_same_format)


def _are_whole_codes(question: Question, index: int) -> bool:
    """Return whether the space before token `index` separates two codes, and not two groups."""
    start = question.tokens[index].start
    left = question.text[max(0, start - 40) : start].split()[-1]
    right = question.text[start : start + 40].split()[0]
    if len(question.keys[index - 1]) > 24:
        return True
    is_long = min(len(left), len(right)) >= MIN_IDENTIFIER_LENGTH
    return is_long and any(map(_PUNCTUATED_CODE.search, (left, right)))


def is_year(key: str) -> bool:
    return len(key) == 4 and key.isdigit() and "1900" < key < "2050"


def _is_count(question: Question, first: int, index: int) -> bool:
    """Return whether the short number at `index` belongs to the next word, as in "3 wires"."""
    previous, key, following = map(question.get_key, range(index - 1, index + 2))
    if not following.isalpha() or question.get_separator(index + 1) != " " or key[0] == "0":
        return False
    word = question.words[index + 1]
    if following in vocabulary.UNITS:
        return True
    if word.word_class == WordClass.FUNCTION:
        return False
    if question.get_separator(index).endswith(" - "):
        return question.get_separator(index - 1) != " - " or len(key) < len(previous)
    # Only an identifier that is already written in spaced groups can end with a short one.
    is_spaced = index - first > 1 and question.tokens[index - 2].kind == "code"
    if len(previous) >= 7 and not is_spaced:
        return True
    is_plural = following.endswith("s") and (word.is_fraud_word or following in _COUNTED_NOUNS)
    return is_plural and len(key) == 1 < len(previous)
