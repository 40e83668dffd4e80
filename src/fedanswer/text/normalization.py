"""Unicode normalization, so that equal text has equal keys however it was typed."""

import re
import unicodedata

DASHES = "\u2010\u2011\u2012\u2013\u2014\u2015\u2212"
CLAUSE_DASHES = "\u2014\u2015"  # Unlike a hyphen, an em dash separates words.
INVISIBLE_CHARACTERS = "\u00ad\u200b\u200c\u200d\u200e\u200f\u202a\u202b\u202c\u202d\u2060\ufeff"

_PUNCTUATION = str.maketrans(
    dict.fromkeys(DASHES + "\u00b7", "-")
    | dict.fromkeys(CLAUSE_DASHES, " ")
    | dict.fromkeys("\u2018\u2019\u02bb\u02bc\u00b4", "'")
    | dict.fromkeys("\u201c\u201d\u201e\u00ab\u00bb", '"')
    | dict.fromkeys(INVISIBLE_CHARACTERS + "\u2122", "")
)
# Lower-case letters that have no Unicode decomposition to their conventional ASCII spelling.
_LETTERS = str.maketrans(
    {
        "ø": "o",
        "ł": "l",
        "đ": "d",
        "ð": "d",
        "þ": "th",
        "æ": "ae",
        "œ": "oe",
        "\u0131": "i",
        "ħ": "h",
    }
)
_ACCENT = re.compile("[\u0300-\u036f\u0591-\u05c7\u0640\u064b-\u065f]")
# Normalization sorts consecutive combining marks in quadratic time.
_EXCESS_MARKS = re.compile(r"([^\w\s\x00-\x7f]{30})[^\w\s\x00-\x7f]+")
_NON_ASCII_DIGIT = re.compile(r"[^\D0-9]")
_BRACKETED_SEPARATOR = re.compile(r"[\[({](?i:(\.|dot)|(@|at)|:)[\])}]")
_DEFANGED = re.compile(f" ?{_BRACKETED_SEPARATOR.pattern} ?")
_SPELLED_ADDRESS = re.compile(
    r"(?<![\w.-])(?:(?:[\w.-]{1,64}+ (?:dot|underscore|dash) ){0,4}[\w.-]{1,64}+ (?:at|@) )?"
    r"(?:[\w@.-]{1,64}+ dot ){1,4}[a-z]{2,24}\b(?! (?:at|dot) \S{1,64} dot )"
    r"|(?<=\w) @ (?=[\w-]{1,63}+\.[a-z])",
    re.IGNORECASE,
)
_SPACED_INITIALS = re.compile(r"(?<![\w'])([A-Za-z]) & ([A-Za-z])(?![\w'])")
_SPELLED_SEPARATORS = {"dot": ".", "at": "@", "underscore": "_", "dash": "-"}


def normalize_text(text: str) -> str:
    """Return `text` with ASCII digits and punctuation and no defanging; keep case and accents."""
    if not text.isascii():
        text = _EXCESS_MARKS.sub(r"\1", text.translate(_PUNCTUATION))
        text = unicodedata.normalize("NFKC", text)
        text = _NON_ASCII_DIGIT.sub(lambda match: str(int(match[0])), text)
    if _BRACKETED_SEPARATOR.search(text):
        text = _DEFANGED.sub(lambda match: "." if match[1] else "@" if match[2] else ":", text)
    return text.replace("--", "  ")


def fold_text(text: str) -> str:
    """Return `text` without case and accents."""
    if text.isascii():
        return text.lower()
    decomposed = unicodedata.normalize("NFD", text.casefold())
    return unicodedata.normalize("NFC", _ACCENT.sub("", decomposed)).translate(_LETTERS)


def join_initials(text: str) -> str:
    """Return `text` with "J & K" as "J&K", which is one token."""
    return _SPACED_INITIALS.sub(r"\1&\2", text)


def join_spelled_addresses(text: str) -> str:
    """Return `text` with each address such as "jo at example dot com" in its written form."""
    return _SPELLED_ADDRESS.sub(
        lambda match: "".join(
            [_SPELLED_SEPARATORS.get(word, word) for word in match[0].lower().split()]
        ),
        text,
    )
