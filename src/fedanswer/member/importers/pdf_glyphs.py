"""The characters of a PDF page, as columns. Only PDFium is called for each character."""

import ctypes
from collections import deque
from itertools import pairwise, repeat
from typing import Any, NamedTuple

import numpy as np
import pypdfium2.raw as pdfium  # type: ignore[import-untyped]
from numpy.typing import NDArray

from fedanswer.member.importers.source import InputError, ReaderVersion

MAX_PAGE_CHARACTERS = 100_000
# In ems. Such a gap ends a word, unless five letters in a row are as far apart.
MIN_LETTER_SPACING = 1 / 6
MAX_LETTER_SPACING = 0.7
MAX_KERNING = 0.12
MAX_JOINED_GAP = 1 / 20  # Two pieces of text that are this close are one word.

_LEADERS = ".\xb7_"  # A row of them leads to a value, and is no word.

Boxes = NDArray[np.float64]  # The rows are left, bottom, right and top, in points.
Indexes = NDArray[np.intp]


class Glyphs(NamedTuple):
    """The characters that are not white space, in drawing order.

    `boxes` are one em high on the baseline, and rotated by `angles`, in degrees clockwise.
    `addresses` are those of the text objects. `follows_space` is true after a space that is drawn.
    """

    characters: str
    boxes: Boxes
    ink_boxes: Boxes
    angles: Indexes
    addresses: Indexes
    word_indexes: Indexes
    follows_space: NDArray[np.bool_]
    has_letter_spacing: bool


def rotate_boxes(boxes: Boxes, angles: Indexes | int) -> Boxes:
    """Return the bounds of `boxes` after a counterclockwise rotation about the origin."""
    if not np.any(angles):
        return boxes
    cosines, sines = np.cos(np.radians(angles)), np.sin(np.radians(angles))
    corner_xs, corner_ys = boxes[[0, 0, 2, 2]], boxes[[1, 3, 1, 3]]
    xs, ys = corner_xs * cosines - corner_ys * sines, corner_xs * sines + corner_ys * cosines
    return np.array([xs.min(axis=0), ys.min(axis=0), xs.max(axis=0), ys.max(axis=0)])


def _bind_function(function: Any, result_type: Any, output_count: int = 0) -> Any:
    """Return `function` with integers for pointers, which halves the cost of a call."""
    parameter_types = ctypes.c_void_p, ctypes.c_int, *[ctypes.c_void_p] * output_count
    address = ctypes.cast(function, ctypes.c_void_p).value
    return ctypes.PYFUNCTYPE(result_type, *parameter_types)(address or 0)


def _read_results(function: Any, result_type: Any, handle: int, indexes: Indexes) -> NDArray[Any]:
    """Return `function(handle, index)` for each of `indexes`."""
    results = map(_bind_function(function, result_type), repeat(handle), indexes.tolist())
    return np.fromiter(results, result_type, len(indexes))


def _read_outputs(function: Any, output_type: Any, handle: int, indexes: Indexes) -> Boxes:
    """Return a row for each number that `function(handle, index, *outputs)` writes."""
    output_count = len(function.argtypes) - 2
    size = ctypes.sizeof(output_type)
    element_type = np.dtype(np.float64 if output_type is ctypes.c_double else np.float32)
    outputs = np.zeros((len(indexes), output_count * size // element_type.itemsize), element_type)
    start, stop = outputs.ctypes.data, outputs.ctypes.data + outputs.nbytes
    pointers = [range(start + i * size, stop, output_count * size) for i in range(output_count)]
    bound = _bind_function(function, ctypes.c_int, output_count)
    deque(map(bound, repeat(handle), indexes.tolist(), *pointers), 0)
    return outputs.T.astype(np.float64)


def _convert_character(handle: Any, index: int, character: str) -> str:
    if character.isprintable():
        return character
    is_hyphen = character == "\xad" or pdfium.FPDFText_IsHyphen(handle, index) == 1
    return "-" if is_hyphen else "\ufffd"


def read_glyphs(text_page: Any, reader_version: ReaderVersion) -> Glyphs:
    """Return the glyphs of `text_page`. The caller holds PDFIUM_LOCK."""
    if (count := text_page.count_chars()) > MAX_PAGE_CHARACTERS:
        raise InputError("too_large", f"the page exceeds {MAX_PAGE_CHARACTERS} characters")
    handle = ctypes.addressof(text_page.raw.contents)
    codes = _read_results(pdfium.FPDFText_GetUnicode, ctypes.c_uint, handle, np.arange(count))
    text = "".join(map(chr, codes.tolist()))
    is_space = np.fromiter(map(str.isspace, text), np.bool_, count)
    indexes, spaces = np.flatnonzero(~is_space), np.flatnonzero(is_space)
    if not (characters := "".join(text.split())).isprintable():
        characters = "".join(
            map(_convert_character, repeat(text_page.raw), indexes.tolist(), characters)
        )
    addresses = _read_results(pdfium.FPDFText_GetTextObject, ctypes.c_ssize_t, handle, indexes)
    boxes, angles = _read_boxes(handle, indexes, addresses)
    ink_boxes = _read_outputs(pdfium.FPDFText_GetCharBox, ctypes.c_double, handle, indexes)
    is_drawn = _read_results(pdfium.FPDFText_IsGenerated, ctypes.c_int, handle, spaces) != 1
    follows_space = np.diff(np.searchsorted(spaces[is_drawn], indexes), prepend=-1) > 0
    is_leader = np.fromiter(map(_LEADERS.__contains__, characters), np.bool_, len(characters))
    is_leader &= np.roll(is_leader, 1)
    is_current = reader_version > ReaderVersion.RELEASE_0_3
    spacings = _measure_letter_spacing(boxes, angles, follows_space | is_leader) * is_current
    boxes[2] += spacings
    if is_current:
        _remove_overhangs(handle, indexes, spaces[is_drawn], boxes)
    starts_word = follows_space.copy()
    starts_word[1:] |= ~_continues_word(boxes, angles)
    word_indexes = np.cumsum(starts_word) - 1
    ink_boxes = ink_boxes[[0, 2, 1, 3]]
    return Glyphs(
        characters,
        boxes,
        ink_boxes,
        angles,
        addresses,
        word_indexes,
        follows_space,
        bool(spacings.any()),
    )


def _read_boxes(handle: int, indexes: Indexes, addresses: Indexes) -> tuple[Boxes, Indexes]:
    """The characters of one text object share its matrix and its font size."""
    starts_object = (np.diff(addresses, prepend=0) != 0) | (addresses == 0)
    firsts, object_indexes = indexes[starts_object], np.cumsum(starts_object) - 1
    a, b, c, d, _, _ = _read_outputs(pdfium.FPDFText_GetMatrix, pdfium.FS_MATRIX, handle, firsts)
    font_sizes = _read_results(pdfium.FPDFText_GetFontSize, ctypes.c_double, handle, firsts)
    sizes = (np.abs(font_sizes) * np.hypot(c, d))[object_indexes]
    # Rounding absorbs the skew of a scan.
    angles = (15 * np.round(np.degrees(np.arctan2(-b, a)) / 15).astype(np.intp) % 360)[
        object_indexes
    ]
    advances = _read_outputs(pdfium.FPDFText_GetLooseCharBox, pdfium.FS_RECTF, handle, indexes)
    origins = _read_outputs(pdfium.FPDFText_GetCharOrigin, ctypes.c_double, handle, indexes)
    lefts, _, rights, _ = rotate_boxes(advances[[0, 3, 2, 1]], angles)
    bottoms = rotate_boxes(origins[[0, 1, 0, 1]], angles)[1] - sizes / 5
    return np.array([lefts, bottoms, rights, bottoms + sizes]), angles


def _remove_overhangs(handle: int, indexes: Indexes, spaces: Indexes, boxes: Boxes) -> None:
    """Narrow the `boxes` whose ink bridges a drawn space, as an italic `f` before a `j` does.

    A space that hardly advances the position only kerns the letters of one word.
    """
    heights = (boxes[3] - boxes[1])[1:]
    is_bridged = np.abs(boxes[0, 1:] - boxes[2, :-1]) < MAX_JOINED_GAP * heights
    lasts = np.flatnonzero(is_bridged & np.isin(indexes[1:] - 1, spaces))
    starts, ends = (
        _read_outputs(pdfium.FPDFText_GetCharOrigin, ctypes.c_double, handle, each)
        for each in (indexes[lasts + 1] - 1, indexes[lasts + 1])
    )
    lasts = lasts[np.hypot(*(ends - starts)) >= MIN_LETTER_SPACING * heights[lasts]]
    boxes[2, lasts] = boxes[0, lasts + 1] - 2 * MAX_JOINED_GAP * heights[lasts]


def _measure_letter_spacing(
    boxes: Boxes, angles: Indexes, starts_word: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return for each glyph the gap that separates all the letters of its word, or 0."""
    lefts, bottoms, rights, tops = boxes
    heights, spacings = tops - bottoms, np.zeros(len(angles))
    gaps = (lefts[1:] - rights[:-1]) / np.maximum(heights[1:], 0.01)
    is_level = (np.diff(angles) == 0) & (np.abs(np.diff(bottoms)) < heights[1:] / 4)
    gaps[~is_level | starts_word[1:] | (gaps < -1)] = np.inf
    is_spaced = (gaps >= MIN_LETTER_SPACING) & (gaps < MAX_LETTER_SPACING)
    line_indexes = np.cumsum(~is_level)
    has_run = is_spaced[:-3] & is_spaced[1:-2] & is_spaced[2:-1] & is_spaced[3:]
    for line_index in np.unique(line_indexes[:-3][has_run]):
        start, stop = np.searchsorted(line_indexes, [line_index, line_index + 1])
        line_gaps = np.array([np.inf, *gaps[start:stop], np.inf])
        spacing = np.median(gaps[start:stop][is_spaced[start:stop]])
        edges = np.flatnonzero(line_gaps > spacing + MAX_KERNING)
        for first, last in pairwise(edges.tolist()):
            word_gaps = line_gaps[first + 1 : last]
            if len(word_gaps) and word_gaps.min() >= max(spacing - MAX_KERNING, spacing / 2):
                spacings[start + first : start + last] = spacing
    return np.asarray(spacings * heights)


def _continues_word(boxes: Boxes, angles: Indexes) -> NDArray[np.bool_]:
    """Return whether each glyph but the first adjoins the one before it."""
    lefts, bottoms, rights, tops = boxes
    heights = (tops - bottoms)[1:]
    return np.asarray(
        (angles[:-1] == angles[1:])
        & (np.abs(np.diff(bottoms)) < heights / 4)
        & (lefts[:-1] - heights / 4 <= lefts[1:])
        & (lefts[1:] < rights[:-1] + heights / 6)
    )
