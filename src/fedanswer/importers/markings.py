"""The names and legends that mark a record as a SAR or as restricted.

In doubt, it is marked. A container's marking holds for everything inside it.
"""

import re
from collections.abc import Iterable
from itertools import pairwise
from urllib.parse import unquote

from fedanswer.common.protocol.document import Document
from fedanswer.importers.marking_columns import (
    find_marking_columns,
    is_flag_value,
    read_nested_marking,
)
from fedanswer.importers.marking_words import (
    NEGATED_VALUE,
    RESTRICTED_VALUE,
    SAR_VALUE,
    UNMARKED,
    Marking,
    find_marking_words,
    get_marking,
    split_name,
)

__all__ = ["UNMARKED", "Marking", "get_marking"]

MAX_LEGEND_LENGTH = 200

_MARKING_STEMS = ("sar", "suspicious", "fincen", "restricted", "privileged", "attorney", "not shar")
_PRINT_WORDS = (
    r"page|of|printed|generated|exported|dated|on|at|[ap]m|jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?"
    r"|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?"
)
_PRINT_DETAILS = re.compile(rf"(?<![a-z])(?:{_PRINT_WORDS})(?![a-z])|[\W\d_]", re.I)
# The words that may accompany a marking in a name or a line that says nothing else.
_QUALIFIERS = re.compile(
    r"(?<![a-z])(?:and|all|archived?|attorney|batch(?:es)?|bsa|aml|communications?|confidential"
    r"|classification|data|documents?|drafts?|exports?|filed|files?|filings?|final|form|fy|highly"
    r"|internal|legal|legally|memos?|narratives?|notes|only|privilege|q|records|reports?|strictly"
    r"|sensitivity|use)(?![a-z])|[\W\d_]",
    re.I,
)
_DATED_QUALIFIERS = re.compile(f"{_PRINT_DETAILS.pattern}|{_QUALIFIERS.pattern}", re.I)
_LEGEND_SEPARATOR = re.compile(r" [-\u2013\u2014] |[|\u2022]|//")
_CELL_SEPARATOR = re.compile(r"[\t;:]|  ")
_STATUS_WORD = re.compile("[Rr]estricted")  # In a bank's text, this usually describes an account.
_PRIVILEGE_WORD = re.compile("privilege|attorney|product", re.I)
# "May" before anything but a verb is the month.
_DISCLAIMER = re.compile(
    r"\b(?:if|might|may,? (?:\w+,? )?(?:be|comprise|constitute|contain|have|hold|include))\b", re.I
)
_SPACED_LETTERS = re.compile(r"(?<!\S)(?:\S {1,3}){5,200}\S(?!\S)")
_LEGEND_WORD = re.compile(
    "privileged|restricted|confidential|attorney.?client|workproduct|donot(?:share|disclose)", re.I
)
_LABELLED_FLAG = re.compile(r"(?:^|; )([^:;\n]{1,40}): ([^:;.\n]{1,7})(?=[;.]|$)", re.M)


def read_name_marking(name: str) -> Marking:
    """Return the marking that the name of a file, directory or sheet mentions."""
    if "=" in name:  # A partition of a dataset, such as `type=sar`, is a column of all its rows.
        key, _, value = unquote(name).partition("=")
        if any(find_marking_columns([key])):
            return read_nested_marking({key: value})
    return find_marking_words(name)


def read_whole_marking(name: str) -> Marking:
    """Return the marking of `name` if it says nothing else, such as `SAR filings 2026`.

    A legend that restricts may also have a date or a page number. `SAR filed in May` is a note.
    """
    marking = read_name_marking(name)
    if marking == UNMARKED or "=" in name:
        return marking
    remainder = RESTRICTED_VALUE.sub(" ", SAR_VALUE.sub(" ", split_name(name)))
    is_note = not read_name_marking(_STATUS_WORD.sub("", name)).is_restricted
    return (
        UNMARKED if (_QUALIFIERS if is_note else _DATED_QUALIFIERS).sub("", remainder) else marking
    )


def read_title_marking(title: str) -> Marking:
    """Return the marking of a subject, header or footer."""
    title = title.replace("=", " ")
    legends = map(read_whole_marking, _LEGEND_SEPARATOR.split(re.sub(r"[][():\t]", "|", title)))
    return read_name_marking(_STATUS_WORD.sub("", title)).combine(*legends)


def is_restricting_legend(text: str) -> bool:
    """Return whether a cell that has `text` is only a legend, and not an account's status."""
    return bool(
        len(text) <= MAX_LEGEND_LENGTH
        and RESTRICTED_VALUE.search(_STATUS_WORD.sub("", text))
        and read_whole_marking(text).is_restricted
    )


def is_print_detail(text: str) -> bool:
    """Return whether `text` is only a page number or a date of printing, with its label."""
    is_labelled = text[:1].isalpha() and text[-1:].isalnum() and len(text) <= MAX_LEGEND_LENGTH
    return is_labelled and not _PRINT_DETAILS.sub("", text) and any(map(str.isdigit, text))


def _join_spaced_letters(text: str) -> str:
    return _SPACED_LETTERS.sub(
        lambda run: _LEGEND_WORD.sub(r" \g<0> ", run[0].replace(" ", "")), text
    )


def read_legends(margins: Iterable[str], body: str = "") -> Marking:
    """Return the marking of a document with `margins` (headers, footers, stamps) and `body`.

    A line of `body` must be only a legend. Below the first line, `SAR` is a section's heading.
    """
    titles = (_DISCLAIMER.split(_join_spaced_letters(text), 1)[0] for text in margins)
    markings = list(map(read_title_marking, titles))
    for index, line in enumerate(body.splitlines()):
        if len(line) > MAX_LEGEND_LENGTH or (index and _STATUS_WORD.fullmatch(line.strip(" ."))):
            continue
        line = _join_spaced_letters(line)
        if index == 0 or RESTRICTED_VALUE.search(line):
            for marking in map(read_whole_marking, _LEGEND_SEPARATOR.split(line.replace("=", " "))):
                markings.append(marking if index == 0 else marking._replace(is_sar=False))
            markings.append(Marking(is_restricted=_has_privilege_cell(line)))
    return UNMARKED.combine(*markings, _read_labelled_flags(body))


def read_row_marking(cells: Iterable[object]) -> Marking:
    """Return the marking of a row above a table's header: a title, or labels and their flags."""
    texts = [text for cell in cells if cell and (text := str(cell).strip())]
    markings = []
    for index, (label, value) in enumerate(pairwise(list(texts))):
        columns = find_marking_columns([label])
        is_flag = columns.sar_flags or columns.prohibitions or columns.permissions
        if is_flag and not columns.shares and is_flag_value(value):
            markings.append(columns.read_marking([value]))
            texts[index] = texts[index + 1] = ""
    return read_legends([" ".join(filter(None, texts))]).combine(*markings)


def _has_privilege_cell(line: str) -> bool:
    """One word may be a column's name, and a legend before "yes" or "no" is a field's label."""
    cells = [cell for cell in _CELL_SEPARATOR.split(line.rstrip(".")) if cell.strip()]
    return any(
        len(cell.split()) > 1 and _PRIVILEGE_WORD.search(cell) and is_restricting_legend(cell)
        for cell, next_cell in zip(cells, [*cells[1:], ""], strict=False)
        if not is_flag_value(next_cell)
    )


def _read_labelled_flags(text: str) -> Marking:
    """Return the restriction of a form's field or a table's cell, such as `Privileged: Yes`."""
    fields = {field for field in _LABELLED_FLAG.findall(text) if is_flag_value(field[1])}
    return Marking(
        is_restricted=any(
            columns.read_marking([value]).is_restricted
            for label, value in fields
            if (columns := find_marking_columns([label])).prohibitions
            or (columns.permissions and not columns.shares)
        )
    )


def read_footer_marking(text: str, may_be_record: bool) -> Marking:
    """Return the marking of a table's row that has only `text`, which may be an ID or a note."""
    if len(text) > MAX_LEGEND_LENGTH:
        return UNMARKED
    if may_be_record or (" " not in text and any(map(str.isdigit, text))):
        return read_whole_marking(text) if is_restricting_legend(text) else UNMARKED
    return read_legends([text])


def has_marking_trace(document: Document, includes_sars: bool) -> bool:
    """Return whether the fields of `document` suggest that its file marked it."""
    fields = (document.id, document.title or "", document.text)
    text = "\n".join(fields).lower()
    if not any(word in text for word in _MARKING_STEMS):  # This is far faster than the patterns.
        return False
    if includes_sars and SAR_VALUE.search(NEGATED_VALUE.sub("", text)):
        return True
    return read_legends(fields[:2], document.text).is_restricted
