"""A table that is attached to a message. All its columns are text of that message."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import zip_longest

from fedanswer.member.importers.columns import format_cell
from fedanswer.member.importers.content import append_texts, convert_table, list_links
from fedanswer.member.importers.fields import build_document
from fedanswer.member.importers.marking_cells import read_cell_marking, read_nested_marking
from fedanswer.member.importers.marking_columns import find_marking_columns
from fedanswer.member.importers.markings import UNMARKED, Marking
from fedanswer.member.importers.numbers import restore_digits
from fedanswer.member.importers.source import (
    InputError,
    ReaderVersion,
    Rows,
    Source,
    check_text_length,
)
from fedanswer.member.labels.grids import join_paragraphs


def read_attached_table(
    source: Source,
    titles: list[str],
    header: Sequence[object],
    rows: Iterable[tuple[int, Sequence[object] | InputError]],
) -> Rows:
    """Yield one document for the rows of each marking."""
    columns = find_marking_columns(header)
    tables: dict[Marking, list[list[str]]] = defaultdict(lambda: [list(map(format_cell, header))])
    links: dict[Marking, list[str]] = defaultdict(list)
    length = 0
    for number, row in rows:
        if isinstance(row, InputError):
            yield source.reject_row(number, row)
        elif any(texts := [format_cell(restore_digits(cell)) for cell in row]):
            check_text_length(length := length + sum(map(len, texts)) + len(texts))
            fields = columns.read_markings([cell for cell, _ in zip_longest(row, header)], None)
            marking = Marking("type" in fields, bool(fields.get("is_restricted")))
            others = map(read_cell_marking, map(str, header), row)
            marking = marking.combine(read_nested_marking(list(row)), *others)
            tables[marking].append(texts)
            links[marking] += (
                list_links(row) if source.reader_version > ReaderVersion.RELEASE_0_3 else []
            )
    for marking in list(tables) or [UNMARKED]:
        paragraphs = convert_table(tables[marking], source.reader_version)
        text = append_texts(join_paragraphs([*titles, *paragraphs]), links[marking])
        yield marking.mark_document(build_document({"text": text}, source.options, "table"))
