"""Masks the passwords and answers that are plain words: beside a label, and wherever repeated.

Such a word has no shape of its own. So one is masked if its position can hold the label's value,
and it is no word of the surrounding prose and no part of a party's name.
"""

import re
from collections import defaultdict
from collections.abc import Iterator

from fedanswer.member.disclosure.dialogues import REPLY_MARK
from fedanswer.member.disclosure.person_names import MIN_NAME_SHARE, match_party_name
from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.disclosure.turns import is_role
from fedanswer.member.labels.phrases import get_heading_kind, get_phrase_kind, read_phrases
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.names.keys import PARTICLES, get_spelling_key
from fedanswer.member.names.word_classes import WordClass, get_word_classes
from fedanswer.member.text.lexicon import FUNCTION_WORDS, MONTHS, NUMBER_WORDS, parse_words

MAX_SCOPE_LENGTH = 100
MAX_SECRET_WORDS = 4
MIN_WORD_LENGTH = 3
MAX_NOUN_SHARE = 3e-5  # Of English text. In lower case, a more frequent noun is prose.
MAX_RARE_NAME_SHARE = 5e-7  # Of English text, for a name that the census lacks.

FORM_ANSWERS = parse_words("false n na no none true unknown y yes")
_REPLIES = FORM_ANSWERS | parse_words(
    "alright correct gosh hmm incorrect never nope oh right well yeah yep"
)
_PRONOUNS = parse_words("he her his i it my our she that their there they this we you your")
_NAMES_IN_PROSE = parse_words("april august june may will")
_GRAMMAR = (FUNCTION_WORDS | _REPLIES) - _NAMES_IN_PROSE
_BUSINESS_WORDS = frozenset(read_phrases("shareable.toml")["words"]["business"])
_NAME_KINDS = ("name", "organization", "given_name", "middle_name", "surname")
_PROSE = FUNCTION_WORDS.union(
    _REPLIES,
    MONTHS,
    NUMBER_WORDS,
    _BUSINESS_WORDS,
    parse_words("monday tuesday wednesday thursday friday saturday sunday"),
    parse_words("dr hello let mr mrs ms okay please sorry thanks"),
)
LABEL_WORDS = frozenset[str]().union(*read_phrases("shareable.toml")["labels"].values())
# These nouns name an aspect of a password: "password expiry".
_ABSTRACT_NOUN = re.compile(r"\w{3,}(?:[st]ion|ment|ity|[ae]nce|ness|ing|ure|out|iry|ery|ault)")
_LETTERS = r"(?:[A-Z]')?[^\W\d_]+(?:-[^\W\d_]{2,})?"
_WORD_START, _WORD_END = r"(?<![\w@./-])(?<!\w')", r"(?![\w@/-]|\.\w)"
WORD = re.compile(rf"{_WORD_START}{_LETTERS}{_WORD_END}")
# One word, or a run of capitalized ones.
_CANDIDATE = re.compile(
    rf"{_WORD_START}(?:(?:[A-Z][a-z]+ ){{1,{MAX_SECRET_WORDS - 1}}}(?=[A-Z][a-z]))?"
    rf"{_LETTERS}{_WORD_END}"
)
_SCOPE_END = re.compile(r"[.!?;](?: |\Z)|\n")
_TURN_END = re.compile(r"\n|[.!?] \w[\w ]{0,24}: ")
_CHANGE = re.compile(r"(?i)\b(?:chang|updat|(?:re)?set|switch|replac)\w*(?: [\w']+){0,6} \Z")
_CHANGE_LINK = re.compile(r"(?i)(?: (?:was|\w+ed|reset|set))*(?: from(?: \w+ to)?| to| with) ")
_SAYING = (
    r"(?:answer(?:ed|s)|chose|entered|gave|guessed|offered|picked|provided|remembered|replied"
    r"|said|says|stated|tried|typed|wrote)"
)
_SAID_WORDS = re.compile(rf"\b(?i:{_SAYING}|used?) ['\"]?((?:[A-Z][a-z]+ ){{0,3}}{_LETTERS})\Z")
_SAYING_LINK = re.compile(rf"(?i).* (?:{_SAYING}|itself) | question with ")
# The clause after the label's reports the reply: "; caller answered Rufus."
_LATER_ANSWER = re.compile(
    r" ?(?:(?:[\w']+ ){0,4}(?:answered|gave|guessed|offered|replied|said|answer was)|[Ii]t was)"
    r" (?=[A-Z])"
)
# The label's clause goes on to a value: "will be", "of", "for phone banking" or "on file,".
_OWN_CLAUSE = re.compile(
    r"(?: (?!(?:and|at|because|but|by|or|so|that|then|to|when|who|with)\b)[a-z']+){1,5}"
    r"(?: ?,|(?<= be)|(?<= of)|(?<=ing)) "
)
_CLAUSE_END = re.compile(r"(?i)[,.;:!?)\n]|\Z| (?:and|but|from|instead|on|until|which)\b")
_DETERMINER = r"(?:an?|the|my|his|her|their)"
_MODIFIERS = r"(?:(?:new|old|online|temp\w*|verbal|\w+'s) ){0,2}"
_NAMING_LINK = re.compile(
    rf"(?i)['\"]? (?:as (?:{_DETERMINER} )?|(?:is|was) (?!an? ){_DETERMINER} ){_MODIFIERS}"
)
_ANSWERING_LINK = re.compile(
    rf"(?i)['\"]? (?:for|to|when (?:[a-z]+ ){{1,3}}?for) (?:{_DETERMINER} )?{_MODIFIERS}"
)
# No verb or preposition separates the label from words between short numbers: "4 Ever Young 22".
_NUMBERED_PHRASE = re.compile(
    r"(?i)(?P<link>(?: [a-z]+){0,3}?)(?: (?:changed|reset|set) to)?(?: ?[:=] ?| - | )"
    rf"(?P<value>\d{{1,6}}(?P<words>(?: [a-z]+){{1,{MAX_SECRET_WORDS}}}) \d{{1,6}})"
    r"(?!\w|[-/:.,]\d| \d)"
)
_PREPOSITIONS = parse_words("after and at before by for from in of on or per to via with")
_NEXT_WORD = re.compile(r" ([^\W\d_]+)")
_PREVIOUS_WORD = re.compile(r"[^\W\d_]+(?: [A-Z]\.?)? \Z")
_FIELD_LABEL = re.compile(r"([^:;.,\n]+): \Z")
_INITIAL = re.compile(r"(?<![\w.,-])(?<![A-Z]\. )(?<!capital )[A-Z]\. \Z")
_NAME_GAP = rf"(?P<comma>,)?(?: (?i:{'|'.join(sorted(PARTICLES))})){{0,2}} "
_LEFT_NEIGHBOR = re.compile(rf"(?<![\w'])(?P<word>[^\W\d_]+){_NAME_GAP}\Z")
_RIGHT_NEIGHBOR = re.compile(rf"{_NAME_GAP}(?P<word>[^\W\d_]+)(?![\w:])")
_LETTER = r"\b[A-Za-z](?: (?:as in|for) [A-Za-z]{3,})?"
_SPELLING = re.compile(rf"(?<![\w'-]){_LETTER}(?:(?:[-. ]|[,.] ){_LETTER}){{2,40}}(?![\w'])")
_SPELLED_LETTER = re.compile(r"\b([A-Za-z])\b(?: (?:as in|for) [A-Za-z]{3,})?")
_PLAIN_WORDS = re.compile(rf"[^\W\d_]+(?:[ '-][^\W\d_]+){{0,{MAX_SECRET_WORDS - 1}}}")


def is_only_grammar(value: str) -> bool:
    """Return whether `value` may be a reply such as "No" or "She didn't", unlike "Whatever"."""
    words = value.lower().replace("'", "").split()
    return (_GRAMMAR if words[1:] else _REPLIES | _PRONOUNS).issuperset(words)


def find_word_secrets(
    text: str, label_start: int, label_end: int, is_question: bool
) -> Iterator[Mask]:
    """Yield the words that can be the value of the label of a password or an answer.

    In a question, the word directly after the label may be its subject: "the codeword O'Brien".
    """
    first, following = max(0, label_start - MAX_SCOPE_LENGTH), _NEXT_WORD.match(text, label_end)
    is_head = not following or following[1].lower() in (*FUNCTION_WORDS, "question")
    for word in _CANDIDATE.finditer(text, first, label_start) if is_head else ():
        link, said = text[word.end() : label_start], _SAID_WORDS.search(text, first, word.end())
        if said and " " in said[1] and link.startswith(" as ") and _NAMING_LINK.fullmatch(link):
            yield Mask(*said.span(1), "secret")  # Even a name: "gave Van Der Berg as".
        elif _NAMING_LINK.fullmatch(link) or (said and _ANSWERING_LINK.fullmatch(link)):
            yield from _create_masks(word, is_stated=True)
    if (phrase := _NUMBERED_PHRASE.match(text, label_end)) and _is_one_value(phrase):
        yield Mask(*phrase.span("value"), "secret")
    is_reply = text.startswith(REPLY_MARK, label_end)
    limit = min(label_end + MAX_SCOPE_LENGTH, len(text))
    end = (_TURN_END if is_reply else _SCOPE_END).search(text, label_end, limit)
    # A heading capitalizes every word: "Password Reset".
    is_heading = text[label_start:label_end].istitle() and starts_sentence(text, label_start)
    for word in _CANDIDATE.finditer(text, label_end, limit + MAX_SCOPE_LENGTH):
        if word.end() > (end.start() if end else limit):
            break
        link, is_last = text[label_end : word.start()], _CLAUSE_END.match(text, word.end())
        if is_reply:
            if is_last and link[-2:] in (", ", ". ", "! ", "? "):
                yield from _create_masks(word, is_stated=False)
            elif is_last and link.endswith((". It's ", ". It is ")):
                yield from _create_searchable_masks(word)
        elif link in (" ", " (") and not is_question:
            yield from _create_masks(word, is_stated=not is_heading, has_case=not is_heading)
        elif _CHANGE_LINK.fullmatch(link) and (change := _CHANGE.search(text, first, word.start())):
            # A password is replaced with a value, but is changed with a person.
            is_stated = not link.endswith(" with ") or "replac" in change[0].lower()
            yield from _create_masks(word, is_stated)
        elif is_last and link == " with ":  # "shared her password with Renaldo"
            yield from _create_searchable_masks(word)
        elif is_last and (
            _SAYING_LINK.fullmatch(link) or (word[0].istitle() and _OWN_CLAUSE.fullmatch(link))
        ):
            yield from _create_masks(word, is_stated=False)
    if end and not is_reply and (verb := _LATER_ANSWER.match(text, end.end())):
        answer = _CANDIDATE.match(text, verb.end())
        if answer and _CLAUSE_END.match(text, answer.end()):
            yield from _create_masks(answer, is_stated=False)


def _is_one_value(phrase: re.Match[str]) -> bool:
    """Return whether a match of `_NUMBERED_PHRASE` is the label's value, and not prose."""
    link, words = phrase["link"].lower().split(), phrase["words"].lower().split()
    if len({word.islower() for word in phrase["words"].split()}) > 1:  # "said Ann Lee"
        return False
    return FUNCTION_WORDS.issuperset(link) and _PREPOSITIONS.isdisjoint(link + words)


def starts_sentence(text: str, start: int) -> bool:
    return not start or text[start - 1] == "\n" or text[start - 2 : start] in (". ", "? ", ": ")


def _create_masks(word: re.Match[str], is_stated: bool, has_case: bool = True) -> Iterator[Mask]:
    """Mask a candidate that is no prose. Only one that `is_stated` may have several words.

    Unless the text `has_case`, and at the start of a sentence, a capital shows nothing.
    """
    text, (start, end) = word.string, word.span()
    if starts_sentence(text, start) and " " in word[0] and not match_party_name(text, start):
        start = text.index(" ", start) + 1  # "Gave Sunflower as"
    if is_possible_secret(text, start, end, is_stated, has_case):
        yield Mask(start, end, "secret")


def _create_searchable_masks(word: re.Match[str]) -> Iterator[Mask]:
    """Mask a candidate that may be a party as well, so that an asker who supplies it finds it."""
    return (mask._replace(is_name=True) for mask in _create_masks(word, is_stated=False))


def is_possible_secret(
    text: str, start: int, end: int, is_stated: bool = False, has_case: bool = True
) -> bool:
    """Return whether `text[start:end]` is neither prose, a label nor a part of a party's name."""
    key = text[start:end].lower()
    if len(key) < MIN_WORD_LENGTH or not _PROSE.isdisjoint(key.split()) or is_role(key):
        return False
    if get_phrase_kind(key) or (not is_stated and (" " in key or key in LABEL_WORDS)):
        return False
    if text.startswith(("'s", ":"), end) or _is_in_name(text, start, end):
        return False
    frequencies = get_frequencies(key.replace("'", ""))
    is_noun = get_word_classes(key) == WordClass.NOUN and not _ABSTRACT_NOUN.fullmatch(key)
    return (has_case and text[start:end].istitle() and not starts_sentence(text, start)) or (
        key not in LABEL_WORDS
        and (
            (frequencies.name > 0 and not frequencies.is_word)
            or (is_noun and frequencies.word <= MAX_NOUN_SHARE)
        )
    )


def _is_in_name(text: str, start: int, end: int) -> bool:
    previous = _PREVIOUS_WORD.search(text, max(0, start - 32), start)
    if match_party_name(text, start) or (previous and match_party_name(text, previous.start())):
        return True
    following = _NEXT_WORD.match(text, end)
    is_continued = following and following[1].istitle() and following[1].lower() not in _PROSE
    return bool(is_continued and text[start:end].istitle())


def find_repeated_words(text: str, secrets: list[Mask]) -> Iterator[Mask]:
    """Yield each occurrence of the words of `secrets`, in any case or spelled, outside a name."""
    phrases = defaultdict[str, set[str]](set)  # By their first word.
    for mask in secrets:
        value = text[mask.start : mask.end]
        if _SPELLING.fullmatch(value):
            value = "".join(_SPELLED_LETTER.findall(value))
        first = WORD.match(value)
        if first and _is_distinctive(first[0].lower()):
            own = phrases[first[0].lower()]
            own.update([value.lower()] if _PLAIN_WORDS.fullmatch(value) else [])
            if first[0].istitle() and not value[first.end() + 1 :][:2].istitle():
                own.add(first[0].lower())  # "Kowalczyk I think", "Tulip with a capital T"
    if not any(phrases.values()):
        return
    for word in WORD.finditer(text):
        for phrase in phrases.get(word[0].lower(), ()):
            start, end = word.start(), word.start() + len(phrase)
            if text[start:end].lower() == phrase and _is_repetition(text, start, end):
                yield Mask(start, end, "secret")
    letters = " ".join(phrase.replace(" ", "") for own in phrases.values() for phrase in own)
    for match in _SPELLING.finditer(text):
        spelled = "".join(_SPELLED_LETTER.findall(match[0])).lower()
        if spelled[:-1] in letters or spelled[1:] in letters:  # "I" or "a" may be beside it.
            yield Mask(*match.span(), "secret")


def _is_distinctive(word: str) -> bool:
    """Return whether `word` is neither prose nor a placeholder such as "xxxx"."""
    return len(word) >= MIN_WORD_LENGTH and word not in _PROSE and len({*word}) > 1


def _is_repetition(text: str, start: int, end: int) -> bool:
    """A mask in a name, or of a frequent word in its ordinary sense, would show what it hides."""
    value = text[start:end]
    if text[end : end + 1].isalnum() or text.startswith(": ", end):
        return False
    if " " in value:
        return not match_party_name(text, start)
    is_prose = value.islower() and get_frequencies(value).word > MAX_NOUN_SHARE
    return not (is_prose or _is_in_name(text, start, end) or has_name_neighbor(text, start, end))


def has_name_neighbor(text: str, start: int, end: int) -> bool:
    """Return whether a label or an adjacent word makes `text[start:end]` a part of a name.

    Unlike `match_party_name`, it accepts any order, case and origin: "NGUYEN, PETER".
    """
    window = max(0, start - MAX_SCOPE_LENGTH), start
    label = _FIELD_LABEL.search(text, *window)
    if label and get_heading_kind(label[1]) in _NAME_KINDS:
        return True
    own = get_frequencies(get_spelling_key(text[start:end]))
    if own.is_word and own.name < MIN_NAME_SHARE:
        return False
    left, right = _LEFT_NEIGHBOR.search(text, *window), _RIGHT_NEIGHBOR.match(text, end)
    if left and left["comma"]:  # Only a surname precedes the comma: not "Per Omar, Rose".
        other = get_frequencies(get_spelling_key(left["word"]))
        left = left if own.given_name and other.surname >= other.given_name else None
    return bool(_INITIAL.search(text, *window)) or any(
        map(_may_be_name, filter(None, (left, right)))
    )


def _may_be_name(neighbor: re.Match[str]) -> bool:
    word, key = neighbor["word"], get_spelling_key(neighbor["word"])
    if len(key) < 2 or is_role(key) or key in LABEL_WORDS or get_phrase_kind(key):
        return False
    frequencies = get_frequencies(key)
    if key in _PROSE:
        is_given_name = word.istitle() and key in _NAMES_IN_PROSE
        return is_given_name or (word.isupper() and key in _BUSINESS_WORDS)
    if word.istitle() and not starts_sentence(neighbor.string, neighbor.start("word")):
        return True
    is_rare = not word.islower() and frequencies.word <= MAX_RARE_NAME_SHARE
    return not frequencies.is_word and (frequencies.name > 0 or is_rare)
