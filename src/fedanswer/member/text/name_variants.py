"""The phrases under which other members may have written a name."""

import re
from collections.abc import Sequence

from fedanswer.member.text import gazetteer
from fedanswer.member.text.lexicon import is_ordinary_name, may_be_given_name
from fedanswer.member.text.normalization import fold_text
from fedanswer.member.text.question import Phrase, Question
from fedanswer.member.text.terms import MIDDLE_NAME_KEY, NAME_BOUNDARY_KEY, is_positional
from fedanswer.member.text.tokens import Token

_DIGRAPHS = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue", "ø": "oe", "å": "aa"})
_DIGRAPH = re.compile(r"(?<=[aou])(?<![gq]u)e(?=[^aeiou])")
_ABBREVIATIONS = {
    "assoc": "associates",
    "bros": "brothers",
    "grp": "group",
    "intl": "international",
    "mfg": "manufacturing",
    "mgmt": "management",
    "natl": "national",
    "svcs": "services",
}
_ABBREVIATIONS |= {word: abbreviation for abbreviation, word in _ABBREVIATIONS.items()}
# One romanized Chinese or Korean syllable.
_SYLLABLE = re.compile(r"(?:[csz]h|[ht]s|[^aeiouv]y?)?[aeiou]{1,3}(?:ng|[klmn])?")
_SURNAME_PREFIX = re.compile(
    r"(?:abdul|abu|[ae]l|bin|d[aeiu]|l[ae]|ma?c|v[ao]n|o(?=[^aeiou][aeiour]))(?=.{4})"
)
_COMPONENT = re.compile(r"[^\W_][^\W_A-Z]+|[A-Z]+(?![^\W_A-Z])")


def get_name_parts(tokens: Sequence[Token]) -> Phrase:
    """Return the keys that `tokens` have in a document's phrase positions."""
    return tuple([part for token in tokens for part in token.parts if is_positional(part)])


def _get_spellings(tokens: Sequence[Token]) -> list[Phrase]:
    """Return the name as typed, with compounds joined and divided, and with umlauts respelled."""
    typed = get_name_parts(tokens)
    spellings = [typed, tuple([token.key for token in tokens if is_positional(token.key)])]
    text = " ".join([token.text.removesuffix("'s") for token in tokens])
    if "'" in text or not (text.istitle() or text.islower() or text.isupper()):
        components = _COMPONENT.findall(text.lower() if text.isupper() else text)
        spellings.append(tuple(filter(is_positional, map(fold_text, components))))
    if not text.isascii():
        respelled = fold_text(text.lower().translate(_DIGRAPHS)).replace("'", "")
        spellings.append(tuple(filter(is_positional, re.findall(r"[^-.& ]+", respelled))))
    spellings.append(
        tuple([part if part in gazetteer.GIVEN_NAMES else _DIGRAPH.sub("", part) for part in typed])
    )
    return [
        phrase
        for phrase in dict.fromkeys(spellings)
        if len(phrase) >= min(len(tokens), 2, len(typed))
    ]


def _join_pair(phrase: Phrase, index: int) -> Phrase:
    return (*phrase[:index], phrase[index] + phrase[index + 1], *phrase[index + 2 :])


def get_person_phrases(tokens: Sequence[Token]) -> list[Phrase]:
    """Return the spellings of a person's name, given name first and family name first."""
    spellings = _get_spellings(tokens)
    joined = typed = spellings[0]
    if len(typed) == 2 and (orders := [o for o in (typed, typed[::-1]) if is_ordinary_name(*o)]):
        return [
            phrase
            for given, family in orders
            for phrase in ((f"{given} {family}",), (given, MIDDLE_NAME_KEY, family))
        ]
    for index in reversed(range(len(typed) - 1)):
        if typed[index] in gazetteer.NAME_PARTICLES and len(joined) > 2:
            joined = _join_pair(joined, index)
    spellings.append(joined)
    keys = tuple([token.key for token in tokens])
    spellings += [_join_pair(keys, i) for i in range(len(keys) - 1) if keys[i] in ("o", "d")]
    phrases = [name[index:] + name[:index] for name in spellings for index in range(len(name))]
    if len(typed) >= 4:  # "Garcia Lopez, Ana Maria" is indexed like a list of two people.
        phrases += [(*name[:-2], NAME_BOUNDARY_KEY, *name[-2:]) for name in (typed, phrases[2])]
    if len(keys) > 2 and len(set(map(len, keys))) == 1:  # It may be a code: "NXBR OJZA MBUS".
        phrases.append(("".join(keys),))
    return phrases + _get_middle_name_phrases(tokens) + _get_divided_phrases(typed)


def _get_divided_phrases(name: Phrase) -> list[Phrase]:
    """Return a name of two words with one of them divided: "Xiao-Ming Zhou", "Ian Mc Kay"."""
    phrases: list[Phrase] = []
    for word, other in (name, name[::-1]) if len(name) == 2 else ():
        offsets = []
        if _SYLLABLE.fullmatch(other) and not _SYLLABLE.fullmatch(word):
            offsets = [
                i
                for i in range(2, 7)
                if _SYLLABLE.fullmatch(word, 0, i)
                and _SYLLABLE.fullmatch(word, i)
                and len(word) > i + 1
            ]
        if word not in gazetteer.GIVEN_NAMES and (prefix := _SURNAME_PREFIX.match(word)):
            offsets.append(prefix.end())
        for offset in offsets:
            parts = list(filter(is_positional, (word[:offset], word[offset:])))
            phrases += [(*parts, other), (other, *parts)] if len(parts) == 2 or offset == 1 else []
    return phrases


def _get_middle_name_phrases(tokens: Sequence[Token]) -> list[Phrase]:
    """Return a name of two words with any middle name, or a name of three without its own."""
    keys = [token.key for token in tokens if is_positional(token.key)]
    if len(keys) < 2:
        return []
    is_abbreviated = len(tokens[0].key) == 1 or tokens[0].key == "st"
    if not is_abbreviated and tokens[1].start - tokens[0].end > 1:  # "Family, Given Middle"
        keys = [*keys[1:], keys[0]]
    if len(keys) == 2:
        return [(keys[0], MIDDLE_NAME_KEY, keys[1])]
    if len(keys) > 3 or not all(map(may_be_given_name, keys[:2])):
        return []
    return [(keys[0], keys[2]), (keys[2], keys[0])]


def get_company_phrases(question: Question, first: int, last: int, legal_form: str) -> list[Phrase]:
    """Return the spellings of the company in tokens `first:last`, followed by `legal_form`."""
    spellings = _get_spellings(question.tokens[first:last])
    typed = spellings[0]
    if not _ABBREVIATIONS.keys().isdisjoint(typed):
        spellings.append(tuple([_ABBREVIATIONS.get(part, part) for part in typed]))
    phrases = list(spellings)
    for index in range(first + 1, last):
        if question.keys[index] in ("and", "of") or "&" in question.get_separator(index):
            length = len(get_name_parts(question.tokens[first:index]))
            phrases += [(*name[:length], NAME_BOUNDARY_KEY, *name[length:]) for name in spellings]
    if "&" in question.tokens[first].text:
        phrases.append((typed[0], NAME_BOUNDARY_KEY, *typed[1:]))
    pair_count = len(typed) - 1 - (typed[-1] in gazetteer.COMPANY_WORDS and len(typed) > 2)
    phrases += [_join_pair(typed, index) for index in range(pair_count)]
    if not legal_form:
        return phrases
    short_form = gazetteer.LEGAL_FORM_SYNONYMS.get(legal_form, legal_form)
    forms = [long for long, short in gazetteer.LEGAL_FORM_SYNONYMS.items() if short == short_form]
    return [(*phrase, form) for phrase in phrases for form in (short_form, *forms)]
