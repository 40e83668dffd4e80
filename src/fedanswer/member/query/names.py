"""Proposes names and code words.

A candidate is a run of capitalized words or, where case says nothing, of words that public
frequencies mark as names. Its confidence comes from its words, and then from its neighbors.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

from fedanswer.member.names.keys import PARTICLES
from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import Word, is_collocation
from fedanswer.member.query.spans import Confidence, Span, SpanKind
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import BUSINESS_WORDS, LEGAL_FORMS, TRADE_WORDS

MAX_NAME_WORDS = 12
MAX_UNCASED_COMPANY_WORDS = 5
MAX_UNSPACED_NAME_LENGTH = 4
# Below this, an English word is not read as a name without capitals, though some people bear it.
MIN_AMBIGUOUS_PROBABILITY = 0.01

_PROPER_CLASSES = ("name", "rare")
_COMPANY_WORDS = BUSINESS_WORDS | LEGAL_FORMS
_MODAL_NAMES = ("will", "may")
_SUFFIXES = LEGAL_FORMS | {"jr", "sr", "ii", "iii"}
_WORD_GAP = re.compile(r"""["'\u00bb]? ["'\u00ab]?""")
_STATE_CODE = re.compile(r", [A-Z]{2}\b(?! ?[A-Z#])")
_POSSESSIVE = re.compile(r"'[sS]$")
# Money moves to or from a party, and a party employs or owns.
_PARTY_RELATION = re.compile(
    r"(?:\b(?:wire|transfer|payment|pmt|ach|check|fund|money|sen[dt]|going|went|out)\w{0,3}"
    r" (?:to|from)|(?:hired|employed|owned|recruited|signed) by|(?:works?|working) for"
    r"|(?:self|business) as|(?:goes|going|went) by) \W?$",
    re.IGNORECASE,
)


def find_names(question: Question) -> Iterator[Span]:
    """Yield the candidates among the tokens that no value covers."""
    for sentence in question.sentences:
        is_cased = _is_cased(sentence)
        flags = _mark_name_words(sentence, is_cased)
        if any(flags):
            for first, last in _join_runs(sentence, _list_runs(sentence, flags)):
                if span := _create_span(question, sentence, first, last, is_cased):
                    yield span


def _is_cased(sentence: list[Token]) -> bool:
    """Return whether capitals mark names, as they do not in a heading or in upper-case prose."""
    has_prose = False
    for token in sentence[1:]:
        word = token.word
        if not word.is_capitalized and len(word.key) > 3 and word.word_class != "number":
            return True
        if word.is_capitalized and len(word.key) > 1 and word.frequencies.name < 1e-5:
            has_prose |= word.word_class == "grammar" or word.key in vocabulary.REQUEST_WORDS
    return not has_prose or (sentence[-1].word.key in LEGAL_FORMS and not sentence[0].is_request)


def _is_adjacent(previous: Token, token: Token) -> bool:
    """Return whether the gap before `token` can be inside a name."""
    gap = token.gap
    if gap in (". ", "."):
        return len(previous.text) <= (2 if gap == ". " else 1) or token.word.key in LEGAL_FORMS
    if gap in (", ", "., "):
        return token.word.key in _SUFFIXES and token.text != "CO"
    return gap == " " or bool(_WORD_GAP.fullmatch(gap))


def _may_be_name(word: Word) -> bool:
    return word.name_probability >= MIN_AMBIGUOUS_PROBABILITY or word.key in _MODAL_NAMES


def _mark_name_words(sentence: list[Token], is_cased: bool) -> list[bool]:
    flags = [False] * len(sentence)
    for index, token in enumerate(sentence):
        word = token.word
        if token.is_consumed:
            continue
        if is_cased and word.is_capitalized:
            flags[index] = _is_capitalized_name_word(sentence, index)
        elif word.word_class in _PROPER_CLASSES or word.is_caseless:
            flags[index] = not word.is_english or word.is_caseless
        if index and _is_adjacent(sentence[index - 1], token):
            if word.key in _COMPANY_WORDS:
                _mark_company(sentence, flags, index, is_cased)
            elif (word.frequencies.surname or flags[index] or flags[index - 1]) and _is_name_pair(
                sentence[index - 1], token
            ):
                flags[index - 1] = flags[index] = True
    return flags


def _is_capitalized_name_word(sentence: list[Token], index: int) -> bool:
    token, word = sentence[index], sentence[index].word
    following = sentence[index + 1] if index + 1 < len(sentence) else None
    if word.word_class not in ("grammar", "request"):
        return word.word_class != "number"
    if word.key in vocabulary.NAMING_WORDS or word.key in vocabulary.LABELS:
        return False
    if len(word.key) == 1:  # An initial, or else "A" or "I".
        is_inside = index > 1 and sentence[index - 1].word.word_class == "name"
        return bool(
            following and following.word.is_capitalized and (is_inside or "." in following.gap)
        )
    if index and _is_adjacent(sentence[index - 1], token):
        return not token.text.isupper() or _may_be_name(word) or word.key in _COMPANY_WORDS
    return word.name_probability >= MIN_AMBIGUOUS_PROBABILITY and bool(
        following and "," in following.gap
    )


def _is_name_pair(first: Token, second: Token) -> bool:
    """Return whether two adjacent words in the same case are a name, on frequencies alone."""
    left, right = first.word, second.word
    if first.is_consumed or (left.is_capitalized != right.is_capitalized and first.gap != "\n"):
        return False
    if len(left.key) == 1:
        return right.word_class in _PROPER_CLASSES and (
            left.word_class != "grammar" or "." in second.gap
        )
    if left.key in _MODAL_NAMES and (right.is_given_name or right.word_class == "rare"):
        return False
    if not (left.is_given_name and _may_be_name(left)):
        return left.word_class in _PROPER_CLASSES and right.word_class == "name"
    if left.is_english or left.word_class != "name":
        is_surname = right.word_class in _PROPER_CLASSES or _may_be_name(right)
    else:
        is_surname = (
            right.word_class not in ("common", "request") or right.frequencies.surname > 2e-5
        )
    is_phrase = right.word_class != "name" and is_collocation(left, right)
    return is_surname and not is_phrase and right.word_class not in ("grammar", "number")


def _mark_company(sentence: list[Token], flags: list[bool], last: int, is_cased: bool) -> None:
    """Mark the words before the legal form or business word at `last` that capitals do not."""
    head = sentence[last].word
    is_legal_form = head.key in LEGAL_FORMS and (head.is_capitalized or not head.is_english)
    first = last
    while first and last - first < MAX_UNCASED_COMPANY_WORDS:
        token = sentence[first - 1]
        word = token.word
        if not _is_adjacent(token, sentence[first]):
            break
        if word.word_class == "number":  # "88 Trading LLC", "1935520 Ontario Inc"
            is_labelled = first > 1 and sentence[first - 2].word.key in vocabulary.LABELS
            is_part = (
                is_legal_form and token.text.isalnum() and len(word.key) < 8 and not is_labelled
            )
            is_part &= token.gap[-1:].isspace()
        elif token.is_consumed:
            break
        elif is_cased and (head.is_capitalized or sentence[first].word.is_capitalized):
            is_part = flags[first - 1]
        else:
            is_part = word.word_class not in ("grammar", "request") or word.key == "&"
            is_part &= not (word.is_verb and word.key.endswith("ed") and first < last - 2)
        if not is_part:
            break
        first -= 1
    has_name = any(token.word.word_class in _PROPER_CLASSES for token in sentence[first:last])
    if first < last and (is_legal_form or has_name):
        while not (is_legal_form or flags[first] or sentence[first].word.word_class == "name"):
            first += 1
        if is_legal_form or sentence[first].word.is_capitalized == head.is_capitalized:
            flags[first : last + 1] = [True] * (last + 1 - first)


def _list_runs(sentence: list[Token], flags: list[bool]) -> list[tuple[int, int]]:
    """Return the index ranges of adjacent marked words. A legal form or possessive ends one."""
    runs: list[tuple[int, int]] = []
    for index, token in enumerate(sentence):
        if not flags[index]:
            continue
        first = index
        if runs and runs[-1][1] == index and index - runs[-1][0] < MAX_NAME_WORDS:
            previous = sentence[index - 1]
            is_closed = previous.word.key in LEGAL_FORMS and index - runs[-1][0] > 1
            if _is_adjacent(previous, token) and (not is_closed or token.word.key in LEGAL_FORMS):
                first = runs.pop()[0]
        runs.append((first, index + 1))
    return [(_skip_title(sentence, first, last), last) for first, last in runs]


def _skip_title(sentence: list[Token], first: int, last: int) -> int:
    """Return where a name starts after a job title or a sentence's capitalized first word."""
    words = [token.word for token in sentence[first:last]]
    if words[-1].key not in _COMPANY_WORDS:
        for index, word in enumerate(words[:-1]):
            if word.word_class != "common" or _may_be_name(word):
                is_person = word.is_given_name or words[index + 1].word_class in _PROPER_CLASSES
                return first + index if is_person else first
    is_opener = first == 0 and words[0].is_english and words[0].key.endswith(("ed", "ly", "ing"))
    is_title = words[0].key in vocabulary.STAFF_WORDS or words[0].key in vocabulary.PARTY_WORDS
    return first + (len(words) > 1 and (is_title or is_opener) and not words[1].is_english)


def _join_runs(sentence: list[Token], runs: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Join the runs that a particle, a conjunction or an inverted name's comma divides."""
    joined = runs[:1]
    for index, (first, last) in enumerate(runs[1:], 1):
        start, end = joined[-1]
        is_listed = index + 1 < len(runs) and runs[index + 1][0] - last < 2
        is_listed = is_listed and runs[index + 1][1] - runs[index + 1][0] == 1
        is_listed = (is_listed and ";" not in sentence[last].gap) or (
            len(joined) > 1 and joined[-2] == (start - 1, start) and sentence[start].gap == ", "
        )
        left, link, right = sentence[start:end], sentence[end:first], sentence[first:last]
        if last - start <= MAX_NAME_WORDS and (
            _is_linked(left, link, right) if link else _is_inverted(left, right, is_listed)
        ):
            joined[-1] = (start, last)
        else:
            joined.append((first, last))
    return joined


def _is_linked(left: list[Token], link: list[Token], right: list[Token]) -> bool:
    keys = [token.word.key for token in link]
    if keys in (["last", "name"], ["first", "name"], ["surname"]):
        return True
    if any(token.gap != " " for token in [*link, right[0]]) or left[-1].word.key in LEGAL_FORMS:
        return False
    is_open = left[-1].word.word_class not in _PROPER_CLASSES and not left[0].word.is_given_name
    if keys in (["&"], ["and"]):
        is_company = right[-1].word.key in _COMPANY_WORDS
        is_fragment = all(token.word.key in _COMPANY_WORDS for token in right)
        return is_fragment or (len(left) == 1 and (is_company or keys == ["&"]))
    return PARTICLES.issuperset(keys) or (keys in (["of"], ["of", "the"]) and is_open)


def _is_inverted(left: list[Token], right: list[Token], is_listed: bool) -> bool:
    """Return whether "`left`, `right`" is a surname and a given name, and not two list items."""
    surname, given = left[0].word, right[0].word
    if right[0].gap not in (", ", ",") or right[-1].word.key in _COMPANY_WORDS:
        return False
    if left[-1].word.key in _COMPANY_WORDS or (len(right[0].text) == 2 and right[0].text.isupper()):
        return False
    if len(left) > 1 and surname.is_given_name and surname.key not in PARTICLES:
        return False
    if not any(t.word.word_class in _PROPER_CLASSES or _may_be_name(t.word) for t in left):
        return left[0].text.isupper() and len(right) == 1 and given.word_class in _PROPER_CLASSES
    if all(token.word.is_given_name or len(token.text) == 1 for token in right):
        return True
    is_unlisted = given.word_class in ("rare", "foreign")
    return (
        is_unlisted
        and len(right) == 1
        and not is_listed
        and (len(left) == 1 or left[0].text.isupper())
    )


def _create_span(
    question: Question, sentence: list[Token], first: int, last: int, is_cased: bool
) -> Span | None:
    tokens = sentence[first:last]
    words = [token.word for token in tokens]
    start, end = tokens[0].start, tokens[-1].end
    is_capitalized = is_cased and any(word.is_capitalized for word in words)
    before = [token.word.key for token in sentence[max(0, first - 2) : first]]
    cue = next((key for key in reversed(before) if key not in ("is", "was", "are")), "")
    is_ordinary = len(words) == 1 and words[0].word_class in ("common", "grammar", "request")
    if cue in vocabulary.NAMING_WORDS:
        confidence = Confidence.CERTAIN
    elif is_ordinary and not (_may_be_name(words[0]) or words[0].is_caseless):
        return None
    else:
        confidence = _grade_words(tokens, is_capitalized, question.is_narrative)
        if confidence < Confidence.CERTAIN:
            confidence = _weigh_context(question, sentence, first, last, confidence, cue)
    kind: SpanKind = "organization" if len(words) > 1 and words[-1].key in LEGAL_FORMS else "name"
    if len(words) == 1 and words[0].word_class == "rare" and tokens[0].text.isascii():
        is_surname = tokens[0].text.istitle() or cue in vocabulary.NAMING_WORDS
        kind = "name" if is_surname and not words[0].is_unpronounceable else "identifier"
    end += question.text.count('"', start, end) % 2 and question.text.startswith('"', end)
    value = _POSSESSIVE.sub("", question.text[start:end])
    value = re.sub(
        r"(?i),? (?:(first) |last |sur)name:?", lambda match: "," if match[1] else "", value
    )
    return Span(start, end, kind, (value,), confidence)


def _grade_words(tokens: list[Token], is_capitalized: bool, is_narrative: bool) -> Confidence:
    """Return the confidence that the words alone give."""
    words = [token.word for token in tokens]
    if words[0].is_caseless:
        is_short = len(words) > 1 or len(tokens[0].text) <= MAX_UNSPACED_NAME_LENGTH
        return Confidence.TENTATIVE if is_short and len(words) < 6 else Confidence.DESCRIPTIVE
    if len(words) == 1:
        return _grade_word(tokens[0], is_capitalized, is_narrative)
    keys, classes = {word.key for word in words}, {word.word_class for word in words}
    if words[-1].key in LEGAL_FORMS:
        return Confidence.CERTAIN
    if not keys.isdisjoint(vocabulary.PATTERN_NOUNS) or words[-1].key in TRADE_WORDS:
        return Confidence.DESCRIPTIVE
    is_known = all(is_collocation(*pair) for pair in pairwise(words))
    if words[-1].key in BUSINESS_WORDS:
        return Confidence.TENTATIVE if is_known and len(words) == 2 else Confidence.CERTAIN
    if not keys.isdisjoint(vocabulary.PUBLIC_WORDS):
        is_public = is_known or is_narrative or classes.isdisjoint(_PROPER_CLASSES)
        return Confidence.DESCRIPTIVE if is_public else Confidence.TENTATIVE
    has_given_name = any(
        (word.is_given_name and _may_be_name(word)) or len(word.key) == 1 for word in words
    )
    has_proper_word = any(w.word_class in _PROPER_CLASSES and not w.is_english for w in words)
    if not is_capitalized:
        return Confidence.CERTAIN if has_given_name and has_proper_word else Confidence.TENTATIVE
    is_personal = all(word.word_class != "famous" and _may_be_name(word) for word in words)
    if has_given_name and (is_personal or (has_proper_word and not is_known)):
        return Confidence.CERTAIN
    if is_known or not (has_proper_word or keys.isdisjoint(TRADE_WORDS)):
        return Confidence.DESCRIPTIVE
    if not classes.isdisjoint(_PROPER_CLASSES) or "common" not in classes:
        return Confidence.LIKELY
    if words[-1].key.endswith("ing"):  # An activity: "Check Washing".
        return Confidence.DESCRIPTIVE
    return Confidence.LIKELY if is_narrative else Confidence.TENTATIVE


def _grade_word(token: Token, is_capitalized: bool, is_narrative: bool) -> Confidence:
    word = token.word
    if word.word_class in ("famous", "foreign") or len(word.key) < 3:
        return Confidence.TENTATIVE if _may_be_name(word) else Confidence.DESCRIPTIVE
    if token.text.isupper() and len(word.key) <= 5 and word.word_class == "rare":  # An acronym.
        return Confidence.DESCRIPTIVE
    if word.is_unpronounceable:
        return Confidence.CERTAIN
    is_marked = is_capitalized and token.gap != "\n"
    if is_narrative or word.is_given_name or (word.is_english and not is_marked):
        return Confidence.TENTATIVE
    return Confidence.LIKELY if word.word_class in _PROPER_CLASSES else Confidence.TENTATIVE


def _weigh_context(
    question: Question,
    sentence: list[Token],
    first: int,
    last: int,
    confidence: Confidence,
    cue: str,
) -> Confidence:
    """Adjust `confidence` by the words around `sentence[first:last]`. `cue` precedes it."""
    start, end, head = sentence[first].start, sentence[last - 1].end, sentence[last - 1]
    modified = []  # The nouns that the span modifies: "Norton renewal scam".
    for token in [] if _POSSESSIVE.search(head.text) else sentence[last : last + 3]:
        if token.gap != " " or token.word.word_class != "common" or token.word.key.endswith("ed"):
            break
        modified.append(token.word)
    is_location = cue in ("in", "near") or _STATE_CODE.match(question.text, end)
    if is_location or cue in ("fake", "bogus") or any(w.key in TRADE_WORDS for w in modified):
        return min(confidence, Confidence.TENTATIVE)
    is_party = cue in vocabulary.PARTY_WORDS or cue in vocabulary.CUSTOMER_WORDS
    if is_party or _PARTY_RELATION.search(question.text, max(0, start - 24), start):
        is_marked = head.word.is_capitalized or head.word.word_class != "rare"
        if confidence >= Confidence.TENTATIVE and (
            is_marked or (last - first > 1 and not question.is_narrative)
        ):
            return Confidence.CERTAIN
    if confidence == Confidence.LIKELY and last - first > 1:
        if any(token.word.word_class in _PROPER_CLASSES for token in sentence[first:last]):
            return Confidence.CERTAIN
        if (modified and not question.is_narrative) or (modified and cue in ("a", "an")):
            return Confidence.TENTATIVE
    return confidence
