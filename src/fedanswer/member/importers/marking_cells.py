"""The markings of fields that are no marking column: nested ones, legends and unknown names."""

import json
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import lru_cache

from fedanswer.member.importers.marking_columns import (
    MAX_NAME_LENGTH,
    RECORD_WORDS,
    VALUE_KEYS,
    MarkingColumns,
    find_marking_columns,
    is_false_value,
    is_flag_value,
    unwrap_value,
)
from fedanswer.member.importers.marking_words import (
    NEGATED_VALUE,
    RESTRICTED_SUBJECT,
    RESTRICTED_VALUE,
    SAR_VALUE,
    UNMARKED,
    Marking,
    find_marking_words,
    normalize_name,
    split_name,
)
from fedanswer.member.labels.boundaries import LETTER_RUN

MAX_LEGEND_VALUE_LENGTH = 80

_RECORD_NOUN = re.compile(
    r"(?:alert|call|case|comment|document|file|investigation|matter|memo|note|record|report)s?"
)
_RESTRICTION_CAUSE = re.compile(
    "at|because|cd|code|details?|due|in|item|narratives|per|tickets?|under|until"
)
_RESTRICTED_GOODS = re.compile("restricted (?:items|weapons)")
_OTHER_SUBJECT = re.compile(
    r"acc(?:oun)?t|ach$|address|agent|agreement|amount|amt|atm|balance|banking|business|caller|card"
    r"|cash|check$|countr|credit|currenc|customer|debit|deposit|device|e?mail|entit|fee|fund"
    r"|industr|informant|jurisdiction|licen|list|loan|login|match|mcc|member$|merchant|number|online"
    r"|overdraft|part[iy]|payee|payment|phone|stock|trading|transaction|transfer|user|wire|withdrawal"
    rf"|{RESTRICTED_SUBJECT}$"
)
# Of Microsoft Dynamics and of Hungarian notation.
_SYSTEM_PREFIX = re.compile(r"^(?:(?:new|msdyn|cr[\da-f]{3})_(?:is)?|(?:b|bln|chk|fld)(?=[A-Z_]))")
_PROHIBITION = re.compile(
    r"\b(?:restricted|privileged|privilege(?=$| applies| asserted| claimed)|confidential(?= \w+$)"
    r"|exclude from sharing)\b"
)
_PERMISSION = re.compile(
    r"(?:(?:approved|cleared|eligible) (?:for|to) )shar(?:e|ing)|(?:b )?share?able|releasable"
    r"|shar(?:e|ing) (?:approved|externally|permitted)"
)
_ACCESS_NAME = re.compile(
    r"\b(?:access|audience|caveats?|classification|designation|disclosure|dissemination"
    r"|distribution|flags?|handling|keywords?|legal status|legend|marking|privacy|privilege"
    r"|restrictions?|security|sensitivity|sharing|visibility)\b"
)
_TYPE_NAME = re.compile(r"(?:document|record|report)?(?:type|form)")
_LEGEND_WORDS = r"(?:and|communication|confidential|highly|legally|privilege|strictly|\W)*"
_LEGEND_VALUE = re.compile(rf"(?:{_LEGEND_WORDS}{RESTRICTED_VALUE.pattern})+{_LEGEND_WORDS}", re.I)
# Unlike `Restricted` or `Privileged` alone, this describes no account or user, in any column.
_PRIVILEGE_LEGEND = re.compile(r"(?=.*privileg).*(?:attorney|confidential|legal)", re.I)
_SUBJECT_SEPARATOR = re.compile(r"[][():|]| [-\u2013\u2014] ")  # Of a mail's subject.
_HOLD_NAME = re.compile(r"(?:block|freeze|hold)(?:category|type)")
_FILING_NAME = re.compile(
    r"sar(?:fil(?:ed?|ing)|submi(?:tted|ssion))(?:at|date|dt|on)|datesar(?:filed|submitted)"
    r"|sartracking(?:id|no|number)"
)
_FILING_STATUS_NAME = re.compile(r"sar(?:filing|submission)?status")
_FILED_STATUSES = ("accepted", "acknowledged", "amended", "efiled", "filed", "submitted")
_FILING_VALUE = re.compile(r".*\d.*[1-9]")
# A database's null date has a year such as 0001, 1900, 1970 or 9999, in which no SAR was filed.
NULL_DATE = re.compile(
    r"(?![^:]*(?:199|20\d)\d)(?:\d{8}\b|(?:\w+[-/., ]+){0,2}\d{4}\b)|\w+\W\w+\W(?:00|69|70|99)\b"
)
_NAME_KEYS = ("name", "key", "label", "field", "title", "fieldname", "displayname", "attributename")
# The objects whose own `restricted` is a status, and not the record's marking.
_STATUS_FIELD = re.compile(r"(?:account|assignee|author|card|customer|user)s? (?:is)?restricted")


def list_name_words(name: str) -> list[str]:
    return LETTER_RUN.findall(split_name(_SYSTEM_PREFIX.sub("", name)).lower())


def has_other_subject(words: list[str]) -> bool:
    """Return whether the last known noun of `words` is not the record, as in `Restricted Card`."""
    nouns = (word for word in reversed(words) if _OTHER_SUBJECT.match(word) or _is_record(word))
    return not _is_record(next(nouns, "record"))


def is_record_list(header: list[str]) -> bool:
    """Return whether the first column names a case or a note, and no later one another subject."""
    first, *others = map(list_name_words, header)
    return first[:1] in (["case"], ["note"]) and not any(
        has_other_subject(words) or words[-1:] in (["name"], ["checking"], ["savings"])
        for words in others
    )


def _is_record(word: str) -> bool:
    return bool(_RECORD_NOUN.fullmatch(word))


def _search_own_word(pattern: re.Pattern[str], name: str) -> bool:
    """An unknown word before the match is its subject, as in `Overdraft Privilege`."""
    words = list_name_words(name) if len(name) <= MAX_NAME_LENGTH else []
    if not (match := pattern.search(text := " ".join(words))) or has_other_subject(words):
        return False
    if _RESTRICTED_GOODS.match(text, match.start()):
        return False
    *_, previous = "record", *text[: match.start()].split()
    if match[0] == "privileged" and "/" in name:  # As in `Legal Hold / Privileged`.
        return True
    return _is_record(previous) or previous in RECORD_WORDS or previous in ("of", "under")


@lru_cache(maxsize=4096)
def _find_mention(name: str) -> MarkingColumns | None:
    """Return the column of a `name` that mentions a marking beside unknown words."""
    columns = find_marking_columns([name])
    if any(columns) or NEGATED_VALUE.search(split_name(name)):
        return None
    if _search_own_word(_PROHIBITION, name):
        return columns._replace(possible_prohibitions=[0])
    is_permission = _PERMISSION.fullmatch(" ".join(list_name_words(name[:MAX_NAME_LENGTH])))
    return columns._replace(possible_permissions=[0]) if is_permission else None


def is_unclear_prohibition(name: str) -> bool:
    """Return whether `name` may be a marking or name goods, as `Restricted Chemicals` does."""
    columns, words = _find_mention(name), list_name_words(name[:MAX_NAME_LENGTH])
    if not (columns and columns.possible_prohibitions and "restricted" in words[:-1]):
        return False
    subject = words[words.index("restricted") + 1 :]
    is_known = subject[0] in RECORD_WORDS or _RESTRICTION_CAUSE.fullmatch(subject[0])
    return not (is_known or any(map(_is_record, subject)))


@lru_cache(maxsize=4096)
def _is_access_name(name: str) -> bool:
    return _search_own_word(_ACCESS_NAME, name)


@lru_cache(maxsize=4096)
def _is_filing_name(name: str) -> bool:
    """Only a filed SAR has such a date or number."""
    return bool(_FILING_NAME.fullmatch(normalize_name(name)))


@lru_cache(maxsize=4096)
def _is_filing_status_name(name: str) -> bool:
    return bool(_FILING_STATUS_NAME.fullmatch(normalize_name(name)))


def _is_filing_value(name: str, value: str) -> bool:
    is_null_date = "tracking" not in name.lower() and NULL_DATE.match(value)
    return bool(_FILING_VALUE.match(value)) and not is_null_date


@lru_cache(maxsize=4096)
def _is_hold_name(name: str) -> bool:
    return bool(_HOLD_NAME.fullmatch(normalize_name(name)))


def read_value_marking(name: str, value: str) -> Marking:
    """Return the marking of a `value` that is only a legend or a type, if its `name` suits that."""
    if len(value) > MAX_LEGEND_VALUE_LENGTH:
        return UNMARKED
    if _is_access_name(name):
        return Marking(is_restricted=any(map(_LEGEND_VALUE.fullmatch, re.split("[;,|]", value))))
    if _is_hold_name(name):  # There, `Restricted` describes an account.
        return find_marking_words(re.sub("(?i)restricted", "", value))
    is_sar = SAR_VALUE.fullmatch(value.strip()) and _TYPE_NAME.fullmatch(normalize_name(name))
    return Marking(is_sar=True) if is_sar else UNMARKED


def read_cell_marking(name: str, cell: object) -> Marking:
    """Return the marking of a scalar `cell` that `find_marking_columns` does not read."""
    marking = columns.read_marking([cell]) if (columns := _find_mention(name)) else UNMARKED
    if _is_filing_name(name) and _is_filing_value(name, str(cell)[:MAX_LEGEND_VALUE_LENGTH]):
        return marking._replace(is_sar=True)
    if _is_filing_status_name(name) and normalize_name(cell) in _FILED_STATUSES:
        return marking._replace(is_sar=True)
    if any(marking) or not isinstance(cell, str):
        return marking
    if cell.startswith(("{", "[{")):
        with suppress(ValueError, RecursionError):
            return read_nested_marking({name: json.loads(cell)})
    phrases = _SUBJECT_SEPARATOR.split(cell) if _is_subject_name(name) else [cell]
    if name and any(map(_is_privilege_legend, phrases)):
        return Marking(is_restricted=True)
    return read_value_marking(name, cell)


@lru_cache(maxsize=4096)
def _is_subject_name(name: str) -> bool:
    return normalize_name(name).removesuffix("line").endswith("subject")


def _is_privilege_legend(text: str) -> bool:
    is_candidate = len(text) <= MAX_LEGEND_VALUE_LENGTH and _PRIVILEGE_LEGEND.match(text)
    return bool(is_candidate and _LEGEND_VALUE.fullmatch(text))


def read_nested_marking(value: object) -> Marking:
    """Return the marking of the fields of `value`, an object or a list, at any depth."""
    leaves = list(_list_leaves(value))
    marking = find_marking_columns([key for key, _ in leaves]).read_marking([v for _, v in leaves])
    return marking.combine(*(read_cell_marking(str(key), item) for key, item in leaves))


def _list_leaves(root: object) -> Iterator[tuple[object, object]]:
    """Yield each scalar under every name that it may have."""
    pending: list[tuple[tuple[object, ...], object]] = [(("",), root)]
    while pending:
        names, value = pending.pop()
        if isinstance(value, Mapping) and normalize_name(names[0]) == "currency":
            continue  # Its label may be SAR.
        if isinstance(value, Mapping):
            keys = {key: normalize_name(key) for key in value}
            own_names = [item for key, item in value.items() if keys[key] in _NAME_KEYS]
            is_field = any(name in VALUE_KEYS for name in keys.values())
            is_flag = is_field and (is_flag_value(value) or is_false_value(value))
            for key, item in value.items():
                if keys[key] in VALUE_KEYS:
                    pending.append(((*names[:2], *filter(_is_text, own_names)), item))
                elif is_flag and keys[key] in _NAME_KEYS and _is_text(item):
                    # It names a flag, unless it is the option of a category.
                    is_option = find_marking_columns(names[:1]).categories or _is_access_name(
                        str(names[0])
                    )
                    pending.append((names[:1] if is_option else (), item))
                elif item is unwrap_value(value) or (keys[key] in ("name", "label") and is_field):
                    pending.append(((key, names[0]), item))
                elif _STATUS_FIELD.fullmatch(f"{normalize_name(names[0])} {keys[key]}"):
                    continue
                elif isinstance(item, bool):  # As in {"sar": {"filed": true}}.
                    pending.append(((key, f"{names[0]} {key} value"), item))
                elif not (keys[key] == "share" and str(item).startswith("https://")):
                    pending.append(((key,), item))
        elif isinstance(value, list):
            pending += [(names, item) for item in value]
        else:
            yield from ((name, value) for name in names)


def _is_text(value: object) -> bool:
    return isinstance(value, str)
