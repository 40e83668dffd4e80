"""Decide which columns or JSON keys hold a document's fields."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from fedanswer.importers.options import ColumnMap
from fedanswer.importers.source import InputError

# Field -> groups of normalized column names, by descending priority.
_NAME_GROUPS = {
    "id": (
        "id",
        "documentid docid",
        "noteid transcriptid",
        "recordid uuid",
        "callid sarid reportid complaintid",
        "caseid casenumber caseno",
    ),
    "text": (
        "text",
        "narrative transcript transcription body content note notes casenote casenotes notetext "
        "narrativetext transcripttext documenttext fulltext calltranscript sarnarrative "
        "consumercomplaintnarrative",
        "description details comment comments message",
        "summary",
    ),
    "type": ("type", "documenttype doctype", "recordtype"),
    "title": ("title",),
    "created_at": (
        "createdat",
        "created createdon createddate datecreated creationdate",
        "date",
        "timestamp datetime",
        "notedate calldate datereceived dateopened openedat",
    ),
}
_FIELD_AND_PRIORITY = {
    name: (field, priority)
    for field, groups in _NAME_GROUPS.items()
    for priority, group in enumerate(groups)
    for name in group.split()
}
_SEPARATORS = re.compile(r"[\W_]+")


class Layout(NamedTuple):
    """The normalized column `names`, and the column indexes of each field that is present."""

    names: list[str]
    indexes: dict[str, list[int]]

    def select_fields(self, cells: Sequence[object]) -> dict[str, object]:
        """Return one row's values by field. Several text columns become paragraphs."""
        fields = {field: cells[indexes[0]] for field, indexes in self.indexes.items()}
        text_indexes = self.indexes.get("text", ())
        if len(text_indexes) > 1:
            parts = (cells[index] for index in text_indexes)
            fields["text"] = "\n\n".join(str(part) for part in parts if part not in (None, ""))
        # A SAR must not fall under the disclosure rule for case notes.
        if not fields.get("type") and ("sarid" in self.names or "sarnarrative" in self.names):
            fields["type"] = "sar"
        return fields


def normalize_name(name: object) -> str:
    """Return `name` in lower case with only its letters and digits."""
    return _SEPARATORS.sub("", name).casefold() if isinstance(name, str) else ""


def find_layout(header: Sequence[object], column_map: ColumnMap) -> Layout:
    """Return the best columns for each field. `check_layout` reports ties and absent columns."""
    names = [normalize_name(cell) for cell in header]
    indexes: dict[str, list[int]] = {}
    for field, column in column_map:
        matches = [i for i, name in enumerate(names) if column and name == normalize_name(column)]
        indexes.setdefault(field, []).extend(matches)
    mapped_indexes = {index for matches in indexes.values() for index in matches}
    candidates: dict[tuple[str, int], list[int]] = {}
    for index, name in enumerate(names):
        if name in _FIELD_AND_PRIORITY and index not in mapped_indexes:
            candidates.setdefault(_FIELD_AND_PRIORITY[name], []).append(index)
    for (field, _), matches in sorted(candidates.items()):
        indexes.setdefault(field, matches)
    return Layout(names, {field: matches for field, matches in indexes.items() if matches})


def check_layout(layout: Layout, column_map: ColumnMap) -> Layout:
    """Return `layout` unless a mapped column is absent or a field's column is ambiguous."""
    for field, column in column_map:
        if column and normalize_name(column) not in layout.names:
            raise InputError("missing_column", f"column {column!r} for {field} does not exist")
    for field, indexes in layout.indexes.items():
        if len(indexes) > 1 and not (field == "text" and field in dict(column_map)):
            names = ", ".join(layout.names[index] for index in indexes)
            raise InputError(
                "ambiguous_column",
                f"several columns may hold {field} ({names}); set --column {field}=COLUMN",
            )
    return layout
