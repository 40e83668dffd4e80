"""Masking of payment card numbers and tax IDs in text that may be quoted."""

import re
from collections.abc import Iterator

from fedanswer.member.text.dictation import transcribe_groups
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import DIGIT_WORDS
from fedanswer.member.text.normalization import DASHES, INVISIBLE_CHARACTERS

VISIBLE_CHARACTER_COUNT = 4
# A label has one of these words, and applies to numbers within LABEL_DISTANCE words of it.
LABEL_WORDS = parse_words(
    """card cards pan visa mastercard amex cc ssn ssns ss social tin tins itin ein fein tax taxpayer
    employer sin nino insurance utr vat cpf cnpj rfc nif tfn"""
)
LABEL_DISTANCE = 12
MAX_GROUP_DIGITS = 6  # Of a dictated card or tax ID.

_SEPARATOR = rf"[-\s._/{DASHES}{INVISIBLE_CHARACTERS}\u00b7\uff0d]"
_DASH = rf"[-{DASHES}\uff0d]"
_NUMBER = re.compile(rf"\d++(?:{_SEPARATOR}{{1,3}}+\d++)*+")
_DIGITS = re.compile(r"\d+")
# SSN and ITIN, EIN, Brazilian CPF and CNPJ; British NINO, Indian PAN and Italian fiscal code.
_FORMATTED_TAX_ID = re.compile(
    rf"\d(?<![\d+]\d)(?<!\d{_DASH}\d)(?:\d\d{_SEPARATOR}{{1,3}}\d\d{_SEPARATOR}{{1,3}}\d{{4}}"
    rf"|\d{_DASH}\d{{7}}|\d\d?\.\d{{3}}\.\d{{3}}(?:/\d{{4}})?-\d\d)(?!{_DASH}?\d)"
)
_ALPHANUMERIC_TAX_ID = re.compile(
    r"[A-Z](?<![-\w][A-Z])(?:[A-Z](?: ?\d\d){3} ?[A-D]|[A-Z]{2}[PCHFT][A-Z]\d{4}[A-Z]"
    r"|[A-Z]{5}\d\d[A-Z]\d\d[A-Z]\d{3}[A-Z])(?!-?\w)"
)
# Nine digits may be a tax ID unless a label says otherwise.
_NINE_DIGITS = re.compile(r"\d(?<![\w$+]\d)(?<!\w[-.]\d)\d{8}(?![-.]?\w)")
_ROUTING_PREFIX = re.compile(r"0[1-9]|1[0-2]|2[1-9]|3[0-2]")
_PAYMENT_WORD = re.compile(r"\b(?:aba|ach|bank|rout|rtn|transfer|(?:fed)?wire)", re.IGNORECASE)
_TAX_LABEL = (
    r"(?<![a-z])(?:ssns?|s\.s\.n|ss(?= ?#| no)|social(?:[-\s]security)?|i?tins?|f?ein|nino|utr|cpf"
    r"|(?:tax(?:payer)?|employer|vat)[-\s_]?(?:id(?:entifi(?:cation|er))?s?|i\.d|number|no|#)"
    r"|cnpj|nif|tfn|national\sinsurance|(?-i:SIN|RFC))(?![a-z])"
)
_HAS_TAX_LABEL = re.compile(_TAX_LABEL, re.IGNORECASE)
_LABELLED_TAX_ID = re.compile(
    rf"{_TAX_LABEL}(?<!social)(?<!security)(?:[\s:#=.(\"-]|number|no\b|is\b|was\b){{0,8}}+"
    r"((?-i:[A-Z]{0,6}[ -]?\d[\dA-Z]{0,19}+(?:[-./ ]\d[\dA-Z]{0,9}+){0,5}))",
    re.IGNORECASE,
)
_HAS_CARD_LABEL = re.compile(r"\b(?:cards?|pan|visa|mastercard|amex|cc)\b", re.IGNORECASE)
_OTHER_LABEL = re.compile(
    r"\b(?:accounts?|acct|acc|a/c|checking|savings|routing|transit|aba|rtn|phone|tel|imei|case|ref"
    r"|reference|check|cheque|invoice|order|ticket|loan|claim|confirmation|transaction|device)"
    r"(?:[\s:#.=(_\"]|numbers?|no|id|is|was){0,6}$",
    re.IGNORECASE,
)
_DICTATED_CARD = re.compile(r"\d(?<!\d\d)\d{3}(?:, ?\d{4}){3}(?!\d)")
_IBAN_START = re.compile(r"\b[A-Za-z]{2}(?:\d\d[ -]?(?:[A-Za-z]{4}[ -]?|[A-Za-z]))?$")
_HEXADECIMAL_START = re.compile(r"(?:0x|\d-?[a-f]{1,12}-?)$", re.IGNORECASE)
_HEXADECIMAL_END = re.compile(r"-?[a-f]{1,12}-?\d", re.IGNORECASE)
_WORD = re.compile(r"\w+")
_DIGIT_WORD = re.compile("|".join(DIGIT_WORDS), re.IGNORECASE | re.ASCII)
_SPOKEN_NUMBER = re.compile(
    rf"\b(?:(?:{_DIGIT_WORD.pattern})\b[-\s,]{{0,3}}){{9,}}", re.IGNORECASE | re.ASCII
)
_DOUBLED_DIGITS = (0, 2, 4, 6, 8, 1, 3, 5, 7, 9)
_CARD_LAYOUTS = ([4, 4, 4, 4], [4, 6, 5], [4, 6, 4])


def is_card_number(digits: str) -> bool:
    """Return whether `digits` has the length, first digit and Luhn checksum of a payment card."""
    if not 13 <= len(digits) <= 19 or not digits.isdecimal() or int(digits[0]) == 0:
        return False
    doubled = sum([_DOUBLED_DIGITS[int(digit)] for digit in digits[-2::-2]])
    return (sum(map(int, digits[::-2])) + doubled) % 10 == 0


def _is_routing_number(digits: str, prefix: str) -> bool:
    """Return whether the nine `digits`, which follow the text `prefix`, are an ABA routing number.

    About 4% of SSNs also have a valid prefix and checksum, so those alone are not enough: `prefix`
    must be about a payment, or `digits` must have a field of zeros, which no SSN has.
    """
    checksum = sum([int(digit) * (3, 7, 1)[index % 3] for index, digit in enumerate(digits)])
    if checksum % 10 or not _ROUTING_PREFIX.match(digits):
        return False
    return digits[3:5] == "00" or digits[5:] == "0000" or bool(_PAYMENT_WORD.search(prefix))


def may_hold_tax_id(text: str) -> bool:
    """Return whether `text` has the form of a tax ID that is masked without a label."""
    patterns = _FORMATTED_TAX_ID, _ALPHANUMERIC_TAX_ID, _NINE_DIGITS
    return any(pattern.search(text) for pattern in patterns)


def mask_text(text: str) -> str:
    """Replace all but the last four characters of each card number and tax ID with asterisks.

    The result has the UTF-8 length of `text`, so byte offsets stay valid.
    """
    text = _SPOKEN_NUMBER.sub(_mask_spoken_number, text)
    spans = list(_find_sensitive_spans(text))
    return mask_spans(text, spans) if spans else text


def _is_list(prefix: str, text: str, groups: list[str]) -> bool:
    """Return whether `text` lists separate numbers, as in "sections 609, 611, 623"."""
    lengths = list(map(len, groups))
    if any(map(str.isalpha, text)) or lengths == [3, 2, 4] or max(lengths) == 1:
        return False
    has_label = _HAS_CARD_LABEL.search(prefix) or _HAS_TAX_LABEL.search(prefix)
    return max(lengths) > MAX_GROUP_DIGITS or not (has_label or is_card_number("".join(groups)))


def mask_dictation(prefix: str, text: str) -> str:
    """Mask `text`, such as "four, uh, double one", if its digits are masked after `prefix`."""
    groups = transcribe_groups(text)
    digits = "".join(groups)
    if not 9 <= len(digits) <= 32 or not digits.isdigit() or "*" in text:
        return text
    if _is_list(prefix, text, groups) or "*" not in mask_text(prefix + digits)[-len(digits) :]:
        return text
    starts = [word.start() for word in _WORD.finditer(text)][-2 * VISIBLE_CHARACTER_COUNT :]
    end = next(
        start
        for start in (*starts, len(text))
        if sum(map(len, transcribe_groups(text[start:]))) <= VISIBLE_CHARACTER_COUNT
    )
    return _WORD.sub(lambda word: "*" * len(word[0].encode()), text[:end]) + text[end:]


def mask_spans(text: str, spans: list[tuple[int, int]]) -> str:
    """Replace all but the last four letters and digits of each of `spans` with asterisks."""
    characters = list(text)
    for start, end in spans:
        offsets = [offset for offset in range(start, end) if text[offset].isalnum()]
        for offset in offsets[:-VISIBLE_CHARACTER_COUNT]:
            characters[offset] = "*" * len(text[offset].encode())
    return "".join(characters)


def _mask_spoken_number(match: re.Match[str]) -> str:
    """Mask the words of a spoken number whose digits would be masked in the same context."""
    digits = "".join([DIGIT_WORDS[word.lower()] for word in _DIGIT_WORD.findall(match[0])])
    context = _DIGIT_WORD.sub("", match.string[max(0, match.start() - 80) : match.start()])
    count = mask_text(context + digits)[-len(digits) :].count("*")
    return _DIGIT_WORD.sub(lambda word: "*" * len(word[0]), match[0], count) if count else match[0]


def _find_sensitive_spans(text: str) -> Iterator[tuple[int, int]]:
    for match in (*_FORMATTED_TAX_ID.finditer(text), *_ALPHANUMERIC_TAX_ID.finditer(text)):
        yield match.span()
    for match in _DICTATED_CARD.finditer(text):
        if is_card_number("".join(_DIGITS.findall(match[0]))):
            yield match.span()
    for match in _NINE_DIGITS.finditer(text):
        prefix = text[max(0, match.start() - 32) : match.start()]
        if not _OTHER_LABEL.search(prefix) and not _is_routing_number(match[0], prefix):
            yield match.span()
    has_tax_label = _HAS_TAX_LABEL.search(text) is not None
    if has_tax_label:
        for match in _LABELLED_TAX_ID.finditer(text):
            if sum(map(str.isdigit, match[1])) >= 6:
                yield match.span(1)
    for number in _NUMBER.finditer(text):
        start, end = number.span()
        if end - start < (9 if has_tax_label else 13):
            continue
        groups = list(_DIGITS.finditer(text, start, end))
        digit_count = sum([len(group[0]) for group in groups])
        prefix = text[max(0, start - 24) : start]
        if digit_count < 13 and not has_tax_label:
            continue
        has_other_label = _OTHER_LABEL.search(prefix) is not None
        if has_tax_label and not has_other_label:
            if digit_count == 9:
                yield start, end
            yield from (group.span() for group in groups if len(group[0]) == 9)
        is_iban = _IBAN_START.search(prefix) is not None and prefix[-2:].lower() not in ("cc", "no")
        if (is_iban and len(groups[0][0]) in (2, 3, 4)) or (
            prefix[-1:] == "+" and digit_count <= 15
        ):
            continue
        # A group that is part of an IBAN, an amount or a hexadecimal code may adjoin a card.
        if _HEXADECIMAL_END.match(text, end):
            del groups[-1:]
        if is_iban or prefix[-1:] == "$" or _HEXADECIMAL_START.search(prefix):
            del groups[:1]
        has_card_label = _HAS_CARD_LABEL.search(text, max(0, start - 80), start) is not None
        yield from _find_cards(groups, has_card_label and not has_other_label)


def _find_cards(groups: list[re.Match[str]], is_labelled: bool) -> Iterator[tuple[int, int]]:
    """Yield the spans of cards in `groups`, which may also hold an expiry date or another card."""
    first = 0
    while first < len(groups):
        digits = ""
        lengths = []
        best: tuple[bool, int] | None = None
        for last in range(first, min(first + 19, len(groups))):
            digits += groups[last][0]
            lengths.append(len(groups[last][0]))
            if not 13 <= len(digits) <= 19:
                continue
            is_whole = len(lengths) == len(groups)
            if is_whole or min(lengths[:-1], default=4) >= 4:
                if is_card_number(digits):
                    best = (True, last)
                elif best is None and (
                    lengths in _CARD_LAYOUTS or (is_labelled and (is_whole or last == first))
                ):
                    best = (False, last)
        if best is not None:
            yield groups[first].start(), groups[best[1]].end()
        # Only in a list of whole cards is a valid range certain not to overlap the real card.
        is_aligned = len(groups) % 4 == 0 and first % 4 == 0 and best == (True, first + 3)
        first += 4 if is_aligned else 1
