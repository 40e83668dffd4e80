"""Lists of document IDs. A retraction is permanent, so the stored IDs decide between readings."""

from collections.abc import Callable, Sequence
from itertools import zip_longest
from pathlib import Path

from fedanswer.importers.columns import check_layout, find_layout
from fedanswer.importers.fields import FormattedNumber
from fedanswer.importers.lists import ListFile, Table, clean_cell
from fedanswer.importers.source import InputError
from fedanswer.importers.tables import MAX_HEADER_ROW, Cells

FindKnownIds = Callable[[list[str]], set[str]]

_SAMPLE_SIZE = 1000


def read_id_list(path: Path, find_known_ids: FindKnownIds) -> list[str]:
    """Return the IDs that `path` lists, or raise FedanswerError if none or several columns do."""
    file = ListFile.read(path)
    if file.has_hidden_rows:
        raise InputError("hidden_cells", f"{path} has hidden or filtered rows; show or delete them")
    lines = [line for line in file.lines if clean_cell(line)]
    cells = [cell for table in file.tables for cell in _select_cells(table, lines, find_known_ids)]
    if any(isinstance(cell, FormattedNumber) for cell in cells):
        message = f"A cell format in {path} displays an ID as other text; store IDs as text"
        raise InputError("invalid_document", message)
    cleaned_ids = {str(cell): cleaned for cell in cells if (cleaned := clean_cell(cell))}
    if not cleaned_ids:
        raise InputError("invalid_argument", f"{path} lists no document ID")
    # A stored ID may itself have padding or an unusual dash.
    exact_ids = find_known_ids([text for text, cleaned in cleaned_ids.items() if text != cleaned])
    return [text if text in exact_ids else cleaned for text, cleaned in cleaned_ids.items()]


def _select_cells(table: Table, lines: list[str], find_known_ids: FindKnownIds) -> Cells:
    def has_known_id(cells: Sequence[object]) -> bool:
        sample = [cell for cell in cells[:: 1 + len(cells) // _SAMPLE_SIZE] if cell]
        return bool(find_known_ids([*map(str, sample), *map(clean_cell, sample)]))

    rows = [cells for _, cells in table]
    for index, cells in enumerate(rows[:MAX_HEADER_ROW]):
        layout = find_layout(cells, ())
        if "id" in layout.indexes and not has_known_id(
            [c for row in rows[: index + 1] for c in row]
        ):
            [column] = check_layout(layout, ()).indexes["id"]
            return [row[column] for row in rows[index:] if row != cells and column < len(row)]
    all_cells = [cell for row in rows for cell in row]
    if len(all_cells) == len(rows):
        return all_cells
    if has_known_id(list(set(lines).difference(map(str, all_cells)))):  # An ID has a delimiter.
        return lines
    if len(rows) == 1:
        return all_cells
    columns = [column for column in zip_longest(*rows) if has_known_id(column)]
    if len(columns) == 1:
        return columns[0]
    message = f"{len(columns)} columns hold stored IDs; add a header that names one of them id"
    raise InputError("ambiguous_column", message)
