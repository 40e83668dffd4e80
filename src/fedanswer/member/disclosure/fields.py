"""The edits that turn a sensitive field of JSON, XML, a log or a screen into a label and a value.

`"passportNumber": "K4820917"` is read as `passport Number: K4820917`.
"""

import re
from collections.abc import Iterator
from functools import cache, lru_cache

from fedanswer.member.disclosure.views import Edit
from fedanswer.member.labels.phrases import get_heading_kind, read_phrases, split_heading
from fedanswer.member.text import layout
from fedanswer.member.text.addresses import STATE_CODE
from fedanswer.member.text.scanning import Scan

MAX_KEY_LENGTH = 48
MIN_UNAMBIGUOUS_LABEL_LENGTH = 6  # "SPIN" and "MARTIN" end with shorter ones.

_WORD_KINDS = ("password", "security_answer")
_KINDS = ("pin", "tax_id", "identity_document", *_WORD_KINDS)
_MODIFIERS = "new old current cur temp tmp user usr card atm sms login acct account cust customer"
_COLON = re.compile(":(?!//)")
_SEPARATOR = re.compile(rf"=>|:=|->|-->|=|\u2192|>|{_COLON.pattern}|\u2014|--|\.\.\.\.(?![.:])")
_ASSIGNMENTS = ("=>", ":=", "->", "-->", "=", "\u2192")
_PLAIN_SEPARATORS = dict.fromkeys(_ASSIGNMENTS, " = ") | {"\u2014": " - ", "--": " - "}
_KEY = r"(?P<key>[A-Za-z][\w-]*(?:(?:'s)? [A-Za-z][\w-]*){0,2}?)"
_KEY_BEFORE = re.compile(rf"(?<![\w-])(?<!\w'){_KEY}(?P<gap>[.#]?(?:\\*[\"'])?[ ._\]]*)\Z")
_ELEMENT_BEFORE = re.compile(r"<(?:\w+:)?(?P<key>[A-Za-z][\w.-]*)(?P<gap> [^<>]*(?<!/))?\Z")
# The key is itself a value: `name="password" value=`.
_NAMED_BEFORE = re.compile(
    rf"(?i)\b(?:name|key|id|field|label|type)\W{{2,5}}{_KEY}(?P<gap>\\*[\"']\W{{1,5}}value\W{{0,2}})\Z"
)
_SLASHED_LABEL = re.compile(r"(?i)(?<![\w/.])(?:p/w|(?P<user>u/p|user ?/ ?pass))(?![\w/])")
_FORM_BLANK = re.compile(r"(?<=[ :#])_{2,80}(?P<value>[^\W_][^_\n]{0,40})(?<! )_{2,80}(?!\w)")
_STATE_LICENSE = re.compile(rf"\b((?i:{STATE_CODE}))DL\b")
_ACCOUNT = re.compile(r" ?\d{10,12}(?!\S*\w)")
_CONTINUATION = re.compile(r" (?:[a-z]+ |[-=]>)")  # `"Falcon22" changed to "Summer23"`
_MIXED_WORD = re.compile(r" ?(?=\S{0,24}[a-z]{2})(?=\S{0,24}\d)\S{6}")
_KEY_SUFFIX = re.compile(r"(?<=[a-z\d])(?:Value|Confirm(?:ation)?|_value|_confirm(?:ation)?)\Z")
_USER = re.compile(r"(?i)user|login|e-?mail")
_CLAUSE = re.compile(r" ?[A-Z][a-z]+ [A-Z][a-z]+ [a-z]")
_QUOTED_VALUE = re.compile(r"""\s?(?P<quote>\\*["'])(?P<value>.{0,256}?)(?<!\\)(?P=quote)(?!\w)""")
_ELEMENT_VALUE = re.compile(r"\s?(?:<!\[CDATA\[)?(?P<value>[^<]{1,256}?)(?:\]\]>)?\s?</[\w:.-]*>")
_TOKEN_VALUE = re.compile(r"(?m) ?(?P<value>[^\s\"]{1,256}?)(?=[ &;,]+[\w.-]+=|$)")


def list_field_edits(scan: Scan) -> Iterator[Edit]:
    text = scan.text
    for match in _SLASHED_LABEL.finditer(text) if scan.cues & layout.SLASHED_LABEL_CUE else ():
        yield Edit(*match.span(), "login" if match["user"] else "password")
    for match in _FORM_BLANK.finditer(text) if "_" in text and "__" in text else ():
        yield Edit(
            match.start(), match.start("value"), "" if text[match.start() - 1] == " " else " "
        )
        yield Edit(match.end("value"), match.end(), "")
    for match in _STATE_LICENSE.finditer(text) if "DL" in text else ():
        yield Edit(*match.span(), f"{match[1]} DL")
    has_assignment = scan.cues & layout.ASSIGNMENT_CUE or "\u2192" in text or "\u2014" in text
    if not (has_assignment or ":" in text):
        return
    for separator in (_SEPARATOR if has_assignment else _COLON).finditer(text):
        window = max(0, separator.start() - MAX_KEY_LENGTH), separator.start()
        last_words = text[window[0] : window[1]].rsplit(maxsplit=1)
        if not last_words or _is_ordinary_word(last_words[-1]):
            continue
        if separator[0] == ">":
            key = _ELEMENT_BEFORE.search(text, max(0, window[0] - MAX_KEY_LENGTH), window[1])
        else:
            is_named = "value" in text[max(0, window[1] - 8) : window[1]].lower()
            key = _NAMED_BEFORE.search(text, *window) if is_named else None
            key = key or _find_key(text, *window)
        if key and _is_abbreviated_password(key, separator[0]):
            # After an event's label, a long number is masked and stays searchable.
            is_doubtful = key["key"].lower() == "secret" and _ACCOUNT.match(text, separator.end())
            label = "password change" if is_doubtful else f"{key['key']} password"
            yield from _edit_field(key, separator, label, "password")
        elif key and (field := _read_key(key["key"])) and not _starts_clause(key, separator):
            yield from _edit_field(key, separator, *field)


def _find_key(text: str, start: int, end: int) -> re.Match[str] | None:
    """Return the key that ends at `end`, unless it is not sensitive. It has at most three words."""
    words = text[start:end].rstrip(" ._]\"'\\#").rsplit(" ", 3)
    if not _may_be_sensitive(words[-1]):
        return None
    return _KEY_BEFORE.search(text, start + len(words[0]) * (len(words) > 3), end)


@lru_cache(maxsize=4096)
def _may_be_sensitive(chunk: str) -> bool:
    """Return whether a sensitive key can end with `chunk`, whose last letters must end a label."""
    letters = "".join(filter(str.isalpha, split_heading(_KEY_SUFFIX.sub("", chunk)))).lower()
    if not (chunk[-1:].isalnum() or chunk.endswith("-")):
        return False
    words, endings = _list_key_endings()
    return letters.endswith(words) or letters in endings


@cache
def _list_key_endings() -> tuple[tuple[str, ...], set[str]]:
    """Return the words that can end a sensitive key, and all their endings."""
    words = *_collect_label_words(), "number", "numbers", "no", "id", "ids"
    return words, {word[index:] for word in words for index in range(len(word) + 1)}


def _is_abbreviated_password(key: re.Match[str], separator: str) -> bool:
    """Return whether `key` is like that of "user=ann pass=x", and not of "KYC pass: ..."."""
    word = key["key"].rpartition(" ")[2].lower()
    if word not in ("pass", "userpass", "user_pass", "secret"):
        return False
    if key["key"].lower() == "pass" and _MIXED_WORD.match(key.string, key.end() + len(separator)):
        return True
    if word == "secret" and " " in key["key"] and separator != "=":
        # In `"our secret": Devon took it`, the quotation is no key of an object.
        return bool(key["gap"] and _QUOTED_VALUE.match(key.string, key.end() + len(separator)))
    window = max(0, key.start() - MAX_KEY_LENGTH), key.end()
    has_user = word != "secret" and _USER.search(key.string, *window)
    return bool(separator == "=" or (key["gap"] or "").strip() or has_user)


def _starts_clause(key: re.Match[str], separator: re.Match[str]) -> bool:
    """Return whether `separator` is prose: "asked for her password -- Devon Pike did"."""
    is_dash = _PLAIN_SEPARATORS.get(separator[0]) == " - "
    return is_dash and _CLAUSE.match(key.string, separator.end()) is not None


def _edit_field(
    key: re.Match[str], separator: re.Match[str], label: str, kind: str
) -> Iterator[Edit]:
    text, start, end = key.string, key.start("key"), separator.end()
    value = (_ELEMENT_VALUE if separator[0] == ">" else _QUOTED_VALUE).match(text, end)
    if not value and separator[0] in _ASSIGNMENTS:
        value = _TOKEN_VALUE.match(text, end)
    if value:
        quote = '"' if kind in _WORD_KINDS or label.lower().endswith("passcode") else ""
        yield Edit(start, value.start("value"), f"{label}: {quote}")
        is_continued = separator[0] != ">" and _CONTINUATION.match(text, value.end())
        yield Edit(value.end("value"), value.end(), quote + ("" if is_continued else "\n"))
    elif separator[0] != ">":
        replacement = label + _PLAIN_SEPARATORS.get(separator[0], ": ")
        end += text.startswith(" ", end)
        if replacement != text[start:end]:
            yield Edit(start, end, replacement)


@lru_cache(maxsize=4096)
def _is_ordinary_word(word: str) -> bool:
    """Return whether `word` ends no sensitive key, as most words before a colon do not."""
    if not (word.isalpha() and word[1:].islower()) or word.lower() in _collect_label_words():
        return False
    return not (_may_be_sensitive(word) and _read_key(word))


@cache
def _collect_label_words() -> set[str]:
    words = {word for phrase in _index_labels().values() for word in phrase.split()}
    return words | {"value", "secret", "pass", "userpass", "num", "nbr", "nos", "nr"}


@lru_cache(maxsize=4096)
def _read_key(key: str) -> tuple[str, str] | None:
    """Return `key` as words and its kind, if its last words are a sensitive label."""
    head, space, last = key.rpartition(" ")
    label = head + space + " ".join(map(_split_compound, split_heading(_KEY_SUFFIX.sub("", last))))
    kind = get_heading_kind(label)
    return (label, kind) if kind in _KINDS else None


def _split_compound(word: str) -> str:
    """Return "new pin" for "NEWPIN", and `word` itself if it has no sensitive label."""
    match = _compile_compound().fullmatch(word.lower())
    if not match or (len(match[2]) < MIN_UNAMBIGUOUS_LABEL_LENGTH and not _is_modifier(match[1])):
        return word
    label = " ".join(filter(None, [match[1], _index_labels()[match[2]], match[3]]))
    return word if label == word.lower() else label


def _is_modifier(prefix: str) -> bool:
    return not prefix or prefix in _MODIFIERS.split()


@cache
def _index_labels() -> dict[str, str]:
    labels = read_phrases("labels.toml")["labels"]
    phrases = sorted((phrase for kind in _KINDS for phrase in labels[kind]), key=len, reverse=True)
    return {phrase.replace(" ", ""): phrase for phrase in phrases}  # "pin", not "p i n".


@cache
def _compile_compound() -> re.Pattern[str]:
    return re.compile(rf"([a-z]*?)({'|'.join(_index_labels())})(number|num|nbr|no|id)?")
