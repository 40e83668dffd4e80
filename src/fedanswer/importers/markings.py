"""The columns, names and legends that mark a record as a SAR or as restricted.

In doubt, it is marked. A container's marking holds for everything inside it.
"""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple
from urllib.parse import unquote

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.importers.options import ColumnMap

# A row with only empty SAR columns is a SAR that has no number yet, or a note that has no SAR.
UNCERTAIN_TYPE = object()
MAX_LEGEND_LENGTH = 200

_SEPARATORS = re.compile(r"[\W_]+")
_CASE_BOUNDARY = re.compile(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z]{2})")
_SAR_NAME = r"(?:sar|bsa|fincen|suspiciousactivity(?:report)?)(?:report|filing)?"
_SAR_FIELD = re.compile(
    _SAR_NAME + r"(?:id|identifier|no|num|number|ref|reference|narrative|text|)"
)
_SAR_FLAG = re.compile(
    r"(?:is|has|filed)?(?:sar|bsa(?:report|filing)|fincen|suspiciousactivityreport)"
    r"(?:report|filing|filed|related|case|document|record)?(?:fla?g|ind|indicator|yn)?"
)
_CATEGORY = re.compile(
    r"(?!acc(?:oun)?t|card|.*currency).*(?:type|kind|form|category|class|classification|sensitivity"
    r"|marking|confidentiality|visibility|handling|level|label|tag|source|system|module|queue)"
    r"(?:s|name|code|cd|desc|description|file|table)?"
)
_PROHIBITION = re.compile(
    r"(?:is)?(?:restricted|confidential|(?:legal(?:ly)?|attorneyclient)?privileged?|internalonly"
    r"|(?:attorney)?workproduct|(?:donot|dont|not?|notfor)(?:shar|disclos|releas)\w*)"
    r"(?:case|document|note|record)?(?:flag|ind|indicator|yn)?"
)
_PERMISSION = re.compile(r"(?:is|can|may|okto)?(?:share|share?able|sharingallowed)(?:flag|ind|yn)?")
# At a credit union, a column named just `Share` holds an account's suffix or product.
_SHARE = re.compile("share")
_SHARE_ACCOUNT = re.compile(
    r"(?!0$)[a-z]?\d+|.*(?:saving|checking|sharedraft|certificate|moneymarket|regular|primary).*"
)
_SAR_VALUE = re.compile(
    r"(?<![a-z])(?:sar[sx]?|s\.a\.r)(?=[^a-z]|$|data|export|filing|narrative|report)"
    r"|suspicious.?activity.?(?:report|filing|narrative)s?|fincen|(?<![a-z])fin cen(?![a-z])",
    re.I,
)
_RESTRICTED_VALUE = re.compile(
    r"(?<![a-z])(?:(?:restricted|privileged)(?!.?(?:account|card|part[iy]|countr|user))"
    r"|do.?not.?(?:share|disclose)|attorney.?client|work.?product)",
    re.I,
)
_MARKING_STEMS = ("sar", "suspicious", "fincen", "restricted", "privileged", "attorney", "not shar")
_NEGATED_VALUE = re.compile(r"(?<![a-z])(?:no[nt]?|without).?(?:sar|restricted|privileged)", re.I)
# The words that may accompany a marking in a name or a line that says nothing else.
_QUALIFIERS = re.compile(
    r"(?<![a-z])(?:and|all|archived?|attorney|batch(?:es)?|bsa|aml|communications?|confidential"
    r"|classification|data|documents?|drafts?|exports?|filed|files?|filings?|final|form|fy|highly"
    r"|internal|legal|legally|memos?|narratives?|notes|only|privilege|q|records|reports?|strictly"
    r"|sensitivity|use)(?![a-z])|[\W\d_]",
    re.I,
)
_LEGEND_SEPARATOR = re.compile(r" [-\u2013\u2014] |[|\u2022]|//")
_STATUS_WORD = re.compile("[Rr]estricted")  # In a bank's text, this usually describes an account.
_DISCLAIMER = re.compile(r"\b(?:may|might|if)\b(?!,? \d)", re.I)
_NEGATIVE_VALUES = ("0", "n", "no", "f", "false")
_FALSE_VALUES = (*_NEGATIVE_VALUES, "", "none", "null", "na")
_UNFLAGGED_VALUES = (*_FALSE_VALUES, "nan", "nosar", "notfiled", "notrequired")
_TRUE_VALUES = ("1", "y", "yes", "t", "true")


class Marking(NamedTuple):
    is_sar: bool = False
    is_restricted: bool = False

    def combine(self, *others: "Marking") -> "Marking":
        return Marking(*map(any, zip(self, *others, strict=True)))

    def mark_document(self, document: Document) -> Document:
        if not any(self):
            return document
        return replace(
            document,
            type="sar" if self.is_sar else document.type,
            is_restricted=self.is_restricted or document.is_restricted,
        )


UNMARKED = Marking()


def get_marking(document: Document) -> Marking:
    return Marking(document.type == "sar", document.is_restricted)


def normalize_name(name: object) -> str:
    """Return `name` in lower case with only its letters and digits."""
    return _SEPARATORS.sub("", name).casefold() if isinstance(name, str) else ""


def split_name(name: str) -> str:
    """Return the words of an identifier such as `txtPassport_No`."""
    return _CASE_BOUNDARY.sub(" ", name).replace("_", " ")


def read_name_marking(name: str) -> Marking:
    """Return the marking that the name of a file, directory or sheet mentions."""
    if "=" in name:  # A partition of a dataset, such as `type=sar`, is a column of all its rows.
        key, _, value = unquote(name).partition("=")
        if any(find_marking_columns([normalize_name(key)], ())):
            return read_nested_marking({key: value})
    name = _NEGATED_VALUE.sub("", split_name(name))
    return Marking(bool(_SAR_VALUE.search(name)), bool(_RESTRICTED_VALUE.search(name)))


def read_whole_marking(name: str) -> Marking:
    """Return the marking of `name` if it says nothing else, such as `SAR filings 2026`."""
    marking = read_name_marking(name)
    if marking == UNMARKED or "=" in name:
        return marking
    remainder = _RESTRICTED_VALUE.sub(" ", _SAR_VALUE.sub(" ", split_name(name)))
    return UNMARKED if _QUALIFIERS.sub("", remainder) else marking


def read_title_marking(title: str) -> Marking:
    """Return the marking of a subject, header or footer."""
    title = title.replace("=", " ")
    legends = map(read_whole_marking, _LEGEND_SEPARATOR.split(re.sub(r"[][():]", "|", title)))
    return read_name_marking(_STATUS_WORD.sub("", title)).combine(*legends)


def read_legends(margins: Iterable[str], body: str = "") -> Marking:
    """Return the marking of a document with `margins` (headers, footers, stamps) and `body`.

    A line of `body` must be only a legend. Below the first line, `SAR` is a section's heading.
    """
    markings = [read_title_marking(text) for text in margins if not _DISCLAIMER.search(text)]
    for index, line in enumerate(body.splitlines()):
        if index and _STATUS_WORD.fullmatch(line.strip(" .")):
            continue
        if len(line) <= MAX_LEGEND_LENGTH and (index == 0 or _RESTRICTED_VALUE.search(line)):
            for marking in map(read_whole_marking, _LEGEND_SEPARATOR.split(line.replace("=", " "))):
                markings.append(marking if index == 0 else marking._replace(is_sar=False))
    return UNMARKED.combine(*markings)


def read_footer_marking(text: str, may_be_record: bool) -> Marking:
    """Return the marking of a table's row that has only `text`, which may be an ID or a note."""
    if len(text) > MAX_LEGEND_LENGTH:
        return UNMARKED
    if may_be_record or (" " not in text and any(map(str.isdigit, text))):
        is_legend = _RESTRICTED_VALUE.search(_STATUS_WORD.sub("", text))
        return read_whole_marking(text) if is_legend else UNMARKED
    return read_legends([text])


def has_marking_trace(document: Document, includes_sars: bool) -> bool:
    """Return whether the fields of `document` suggest that its file marked it."""
    fields = (document.id, document.title or "", document.text)
    text = "\n".join(fields).lower()
    if not any(word in text for word in _MARKING_STEMS):  # This is far faster than the patterns.
        return False
    if includes_sars and _SAR_VALUE.search(_NEGATED_VALUE.sub("", text)):
        return True
    return read_legends(fields[:2], document.text).is_restricted


def read_nested_marking(value: object) -> Marking:
    """Return the marking of the fields of `value`, an object or a list, at any depth."""
    leaves = list(_list_leaves(value))
    columns = find_marking_columns([normalize_name(key) for key, _ in leaves], ())
    fields = columns.read_markings([leaf for _, leaf in leaves], None)
    return Marking(fields.get("type") == "sar", bool(fields.get("is_restricted")))


def _list_leaves(root: object) -> Iterator[tuple[object, object]]:
    pending: list[tuple[object, object]] = [("", root)]
    while pending:
        key, value = pending.pop()
        if isinstance(value, Mapping):
            pending += value.items()
        elif isinstance(value, list):
            pending += [(key, item) for item in value]
        else:
            yield key, value


class MarkingColumns(NamedTuple):
    """Indexes of the columns that only a SAR has, flag one, name a category, forbid or permit."""

    sar_fields: list[int]
    sar_flags: list[int]
    categories: list[int]
    prohibitions: list[int]
    permissions: list[int]
    shares: list[int]  # Those of `permissions` that may name an account instead.

    def read_markings(self, cells: Sequence[object], stated_type: object) -> dict[str, object]:
        """Return `is_restricted`, and `type` if the row is a SAR."""
        if not any(self):
            return {}

        def get_value(index: int) -> str:
            value = normalize_name(str(cells[index]).removesuffix(".0"))
            return "yes" if index in self.shares and _SHARE_ACCOUNT.fullmatch(value) else value

        def has_other_value(indexes: list[int], values: tuple[str, ...]) -> bool:
            return any(get_value(index) not in values for index in indexes)

        categories = " | ".join(str(cells[index]) for index in self.categories)
        categories = _NEGATED_VALUE.sub("", categories)
        markings: dict[str, object] = {
            "is_restricted": has_other_value(self.prohibitions, _FALSE_VALUES)
            or has_other_value(self.permissions, _TRUE_VALUES)
            or bool(_RESTRICTED_VALUE.search(categories))
        }
        if _SAR_VALUE.search(categories) or has_other_value(self.sar_flags, _UNFLAGGED_VALUES):
            markings["type"] = "sar"
        elif not stated_type and has_other_value(self.sar_fields, _NEGATIVE_VALUES):
            is_filled = has_other_value(self.sar_fields, _FALSE_VALUES)
            markings["type"] = "sar" if is_filled else UNCERTAIN_TYPE
        return markings


def find_marking_columns(names: list[str], column_map: ColumnMap) -> MarkingColumns:
    """Return the marking columns among the normalized `names`."""
    columns = MarkingColumns._make(
        [index for index, name in enumerate(names) if pattern.fullmatch(name)]
        for pattern in (_SAR_FIELD, _SAR_FLAG, _CATEGORY, _PROHIBITION, _PERMISSION, _SHARE)
    )
    if (mapped := dict(column_map).get("is_restricted")) is None:
        return columns
    indexes = [i for i, name in enumerate(names) if mapped and name == normalize_name(mapped)]
    return columns._replace(prohibitions=indexes, permissions=[])
