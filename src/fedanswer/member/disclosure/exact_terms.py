"""Decides which masked values stay searchable without a charge, although they are not shown.

Such a value may be ordinary, and is too hard to guess for a lookup to reveal a secret.
"""

import re
from bisect import bisect_left, bisect_right

from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.scanning import Scan
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import Value, find_values, list_values

MAX_EVENT_LENGTH = 40

LONG_NUMBER = re.compile(r"\+?0{0,2}[1-9]\d{9,11}")
_USER_NAME = re.compile(r"[a-z][._]?(?P<surname>[a-z]{3,16})\d{1,4}[a-z]?")
# No word or sign assigns the next value: "PIN change: ", "OTP requested, " and "<sendOtp>".
_EVENT = re.compile(
    r"(?i)(?:(?:pin|otp|code) (?:change|reset|request(?:ed)?|(?:un)?(?:b?lock)(?:ed)?|failed|sent)"
    r"|(?:send|reset|request|unlock)(?:_?(?:pin|otp)| (?:pin|otp)(?=:))"
    r"|\b(?:for|by|from|on|at))\W{1,4}\Z"
)
_STATEMENT = re.compile(r"(?i)\bmy (?:pin|passcode|password) (?:is|was) \Z")
# No password is chosen at these events, unlike at a change.
_USER_EVENT = re.compile(
    r"(?i)(?:(?:reset|forgot|recover)[ _-]?password"
    r"|(?<!new )password[ _](?:reset|expired|locked|recovery))[^\w,.]{1,5}\Z"
)
# The next value is whose password it is, as in a log: "Failed password for ".
_OWNER = re.compile(
    r"(?i)(?:\b(?:failed|accepted|invalid|incorrect|wrong) password"
    r"|password[ _](?:reset|change|failure|expired)(?: requested)?) (?:for|by) \Z"
)


def add_exact_terms(scan: Scan, masks: list[Mask]) -> list[Mask]:
    """Keep the values under secrets' masks searchable, except one stated to be the secret."""
    if all(mask.rule != "secret" for mask in masks):
        return masks
    values = list_values(scan)
    starts, result = [value.start for value in values], []
    for mask in masks:
        if mask.rule == "secret":
            start = mask.start + (scan.text[mask.start] in "\"'")
            first = bisect_right(starts, start - (not mask.is_certain))
            hidden = [v for v in values[first : bisect_left(starts, mask.end)] if v.end <= mask.end]
            terms = [
                term
                for each in hidden
                for term in _list_terms(scan.text, each, each.start == start)
            ]
            written = scan.text[mask.start : mask.end]
            if not (hidden or mask.is_certain) and LONG_NUMBER.fullmatch(written):
                terms = find_values(written)[0].terms[:1]  # Its value began earlier: "03/02 N".
            mask = mask._replace(terms=(*mask.terms, *terms))
        result.append(mask)
    return result


def _list_terms(text: str, value: Value, is_doubtful: bool) -> list[int]:
    """If `is_doubtful`, `value` begins a mask that no statement makes certain."""
    window = max(0, value.start - MAX_EVENT_LENGTH), value.start
    if value.kind in ("identifier", "account", "phone") and LONG_NUMBER.fullmatch(
        value.readings[0]
    ):
        if not is_doubtful and _STATEMENT.search(text, *window):
            return []
        # An event's number is an account or a telephone. Any other's end would shorten a guess.
        if is_doubtful and _EVENT.search(text, *window):
            return [value.terms[0], hash_key(f"last_four:{value.readings[0][-4:]}")]
        return value.terms[:1]
    is_user = is_doubtful and bool(
        _OWNER.search(text, *window)
        or (_USER_EVENT.search(text, *window) and _is_user_name(text[value.start : value.end]))
    )
    return value.terms[:1] if is_user or value.kind in ("email", "ip") else []


def _is_user_name(token: str) -> bool:
    """Return whether `token` is an initial, a surname and digits, unlike "dragon1"."""
    if not (match := _USER_NAME.fullmatch(token)):
        return False
    letters = token[0] + match["surname"]
    return get_frequencies(match["surname"]).surname > 0 and not any(get_frequencies(letters))
