"""Decides which masked values stay searchable without a charge, although they are not shown.

Such a value may be ordinary, and is too hard to guess for a lookup to reveal a secret.
"""

import re
from bisect import bisect_left, bisect_right
from functools import lru_cache

from fedanswer.member.disclosure.shapes import Mask
from fedanswer.member.names.frequencies import get_frequencies
from fedanswer.member.text.scanning import Scan
from fedanswer.member.text.terms import hash_key
from fedanswer.member.text.values import Value, list_values

MIN_WORD_LENGTH = 2
MIN_SHORT_WORD_FREQUENCY, MIN_WORD_FREQUENCY = 1e-4, 1e-6  # Of up to three letters, and of more.
MAX_EVENT_LENGTH = 40

LONG_NUMBER = re.compile(r"\+?0{0,2}[1-9]\d{9,11}")
# Passwords have capitals, symbols, or digits that stand for letters.
_USER_NAME = re.compile(r"(?P<stem>[a-z]{4,24}|[a-z]{1,16}[._][a-z]{2,16})\d{1,4}[a-z]?")
_KEYBOARD_ROWS = "qwertyuiop asdfghjkl zxcvbnm abcdefghijklm qazwsxedc qweasdzxc"
# No word or sign assigns the next value: "PIN change: ", "OTP requested, " and "<sendOtp>".
_EVENT = re.compile(
    r"(?i)(?:(?:pin|otp|code) (?:change|reset|request(?:ed)?|(?:un)?(?:b?lock)(?:ed)?|failed|sent)"
    r"|(?:send|reset|request|unlock)(?:_?(?:pin|otp)| (?:pin|otp)(?=:))"
    r"|\b(?:for|by|from|on|at))\W{1,4}\Z"
)
_NEW_SECRET = re.compile(r"(?i)\b(?:to|sent)\W{1,4}\Z")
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
            mask = mask._replace(terms=tuple(terms))
        result.append(mask)
    return result


def _list_terms(text: str, value: Value, is_doubtful: bool) -> list[int]:
    """If `is_doubtful`, `value` begins a mask that no statement makes certain."""
    window = max(0, value.start - MAX_EVENT_LENGTH), value.start
    if value.kind in ("identifier", "account", "phone") and LONG_NUMBER.fullmatch(
        value.readings[0]
    ):
        # An event's number is an account or a telephone. Any other's end would shorten a guess.
        if is_doubtful and _EVENT.search(text, *window):
            return [value.terms[0], hash_key(f"last_four:{value.readings[0][-4:]}")]
        return value.terms[:1]
    is_user = is_doubtful and not _NEW_SECRET.search(text, *window)
    is_user = is_user and bool(
        _is_user_name(text[value.start : value.end]) or _OWNER.search(text, *window)
    )
    return value.terms[:1] if is_user or value.kind in ("email", "ip") else []


def _is_user_name(token: str) -> bool:
    """Return whether `token` is like "jdoe77x", and in no list of likely passwords."""
    if not (match := _USER_NAME.fullmatch(token)):
        return False
    stem = match["stem"]
    if not stem.isalpha():
        return True
    if any(get_frequencies(stem)) or stem[:4] in _KEYBOARD_ROWS or len(set(stem)) < 3:
        return False
    return not _is_phrase(stem)


@lru_cache(maxsize=1 << 10)
def _is_phrase(letters: str) -> bool:
    """Return whether `letters` are common words without spaces: "iloveyou"."""
    return not letters or any(
        _is_common_word(letters[:length]) and _is_phrase(letters[length:])
        for length in range(1, len(letters) + 1)
    )


def _is_common_word(word: str) -> bool:
    if len(word) < MIN_WORD_LENGTH:
        return word in "iu"
    frequencies = get_frequencies(word)
    minimum = MIN_SHORT_WORD_FREQUENCY if len(word) <= 3 else MIN_WORD_FREQUENCY
    return frequencies.word >= minimum and frequencies.is_word
