"""The columns and JSON keys that mark a record. A value that cannot be read marks it."""

import re
from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple, Self

from fedanswer.member.importers.marking_words import (
    NEGATED_VALUE,
    SAR_HOMONYM,
    UNMARKED,
    Marking,
    find_marking_words,
    normalize_name,
    split_name,
)
from fedanswer.member.importers.options import ColumnMap
from fedanswer.member.labels.boundaries import LETTER_RUN

# A row with only empty SAR columns is a SAR that has no number yet, or a note that has no SAR.
UNCERTAIN_TYPE = object()
MAX_NAME_LENGTH = 200

# What databases and CRM systems add to a name, as in `u_restricted` and `SAR_Filed__c`.
_PREFIX = r"(?:u|x|cf|custom(?:field)?)?"
_FLAG_SUFFIX = r"(?:fla?g|ind|indicator|yn|yesno|yorn|tf|truefalse|bool|boolean|bit)?c?"
_HINT = re.compile(r"\s*[(\[][^()\[\]]*[)\]]\W*$")
_SAR_NAME = r"(?:sar|bsa|fincen|suspiciousactivity(?:report)?)(?:report|filing)?"
_SAR_FIELD = re.compile(
    _PREFIX + _SAR_NAME + r"(?:id|identifier|no|num|number|ref|reference|narrative|text|)c?"
)
_SAR_FLAG = re.compile(
    _PREFIX + r"(?:is|has|filed)?(?:sar|bsa(?:report|filing)|fincen|suspiciousactivityreport)"
    r"(?:report|filing|filed|related|case|document|record)?" + _FLAG_SUFFIX
)
_CATEGORY = re.compile(
    r"(?!u?acc(?:oun)?t|u?card|.*currency"
    r"|(?:block|freeze|hold|industry|mcc|merchant|product)(?:categor|type))"
    r".*(?:type|kind|form|categor(?:y|ies)|class(?:es)?|classification|sensitivity|marking"
    r"|confidentiality|visibility|handling|level|label|tag|source|system|module|queue)"
    r"(?:s|name|code|cd|desc|description|file|table|value)?c?\d{0,2}"  # `Tag 1`, `labels.0`
)
_PROHIBITION = re.compile(
    _PREFIX + r"(?:is)?(?:(?:and|or)?(?:restricted|confidential|internal(?:use)?only"
    r"|(?:legal(?:ly)?|attorneyclient)?privileged?|(?:attorney)?workproduct)){1,3}"
    r"(?:case|document|note|record)?" + _FLAG_SUFFIX + "|" + _PREFIX + r"(?:is)?"
    r"(?:(?:donot|dont|not?|notfor)(?:shar|disclos|releas)\w*|(?:non|un)share?able"
    r"|(?:donotdistribute|notfordistribution|restrictsharing|withholdfromsharing)"
    + _FLAG_SUFFIX
    + ")"
)
_PERMISSION = re.compile(
    _PREFIX + r"(?:is|can|may|okto)?(?:share|share?able|sharingallowed)" + _FLAG_SUFFIX
)
# At a credit union, a column named just `Share` holds an account's suffix or product.
_SHARE = re.compile("u?sharec?")
_SHARE_ACCOUNT = re.compile(
    r"(?!0$)[a-z]?\d+|.*(?:saving|checking|sharedraft|certificate|moneymarket|regular|primary).*"
)
# Another name with these words marks a row by a plain "yes" or "no", if its other words are
# about the record. In `Overdraft Privilege`, they are about the customer's product.
_MENTIONED_PROHIBITION = re.compile(
    r"\b(?:privilege|confidential(?:ity)?|internal only|(?:dont|not for) (?:shar|disclos))", re.I
)
_MENTIONED_PERMISSION = re.compile(
    r"\b(?:share?able|(?:can|may|to|allow) shar(?:e|ing)|sharing allowed|share with)\b", re.I
)
_RECORD_TEXT = """a access activity allow allowed an and any are as attorney b be been bool boolean
bsa by c call can case cf checkbox client communication compliance confidential confidentiality
consortium contains content counsel custom data disclose disclosure distribution do doc document
dont enabled external externally f false field fields file filed filing fincen fl flag flagged flg
for from has highly ind indicator info information internal is it item label legal legally linked
mark marked material may member members n narrative no not note notes ok on only or other others
outside privilege privileged product record related release report reported restricted sar sars
sensitive sharable share shareable shared sharing should status str strictly submitted suspicious t
tag text the this to transcript true u value was with work x y yes yn"""
RECORD_WORDS = frozenset(_RECORD_TEXT.split())
# Who may see the record, who marked it, or how to fill in the column.
_OBJECT = re.compile(r" (?:with|by) .*|^(?:check|mark|select|tick|x|yes) if ", re.I)
_PLAIN_MARKING = re.compile(r"\b(?:do not (?:share|disclose)|sar filed|attorney client)\b", re.I)
_NAMESPACE = re.compile(r"^.*(?:\.|:|__)(?=[^\W_]{3})")  # As in `acme__Restricted__c`.
_OTHER_SUBJECT = re.compile(
    r"\b(?:acc(?:oun)?t|amount|amt|balance|card|countr|customer|fund|informant|member\b|part[iy]"
    r"|price|stock|suffix|total|user)",
    re.I,
)
_LEVEL = re.compile(
    r"(?:data|doc(?:ument)?|info(?:rmation)?|record|security)?"
    r"(?:classification|confidentiality|marking|sensitivity)(?:label|level)?"
)
_ACCOUNT_STATUS = re.compile(r"(?:account|banking|card|debit)[ _-]?restricted", re.I)
# The keys of an object that wraps one value.
VALUE_KEYS = ("value", "displayvalue", "attributevalue", "bool", "checked", "checkbox")
_WRAPPED_KEYS = (*VALUE_KEYS, "name", "label")

_VALUE_BY_SYMBOL = {
    **dict.fromkeys(("-", "--", "\u2013", "\u2014", "[]", "[ ]", "{}", '""'), ""),
    **dict.fromkeys("\0\u2610\u25a1", "no"),
    **dict.fromkeys("\x01\u2713\u2714\u2611\u2705\u221a", "yes"),
}
_CODED_FLAG = re.compile(r"[0n]\W+(no|false)|[1y]\W+(yes|true)", re.I)  # As in `0 - No`.
_REMARKED_YES = re.compile("^yes.+")
_INTEGRAL_NUMBER = re.compile(r"(\d+)[.,]0+")
_NEGATIVE_VALUES = ("0", "n", "no", "f", "false", "off", "unchecked")
_NULL_VALUES = ("", "none", "null", "na", "nan", "nat", "blank", "notset", "notapplicable")
_FALSE_VALUES = (*_NEGATIVE_VALUES, *_NULL_VALUES)
_UNFLAGGED_VALUES = (*_FALSE_VALUES, "notfiled", "notrequired")
_TRUE_VALUES = ("1", "y", "yes", "t", "true", "on", "checked")
_FLAGGED_VALUES = (*_TRUE_VALUES, "x", "filed")


class ImpliedValue(str):
    """A cell whose `value` marks or dates its row, such as an error or a part of a merge.

    Every other field, and a derived ID, has its `text`.
    """

    value: object

    def __new__(cls, value: object, text: str = "") -> Self:
        cell = super().__new__(cls, text)
        cell.value = value
        return cell


class Subheading(str):
    """The name of a column whose `group` heading, in the row above, may make it a marking.

    Only if it `is_group_flag` can it say who marked a row, as `Legal` does below `Restricted`.
    """

    group: str
    is_group_flag: bool

    def __new__(cls, name: str, group: str, is_group_flag: bool) -> Self:
        heading = super().__new__(cls, name)
        heading.group, heading.is_group_flag = group, is_group_flag
        return heading


def unwrap_value(cell: object) -> object:
    if isinstance(cell, ImpliedValue):
        return cell.value
    if isinstance(cell, Mapping):
        values = {normalize_name(key): value for key, value in cell.items()}
        keys = (
            ("displayvalue",) if is_flag_value(str(values.get("displayvalue"))) else _WRAPPED_KEYS
        )
        return next((values[key] for key in keys if key in values), cell)
    return cell


def read_flag(cell: object) -> str:
    """Return the normalized value of `cell`, which is "" only if the cell shows no value."""
    text = cell if type(cell) is str else str(unwrap_value(cell))
    return _read_short_flag(text) if len(text) <= MAX_NAME_LENGTH else _read_flag_text(text)


def _read_flag_text(text: str) -> str:
    text = text.strip(" \t\r\n\xa0\u200b\ufe0f\ufeff")
    if text in _VALUE_BY_SYMBOL:
        return _VALUE_BY_SYMBOL[text]
    if NEGATED_VALUE.fullmatch(text):
        return "no"
    if coded := _CODED_FLAG.fullmatch(text):
        return "no" if coded[1] else "yes"
    number = _INTEGRAL_NUMBER.fullmatch(text)
    return number[1] if number else normalize_name(text) or text


_read_short_flag = lru_cache(maxsize=1024)(_read_flag_text)


def is_flag_value(cell: object) -> bool:
    """Return whether `cell` is a known form of "yes" or "no"."""
    return read_flag(cell) in (*_FLAGGED_VALUES, *_NEGATIVE_VALUES)


def is_false_value(cell: object) -> bool:
    """Return whether `cell` says "no", or says that it has no value, as `N/A` does."""
    return bool(value := read_flag(cell)) and value in _FALSE_VALUES


class MarkingColumns(NamedTuple):
    """Indexes of the columns that only a SAR has, flag one, name a category, forbid or permit.

    The names of the `possible_` columns only mention a marking, as `Restricted by Legal` does.
    """

    sar_fields: list[int]
    sar_flags: list[int]
    categories: list[int]
    prohibitions: list[int]
    permissions: list[int]
    shares: list[int]  # Those of `permissions` that may name an account instead.
    possible_sar_flags: list[int]
    possible_prohibitions: list[int]
    possible_permissions: list[int]
    levels: list[int]  # Those of `categories` whose values describe only the record.

    def read_markings(self, cells: Sequence[object], stated_type: object) -> dict[str, object]:
        """Return `is_restricted`, and `type` if the row is a SAR."""
        if not any(self):
            return {}

        def get_value(index: int) -> str:
            value = read_flag(cells[index])
            return "yes" if index in self.shares and _SHARE_ACCOUNT.fullmatch(value) else value

        def has_value(indexes: list[int], values: tuple[str, ...]) -> bool:
            """A remark may follow a "yes", as in `Yes - litigation`."""
            return bool(indexes) and any(
                _REMARKED_YES.sub("yes", get_value(index)) in values for index in indexes
            )

        def has_other_value(indexes: list[int], values: tuple[str, ...]) -> bool:
            return bool(indexes) and any(get_value(index) not in values for index in indexes)

        category = UNMARKED
        if self.categories:
            categories = " | ".join(str(unwrap_value(cells[index])) for index in self.categories)
            category = find_marking_words(SAR_HOMONYM.sub("", _ACCOUNT_STATUS.sub("", categories)))
        flagged_values = (*_FLAGGED_VALUES, "restricted", "privileged")
        markings: dict[str, object] = {
            "is_restricted": category.is_restricted
            or any(get_value(index).startswith("restricted") for index in self.levels)
            or has_other_value(self.prohibitions, _FALSE_VALUES)
            or has_other_value(self.permissions, _TRUE_VALUES)
            or has_value(self.possible_prohibitions, flagged_values)
            or has_value(self.possible_permissions, _NEGATIVE_VALUES)
        }
        if (
            category.is_sar
            or has_other_value(self.sar_flags, _UNFLAGGED_VALUES)
            or has_value(self.possible_sar_flags, _FLAGGED_VALUES)
        ):
            markings["type"] = "sar"
        elif not stated_type and has_other_value(self.sar_fields, _NEGATIVE_VALUES):
            is_filled = has_other_value(self.sar_fields, _FALSE_VALUES)
            markings["type"] = "sar" if is_filled else UNCERTAIN_TYPE
        return markings

    def read_marking(self, cells: Sequence[object]) -> Marking:
        fields = self.read_markings(cells, None)
        return Marking(fields.get("type") == "sar", bool(fields.get("is_restricted")))


@lru_cache(maxsize=4096)
def _classify_name(name: str) -> tuple[bool, ...]:
    """Return whether `name` belongs to each field of MarkingColumns."""
    hint = _HINT.search(name)
    is_hint = hint and not _OTHER_SUBJECT.search(hint[0])
    spellings = normalize_name(name), normalize_name(_HINT.sub("", name) if is_hint else name)
    patterns = _SAR_FIELD, _SAR_FLAG, _CATEGORY, _PROHIBITION, _PERMISSION
    kinds = [any(map(pattern.fullmatch, spellings)) for pattern in patterns]
    is_share = any(map(_SHARE.fullmatch, spellings)) and not (hint and "/" in hint[0])
    is_level = any(map(_LEVEL.fullmatch, spellings))
    own_name = NEGATED_VALUE.sub("", split_name(_NAMESPACE.sub("", name)))
    words = " ".join(LETTER_RUN.findall(own_name))
    has_other_subject = _OTHER_SUBJECT.search(_OBJECT.sub("", split_name(name)))
    is_about_record = RECORD_WORDS.issuperset(_OBJECT.sub("", words).lower().split())
    if (has_other_subject or not is_about_record) and not _PLAIN_MARKING.search(words):
        return *kinds, is_share, False, False, False, is_level
    marking = find_marking_words(words)
    is_prohibition = marking.is_restricted or bool(_MENTIONED_PROHIBITION.search(words))
    is_permission = not (is_prohibition or kinds[patterns.index(_PROHIBITION)]) and bool(
        _MENTIONED_PERMISSION.search(words)
    )
    return *kinds, is_share, marking.is_sar, is_prohibition, is_permission, is_level


def _classify_heading(heading: str) -> tuple[bool, ...]:
    """`Filed` below `SAR` is read as one name."""
    kinds = _classify_name(str(heading))
    if any(kinds) or not isinstance(heading, Subheading):
        return kinds
    kinds = _classify_name(f"{heading.group} {heading}")
    if not heading.is_group_flag:
        names = MarkingColumns._fields
        return tuple(k and n != "possible_prohibitions" for n, k in zip(names, kinds, strict=True))
    return kinds if any(kinds) else _classify_name(f"{heading.group} by {heading}")


def find_marking_columns(header: Sequence[object], column_map: ColumnMap = ()) -> MarkingColumns:
    columns = MarkingColumns._make([] for _ in MarkingColumns._fields)
    for index, name in enumerate(header):
        if isinstance(name, str) and len(name) <= MAX_NAME_LENGTH:
            for indexes, is_member in zip(columns, _classify_heading(name), strict=True):
                indexes += [index] * is_member
    if (mapped := dict(column_map).get("is_restricted")) is None:
        return columns
    if not mapped:  # These columns may mean something else. A prohibition cannot be ignored.
        return columns._replace(permissions=[], possible_prohibitions=[], possible_permissions=[])
    names = enumerate(map(normalize_name, header))
    flags = {index for index, name in names if name == normalize_name(mapped)}
    flags.difference_update(columns.permissions, columns.possible_permissions)
    return columns._replace(prohibitions=[*columns.prohibitions, *flags])
