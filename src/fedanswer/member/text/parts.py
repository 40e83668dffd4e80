"""The terms that each part of a subject searches.

The scanner gives the terms of most parts (`scanner.parts`). This module has the rules for the rest.
"""

import ipaddress
import re
from array import array
from typing import NamedTuple

from fedanswer.common.protocol.query import Part, PartKind
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.text import internet
from fedanswer.member.text.addresses import find_addresses
from fedanswer.member.text.checks import TextCheck
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.lookups import NO_LOOKUP, classify_lookup
from fedanswer.member.text.scanner import codes
from fedanswer.member.text.scanner.entry_points import HAS_HINTS
from fedanswer.member.text.scanner.parts import COMPLETE, NEEDS_TEXT_RULES
from fedanswer.member.text.scanning import find_part_terms
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import Value, find_values
from fedanswer.member.text.words import compact_text, stem_word

Phrase = tuple[int, ...]


class Lookup(NamedTuple):
    """Alternative sequences of consecutive terms, and what a sentence with one must also pass."""

    phrases: list[Phrase]
    check: TextCheck = TextCheck.NONE
    argument: bytes = b""


def create_lookup(part: Part, lookup: int = NO_LOOKUP) -> Lookup:
    """Return how to find `part`. It reaches the masked values that `lookup` was charged for."""
    phrases, check, argument = _read_part(part.kind, normalize_text(part.value), lookup)
    phrases = list(dict.fromkeys(phrases))
    return Lookup(phrases, check, argument) if lookup == NO_LOOKUP else Lookup(phrases)


def list_phrases(part: Part, lookup: int | None = None) -> list[Phrase]:
    """Return the phrases of `part`, or none if it is unsearchable. `lookup` defaults to its own."""
    return create_lookup(part, classify_lookup(part) if lookup is None else lookup).phrases


def _read_part(kind: PartKind, text: str, lookup: int) -> Lookup:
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
            return Lookup(list(zip(terms or find_part_terms(kind, f"${text}", lookup)[1])))
    return _create_identifier_lookup(kind, text, lookup)


def _hash_keys(keys: list[str]) -> list[Phrase]:
    return [(hash_key(key),) for key in keys]


def _create_identifier_lookup(kind: PartKind, text: str, lookup: int) -> Lookup:
    status, terms = find_part_terms(kind, text, lookup)
    if spellings := internet.list_host_spellings(text):
        terms += [term for each in spellings for term in find_part_terms(kind, each, lookup)[1]]
        status = COMPLETE | status & HAS_HINTS
    if status & HAS_HINTS and (values := find_values(text)):
        value = max(values, key=lambda value: value.end - value.start)
        if value.kind == "address" and lookup == NO_LOOKUP:
            return _create_address_lookup(text)
        if value.kind in ("email", "url", "ip"):  # "5(.)14(.)126(.)24" also has a masked shape.
            terms = [] if lookup == NO_LOOKUP else terms
            return Lookup(list(zip([value.terms[0], *_list_linked_terms(value, text), *terms])))
    phrases: list[Phrase] = list(zip(terms))
    if status & NEEDS_TEXT_RULES and lookup == NO_LOOKUP:  # A code word, or a handle.
        code = compact_text(text)
        phrases += _hash_keys([stem_word(code), code] if code else [])
        if "_" not in text and not text.startswith(("@", "$")):
            phrases += _create_phrase_lookup(text)[0]
    return Lookup(phrases) if status & ~HAS_HINTS == COMPLETE else _require_spelling(phrases, text)


def _list_linked_terms(value: Value, text: str) -> list[int]:
    """A chat link stands for its telephone number, and a block explorer's page for its wallet."""
    path = internet.get_embedded_text(text[value.start : value.end]) if value.kind == "url" else ""
    for inner in find_values(path)[-1:]:
        is_wallet = inner.kind == "identifier" and len(inner.readings[0]) >= codes.MIN_WALLET_LENGTH
        if inner.kind == "phone" or (is_wallet and "?" not in text):
            return find_part_terms("identifier", inner.readings[0], NO_LOOKUP)[1]
    return []


def _require_spelling(phrases: list[Phrase], text: str) -> Lookup:
    return Lookup(phrases, TextCheck.SPELLING, text.replace(" & ", " and ").encode())


def _create_phrase_lookup(text: str) -> Lookup:
    terms = tuple(term for chunk in text.split() for term in list_word_terms(chunk))
    phrases = [terms] if terms else []
    # A long number is not among the words, and it is rarer than they are.
    for value in find_values(text):
        source = text[value.start : value.end]
        if not terms or (source.isdigit() and len(source) >= codes.MIN_WHOLE_LENGTH):
            phrases = [(value.terms[0],)]
    return _require_spelling(phrases, text)


def _create_address_lookup(text: str) -> Lookup:
    address = next(find_addresses(text), None)
    if address is None or not address.has_type:
        return _create_phrase_lookup(text.partition(",")[0] if re.match(r"[^,]*\d", text) else text)
    street, *fields = address.list_terms()
    phrases: list[Phrase] = [(street,)]
    fields.append(hash_key(f"street_start:{address.street_start}"))
    # A record can omit the type of a named street. Only a unit then shows that it is an address.
    if address.street_start:
        phrases += _hash_keys([f"address:{address.street.rpartition(' ')[0]}"])
        phrases.append((fields[-1],))
    return Lookup(phrases, TextCheck.ADDRESS, array("Q", fields).tobytes())


def _create_prefix_lookup(text: str) -> Lookup:
    prefix = compact_text(text)
    prefix = prefix.removeprefix("0x") if len(prefix) > codes.MAX_GROUP_LENGTH else prefix
    lengths = codes.SHORT_PREFIX_LENGTH, codes.LONG_PREFIX_LENGTH
    phrases = _hash_keys(
        [f"prefix:{prefix[:size]}" for size in lengths if size <= len(prefix)][-1:]
    )
    return Lookup(phrases, TextCheck.PREFIX, prefix.encode())


def _create_range_lookup(text: str) -> Lookup:
    try:
        network = ipaddress.ip_network(text, strict=False)
    except ValueError:
        return Lookup([])
    if network.prefixlen < internet.NETWORK_PREFIX_LENGTHS[network.version][0]:
        return Lookup([])
    length = -(-network.prefixlen // 8) * 8  # Networks are indexed for whole bytes.
    addresses = [subnet.network_address for subnet in network.subnets(new_prefix=length)]
    if length == network.max_prefixlen:
        return Lookup(_hash_keys([f"internet:{address}" for address in addresses]))
    return Lookup(_hash_keys([internet.get_network_key(address, length) for address in addresses]))
