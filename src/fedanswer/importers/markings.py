"""The columns and paths that mark a record as a SAR or as restricted. In doubt, it is marked."""

import re
from collections.abc import Sequence
from pathlib import PurePath
from typing import NamedTuple

from fedanswer.importers.options import ColumnMap

# A row with only empty SAR columns is a SAR that has no number yet, or a note that has no SAR.
UNCERTAIN_TYPE = object()

_SEPARATORS = re.compile(r"[\W_]+")
_SAR_FIELD = re.compile(
    r"(?:sar|bsa|fincen|suspiciousactivity(?:report)?)(?:report|filing)?"
    r"(?:id|identifier|no|num|number|ref|reference|narrative|text|)"
)
_CATEGORY = re.compile(r".*(?:type|kind|form|category|class|classification|sensitivity|marking)")
_PROHIBITION = re.compile(
    r"(?:is)?(?:restricted|confidential|privileged|internalonly"
    r"|(?:donot|dont|not?|notfor)(?:shar|disclos|releas)\w*)(?:flag|ind|yn)?"
)
_PERMISSION = re.compile(r"(?:is|can|may|okto)?(?:share|share?able|sharingallowed)(?:flag|ind|yn)?")
_SAR_VALUE = re.compile(r"(?<![a-z])sar[sx]?(?![a-z])|suspicious.?activity.?report|fincen", re.I)
_NEGATED_SAR = re.compile(r"(?<![a-z])(?:no[nt]?|without).?sar", re.I)
_RESTRICTED_VALUE = re.compile(r"\b(?:restricted|privileged|do.?not.?share)", re.I)
_NEGATIVE_VALUES = ("0", "n", "no", "f", "false")
_FALSE_VALUES = (*_NEGATIVE_VALUES, "", "none", "null", "na")
_TRUE_VALUES = ("1", "y", "yes", "t", "true")


def normalize_name(name: object) -> str:
    """Return `name` in lower case with only its letters and digits."""
    return _SEPARATORS.sub("", name).casefold() if isinstance(name, str) else ""


def is_sar_path(path: str) -> bool:
    """Return whether a file's name says SAR, or one of its directories has just that name."""
    *directories, name = PurePath(path).parts
    return bool(_SAR_VALUE.search(_NEGATED_SAR.sub("", name))) or any(
        map(_SAR_VALUE.fullmatch, directories)
    )


class MarkingColumns(NamedTuple):
    """Indexes of the columns that only a SAR has, that name a category, forbid or permit."""

    sar_fields: list[int]
    categories: list[int]
    prohibitions: list[int]
    permissions: list[int]

    def read_markings(self, cells: Sequence[object], stated_type: object) -> dict[str, object]:
        """Return `is_restricted`, and `type` if the row is a SAR."""
        if not any(self):
            return {}

        def has_other_value(indexes: list[int], values: tuple[str, ...]) -> bool:
            return any(normalize_name(str(cells[index])) not in values for index in indexes)

        categories = " ".join(str(cells[index]) for index in self.categories)
        markings: dict[str, object] = {
            "is_restricted": has_other_value(self.prohibitions, _FALSE_VALUES)
            or has_other_value(self.permissions, _TRUE_VALUES)
            or bool(_RESTRICTED_VALUE.search(categories))
        }
        if _SAR_VALUE.search(categories):
            markings["type"] = "sar"
        elif not stated_type and has_other_value(self.sar_fields, _NEGATIVE_VALUES):
            is_filled = has_other_value(self.sar_fields, _FALSE_VALUES)
            markings["type"] = "sar" if is_filled else UNCERTAIN_TYPE
        return markings


def find_marking_columns(names: list[str], column_map: ColumnMap) -> MarkingColumns:
    """Return the marking columns among the normalized `names`."""
    columns = MarkingColumns._make(
        [index for index, name in enumerate(names) if pattern.fullmatch(name)]
        for pattern in (_SAR_FIELD, _CATEGORY, _PROHIBITION, _PERMISSION)
    )
    if (mapped := dict(column_map).get("is_restricted")) is None:
        return columns
    indexes = [i for i, name in enumerate(names) if mapped and name == normalize_name(mapped)]
    return columns._replace(prohibitions=indexes, permissions=[])
