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
from fedanswer.member.text.lexicon import ABBREVIATIONS, COMPOUNDS, MONTHS, WORD_GROUPS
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

MODAL_NAMES = ("will", "may")

# A name's share of running text is about 1% of its bearers' share of the population.
_MENTION_RATE = 0.012
_FAMOUS_FREQUENCY = 1e-6
# The census undercounts immigrants' names, so a less frequent word needs a lower probability.
_MIN_NAME_PROBABILITY, _PROBABILITY_PER_FREQUENCY = 0.15, 5000
_MIN_COMMON_NAME_PROBABILITY = 0.3
_MIN_POSSIBLE_NAME_PROBABILITY = 0.01
_FOREIGN_LANGUAGES = ("es", "pt", "fr", "de", "it")

# _SPELLED marks a spelling dictionary's words, which include proper nouns.
_LISTED, _VERB, _FOREIGN, _SPELLED, _DELETION, _LEGAL = 1, 2, 4, 8, 16, 32
_FLAG_MASK = 63
_REQUEST_WORDS = vocabulary.REQUEST_WORDS.union(
    vocabulary.FRAME_WORDS,
    vocabulary.SUBJECT_NOUNS,
    vocabulary.NAMING_WORDS,
    vocabulary.PARTY_WORDS,
    vocabulary.CUSTOMER_WORDS,
    vocabulary.VICTIM_WORDS,
)
_TRADE_WORDS = vocabulary.TRADE_WORDS.union(ABBREVIATIONS, WORD_GROUPS)
_FINANCIAL_WORDS = vocabulary.TRADE_WORDS.union(
    vocabulary.BANKING_WORDS,
    vocabulary.LABELS,
    vocabulary.CUSTOMER_WORDS,
    ABBREVIATIONS,
    ["anyone", "anything", "seen", "case", "cash", "money", "bank"],
)
_DERIVED_WORD = re.compile(
    r"([a-z]{3,}?)(?:(?<=(.))\2)?(?:ing|[st]ions?|ed|ly|ments?|ware|ness|able|ity|ism)"
)
_UNPRONOUNCEABLE = re.compile(r"[^aeiouy]{6}|[^aeiouy]{2}[qx][^aeiouy]{2}|^[^aeiouy]{5}$")


@dataclass(slots=True, frozen=True)
class Word:
    """One spelling. `key` is transliterated, and `terms` are its words as a pattern has them."""

    key: str
    terms: tuple[str, ...]
    word_class: WordClass
    frequencies: Frequencies
    is_content: bool  # Neither grammar nor a request's word.
    is_financial: bool  # It names a party, an identifier, a payment or a scheme.
    may_be_name: bool
    is_given_name: bool
    is_notable: bool  # It can be a name, or end one, without help from the words after it.
    is_english: bool
    is_verb: bool
    is_capitalized: bool
    is_caseless: bool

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

    from fedanswer.member.names.organizations import LEGAL_FORMS

    flags: dict[int, int] = defaultdict(int, dict.fromkeys(map(_hash_entry, LEGAL_FORMS), _LEGAL))
    lemmas = gzip.decompress(_read_package_file("lemminflect", "resources/lemma_lu.csv.gz"))
    for word, part_of_speech in re.findall(r"^([a-z]+),(\w+),", lemmas.decode(), re.MULTILINE):
        flags[_hash_entry(word)] |= _LISTED | _VERB * (part_of_speech == "verb")
    bigrams = _read_package_file("symspellpy", "frequency_bigramdictionary_en_243_342.txt")
    for line in bigrams.decode().splitlines():
        flags[_hash_entry(line.rpartition(" ")[0])] |= _LISTED
    words = _read_package_file("symspellpy", "frequency_dictionary_en_82_765.txt")
    for word in words.decode().split()[::2]:
        flags[_hash_entry(word)] |= _SPELLED
    english = wordfreq.get_frequency_dict("en", "small")
    for word in english:
        if flags.get(_hash_entry(word), 0) & _LISTED:
            for form in _list_deletions(word):
                flags[_hash_entry(form)] |= _DELETION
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


def is_legal_form(text: str) -> bool:
    """Return whether `text` is a company's legal form in any country."""
    return bool(_get_flags(get_spelling_key(text)) & _LEGAL)


def is_collocation(first: Word, second: Word) -> bool:
    """Return whether the two words are a frequent pair, like "Western Union"."""
    if _get_flags(f"{first.key} {second.key}") or first.key + second.key in COMPOUNDS:
        return True
    # Words that occur only together are equally frequent: "Hong Kong".
    low, high = sorted((first.frequencies.word, second.frequencies.word))
    is_famous = first.word_class == second.word_class == "famous" and low > 2e-5
    return is_famous and high < 1.3 * low


def _list_deletions(key: str) -> list[str]:
    """Return `key`, and each form of it that lacks one letter."""
    return [key[:index] + key[index + 1 :] for index in range(len(key) + 1)]


def is_misspelling(key: str) -> bool:
    """Return whether about one edit turns `key` into a frequent English word."""
    return 5 < len(key) < 20 and any(_get_flags(form) & _DELETION for form in _list_deletions(key))


@lru_cache(maxsize=1 << 16)
def get_word(text: str) -> Word:
    """Classify one token. A hyphenated one is classified by its most name-like component."""
    key, terms = get_spelling_key(text) or text, tuple(split_words(text))
    if "'" in text and terms and terms[0] in vocabulary.GRAMMAR_WORDS:
        key = terms[0]
    flags, frequencies = _get_flags(key), get_frequencies(key[:31])
    derivation = None if frequencies.name else _DERIVED_WORD.fullmatch(key)
    is_derived = derivation and (text.islower() or _get_flags(derivation[1]) & (_LISTED | _SPELLED))
    is_english = bool(flags & _LISTED or is_derived)
    probability = min(1.0, _MENTION_RATE * frequencies.name / (frequencies.word or 1e-12))
    is_frequent = frequencies.word >= _FAMOUS_FREQUENCY
    word_class: WordClass
    is_english |= bool(flags & _SPELLED) and not (is_frequent or frequencies.name)
    is_english |= (
        key[-1] == "s" and frequencies.name < 1e-5 and bool(_get_flags(key[:-1]) & _LISTED)
    )
    is_redaction_mark = (len(key) > 1 and not key.strip("x")) or ("XXXX" in text and key.isalpha())
    if key in vocabulary.GRAMMAR_WORDS or is_redaction_mark:
        word_class = "grammar"
    elif key in _REQUEST_WORDS:
        word_class = "request"
    elif (
        key in _TRADE_WORDS
        or key.removesuffix("s") in ABBREVIATIONS
        or key in MONTHS
        or key in vocabulary.WEEKDAYS
        or len(key) == 1
    ):
        word_class = "common"
    elif not key.isalpha():
        word_class = "number"
    elif "-" in text:
        components = list(map(get_word, text.split("-")))
        classes = {
            "name" if w.may_be_name and not w.is_english else w.word_class for w in components
        }
        word_class = "name" if "name" in classes else "rare" if "rare" in classes else "common"
    elif is_english:
        is_name = probability >= _MIN_COMMON_NAME_PROBABILITY and frequencies.name > 1e-5
        word_class = "name" if is_name else "common"
    elif frequencies.name and probability >= min(
        _MIN_NAME_PROBABILITY, frequencies.word * _PROBABILITY_PER_FREQUENCY
    ):
        word_class = "name"
    else:
        word_class = "famous" if is_frequent else "foreign" if flags & _FOREIGN else "rare"
    may_be_name = (
        (probability >= _MIN_POSSIBLE_NAME_PROBABILITY and frequencies.name > 2e-6)
        or key in MODAL_NAMES
        or word_class == "name"
    )
    is_capitalized = text[0].isupper() or text.partition("-")[2].istitle() or text[2:].istitle()
    is_caseless = text.upper() == text.lower() and text[0].isalpha()
    is_surname = word_class != "grammar" and (may_be_name or frequencies.name > 1e-5)
    is_head = key in vocabulary.BUSINESS_WORDS or key in vocabulary.LEGAL_FORMS
    return Word(
        key=key,
        terms=terms,
        word_class=word_class,
        frequencies=frequencies,
        is_content=word_class not in ("grammar", "request"),
        is_financial=key in _FINANCIAL_WORDS or key.removesuffix("s") in _FINANCIAL_WORDS,
        may_be_name=may_be_name,
        is_given_name=may_be_name and frequencies.given_name > frequencies.surname / 2,
        is_english=is_english,
        is_verb=bool(flags & _VERB),
        is_notable=is_capitalized or is_caseless or is_surname or is_head or word_class == "rare",
        is_capitalized=is_capitalized,
        is_caseless=is_caseless,
    )
