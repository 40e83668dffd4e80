"""The scanner's passes, in order. The caller sets `text`, `length` and `dictionary`."""

from fedanswer.member.native.memory import PADDING
from fedanswer.member.text import layout
from fedanswer.member.text.layout import Workspace
from fedanswer.member.text.scanner.chains import find_chains
from fedanswer.member.text.scanner.clauses import collect_labels
from fedanswer.member.text.scanner.cues import find_cues, find_index_cues
from fedanswer.member.text.scanner.dictation import read_dictations
from fedanswer.member.text.scanner.formats import mark_formats
from fedanswer.member.text.scanner.hints import find_hints
from fedanswer.member.text.scanner.internet import starts_unspaced_sentence
from fedanswer.member.text.scanner.lookups import (
    MASKED_PART_KINDS,
    SHAPED_PART_KINDS,
    classify_shape,
)
from fedanswer.member.text.scanner.output import add_hint
from fedanswer.member.text.scanner.parts import add_part_terms
from fedanswer.member.text.scanner.words import find_labels, split_words
from fedanswer.member.text.scanner.written import read_written_values

HAS_HINTS = 4  # Set in the result of `scan_part` if Python may find a longer value.

_COMMA = ord(",")


def _read_written_text(scan: Workspace) -> None:
    text = scan.text
    for index in range(PADDING):
        text[scan.length + index] = 0
    scan.reading_size = scan.value_count = scan.term_count = scan.hint_count = 0
    scan.label_count = scan.label_kinds = scan.group_count = scan.link_count = 0
    split_words(scan)
    for index in range(scan.word_count):
        start = scan.words[index].start
        if text[start - 1] in b"." and starts_unspaced_sentence(scan, start):
            text[start - 1] = _COMMA
            add_hint(scan, layout.PERIOD_HINT, start - 1, start)
    find_labels(scan)
    read_written_values(scan)
    find_hints(scan)


def scan_values(scan: Workspace) -> int:
    """Find the labels, values, terms and hints, which are all that an index reads."""
    _read_written_text(scan)
    mark_formats(scan)
    read_dictations(scan)
    find_index_cues(scan)
    return 0


def scan_document(scan: Workspace) -> int:
    """Also find the chains and cues of a document or a question, and each value's labels."""
    scan_values(scan)
    for index in range(scan.value_count):
        scan.values[index].labels = collect_labels(scan, scan.values[index].start)
    find_chains(scan)
    find_cues(scan)
    return 0


def scan_part(scan: Workspace) -> int:
    """Return the `add_part_terms` of a part of `scan.part_kind`, with HAS_HINTS if it applies."""
    _read_written_text(scan)
    read_dictations(scan)
    return finish_part(scan)


def finish_part(scan: Workspace) -> int:
    """Return what `scan_part` does, for a part that `classify_part` has scanned."""
    status = add_part_terms(scan)
    for index in range(scan.hint_count):
        if scan.hints[index].kind < layout.DOCUMENT_HINT:
            status |= HAS_HINTS
    return status


def classify_part(scan: Workspace) -> int:
    """Return the lookup that a part of `scan.part_kind` must be charged to reach masked values."""
    if not SHAPED_PART_KINDS >> scan.part_kind & 1:
        return (
            layout.REQUIRED_LOOKUP if MASKED_PART_KINDS >> scan.part_kind & 1 else layout.NO_LOOKUP
        )
    _read_written_text(scan)
    read_dictations(scan)
    reading_size = scan.reading_size
    lookup = classify_shape(scan)
    scan.reading_size = reading_size
    return lookup
