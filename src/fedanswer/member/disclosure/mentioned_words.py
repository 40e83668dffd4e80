"""Masks the words that a sentence about a secret mentions, whatever connects them to its label.

A secret has no role in its clause: no determiner, no noun that it modifies, and no action. A
product or a person usually has one. Since that is no proof, such a word stays searchable, and an
asker who supplies it sees it (`masked_names`).
"""

import re
from collections import defaultdict
from collections.abc import Iterator

from fedanswer.member.disclosure.lexicon import Lexicon, fold_text
from fedanswer.member.disclosure.masked_names import create_name_mask
from fedanswer.member.disclosure.sentences import get_sentence_sides
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.word_secrets import (
    LABEL_WORDS,
    MAX_SCOPE_LENGTH,
    WORD,
    has_name_neighbor,
    is_possible_secret,
    starts_sentence,
)
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.lexicon import FUNCTION_WORDS, parse_words
from fedanswer.member.text.scanning import Scan, encode_label_kinds
from fedanswer.member.text.values import list_values

MAX_RARE_WORD_SHARE = 1e-5  # Of English text.
MAX_WORD_LENGTH = 24

_SECRET_LABELS = encode_label_kinds("password", "security_answer")
# Without a label, these make a sentence one about a secret.
_ACCESS = Lexicon(
    {
        "access": """log|logs|logged|logging|sign|signs|signed|signing in|into|on, login, logon,
        unlock*, get|gets|got|getting into|past|through, opens, authenticat*, verification,
        types|typed|to_type, word, secret"""
    }
)
# These precede a party, a place or a thing.
_ROLE_MARKERS = parse_words(
    """a an another any at between by called dr each every from her his in into its mr mrs ms my
    named near no of our per some the their this through to via your"""
)
_MENTIONING_WORDS = parse_words("plus word")
_COPULA = re.compile(r"(?i) (?:has|is|was)\b")
# A clause's whole subject, unlike the end of "the password on the account is ".
_SUBJECT = re.compile(r"(?im)(?:^|[,;.] |\b(?:and|but) )the (?P<label>\w+) (?:is|was) \Z")
_PREVIOUS_WORD = re.compile(r"([^\W_]+) \Z")
_NAME_START = re.compile(r"[\w,] [A-Z][a-z]+ \Z")
_NEXT_WORD = re.compile(r" ([^\W\d_]+)")
_ENTERED_DATE = re.compile(
    r"\b(?:with|(?:enter|typ|us)(?:e?[ds]|ing)) (\d\d?([/-])\d\d?\2\d{2,4})\b"
)
_NEXT_SENTENCE = re.compile(r"[.!?]? ")


def find_mentioned_words(scan: Scan, masks: list[Mask]) -> Iterator[Mask]:
    """Yield a mask of each such word, its repetitions and each entered date, outside `masks`."""
    text = scan.text
    cues = _ACCESS.find_phrases(fold_text(text))
    if scan.label_kinds & _SECRET_LABELS:
        # "PSW" also abbreviates "personal support worker".
        cues += [
            each for each in scan.list_labels(_SECRET_LABELS) if text[slice(*each[1:])] != "PSW"
        ]
    keys, dates = set[str](), set[Mask]()
    for kind, cue_start, cue_end in cues:
        has_label = kind != "access"
        scope = _find_scope(text, cue_start, cue_end, has_label, masks)
        words = [word for word in WORD.finditer(text, *scope) if _is_unusual(word, has_label)]
        keys.update(word[0].lower() for word in words if not _has_role(word))
        dates.update(Mask(*each.span(1), "secret") for each in _ENTERED_DATE.finditer(text, *scope))
    if keys or dates:
        spans = [mask[:2] for mask in masks]
        spans += [(each.start, each.end) for each in list_values(scan) if each.kind == "address"]
        covered = {index for span in spans for index in range(*span)}
        for mask in (*dates, *_find_occurrences(text, keys)):
            if covered.isdisjoint(range(mask.start, mask.end)):
                yield mask


def _find_occurrences(text: str, keys: set[str]) -> Iterator[Mask]:
    """Yield a mask of each word of `keys`, unless it has a role anywhere in `text`."""
    occurrences = defaultdict[str, list[re.Match[str]]](list)
    for word in WORD.finditer(text):
        if word[0].lower() in keys:
            occurrences[word[0].lower()].append(word)
    for words in occurrences.values():
        if not any(map(_has_role, words)):
            yield from (create_name_mask(text, "secret", *word.span()) for word in words)


def _find_scope(
    text: str, start: int, end: int, has_label: bool, masks: list[Mask]
) -> tuple[int, int]:
    """Return the sentence of `text[start:end]`, and the next if its label has no value yet."""
    before, after = get_sentence_sides(text, start, end, MAX_SCOPE_LENGTH)
    start, end = start - len(before), end + len(after)
    gap = has_label and _NEXT_SENTENCE.match(text, end)
    if gap and not any(mask.rule == "secret" and start <= mask.start < end for mask in masks):
        end = gap.end() + len(get_sentence_sides(text, gap.end(), gap.end(), MAX_SCOPE_LENGTH)[1])
    return start, end


def _is_unusual(word: re.Match[str], has_label: bool) -> bool:
    """Return whether `word` is a rare noun, or is capitalized and rare or beside a label."""
    key = word[0].lower()
    if key in FUNCTION_WORDS or not key.isascii():  # A name's bytes must fit in its mask.
        return False
    if not is_possible_secret(word.string, *word.span()):
        return False
    if starts_sentence(word.string, word.start()) and not _COPULA.match(word.string, word.end()):
        return False
    is_rare = get_frequencies(key).word <= MAX_RARE_WORD_SHARE
    if word[0].istitle():
        return is_rare or has_label
    return is_rare and get_word_classes(key) == WordClass.NOUN


def _has_role(word: re.Match[str]) -> bool:
    """Return whether a neighbor makes `word` a party, a label or a part of a longer phrase."""
    text = word.string
    window = max(0, word.start() - MAX_WORD_LENGTH), word.start()
    if text.endswith((": ", "'s "), *window) or text.startswith((" :", " &", "'"), word.end()):
        return True
    if has_name_neighbor(text, *word.span()):
        return True
    subject = _SUBJECT.search(text, max(0, word.start() - MAX_SCOPE_LENGTH), word.start())
    if subject and subject["label"].lower() in LABEL_WORDS:
        return True
    previous, following = _PREVIOUS_WORD.search(text, *window), _NEXT_WORD.match(text, word.end())
    if previous and (_is_modifier(previous[1]) or _NAME_START.search(text, *window)):
        return True
    is_apposition = text.endswith(", ", *window) and text.startswith(",", word.end())
    if is_apposition and (head := _PREVIOUS_WORD.search(text[slice(*window)].replace(",", ""))):
        return _is_modifier(head[1])
    if not following or following[1].lower() in FUNCTION_WORDS:
        return False
    return following[1].istitle() or bool(get_word_classes(following[1].lower()))


def _is_modifier(word: str) -> bool:
    """Return whether `word` starts or continues a noun's phrase, or introduces a party."""
    key = word.lower()
    if key in FUNCTION_WORDS or key in _ROLE_MARKERS:
        return key in _ROLE_MARKERS
    is_verb = WordClass.VERB in get_word_classes(key)
    return not (is_verb or key.endswith("ly") or key in _MENTIONING_WORDS)
