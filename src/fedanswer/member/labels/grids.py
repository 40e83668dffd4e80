"""Write a table or a form of any format as text in which each value follows its label.

A record is one paragraph: `Name: Ana Ruiz; Passport: K4820917; Account: 48392017.`
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from enum import IntEnum
from functools import lru_cache
from itertools import groupby, zip_longest

from fedanswer.member.labels.boundaries import ALPHANUMERIC_RUN, LETTER_RUN
from fedanswer.member.labels.phrases import get_heading_kind, read_phrases

MAX_LABEL_WORDS = 8
MAX_LABEL_LENGTH = 96
MAX_REPEATED_LENGTH = 400  # A header is repeated for each record.

Row = Sequence[str]

_VALUE_SHAPE = re.compile(r"\d{3}|[^\W\d]\d\d|\d[^\W\d]|[@$!]|://")
# Words of headings whose values the scanner needs no label for.
_HEADING_WORDS = """action address alias amount analyst answer balance bank beneficiary birth branch
business case category city code comment comments company contact counterparty country currency
customer date description detail details document email field first full holder id item last
location mail e member memo middle name no note notes number of online originator party payee payer
question reason recipient ref reference role s security sender source state status subject summary
surname suspect text time title type user username value victim zip
applicant driver drivers expires expiry mother mothers opened product total
confidential do not privileged restricted sar"""
_PHRASES = read_phrases("labels.toml")
_KNOWN_WORDS = frozenset(_HEADING_WORDS.split()).union(
    *(" ".join(phrases).split() for table in _PHRASES.values() for phrases in table.values())
)
_known_words = ContextVar("known_words", default=_KNOWN_WORDS)
_LABEL_KINDS = _PHRASES["labels"].keys() - {"reference", "address", "code", "id"}
_SENSITIVE_KINDS = ("tax_id", "pin", "identity_document", "password", "security_answer")
# Under such a heading, the cell to the left says what a value is.
GENERIC_HEADING = re.compile(r"(?:value|number|no|answer|details?|id|data|entry)?\W*", re.I)
# The heading of a cell that names a field, and the headings of that field's values.
_FIELD_HEADINGS = [
    (re.compile(field, re.I), re.compile(value, re.I))
    for field, value in (
        ("", r"(?:old|new|previous|prior|original|current|updated)[ _]?value"),
        (r"field|attribute|property|setting", r"old|new|previous|current|before|after|from|to"),
        (r"\b(?:id|document|identification)[ _]type", r"(?:id |document )?(?:number|no\.?)"),
    )
]
_SAR_MENTION = re.compile(r"\bSARs?\b")
_MIN_BOXED_DIGITS = 4


class CellKind(IntEnum):
    """What a cell's own text says about its role, by ascending evidence for a label."""

    VALUE = 0  # It has the shape of a number, a code or a sentence.
    UNKNOWN = 1
    HEADING = 2
    LABEL = 3  # It decides how its value is masked and indexed, or it ends with a colon.


@contextmanager
def limit_known_words(words: frozenset[str]) -> Iterator[None]:
    """Classify cells as if the labels had only `words`, in the current thread or task."""
    token = _known_words.set(words)
    try:
        yield
    finally:
        _known_words.reset(token)


def classify_cell(text: str) -> CellKind:
    is_short = len(text) <= MAX_LABEL_LENGTH and not _VALUE_SHAPE.search(text)
    return _classify_words(text, _known_words.get()) if is_short else CellKind.VALUE


@lru_cache(maxsize=4096)
def _classify_words(text: str, known_words: frozenset[str]) -> CellKind:
    words = LETTER_RUN.findall(text.lower())
    if not 0 < len(words) <= MAX_LABEL_WORDS:
        return CellKind.UNKNOWN if text in ("", "#") else CellKind.VALUE
    if ": " in text:
        return CellKind.VALUE
    is_known = known_words.issuperset(words)
    if known_words is not _KNOWN_WORDS and (
        added := _KNOWN_WORDS.intersection(words) - known_words
    ):
        text = LETTER_RUN.sub(
            lambda word: word[0] + word[0][-1] * 2 * (word[0].lower() in added), text
        )
        words = LETTER_RUN.findall(text.lower())  # Misspelled, the added words are in no label.
    is_phrase = is_known or text[1:].partition(" ")[2].islower()  # "SSN of holder", "PIN given".
    ends = range(1 if is_phrase else len(words), len(words) + 1)
    kinds = {get_heading_kind(text), *(get_heading_kind(" ".join(words[:end])) for end in ends[:2])}
    if text.endswith(":") or kinds & _LABEL_KINDS:
        return CellKind.LABEL
    return CellKind.HEADING if is_known else CellKind.UNKNOWN


def has_heading_words(text: str) -> bool:
    """Return whether all the words of `text`, or all but one of several, occur in headings."""
    words = LETTER_RUN.findall(text.lower())
    return len(set(words) - _known_words.get()) <= (len(words) > 1)


def _has_known_words(text: str) -> bool:
    """Such a label is omitted if it has no value, because it would label the text that follows."""
    return _known_words.get().issuperset(ALPHANUMERIC_RUN.findall(text.lower()))


def is_bare_label(text: str) -> bool:
    """Return whether `text` is a label with no other words, such as `Passport number`."""
    return classify_cell(text) == CellKind.LABEL and (
        text.endswith(":") or _known_words.get().issuperset(LETTER_RUN.findall(text.lower()))
    )


def is_sensitive_label(text: str) -> bool:
    return is_bare_label(text) and get_heading_kind(text) in _SENSITIVE_KINDS


def is_header(row: Row) -> bool:
    """Return whether most cells of `row` are known labels, and none is a value."""
    kinds = [classify_cell(cell) for cell in row if cell]
    known_count = sum(kind >= CellKind.HEADING for kind in kinds)
    return len(kinds) > 1 and CellKind.VALUE not in kinds and 2 * known_count > len(kinds)


def join_paragraphs(paragraphs: Iterable[str]) -> str:
    """Join `paragraphs`. A label that stands alone, as in a form, is joined to the value below."""
    pieces: list[str] = []
    for text in filter(None, map(str.strip, paragraphs)):
        if pieces and is_bare_label(pieces[-1]) and not is_bare_label(text.partition(": ")[0]):
            pieces[-1] = format_record([(pieces[-1], text)])
        else:
            pieces.append(text)
    return "\n\n".join(pieces)


def format_record(fields: Iterable[tuple[str, str]]) -> str:
    """Return one sentence of (label, value) pairs, without those whose value is empty."""
    text = "; ".join(
        f"{label.rstrip(': ')}: {value}" if label else value for label, value in fields if value
    )
    return text if not text or text.endswith((".", "?")) else f"{text}."


def format_table(rows: Sequence[Sequence[str | None]], is_legacy: bool = False) -> Iterator[str]:
    """Yield the paragraphs of a table. None continues a cell that is merged from the left.

    `is_legacy` gives the text from which earlier releases derived IDs.
    """
    rows = list(filter(any, rows))
    if not is_legacy:
        rows = _join_character_boxes(rows)
        if any(len(row) > 1 for row in rows):
            rows = [[cell and _end_sentences(cell) for cell in row] for row in rows]
    if all(len(row) == 1 for row in rows):
        yield from _format_column([row[0] or "" for row in rows])
        return
    header: Row = ()
    first_index = next((i for i, row in enumerate(rows) if sum(map(bool, row)) > 1), 0)
    if not is_header([cell or "" for cell in rows[first_index]]):
        first_index = 0
    elif first_index and not is_legacy and _is_group_heading(rows[first_index - 1]):
        first_index -= 1
    yield from (cell for title in rows[:first_index] for cell in title if cell)
    runs = groupby(rows[first_index:], lambda row: sum(cell is not None for cell in row) == 1)
    groups = [(is_caption, list(group)) for is_caption, group in runs]
    for index, (is_caption, group) in enumerate(groups, 2):
        if is_caption:
            yield from (cell for row in group for cell in row if cell)
            continue
        for section in _split_sections(_merge_header_rows(group)):
            if len(header) == len(section[0]) and _is_continuation(section):
                section = [header, *section]
            header = section[0] if is_header(section[0]) else ()
            if header and len(section) == 1 and index < len(groups) and not is_legacy:
                section = [header, [""] * len(header)]  # A caption divides it from its rows.
            yield from filter(None, map(format_record, _label_section(section, is_legacy)))


def _end_sentences(cell: str) -> str:
    """End the sentence before a line about a SAR, which would withhold the whole row.

    Any other line may complete a statement or give a secret, so it stays in the same sentence.
    """
    if (mention := _SAR_MENTION.search(cell)) is None:
        return cell
    head, separator, start = cell[: mention.start()].rpartition("\n")
    head, line = head.rstrip(), start + cell[mention.start() :]
    return f"{head}.{separator}{line}" if head[-1:].isdigit() and line[0].isupper() else cell


def _join_character_boxes(rows: Sequence[Sequence[str | None]]) -> Sequence[Sequence[str | None]]:
    """Join the cells of a form that has one box for each character of a number."""
    if any(is_header([cell or "" for cell in row]) for row in rows[:2]):
        return rows
    results = []
    for row in rows:
        cells: list[str | None] = []
        for is_box, group in groupby(row, lambda cell: len(cell or "") == 1):
            run = list(group)
            text = "".join(filter(None, run))
            is_labeled = is_bare_label(cells[-1] or "") if cells else len(rows) == 1
            if is_box and is_labeled and sum(map(str.isdigit, text)) >= _MIN_BOXED_DIGITS:
                run = [text]
            cells += run
        results.append(cells)
    return results


def _is_group_heading(row: Sequence[str | None]) -> bool:
    """Return whether the only text of `row` is a label above some of the columns."""
    return None in row and "" in row and is_bare_label(next(filter(None, row)))


def _format_column(cells: list[str]) -> list[str]:
    if (
        len(cells) > 1
        and is_bare_label(cells[0])
        and max(map(classify_cell, cells[1:])) < CellKind.HEADING
    ):
        return [format_record([(cells[0], cell)]) for cell in cells[1:]]
    return [join_paragraphs(cells)] if cells else []


def _merge_header_rows(rows: list[Sequence[str | None]]) -> list[Row]:
    """Return rows of equal width, with a heading that spans columns joined to those below it."""
    width = max(map(len, rows))
    cells = [[" ".join((cell or "").split()) for cell in row] for row in rows]
    cells = [row + [""] * (width - len(row)) for row in cells]
    if len(rows) > 1 and None in rows[0] and _measure_labels(cells[0][1:]) >= 0:
        spread = list(cells[0])
        for index, cell in enumerate(rows[0]):
            spread[index] = spread[index - 1] if cell is None else spread[index]
        if len(rows) > 2 and is_header(cells[1]):
            pairs = zip(spread, cells[1], strict=True)
            cells[:2] = [[" ".join(dict.fromkeys(pair)).strip() for pair in pairs]]
        elif is_header(cells[0]):
            cells[0] = spread
    return list(cells)


def _split_sections(rows: list[Row]) -> Iterator[list[Row]]:
    """Start a section at each further header, as in a form whose labels are above its values."""
    start = 0
    for index in range(2, len(rows) - 1):
        row, next_row = rows[index], rows[index + 1]
        is_start = is_header(row) and not is_header(next_row) and not is_bare_label(next_row[0])
        if is_start and index > start + 1 and CellKind.LABEL in map(classify_cell, row):
            yield rows[start:index]
            start = index
    yield rows[start:]


def _is_continuation(rows: list[Row]) -> bool:
    return not is_header(rows[0]) and _measure_labels([row[0] for row in rows]) <= 0


def _measure_labels(cells: Row) -> float:
    """Return the mean evidence that `cells` are labels, which is negative for values."""
    kinds = [classify_cell(cell) - CellKind.UNKNOWN for cell in cells if cell]
    return sum(kinds) / max(len(kinds), 1)


def _label_section(rows: list[Row], is_legacy: bool) -> Iterator[Iterable[tuple[str, str]]]:
    """Yield each record's fields. The labels are in the first row, or to the left of the values."""
    columns: list[Row] = list(zip(*rows, strict=True))
    top, left = _measure_labels(rows[0][1:]), _measure_labels(columns[0][1:])
    inner = max((_measure_labels(column[1:]) for column in columns[1:-1]), default=0)
    has_top_label = CellKind.LABEL in map(classify_cell, rows[0][1:])
    if len(columns) == 2 and any(map(is_sensitive_label, (rows[0][1], *columns[0][1:]))):
        has_header = len(rows) > 1 and is_sensitive_label(rows[0][1])
    else:
        has_header = len(rows) > 1 and (
            (top >= max(left, 0) and (len(columns) > 2 or left < 1))
            or (len(columns) > 2 and is_header(rows[0]) and is_header(rows[0][1:]))
            or (has_top_label and max(left, inner) <= 0)
        )
    if max(map(classify_cell, rows[0])) < CellKind.HEADING:  # Unknown words, above numbers.
        has_header &= _measure_labels(rows[0]) == 0 > _measure_labels(rows[-1])
    is_paired = len(columns) > 3 and all(
        _measure_labels(column) > 0 and _measure_labels(column[1:]) > 0 for column in columns[::2]
    )
    if is_paired and not is_legacy:
        has_header &= not any(
            is_sensitive_label(cell) for each in columns[::2] for cell in each[1:]
        )
    has_header &= max(map(len, rows[0])) <= MAX_REPEATED_LENGTH
    if has_header and len(columns) > 2 and not is_legacy and (fields := _list_fields(rows[1:])):
        yield [("", label) for label in rows[0] if not _has_known_words(label)]
        yield from _split_records(fields)
    elif has_header and (is_header(rows[0]) or not is_paired):
        unused = [label for label, *values in columns if not any(values)]
        yield [("", label) for label in unused if not _has_known_words(label)]
        for row in rows[1:]:
            if row != rows[0]:
                yield _label_cells(row, rows[0] if is_legacy else _name_values(row, rows[0]))
    elif len(columns) == 2 and left >= 0 and _measure_labels(columns[0]) > 0:
        yield from _split_records([field for row in rows for field in _label_pair(*row)])
    elif (
        left > 0 and not is_paired and all(len(cell) <= MAX_REPEATED_LENGTH for cell in columns[0])
    ):
        yield [
            ("", label) for label, *values in rows if not (any(values) or _has_known_words(label))
        ]
        yield from (_label_cells(column, columns[0]) for column in columns[1:])
    else:
        yield from (_label_cells(row, ()) for row in rows)


def _list_fields(rows: list[Row]) -> list[tuple[str, str]]:
    """Return `rows` as labels and values if they are a form, below the header of an empty table."""
    pairs = [list(filter(None, row)) for row in rows]
    is_form = all(
        len(pair) == 2 and pair[0] == row[0] and classify_cell(pair[0]) >= CellKind.HEADING
        for pair, row in zip(pairs, rows, strict=True)
    )
    has_label = is_form and any(is_bare_label(label) for label, _ in pairs)
    return [(label, value) for label, value in pairs] if has_label and len(rows) > 1 else []


def _label_pair(label: str, value: str) -> list[tuple[str, str]]:
    if value:
        return [(label, value)]
    return [] if _has_known_words(label) else [("", label)]


def _split_records(fields: list[tuple[str, str]]) -> Iterator[list[tuple[str, str]]]:
    """Start a record whenever a label repeats."""
    start, labels = 0, set[str]()
    for index, (label, _) in enumerate(fields):
        if label and label in labels:
            yield fields[start:index]
            start, labels = index, set()
        labels.add(label)
    yield fields[start:]


def _name_values(row: Row, header: Row) -> Row:
    """Add a cell that names a field, as in a change log, to the headings of its later values."""
    names, field_index = list(header), None
    for index, (heading, cell) in enumerate(zip(header, row, strict=True)):
        if is_bare_label(cell):
            field_index = index
        elif field_index is not None and any(
            field.search(header[field_index]) and value.fullmatch(heading)
            for field, value in _FIELD_HEADINGS
        ):
            is_adjacent = not any(row[field_index + 1 : index])
            if not (is_adjacent and GENERIC_HEADING.fullmatch(heading)):
                names[index] = f"{heading} {row[field_index]}"
    return names


def _label_cells(row: Row, header: Row) -> list[tuple[str, str]]:
    """Label each cell by `header`, and by a label to its left, as under `Type` and `Number`."""
    fields: list[tuple[str, str]] = []
    for label, value in zip_longest(header, row, fillvalue=""):
        previous_label, previous = fields[-1] if fields else ("", "")
        follows_label = is_bare_label(previous) or (
            not previous_label and classify_cell(previous) >= CellKind.HEADING
        )
        if not value:
            continue
        follows_label &= not is_bare_label(value)
        if follows_label and GENERIC_HEADING.fullmatch(label):
            is_unknown = not _has_known_words(previous_label)
            fields[-1] = (f"{previous_label}: {previous}" if is_unknown else previous, value)
        elif (follows_label and classify_cell(label) < CellKind.HEADING) or (
            len(header) == 2 and is_sensitive_label(previous)
        ):  # Either could be its label.
            fields.append((f"{label} {previous}", value))
        else:
            fields.append((label, value))
    return fields
