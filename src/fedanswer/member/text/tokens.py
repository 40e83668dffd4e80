"""The tokenizer, and the canonical key of each kind of token.

Every quantifier that can be retried from a later position is bounded, so scanning is linear.
"""

import ipaddress
import re
from collections.abc import Iterator, Sequence
from decimal import Decimal
from typing import Literal, cast

import msgspec

from fedanswer.member.text import lexicon
from fedanswer.member.text.normalization import fold_text

TokenKind = Literal["word", "code", "amount", "email", "url", "ip", "unspaced"]

MAX_GROUP_LENGTH = 5

# Scripts without spaces between words: Thai, Lao, Myanmar, Khmer, kana, Han, and Hangul, whose
# particles are suffixes.
_UNSPACED = "\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3041-\u30fa\u30fc\u3400-\u9fff\uac00-\ud7a3"
_MARKS = "\u0300-\u036f\u0591-\u05bd\u064b-\u065f\u0900-\u0963\u0970-\u0dff"
_PART = rf"[^\W_{_UNSPACED}]++(?:[{_MARKS}]++[^\W_{_UNSPACED}]*+)*+"
_HOST = r"(?:[\w-]{1,63}+\.){1,8}[^\W\d_]{2,24}+(?![\w@]|[-.]\w)"
_OCTET = r"(?:25[0-5]|2[0-4]\d|[01]?\d\d?)"
_IPV4 = rf"(?<!\+){_OCTET}(?:\.{_OCTET}){{3}}(?!\w|\.[A-Fa-f]?\d)"
_CURRENCY = "(?i:" + "|".join(sorted(lexicon.CURRENCY_CODES)) + ")"
_TOKEN = re.compile(
    rf"""(?=[^\W_])(?:
      (?P<word>[A-Za-z]++(?=[,;?!)"]|[.:]?(?:\s|$)))
    | (?P<digits>\d++(?=[;?!)"]|[.,:]?(?:\s|$)))
    | (?P<email>[\w.%+'-]{{1,64}}+@(?:[\w-]{{1,63}}+\.){{0,8}}[^\W_]{{2,24}}+)
    | (?P<url>(?:[A-Za-z]{{3,5}}://(?:{_HOST}|{_IPV4})|{_HOST}|{_IPV4}(?=/[A-Za-z]))
        (?::\d{{1,5}})?(?:[/?][^\s<>"|,;()\[\]]{{0,500}}[\w/=])?)
    | (?P<ip>{_IPV4}(?::\d{{1,5}}\b)?|(?i:[\da-f]{{1,4}}+(?:(?::[\da-f]{{1,4}}+){{7}}
        |(?::[\da-f]{{1,4}}+){{0,6}}+:(?::[\da-f]{{1,4}}+){{1,6}}+))(?!:?\w))
    | (?P<amount>{_CURRENCY}?
        (?: \d{{1,3}}(?:[,']\d{{2,3}}){{0,5}}[,']\d{{3}}(?:\.\d{{1,8}})?(?!\d)
          | \d{{1,3}}(?:\.\d{{3}}){{1,5}},\d\d?(?!\d)
          | (?:0\.\d{{1,18}}|\d{{1,15}}[.,]\d\d?
              |(?<!\d\ )(?<!\d\w[\ :/])\d{{1,3}}(?=[kK](?![-:/]\w)))
            (?![-./]?\d|-\w|\.\w\w?[.\d])
        )(?:[kKmM]|{_CURRENCY})?(?!\w)
        | {_CURRENCY}\d{{2,7}}(?![-./]?\w) | \d{{1,7}}{_CURRENCY}(?![-./]?\w))
    | (?P<unspaced>[{_UNSPACED}]++)
    | (?P<compound>{_PART}(?:(?:[-.'&]|_++){_PART})*+)
    )""",
    re.VERBOSE,
)
_PART_SEPARATOR = re.compile(r"[-._&]+")
_CLITIC = re.compile(r"'(?:s|ll|ve|re|d|m)$|'")
_DIGIT = re.compile(r"\d")
_AMOUNT = re.compile(r"\D*(0(?=\.)|[\d,.']+?)(?:[.,](\d\d?|(?<=\.)\d+))?(k|m|[a-z]{3})?")
_URL = re.compile(r"(?:\w+://)?(?:www\.(?=.+\.))?([^/:?]+)(?::\d+)?([^?#]*)\??([^#]*)")
_GROUP_SEPARATOR = re.compile(r"(?: ?\))?\s{0,3}[-/:#|*~+\\\u2022]{0,2}\s{0,3}(?:\( ?)?|\s\.\s")
_TWO_LETTER_WORDS = lexicon.FUNCTION_WORDS - {"me", "us", "in", "to"}
_TRACKING_FIELDS = ("utm_", "utm=", "fbclid=", "gclid=", "msclkid=")
_IBAN_PREFIX = re.compile(r"[a-z]{2}\d\d")


class Token(msgspec.Struct, gc=False):
    """A span of normalized text. `key` is its canonical form; `parts` are its folded components.

    A `word` has no digit and a `code` has at least one. Their key is their parts, concatenated.
    """

    kind: TokenKind
    text: str
    key: str
    parts: Sequence[str]
    start: int
    end: int


def scan_tokens(text: str) -> list[Token]:
    """Return the tokens of `text`, which is a result of `normalize_text`."""
    tokens = []
    for match in _TOKEN.finditer(text):
        kind, source = match.lastgroup, match[0]
        start, end = match.span()
        if kind == "word":
            key = source.lower()
            tokens.append(Token("word", source, key, (key,), start, end))
            continue
        key = fold_text(source)
        parts: Sequence[str] = (key,)
        if kind == "digits":
            kind = "code"
        elif kind == "compound" or (kind == "url" and not _is_url(source, key)):
            parts = _PART_SEPARATOR.split(_CLITIC.sub("", key) if "'" in key else key)
            key = "".join(parts)
            kind = "code" if _DIGIT.search(key) else "word"
            if len(key) == len(parts):  # L.L.C. and 4-1-5 are spelled character by character.
                parts = (key,)
            elif len(key) > 32:
                key = key.removeprefix("0x")
        elif kind == "amount":
            key = _get_amount_key(key)
        elif kind == "url":
            parts = re.findall(r"(?:0x(?=\w{32}))?([^\W_]+)", key)
            key = _get_url_key(key)
        elif kind == "ip":
            key = _get_ip_key(key)
        tokens.append(Token(cast("TokenKind", kind), source, key, parts, start, end))
    return tokens


def _is_url(source: str, folded: str) -> bool:
    """Distinguish a host name from a dotted code and from two sentences with no space between."""
    if "/" in folded or "?" in folded or ":" in folded or folded.startswith("www."):
        return True
    *_, domain, top_level = folded.split(".")
    if top_level in lexicon.TOP_LEVEL_DOMAINS:
        return True
    is_code = len(domain) < 3 or (len(domain) <= MAX_GROUP_LENGTH and not domain.isalpha())
    if is_code or source.rpartition(".")[2].istitle():
        return False
    return "-" in domain or (len(top_level) == 2 and top_level not in _TWO_LETTER_WORDS)


def _get_amount_key(amount: str) -> str:
    match = _AMOUNT.fullmatch(amount)
    if match is None:
        return amount
    whole = match[1].replace(",", "").replace(".", "").replace("'", "")
    fraction = (match[2] or "").rstrip("0")
    key = f"{whole}.{fraction}" if fraction else whole
    if match[3] in ("k", "m"):
        return f"{Decimal(key).scaleb(3 if match[3] == 'k' else 6):f}"
    return key


def _get_url_key(url: str) -> str:
    """Return host, path and query, without scheme, `www`, port, fragment and tracking fields."""
    match = _URL.match(url)
    if match is None:
        return url
    host, path, query = match.groups()
    query = "&".join(field for field in query.split("&") if not field.startswith(_TRACKING_FIELDS))
    return host + path.rstrip("/") + (f"?{query}" if query else "")


def _get_ip_key(address: str) -> str:
    if "." in address:
        octets = address.partition(":")[0].split(".")
        return ".".join([octet.lstrip("0") or "0" for octet in octets])
    try:
        return ipaddress.IPv6Address(address).compressed
    except ValueError:
        return address


def is_iban_prefix(key: str) -> bool:
    """Return whether `key` starts with a country code and two check digits."""
    return _IBAN_PREFIX.match(key) is not None


def is_group(token: Token) -> bool:
    """Return whether `token` can be one group of an identifier that is written with spaces."""
    if token.kind != "word":
        return token.kind in ("code", "amount")
    key = token.key
    if len(key) > MAX_GROUP_LENGTH:
        return len(token.parts) > 1 and all(part in lexicon.DIGIT_WORDS for part in token.parts)
    if token.text.isupper():
        return len(key) < 3 or key not in lexicon.STOP_WORDS
    if key in lexicon.DIGIT_WORDS or (len(key) % 2 == 0 and not key.strip("abcdef")):
        return True
    return len(key) < MAX_GROUP_LENGTH and not lexicon.is_common_word(key)


def is_long_code(token: Token) -> bool:
    """Return whether `token` mixes letters and digits and is too long to group with its like."""
    return token.kind == "code" and len(token.key) > MAX_GROUP_LENGTH and not token.key.isdigit()


def get_group_key(token: Token) -> str:
    """Return the key of `token`, with spoken digits as digits."""
    if token.kind == "word" and token.parts[0] in lexicon.DIGIT_WORDS:
        return "".join([lexicon.DIGIT_WORDS.get(part, part) for part in token.parts])
    return token.key


def split_runs(text: str, tokens: Sequence[Token]) -> Iterator[tuple[int, int]]:
    """Partition `tokens` into index ranges, each of which could be one identifier."""
    first = 0
    for index in range(1, len(tokens)):
        if not _continues_run(text, tokens, first, index):
            yield first, index
            first = index
    if tokens:
        yield first, len(tokens)


def _continues_run(text: str, tokens: Sequence[Token], first: int, index: int) -> bool:
    left, right = tokens[index - 1], tokens[index]
    separator = text[left.end : right.start]
    if separator != " ":
        if separator == ", ":
            return left.key in lexicon.DIGIT_WORDS and right.key in lexicon.DIGIT_WORDS
        if not _GROUP_SEPARATOR.fullmatch(separator):
            return False
        if " )" in separator or "( " in separator:  # "( 415 ) 555-0134", unlike "1692 ( b )"
            return min(len(left.key), len(right.key)) > 1 and (left.key + right.key).isdigit()
        if len(separator) == 1 and not separator.isspace():
            return left.kind in ("word", "code") and right.kind in ("word", "code")
    if index - 1 == first and not is_group(left):
        return False
    if is_group(right):
        return not (is_long_code(left) and is_long_code(right))
    return len(right.key) == len(left.key) == 4 and is_iban_prefix(left.key)
