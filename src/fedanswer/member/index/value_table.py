"""Collects the values and value terms of a batch's documents into columns."""

import numpy as np

from fedanswer.member.index.kernels.layout import Array
from fedanswer.member.text import layout
from fedanswer.member.text.address_numbers import erase_address_endings
from fedanswer.member.text.scanning import Scan
from fedanswer.member.text.values import read_hints

_FIELDS = list(layout.ValueRow.__annotations__)
_KIND, _START, _END, _NUMBER, _OTHER_NUMBER, _TERM_START, _TERM_END = map(
    _FIELDS.index, ("kind", "start", "end", "number", "other_number", "term_start", "term_end")
)
_ROW_BYTES = 8 * len(_FIELDS)


class ValueTable:
    """The scans of a batch, and further terms, at character offsets in its concatenated text."""

    def __init__(self) -> None:
        self._scans: list[Scan] = []
        self._scan_offsets: list[int] = []
        self._scan_terms: list[bytes] = []
        self._addresses: list[tuple[int, ...]] = []
        self._terms: list[int] = []
        self._term_offsets: list[int] = []

    def add_scan(self, offset: int, scan: Scan) -> None:
        """Add every value that the text of `scan` may hold, overlapping ones included."""
        self._scans.append(scan)
        self._scan_offsets.append(offset)
        address_starts = []
        for value in read_hints(scan, is_strict=False) if scan.hints else ():
            start = offset + value.start
            self.add_terms(start, value.terms)
            if value.kind == "address":
                self._addresses.append((layout.ADDRESS, start, offset + value.end, -1, 0))
                address_starts.append(value.start)
        self._scan_terms.append(erase_address_endings(scan, address_starts))

    def add_terms(self, offset: int, terms: list[int]) -> None:
        """Index `terms`, consecutively, in the sentence at `offset`."""
        self._terms += terms
        self._term_offsets += [offset] * len(terms)

    def collect_columns(self) -> tuple[Array, Array, Array]:
        """Return the rows of `AnalyzedBatch.values`, all the terms, and each term's offset."""
        rows = np.frombuffer(b"".join([scan.values for scan in self._scans]), np.int64)
        rows = rows.reshape(-1, len(_FIELDS))
        row_counts = [len(scan.values) // _ROW_BYTES for scan in self._scans]
        addresses = np.array(self._addresses, np.int64).reshape(-1, _OTHER_NUMBER + 1)
        values = np.concatenate([rows[:, : _OTHER_NUMBER + 1], addresses])
        shifts = np.array(self._scan_offsets, np.int64).repeat(row_counts)
        values[: len(rows), _START : _END + 1] += shifts[:, None]
        term_counts = rows[:, _TERM_END] - rows[:, _TERM_START]
        offsets = values[: len(rows), _START].repeat(term_counts)
        terms = np.frombuffer(b"".join(self._scan_terms), np.uint64)
        terms, offsets = terms[terms != 0], offsets[terms != 0]
        is_approximate = (values[:, _KIND] == layout.BIRTH_DATE) & (values[:, _NUMBER] < 0)
        values = values[~is_approximate]
        return (
            values[values[:, _START].argsort(kind="stable")],
            np.concatenate([terms, np.array(self._terms, np.uint64)]),
            np.concatenate([offsets, np.array(self._term_offsets, np.int64)]),
        )
