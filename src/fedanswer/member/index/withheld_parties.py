"""Recognize a record that no party can find, because all of them are in its withheld text.

The result is only reported to the importing member. It never affects a search (P7).
"""

import re

from fedanswer.member.disclosure import Disclosed
from fedanswer.member.labels.boundaries import LETTER_RUN
from fedanswer.member.names.frequencies import get_frequencies

_CAPITALIZED_WORDS = re.compile(r"\b[A-ZÀ-Þ][^\W\d]+(?:(?: [A-Z]\.)? [A-ZÀ-Þ][^\W\d]+)+")
_LEGAL_FORM = re.compile(r" (?:LLC|Inc|Corp|Ltd)$", re.IGNORECASE)
_OFFICIAL = re.compile(
    r"\b(?:Agent|Detective|Officer|Attorney|Judge|FinCEN|SARs?|BSA|AML|FBI|IRS)\b"
)
_IDENTIFIER = re.compile(r"(?i:\bacc(?:oun)?t\W{1,3})\d{4}|\d{3}[ .-]\d{4}\b|\w@\w")
_LONG_NUMBER = re.compile(r"\d{7}")
_MIN_GIVEN_NAME_SHARE = 1e-4


def has_only_withheld_parties(disclosed: Disclosed) -> bool:
    withheld = "\n".join(
        redaction.text
        for redaction in disclosed.redactions
        if redaction.is_withheld and redaction.rule != "restricted_record"
    )
    if not _has_name(withheld) and (
        not _IDENTIFIER.search(withheld)
        or _IDENTIFIER.search(disclosed.text)
        or _LONG_NUMBER.search(disclosed.text)
    ):
        return False
    return not _has_name(disclosed.text)


def _has_name(text: str) -> bool:
    return any(_is_name(match[0]) for match in _CAPITALIZED_WORDS.finditer(text))


def _is_name(text: str) -> bool:
    if _OFFICIAL.search(text):
        return False
    words = [get_frequencies(word) for word in LETTER_RUN.findall(text.lower()) if word[1:]]
    return any(
        word.given_name >= _MIN_GIVEN_NAME_SHARE or not word.is_word for word in words[:-1]
    ) or bool(_LEGAL_FORM.search(text))
