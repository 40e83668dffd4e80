"""The terms that each part of a subject searches. Names are searched by `member.names`.

The scanner gives the terms of most parts (`scanner.parts`). This module has the rules for the rest.
"""

import ipaddress
import re
from collections.abc import Callable
from functools import lru_cache

from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.text import internet
from fedanswer.member.text.addresses import find_addresses
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.lookups import NO_LOOKUP, classify_lookup
from fedanswer.member.text.scanner import codes
from fedanswer.member.text.scanner.entry_points import HAS_HINTS
from fedanswer.member.text.scanner.parts import COMPLETE, NEEDS_TEXT_RULES
from fedanswer.member.text.scanning import find_part_terms
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import Value, find_values
from fedanswer.member.text.words import compact_text, split_words, stem_word

Phrase = tuple[int, ...]
TextCheck = Callable[[str], bool]
_Lookup = tuple[list[Phrase], TextCheck | None]

# The term of every labelled birth date, and of every labelled routing number.
QUALIFIER_MARKERS = {kind: hash_key(f"marker:{kind}") for kind in ("birth_date", "routing_number")}

_CODE_KINDS = ("identifier", "account", "phone", "routing_number")
_MASK = re.compile(r"\*[-* ]*(?:\d{4})?")


def list_phrases(part: Part, lookup: int | None = None) -> list[Phrase]:
    """Return the alternative sequences of consecutive terms, or none if `part` is unsearchable.

    They reach the masked values that `lookup` was charged for, by default its `classify_lookup`.
    """
    return _create_lookup(part, classify_lookup(part) if lookup is None else lookup)[0]


def get_text_check(part: Part, lookup: int | None = None) -> TextCheck | None:
    """Return the test that a sentence with one of the phrases must also pass, if there is one."""
    return _create_lookup(part, classify_lookup(part) if lookup is None else lookup)[1]


def hash_date(value: str) -> int:
    """Return the term of an ISO date or of a year, without validating it."""
    return hash_key(f"date:{value}")


@lru_cache(maxsize=1)  # A part's check is asked for directly after its phrases.
def _create_lookup(part: Part, lookup: int) -> _Lookup:
    phrases, check = _read_part(part.kind, normalize_text(part.value), lookup)
    phrases = list(dict.fromkeys(phrases))
    if check is None or lookup != NO_LOOKUP:
        return phrases, None
    # A check must not confirm the digits that a masked card shows.
    return phrases, lambda sentence: check(_MASK.sub(";", sentence))


def _read_part(kind: PartKind, text: str, lookup: int) -> _Lookup:
    match kind:
        case "phrase":
            return _create_phrase_lookup(text)
        case "address":
            return _create_address_lookup(text)
        case "prefix":
            return _create_prefix_lookup(text)
        case "ip_range":
            return _create_range_lookup(text)
        case "amount":
            terms = find_part_terms(kind, text, lookup)[1]
            return list(zip(terms or find_part_terms(kind, f"${text}", lookup)[1])), None
    return _create_identifier_lookup(kind, text, lookup)


def _hash_keys(keys: list[str]) -> list[Phrase]:
    return [(hash_key(key),) for key in keys]


def _create_identifier_lookup(kind: PartKind, text: str, lookup: int) -> _Lookup:
    status, terms = find_part_terms(kind, text, lookup)
    if status & HAS_HINTS and lookup == NO_LOOKUP and (values := find_values(text)):
        value = max(values, key=lambda value: value.end - value.start)
        if value.kind == "address":
            return _create_address_lookup(text)
        if value.kind in ("email", "url", "ip"):
            return list(zip([value.terms[0], *_list_linked_terms(value, text)])), None
    phrases: list[Phrase] = list(zip(terms))
    if status & NEEDS_TEXT_RULES:  # A code word, or a handle.
        code = compact_text(text)
        phrases += _hash_keys([stem_word(code), code] if code else [])
        if lookup == NO_LOOKUP and "_" not in text and not text.startswith(("@", "$")):
            phrases += _create_phrase_lookup(text)[0]
    return phrases, None if status & ~HAS_HINTS == COMPLETE else _create_spelling_check(text)


def _list_linked_terms(value: Value, text: str) -> list[int]:
    """A chat link stands for its telephone number, and a block explorer's page for its wallet."""
    path = internet.get_embedded_text(text[value.start : value.end]) if value.kind == "url" else ""
    for inner in find_values(path)[-1:]:
        is_wallet = inner.kind == "identifier" and len(inner.readings[0]) >= codes.MIN_WALLET_LENGTH
        if inner.kind == "phone" or (is_wallet and "?" not in text):
            return find_part_terms("identifier", inner.readings[0], NO_LOOKUP)[1]
    return []


def _create_spelling_check(text: str) -> TextCheck:
    """Return a test for the characters of `text`, as whole words, however they are spaced."""
    pattern = f" {' ?'.join(map(re.escape, ''.join(_list_spellings(text))))} "
    return lambda sentence: bool(re.search(pattern, f" {' '.join(_list_spellings(sentence))} "))


def _list_spellings(text: str) -> list[str]:
    return split_words(text.replace(" & ", " and "))


def _create_phrase_lookup(text: str) -> _Lookup:
    terms = tuple(term for chunk in text.split() for term in list_word_terms(chunk))
    phrases = [terms] if terms else []
    # A long number is not among the words, and it is rarer than they are.
    for value in find_values(text):
        source = text[value.start : value.end]
        if not terms or (source.isdigit() and len(source) >= codes.MIN_WHOLE_LENGTH):
            phrases = [(value.terms[0],)]
    return phrases, _create_spelling_check(text)


def _create_address_lookup(text: str) -> _Lookup:
    address = next(find_addresses(text), None)
    if address is None:
        return _create_phrase_lookup(text.partition(",")[0] if re.match(r"[^,]*\d", text) else text)

    def check(sentence: str) -> bool:
        # None is found if the address continues in the next sentence, as "900 Co. Rd. 48" does.
        found = [other for other in find_addresses(sentence) if other.street == address.street]
        number = address.street.partition(" ")[0]
        return (
            any(map(address.agrees_with, found)) if found else number in split_words(sentence)[-4:]
        )

    return _hash_keys(address.list_keys()[:1]), check


def _create_prefix_lookup(text: str) -> _Lookup:
    prefix = compact_text(text)
    prefix = prefix.removeprefix("0x") if len(prefix) > codes.MAX_GROUP_LENGTH else prefix
    lengths = codes.SHORT_PREFIX_LENGTH, codes.LONG_PREFIX_LENGTH
    phrases = _hash_keys(
        [f"prefix:{prefix[:size]}" for size in lengths if size <= len(prefix)][-1:]
    )
    # The term shows where in a value the prefix starts: after any "0x" or country code.
    return phrases, lambda sentence: any(
        phrases[0][0] in value.terms and prefix in value.readings[0]
        for value in find_values(sentence)
        if value.kind in _CODE_KINDS
    )


def _create_range_lookup(text: str) -> _Lookup:
    try:
        network = ipaddress.ip_network(text, strict=False)
    except ValueError:
        return [], None
    keys = [
        internet.get_network_key(network.network_address, length)
        for length in internet.NETWORK_PREFIX_LENGTHS[network.version]
        if length <= network.prefixlen
    ]
    return _hash_keys(keys[-1:]), lambda sentence: any(
        ipaddress.ip_address(value.readings[0]) in network
        for value in find_values(sentence)
        if value.kind == "ip"
    )
