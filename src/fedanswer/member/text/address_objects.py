"""The other fields of a street address that is a value of a pasted JSON object."""

import re

from fedanswer.member.text.words import compact_text

_MAX_DISTANCE = 400  # From the street to either end of its object.
_FIELD = re.compile(r"""["'](\w[\w .-]{0,40})\\?["'] ?: ?\\?["']?([^"'\\,]*)""")
_STREET_SUFFIX = re.compile(r"(?:street|address|addr|line|1)+$")
# In the order in which `addresses` reads them.
_LABELLED_KEYS = {
    "": re.compile(r"(?:street|address|addr|line)+2"),
    "City: ": re.compile(r"(?:address|addr)?(?:city|town|locality)(?:name)?"),
    "State: ": re.compile(r"(?:address|addr)?(?:state|region|province)(?:code)?"),
    "Zip: ": re.compile(r"(?:address|addr)?(?:zip|postal|post)(?:code)?"),
}


def format_object_fields(text: str, start: int) -> str:
    """Return ", City: Dayton, State: OH" for the street at `start`, or "" if it is in no object.

    A key's prefix must be the street's or empty, so "bank_city" is no field of "billing_street".
    """
    if not text.endswith(('"', "'"), 0, start):
        return ""
    before = re.split("[{}]", text[max(start - _MAX_DISTANCE, 0) : start])[-1]
    after = re.split("[{}]", text[start : start + _MAX_DISTANCE])[0]
    fields = list(_FIELD.finditer(before + after))
    street_key = next(
        (compact_text(each[1]) for each in fields if each.start(2) == len(before)), ""
    )
    if not street_key:
        return ""
    prefix = _STREET_SUFFIX.sub("", street_key)
    values = {compact_text(each[1]): each[2].strip() for each in fields}
    values |= {
        key.removeprefix(prefix): value for key, value in values.items() if key.startswith(prefix)
    }
    labelled = {
        label: value.upper()
        for label, pattern in _LABELLED_KEYS.items()
        for key, value in values.items()
        if value not in ("", "null") and pattern.fullmatch(key)
    }
    return "".join(f", {label}{value}" for label, value in labelled.items())
