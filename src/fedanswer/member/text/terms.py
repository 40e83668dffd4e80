"""Terms: the 64-bit hashes under which keys are indexed.

A word's key is its stem. Any other key starts with its kind and a colon, which no word contains,
so a lookup of one kind never reaches another.
"""

from functools import lru_cache

from xxhash import xxh3_64_intdigest

from fedanswer.member.text.layout import MAX_AMOUNT_DIGITS, MIN_AMOUNT_DIGITS
from fedanswer.member.text.words import split_words, stem_word


def hash_key(key: str) -> int:
    """Return the term of `key`. It is never zero, and bit 63, which marks name terms, is clear."""
    return xxh3_64_intdigest(key.encode()) >> 1 or 1


def get_masked_key(value: str) -> str:
    """Return the key of the canonical `value` of a card number, tax ID or identity number.

    The kinds share a key, because a document often does not say which of them a number is.
    """
    return f"masked:{value}"


def get_masked_shape_key(value: str) -> str:
    """Return the second key of a value that no adjacent label shows to be a card or a tax ID."""
    return f"masked_shape:{value.lstrip('0')}"


def get_masked_last_four_key(card_number: str) -> str:
    """Return the key of the last four digits of a masked card."""
    return f"masked_last_four:{card_number[-4:]}"


@lru_cache(maxsize=1 << 14)
def hash_word(word: str) -> int:
    """Return the term of one pattern word, in any case and with any accents."""
    folded = "".join(split_words(word))
    integer = folded.partition(".")[0]
    if integer.isdigit() and MIN_AMOUNT_DIGITS <= len(integer) <= MAX_AMOUNT_DIGITS:
        return hash_key(f"amount:{folded}")
    return hash_key(stem_word(folded))
