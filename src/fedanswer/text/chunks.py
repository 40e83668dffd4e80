"""Chunks: the whitespace-delimited spans of a batch of text, with their flags and terms.

Each distinct chunk is analyzed once and cached as a *record* of 64-bit values: a header of flags,
then its terms. All later steps are array operations over the headers, and the interpreter only
revisits the few spans that the flags select.
"""

import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedanswer.text import filing, lexicon, masking
from fedanswer.text.normalization import normalize_text
from fedanswer.text.terms import AUXILIARY_BIT, TERM_BIT, get_indexed_keys, hash_key
from fedanswer.text.tokens import (
    Token,
    get_group_key,
    is_group,
    is_iban_prefix,
    is_long_code,
    scan_tokens,
)

Indices = NDArray[np.int64]
Mask = NDArray[np.bool_]

MAX_CHUNK_BYTES = 600
MAX_CACHED_CHUNKS = 500_000

# The header's low byte is the chunk's digit count. Flags are integers because IntFlag operations
# cost more than the rest of a cache miss.
DIGIT_COUNT = 0xFF
TERMINATOR = 1 << 8  # Ends a sentence.
ABBREVIATION = 1 << 9  # Ends a sentence only before an OPENER.
OPENER = 1 << 10  # A capitalized word that is unlikely to continue a name.
CLAUSE_END = 1 << 11
LINE_LABEL = 1 << 12  # A bullet, a speaker or a field name.
CAPITALIZED = 1 << 13
PROPER = 1 << 14  # Capitalized and not a common word.
STOP_WORD = 1 << 15
FUNCTION_WORD = 1 << 16
NEGATION = 1 << 17
JOINS_LEFT = 1 << 18  # Can continue a spaced identifier.
JOINS_RIGHT = 1 << 19
LONG_CODE = 1 << 20
IBAN_PREFIX = 1 << 21
FILING_TRIGGER = 1 << 22
MASKING_LABEL = 1 << 23
ADDRESS_SEPARATOR = 1 << 24  # The "dot" or "[at]" of a spelled address.

_CLOSERS = "\"')]}*"
_WORD_FLAGS = (
    (lexicon.STOP_WORDS, STOP_WORD),
    (lexicon.FUNCTION_WORDS, FUNCTION_WORD),
    (lexicon.NEGATIONS, NEGATION),
)
_ADDRESS_SEPARATORS = frozenset([b"dot", b"[dot]", b"(dot)", b"[.]", b"@", b"[at]", b"(at)"])
# Each non-ASCII separator is replaced by ASCII of the same UTF-8 length, so offsets are unchanged.
_SEPARATORS = {
    character: replacement.ljust(len(character.encode()))
    for characters, replacement in (
        ("\u00a0\u202f\u205f\u3000" + "".join(map(chr, range(0x2000, 0x200B))), " "),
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


def encode_terms(text: str, tokens: Sequence[Token]) -> bytes:
    """Return the terms of `tokens` as they follow a record's header."""
    positional, auxiliary = get_indexed_keys(text, tokens)
    terms = [*map(hash_key, positional), *[hash_key(key) | AUXILIARY_BIT for key in auxiliary]]
    return struct.pack(f"<{len(terms)}Q", *terms)


def _get_punctuation_flags(text: str, last: Token | None) -> int:
    ending = text.rstrip(_CLOSERS)[-1:]
    if ending == "." and last is not None and last.kind == "word" and text[last.end] == ".":
        if last.key in lexicon.HONORIFICS:
            return 0
        is_initial = len(last.key) == 1 or last.text[-2:-1] == "."
        return ABBREVIATION if is_initial or last.key in lexicon.ABBREVIATIONS else TERMINATOR
    if ending in (".", "!", "?"):
        return TERMINATOR
    if ending in (",", ";"):
        return CLAUSE_END
    return LINE_LABEL if ending == ":" or last is None or text[0] == "[" else 0


def _get_flags(text: str, tokens: Sequence[Token]) -> int:
    if not tokens:
        flags = _get_punctuation_flags(text, None)
        if text in ("-", "/", "+", "|", ":", "\u2022"):
            return flags | JOINS_LEFT | JOINS_RIGHT
        return flags | STOP_WORD if text == "&" else flags
    first, last = tokens[0], tokens[-1]
    suffix = text[last.end :]
    flags = _get_punctuation_flags(text, last) if suffix else 0
    digit_count = 0
    for token in tokens:
        key = get_group_key(token)
        if key.isdigit():
            digit_count += len(key)
            continue
        if not key.isalpha():
            digit_count += sum(map(str.isdigit, key))
        words = [part.rstrip("0123456789") for part in token.parts]
        if not filing.TRIGGER_WORDS.isdisjoint(words):
            flags |= FILING_TRIGGER
        if not masking.LABEL_WORDS.isdisjoint(words):
            flags |= MASKING_LABEL
    if first.kind == "word":
        for vocabulary, flag in _WORD_FLAGS:
            if first.key in vocabulary:
                flags |= flag
        if len(first.key) == 1 and first.text.isupper():  # "A" and "I" may be initials.
            flags &= ~STOP_WORD
        if first.text[0].isupper():
            flags |= CAPITALIZED if lexicon.is_common_word(first.key) else CAPITALIZED | PROPER
            if first.key in lexicon.SENTENCE_OPENERS and suffix != ".":
                flags |= OPENER
    elif is_long_code(first):
        flags |= LONG_CODE
    if text[: first.start] in ("", "(", "-", "#") and is_group(first):
        flags |= JOINS_LEFT
    if suffix in ("", ")", "-") or (suffix == "," and last.key in lexicon.DIGIT_WORDS):
        if is_group(last):
            flags |= JOINS_RIGHT
        if len(last.key) == 4 and is_iban_prefix(last.key):
            flags |= IBAN_PREFIX
    return flags | min(digit_count, DIGIT_COUNT)


class _RecordCache(dict[bytes, bytes]):
    def __missing__(self, chunk: bytes) -> bytes:
        if len(self) >= MAX_CACHED_CHUNKS:
            self.clear()
        if chunk.lower() in _ADDRESS_SEPARATORS:
            text = chunk.decode()
            tokens, flags = scan_tokens(text), ADDRESS_SEPARATOR
        else:
            text = normalize_text(chunk.decode())
            tokens = scan_tokens(text)
            flags = _get_flags(text, tokens)
        record = flags.to_bytes(8, "little") + encode_terms(text, tokens)
        if flags & DIGIT_COUNT < 9:
            self[chunk] = record
        return record


_RECORDS = _RecordCache()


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
    records: list[bytes]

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
    field_ends = np.cumsum(np.fromiter(map(len, sources), np.int64, len(sources)) + 1) - 1

    data = np.frombuffer(searchable, np.uint8)
    is_space = (data == ord(" ")) | (data - np.uint8(ord("\t")) < 5)  # As in bytes.split.
    edges = np.flatnonzero(np.diff(is_space, prepend=True))
    starts, ends, texts = edges[0::2].copy(), edges[1::2].copy(), searchable.split()
    oversized = np.flatnonzero(ends - starts > MAX_CHUNK_BYTES)
    if len(oversized):
        cuts = [
            starts[index] + match.start()
            for index in oversized
            for match in _CHUNK_SLICE.finditer(texts[index])
            if match.start()
        ]
        starts, ends = np.union1d(starts, cuts), np.union1d(ends, cuts)
        texts = [searchable[start:end] for start, end in zip(starts, ends, strict=True)]

    records = list(map(_RECORDS.__getitem__, texts))
    values = np.frombuffer(b"".join(records), "<u8")
    headers = values.compress(values < TERM_BIT).astype(np.uint32)
    field_offsets = np.append(0, np.searchsorted(starts, field_ends))
    chunk_fields = np.repeat(np.arange(len(fields)), np.diff(field_offsets))
    return Chunks(
        source, searchable, field_ends, field_offsets, chunk_fields, starts, ends, headers, records
    )
