"""Finds the tables and forms of plain text, and rewrites them as `labels.grids` does real ones.

A label then stands beside its value: "Name: Ann Lee; SSN: 536228174."
"""

import csv
import re
from collections.abc import Iterator
from itertools import takewhile

from fedanswer.member.disclosure.turns import match_turn
from fedanswer.member.labels.grids import (
    CellKind,
    classify_cell,
    format_record,
    format_table,
    has_heading_words,
    is_bare_label,
    is_header,
)
from fedanswer.member.labels.phrases import get_heading_kind, get_phrase_kind
from fedanswer.member.text.lexicon import NUMBER_WORDS

MAX_HEADING_LENGTH = 48
MAX_HEADING_WORDS = 5
MAX_EXTRA_CELLS = 2
MAX_FORM_FIELDS = 64
MAX_FORM_VALUE_WORDS = 6
MAX_SPACED_COLUMNS = 12
MAX_SPACED_HEADER_LENGTH = 120
MAX_EXTRA_WORDS = 8

# Paragraphs, and the end of the lines that they replace. Without paragraphs, it is the next line
# at which the same reader could succeed, so that no line is read many times.
Rewrite = tuple[list[str], int]

_SENSITIVE_KINDS = frozenset(
    ["card", "tax_id", "pin", "password", "security_answer", "identity_document", "diagnosis"]
)
_OWNERS = ("applicant", "beneficiary", "client", "customer", "member", "payee", "suspect", "victim")
_PADDING = "  "
_DELIMITERS = ("|", "\u2502", "\t", ";", ",", _PADDING)
_CELL_TOKEN = r"[^\s|\u2502;,]{1,64}"
_SHORT_CELL = rf"{_CELL_TOKEN}(?: {_CELL_TOKEN}){{0,{MAX_HEADING_WORDS - 1}}}"
# A table's first line starts with a short cell. Where a space follows each comma, all are short.
_TABLE_START = re.compile(
    rf"[\s|\u2502;,]*(?=({_SHORT_CELL}))\1"
    rf"(?: ?[|\u2502\t]|  |[;,]\S|(?:[;,] (?=({_SHORT_CELL}))\2){{1,64}} ?$)"
)
_QUOTATION_PREFIX = re.compile(r"(?m)^(?:> ?)+")
_WIKI_HEADING = re.compile(r"\s*\|\|([^|]+)\|")  # In Jira and Confluence: "||Name||PIN||".
_CELL_GAP = re.compile(r"\s{2,}")
_PADDED_CELL = re.compile(r"\S+(?: \S+)*")
_RULE_CHARACTERS = "-=+|:_ \t" + "".join(map(chr, range(0x2500, 0x2580)))
_THOUSANDS = re.compile(r"\$\d{1,3}(?:,\d{3}){1,4}\b|(?<![\d.])\d{1,3}(?:,\d{3}){1,4}\.\d\d\b")
_BOX = re.compile(r"[(\[][ xX][)\]]|[\u2610-\u2612]")
_NUMBER_FRAGMENT = re.compile(r"\d{1,6}")


def rewrite_tables(text: str) -> str:
    """Return `text` with each record of each table or form as a paragraph of fields."""
    originals = text.split("\n")
    lines = _QUOTATION_PREFIX.sub("", text).split("\n") if ">" in text else originals
    output: list[str] = []
    end = next_table = next_form = 0
    for index, line in enumerate(lines):
        if index < end or not (line[:1].isalnum() or line.strip(_RULE_CHARACTERS)):
            continue
        paragraphs: list[str] = []
        if index >= next_table and _TABLE_START.match(line):
            paragraphs, next_table = _read_table(lines, index)
        rewrite_end = next_table
        is_short = index >= next_form and len(line) <= MAX_SPACED_HEADER_LENGTH
        if (
            not paragraphs
            and is_short
            and not _is_sentence(line.rstrip())
            and has_heading_words(line)
        ):
            paragraphs, next_form = _read_spaced_table(lines, index) or _read_form(lines, index)
            rewrite_end = next_form
        if paragraphs:
            output += [*originals[end:index], *[f"\n{paragraph}\n" for paragraph in paragraphs]]
            end = rewrite_end
    return "\n".join(output + originals[end:]) if output else text


def _iterate_lines(lines: list[str], start: int) -> Iterator[tuple[int, str]]:
    """Yield the index and text of the lines from `start`, without blank lines and rules."""
    for index in range(start, len(lines)):
        if lines[index].strip(_RULE_CHARACTERS):
            yield index, lines[index]


def _is_heading(cell: str) -> bool:
    """Return whether `cell` is a known heading or label, and no sentence that ends with one."""
    if len(cell) > MAX_HEADING_LENGTH or (cell.endswith(".") and cell.count(" ") > 1):
        return False
    kind = classify_cell(cell)
    return kind == CellKind.HEADING or (
        kind == CellKind.LABEL and (cell.count(" ") < 2 or cell.istitle() or _is_label(cell))
    )


def _is_label(cell: str) -> bool:
    return is_bare_label(cell.removesuffix(":")) or get_phrase_kind(cell) in _SENSITIVE_KINDS


def _is_sensitive(cell: str) -> bool:
    return _is_heading(cell) and get_heading_kind(cell) in _SENSITIVE_KINDS


def _split_cells(line: str, delimiter: str, width: int = 0) -> list[str]:
    if delimiter == _PADDING:
        return _CELL_GAP.split(line.strip())
    if (heading := _WIKI_HEADING.match(line)) and (not width or _is_label(heading[1].strip())):
        line = line.replace("||", "|")
    if delimiter in "|\u2502" and line.lstrip().startswith(delimiter):
        line = line.strip()[1:].removesuffix(delimiter)
    if delimiter == "," and '"' not in line and line.count(",") >= width:
        line = _THOUSANDS.sub(r'"\g<0>"', line)
    try:
        cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error:  # The quotation marks are content.
        cells = line.split(delimiter)
    cells = [cell.strip() for cell in cells]
    # Tabs that only align the columns leave empty cells.
    return list(filter(None, cells)) if delimiter == "\t" and len(cells) > width else cells


def _read_table(lines: list[str], start: int) -> Rewrite:
    """Read the table whose first line is `start`. Its headings are a row or a column."""
    next_start = start + 1
    for delimiter in _DELIMITERS:
        if delimiter not in lines[start]:
            continue
        cells = _split_cells(lines[start], delimiter)
        # Prose has commas too, so a table with a space after each needs more evidence.
        is_spaced = delimiter in ",;" and f"{delimiter} " in lines[start]
        if len(cells) < 2 or _is_option(cells, "".join(lines[start + 1 : start + 2])):
            continue
        has_header = _may_be_header(cells, is_spaced)
        if not (has_header or _is_heading(cells[0])):
            continue
        rows, ends = [cells], [start + 1]
        for index, row in _read_rows(lines, start, delimiter, len(cells), is_spaced):
            if not has_header and (classify_cell(row[0]) == CellKind.VALUE or _is_dictated(row)):
                break
            rows.append(row)
            ends.append(index + 1)
        if has_header and len(rows) > 1:
            rows[1:] = [_fit_row(cells, row) for row in rows[1:]]
        elif not _has_label_column(rows, is_spaced):
            later = zip(ends[1:], rows[1:], strict=True)
            headers = (end - 1 for end, row in later if _may_be_header(row, is_spaced))
            next_start = next(headers, ends[-1])
            continue
        else:
            rows = list(map(_join_fragments, rows))
        return list(format_table(rows)), ends[-1]
    return [], next_start


def _is_option(cells: list[str], next_line: str) -> bool:
    """Return whether `cells` are an item of a list of boxes. The first may follow its label."""
    if len(cells) == 2 and _BOX.fullmatch(cells[0]):
        return True
    is_labeled = not _BOX.match(cells[0]) and _BOX.match(cells[1])
    return bool(cells[0] and is_labeled and _BOX.match(next_line.lstrip(_RULE_CHARACTERS)))


def _is_dictated(cells: list[str]) -> bool:
    return any(sum(word in NUMBER_WORDS for word in cell.split()[:3]) > 1 for cell in cells)


def _may_be_header(cells: list[str], is_spaced: bool) -> bool:
    if is_spaced:
        return all(cell.count(" ") < 3 for cell in cells) and is_header(cells)
    value_count = sum(classify_cell(cell) == CellKind.VALUE for cell in cells)
    return sum(map(_is_heading, cells)) > 2 * value_count and not _is_dictated(cells)


def _has_label_column(rows: list[list[str]], is_spaced: bool) -> bool:
    if len(rows) == 1:  # It may be a line of a log: "Passport | K4820917 | 14:32 | web".
        return len(rows[0]) == 2 and not is_spaced and _is_sensitive(rows[0][0])
    heading_count = sum(_is_heading(row[0]) for row in rows)
    return heading_count > is_spaced and any(_is_label(row[0]) for row in rows)


def _read_rows(
    lines: list[str], start: int, delimiter: str, width: int, is_spaced: bool
) -> Iterator[tuple[int, list[str]]]:
    """Yield the index and cells of the lines after `start` that have about `width` cells."""
    previous_index = start
    for index, line in _iterate_lines(lines, start + 1):
        cells = _split_cells(line, delimiter, width)
        is_adjacent = all(map(str.strip, lines[previous_index:index]))
        if len(cells) != width and (is_spaced or not is_adjacent):
            return
        if len(cells) < 2 and delimiter not in "".join(lines[index + 1 : index + 2]):
            return
        if (is_spaced or len(cells) < 2) and _is_sentence(cells[-1]):
            return
        if delimiter == "," and not is_spaced and line.count(",") == line.count(", ") > 0:
            return
        is_partial = len(cells) < width and delimiter == _PADDING
        yield index, _align_cells(lines[start], line) if is_partial else cells
        previous_index = index


def _align_cells(header: str, line: str) -> list[str]:
    """Return the cells of `line`, which omits some, by the heading that each overlaps most."""
    columns = [match.span() for match in _PADDED_CELL.finditer(header)][:MAX_FORM_FIELDS]
    cells = [""] * len(columns)
    for match in _PADDED_CELL.finditer(line):
        overlaps = [min(end, match.end()) - max(start, match.start()) for start, end in columns]
        index = overlaps.index(max(overlaps))
        cells[index] = f"{cells[index]} {match[0]}".lstrip()
    return cells


def _fit_row(header: list[str], row: list[str]) -> list[str]:
    """Return `row`, or if an unquoted delimiter has shifted its cells, its record as one cell.

    Each cell then takes any sensitive heading that may be its own.
    """
    if not any(row[len(header) :]):
        return row[: len(header)]
    fields, shift = [], min(len(row) - len(header), MAX_EXTRA_CELLS)
    for index, cell in enumerate(row):
        headings = header[max(0, index - shift) : index + 1]
        fields.append(
            (next(filter(_is_sensitive, headings), headings[0] if headings else ""), cell)
        )
    return [format_record(fields)]


def _join_fragments(row: list[str]) -> list[str]:
    """Join a card or a tax ID that has one cell for each group: "SSN | 536 | 22 | 8174"."""
    is_divided = all(_NUMBER_FRAGMENT.fullmatch(cell) for cell in row[1:] if cell)
    if is_divided and get_heading_kind(row[0]) in ("card", "tax_id"):
        return [row[0], " ".join(row[1:])]
    return row


def _is_sentence(text: str) -> bool:
    return (
        " " in text and text.endswith((".", "?")) and text[-3:-1].islower() and not text.istitle()
    )


def _is_form_value(line: str) -> bool:
    is_short = line.count(" ") < MAX_FORM_VALUE_WORDS
    return is_short and not (_is_sentence(line) or ": " in line or _is_sensitive(line))


def _read_form(lines: list[str], start: int) -> Rewrite:
    """Read a flattened form: some lines of one label each, and then as many lines of values."""
    headings: list[str] = []
    for index, line in _iterate_lines(lines, start):
        if len(headings) == MAX_FORM_FIELDS or not _is_heading(line.strip()):
            break
        headings.append(line.strip())
        start = index + 1
    if not any(map(_is_sensitive, headings)):
        return [], start
    following = ((index, line.strip()) for index, line in _iterate_lines(lines, start))
    records, end, values = [], start, []
    for index, line in takewhile(lambda item: _is_form_value(item[1]), following):
        values.append(line)
        if len(values) == len(headings):
            has_value = CellKind.VALUE in map(classify_cell, values) or " " not in "".join(values)
            if end > start and (_is_heading(values[0]) or not has_value):
                break
            records.append(format_record(zip(headings, values, strict=True)))
            end, values = index + 1, []
    return records, end if records or len(headings) == MAX_FORM_FIELDS else 0


def _split_spaced_header(line: str) -> list[str]:
    """Return the headings of a line that has nothing else, or else none."""
    words = line.split()
    headings: list[str] = []
    while words and len(headings) < MAX_SPACED_COLUMNS:
        count = next((n for n in (4, 3, 2) if get_phrase_kind(" ".join(words[:n]))), 1)
        heading, words = " ".join(words[:count]), words[count:]
        if headings and heading.lower() in ("number", "no", "no.", "#"):
            headings[-1] += f" {heading}"
        elif heading[0].isupper() and _is_heading(heading):
            headings.append(heading)
        else:
            return []
    return [] if words else headings


def _get_cell_pattern(heading: str) -> str:
    kind = get_heading_kind(heading)
    if kind in ("name", "organization"):
        return r"([^\s\d]+ [^\s\d]+(?: [^\s\d]+){0,3}?|[^\s\d]+)"
    if kind in (None, "address", "security_answer", "diagnosis"):
        return r"(\S+(?: [^\s\d]+){0,3}?)"
    if kind in ("account", "card", "phone", "tax_id"):
        return r"(\d{3} \d{2,3} \d{4}|\d{4}(?: \d{4,6}){2,3}|(?=\S*\d)\S+(?: \d[\d-]*){0,4}?)"
    return r"(\S+)"


def _read_spaced_table(lines: list[str], start: int) -> Rewrite | None:
    """Read a table whose cells only single spaces separate, by the shape of each column's kind."""
    headings = _split_spaced_header(lines[start])
    if not any(map(_is_sensitive, headings)) or match_turn(lines[start]):
        return None
    merged: list[str] = []  # "Customer SSN" may be one heading or two.
    for heading in headings:
        has_owner = bool(merged) and merged[-1].lower() in _OWNERS
        merged.append(f"{merged.pop()} {heading}" if has_owner else heading)
    # So may "Account Name".
    divided = [word for each in merged for word in re.split(r"(?<!aiden) (?=Name$)", each)]
    rewrites = (_read_spaced_rows(lines, start, each) for each in (divided, merged, headings))
    return next(filter(None, rewrites), None)


def _read_spaced_rows(lines: list[str], start: int, headings: list[str]) -> Rewrite | None:
    if len(headings) < 2:
        return None
    pattern = re.compile(" ".join(map(_get_cell_pattern, headings)))
    records: list[str] = []
    end = start
    for index, line in _iterate_lines(lines, start + 1):
        words = line.split()
        is_row = len(words) <= len(headings) + MAX_EXTRA_WORDS
        is_row &= classify_cell(line) == CellKind.VALUE or (not records and not _is_heading(line))
        if not is_row or line.endswith(".") or not (match := pattern.fullmatch(" ".join(words))):
            break
        records.append(format_record(zip(headings, match.groups(), strict=True)))
        end = index + 1
    return (records, end) if records else None
