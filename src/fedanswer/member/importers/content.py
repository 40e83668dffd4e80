"""The document of a file that holds one record."""

import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import PurePath
from unicodedata import normalize

from msgspec.structs import replace

from fedanswer.common.protocol.document import Document
from fedanswer.member.importers.earlier_labels import use_earlier_labels
from fedanswer.member.importers.fields import build_document
from fedanswer.member.importers.identity import compute_fingerprint, derive_id
from fedanswer.member.importers.markings import (
    OWN_LABEL,
    UNMARKED,
    Marking,
    has_own_label,
    is_restricting_legend,
    read_legends,
    remove_stock_claim,
)
from fedanswer.member.importers.source import (
    InputError,
    ReaderVersion,
    Rows,
    Source,
    check_cell_count,
    check_text_length,
)
from fedanswer.member.labels.boundaries import ALPHANUMERIC_RUN
from fedanswer.member.labels.grids import CellKind, classify_cell, format_table, join_paragraphs

_MAX_PREFIX_LENGTH = 200
_MAX_DIVIDED_WORDS = 1000
_PUNCTUATED_END = re.compile(r"[^\W_][.,]")
_AMOUNT_END = re.compile(r"[$\u20ac\u00a3] ?[\d,.]+\Z")


@dataclass
class Content:
    """What a reader found. `margins` are headers, footers and stamps.

    `unread_parts` have their page number, if any. `legends` mark the document and are not stored.
    `additions` are stored, but are no part of its ID. A form `has_fields`.
    """

    paragraphs: list[str] = field(default_factory=list)
    margins: list[str] = field(default_factory=list)
    unread_parts: list[tuple[int | None, InputError]] = field(default_factory=list)
    legends: list[str] = field(default_factory=list)
    additions: list[str] = field(default_factory=list)
    has_fields: bool = False
    may_differ: bool = False  # From an earlier ReaderVersion, in its words.
    marking: Marking = UNMARKED  # Of the file's properties.
    _length: int = 0

    def count_text(self, text: str) -> str:
        """Return `text`, or raise as soon as the file has more than a document can hold."""
        self._length += len(text)
        check_text_length(self._length)
        return text

    def add_unread_part(self, code: str, cause: str, page_number: int | None = None) -> None:
        self.unread_parts.append((page_number, InputError(code, cause)))

    def add_table_legends(self, rows: Sequence[Sequence[str | None]]) -> None:
        """`format_table` omits a label that has no value, which may be a legend."""
        lone_cells = (values[0] for row in rows if len(values := [*filter(None, row)]) == 1)
        self.legends += filter(is_restricting_legend, lone_cells)
        self.add_cell_legends(cell for row in rows for cell in row)

    def add_cell_legends(self, cells: Iterable[str | None]) -> None:
        """A cell's paragraphs become one line. One word among them may be a column's name."""
        texts = (text for cell in cells if cell and "\n\n" in cell for text in cell.split("\n\n"))
        self.legends += (text for text in texts if " " in text and is_restricting_legend(text))

    def add_margin_label(self, cells: Iterable[str]) -> None:
        self.legends += [OWN_LABEL] * has_own_label(cells)

    def format_text(self) -> str:
        known = set(self.paragraphs)
        margins = [text for text in dict.fromkeys(self.margins) if text not in known]
        return join_paragraphs(self.paragraphs + margins)


def convert_table(
    rows: Sequence[Sequence[str | None]],
    reader_version: ReaderVersion,
    has_nested_table: bool = False,
) -> list[str]:
    """Return the paragraphs of `format_table`, within the limits of a document."""
    check_cell_count(len(rows) * max(map(len, rows), default=0))
    cells = [cell for row in rows for cell in row if cell]
    check_text_length(sum(map(len, cells)))  # A merged cell counts once for each of its rows.
    if has_nested_table and CellKind.LABEL not in map(classify_cell, cells):
        return cells  # The table only lays out a page.
    paragraphs, length = [], 0
    for paragraph in format_table(rows, is_legacy=reader_version == ReaderVersion.RELEASE_0_3):
        check_text_length(length := length + len(paragraph))
        paragraphs.append(paragraph)
    return paragraphs


def is_joined_number(left: str, right: str, reader_version: ReaderVersion) -> bool:
    """Return whether two texts that are drawn apart would form one value. `1st` is one word."""
    if (
        reader_version > ReaderVersion.RELEASE_0_3
        and _PUNCTUATED_END.search(left[-2:])
        and right[:1].isdigit()
    ):
        return not (len(right) == 2 and _AMOUNT_END.search(left[-20:]))  # Raised cents.
    ends = left[-1:] + right[:1]
    is_ordinal = right.rstrip() in ("st", "nd", "rd", "th")
    return len(ends) == 2 and ends.isalnum() and not ends.isalpha() and not is_ordinal


def format_link(text: str, target: str) -> str:
    """Return what follows a link's `text`: its external `target`, unless the text shows it."""
    scheme, _, address = target.strip().partition(":")
    if scheme.lower() in ("mailto", "tel", "sms"):
        target = address = address.partition("?")[0]
    elif scheme.lower() not in ("http", "https", "ftp"):
        return ""
    return "" if address.strip("/") in text else f" ({target.strip()})"


class LinkedText(str):
    """A spreadsheet's cell with the `link` of `format_link`, which is no part of a derived ID."""

    link = ""


def list_links(cells: Iterable[object]) -> list[str]:
    """Return a paragraph for each link, so that its words withhold no sentence of the row."""
    return [cell.link.strip() for cell in cells if isinstance(cell, LinkedText) and cell.link]


def get_id_prefix(path: str) -> str:
    """Return the file's stem, which alone is no ID: many directories have a `notes.txt`."""
    return "".join(filter(str.isprintable, PurePath(path).stem))[:_MAX_PREFIX_LENGTH]


def convert_content(
    source: Source,
    read_content: Callable[[ReaderVersion], Content],
    read_flat_text: Callable[[], str],
) -> Rows:
    """Yield a rejection for each unread part, and then the document."""
    content = read_content(source.reader_version)
    for page_number, error in content.unread_parts:
        yield source.reject_row(page_number, error)
    text = content.format_text()
    is_legacy = source.reader_version == ReaderVersion.RELEASE_0_3
    full_text = text if is_legacy else append_texts(text, content.additions)
    if full_text or not content.unread_parts:
        for margin in content.margins:
            content.add_margin_label(margin.split("  "))
        is_file = source.relative_path and not source.is_attachment
        margins = map(remove_stock_claim, content.margins) if is_file else content.margins
        marking = read_legends([*margins, *content.legends], full_text)
        flat_text = "" if source.is_attachment else read_flat_text()
        document = _identify_content(source, content, flat_text)
        if not source.is_attachment and (content.may_differ or document.alias_ids or not flat_text):
            document = add_alias_ids(
                document, _list_earlier_ids(source, read_content, flat_text, document.id)
            )
        check_text_length(len(full_text))
        yield marking.combine(content.marking).mark_document(replace(document, text=full_text))


def _identify_content(source: Source, content: Content, flat_text: str) -> Document:
    text = content.format_text()
    document = _build_file_document(source, text or append_texts("", content.additions), flat_text)
    if content.has_fields and flat_text and not document.alias_ids:
        # Every filled copy has the flat ID as an alias, so its retraction would block all.
        form_id = derive_id(get_id_prefix(source.path), text, "blank form", None)
        return replace(document, id=form_id, alias_ids=(document.id,))
    return document


def _list_earlier_ids(
    source: Source,
    read_content: Callable[[ReaderVersion], Content],
    flat_text: str,
    current_id: str,
) -> list[str]:
    ids = []
    with suppress(InputError), use_earlier_labels(ReaderVersion.RELEASE_0_3):
        text = read_content(ReaderVersion.RELEASE_0_3).format_text()
        ids.append(_build_file_document(source, text, flat_text).id)
    with suppress(InputError), use_earlier_labels(ReaderVersion.RELEASE_0_4):
        if current_id not in ids:
            ids.append(
                _identify_content(source, read_content(ReaderVersion.RELEASE_0_4), flat_text).id
            )
    return ids


def _build_file_document(source: Source, text: str, flat_text: str) -> Document:
    prefix = get_id_prefix(source.path)
    document = build_document({"text": text}, source.options, prefix)
    if not flat_text:
        return document
    flat_type = "sar" if source.marking.is_sar else document.type
    return assign_flat_id(
        document, Document(derive_id(prefix, flat_text, None, None), flat_text, flat_type)
    )


def append_texts(text: str, additions: Iterable[str]) -> str:
    """Return `text`, followed by each of `additions` that it lacks as a paragraph."""
    additions = (each for each in dict.fromkeys(additions) if each.strip() and each not in text)
    return "\n\n".join(filter(None, [text, *additions]))


def add_alias_ids(document: Document, ids: Iterable[str]) -> Document:
    alias_ids = dict.fromkeys([*document.alias_ids, *(each for each in ids if each != document.id)])
    return replace(document, alias_ids=tuple(alias_ids))


def list_words(text: str) -> list[str]:
    return ALPHANUMERIC_RUN.findall(normalize("NFKC", text))


def assign_flat_id(document: Document, flat: Document) -> Document:
    """Give `document` the ID of `flat`, unless that lacks words that could tell files apart.

    Two filled copies of one form have the same flat text. Its ID is then only their alias.
    """
    document = replace(document, flat_fingerprint=compute_fingerprint(flat))
    flat_words = list_words(flat.text)
    new_words = set(list_words(document.text)).difference(flat_words)
    joined = "".join(flat_words)  # The two texts may divide words differently.
    if len(new_words) <= _MAX_DIVIDED_WORDS and all(word in joined for word in new_words):
        return replace(document, id=flat.id)
    return replace(document, alias_ids=(flat.id,))
