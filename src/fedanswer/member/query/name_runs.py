"""Delimits the candidates for names.

A candidate is a run of capitalized words or, where case says nothing, of words that public
frequencies mark as names.
"""

import re
from itertools import compress, count, pairwise

from fedanswer.member.names.keys import PARTICLES
from fedanswer.member.query import vocabulary
from fedanswer.member.query.lexicon import MODAL_NAMES, Word, is_collocation
from fedanswer.member.query.tokens import Token
from fedanswer.member.query.vocabulary import BUSINESS_WORDS, LEGAL_FORMS
from fedanswer.member.text.lexicon import MONTHS

MAX_NAME_WORDS = 12
MAX_UNCASED_COMPANY_WORDS = 5


_MIN_SURNAME_SHARE = 2e-5
_PROPER_CLASSES = ("name", "rare")
_COMPANY_WORDS = BUSINESS_WORDS | LEGAL_FORMS
_LEADING_PARTICLES = ("van", "von", "der", "bin", "al")
_LINK_CLASSES = ("famous", "foreign")  # Of another language's conjunction: "et", "und".


_SUFFIXES = LEGAL_FORMS | {"jr", "sr", "ii", "iii"}
_WORD_GAP = re.compile(r"""["'\u00bb]? ["'\u00ab]?""")


def list_candidates(sentence: list[Token], is_jargon: bool) -> list[list[Token]]:
    """Return the runs of `sentence` that can be names, among the tokens that no value covers.

    If `is_jargon`, being unfamiliar is no evidence for a lower-case word.
    """
    flags = _mark_name_words(sentence, is_jargon)
    if not any(flags):
        return []
    # A second pass joins to a run that the first completed: "ICBC" and "(Asia) Limited".
    runs = _join_runs(sentence, _join_runs(sentence, _list_runs(sentence, flags)))
    return [
        sentence[first:last]
        for first, last in (_add_particles(sentence, *run) for run in runs)
        if last - first > 1
        or sentence[first].word.word_class in _PROPER_CLASSES
        or sentence[first].word.may_be_name
        or sentence[first].word.is_caseless
        or (first and sentence[first - 1].word.key in (*vocabulary.NAMING_WORDS, "called"))
    ]


def _is_cased(sentence: list[Token]) -> bool:
    """Return whether capitals mark names, as they do not in a heading or in upper-case prose."""
    has_prose = False
    for token in sentence[1:]:
        word = token.word
        if not word.is_capitalized and len(word.key) > 3 and word.word_class != "number":
            return True
        if word.is_capitalized and len(word.key) > 1 and not word.may_be_name:
            has_prose |= word.word_class == "grammar" or word.key in vocabulary.REQUEST_WORDS
    is_company = sentence[-1:] and sentence[-1].word.key in LEGAL_FORMS and len(sentence) < 7
    return not has_prose or bool(is_company and not sentence[0].is_request)


def _is_adjacent(previous: Token, token: Token) -> bool:
    """Return whether the gap before `token` can be inside a name."""
    gap = token.gap
    if gap in (". ", "."):
        return len(previous.text) <= (2 if gap == ". " else 1) or token.word.key in LEGAL_FORMS
    if previous.text.endswith("'s"):
        return gap == " " and token.text.istitle()
    if gap in (", ", "., "):
        return token.word.key in _SUFFIXES and token.text != "CO"
    if previous.word.is_unpronounceable and token.word.is_unpronounceable:
        return False
    return gap == " " or bool(_WORD_GAP.fullmatch(gap))


def _is_borne(word: Word) -> bool:
    """Return whether some people bear `word`, and it is not English."""
    return word.frequencies.name > 0 and word.word_class in ("name", "famous")


def _is_person(tokens: list[Token]) -> bool:
    return (
        len(tokens) > 1 and tokens[0].word.is_given_name and tokens[-1].word.word_class != "common"
    )


def _mark_name_words(sentence: list[Token], is_jargon: bool) -> list[bool]:
    flags, is_cased = [False] * len(sentence), _is_cased(sentence)
    for index, token in enumerate(sentence):
        word = token.word
        if not word.is_notable or token.is_consumed:
            continue
        if is_cased and word.is_capitalized:
            flags[index] = _is_capitalized_name_word(sentence, index)
        elif word.word_class in _PROPER_CLASSES or word.is_caseless:
            is_prose = (is_jargon and word.word_class == "rare" and not word.is_capitalized) or (
                is_cased and _is_beside_capital(sentence, index)
            )
            flags[index] = (
                not is_prose or word.is_unpronounceable or _is_introduced(sentence, index)
            )
        if word.key in _COMPANY_WORDS:
            _mark_company(sentence, flags, index, is_cased)
        elif index and _is_name_pair(sentence[index - 1], token):
            flags[index - 1] = flags[index] = True
    return flags


def _is_introduced(sentence: list[Token], index: int) -> bool:
    """Return whether only other proper words separate `index` from "our customer" or "named"."""
    before = sentence[max(0, index - 4) : index]
    while before and before[-1].word.word_class in _PROPER_CLASSES:
        before.pop()
    return is_introduction([token.word.key for token in reversed(before)])


def is_introduction(keys: list[str]) -> bool:
    """Return whether the `keys` before a word, nearest first, announce a name."""
    is_role = not vocabulary.TITLES.isdisjoint(keys[:1]) and keys[1:2] == ["our"]
    return (
        is_role or keys[:2] == ["victim", "the"] or not vocabulary.NAMING_WORDS.isdisjoint(keys[:1])
    )


def _is_beside_capital(sentence: list[Token], index: int) -> bool:
    """Return whether a neighbor's capital shows that the lower-case word at `index` is no name."""
    return any(
        token.word.is_capitalized and token.word.is_content and not token.is_consumed
        for first, second in pairwise(sentence[max(0, index - 1) : index + 2])
        if second.gap == " "
        for token in (first, second)
        if token.gap != "\n" or token.text.isupper()
    )


def _is_capitalized_name_word(sentence: list[Token], index: int) -> bool:
    """A grammar or request word needs more evidence than a sentence's first capital."""
    token, word = sentence[index], sentence[index].word
    if any(following.word.key == "name" for following in sentence[index + 1 : index + 2]):
        return word.word_class in _PROPER_CLASSES  # Else a field's label: "First name".
    if word.word_class not in ("grammar", "request") or "." in token.text:
        return word.word_class != "number" and word.key not in vocabulary.LABELS
    if word.key in vocabulary.NAMING_WORDS or word.key in vocabulary.LABELS or "xx" in word.key:
        return False
    run = [token]
    for following in sentence[index + 1 : index + MAX_NAME_WORDS]:
        if not (following.word.is_capitalized and _is_adjacent(run[-1], following)):
            break
        run.append(following)
    is_inside = index > 0 and _is_adjacent(sentence[index - 1], token)
    if len(word.key) == 1:  # An initial, or else "A" or "I".
        is_middle = is_inside and sentence[index - 1].word.word_class == "name"
        return len(run) > 1 and (is_middle or "." in run[1].gap)
    is_company = run[-1].word.key in _COMPANY_WORDS
    if is_inside:
        is_emphasis = token.text.isupper() or (word.word_class == "grammar" and len(run) == 1)
        return is_company or not is_emphasis or word.frequencies.surname > _MIN_SURNAME_SHARE / 4
    if is_company:
        return word.key in vocabulary.FRAME_ADJECTIVES
    is_inverted = any(following.gap == ", " for following in sentence[index + 1 : index + 2])
    return word.may_be_name and (is_inverted or (token.gap == ", " and len(run) == 1))


def _is_name_pair(first: Token, second: Token) -> bool:
    """Return whether two adjacent words in the same case are a name, on frequencies alone."""
    left, right = first.word, second.word
    if not (left.is_notable or len(left.key) == 1):
        return False
    if left.is_capitalized != right.is_capitalized and not (
        first.gap == "\n" and first.text.istitle()
    ):
        return False
    if first.is_consumed or right.word_class in ("grammar", "number"):
        return False
    if not _is_adjacent(first, second):
        return False
    if len(left.key) == 1:
        is_initial = left.word_class != "grammar" or "." in second.gap
        return is_initial and right.word_class in _PROPER_CLASSES
    if left.key in MODAL_NAMES and (right.is_given_name or right.word_class == "rare"):
        return False
    if right.word_class == "name" and (left.word_class in _PROPER_CLASSES or left.is_given_name):
        return True
    if left.is_given_name:
        is_infrequent = right.is_capitalized and right.frequencies.word < 1e-6
        is_surname = right.word_class == "rare" or right.may_be_name or is_infrequent
        is_surname |= left.word_class == "name" and right.frequencies.surname > _MIN_SURNAME_SHARE
    else:
        is_surname = False
    return (is_surname or (_is_borne(left) and _is_borne(right))) and not is_collocation(
        left, right
    )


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
            owner = sentence[first - 2].word.key if first > 1 else ""
            is_labelled = owner in vocabulary.LABELS or owner in (*MONTHS, "in") or owner.isdigit()
            is_part = (
                is_legal_form and token.text.isalnum() and len(word.key) < 8 and not is_labelled
            )
            is_part &= token.gap[-1:].isspace()
        elif token.is_consumed:
            is_part = is_legal_form and token.text.isupper() and token.gap == " "
        elif is_cased and (head.is_capitalized or sentence[first].word.is_capitalized):
            is_part = flags[first - 1]
        else:
            is_part = word.word_class not in ("grammar", "request") or word.key == "&"
            is_part |= word.key in vocabulary.FRAME_ADJECTIVES
            is_part |= word.key == "and" and len(sentence[first].text) == 1
            is_part &= not (word.is_verb and word.key.endswith("ed") and first < last - 2)
        if not is_part:
            break
        first -= 1
    if not (is_cased and head.is_capitalized):
        # A word that is not English opens the name. Else nothing but the request may precede it.
        proper = [i for i in range(first, last) if flags[i] or _is_borne(sentence[i].word)]
        if proper and (
            not is_legal_form or any(t.word.is_verb for t in sentence[first : proper[0]])
        ):
            # So does an infrequent noun before it: "cobalt finch logistics".
            word = sentence[proper[0] - 1].word
            first = max(
                first,
                proper[0]
                - (word.frequencies.word < 1e-5 and not (word.is_verb or word.is_financial)),
            )
        elif not is_legal_form and not _is_brand_like(sentence, first, last):
            return
    if first < last and (
        is_legal_form or sentence[first].word.is_capitalized == head.is_capitalized
    ):
        flags[first : last + 1] = [True] * (last + 1 - first)


def _is_brand_like(sentence: list[Token], first: int, last: int) -> bool:
    """Return whether English words before a business word describe nothing: "blue harbor"."""
    words = [token.word for token in sentence[first:last]]
    has_article = first and sentence[first - 1].word.key in vocabulary.DETERMINERS
    # The words that companies choose are also the words that became surnames.
    others = [word for word in words if not word.frequencies.surname]
    is_descriptive = any(w.is_financial or w.frequencies.word > 3e-5 for w in others)
    return len(words) > max(1, len(others)) and not (has_article or is_descriptive)


def _list_runs(sentence: list[Token], flags: list[bool]) -> list[tuple[int, int]]:
    """Return the index ranges of adjacent marked words."""
    runs: list[tuple[int, int]] = []
    for index in compress(count(), flags):
        is_continued = runs and runs[-1][1] == index and index - runs[-1][0] < MAX_NAME_WORDS
        is_continued = is_continued and _is_adjacent(sentence[index - 1], sentence[index])
        runs.append((runs.pop()[0] if is_continued else index, index + 1))
    return [
        _adjust_bounds(sentence, *piece) for run in runs for piece in _split_run(sentence, *run)
    ]


def _split_run(sentence: list[Token], first: int, last: int) -> list[tuple[int, int]]:
    """Separate a person from the capitalized job title before or after the name."""
    for index in range(first + 2, last):
        left, right = sentence[first:index], sentence[index:last]
        is_before = (
            left[-1].word.is_english and not left[-1].word.may_be_name and len(left[-1].text) > 3
        )
        if (is_before and _is_person(right) and right[-1].word.key not in _COMPANY_WORDS) or (
            right[0].word.key in vocabulary.TITLES and _is_person(left)
        ):
            return [(first, index), *_split_run(sentence, index, last)]
    return [(first, last)]


def _adjust_bounds(sentence: list[Token], first: int, last: int) -> tuple[int, int]:
    """Drop a title, an acronym or a sentence's first word around a name."""
    is_company = sentence[last - 1].word.key in _COMPANY_WORDS
    for index in range(last - 2, first - 1, -1):
        token, rest = sentence[index], sentence[index + 1 : last]
        key = token.word.key
        is_title = key in vocabulary.TITLES and (index == first or not is_company)
        is_opener = index == 0 and token.word.is_english and not token.word.may_be_name
        if _is_person(rest) and not is_company:
            is_title |= is_opener or (is_acronym(token) and not rest[0].text.isupper())
        else:
            is_title |= is_opener and key.endswith(("ed", "ly", "ing"))
            is_title &= not rest[0].word.is_english
        is_title |= (
            is_opener
            and token.text == token.text.capitalize()
            and len(rest) > 1
            and not any(t.text.istitle() for t in rest)
        )
        if is_title and len(key) > 1:
            first = index + 1
            break
    while last - first > 1 and sentence[last - 1].word.key in vocabulary.PREPOSITIONS:
        last -= 1
    if is_acronym(sentence[last - 1]) and not is_company and sentence[first].text.istitle():
        last -= _is_person(sentence[first : last - 1])
    return first, last


def _add_particles(sentence: list[Token], first: int, last: int) -> tuple[int, int]:
    """Extend a name over its leading particles, and over the word after a trailing one."""
    if last < len(sentence) and sentence[last - 1].text in _LEADING_PARTICLES:
        last += sentence[last].gap == " " and sentence[last].word.is_content
    while first and sentence[first - 1].text in _LEADING_PARTICLES and sentence[first].gap == " ":
        first -= 1
    return first, last


def is_acronym(token: Token) -> bool:
    is_name = token.word.frequencies.name > _MIN_SURNAME_SHARE / 10 or token.word.key in _SUFFIXES
    return token.text.isupper() and token.text.isalpha() and 2 < len(token.text) < 6 and not is_name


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
        if start and sentence[start - 1].word.key == "in" and sentence[first].gap == ", ":
            joined.append((first, last))  # A list of locations.
            continue
        left, link, right = sentence[start:end], sentence[end:first], sentence[first:last]
        if last - start <= MAX_NAME_WORDS and (
            _is_linked(left, link, right) or (not link and _is_inverted(left, right, is_listed))
        ):
            joined[-1] = (start, last)
        else:
            joined.append((first, last))
    return joined


def _is_linked(left: list[Token], link: list[Token], right: list[Token]) -> bool:
    """Return whether `left`, the words of `link` and `right` are one name."""
    keys = [token.word.key for token in link]
    if keys in (["last", "name"], ["first", "name"], ["surname"]):
        return True
    gaps = {token.gap for token in [*link, right[0]]}
    if all(token.word.key in _COMPANY_WORDS for token in right) and keys in ([], ["&"], ["and"]):
        return gaps <= {" ", " (", ") ", "), "}
    if not link and gaps <= {" (", ") "} and len(left) + len(right) < 4:  # "Robert (Bob) Lee"
        return all(token.word.is_given_name for token in [*left, *right][:2])
    is_legal_form = right[-1].word.key in LEGAL_FORMS and left[-1].word.key not in LEGAL_FORMS
    if (
        is_legal_form
        and gaps <= {" ", " (", ") ", "), "}
        and all(t.text.isdigit() and len(t.text) < 5 for t in link)
    ):
        return len(right) < 3 or gaps == {" ("}
    if not link or gaps != {" "} or (left[-1].word.key in LEGAL_FORMS and keys[0] not in PARTICLES):
        return False
    if left[-1].word.is_capitalized != right[0].word.is_capitalized:
        return False
    is_company = right[-1].word.key in _COMPANY_WORDS
    if keys in (["&"], ["and"]):
        is_complete = _is_person(left) or left[-1].word.key in BUSINESS_WORDS
        is_short = len(left) == 1 or (
            len(right) == 2 and right[0].word.is_english and not is_complete
        )
        return (is_short and is_company) or (
            keys == ["&"] and not is_complete and not _is_person(right)
        )
    if keys in (["of"], ["of", "the"]):
        is_open = left[-1].word.is_english and not left[0].word.is_given_name
        is_title = left[-1].word.key in vocabulary.TITLES
        return (is_open or (len(left) == 1 and is_company)) and not is_title
    return PARTICLES.issuperset(keys) or all(
        len(t.text) < 4 and t.word.word_class in _LINK_CLASSES for t in link
    )


def _is_inverted(left: list[Token], right: list[Token], is_listed: bool) -> bool:
    """Return whether "`left`, `right`" is a surname and a given name, and not two list items."""
    surname, given = left[0].word, right[0].word
    if right[0].gap not in (", ", ",") or right[-1].word.key in _COMPANY_WORDS:
        return False
    if left[-1].word.key in _COMPANY_WORDS or (len(right[0].text) == 2 and right[0].text.isupper()):
        return False
    if left[-1].text.isupper() and right[0].text.istitle() and not is_acronym(left[0]):
        return given.frequencies.given_name > 0 or given.word_class == "rare"
    if len(left) > 1 and surname.is_given_name and surname.key not in PARTICLES:
        return False
    if not any(t.word.word_class in _PROPER_CLASSES or t.word.may_be_name for t in left):
        is_marked = left[0].text.isupper() or surname.word_class == "famous"
        return is_marked and len(right) == 1 and (given.word_class == "rare" or given.is_given_name)
    if all(token.word.is_given_name or len(token.text) == 1 for token in right):
        return True
    is_unlisted = given.word_class in ("rare", "foreign")
    return (
        is_unlisted
        and len(right) == 1
        and not is_listed
        and (len(left) == 1 or left[0].text.isupper() or surname.key in PARTICLES)
    )
