"""CSV and TSV. The delimiter is the one that splits a line into the best header."""

import csv
import io
import re
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import chain, islice

from fedanswer.importers.source import MAX_LINE_LENGTH, InputError, Rows, Source, check_line_length
from fedanswer.importers.tables import MAX_HEADER_ROW, NumberedRow, find_header, read_table

_SENTENCE = re.compile(r" [a-z]+ \S+\.\s")


def read_rows(source: Source) -> Rows:
    csv.field_size_limit(MAX_LINE_LENGTH)
    lines = map(check_line_length, source.read_lines())
    first_lines = list(islice(lines, MAX_HEADER_ROW))
    if len(first_lines) < MAX_HEADER_ROW and all(line.isspace() for line in first_lines):
        return
    if "\0" in first_lines[0]:
        raise InputError("invalid_encoding", "row 1 has NUL characters; set --encoding")
    # A header of one column fits every delimiter, and then the first one applies.
    delimiters = "\t,;|" if source.options.file_format == "tsv" else ",\t;|"
    readings = [[split_line(line, delimiter) for line in first_lines] for delimiter in delimiters]
    delimiter_index, line_index = find_header(readings, source)
    if source.path.lower().endswith(".txt") and any(
        map(_SENTENCE.search, first_lines[:line_index])
    ):
        cause = "the sentences above the table's header are not read; set --format txt"
        yield source.reject_row(1, InputError("ambiguous_layout", cause))
    delimiter, header_line_number = delimiters[delimiter_index], line_index + 1
    body = chain(first_lines[header_line_number:], lines)
    *preamble, header = readings[delimiter_index][:header_line_number]
    reread_body = islice(_reread_lines(source), header_line_number, None)
    rows, reread_rows = (
        _split_rows(each, delimiter, header_line_number) for each in (body, reread_body)
    )
    yield from read_table(source, header, rows, preamble, reread_rows)


def _reread_lines(source: Source) -> Iterator[str]:
    """An undecodable byte does not end this reading. The other reading reports it."""
    copy = replace(source)
    copy.text_stream = io.TextIOWrapper(source.reread_content(), source.encoding, "replace")
    return copy.read_lines()


def split_line(line: str, delimiter: str) -> list[str]:
    return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))


def _split_rows(
    lines: Iterable[str], delimiter: str, header_line_number: int
) -> Iterator[NumberedRow]:
    """Yield each record with the number of its first line."""
    last_line = ""
    tracked_lines = ((last_line := line) for line in lines)
    # Without `strict`, an unclosed quote silently merges the following records into one cell.
    reader = csv.reader(tracked_lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    while True:
        line_number = header_line_number + reader.line_num + 1
        try:
            yield line_number, next(reader)
        except StopIteration:
            return
        except csv.Error:
            last_line_number = header_line_number + reader.line_num
            if delimiter == "\t" and last_line_number == line_number:
                # Databases write TSV without quoting, so a cell may start with a quotation.
                yield line_number, last_line.split("\t")
                continue
            cause = f"unbalanced quotes in lines {line_number} to {last_line_number}"
            yield line_number, InputError("malformed_row", cause)
