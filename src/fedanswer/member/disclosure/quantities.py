"""Decides from the adjacent words whether a short number is a count, an age, a day or in a name.

A number that is none of these could be a secret, however short it is.
"""

import re

from fedanswer.member.disclosure.sentences import get_sentence_sides
from fedanswer.member.labels.boundaries import SENTENCE_MARKS
from fedanswer.member.labels.phrases import get_label_words, read_phrases
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.lexicon import FUNCTION_WORDS, MONTHS, parse_words
from fedanswer.member.text.words import join_alternatives

MAX_CONTEXT_LENGTH = 48
MAX_MODIFIER_COUNT = 3

UNITS = join_alternatives(read_phrases("shareable.toml")["words"]["unit"])
_MONTHS = join_alternatives(MONTHS)
_PREVIOUS_WORD = re.compile(
    rf"(?:(?P<opening>\A|[{SENTENCE_MARKS}:;\n\"(] ?)|[\W_])"
    r"(?P<word>[A-Za-z]+)(?P<gap>[ =]|[,:] | \()\Z"
)
_NEXT_WORDS = re.compile(rf"\+?(?: [A-Za-z][A-Za-z-]*){{1,{MAX_MODIFIER_COUNT + 1}}}")
# The rest of a range or a ratio: "10 or 12 wires", "12 of 15 wires".
_RANGE_END = re.compile(r"(?i) (?:or|to|and|of|out of) (?:\d{1,3}|[a-z]+ty|[a-z]+teen|twelve)\b")
_PARTITIVE = re.compile(r"(?i) of (?:the|them|these|those|which|whom|my|his|her|our|their)\b")
_MEASURE = re.compile(
    rf"(?i) ?%|(?:[ -](?:{UNITS})|,? (?:{_MONTHS})(?! be| have| not)| ?[ap]\.?m| o'clock| y/o"
    r"| u\. ?s|(?: \) )(?:days|months|years)| usc| cfr)\b"
)
_MONTH_BEFORE = re.compile(rf"(?i)\b(?:{_MONTHS})\.? (?:\d\d? (?:and|to|through) )?\Z")
_AGE = re.compile(r"1[6-9]|[2-9]\d")
_AGE_VERB = re.compile(r"(?i)\b(?:(?:s?he|I|who)(?: is|'s| was| am|'m)|turn(?:ed|s)) \Z")
_ASSIGNMENT = re.compile(r"(?i)(?:\b(?:is|was|with|it's)[ :]+|[\"'\u201c]|\?\s(?:\w+: )?)\Z")
_ACCESS = re.compile(
    r"\b(?:access|answer|authenticat|challenge|codes?\b|enter|key|pins?\b|prompt|relay|secret"
    r"|token|typ(?:e[ds]|ing)|unlock|pass(?:word|code|phrase)|read\b|(?:get|got) (?:past|in)\b)"
)
_VALUE_NOUNS = parse_words("answer answers code codes digit digits key number numbers token")
_PARTY_LABELS = frozenset(read_phrases("shareable.toml")["labels"]["party"])
_NOUN_PHRASE_ENDS = FUNCTION_WORDS - {"more", "other", "such"}


def is_quantity(text: str, start: int, end: int) -> bool:
    """Return whether the number `text[start:end]` is a count, a measure, a day or an age."""
    window = max(0, start - MAX_CONTEXT_LENGTH), start
    if _MEASURE.match(text, end) or _MONTH_BEFORE.search(text, *window):
        return True
    if _AGE.fullmatch(text, start, end) and _AGE_VERB.search(text, *window):
        return True
    previous = _find_previous_word(text, start)
    if previous and not _names_value(previous["word"]):
        if previous["gap"] in ("=", ": ") and _is_plural(previous["word"].lower()):
            return True  # "attempts=12"
        is_apposition = previous["gap"] in (", ", " (") and text[end : end + 1] in (",", ")")
        if is_apposition and _may_be_person(previous["word"]) and _AGE.fullmatch(text, start, end):
            return True  # "Ann Lee, 82, wired"
    return is_count(text, start, end)


def is_count(text: str, start: int, end: int) -> bool:
    """Return whether a counted noun follows the number `text[start:end]`: "12 outgoing wires"."""
    if range_end := _RANGE_END.match(text, end):
        end = range_end.end()
    if _PARTITIVE.match(text, end) or _MEASURE.match(text, end):
        return True
    following = _NEXT_WORDS.match(text, end)
    for index, written in enumerate(following[0].lstrip("+").split() if following else ()):
        word = written.lower().rpartition("-")[2]
        classes = get_word_classes(word)
        if _is_plural(word):
            # In "the token 47 works", the number is the subject of a verb.
            is_noun = (not index and WordClass.VERB not in classes) or not _follows_noun(
                text, start
            )
            return is_noun and not is_about_access(text, start, end)
        if word in _NOUN_PHRASE_ENDS or (classes == WordClass.VERB and word.endswith("s")):
            return False
    return False


def is_in_name(text: str, start: int, end: int) -> bool:
    """Return whether the number `text[start:end]` ends or continues a name: "Century 21".

    A sentence's first word has a capital anyway, so the number must not end that clause.
    """
    previous = _find_previous_word(text, start)
    if not previous or previous["gap"] != " ":
        return False
    written, word = previous["word"], previous["word"].lower()
    if written in (word, word.upper()) or word in FUNCTION_WORDS or _names_value(word):
        return False
    if previous["opening"] is not None and written.istitle():
        is_name = get_word_classes(word) == WordClass.NOUN and bool(_NEXT_WORDS.match(text, end))
    else:
        is_name = get_frequencies(word).is_word or not get_frequencies(word).name
    return is_name and not is_about_access(text, start, end)


def is_about_access(text: str, start: int, end: int) -> bool:
    """Return whether the sentence of `text[start:end]` is about entering or passing on a secret.

    A count, a name or an amount has only its shape, which a secret can have by chance.
    """
    window = max(0, start - MAX_CONTEXT_LENGTH), end + MAX_CONTEXT_LENGTH
    if not _ACCESS.search(text[slice(*window)].lower()):
        return False
    sides = get_sentence_sides(text, start, end, MAX_CONTEXT_LENGTH)
    return _ACCESS.search(" ".join(sides).lower()) is not None


def is_stated_value(text: str, start: int) -> bool:
    """Return whether the number at `start` is given as a value: "the answer is 3", "key 3"."""
    previous = _find_previous_word(text, start)
    if previous and _names_value(previous["word"]):
        return True
    window = text[max(0, start - MAX_CONTEXT_LENGTH) : start]
    offset = 0 if "?" in window else max(len(window.rstrip(" :")) - len("with"), 0)
    return _ASSIGNMENT.search(window, offset) is not None


def _find_previous_word(text: str, start: int) -> re.Match[str] | None:
    window_start = max(0, start - MAX_CONTEXT_LENGTH)
    space = text.rfind(" ", window_start, max(start - 2, 0))
    return _PREVIOUS_WORD.search(text, max(window_start, space - 1), start)


def _is_plural(word: str) -> bool:
    """An unlisted word is a plural if it ends like one and is no name: "txns"."""
    if word in FUNCTION_WORDS:
        return False
    if classes := get_word_classes(word):
        return WordClass.PLURAL in classes
    if not word.endswith("s") or word.endswith(("ss", "us")):
        return False
    frequencies = get_frequencies(word)
    return not (frequencies.name or frequencies.is_in_dictionary)


def _may_be_person(word: str) -> bool:
    return word.istitle() or word in _PARTY_LABELS


def _follows_noun(text: str, start: int) -> bool:
    previous = _find_previous_word(text, start)
    word = previous["word"].lower() if previous and previous["gap"] == " " else ""
    return _names_value(word) or get_word_classes(word) == WordClass.NOUN


def _names_value(word: str) -> bool:
    word = word.lower()
    return word in _VALUE_NOUNS or word in get_label_words("pin", "code", "password")
