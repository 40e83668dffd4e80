"""The values in normalized text: identifiers, addresses, amounts and dates.

The scanner reads most of them. It gives only a hint of a street address, a spelled internet
address, a URL's path or an IPv6 address, which are read here. Those overlap the scanner's own
values, and a document is indexed under both.
"""

import ipaddress
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import Literal, get_args

import msgspec

from fedanswer.member.text import internet, layout
from fedanswer.member.text.addresses import match_address
from fedanswer.member.text.scanning import Scan, decode_label_kinds, scan_text, unpack_rows
from fedanswer.member.text.spelling import find_spelled_addresses
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.words import fold_text

# In the order of the kinds in `layout`.
ValueKind = Literal[
    "identifier",  # Any other run of groups that has a digit, however short.
    "account",
    "routing_number",
    "phone",
    "birth_date",
    "last_four",
    "date",
    "amount",
    "email",
    "url",
    "ip",
    "handle",
    "address",
]

_KINDS: tuple[ValueKind, ...] = get_args(ValueKind)
_MAX_URL_DEPTH = 2
_DATE_LENGTH = len("1984-02-07")


class Value(msgspec.Struct, gc=False):
    """A span of text, without its label.

    `readings` are its canonical forms: two for an ambiguous date, and otherwise one. A document
    that holds it is indexed under `terms`, of which the first is that of the exact value. `labels`
    are the kinds of the labels before it in its clause.
    """

    start: int
    end: int
    kind: ValueKind
    readings: Sequence[str]
    terms: list[int]
    labels: frozenset[str] = frozenset()

    def __repr__(self) -> str:
        return f"Value({self.start}, {self.end}, {self.kind!r})"


def find_values(text: str) -> list[Value]:
    """Return the values of `text` in order. Of those that overlap, the first and longest counts."""
    return list_values(scan_text(text))


def list_values(scan: Scan) -> list[Value]:
    """Return the `find_values` of a text that is already scanned."""
    values: list[Value] = []
    candidates = [*read_hints(scan, is_strict=True), *_convert_rows(scan)]
    for value in sorted(
        candidates, key=lambda item: (item.start, -item.end, item.kind != "amount")
    ):
        if not values or value.start >= values[-1].end:
            values.append(value)
        elif (value.start, value.end) == (values[-1].start, values[-1].end):
            values[-1].terms += value.terms
            values[-1].labels = value.labels
    return values


def _convert_rows(scan: Scan) -> Iterator[Value]:
    terms = memoryview(scan.terms).cast("q")
    for kind, start, end, _, _, *ranges, labels, is_tentative in unpack_rows(
        layout.ValueRow, scan.values
    ):
        if is_tentative:
            continue
        readings = [reading := scan.readings[ranges[0] : ranges[1]].decode("latin-1")]
        if kind in (layout.DATE, layout.BIRTH_DATE) and len(reading) > _DATE_LENGTH:
            readings = [reading[:_DATE_LENGTH], reading[_DATE_LENGTH:]]
        elif kind == layout.ROUTING_NUMBER:
            readings = [reading.zfill(9)]
        elif kind == layout.PHONE and "+" in scan.text[start:end]:
            readings = [f"+{reading}"]
        elif not reading.isascii():
            readings = [fold_text(scan.text[start:end])]
        own_terms = terms[ranges[2] : ranges[3]].tolist()
        yield Value(start, end, _KINDS[kind], readings, own_terms, decode_label_kinds(labels))


def read_hints(scan: Scan, is_strict: bool, url_depth: int = 0) -> Iterator[Value]:
    """Yield the values at the hints of `scan`, without those that may be prose if `is_strict`.

    `url_depth` counts the URLs around the text.
    """
    spelled_offsets, period_offsets = [], [-1]
    address_end = 0
    for kind, start, end in unpack_rows(layout.Hint, scan.hints):
        if kind == layout.SPELLING_HINT:
            spelled_offsets.append(start)
        elif kind == layout.PERIOD_HINT:
            period_offsets.append(start)
        elif kind == layout.PATH_HINT:
            yield _read_url(scan.text, start, end, url_depth)
        elif kind == layout.IPV6_HINT:
            ip_address = ipaddress.IPv6Address(fold_text(scan.text[start:end]).partition("]")[0])
            keys = [f"internet:{ip_address}", *internet.list_network_keys(ip_address)]
            yield Value(start, end, "ip", [str(ip_address)], list(map(hash_key, keys)))
        elif kind == layout.ADDRESS_HINT and (
            address := match_address(scan.text, max(start, address_end), end)
        ):
            # An address without a street type hides no other: "12 Acme Suite 200 Main St".
            address_end = address.end if address.has_type else address.start + 1
            if not (is_strict and address.is_ambiguous):
                terms = address.list_index_terms()
                yield Value(address.start, address.end, "address", [address.street], terms)
    if spelled_offsets and url_depth == 0:
        sentences = pairwise([*period_offsets, len(scan.text)])
        text = ",".join([scan.text[period + 1 : end] for period, end in sentences])
        yield from _read_spelled_addresses(text, spelled_offsets, is_strict)


def _read_nested_values(text: str, url_depth: int) -> list[Value]:
    scan = scan_text(text)
    return [*read_hints(scan, True, url_depth + 1), *_convert_rows(scan)]


def _read_url(text: str, start: int, end: int, url_depth: int) -> Value:
    """Return a URL that has a path. The scanner has the terms of its host."""
    url = text[start:end]
    target = internet.unwrap_url(url)
    reading = internet.normalize_url(target)
    scopes = [reading, *internet.list_path_scopes(internet.normalize_url(url))]
    terms = [hash_key(f"internet:{scope}") for scope in scopes]
    if url_depth < _MAX_URL_DEPTH:
        nested_text = internet.get_embedded_text(url) + (f" {target}" if target != url else "")
        for value in _read_nested_values(nested_text, url_depth):
            terms += value.terms
    return Value(start, end, "url", [reading], list(dict.fromkeys(terms)))


def _read_spelled_addresses(text: str, offsets: list[int], is_strict: bool) -> Iterator[Value]:
    for start, end, address, is_certain in find_spelled_addresses(text, offsets):
        if is_certain or not is_strict:
            for value in _read_nested_values(address, url_depth=0):
                if value.kind in ("email", "url", "ip"):
                    yield Value(start, end, value.kind, value.readings, value.terms)
