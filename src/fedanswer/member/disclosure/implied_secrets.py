"""Finds the secrets that a phrase or an ambiguous label marks only if the value has their shape.

`CID 917` is a security code, and `CID 48392017` is a customer. Each shape is that of a short
identifier or a user name, for which an answer says that secrets were not searched.
"""

import re
from collections.abc import Iterator

from fedanswer.member.disclosure.shapes import Mask

_START = r"(?<![\w$#.,/-])"
_END = r"(?![\w@%]|[-.,/: ]\d|[-.][A-Za-z])"
_PASSWORD = r"(?=[A-Za-z]{3,24}[!@#$%&*]?\d)(?=\w*[a-z]{2})[A-Za-z\d!#$%&*]{6,24}"
_CODE = r"(?:\d{4,6}|\d{3}[ -]\d{3})"
# A pattern is tried only in a text with one of its substrings. Its group is the secret.
_SOURCES = {
    (" to verify", " to auth", " to log", " to sign", " to reset", " to confirm"): (
        rf"\b(?:[Uu]se|[Ee]nter|[Tt]ype) ({_CODE}) to (?:log ?[io]n|sign[ -]?in|authenticate"
        r"|(?:verify|confirm|reset|authori[sz]e) (?:your|this|it's you))\b"
    ),
    (" is your ",): (
        rf"{_START}(?:G-)?({_CODE}|\d{{7,8}}(?= is your (?:[\w-]+ ){{0,3}}verification)) is your "
        r"(?:(?:[A-Z][\w.&']*|verification|security|login|sign-in|one-time|authentication) ){0,4}"
        r"(?<![Zz]ip )(?<!ZIP )(?:code|passcode|OTP|PIN)\b"
    ),
    ("last four", "last 4"): (  # The reply gives an account first.
        r"last (?:four|4)(?: digits)? of (?:your|the) (?i:social|ssn)[^.?\n]{0,30}[.?]\s"
        rf"[^\n?]{{0,60}}?\d{{5}}(?:,|,? and) (\d{{4}}){_END}"
        r"(?! (?!I think|thank|(?:is|for) (?:the|my) |\w+:)\w)"  # The digits end the reply.
    ),
    ("CID",): rf"\bCID(?: is| was|:| ?[#=])? ?(\d{{3,4}}){_END}",
    ("NIP",): rf"\bNIP(?: es| era| is|:| ?=)? (\d{{4,6}}){_END}",
    ("clave", "Clave"): (
        r"(?:\b(?:[MmSsTt][iu]|[Nn]ueva) clave|\b[Cc]lave (?:de acceso|secreta|personal))"
        rf"(?: es| era|:) (\d{{4,6}}|{_PASSWORD}){_END}"
    ),
    ("ass - ",): (
        r"(?:(?m:^)|\b(?i:user(?: ?name)?|login|e-?mail)(?: -|:) \S{1,64} )"
        rf"[Pp]ass - ({_PASSWORD}){_END}"
    ),
}
_RULES = [(substrings, re.compile(source)) for substrings, source in _SOURCES.items()]


def find_implied_secrets(text: str) -> Iterator[Mask]:
    for substrings, pattern in _RULES:
        if any(map(text.__contains__, substrings)):
            yield from (Mask(*match.span(1), "secret") for match in pattern.finditer(text))
