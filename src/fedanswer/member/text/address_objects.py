"""The other fields of a street address that is a value of a pasted JSON object."""

import re

from fedanswer.member.text.words import compact_text

_MAX_DISTANCE = 400  # From the street to either end of its object.
_FIELD = re.compile(r"""["']([^"'\\:,]{1,41})\\?["'] ?: ?(?:\[\s*)?\\?["']?([^"'\\,]*)""")
_BRACE, _NESTED = re.compile("[{}]"), re.compile(r"(?<=: ){[^{}]*}|(?<=:){[^{}]*}")
_STREET_SUFFIX = re.compile(r"(?:street|address|addr|line|1)+$")
_STREET_VALUE = re.compile(r"\d+ \w")
# In the order in which `addresses` reads them.
_LABELLED_KEYS = {
    "": re.compile(r"(?:street|address|addr|line)+2"),
    "City: ": re.compile(r"(?:address|addr)?(?:city|town|locality)(?:name)?"),
    "State: ": re.compile(r"(?:address|addr)?(?:state|region|province)(?:code)?"),
    "Zip: ": re.compile(r"(?:address|addr)?(?:zip|postal|post)(?:code)?"),
}


def format_object_fields(text: str, start: int) -> str:
    """Return ", City: Dayton, State: OH" for the street at `start`, or "" if it is in no object.

    A key's prefix must be the street's, so "bank_city" is no field of "billing_street". A key
    without one belongs to the street too, unless the object has another street that it may fit.
    """
    if not text.endswith(('"', "'"), 0, start):
        return ""
    before = _BRACE.split(_NESTED.sub("", text[max(start - _MAX_DISTANCE, 0) : start]))[-1]
    after = _BRACE.split(_NESTED.sub("", text[start : start + _MAX_DISTANCE]))[0]
    fields = list(_FIELD.finditer(before + after))
    street = next((each for each in fields if each.start(2) == len(before)), None)
    if not street:
        return ""
    prefix = _STREET_SUFFIX.sub("", compact_text(street[1]))  # A masked key, as "line1", has none.
    values = {compact_text(each[1]): each[2].strip() for each in fields}
    own = {key.removeprefix(prefix): values[key] for key in values if key.startswith(prefix)}
    has_other_street = any(
        _STREET_VALUE.match(each[2]) and _STREET_SUFFIX.search(compact_text(each[1]))
        for each in fields
        if each is not street
    )
    values = own if has_other_street else values | own
    labelled = {
        label: value.upper()
        for label, pattern in _LABELLED_KEYS.items()
        for key, value in values.items()
        if value not in ("", "null") and pattern.fullmatch(key)
    }
    return "".join(f", {label}{value}" for label, value in labelled.items())
