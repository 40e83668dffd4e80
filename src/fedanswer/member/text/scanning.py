"""Runs the scanner on a text, and holds what it found."""

import re
import struct
import unicodedata
from collections.abc import Callable, Iterator
from functools import cache
from pathlib import Path

import msgspec
from anyascii import anyascii

from fedanswer.common.protocol import query
from fedanswer.member.cache import map_cached_file
from fedanswer.member.labels.phrases import LABELS_PATH
from fedanswer.member.native.library import NativeLibrary, hash_sources
from fedanswer.member.native.memory import ThreadMemory
from fedanswer.member.native.structs import Struct
from fedanswer.member.text import layout
from fedanswer.member.text.dictionary import build_dictionary
from fedanswer.member.text.layout import ROWS_PER_CHARACTER, Workspace
from fedanswer.member.text.scanner.entry_points import (
    classify_part,
    finish_part,
    scan_document,
    scan_part,
    scan_values,
)
from fedanswer.member.text.scanner.parts import PART_KINDS

_DIRECTORY = Path(__file__).parent
_DICTIONARY_SOURCES = [
    LABELS_PATH,
    *(_DIRECTORY / n for n in ("dictionary.py", "layout.py", "lexicon.py", "scanner/words.py")),
]
SCANNER = NativeLibrary(
    [scan_document, scan_values, scan_part, classify_part, finish_part],
    [*_DIRECTORY.glob("scanner/*.py"), _DIRECTORY / "layout.py", Path(query.__file__)],
)

_NON_ASCII = re.compile("[^\\x00-\\x7f]")
_SYMBOL_BYTES = {"\u2022": layout.BULLET, "\u3002": layout.IDEOGRAPHIC_PERIOD}
_ROW_FORMATS: dict[type[Struct], struct.Struct] = {
    row_type: struct.Struct(f"{len(row_type.__annotations__)}q")
    for row_type in (
        *(layout.ValueRow, layout.Term, layout.Label, layout.Hint, layout.Link, layout.Numeral),
    )
}
_VALUE_SIZE, _TERM_SIZE, _LABEL_SIZE, _HINT_SIZE, _LINK_SIZE, _NUMERAL_SIZE = (
    row_format.size for row_format in _ROW_FORMATS.values()
)


class Scan(msgspec.Struct, frozen=True, gc=False):
    """A copy of the results in a `Workspace`, whose offsets are those of `text`."""

    text: str
    values: bytes
    terms: bytes
    labels: bytes
    hints: bytes
    links: bytes
    numerals: bytes
    readings: bytes
    label_kinds: int
    cues: int

    def __repr__(self) -> str:
        return f"Scan(length={len(self.text)})"

    def list_labels(self, kinds: int = layout.ANY_LABEL) -> list[tuple[str, int, int]]:
        """Return the kind, start and end of each label that has one of the bits `kinds`."""
        return [
            (kind, start, end)
            for start, end, own_kinds, _ in unpack_rows(layout.Label, self.labels)
            if own_kinds & kinds
            for kind in sorted(decode_label_kinds(own_kinds & kinds))
        ]


def unpack_rows(row_type: type[Struct], rows: bytes) -> Iterator[tuple[int, ...]]:
    """Yield the fields of each row."""
    return _ROW_FORMATS[row_type].iter_unpack(rows)


def encode_label_kinds(*kinds: str) -> int:
    return sum(1 << layout.LABEL_KINDS.index(kind) for kind in set(kinds))


@cache
def decode_label_kinds(bits: int) -> frozenset[str]:
    return frozenset(kind for bit, kind in enumerate(layout.LABEL_KINDS) if bits >> bit & 1)


@cache
def hash_scanner_sources() -> str:
    """Return a digest that changes with any rule or word that the scanner reads."""
    return hash_sources({*_DIRECTORY.glob("scanner/*.py"), *_DICTIONARY_SOURCES})


@cache
def load_dictionary() -> bytearray:
    """Return the rows of `Workspace.dictionary`."""
    digest = hash_sources(_DICTIONARY_SOURCES)
    return bytearray(map_cached_file(f"dictionary-{digest[:16]}.bin", build_dictionary))


class _ScannedCharacters(dict[int, int]):
    """The byte that the scanner reads for each code point."""

    def __missing__(self, code: int) -> int:
        character = chr(code)
        if character.isascii():
            byte = code
        elif not character.isalpha():
            is_currency = unicodedata.category(character) == "Sc"
            other = _SYMBOL_BYTES.get(character, layout.OTHER_SYMBOL)
            byte = layout.CURRENCY_SIGN if is_currency else other
        elif (code < 0x250 or 0x1E00 <= code < 0x1F00) and anyascii(character).isalpha():
            byte = ord(anyascii(character)[0])
        elif code < 0x530:
            byte = (
                layout.FOREIGN_LETTER + ord(character.casefold()[0]) % layout.FOREIGN_LETTER_COUNT
            )
        else:
            byte = layout.OTHER_LETTER
        if code <= 0xFFFF:
            self[code] = byte
        return byte


_SCANNED_CHARACTERS = _ScannedCharacters()


def encode_text(text: str) -> bytes:
    """Return one byte for each character of `text`, as `layout` defines them."""
    if not text.isascii():
        text = _NON_ASCII.sub(lambda match: chr(_SCANNED_CHARACTERS[ord(match[0])]), text)
    return text.encode("latin-1")


def _create_workspace() -> Workspace:
    workspace = Workspace()
    workspace.attach_array("dictionary", load_dictionary())
    return workspace


_reserve_memory = ThreadMemory(_create_workspace, ROWS_PER_CHARACTER).reserve_memory


def _run_scanner(workspace: Workspace, entry_point: Callable[[Workspace], int], text: str) -> int:
    workspace.length = len(text)
    workspace.text[: len(text)] = encode_text(text)
    return SCANNER.call_function(entry_point, workspace, len(text))


def scan_text(text: str, entry_point: Callable[[Workspace], int] = scan_document) -> Scan:
    """Return the values, terms, labels, hints and chains of normalized `text`."""
    memory = _reserve_memory(len(text))
    _run_scanner(memory.workspace, entry_point, text)
    workspace, arrays = memory.workspace, memory.arrays
    return Scan(
        text,
        arrays["values"][: workspace.value_count * _VALUE_SIZE],
        arrays["terms"][: workspace.term_count * _TERM_SIZE],
        arrays["labels"][: workspace.label_count * _LABEL_SIZE],
        arrays["hints"][: workspace.hint_count * _HINT_SIZE],
        arrays["links"][: workspace.link_count * _LINK_SIZE],
        arrays["numerals"][: workspace.numeral_count * _NUMERAL_SIZE],
        arrays["readings"][: workspace.reading_size],
        workspace.label_kinds,
        workspace.cues,
    )


def find_part_terms(kind: query.PartKind, text: str, lookup: int) -> tuple[int, list[int]]:
    """Return the result of `scan_part` for normalized `text`, and the part's alternative terms."""
    memory = _reserve_memory(len(text))
    workspace = memory.workspace
    workspace.part_kind, workspace.lookup = PART_KINDS[kind], lookup
    status = _run_scanner(memory.workspace, scan_part, text)
    value = workspace.values[workspace.value_count - 1]
    return status, [workspace.terms[row].value for row in range(value.term_start, value.term_end)]


def classify_part_text(kind: query.PartKind, text: str) -> int:
    """Return the result of `classify_part`."""
    memory = _reserve_memory(len(text))
    memory.workspace.part_kind = PART_KINDS[kind]
    return _run_scanner(memory.workspace, classify_part, text)
