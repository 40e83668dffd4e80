"""Proposes whole and partial identifiers, addresses, amounts and quoted phrases."""

import ipaddress
import re
from collections.abc import Iterator
from contextlib import suppress

from fedanswer.member.query import vocabulary
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question
from fedanswer.member.text.values import Value

MIN_PHRASE_WORDS = 3

_NETWORK = re.compile(
    r"(?<![\w.:])(?:(?P<first>(?:\d{1,3}\.){3}\d{1,3})(?: ?- ?| to | through )"
    r"(?P<last>(?:(?:\d{1,3}\.){3})?\d{1,3})"
    r"|(?P<cidr>(?:(?:\d{1,3}\.){3}\d{1,3}|[\da-f]{1,4}:[\da-f:]{1,34})/\d{1,3})"
    r"|(?P<octets>(?:\d{1,3}\.){2,3})(?:x{1,3}|\*)(?:\.(?:x{1,3}|\*))?)(?!\.?\w)",
    re.IGNORECASE,
)
_PREFIX = re.compile(
    r"""\b(?:(?:start|begin)(?:s|n?ing)(?: with| in| w/)?|prefix(?:ed)?:?) ["']?"""
    r"(?P<labelled>(?=[\w-]{0,12}\d)\w[\w-]{3,100}+)(?![/.]\d)"
    r"|(?<![\w.-])(?P<truncated>(?=\w{0,12}\d)\w{5,100}+)(?:\.\.\.(?:\w{3,8}\b)?|\*(?![\w*]))",
    re.IGNORECASE,
)
_QUOTATION = re.compile(
    r"""(?<!\w)(?:"([^"\n]{2,200})"|'(\w[^'\n]{1,200})'|\u00ab([^\n]{2,200}?)\u00bb)(?!\w)"""
)
_PHRASE_LABELS = frozenset(
    ["memo", "memos", "phrase", "wording", "reference", "descriptor", "line", "exact", "username"]
)
_CARD_LABELS = frozenset(["card", "cards", "visa", "mastercard", "amex", "debit", "pan"])
# An ordinal, a time of day, a measure such as "24-hour", or a range of years.
_QUANTITY = re.compile(
    r"\d{1,4}(?:-?[a-z]{1,2}|(?:-[a-z]{3,})+)|\d\d?:\d\d.*|(?:1\d|20)\d\d ?[-/] ?(?:19|20)?\d\d"
    r"|\d\d?/\d\d?(?:\d\d)?|[\dX]{2}/[\dX]{2}/[\dX]{2,4}|X+[ /]\d+|\d+ X+"
)


def find_identifiers(question: Question, values: list[Value]) -> Iterator[Span]:
    """Yield the spans of `values` other than dates, and the partial forms that contain them."""
    text = question.text
    if values:
        yield from _find_networks(text)
        for match in _PREFIX.finditer(text):
            value = match["labelled"] or match["truncated"]
            if not re.fullmatch(
                r"20[0-4]\d(?:-\d\d){0,2}" if match["labelled"] else r"\d{8,}", value
            ):
                yield Span(*match.span(), "prefix", (value,))
    for value in values:
        if value.kind not in ("date", "birth_date") and (span := _convert_value(question, value)):
            yield span


def _find_networks(text: str) -> Iterator[Span]:
    for match in _NETWORK.finditer(text):
        with suppress(ValueError):
            if match["first"]:
                last = match["last"]
                last = last if "." in last else f"{match['first'].rpartition('.')[0]}.{last}"
                bounds = ipaddress.IPv4Address(match["first"]), ipaddress.IPv4Address(last)
                if bounds[0].packed[:2] != bounds[1].packed[:2]:  # Two unrelated addresses.
                    continue
                networks = tuple(map(str, ipaddress.summarize_address_range(*bounds)))
            elif match["octets"]:
                count = match["octets"].count(".")
                networks = (f"{match['octets']}{'0.' * (3 - count)}0/{8 * count}",)
            else:
                networks = (str(ipaddress.ip_network(match["cidr"], strict=False)),)
            yield Span(*match.span(), "ip_range", networks)


def _convert_value(question: Question, value: Value) -> Span | None:
    text = question.text[value.start : value.end]
    span = Span(value.start, value.end, "identifier", (text,))
    match value.kind:
        case "account" | "phone" | "routing_number" | "address":
            span.kind = value.kind
            if value.kind == "account" and len(text) == 4 and text.isdigit():
                span.kind = "last_four"
        case "last_four":
            is_card = not _CARD_LABELS.isdisjoint(question.list_keys_before(span, 4))
            span.kind, span.values = "card_last_four" if is_card else "last_four", (text[-4:],)
        case "amount":
            span.kind, span.confidence = "amount", Confidence.TENTATIVE
        case "identifier":
            if len(value.readings[0]) < 3 or _QUANTITY.fullmatch(text):
                return None
            span.confidence = _grade_code(question, span, value.readings[0])
    return span


def _grade_code(question: Question, span: Span, code: str) -> Confidence:
    """Grade an unlabelled run with a digit, whose letters and digits are `code`."""
    digit_count = sum(map(str.isdigit, code))
    keys = question.list_keys_before(span, 2)
    label = next((key for key in keys if key not in ("is", "was", "no")), "")
    is_labelled = label in vocabulary.LABELS or question.text[: span.start].endswith("#")
    if digit_count >= 6 or (is_labelled and len(code) >= 4):
        return Confidence.CERTAIN
    if code.isdigit() or len(code) < 6:
        return Confidence.TENTATIVE
    # A word and a short number is a term, like "COVID-19". So is one letter and a number.
    if re.fullmatch(r"\D+\d\d?|\D\d+", code):
        is_handle = (
            code.rstrip("0123456789").isalpha() and len(code) > 7 and span.values[0].isalnum()
        )
        return Confidence.LIKELY if is_handle else Confidence.TENTATIVE
    return Confidence.CERTAIN


def find_phrases(question: Question) -> Iterator[Span]:
    """Yield quotations. A short, ordinary one may only be a figure of speech: a "safe account"."""
    for match in _QUOTATION.finditer(question.text):
        span = Span(*match.span(), "phrase", (match[match.lastindex or 0].strip(" .,;:!?"),))
        words = [token.word for token in question.get_tokens(*match.span())]
        content = [word for word in words if word.word_class != "grammar"]
        if not _PHRASE_LABELS.isdisjoint(question.list_keys_before(span, 4)):
            span.confidence = Confidence.CERTAIN
        elif len(content) >= MIN_PHRASE_WORDS or any(w.word_class == "rare" for w in content):
            span.confidence = Confidence.LIKELY
        else:
            span.confidence = Confidence.TENTATIVE
        if content:
            yield span
