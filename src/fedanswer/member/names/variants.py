"""How one word of a name can differ between a question and a record."""

import re
import string
from functools import cache, lru_cache

import numpy as np
from nicknames import NickNamer
from numpy.typing import NDArray
from rapidfuzz.distance import OSA

from fedanswer.member.names.frequencies import get_frequencies, load_table
from fedanswer.member.names.keys import (
    HASH_MODULUS,
    INITIAL_MASK,
    INITIAL_SHIFT,
    LENGTH_SHIFT,
    NAME_TERM_BITS,
    get_sound_key,
    hash_spelling,
)

Terms = NDArray[np.uint64]

# A mention's cost is the sum of its differences from the name. From LOOSE on, it is only a lead.
EXACT, MINOR, CLOSE, LOOSE = 0, 1, 2, 5

MIN_EDITED_LENGTH, MAX_EDITED_LENGTH = 3, 20

_MIN_ESTABLISHED_SHARE = 3e-5
_MIN_FREQUENT_SHARE = 1e-4
_MIN_NAME_RATIO = 30  # Of a name's share of people to its share of running text.
_ALPHABET = string.ascii_lowercase.encode()
_SILENT_LETTERS = re.compile(r"(.)(?=\1)|(?<=[^cps])h|(?<=[aou])e|c(?=k)|(?<=[^l])e$")
_EQUIVALENT_LETTERS = str.maketrans("ycz", "iks")


@cache
def load_nicknames() -> NickNamer:
    """Return the table of English nicknames."""
    return NickNamer()


@lru_cache(maxsize=1024)
def list_nicknames(key: str) -> dict[str, int]:
    """Return the cost of each nickname of `key`, formal name, and nickname of the latter."""
    table = load_nicknames()
    formal_names = table.canonicals_of(key)
    siblings = {name for formal in formal_names for name in table.nicknames_of(formal)}
    costs = {name: LOOSE for name in siblings if OSA.normalized_similarity(key, name) >= 0.5}
    costs |= dict.fromkeys(formal_names | table.nicknames_of(key), CLOSE)
    return {name: cost for name, cost in sorted(costs.items()) if name.isalpha() and name != key}


@cache
def _create_edit_table(length: int) -> tuple[Terms, Terms, Terms, NDArray[np.intp]]:
    """Describe each edit of a key of `length` letters. Its hash is linear in those letters.

    Return the letters' coefficients, the constant, the term's fixed bits, and the index of the
    first letter in the key followed by the alphabet.
    """
    key = bytes(range(length))
    splits = [(key[:index], key[index:]) for index in range(length)]
    gaps = [(left, right[skip:]) for left, right in splits for skip in (0, 1)] + [(key, b"")]
    letters = [bytes([length + index]) for index in range(len(_ALPHABET))]
    edits = [left + letter + right for left, right in gaps for letter in letters]
    edits += [left + right[1:] for left, right in splits]
    edits += [left + right[1::-1] + right[2:] for left, right in splits[:-1]]
    # A last column absorbs the padding of the shorter edits.
    padding = length + len(_ALPHABET)
    sources = np.frombuffer(b"".join(e.rjust(length + 1, bytes([padding])) for e in edits), "u1")
    coefficients = np.zeros((len(edits), padding + 1), np.uint64)
    powers = [pow(256, exponent, HASH_MODULUS) for exponent in range(length, -1, -1)]
    np.put_along_axis(coefficients, sources.reshape(len(edits), -1), powers, axis=1)
    return (
        coefficients[:, :length].copy(),
        coefficients[:, length:padding] @ np.frombuffer(_ALPHABET, "u1"),
        np.array([NAME_TERM_BITS | len(edit) << LENGTH_SHIFT for edit in edits], np.uint64),
        np.array([edit[0] for edit in edits], np.intp),
    )


def list_edit_terms(key: str) -> Terms:
    """Return the spelling term of each key one insertion, deletion, change or swap from `key`."""
    if not MIN_EDITED_LENGTH <= len(key) <= MAX_EDITED_LENGTH:
        return np.empty(0, np.uint64)
    coefficients, constants, fixed_bits, first_indexes = _create_edit_table(len(key))
    letters = np.frombuffer(key.encode() + _ALPHABET, "u1").astype(np.uint64)
    terms: Terms = (coefficients @ letters[: len(key)] + constants) % HASH_MODULUS | fixed_bits
    terms |= ((letters & INITIAL_MASK) << INITIAL_SHIFT)[first_indexes]
    return terms.compress(terms != hash_spelling(key))


@cache
def list_frequent_names() -> Terms:
    """Return the spelling terms of the frequent names that are seldom anything else."""
    terms, values = map(np.asarray, load_table())
    given_name, surname, word, _ = values.reshape(len(terms), -1).T
    names: Terms = terms[
        given_name + surname > np.maximum(_MIN_NAME_RATIO * word, _MIN_FREQUENT_SHARE)
    ]
    return names


def _look_up_terms(terms: Terms) -> NDArray[np.float32]:
    """Return one row of `Frequencies` for each of the spelling `terms`."""
    known_terms, values = map(np.asarray, load_table())
    indexes = np.searchsorted(known_terms[:-1], terms)
    rows: NDArray[np.float32] = values.reshape(len(known_terms), -1)[indexes]
    rows[known_terms[indexes] != terms] = 0
    return rows


@lru_cache(maxsize=1024)
def sum_variant_shares(key: str, is_given_name: bool) -> float:
    """Return the share of people who have a close variant of `key` in that role."""
    nicknames = list_nicknames(key) if is_given_name else ()
    terms = np.union1d(list_edit_terms(key), np.fromiter(map(hash_spelling, nicknames), np.uint64))
    return float(_look_up_terms(terms)[:, 1 - is_given_name].sum())


def get_initial(key: str) -> int:
    """Return the bits by which a spelling term shows the first letter of `key`."""
    return ord(key[0]) & INITIAL_MASK


def compare_spellings(asked: str, found: str) -> int | None:
    """Return the cost of a typing error or transliteration between two different keys, or None."""
    distance, longer = OSA.distance(asked, found), max(len(asked), len(found))
    if longer < MIN_EDITED_LENGTH or 2 * distance > longer or not (asked + found).isalpha():
        return None
    if _remove_silent_letters(asked) == _remove_silent_letters(found):
        return CLOSE
    shorter = min(len(asked), len(found))
    is_homophone = get_sound_key(asked) == get_sound_key(found)
    if distance > max(1, 2 * longer // 5 if is_homophone else (shorter + 1) // 4):
        return None
    # "Maria" is more probably another person than an error for "Mario".
    is_other_name = (
        min(get_frequencies(asked).name, get_frequencies(found).name) >= _MIN_ESTABLISHED_SHARE
    )
    is_respelling = is_homophone and asked[0] == found[0] and asked[:shorter] != found[:shorter]
    if is_other_name and distance > 1 + is_respelling:
        return None
    is_close = 3 * distance < longer and (distance == 1 or is_homophone)
    return CLOSE if is_close and not is_other_name else LOOSE


def _remove_silent_letters(key: str) -> str:
    return _SILENT_LETTERS.sub("", key).translate(_EQUIVALENT_LETTERS)
