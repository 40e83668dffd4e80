"""Marks each qualifier of a batch by whether its record plainly gives its owner."""

import numpy as np

from fedanswer.member.index.kernels.layout import ABSENT, Array
from fedanswer.member.index.kernels.names.mentions import MENTION_MARKER, PERSON_MARKER, Mentions
from fedanswer.member.index.kernels.subjects.qualifiers import DOUBTFUL_MARKER, QUALIFIER_MARKER
from fedanswer.member.names.flags import SENTENCE_MARK
from fedanswer.member.text.layout import BIRTH_DATE
from fedanswer.member.text.qualifiers import (
    is_impersonal_field,
    is_plain_birth_date,
    is_plain_leading_date,
    is_plain_routing_number,
)

# An owner further away than this is never plain, which keeps the analysis linear.
MAX_GAP_BYTES = 4096
MAX_CONTEXT_BYTES = 80  # Before an owner, and after its qualifier.


class QualifierOwners:
    """The arguments are those of `list_qualifiers`, and the `mentions` of its `markers`."""

    def __init__(
        self, text: bytes, document_starts: Array, values: Array, mentions: Mentions, markers: Array
    ) -> None:
        self._text, self._document_starts, self._values = text, document_starts, values
        self._mentions, self._markers = mentions, markers
        self._mention_starts = markers[:, 0].copy()

    def unmark_impersonal_fields(self) -> None:
        """Keep a town or an employer from owning the birth date in a later field."""
        date_starts = self._values[self._values[:, 0] == BIRTH_DATE, 1]
        dated = self._document_starts.searchsorted(date_starts, "right")
        is_dated = np.isin(self._document_starts.searchsorted(self._mention_starts, "right"), dated)
        for row in np.flatnonzero(is_dated & (self._markers[:, 1] == PERSON_MARKER)).tolist():
            if is_impersonal_field(self._read_before(self._mention_starts[row])):
                self._markers[row, 1] = MENTION_MARKER

    def list_markers(self, qualifiers: Array) -> list[int]:
        """Return the marker of each row of `qualifiers`."""
        markers = []
        for _, _, row, owner in qualifiers.tolist():
            kind, start, end = self._values[row, :3].tolist()
            test = self._test_birth_date if kind == BIRTH_DATE else self._test_routing_number
            markers.append(QUALIFIER_MARKER if test(start, end, owner) else DOUBTFUL_MARKER)
        return markers

    def _get_document_bounds(self, offset: int) -> list[int]:
        index = self._document_starts.searchsorted(offset, "right")
        return list(self._document_starts[index - 1 : index + 1].tolist())

    def _read_text(self, start: int, end: int) -> str:
        return self._text[start:end].decode(errors="ignore")  # A bound can divide a character.

    def _read_before(self, offset: int) -> str:
        start = max(self._get_document_bounds(offset)[0], offset - MAX_CONTEXT_BYTES)
        return self._read_text(start, offset)

    def _test_birth_date(self, start: int, end: int, owner: int) -> bool:
        document_start, document_end = self._get_document_bounds(start)
        if owner == ABSENT:  # A lone surname is no person's mention, but it can be asked for.
            owner = int(self._mention_starts.searchsorted(start)) - 1
        name_start = self._mention_starts[owner] if owner >= 0 else -1
        if name_start < max(document_start, start - MAX_GAP_BYTES):
            return False
        if name_start > start:
            gap = self._read_text(end, name_start)
            return is_plain_leading_date(self._read_before(start), gap)
        mention = self._mentions.texts[slice(*self._mentions.text_offsets[owner : owner + 2])]
        name_size = len(mention[mention != SENTENCE_MARK].tobytes().lstrip())
        name_end = min(int(name_start) + name_size, start)
        return is_plain_birth_date(
            self._read_before(name_start),
            self._read_text(name_start, name_end),
            self._read_text(name_end, start),
            self._read_text(end, min(end + MAX_CONTEXT_BYTES, document_end)),
        )

    def _test_routing_number(self, start: int, end: int, owner: int) -> bool:
        if owner == ABSENT or len(set(self._text[start:end])) == 1:  # "000000000" is a placeholder.
            return False
        first, second = sorted([[start, end], self._values[owner, 1:3].tolist()])
        return second[0] - first[1] <= MAX_GAP_BYTES and is_plain_routing_number(
            self._read_before(first[0]), self._read_text(first[1], second[0])
        )
