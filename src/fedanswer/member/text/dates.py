"""Calendar dates with a day, a month and a year."""

import re
from contextlib import suppress
from datetime import date

from fedanswer.member.text.lexicon import MONTHS
from fedanswer.member.text.words import join_alternatives

# A two-digit year is the latest such year that is not after these.
LATEST_YEAR = 2049
LATEST_BIRTH_YEAR = 2024

_MONTH = join_alternatives(MONTHS)
_YEAR = r"(?:1\d|20)\d\d"
_DAY = r"\d\d?(?:st|nd|rd|th)?"
DATE_PATTERN = rf"""(?:
      {_YEAR}(?:-\d\d?-|/\d\d?/|\.\d\d?\.)\d\d?(?:T\d\d:[\d:.]{{2,15}}Z?)?
    | \d\d?/\d\d?/(?:{_YEAR}|\d\d)
    | \d\d?(?:-\d\d?-|\.\d\d?\.)(?:{_YEAR}|\d\d(?!\ \d{{8}}))  # Not a sort code and its account.
    | {_DAY}\ (?:of\ )?{_MONTH}\.?,?\ {_YEAR}
    | \d\d?[-/]?{_MONTH}[-/]?(?:{_YEAR}|\d\d)
    | {_MONTH}\.?\ {_DAY},?\ {_YEAR}
)(?![a-z\d]|[-./]\d(?!\d?/)|-[a-z])"""
_FIELD = re.compile(rf"\d+|{_MONTH}")
_EIGHT_DIGIT_LAYOUTS = (r"(\d{4})(\d\d)(\d\d)", r"(\d\d)(\d\d)(\d{4})")


def parse_date(text: str, latest_year: int = LATEST_YEAR) -> list[date]:
    """Return the valid readings of `text`: two for "3/1/26", with the month-first one first."""
    fields = _FIELD.findall(text.lower())[:3]
    if len(fields) < 3:
        matches = filter(None, [re.fullmatch(layout, text) for layout in _EIGHT_DIGIT_LAYOUTS])
        return [item for match in matches for item in parse_date("-".join(match.groups()))]
    if len(fields[0]) == 4 and fields[0].isdigit():
        orders = [fields]
    else:
        orders = [[fields[2], fields[0], fields[1]], fields[::-1]]
    readings = []
    for year, month, day in orders:
        with suppress(ValueError, OverflowError):
            full_year = (
                int(year) if len(year) > 2 else latest_year - (latest_year - int(year)) % 100
            )
            readings.append(date(full_year, MONTHS.get(month) or int(month), int(day)))
    return list(dict.fromkeys(readings))
