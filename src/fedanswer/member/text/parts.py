"""The terms that each part of a subject searches. Names are searched by `member.names`."""

import ipaddress
import re
from collections.abc import Callable
from functools import lru_cache

from fedanswer.common.protocol.query import Part
from fedanswer.member.disclosure import normalize_text
from fedanswer.member.text import internet
from fedanswer.member.text.addresses import find_addresses
from fedanswer.member.text.chunks import list_word_terms
from fedanswer.member.text.dates import parse_date
from fedanswer.member.text.identifiers import (
    MIN_WALLET_LENGTH,
    MIN_WHOLE_LENGTH,
    PREFIX_LENGTHS,
    get_identifier_key,
    list_prefixed_forms,
    normalize_code,
)
from fedanswer.member.text.lookups import (
    REQUIRED_LOOKUP,
    canonicalize_value,
    classify_lookup,
    has_masked_shape,
)
from fedanswer.member.text.phones import list_searched_phone_keys
from fedanswer.member.text.runs import is_complete_code
from fedanswer.member.text.terms import (
    MAX_AMOUNT_DIGITS,
    get_masked_key,
    get_masked_last_four_key,
    hash_key,
)
from fedanswer.member.text.values import Value, find_values, get_marker_key
from fedanswer.member.text.words import compact_text, split_words, stem_word

Phrase = tuple[int, ...]
TextCheck = Callable[[str], bool]
_Lookup = tuple[list[Phrase], TextCheck | None]

# The term of every labelled birth date, and of every labelled routing number.
QUALIFIER_MARKERS = {
    kind: hash_key(get_marker_key(kind)) for kind in ("birth_date", "routing_number")
}

_CODE_KINDS = ("identifier", "account", "phone", "routing_number")
_EXTENSION = re.compile(r"(?<=\d{4}),? ?\(?(?:x|ext|extension)\.? ?\d{1,5}\)?$", re.IGNORECASE)
_MASK = re.compile(r"\*[-* ]*+(?:\d{4})?")


def list_phrases(part: Part, lookup: int | None = None) -> list[Phrase]:
    """Return the alternative sequences of consecutive terms, or none if `part` is unsearchable."""
    return _create_lookup(part, classify_lookup(part) if lookup is None else lookup)[0]


def get_text_check(part: Part) -> TextCheck | None:
    """Return the test that a sentence with one of the phrases must also pass, if there is one."""
    return _create_lookup(part, classify_lookup(part))[1]


def hash_date(value: str) -> int:
    """Return the term of an ISO date or of a year, without validating it."""
    return hash_key(f"date:{value}")


@lru_cache(maxsize=1 << 12)
def _create_lookup(part: Part, lookup: int) -> _Lookup:
    phrases, check = _create_unmasked_lookup(part.kind, normalize_text(part.value))
    phrases = list(dict.fromkeys(phrases))
    # This is the only source of masked terms, and exactly these lookups are charged.
    if lookup == REQUIRED_LOOKUP and (phrases or part.kind != "card_last_four"):
        get_key = get_masked_last_four_key if part.kind == "card_last_four" else get_masked_key
        masked_phrases = _hash_keys([get_key(canonicalize_value(part.value))])
        return masked_phrases + (phrases[:1] if check else phrases), None
    if check is None:
        return phrases, None
    # A check must not confirm the digits that a masked card shows.
    return phrases, lambda sentence: check(_MASK.sub(";", sentence))


def _create_unmasked_lookup(kind: str, text: str) -> _Lookup:
    match kind:
        case "phrase":
            return _create_phrase_lookup(text)
        case "address":
            return _create_address_lookup(text)
        case "prefix":
            return _create_prefix_lookup(text)
        case "ip_range":
            return _create_range_lookup(text)
        case "birth_date":
            is_valid = re.fullmatch(r"\d{4}", text) or text in map(str, parse_date(text))
            return [(hash_date(text),)] if is_valid else [], None
        case "last_four" | "card_last_four":
            keys = [f"{kind}:{digits}" for digits in re.findall(r"(?<!\d)\d{4}$", text)]
        case "amount":
            values = [*find_values(text), *find_values(f"${text}")]
            keys = [f"amount:{value.readings[0]}" for value in values if value.kind == "amount"][:1]
        case "tax_id" if has_masked_shape(text):
            keys = []  # An unmasked number of this shape is labelled as something else.
        case _:
            return _create_identifier_lookup(kind, text)
    return _hash_keys(keys), None


def _hash_keys(keys: list[str]) -> list[Phrase]:
    return [(hash_key(key),) for key in keys]


def _create_identifier_lookup(kind: str, text: str) -> _Lookup:
    number = _EXTENSION.sub("", text)
    if kind in ("identifier", "phone") and re.fullmatch(r"\d{10,13}", compact_text(number)):
        text = number.replace(", ", " ")
    code, values = compact_text(text), find_values(text)
    if not values or (values[0].kind == "handle" and code.isalpha()):
        phrases = _hash_keys([stem_word(code), code] if code else [])
        if not values and "_" not in text:
            phrases += _create_phrase_lookup(text)[0]
        return phrases, _create_spelling_check(text)
    value = max(values, key=lambda value: value.end - value.start)
    if value.kind == "address":
        return _create_address_lookup(text)
    keys = _list_searched_keys(kind, value, text)
    before, after = text[: value.start], text[value.end :]
    if value.kind in ("email", "url", "ip") or _is_wallet(value):
        return _hash_keys(keys), None
    is_labelled = value.kind != "identifier" or is_complete_code(value.readings[0])
    if (rest := compact_text(before + after)) and not (is_labelled and rest.isalpha()):
        # Text that is more than one value is found by the longest, and confirmed by spelling.
        return _hash_keys([get_identifier_key(code), *keys]), _create_spelling_check(text)
    return _hash_keys(keys if value.kind == "amount" else [get_identifier_key(code), *keys]), None


def _list_searched_keys(kind: str, value: Value, text: str) -> list[str]:
    reading = value.readings[0]
    if value.kind in _CODE_KINDS:
        code = reading.removeprefix("+")
        keys = [get_identifier_key(code)]
        if code.isdigit() and (kind in ("identifier", "phone") or code != reading):
            keys += list_searched_phone_keys(code, has_plus=code != reading)
        if text.isdigit() and kind == "identifier" and len(text) <= MAX_AMOUNT_DIGITS:
            keys.append(f"amount:{text}")
        return keys
    if value.kind == "url":
        # A chat link stands for its telephone number, and a block explorer's page for its wallet.
        embedded_text = internet.get_embedded_text(text[value.start : value.end])
        return [f"internet:{reading}"] + [
            key
            for inner in find_values(embedded_text)[-1:]
            if inner.kind == "phone" or ("?" not in text and _is_wallet(inner))
            for key in _list_searched_keys(kind, inner, embedded_text)
        ]
    if value.kind == "email":
        return [f"internet:{reading}"]
    if value.kind == "amount":
        return value.keys[:1] if kind == "identifier" else value.keys
    return [key for key in value.keys if not key.startswith(("network:", "marker:"))]


def _is_wallet(value: Value) -> bool:
    return value.kind == "identifier" and len(value.readings[0]) >= MIN_WALLET_LENGTH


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
        if not terms or (source.isdigit() and len(source) >= MIN_WHOLE_LENGTH):
            phrases = _hash_keys(_list_searched_keys("phrase", value, text))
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

    return _hash_keys([f"address:{address.street}"]), check


def _create_prefix_lookup(text: str) -> _Lookup:
    prefix = normalize_code(compact_text(text))
    keys = [f"prefix:{prefix[:size]}" for size in PREFIX_LENGTHS if size <= len(prefix)]
    return _hash_keys(keys[-1:]), lambda sentence: any(
        form.startswith(prefix)
        for value in find_values(sentence)
        if value.kind in _CODE_KINDS
        for form in list_prefixed_forms(value.readings[0])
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
