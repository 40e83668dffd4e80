"""Street addresses and post office boxes."""

import re
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from fedanswer.member.text.lexicon import (
    FUNCTION_WORDS,
    INNER_STREET_TYPES,
    STREET_TYPES,
    UNIT_TYPES,
    parse_groups,
    parse_words,
)
from fedanswer.member.text.words import compact_text, join_alternatives, split_words

# These are also ordinary words, so in lower case they may not be part of an address.
_AMBIGUOUS_TYPES = parse_words(
    "drive court place circle route square trail crossing way row loop close walk"
)
# So are these, even in capitals.
_AMBIGUOUS_INNER_TYPES = parse_words("park path run point view trace landing bend")
_DIRECTIONS = parse_groups(
    "n north, s south, e east, w west, ne northeast, nw northwest, se southeast, sw southwest"
)
_SPELLINGS = {
    **STREET_TYPES,
    **_DIRECTIONS,
    **parse_groups(
        """1 first, 2 second, 3 third, 4 fourth, 5 fifth, 6 sixth, 7 seventh, 8 eighth, 9 ninth,
        10 tenth, 11 eleventh, 12 twelfth, 13 thirteenth, 14 fourteenth, 15 fifteenth,
        16 sixteenth, 17 seventeenth, 18 eighteenth, 19 nineteenth, 20 twentieth, mt mount,
        ft fort, st saint, co county cty, jr junior"""
    ),
}
_STATE_CODES = parse_words(
    """AK AL AR AZ CA CO CT DC DE FL GA GU HI IA ID IL IN KS KY LA MA MD ME MI MN MO MS MT NC ND NE
    NH NJ NM NV NY OH OK OR PA PR RI SC SD TN TX UT VA VI VT WA WI WV WY"""
)
_DIRECTION = rf"(?:[ns]\.[ew]|{join_alternatives(_DIRECTIONS)})\b"
_NAME_WORD = (
    rf"(?!(?-i:{join_alternatives(FUNCTION_WORDS)})\b)"
    r"(?:[^\W\d_][\w'-]{0,24}\.?|\d{1,3}(?:st|nd|rd|th))"
)
_CONTINUATION = r"\.?,?\s{1,3}"
_UNIT_TYPE = join_alternatives(UNIT_TYPES)
_STREET_TYPE = (
    rf"(?:{join_alternatives(STREET_TYPES.keys() - INNER_STREET_TYPES)}"
    rf"|{join_alternatives(INNER_STREET_TYPES)}"
    rf"(?!\s(?:{_NAME_WORD}\s)?{join_alternatives(STREET_TYPES)}\b))"
)
_ADDRESS = rf"""(?=[\dp])(?<![\w$.,/-])
    (?: (?P<number>\d{{1,6}}(?:-\d{{1,4}}|[a-z])?),?\s
        (?:(?P<direction>{_DIRECTION})\.?\s)?
        (?P<street>(?:\d{{1,3}}\s|(?:{_NAME_WORD}\s){{1,4}}?|(?=(?:highway|hwy|route|rte)\ \d))
            {_STREET_TYPE}
          | (?!{join_alternatives(STREET_TYPES)}\b)
            (?P<untyped>{_NAME_WORD}(?:\s{_NAME_WORD})?)(?=,?\s{_UNIT_TYPE}\b))\b
        (?:(?:(?<=road|oute|hway)|(?<=\ rd|hwy|rte))\.?\ (?P<route>\d{{1,4}})\b(?![-/.,]\d))?
        (?:\.?\ (?P<suffix>{_DIRECTION})(?![-/']))?
      | (?:p\.?\ ?o\.?|post\ office)\ ?box\ \#?(?P<box>\d{{1,6}})\b)
    (?:{_CONTINUATION}(?:(?:{_UNIT_TYPE}|room|rm|pmb)\b\.?\ ?\#?|\#\ ?)
        (?P<unit>[a-z]?-?\d{{1,5}}(?:-?[a-z])?|[a-z])\b)?
    (?:{_CONTINUATION}(?P<city>(?-i:[A-Z][\w.'-]{{1,24}}(?:\ [A-Z][\w.'-]{{1,24}}){{0,2}}?))
        (?:,\ (?-i:[A-Z]{{2}})\b|\ (?-i:[A-Z]{{2}})(?=\ \d{{5}}\b|[.,;?]|$)
          | (?-i:(?<=[a-z])\ {join_alternatives(_STATE_CODES)}(?=\ [a-z]|[)\n]))))?
    (?:{_CONTINUATION}(?:(?:[a-z]{{2,20}},?\ ){{1,3}}(?<=\ [a-z]{{2}}\ )(?<!\ (?:to|of|on|is)\ ))?
        (?P<postal_code>\d{{5}})(?:-\d{{4}})?\b(?![-.,]?\d))?"""
_MAX_ADDRESS_LENGTH = 200
_CITY_AND_STATE = re.compile(r"(?:\w,|[A-Z][\w.]+|[Ss]tate:)\s([A-Z]{2})\W{1,3}\Z")
_ORDINAL_SUFFIX = re.compile(r"(?<=\d)(?:st|nd|rd|th)\b")


class Address(NamedTuple):
    """An address in canonical spelling. A field that the text omits is empty."""

    start: int
    end: int
    is_ambiguous: bool  # It may be prose, like "3 fake court summonses".
    has_type: bool  # False for "4417 N. Teutonia, Unit 12".
    street: str  # With its house number.
    direction: str
    route: str
    unit: str
    city: str
    postal_code: str

    def list_keys(self) -> list[str]:
        """Return the keys under which it is indexed, as consecutive terms."""
        fields = self.direction, self.route, self.unit, self.city, self.postal_code
        return [f"address:{self.street}", *[f"address_field:{field}" for field in fields]]


def _normalize_spelling(text: str) -> str:
    if not text:
        return text
    words = [_SPELLINGS.get(word, word) for word in split_words(text)]
    return _ORDINAL_SUFFIX.sub("", " ".join(words))


@cache
def _compile_pattern() -> re.Pattern[str]:
    return re.compile(_ADDRESS, re.IGNORECASE | re.VERBOSE)


def find_addresses(text: str) -> Iterator[Address]:
    """Yield the addresses of `text` in order."""
    return map(_parse_address, _compile_pattern().finditer(text))


def match_address(text: str, start: int, end: int) -> Address | None:
    """Return the first address that starts within `text[start:end]`, if there is one."""
    match = _compile_pattern().search(text, start, end + _MAX_ADDRESS_LENGTH)
    return _parse_address(match) if match and match.start() < end else None


def is_postal_code(text: str, start: int, end: int) -> bool:
    """Return whether `text[start:end]` follows a city and its state, or ends a street address."""
    window_start = max(0, start - _MAX_ADDRESS_LENGTH)
    if (match := _CITY_AND_STATE.search(text, window_start, start)) and match[1] in _STATE_CODES:
        return True
    addresses = _compile_pattern().finditer(text, window_start, end)
    return any(address.start("postal_code") == start for address in addresses)


def _parse_address(match: re.Match[str]) -> Address:
    fields = match.groupdict("")
    street = f"{fields['number']} {fields['street']}"
    street_type, has_type = street.rpartition(" ")[2], not fields["untyped"]
    is_word = street_type in _AMBIGUOUS_TYPES or (
        street_type.lower() in _AMBIGUOUS_INNER_TYPES and not street_type.istitle()
    )
    return Address(
        *match.span(),
        is_ambiguous=not has_type or (is_word and not (fields["unit"] or fields["postal_code"])),
        has_type=has_type,
        street=f"box {fields['box']}" if fields["box"] else _normalize_spelling(street),
        direction=_normalize_spelling(compact_text(fields["direction"] or fields["suffix"])),
        route=fields["route"],
        unit=compact_text(fields["unit"]),
        city=_normalize_spelling(fields["city"]),
        postal_code=fields["postal_code"],
    )
