"""Unicode normalization, so that equal text has equal keys however it was typed."""

import re
import unicodedata

from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import DIGIT_WORDS, SENTENCE_OPENERS

DASHES = "\u2010\u2011\u2012\u2013\u2014\u2015\u2212"
CLAUSE_DASHES = "\u2014\u2015"  # Unlike a hyphen, an em dash separates words.
INVISIBLE_CHARACTERS = "\u00ad\u200b\u200c\u200d\u200e\u200f\u202a\u202b\u202c\u202d\u2060\ufeff"
# Before one of these, "at" is part of an address: "jo77 at gmail.com".
MAIL_PROVIDERS = parse_words(
    "aol gmail gmx hotmail icloud live mail msn outlook proton protonmail qq yahoo yandex ymail"
)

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
_BRACKETED_SEPARATOR = re.compile(r"[\[({](?i:(\.|dot)|(@|at)|(:|://))[\])}]")
_DEFANGED = re.compile(f" ?{_BRACKETED_SEPARATOR.pattern} ?")
_SPELLED_PART = r"[\w.+-]{1,64}+(?: (?:\d{1,4}|" + "|".join(DIGIT_WORDS) + r")\b){0,4}+"
_SPELLED_MAILBOX = (
    rf"(?:{_SPELLED_PART} (?:dot|underscore|dash|hyphen) ){{0,4}}{_SPELLED_PART} (?:at|@) "
)
_SPELLED_ADDRESS = re.compile(
    rf"(?<![\w.+-])(?:(?:{_SPELLED_MAILBOX})?"
    r"(?:[\w@.-]{1,64}+ (?:dot|dash) ){0,3}[\w@.-]{1,64}+ dot [a-z]{2,24}\b"
    r"(?! (?:at|dot) \S{1,64} dot )"
    r"|\d{1,3}(?: dot \d{1,3}){3}\b"
    rf"|(?!(?:account|address|e-?mail)\w{{0,2}} ){_SPELLED_MAILBOX}"
    rf"(?=(?:{'|'.join(sorted(MAIL_PROVIDERS))})\.\w))"
    r"|(?<=\w) @ (?=[\w-]{1,63}+\.[a-z])",
    re.IGNORECASE,
)
_UNSPACED_SENTENCE = re.compile(r"\.(?<=\w\.)(?=([A-Z][a-z]++)(?![\w@]|[-.]\w))")
_NAME_FIELD = (
    r"(?:(first|given) name|(?:last|family) name|surname)(?: is|:|=)? ?([^\W\d_][\w'-]{1,30}+)"
)
NAME_FIELDS = re.compile(rf"\b{_NAME_FIELD}[\s,;.|]{{1,4}}(?:and )?{_NAME_FIELD}", re.IGNORECASE)
_SPACED_INITIALS = re.compile(
    r"(?<![\w'])([A-Za-z]) (?:&|(?:and|AND)(?= [^aiI] )) ([A-Za-z])(?![\w'])"
)
_SPELLED_SEPARATORS = DIGIT_WORDS | {
    "dot": ".",
    "at": "@",
    "underscore": "_",
    "dash": "-",
    "hyphen": "-",
}


def normalize_text(text: str) -> str:
    """Return `text` with ASCII digits and punctuation and no defanging; keep case and accents."""
    if not text.isascii():
        text = _EXCESS_MARKS.sub(r"\1", text.translate(_PUNCTUATION))
        text = unicodedata.normalize("NFKC", text)
        text = _NON_ASCII_DIGIT.sub(lambda match: str(int(match[0])), text)
    if _BRACKETED_SEPARATOR.search(text):
        text = _DEFANGED.sub(lambda match: "." if match[1] else "@" if match[2] else match[3], text)
    if "." in text:
        text = _UNSPACED_SENTENCE.sub(_separate_sentence, text)
        text = text.replace("https://wa.me/", "+").replace("wa.me/", "+")  # A telephone number.
    return text.replace("--", "  ")


def _separate_sentence(match: re.Match[str]) -> str:
    """Restore the space in "account 48392017.Customer denies", but not in "John.Smith"."""
    is_opener = match[1].lower() in SENTENCE_OPENERS and len(match[1]) > 2
    follows_number = match.string[match.start() - 1].isdigit() and len(match[1]) > 4
    return ". " if is_opener or follows_number else "."


def fold_text(text: str) -> str:
    """Return `text` without case and accents."""
    if text.isascii():
        return text.lower()
    decomposed = unicodedata.normalize("NFD", text.casefold())
    return unicodedata.normalize("NFC", _ACCENT.sub("", decomposed)).translate(_LETTERS)


def join_initials(text: str) -> str:
    """Return `text` with "J & K" or "J and K" as "J&K", which is one token."""
    return _SPACED_INITIALS.sub(r"\1&\2", text)


def parse_name_fields(match: re.Match[str]) -> tuple[str, str]:
    """Return the given and family names in a match of NAME_FIELDS."""
    return (match[2], match[4]) if match[1] else (match[4], match[2])


def join_name_fields(text: str) -> str:
    """Return `text` with "last name Roe, first name Jo" as "named Jo Roe"."""
    return NAME_FIELDS.sub(lambda match: "named {} {}".format(*parse_name_fields(match)), text)


def join_spelled_addresses(text: str) -> str:
    """Return `text` with each address such as "jo at example dot com" in its written form."""
    return _SPELLED_ADDRESS.sub(
        lambda match: "".join(
            [_SPELLED_SEPARATORS.get(word, word) for word in match[0].lower().split()]
        ),
        text,
    )
