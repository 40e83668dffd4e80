"""The terms under which a span of a document is indexed.

*Positional* terms keep the order of the words, so that a name matches as a phrase. *Auxiliary*
terms (initials, joined forms, parent domains) go after the sentence's positional terms, where they
cannot interrupt a phrase.
"""

import re
import string
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

from xxhash import xxh3_64_intdigest

from fedanswer.member.text import lexicon
from fedanswer.member.text.masking import is_card_number
from fedanswer.member.text.normalization import fold_text
from fedanswer.member.text.phones import get_indexed_phone_keys, has_plus_prefix
from fedanswer.member.text.tokens import Token, get_group_key, split_runs

# Every term has TERM_BIT set and AUXILIARY_BIT clear, which leaves both free to tag cached values.
# They are middle bits, so the high and low bits that hash tables use stay uniform.
TERM_BIT = 1 << 32
AUXILIARY_BIT = 1 << 33
MIN_IDENTIFIER_LENGTH = 6
MAX_GROUP_COUNT = 12
MAX_GROUPED_DIGITS = 28
MAX_GROUPED_LENGTH = 48

_CARD_GROUP_OFFSETS = ([0, 4, 8, 12, 16], [0, 4, 10, 15])
_URL_BOUNDARY = re.compile(r"[/?&]")


def hash_key(key: str) -> int:
    """Return the term of a folded key: stemmed if alphabetic, without leading zeros if numeric."""
    if key.isalpha():
        key = lexicon.stem_word(key)
    elif key.isdigit():
        key = key.lstrip("0")
    return xxh3_64_intdigest(key.encode()) & ~AUXILIARY_BIT | TERM_BIT


def hash_plain_words(words: list[str]) -> list[int]:
    """Return `hash_key` of each of the alphabetic `words`."""
    hashes = map(xxh3_64_intdigest, map(str.encode, map(lexicon.stem_word, words)))
    return [value & ~AUXILIARY_BIT | TERM_BIT for value in hashes]


def hash_word(word: str) -> int:
    """Return the term of one word, in any case and with any accents."""
    return hash_key(fold_text(word))


# Separates two names, so that "Ana Lopez and Jose Ruiz" does not hold "Lopez, Jose".
NAME_BOUNDARY_KEY = "<boundary>"
NAME_BOUNDARY = hash_key(NAME_BOUNDARY_KEY)
# In a phrase of three keys, stands for any middle name.
MIDDLE_NAME_KEY = "<middle>"


def combine_name_terms(given_name: int, family_name: int) -> int:
    """Return the auxiliary term of a name that has a middle name between these two terms."""
    return (given_name ^ family_name >> 1) & ~AUXILIARY_BIT | TERM_BIT


def hash_phrase(keys: Sequence[str]) -> tuple[int, ...]:
    """Return the consecutive terms under which a document holds the phrase `keys`."""
    terms = tuple(map(hash_key, keys))
    return (combine_name_terms(terms[0], terms[-1]),) if MIDDLE_NAME_KEY in keys else terms


def is_positional(part: str) -> bool:
    """Return whether `part` has a position in a phrase. Stop words and initials do not."""
    return part not in lexicon.STOP_WORDS and (len(part) > 1 or not "a" <= part <= "z")


def get_bigrams(characters: str) -> list[str]:
    """Return the overlapping character pairs that stand for words in a script without spaces."""
    return [characters[index : index + 2] for index in range(len(characters) - 1)]


def get_indexed_keys(text: str, tokens: Sequence[Token]) -> tuple[list[str], list[str]]:
    """Return the positional and the auxiliary keys of `tokens`, which were scanned from `text`."""
    positional: list[str] = []
    auxiliary: list[str] = []
    for first, last in split_runs(text, tokens):
        run = tokens[first:last]
        if len(run) > 1:
            run = _add_run_keys(text, run, auxiliary)
        for token in run:
            _add_token_keys(text, token, positional, auxiliary)
    if len(tokens) > 1:
        auxiliary += get_ordinary_name_keys(text, tokens)
    return positional, [key for key in dict.fromkeys(auxiliary) if key not in positional]


def get_ordinary_name_keys(text: str, tokens: Sequence[Token]) -> Iterator[str]:
    """Yield the key "will banks" for "Will J. Banks" or "BANKS, WILL", but not for "banks will".

    A phrase of stems ignores case, inflection and stop words, so it would also match prose.
    """
    for left, right in pairwise([token for token in tokens if len(token.key) > 1]):
        is_capitalized = left.text[0].isupper()
        if is_capitalized != right.text[0].isupper():
            continue
        has_comma = "," in text[left.end : right.start]
        if lexicon.is_ordinary_name(left.key, right.key) and (is_capitalized or not has_comma):
            yield f"{left.key} {right.key}"
        if lexicon.is_ordinary_name(right.key, left.key) and (
            is_capitalized or (has_comma and right.key not in lexicon.FUNCTION_WORDS)
        ):
            yield f"{right.key} {left.key}"


def _add_token_keys(text: str, token: Token, positional: list[str], auxiliary: list[str]) -> None:
    kind, key = token.kind, token.key
    if kind == "code" and len(key) >= 9 and key.isdigit():
        # The short groups of a long number mean nothing alone, and would match amounts.
        positional.append(key)
        if not (has_plus := has_plus_prefix(text, token.start)):
            auxiliary += [part for part in token.parts if len(part) >= MIN_IDENTIFIER_LENGTH]
        auxiliary += get_code_keys(key, has_plus)
    elif kind in ("word", "code"):
        for part in token.parts:
            if is_positional(part):
                positional.append(part)
            elif part not in lexicon.STOP_WORDS:
                auxiliary.append(part)
        if kind == "code":
            auxiliary += get_code_keys(key, has_plus_prefix(text, token.start))
            if len(token.parts) > 2 and token.parts[0].isalpha():
                auxiliary.append("".join(token.parts[1:]))
            if len(token.parts) > 2 and token.parts[-1].isalpha():  # "415-555-0134-closed"
                number = key.strip(string.ascii_lowercase)
                auxiliary += [number] if len(number) >= 9 and number.isdigit() else []
        elif len(token.parts) > 1:
            auxiliary.append(get_group_key(token))
        else:
            auxiliary += lexicon.COMPOUNDS.get(key, ())
    elif kind == "unspaced":
        positional += key
        auxiliary += get_bigrams(key)
    else:
        positional.append(key)
        if kind == "email":
            auxiliary += _get_domain_keys(key.rpartition("@")[2])
        elif kind == "url":
            prefixes = [key[: match.start()] for match in _URL_BOUNDARY.finditer(key)][:8]
            auxiliary += prefixes + _get_domain_keys(prefixes[0] if prefixes else key)
            auxiliary += [part for part in token.parts if len(part) > 3 and part[:4] != "http"]
            auxiliary.append(join_host(prefixes[0] if prefixes else key))
        elif kind == "ip" and len(token.text) == 15:  # It may be 12 digits in groups of three.
            auxiliary.append(token.text.replace(".", ""))


def join_host(host: str) -> str:
    """Return the key that `host` has where its top-level domain is not recognized."""
    return host.replace(".", "").replace("-", "")


def _get_domain_keys(host: str) -> list[str]:
    labels = host.split(".")
    if labels[-1].isdigit():
        return [host]
    return [".".join(labels[index:]) for index in range(len(labels) - 1)]


def get_code_keys(key: str, has_plus: bool) -> list[str]:
    """Return `key` and the shorter keys by which the same identifier is also known."""
    if key.isdigit():
        if len(key) in (15, 16) and not has_plus and key[0] != "0":
            return [key, f"*{key[-4:]}"]
        return [key, *get_indexed_phone_keys(key, has_plus)]
    unlabelled = key.lstrip(string.ascii_lowercase)
    number = unlabelled.partition("x")[0].removesuffix("e")  # Without a telephone extension.
    if len(number) >= 10 and number.isdigit():
        return [key, *get_code_keys(number, has_plus)]
    return [key, unlabelled] if len(unlabelled) >= MIN_IDENTIFIER_LENGTH else [key]


def _add_run_keys(text: str, run: Sequence[Token], auxiliary: list[str]) -> list[Token]:
    """Add the joined key of each range of groups in `run`; return the tokens to index alone too.

    A document does not mark where a spaced identifier ends ("1234 5678 3 times"), so each range
    is a candidate, unless it divides a card number, a sequence of single digits, or a telephone
    number from its country code.
    """
    keys = [get_group_key(token) for token in run]
    whole = "".join(keys)
    if whole.isalpha():
        return list(run)
    offsets = [0, *accumulate(map(len, keys))]
    has_pluses = [has_plus_prefix(text, token.start) for token in run]
    if offsets in _CARD_GROUP_OFFSETS and is_card_number(whole):
        auxiliary += get_code_keys(whole, has_pluses[0])
        return []
    boundaries = [i for i in range(1, len(run) - 1) if not _divides_digits(keys[i - 1], keys[i])]
    boundaries = [0, *boundaries, len(run) - 1, len(run)]
    # Shorter than an identifier, a range can be an amount such as "9 500".
    min_length = 4 if len(whole) < 9 else MIN_IDENTIFIER_LENGTH
    is_one_number = 9 <= len(whole) <= 11 and whole.isdigit()
    excluded = {i for i, token in enumerate(run) if is_one_number and token.kind == "code"}
    if not has_pluses[0]:
        auxiliary += [keys[i] for i in excluded if len(keys[i]) >= MIN_IDENTIFIER_LENGTH]
    national_end = 0
    for position, first in enumerate(boundaries[:-1]):
        if offsets[first] < national_end:
            excluded.add(first)
            continue
        if has_pluses[first] and len(keys[first]) <= 4 and whole[offsets[first] :][:10].isdigit():
            national_end = offsets[first] + (9 if len(whole) - offsets[first] >= 10 else 0)
        for last in boundaries[position + 1 : position + 1 + MAX_GROUP_COUNT]:
            key = whole[offsets[first] : offsets[last]]
            if len(key) > (MAX_GROUPED_DIGITS if key.isdigit() else MAX_GROUPED_LENGTH):
                break
            if last - first > 1 and len(key) >= min_length and not key.isalpha():
                auxiliary += get_code_keys(key, has_pluses[first])
    return [token for index, token in enumerate(run) if index not in excluded]


def _divides_digits(left: str, right: str) -> bool:
    return len(left) == len(right) == 1 and (left + right).isdigit()
