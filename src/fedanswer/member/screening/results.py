"""The rows of a screening's result, and their table."""

import io
from collections.abc import Iterable, Sequence
from typing import Literal

import msgspec

from fedanswer.member.spreadsheets import create_csv_writer


class ScreeningRow(msgspec.Struct, frozen=True, kw_only=True):
    """A member that holds a subject, the members that did not search it, or an unreadable row."""

    subject: str = ""
    silo: str = ""
    reference: str = ""
    status: Literal["match", "possible", "not_searched", "rejected"]
    row: int = 0
    month: str | None = None
    record_count: int | None = None
    spelling: str | None = None
    reasons: Sequence[str] = ()
    contact: str = ""
    not_searched: Sequence[str] = ()
    answer_id: str = ""


def format_table(rows: Iterable[ScreeningRow]) -> bytes:
    """Return `rows` as CSV in which no spreadsheet evaluates a cell."""
    write_row = create_csv_writer(file := io.StringIO(), ScreeningRow.__struct_fields__)
    for row in rows:
        values = msgspec.structs.astuple(row)
        write_row("; ".join(each) if isinstance(each, list | tuple) else each for each in values)
    return file.getvalue().encode()
