"""Chunks: the whitespace-delimited spans of a batch of text, with their flags and terms.

Each distinct chunk is analyzed once. All later steps are array operations over the flags, and the
interpreter revisits only the few spans that the flags select.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedanswer.member.text.chunk_cache import ChunkCache, Indices, Values
from fedanswer.member.text.normalization import CLAUSE_DASHES

Mask = NDArray[np.bool_]

MAX_CHUNK_BYTES = 600

# Each non-ASCII separator is replaced by ASCII of the same UTF-8 length, so offsets are unchanged.
_SEPARATORS = {
    character: replacement.ljust(len(character.encode()))
    for characters, replacement in (
        ("\u00a0\u202f\u205f\u3000" + "".join(map(chr, range(0x2000, 0x200B))), " "),
        (CLAUSE_DASHES + "\u2026", " "),
        ("\u0085\u2028", "\n"),
        ("\u2029", "\n\n"),
        ("\u3002\uff01\uff1f\u0964\u061f\u06d4", "!"),
        ("\uff0c\u3001\uff1b", ","),
    )
    for character in characters
}
_SEPARATOR = re.compile(f"[{''.join(_SEPARATORS)}]")
_SURROGATE = re.compile("[\ud800-\udfff]")
_CHUNK_SLICE = re.compile(
    rb".{1,%d}$|.{1,%d}[,;|\"]|.{1,%d}(?![\x80-\xbf])" % ((MAX_CHUNK_BYTES - 1,) * 3), re.DOTALL
)
_CACHE = ChunkCache()


@dataclass(frozen=True, repr=False)
class Chunks:
    """The chunks of several fields (titles and texts), in order.

    `starts`, `ends` and `field_ends` are offsets into both `source`, which is the fields' UTF-8
    with one newline after each, and `searchable`, which is the same with ASCII separators.
    Field f owns chunks `field_offsets[f]:field_offsets[f + 1]`.
    """

    source: bytes
    searchable: bytes
    field_ends: Indices
    field_offsets: Indices
    fields: Indices
    starts: Indices
    ends: Indices
    headers: NDArray[np.uint32]
    terms: Values
    term_chunks: Indices

    def has_flag(self, flags: int) -> Mask:
        """Return for each chunk whether it has any of `flags`."""
        return (self.headers & flags).astype(np.bool_)

    def get_windows(self, indices: Indices, before: int, after: int) -> tuple[Indices, Indices]:
        """Return the first and last chunks of merged windows around the ascending `indices`.

        No window crosses a field boundary.
        """
        fields = self.fields[indices]
        firsts = np.maximum(indices - before, self.field_offsets[fields])
        lasts = np.minimum(indices + after, self.field_offsets[fields + 1] - 1)
        is_boundary = np.ones(len(indices) + 1, np.bool_)
        is_boundary[1:-1] = firsts[1:] > lasts[:-1]
        return firsts[is_boundary[:-1]], lasts[is_boundary[1:]]

    def get_spans(self, firsts: Indices, lasts: Indices) -> list[tuple[int, int]]:
        """Return the byte spans of the chunk ranges from `firsts` to `lasts`, inclusive."""
        return list(zip(self.starts[firsts].tolist(), self.ends[lasts].tolist(), strict=True))


def split_chunks(fields: Sequence[str]) -> Chunks:
    """Return the analyzed chunks of `fields`. A lone surrogate becomes U+FFFD."""
    sources, searchables = [], []
    for field in fields:
        if field.isascii():
            sources.append(field.encode())
            searchables.append(sources[-1])
        else:
            text = _SURROGATE.sub("\ufffd", field)
            sources.append(text.encode())
            searchables.append(_SEPARATOR.sub(lambda match: _SEPARATORS[match[0]], text).encode())
    source, searchable = b"\n".join([*sources, b""]), b"\n".join([*searchables, b""])
    searchable = searchable.replace(b"--", b"  ")  # A typed em dash.
    field_ends = np.cumsum(np.fromiter(map(len, sources), np.int64, len(sources)) + 1) - 1

    data = np.frombuffer(searchable, np.uint8)
    is_space = (data == ord(" ")) | (data - np.uint8(ord("\t")) < 5)  # Tab to carriage return.
    edges = np.flatnonzero(np.diff(is_space, prepend=True))
    starts, ends = edges[0::2].copy(), edges[1::2].copy()
    oversized = np.flatnonzero(ends - starts > MAX_CHUNK_BYTES)
    if len(oversized):
        cuts = [
            starts[index] + match.start()
            for index in oversized
            for match in _CHUNK_SLICE.finditer(searchable[starts[index] : ends[index]])
            if match.start()
        ]
        starts, ends = np.union1d(starts, cuts), np.union1d(ends, cuts)

    headers, terms, term_chunks = _CACHE.analyze_chunks(searchable, starts, ends)
    field_offsets = np.append(0, np.searchsorted(starts, field_ends))
    chunk_fields = np.repeat(np.arange(len(fields)), np.diff(field_offsets))
    return Chunks(
        source,
        searchable,
        field_ends,
        field_offsets,
        chunk_fields,
        starts,
        ends,
        headers,
        terms,
        term_chunks,
    )
