"""Builds the table of public facts about words and characters. `flags` has its layout."""

import hashlib
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from pathlib import Path

import numpy as np
from anyascii import anyascii
from msgspec.structs import astuple
from numpy.typing import NDArray

from fedanswer.member.cache import map_cached_file
from fedanswer.member.labels.phrases import read_phrases
from fedanswer.member.names import flags, transliterations
from fedanswer.member.names.derived_nicknames import list_derived_nicknames
from fedanswer.member.names.frequencies import Frequencies, list_frequencies
from fedanswer.member.names.keys import EXACT_SCRIPT, PARTICLES
from fedanswer.member.text import lexicon
from fedanswer.member.text.chunks import list_word_terms

# The least share of people with which an English word counts as a name.
_MIN_CAPITALIZED_SHARE, _MIN_NAME_SHARE, _MIN_LOWER_CASE_SHARE = 5e-6, 2e-5, 5e-5
_MIN_FREQUENT_NAME_SHARE = 3e-5
_MIN_FUNCTION_WORD_FREQUENCY = 1e-3
_MAX_PLURAL_COUNT = 600  # Each takes two of flags.SYNONYM_LIST_COUNT.

_LISTED_WORDS = {
    flags.PARTICLE: " ".join(PARTICLES),
    flags.HONORIFIC: "mr mrs ms miss mx dr prof rev sir",
    flags.GENERATION: "jr sr ii iii iv",
    flags.DEGREE: "esq phd md cpa dds",
    flags.NAME_LABEL: "name names surname forename forenames firstname lastname"
    " first last middle given family nee",
    flags.VALUE_LABEL: "dob yob ssn acct aka dba fka",
    flags.ALIAS_LABEL: "aka fka alias knownas goesby",
    flags.CONNECTOR: "and the of for in et und",
    flags.AND: "and or",
    flags.FREQUENT_LEGAL_FORM: "co company corp gmbh inc llc ltd plc",
}
_SEPARATORS = {
    flags.SPACE: " \t\n\xa0",
    flags.HYPHEN: "-\u2010\u2011",
    flags.PERIOD: ".",
    flags.COMMA: ",",
    flags.DIVIDER: ",/|\n",
    flags.COLON: ":",
    flags.TERMINATOR: ";!?%",
    flags.AMPERSAND: "&+",
    flags.QUOTE: "\"'(\u201c\u2018",
    flags.APOSTROPHE: "'`\u2019",
    flags.ASTERISK: "*",
}
_ROW_DTYPE = np.dtype([("hash", "<i8"), ("term", "<i8"), ("shares", "<f4", 3), ("flags", "<u4")])


def hash_key_letters(key: str) -> int:
    """Return what the compiled `hash_letters` does."""
    state = 0
    for letter in key.encode():
        state = (state + letter) * flags.HASH_MULTIPLIER % 2**64
    return state >> 1 | 1


def _classify_word(key: str, frequencies: Frequencies) -> int:
    share, is_ordinary, is_word = frequencies.name, frequencies.is_ordinary, frequencies.is_word
    if len(key) == 1:
        return flags.NEEDS_CAPITAL | flags.ORDINARY if key in "ai" else 0
    is_function_word = frequencies.word >= _MIN_FUNCTION_WORD_FREQUENCY
    is_prose = is_ordinary and share < _MIN_LOWER_CASE_SHARE and key not in PARTICLES
    return (
        flags.ORDINARY * is_ordinary
        | flags.ENGLISH * is_word
        | flags.NON_NAME * (is_word and share < _MIN_NAME_SHARE)
        | flags.CENSUS_NAME * (share > 0)
        | flags.FREQUENT_NAME * (share >= _MIN_FREQUENT_NAME_SHARE)
        | flags.GIVEN_NAME * (frequencies.given_name > frequencies.surname and not is_ordinary)
        | flags.FUNCTION_WORD * (is_function_word and share < _MIN_CAPITALIZED_SHARE)
        | flags.NEEDS_CAPITAL * (is_function_word or is_prose)
    )


def _list_irregular_plurals(frequencies: dict[str, Frequencies]) -> list[tuple[str, str]]:
    """Return pairs such as ("supply", "supplies"), which are more than one edit apart."""
    plurals = (key for key in frequencies if key.endswith("ies") and frequencies[key].is_word)
    pairs = ((f"{key[:-3]}y", key) for key in plurals)
    known = [pair for pair in pairs if len(pair[0]) > 3 and pair[0] in frequencies]
    known.sort(key=lambda pair: (-min(frequencies[key].word for key in pair), pair))
    return known[:_MAX_PLURAL_COUNT]


def _list_synonyms() -> dict[str, str]:
    """Return "SPELLINGS:NICKNAMES;OTHER NICKNAMES OF ITS FORMAL NAME/ABBREVIATIONS" by word."""
    from nicknames import NickNamer
    from rapidfuzz.distance import OSA

    from fedanswer.member.names.organizations import ABBREVIATIONS

    table, lists, frequencies = NickNamer(), {}, list_frequencies()
    derived = list_derived_nicknames(table.nickname_lookup, frequencies)
    abbreviated = defaultdict[str, set[str]](set)
    for pair in (*ABBREVIATIONS, *_list_irregular_plurals(frequencies)):
        for key in pair:
            abbreviated[key].update(pair)
    spellings, equivalents = transliterations.SPELLINGS, transliterations.EQUIVALENTS
    names = {*table.nickname_lookup, *table.canonical_lookup, *derived}
    for key in sorted({*names, *abbreviated, *spellings, *equivalents}):
        formal_names = table.canonicals_of(key)
        nicknames = formal_names | table.nicknames_of(key)
        siblings = {*equivalents.get(key, ()), *derived.get(key, ())} - nicknames | {
            name
            for formal_name in formal_names
            for name in table.nicknames_of(formal_name) - nicknames
            if OSA.normalized_similarity(key, name) >= 0.5
        }
        abbreviations = abbreviated.get(key, set())
        groups = [
            " ".join(sorted(filter(str.isalpha, group - {key})))
            for group in (spellings.get(key, set()), nicknames, siblings, abbreviations)
        ]
        lists[key] = "{}:{};{}/{}".format(*groups)
    return lists


def _list_banking_words() -> list[str]:
    """Return roles and abbreviations, such as "accountholder", which must not read as names."""
    words = [*read_phrases("labels.toml")["nouns"]["owner"], *lexicon.ABBREVIATIONS]
    return sorted(filter(str.isalpha, words))


def _build_rows(synonym_keys: Iterable[list[str]]) -> bytes:
    from fedanswer.member.names.organizations import ABBREVIATIONS, LEGAL_FORMS

    frequencies = list_frequencies()
    word_flags = {key: _classify_word(key, value) for key, value in frequencies.items()}
    lists = {flag: text.split() for flag, text in _LISTED_WORDS.items()}
    lists[0] = sorted(lexicon.ABBREVIATIONS)
    lists[flags.ORDINARY] = [word for word in _list_banking_words() if word not in frequencies]
    lists[flags.LEGAL_FORM] = sorted(LEGAL_FORMS)
    lists[flags.ABBREVIATION] = [short for short, _ in ABBREVIATIONS]
    lists |= {index << flags.SYNONYM_SHIFT: keys for index, keys in enumerate(synonym_keys, 1)}
    for flag, keys in lists.items():
        for key in keys:
            word_flags[key] = word_flags.get(key, 0) | flag
    rows = {}
    for key, value in word_flags.items():
        slot = (digest := hash_key_letters(key)) >> flags.ROW_SHIFT
        while slot in rows:
            slot = (slot + 1) % flags.ROW_COUNT
        shares, terms = astuple(frequencies.get(key, Frequencies()))[:3], list_word_terms(key)
        rows[slot] = digest, flags.SEVERAL_TERMS if len(terms) > 1 else sum(terms), shares, value
    table = np.zeros(flags.ROW_COUNT, _ROW_DTYPE)
    table[list(rows)] = np.array(list(rows.values()), _ROW_DTYPE)
    is_census_name = np.zeros(1 << 63 - flags.CENSUS_FILTER_SHIFT, np.bool_)
    is_census_name[
        table["hash"][table["shares"][:, :2].any(axis=1)] >> flags.CENSUS_FILTER_SHIFT
    ] = True
    return table.tobytes() + np.packbits(is_census_name, bitorder="little").tobytes()


def _describe_character(character: str, strings: bytearray) -> int:
    """Return the table's entry, and append the transliteration to `strings`. Zero is ignored."""
    if unicodedata.category(character) in ("Mn", "Mc", "Cf"):
        return 0
    if not character.isalnum():
        return sum(flag for flag, text in _SEPARATORS.items() if character in text) or flags.SYMBOL
    letters = re.sub("[^a-z0-9]", "", anyascii(character).lower())[: flags.MAX_CHARACTER_LETTERS]
    entry = len(strings) << flags.LETTER_OFFSET_SHIFT | len(letters) << flags.LETTER_COUNT_SHIFT
    strings += letters.encode()
    case = (
        flags.HAS_LOWER * character.islower()
        | flags.HAS_UPPER * character.isupper()
        | flags.HAS_DIGIT * character.isdigit()
    )
    is_unspaced = bool(EXACT_SCRIPT.match(character))
    return entry | (case or flags.HAS_UNCASED) | flags.UNSPACED * is_unspaced


def _build_table() -> bytes:
    strings, keys_by_text = bytearray(), defaultdict(list)
    for key, text in _list_synonyms().items():  # Words with equal lists share one.
        keys_by_text[text].append(key)
    bounds = np.zeros(flags.SYNONYM_LIST_COUNT, np.int64)
    for index, text in enumerate(keys_by_text, 1):
        strings += text.encode()
        bounds[index + 1] = len(strings)
    codes = range(flags.LAST_CHARACTER + 1)
    characters = np.array([_describe_character(chr(code), strings) for code in codes], np.int64)
    return _build_rows(keys_by_text.values()) + characters.tobytes() + bounds.tobytes() + strings


@cache
def load_name_table() -> NDArray[np.uint8]:
    """Return the table, which stays mapped until the process ends."""
    paths = [*sorted(Path(__file__).parent.glob("*.py")), Path(lexicon.__file__)]
    sources = [*map(Path.read_bytes, paths), list_word_terms("names"), _list_banking_words()]
    identity = repr(sources).encode()
    name = f"name-table-{hashlib.sha256(identity).hexdigest()[:16]}.bin"
    return np.frombuffer(map_cached_file(name, _build_table), np.uint8)
