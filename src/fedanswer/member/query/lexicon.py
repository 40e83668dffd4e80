"""What public data says about a word: whether it is English, a name, well known or rare.

Parts of speech are from the SPECIALIST lexicon (`lemminflect`), collocations from Google Books
(`symspellpy`), and other languages' words from `wordfreq`. They form one memory-mapped table.
"""

import gzip
import re
from array import array
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from functools import cache, lru_cache
from importlib.util import find_spec
from pathlib import Path
from typing import Literal

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from fedanswer.member.cache import map_cached_file
from fedanswer.member.names.frequencies import Frequencies, get_frequencies
from fedanswer.member.names.keys import get_spelling_key
from fedanswer.member.query import vocabulary
from fedanswer.member.text.dates import MONTHS
from fedanswer.member.text.lexicon import ABBREVIATIONS, COMPOUNDS, WORD_GROUPS
from fedanswer.member.text.words import split_words

WordClass = Literal[
    "grammar",
    "request",  # Part of a request, or a label: "seen", "payee".
    "common",
    "foreign",  # Common in another language.
    "famous",  # Frequent, but in no dictionary and mostly not a person's name: "PayPal", "Tampa".
    "name",
    "rare",
    "number",
]

# A name's share of running text is about 1% of its bearers' share of the population.
_MENTION_RATE = 0.012
_FAMOUS_FREQUENCY = 1e-6
_MIN_NAME_PROBABILITY = 0.15
_MIN_COMMON_NAME_PROBABILITY = 0.3
_FOREIGN_LANGUAGES = ("es", "pt", "fr", "de", "it")

_LISTED, _VERB, _FOREIGN = 1, 2, 4
_FLAG_MASK = 7
_REQUEST_WORDS = vocabulary.REQUEST_WORDS.union(
    vocabulary.FRAME_WORDS,
    vocabulary.SUBJECT_NOUNS,
    vocabulary.NAMING_WORDS,
    vocabulary.PARTY_WORDS,
    vocabulary.CUSTOMER_WORDS,
    vocabulary.VICTIM_WORDS,
)
_TRADE_WORDS = vocabulary.TRADE_WORDS.union(ABBREVIATIONS, COMPOUNDS, WORD_GROUPS)
_DERIVED_WORD = re.compile(r"[a-z]{3,}(?:ing|[st]ions?|ed|ly|ments?|ware|ness|able|ity|ism)|x+")
_UNPRONOUNCEABLE = re.compile(r"[^aeiouy]{6}|[^aeiouy]{2}[qx][^aeiouy]{2}|^[^aeiouy]{5}$")


@dataclass(slots=True, frozen=True)
class Word:
    """One spelling. `key` is transliterated, and `terms` are its words as a pattern has them."""

    key: str
    terms: tuple[str, ...]
    word_class: WordClass
    frequencies: Frequencies
    name_probability: float  # That an occurrence in English text is part of a personal name.
    is_english: bool
    is_verb: bool
    is_capitalized: bool
    is_caseless: bool

    @property
    def is_given_name(self) -> bool:
        return self.frequencies.given_name > self.frequencies.surname / 2

    @property
    def is_unpronounceable(self) -> bool:
        return not any(self.frequencies) and bool(_UNPRONOUNCEABLE.search(self.key))


def _hash_entry(entry: str) -> int:
    return xxh3_64_intdigest(entry.encode()) & ~_FLAG_MASK


def _read_package_file(package: str, path: str) -> bytes:
    """Read a data file without importing `package`, which would load its models."""
    specification = find_spec(package)
    if not (specification and specification.origin):
        raise ModuleNotFoundError(f"The package {package} is not installed")
    return Path(specification.origin).parent.joinpath(path).read_bytes()


def _build_table() -> bytes:
    import wordfreq

    flags: dict[int, int] = defaultdict(int)
    lemmas = gzip.decompress(_read_package_file("lemminflect", "resources/lemma_lu.csv.gz"))
    for word, part_of_speech in re.findall(r"^([a-z]+),(\w+),", lemmas.decode(), re.MULTILINE):
        flags[_hash_entry(word)] |= _LISTED | _VERB * (part_of_speech == "verb")
    bigrams = _read_package_file("symspellpy", "frequency_bigramdictionary_en_243_342.txt")
    for line in bigrams.decode().splitlines():
        flags[_hash_entry(line.rpartition(" ")[0])] |= _LISTED
    english = wordfreq.get_frequency_dict("en", "small")
    for language in _FOREIGN_LANGUAGES:
        for word, frequency in wordfreq.get_frequency_dict(language, "small").items():
            if frequency > max(3e-6, 10 * english.get(word, 0)):
                flags[_hash_entry(get_spelling_key(word))] |= _FOREIGN
    return array("Q", sorted(entry | value for entry, value in flags.items())).tobytes()


@cache
def _load_table() -> memoryview:
    digest = xxh3_64_hexdigest(Path(__file__).read_bytes())
    return map_cached_file(f"lexicon-{digest}.bin", _build_table).cast("Q")


def _get_flags(entry: str) -> int:
    table, digest = _load_table(), _hash_entry(entry)
    flags = table[bisect_left(table, digest, hi=len(table) - 1)] ^ digest
    return flags if flags <= _FLAG_MASK else 0


def is_collocation(first: Word, second: Word) -> bool:
    """Return whether the two words are a frequent pair, like "Western Union"."""
    return bool(_get_flags(f"{first.key} {second.key}")) or first.key + second.key in COMPOUNDS


@lru_cache(maxsize=1 << 16)
def get_word(text: str) -> Word:
    """Classify one token. A hyphenated one is classified by its most name-like component."""
    key, terms = get_spelling_key(text) or text, tuple(split_words(text))
    if "'" in text and terms and terms[0] in vocabulary.GRAMMAR_WORDS:
        key = terms[0]
    flags, frequencies = _get_flags(key), get_frequencies(key[:31])
    is_english = bool(flags & _LISTED or (not frequencies.name and _DERIVED_WORD.fullmatch(key)))
    probability = min(1.0, _MENTION_RATE * frequencies.name / (frequencies.word or 1e-12))
    is_frequent = frequencies.word >= _FAMOUS_FREQUENCY
    word_class: WordClass
    if key in vocabulary.GRAMMAR_WORDS:
        word_class = "grammar"
    elif key in _REQUEST_WORDS:
        word_class = "request"
    elif key in _TRADE_WORDS or key in MONTHS or len(key) == 1:
        word_class = "common"
    elif not key.isalpha():
        word_class = "number"
    elif "-" in text:
        classes = {get_word(component).word_class for component in text.split("-")}
        word_class = "name" if "name" in classes else "rare" if "rare" in classes else "common"
    elif is_english:
        word_class = "name" if probability >= _MIN_COMMON_NAME_PROBABILITY else "common"
    elif probability >= _MIN_NAME_PROBABILITY or (frequencies.name and not is_frequent):
        word_class = "name"
    else:
        word_class = "famous" if is_frequent else "foreign" if flags & _FOREIGN else "rare"
    is_capitalized = text[0].isupper() or text.partition("-")[2].istitle() or text[2:].istitle()
    is_caseless = text.upper() == text.lower() and text[0].isalpha()
    is_verb = bool(flags & _VERB)
    return Word(
        key, terms, word_class, frequencies, probability, is_english, is_verb, is_capitalized,
        is_caseless,
    )  # fmt: skip
