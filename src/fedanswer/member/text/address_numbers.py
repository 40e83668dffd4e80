"""The ZIP codes and five-digit house numbers of a text, whose last four digits end no account."""

import re
from collections.abc import Iterable
from functools import cache

from fedanswer.member.text import layout
from fedanswer.member.text.addresses import STATE_CODE, STATE_NAME, match_address
from fedanswer.member.text.scanning import Scan, unpack_rows
from fedanswer.member.text.terms import hash_key

# It starts with a character class, which `re` finds several times faster than a repetition.
_NUMBER = re.compile(r"[0-9](?<!\w[0-9])[0-9]{4}(?:-[0-9]{4})?\b")
_MAX_LABEL_LENGTH = 20


@cache
def _compile_label() -> re.Pattern[str]:
    """Without its comma, a state may be another word, as in "Wire TX 38170". Five always may."""
    state = rf"(?!CO|ID|IN|OK|OR){STATE_CODE}|(?=[A-Z])(?i:{STATE_NAME})"
    return re.compile(rf"(?:(?<!\d), (?:{state}),?|\b(?i:zip(?: ?code)?|postal code):?) {{1,2}}\Z")


def _list_number_ends(text: str, address_starts: Iterable[int]) -> set[int]:
    ends = {
        match.end()
        for match in _NUMBER.finditer(text)
        if _compile_label().search(text, max(match.start() - _MAX_LABEL_LENGTH, 0), match.start())
    }
    for start in address_starts:
        address = match_address(text, start, start + 1)
        if address and not address.is_ambiguous and (address.city or address.postal_code):
            ends.update(match.end() for match in _NUMBER.finditer(text, start, address.end))
    return ends


def erase_address_endings(scan: Scan, address_starts: Iterable[int]) -> bytes:
    """Return `scan.terms` with a zero for the last four digits of each number of an address."""
    if not (
        scan.cues & layout.ZIP_CODE_CUE and (ends := _list_number_ends(scan.text, address_starts))
    ):
        return scan.terms
    terms = memoryview(bytearray(scan.terms)).cast("q")
    for kind, _, end, *_, term_start, term_end, _, _ in unpack_rows(layout.ValueRow, scan.values):
        if kind == layout.IDENTIFIER and end in ends:
            ending = hash_key(f"last_four:{scan.text[end - 4 : end]}")
            for index in range(term_start, term_end):
                terms[index] *= terms[index] != ending
    return terms.tobytes()
