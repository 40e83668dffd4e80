"""Finds the values in normalized text: identifiers, addresses, amounts and dates.

One scanner reads written values from left to right. Street addresses, dictated numbers and spelled
addresses overlap those, so they are found separately, and a document is indexed under both.
Every quantifier that can be retried is bounded, so the time is linear in the text.
"""

import re
from collections.abc import Iterator, Sequence
from typing import Literal, cast

import msgspec

from fedanswer.member.text import internet
from fedanswer.member.text.addresses import find_addresses
from fedanswer.member.text.amounts import AMOUNT_PATTERN, parse_amount
from fedanswer.member.text.dates import DATE_PATTERN, LATEST_BIRTH_YEAR, TIME_PATTERN, parse_date
from fedanswer.member.text.dictation import find_dictations, parse_quantity, transcribe_groups
from fedanswer.member.text.identifiers import (
    MAX_GROUP_LENGTH,
    get_identifier_key,
    list_code_keys,
    list_partial_keys,
    list_run_keys,
)
from fedanswer.member.text.lexicon import FUNCTION_WORDS, STOP_WORDS, parse_groups, parse_words
from fedanswer.member.text.runs import Run, split_run
from fedanswer.member.text.words import compact_text, fold_text, join_alternatives

ValueKind = Literal[
    "email",
    "url",
    "ip",
    "handle",
    "address",
    "date",
    "birth_date",
    "amount",
    "last_four",
    "account",
    "routing_number",
    "phone",
    "identifier",  # Any other run of groups that has a digit, however short.
]

MAX_RUN_TOKENS = 40
_MAX_URL_DEPTH = 2

# Each label's kind of value. Links may stand between a label and its value.
LABELS = {
    word: cast(ValueKind, kind)
    for word, kind in parse_groups(
        """account accounts acct accts acc dda iban checking chk savings,
        routing_number routing aba rtn rt rtg transit,
        birth_date birth birthdate birthday born dob yob,
        phone telephone tel ph cell mobile fax,
        last_four ending ends"""
    ).items()
    if "_" not in word
}
LABEL_LINKS = parse_words("number num nbr no nr date year digits is was are in on of with transit")

_LABEL = rf"""
    (?P<label_word>{join_alternatives(LABELS)}|d\.o\.b|a/c|no(?=\.\d)|r/t
      |(?-i:b)(?=\.)|last[ -]?(?:four|4\b))
    (?:[\s.\#:]{{1,3}}(?!no\ \d\d\ ){join_alternatives(LABEL_LINKS)}\b){{0,3}}+  # Not an IBAN.
    (?:[-.\#:=(]{{0,3}}\s[-\s.\#:=]{{0,3}}|[.\#:=]{{1,3}}
      |(?:[-_/]|(?<=acct|iban))(?=\d[\d-]{{5}}|[a-z]{{2}}\d\d\w{{11}}))
    (?=[+(*.\u2022]{{0,16}}[a-z]{{0,12}}[-\ ]?[\dx*])"""
_LAST_FOUR = r"""(?<!\d\ )(?<!\d\.\.\.\ )
    (?:(?:[x*\u2022]{2,16}+[-\ ]?){1,4}|x-?|\*|\.\.\.)\d{4}(?![a-z\d*]|[-\ ]\d{3}|-[a-z])"""
_SHORT_FUNCTION_WORD = join_alternatives(
    word for word in FUNCTION_WORDS - {"be"} | {"dot"} if len(word) < 5
)
_LONG_STOP_WORD = join_alternatives(word for word in STOP_WORDS if len(word) > 2)
# A group of a spaced code may have only letters: "GB82 WEST 1234", "zx 4471 kq".
LETTER_GROUP_PATTERN = (
    rf"(?:(?!{_LONG_STOP_WORD}\b)(?-i:[A-Z]{{1,5}}+)|(?!{_SHORT_FUNCTION_WORD}\b)[a-z]{{1,4}}+)"
    r"(?![\w'\u00c0-\u052f])"
)
_TOKEN = re.compile(
    rf"""(?=\S)(?:(?<![a-z\d\u00c0-\u052f])|(?<=acct|iban))(?:
      (?P<number>\d{{8,}}+(?![^\s.,;]|\S\S))
    | (?=[^\s@.:]{{0,64}}+[@.:]\S)(?:
          (?P<email>{internet.EMAIL_PATTERN})
        | (?P<url>{internet.URL_PATTERN})
        | (?P<ip>{internet.IP_PATTERN}))
    | (?P<amount>{AMOUNT_PATTERN})
    | (?P<date>{DATE_PATTERN})
    | (?P<time>{TIME_PATTERN})
    | (?=\D)(?:
          (?P<last_four>{_LAST_FOUR})
        | (?P<label>{_LABEL})
        | (?P<handle>(?:[@$][a-z]\w{{2,40}}+|[a-z]{{2,24}}+(?:_[a-z]{{2,24}}+){{1,4}}\b)(?![-.]\w)))
    | (?P<code>(?:\(?\+\ ?\(?|\((?=\d{{2,5}}\)))?
        (?:[a-z]{{1,24}}+[-._]){{0,6}}+[a-z]*+\d[a-z\d]*+(?:[-._][a-z\d]++){{0,40}}+)
    | (?P<letters>(?<!\w'){LETTER_GROUP_PATTERN})
    )""",
    re.IGNORECASE | re.VERBOSE | re.ASCII,
)
_GROUP_SEPARATOR = re.compile(r"(?: ?\))?\s{0,4}[-/:#|*~\\\u2022]?\s{0,4}(?:\( ?)?| \. ")
_CERTAIN_DICTATION = re.compile(r"[a-z]{2}\b.+[a-z]{2}|\d\D+[a-z]\D+\d|^\d{3}, \d{3}, \d{4}$", re.I)
_LABEL_SPELLINGS: dict[str, ValueKind] = {"b": "birth_date", "ac": "account", "no": "identifier"}


class Value(msgspec.Struct, gc=False):
    """A span of text, without its label.

    `readings` are its canonical forms: two for an ambiguous date, and otherwise one. A document
    that holds it is indexed under `keys`.
    """

    start: int
    end: int
    kind: ValueKind
    readings: Sequence[str]
    keys: list[str]

    def __repr__(self) -> str:
        return f"Value({self.start}, {self.end}, {self.kind!r})"


def get_marker_key(kind: str) -> str:
    """Return the key that every labelled birth date, or every labelled routing number, has."""
    return f"marker:{kind}"


def separate_sentences(text: str) -> str:
    """Replace the period in "account 48392017.Customer denies", so that no value includes it."""
    return internet.separate_sentences(text, ",")


def find_values(text: str) -> list[Value]:
    """Return the values of `text` in order. Of those that overlap, the first and longest counts."""
    values: list[Value] = []
    text = separate_sentences(text)
    candidates = [
        *scan_addresses(text),
        *scan_dictations(text),
        *scan_spelled_addresses(text),
        *scan_written_values(text),
    ]
    for value in sorted(candidates, key=lambda value: (value.start, -value.end)):
        if not values or value.start >= values[-1].end:
            values.append(value)
    return values


def scan_addresses(text: str, is_strict: bool = True) -> Iterator[Value]:
    """Yield street addresses, without those that may be prose if `is_strict`."""
    for address in find_addresses(text):
        if not (is_strict and address.is_ambiguous):
            keys = [f"address:{address.street}"]
            yield Value(address.start, address.end, "address", [address.street], keys)


def scan_dictations(text: str, is_strict: bool = True) -> Iterator[Value]:
    """Yield dictated amounts and identifiers, without those that may be lists if `is_strict`."""
    for match in find_dictations(text):
        if quantity := parse_quantity(match[0]):
            yield Value(*match.span(), "amount", [str(quantity)], [f"amount:{quantity}"])
        groups = transcribe_groups(match[0])
        code = "".join(groups)
        # Without number words, the groups may be a list or a date: "1042, 1043", "June 19, 1987".
        may_be_list = not _CERTAIN_DICTATION.search(match[0])
        if may_be_list and (is_strict or len(groups) < 3):
            continue
        if len(code) > MAX_GROUP_LENGTH and not code.isalpha():
            # The first or last word may be prose: "oh, four one five ... one moment".
            forms = [code, "".join(groups[1:]), "".join(groups[:-1])]
            keys = [
                key for form in forms[: 3 if len(code) > 8 else 1] for key in list_code_keys(form)
            ]
            keys += [] if may_be_list else list_partial_keys(code)
            yield Value(*match.span(), "identifier", [code], keys)


def scan_spelled_addresses(text: str, is_strict: bool = True) -> Iterator[Value]:
    """Yield defanged and spelled internet addresses, without possible prose if `is_strict`."""
    if internet.SPELLED_SEPARATOR.search(text):
        for match in internet.SPELLED_ADDRESS.finditer(text):
            if is_strict and internet.SPELLED_PROSE.fullmatch(match[0]):
                continue
            for value in scan_written_values(internet.join_spelled_address(match[0])):
                if value.kind in ("email", "url", "ip"):
                    yield Value(*match.span(), value.kind, value.readings, value.keys)


def scan_written_values(text: str, url_depth: int = 0) -> list[Value]:
    """Return the other values of `text` in order. `url_depth` counts the URLs around it."""
    values: list[Value] = []
    run: Run = []
    labels: dict[int, ValueKind] = {}  # By the offset of the labelled value.
    for token in _TOKEN.finditer(text):
        kind, start = token.lastgroup, token.start()
        if run and (
            len(run) == MAX_RUN_TOKENS
            or "+" in token[0]
            or not _GROUP_SEPARATOR.fullmatch(text, run[-1].end(), start)
        ):
            values += _read_run(run, labels)
            run = []
        if kind in ("number", "code", "letters"):
            run.append(token)
        elif kind == "label":
            word = compact_text(token["label_word"])
            labels[token.end()] = LABELS.get(word) or _LABEL_SPELLINGS.get(word, "last_four")
        elif kind == "time":
            continue
        elif value := _read_token(token, labels.get(start), url_depth):
            values.append(value)
        else:
            run.append(token)
    if run:
        values += _read_run(run, labels)
    return values


def _read_token(token: re.Match[str], label: ValueKind | None, url_depth: int) -> Value | None:
    """Return the value of a self-contained `token`, or None if it only has the shape of one."""
    kind, text = cast(ValueKind, token.lastgroup), token[0]
    match kind:
        case "amount":
            reading = parse_amount(text)
            keys = [f"amount:{reading}"]
            if text[: MAX_GROUP_LENGTH + 1].isdigit():  # A spreadsheet's "48392017.0".
                keys += list_run_keys(text.lower())
        case "date":
            return _read_date(token, is_birth_date=label == "birth_date")
        case "last_four":
            return _read_last_four(token, label)
        case "email":
            reading = fold_text(text).removeprefix("mailto:")
            keys = [f"internet:{scope}" for scope in internet.list_email_scopes(reading)]
            if (mailbox := reading.partition("@")[0]).isdigit():
                keys += list_code_keys(mailbox)
        case "url":
            if not internet.is_url(text):
                return None
            reading = internet.normalize_url(internet.unwrap_url(text))
            urls = dict.fromkeys([reading, internet.normalize_url(text)])
            keys = [f"internet:{scope}" for url in urls for scope in internet.list_url_scopes(url)]
            if url_depth < _MAX_URL_DEPTH:
                for value in scan_written_values(internet.get_embedded_text(text), url_depth + 1):
                    keys += value.keys
        case "ip":
            try:
                address = internet.parse_ip_address(text)
            except ValueError:
                return None
            reading, lengths = str(address), internet.NETWORK_PREFIX_LENGTHS[address.version]
            keys = [f"internet:{reading}", *[internet.get_network_key(address, n) for n in lengths]]
            if len(text) == 15:  # It may be twelve digits in groups of three.
                keys.append(get_identifier_key(compact_text(text)))
        case _:
            reading = compact_text(text)
            keys = [reading]
    return Value(token.start(), token.end(), kind, (reading,), keys)


def _read_date(token: re.Match[str], is_birth_date: bool) -> Value | None:
    text = token[0]
    if not is_birth_date:
        readings = [item.isoformat() for item in parse_date(text)]
        keys = [f"date:{reading}" for reading in readings]
        return Value(*token.span(), "date", readings, keys) if readings else None
    readings = [item.isoformat() for item in parse_date(text, LATEST_BIRTH_YEAR)]
    if len(text) == 4 and text.isdigit():
        readings = [text]
    keys = [f"date:{form}" for reading in readings for form in (reading, reading[:4])]
    keys.append(get_marker_key("birth_date"))
    return Value(*token.span(), "birth_date", readings, keys) if readings else None


def _read_last_four(token: re.Match[str], label: ValueKind | None) -> Value:
    digits = token[0][-4:]
    keys = [f"last_four:{digits}", get_identifier_key(digits)]
    if label != "account":
        keys.append(f"card_last_four:{digits}")
    return Value(*token.span(), "last_four", (digits,), keys)


def _read_run(run: Run, labels: dict[int, ValueKind]) -> list[Value]:
    """Return the likeliest identifiers of `run`. The first has the keys of all other readings."""
    first = run[0]
    if first.lastgroup == "letters" and all(token.lastgroup == "letters" for token in run):
        return []
    label = labels.get(first.start())
    if label == "birth_date" and (value := _read_date(first, is_birth_date=True)):
        return [value, *(_read_run(run[1:], labels) if run[1:] else ())]
    if label == "last_four" and len(first[0]) == 4 and first[0].isdigit():
        return [_read_last_four(first, label), *(_read_run(run[1:], labels) if run[1:] else ())]
    if len(run) > 1:
        values = [_read_identifier(part[0], part[-1], labels) for part in split_run(run)]
    else:
        values = (
            [] if compact_text(first[0]).isalpha() else [_read_identifier(first, first, labels)]
        )
    if values and (len(run) > 1 or first.lastgroup != "number"):
        keys = list_run_keys(first.string[first.start() : run[-1].end()].lower())
        values[0].keys += [key for key in keys if key not in values[0].keys]
    return values


def _read_identifier(
    first: re.Match[str], last: re.Match[str], labels: dict[int, ValueKind]
) -> Value:
    start, end = first.start(), last.end()
    text = first.string[start:end]
    code = text if text.isdigit() else compact_text(text)
    kind = labels.get(start, "identifier")
    if kind == "routing_number" and code.isdigit() and len(code) in (8, 9):
        return Value(
            start, end, kind, (code.zfill(9),), [get_marker_key(kind), *list_code_keys(code)]
        )
    keys = list_code_keys(code, "+" in text)
    if "+" in text:
        kind, code = "phone", f"+{code}"
    elif kind not in ("account", "phone") or len(code) < 4:
        kind = "identifier"
    keys += list_partial_keys(code)
    if kind == "account" and len(code) <= MAX_GROUP_LENGTH:  # "acct 8170"
        keys.append(f"last_four:{code[-4:]}")
    return Value(start, end, kind, (code,), keys)
