"""Rewrites the tables and forms of plain text as records: "Name: Ann Lee; SSN: 536228174".

A label then stands beside its value, as it does in what importers write for real tables.
"""

import csv
import re
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import islice, takewhile, zip_longest

from fedanswer.member.text.labels import get_heading_kind, get_phrase_kind, read_phrases

MAX_HEADING_WORDS = 6
MAX_EXTRA_CELLS = 2
MAX_FORM_VALUE_WORDS = 6

Record = list[tuple[str, str]]  # Headings and cells.
Rewrite = tuple[list[Record], int] | None  # With the number of lines that the records replace.

_WORD_SECRETS = frozenset(["password", "security_answer", "identity_document", "diagnosis"])
_SENSITIVE_KINDS = _WORD_SECRETS | {"card", "tax_id", "pin"}
_NAME_KINDS = frozenset(["name", "organization"])
_ORDINARY = "ordinary"

_HEADING = re.compile(r"[^\W\d_](?:[\w'/#()&-]|\.(?! [A-Z][a-z]+ )| (?! )){0,47}\??:?|#")
_DATA = re.compile(r"\d\d\d|[a-z]#\w")
_PADDING = re.compile(r"\s{2,}|\t")
_PADDED_CELL = re.compile(r"\S+(?: \S+)*")
_RULE_LINE = re.compile(r"[-=+|:_\s\u2500-\u257f]*[-=_\u2500-\u257f]{3}[-=+|:_\s\u2500-\u257f]*")
_THOUSANDS = re.compile(r"(?<![\d.])(?:\$\d{1,3}(?:,\d{3})+(?:\.\d\d)?|\d{1,3}(?:,\d{3})+\.\d\d)\b")
_DELIMITERS = ("|", "\u2502", "\t", ";", ",", "  ")


@lru_cache(maxsize=1 << 12)
def _classify_heading(cell: str) -> str | None:
    """Return the kind that `cell` names, _ORDINARY for another known heading, or else None."""
    if not _is_heading_shape(cell):
        return None
    last_word = re.split(r"[\W_]+", cell.lower().strip(":?.# "))[-1]
    is_ordinary = last_word in read_phrases("labels.toml")["other_headings"][_ORDINARY]
    return get_heading_kind(cell) or (_ORDINARY if is_ordinary else None)


def _is_heading_shape(cell: str) -> bool:
    is_short = cell.count(" ") < MAX_HEADING_WORDS
    return is_short and _HEADING.fullmatch(cell) is not None and not _DATA.search(cell)


def _get_kind(cell: str) -> str | None:
    return _classify_heading(cell) if len(cell) <= 50 else None


def _score_headings(cells: Sequence[str]) -> tuple[int, int]:
    """Return how many of `cells` are sensitive labels, and how many are known headings."""
    kinds = list(filter(None, map(_get_kind, cells)))
    return sum(kind in _SENSITIVE_KINDS - {"card"} for kind in kinds), len(kinds)


def rewrite_tables(text: str) -> str:
    """Return `text` with each record of each table or form as a paragraph of fields."""
    lines, output, index = text.split("\n"), [], 0
    while index < len(lines):
        rewrite = None
        if lines[index]:
            rewrite = _read_table(lines, index) or _read_form(lines, index)
        if rewrite is None:
            output.append(lines[index])
            index += 1
            continue
        output += [f"\n{_format_record(record)}\n" for record in rewrite[0]]
        index += rewrite[1]
    return "\n".join(output)


def _format_record(record: Record) -> str:
    fields = [f"{name.rstrip(':?')}: {cell}" if name else cell for name, cell in record if cell]
    text = "; ".join(fields)
    return text if not text or text.endswith((".", "?")) else f"{text}."


def _split_cells(line: str, delimiter: str) -> list[str]:
    if delimiter == "  ":
        return _PADDING.split(line.strip())
    if delimiter in "|\u2502" and line.lstrip().startswith(delimiter):
        line = line.strip()[1:].removesuffix(delimiter)
    if '"' not in line and delimiter == ",":
        line = _THOUSANDS.sub(lambda match: match[0].replace(",", "\0"), line)
        return [cell.strip().replace("\0", ",") for cell in line.split(delimiter)]
    try:
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error:  # The quotation marks are content.
        cells = line.split(delimiter)
    return [cell.strip() for cell in cells]


def _iterate_lines(lines: list[str], start: int) -> Iterator[tuple[int, str]]:
    """Yield the index and text of the lines from `start`, without blank lines and rules."""
    for index in range(start, len(lines)):
        line = lines[index]
        if line.strip() and not (len(line) < 400 and _RULE_LINE.fullmatch(line)):
            yield index, line


def _read_table(lines: list[str], start: int) -> Rewrite:
    """Read the table whose first line is `start`. Its headings are a row or a column."""
    line = lines[start]
    for delimiter in _DELIMITERS:
        if line.find(delimiter, 0, 80) < 0:
            continue
        if not _is_heading_shape(line.strip(f'{delimiter} "').partition(delimiter)[0].strip(' "')):
            continue
        cells = _split_cells(line, delimiter)
        is_prose = delimiter in ",;" and f"{delimiter} " in line
        if len(cells) < 2 or (is_prose and max(cell.count(" ") for cell in cells) > 3):
            continue
        is_header = _is_header(cells, is_prose)
        if not (is_header or (_get_kind(cells[0]) and cells[0].count(" ") < 2 + ("'" in line))):
            continue
        rows, stop = _read_rows(lines, start, delimiter, len(cells), is_prose)
        names = list(takewhile(_is_heading_shape, [row[0] for row in rows]))
        column_score = _score_headings(names) if len(names) == len(rows) else (0, 0)
        if is_header and rows and _score_headings(cells[1:]) >= column_score:
            return [_label_cells(cells, row) for row in rows if row != cells], stop - start
        if (is_prose and not _score_headings(names)[1]) or (
            is_header and len(cells) > 2 and not rows
        ):
            continue
        stop = next(islice(_iterate_lines(lines, start), len(names), None))[0] + 1
        return _transpose_rows([cells, *rows[: len(names)]]), stop - start
    return None


def _is_header(cells: list[str], is_prose: bool) -> bool:
    known_count = _score_headings(cells)[1]
    data_count = sum(not _is_heading_shape(cell) for cell in cells if cell)
    if known_count == 1 and max(cell.count(" ") for cell in cells) > 1:
        return False
    return known_count > 2 * data_count and (not is_prose or 2 * known_count >= len(cells))


def _read_rows(
    lines: list[str], start: int, delimiter: str, width: int, is_prose: bool
) -> tuple[list[list[str]], int]:
    """Return the rows after line `start` that have about `width` cells, and their end."""
    rows, stop = [], start + 1
    for index, line in _iterate_lines(lines, stop):
        cells = _split_cells(line, delimiter)
        is_loose = index == stop and not is_prose
        if len(cells) < 2 or (len(cells) != width and not is_loose):
            break
        if len(cells) < width and delimiter == "  ":
            cells = _align_cells(lines[start], line)
        rows.append(cells)
        stop = index + 1
    return rows, stop


def _align_cells(header: str, line: str) -> list[str]:
    """Return the cells of `line`, which omits some, by the heading that each overlaps most."""
    columns = [match.span() for match in _PADDED_CELL.finditer(header)]
    cells = [""] * len(columns)
    for match in _PADDED_CELL.finditer(line):
        overlaps = [min(end, match.end()) - max(start, match.start()) for start, end in columns]
        index = overlaps.index(max(overlaps))
        cells[index] = f"{cells[index]} {match[0]}".lstrip()
    return cells


def _label_cells(headings: list[str], cells: list[str]) -> Record:
    """After an unquoted delimiter, a cell takes any sensitive heading that may be its own."""
    shift = min(max(0, len(cells) - len(headings)), MAX_EXTRA_CELLS)
    record = []
    for index, cell in enumerate(cells):
        candidates = headings[max(0, index - shift) : index + 1]
        sensitive = [name for name in candidates if _get_kind(name) in _SENSITIVE_KINDS]
        record.append(((sensitive or candidates or [""])[0], cell))
    return record


def _transpose_rows(rows: list[list[str]]) -> list[Record]:
    """Return a record for each column after the first, which has the headings."""
    headings, *columns = zip_longest(*rows, fillvalue="")
    unused = [("", row[0]) for row in rows if not any(row[1:])]
    return [list(zip(headings, column, strict=True)) for column in columns] + [unused]


def _read_form(lines: list[str], start: int) -> Rewrite:
    """Read a flattened form: some lines of one label each, and then as many lines of values."""
    if not _get_kind(lines[start].strip()):
        return _read_spaced_table(lines, start)
    following = ((index, line.strip()) for index, line in _iterate_lines(lines, start))
    headings: list[str] = []
    values: list[tuple[int, str]] = []
    for index, line in following:
        is_sentence = " " in line and line.endswith((".", "?")) and not line.istitle()
        if not values and _get_kind(line) and len(headings) < 64:
            headings.append(line)
        elif (
            line.count(" ") >= MAX_FORM_VALUE_WORDS
            or is_sentence
            or ": " in line
            or (get_phrase_kind(line) and len(values) % len(headings) == 0)
            or (values and len(headings) == 1 and not _DATA.search(line))
        ):
            break
        else:
            values.append((index, line))
    count = len(headings)
    if count == 1 and (rewrite := _read_spaced_table(lines, start)):
        return rewrite
    if not values or (count == 1 and _get_kind(headings[0]) not in _SENSITIVE_KINDS | {"account"}):
        return None
    if len(values) < count:  # The first labels are titles, or have no values.
        return None
    values = values[: len(values) // count * count]
    cells = [line for _, line in values]
    rows = [cells[index : index + count] for index in range(0, len(cells), count)]
    return [list(zip(headings, row, strict=True)) for row in rows], values[-1][0] + 1 - start


def _split_spaced_header(line: str) -> list[str]:
    """Return the headings of a line that has nothing else, or else none."""
    words = line.split()
    headings: list[str] = []
    while words:
        counts = [n for n in (3, 2, 1) if n <= len(words) and get_phrase_kind(" ".join(words[:n]))]
        if not counts and words[0].lower() in ("number", "no", "no.", "#") and headings:
            headings[-1] += f" {words.pop(0)}"
        elif not counts and words[0].endswith("'s") and words[1:]:
            words[:2] = [" ".join(words[:2])]
        elif counts or (_get_kind(words[0]) == _ORDINARY and words[0][0].isupper()):
            count = counts[0] if counts else 1
            headings.append(" ".join(words[:count]))
            del words[:count]
        else:
            return []
    return headings


def _get_cell_pattern(heading: str) -> str:
    kind = _get_kind(heading)
    if kind in _NAME_KINDS:
        return r"([^\s\d]+(?: [^\s\d]+){0,4})"
    if kind in (_ORDINARY, "address", "security_answer", "diagnosis"):
        return r"(\S+(?: \S+){0,5}?)"
    if kind in ("account", "card", "phone", "tax_id"):
        return r"(\S*\d\S*(?: \d[\d-]*){0,4}?)"
    return r"(\S+)"


def _read_spaced_table(lines: list[str], start: int) -> Rewrite:
    """Read a table whose cells only single spaces separate, by the shape of each column's kind."""
    headings = _split_spaced_header(lines[start]) if len(lines[start]) < 120 else []
    if not 2 <= len(headings) <= 8 or _SENSITIVE_KINDS.isdisjoint(map(_get_kind, headings)):
        return None
    pattern = re.compile(" ".join(map(_get_cell_pattern, headings)))
    records, stop = [], start
    for index, line in _iterate_lines(lines, start + 1):
        words = line.split()
        if len(words) > len(headings) + 8 or not (match := pattern.fullmatch(" ".join(words))):
            break
        records.append(list(zip(headings, match.groups(), strict=True)))
        stop = index + 1
    return (records, stop - start) if records else None
