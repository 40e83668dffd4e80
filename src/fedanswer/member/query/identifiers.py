"""Proposes whole and partial identifiers, addresses, amounts and quoted phrases."""

from __future__ import annotations

import ipaddress
import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from typing import TYPE_CHECKING

from fedanswer.common.protocol.query import Part
from fedanswer.member.query.lexicon import get_word
from fedanswer.member.query.spans import Confidence, Span
from fedanswer.member.query.tokens import Question, Token
from fedanswer.member.query.vocabulary import WORDS
from fedanswer.member.text.labels import get_label_words
from fedanswer.member.text.lexicon import MONTHS
from fedanswer.member.text.lookups import has_masked_shape

if TYPE_CHECKING:
    from fedanswer.member.text.values import Value

_NETWORK = re.compile(
    r"(?<![\w.:])(?:(?P<between>between )?(?P<first>(?:\d{1,3}\.){3}\d{1,3})"
    r"(?(between) and |(?: ?- ?| to | through ))"
    r"(?P<last>(?:(?:\d{1,3}\.){3})?\d{1,3})"
    r"|(?P<cidr>(?:(?:\d{1,3}\.){3}\d{1,3}|[\da-f]{1,4}:[\da-f:]{1,34})/\d{1,3})"
    r"|(?P<octets>(?:\d{1,3}\.){2,3})(?:x{1,3}|\*)(?:\.(?:x{1,3}|\*))?"
    r"|(?:(?<=with )|(?<=subnet )|(?<=range )|(?=[\d.]{5,11} (?:range|subnet|block)))"
    r"(?P<start>\d{1,3}(?:\.\d{1,3}){2}))(?!\.?\w)",
    re.IGNORECASE,
)
_PREFIX = re.compile(
    r"""\b(?:(?:start|begin)(?:s|n?ing)(?: with| in| w/)?|prefix(?:ed)?:?) ["']?"""
    r"(?P<labelled>(?=[\w-]{0,12}(?:\d|(?-i:[a-z][A-Z])))\w[\w-]{3,100})(?![\w-]|[/.]\d)"
    r"|(?<![\w.-])(?P<truncated>(?=\w{0,12}\d)\w{5,100})(?:\.\.\.(?:\w{3,8}\b)?|\*(?![\w*]))"
    r"|(?<![\w.-])(?P<wildcard>\d[\d-]{3,20}\d)-?(?:[x*]{2,6}|(?<=-\d\d)\?\?)(?!\w)",
    re.IGNORECASE,
)
_POSTAL_CODE = re.compile(r"[A-Z]\w+,? [A-Z]{2} \d{5}\Z")
_ROUND_NUMBER = re.compile(r"\d{1,3}0{4}")
_SORT_CODE = re.compile(r"(?<=sort code)\W{1,3}(\d\d[- ]?\d\d[- ]?\d\d)\b", re.IGNORECASE)
_REDACTED_VALUE = re.compile(r"XX/XX/.*|(?!.*\d{3}).*XXXX.*")
_SPACED_SERIES = re.compile(r"(?:[A-Z]{1,2}|[b-df-hj-np-tv-z]{2}) \d+")
_WORDS_BEFORE_NUMBERS = WORDS["preposition"] | {"a", "i", "is", "no", "or"}
_CARD_LABELS = get_label_words("card")
# An ordinal, a time of day, a measure such as "24-hour", a range of years, a redacted value
# or a section of a statute.
_QUANTITY = re.compile(
    r"\d{1,4}(?:-?[a-z]{1,2}|(?:st|nd|rd|th) \w+|days|months|years|(?:-[a-z]{3,})+)"
    r"|\d\d?:\d\d(?::\d\d)?\D*|(?:1\d|20)\d\d ?[-/] ?(?:19|20)?\d\d"
    r"|\d\d?/\d\d?(?:\d\d)?|.*(?:\bXX|XX\b).*|\d{1,4}[a-z]? ?\( ?\w\b.*"
    r"|.*\b(?:U\.?S\.?C|C\.?F\.?R)\b.*"
)


def find_identifiers(question: Question, values: list[Value]) -> Iterator[Span]:
    """Yield the spans of `values` other than dates, and the partial forms that contain them."""
    text = question.text
    if values or not question.keys.isdisjoint(("starting", "starts", "beginning", "begins")):
        yield from _find_networks(text)
        for match in _SORT_CODE.finditer(text) if "sort" in question.keys else ():
            yield Span(*match.span(), "routing_number", (match[1],))
        for match in _PREFIX.finditer(text):
            value = match[match.lastindex or 0]
            if not re.fullmatch(
                r"20[0-4]\d(?:-\d\d){0,2}" if match["labelled"] else r"\d{8,}", value
            ):
                yield Span(*match.span(), "prefix", (value,))
    proposals = [_convert_value(question, value) for value in values if "date" not in value.kind]
    spans = list(filter(None, proposals))
    is_account_list = False
    for first, second in pairwise(spans):
        gap, is_number = text[first.end : second.start].strip(" "), second.values[0].isdigit()
        _mark_routing_number(question, first, second)
        is_account_list |= question.list_keys_before(first, 1) in (
            ["accounts"],
            ["accts"],
            ["numbers"],
        )
        is_account_list &= first.kind == "account" and gap.strip(",; \n") in ("", "and", "or")
        if is_account_list and is_number:
            second.kind = "account"
    yield from spans


def _mark_routing_number(question: Question, first: Span, second: Span) -> None:
    """Read an unlabelled, valid routing number beside an account as that account's bank."""
    gap = question.text[first.end : second.start].strip(" ").lower()
    routing, account = (second, first) if gap in ("at", "@") else (first, second)
    is_paired = gap in ("/", ":", "at", "@") or (gap == "" and len(account.values[0]) != 9)
    is_paired |= (
        first.kind == "identifier"
        and second.kind == "account"
        and len(gap.split()) < 3
        and "or" not in gap
    )
    if is_paired and account.values[0].isdigit() and re.fullmatch(r"[0-3]\d{8}", routing.values[0]):
        from stdnum.us import rtn  # Few questions need it, and its import is slow.

        if rtn.is_valid(routing.values[0]):
            routing.kind, account.kind = "routing_number", "account"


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
            elif not match["cidr"]:
                octets = match["octets"] or f"{match['start']}."
                count = octets.count(".")
                networks = (
                    str(ipaddress.ip_network(f"{octets}{'0.' * (3 - count)}0/{8 * count}")),
                )
            else:
                networks = (str(ipaddress.ip_network(match["cidr"], strict=False)),)
            yield Span(*match.span(), "ip_range", networks)


def _convert_value(question: Question, value: Value) -> Span | None:
    text = question.text[value.start : value.end]
    if value.kind not in ("email", "url", "last_four") and _REDACTED_VALUE.fullmatch(text):
        return None
    span = Span(value.start, value.end, "identifier", (text,))
    day_or_year = re.match(r"(?:20)?\d\d? (?=\w{3})", text)
    if day_or_year and MONTHS.keys() & question.list_keys_before(span, 1):
        span.start, span.values = span.start + day_or_year.end(), (text[day_or_year.end() :],)
    if (
        value.kind in ("identifier", "account") and " " in text
    ):  # Capitals join a label to it: "ALERT 7710".
        tokens = [t for t in question.get_span_tokens(span) if t.word.word_class != "request"]
        if len(tokens) == 1:
            text = tokens[0].text
            span = Span(tokens[0].start, tokens[0].end, "identifier", (text,))
            span.confidence = _grade_code(question, span, text)
            return span
    previous = question.list_tokens_before(span.start, 1)
    if previous and text.startswith("+ "):  # "Ann Lee + 614-555-0188"
        return Span(span.start + 2, span.end, "identifier", (text[2:],))
    if (
        previous
        and question.text[previous[0].end : span.start] == "#"
        and len(text) == 4
        and previous[0].word.word_class == "rare"
    ):
        start = previous[0].start  # A handle with a discriminator: "taruken#4540".
        return Span(start, span.end, "identifier", (question.text[start : span.end],))
    match value.kind:
        case "phone" if len(value.readings[0]) < 4:  # A signed count: "+5".
            return None
        case "account" | "phone" | "routing_number" | "address":
            span.kind = value.kind
            if value.kind == "account" and len(text) == 4 and text.isdigit():
                span.kind = "last_four"
        case "last_four":
            is_card = not _CARD_LABELS.isdisjoint(question.list_keys_before(span, 4))
            span.kind, span.values = "card_last_four" if is_card else "last_four", (text[-4:],)
            if question.is_narrative and not question.get_span_tokens(span)[0].is_request:
                span.confidence = Confidence.TENTATIVE  # It would only narrow its party's records.
        case "amount":
            span.kind, span.confidence = "amount", Confidence.TENTATIVE
        case "url":
            name, _, suffix = value.readings[0].partition(".")
            if (
                suffix in ("com", "gov")
                and name.isalpha()
                and get_word(name).frequencies.word > 1e-6
            ):
                span.confidence = Confidence.TENTATIVE  # A well-known site: "Amazon.com".
        case "identifier":
            if len(value.readings[0]) < 3 or _QUANTITY.fullmatch(text):
                return None
            if previous and _is_series_prefix(question, previous[0], span):
                start = previous[0].start
                return Span(start, span.end, "identifier", (question.text[start : span.end],))
            span.confidence = _grade_code(question, span, value.readings[0])
    is_suffix = not {"ending", "ends", "last"}.isdisjoint(question.list_keys_before(span, 2))
    if is_suffix and re.fullmatch(r"\d{5,8}", text):  # Only the last four digits are indexed.
        span.confidence, span.partial_reading = Confidence.CERTAIN, Part("last_four", text[-4:])
    return span


def _is_series_prefix(question: Question, token: Token, span: Span) -> bool:
    """Return whether `token` and the number `span` have a passport's shape: "KH 6902387"."""
    text = question.text[token.start : span.end]
    is_word = token.word.word_class == "request" or token.word.key in _WORDS_BEFORE_NUMBERS
    return bool(_SPACED_SERIES.fullmatch(text)) and has_masked_shape(text) and not is_word


def _grade_code(question: Question, span: Span, code: str) -> Confidence:
    """Grade an unlabelled run with a digit, whose letters and digits are `code`."""
    digit_count = sum(map(str.isdigit, code))
    keys = question.list_keys_before(span, 2)
    label = next((key for key in keys if key not in ("is", "was", "no")), "")
    is_labelled = label in WORDS["label"] or question.text[: span.start].endswith("#")
    # Check numbers, postal codes and round figures are shared by unrelated records.
    if (label in ("check", "chk", "cheque", "zip") and code.isdigit() and len(code) < 7) or (
        not is_labelled
        and (
            _ROUND_NUMBER.fullmatch(span.values[0])
            or _POSTAL_CODE.search(question.text, max(0, span.start - 24), span.end)
        )
    ):
        return Confidence.TENTATIVE
    if digit_count >= 6 or (is_labelled and len(code) >= 4):
        return Confidence.CERTAIN
    if digit_count == 5 and len(code) > 6 and not question.is_narrative:
        return Confidence.CERTAIN
    if code.isdigit() or len(code) < (8 if question.is_narrative else 6):
        return Confidence.TENTATIVE
    # A word and a short number is a term, like "COVID-19". So is one letter and a number.
    if re.fullmatch(r"\D+\d\d?|\D\d+", code):
        stem = code.rstrip("0123456789")
        is_term = len(stem) < 3 or get_word(stem).frequencies.word > 0
        return Confidence.TENTATIVE if is_term else Confidence.CERTAIN
    return Confidence.CERTAIN
