"""The words that a reader of a PDF page sees, with their positions.

The page is rendered with and without its text. A character that changes no pixel is concealed,
whatever the means: a box or an image over it, the background's color, clipping or a hidden layer.
"""

import ctypes
import math
import threading
from collections import Counter, defaultdict
from itertools import compress, groupby, pairwise, starmap
from typing import Any, NamedTuple

import numpy as np
import pypdfium2.raw as pdfium  # type: ignore[import-untyped]
from numpy.typing import NDArray

from fedanswer.member.importers.colors import MIN_CONTRAST
from fedanswer.member.importers.markings import MAX_LEGEND_LENGTH
from fedanswer.member.importers.pdf_glyphs import Boxes, Glyphs, Indexes, read_glyphs, rotate_boxes
from fedanswer.member.importers.pdf_rules import Rules, find_rules
from fedanswer.member.importers.source import InputError, ReaderVersion

PDFIUM_LOCK = threading.Lock()  # PDFium is not thread-safe, even across documents.
MAX_PAGE_PIXELS = 8_000_000
PIXELS_PER_POINT = 2
MIN_PIXELS_PER_EM = 16
MIN_LEGIBLE_SIZE = 3  # Points.
MAX_THIN_PIXELS = 2.5
MAX_LOGO_SHARE = 1 / 8  # Of a page's area.
MAX_STAMP_WORDS = 25  # An image under more words than this is a background.
MAX_UNMAPPED_SHARE = 0.1
MIN_WATERMARK_HEIGHT = 18  # Points.

Box = tuple[float, float, float, float]  # Left, bottom, right and top, in points.
Pixels = NDArray[np.uint8]
Flags = NDArray[np.bool_]


class Word(NamedTuple):
    """`angle` is the direction of writing, in degrees clockwise.

    A word that `starts_cell` is in another cell than the one to its left, however close.
    """

    text: str
    left: float
    bottom: float
    right: float
    top: float
    angle: int = 0
    follows_space: bool = True
    starts_object: bool = False
    starts_cell: bool = False

    @property
    def height(self) -> float:
        return self.top - self.bottom

    @property
    def middle(self) -> float:
        return (self.top + self.bottom) / 2


class PageText(NamedTuple):
    """`words`, `box` and `rules` are rotated by `angle`, so that the words read from left to right.

    `stamps` are the texts that run in other directions. `faint_texts` are short and mostly
    concealed, as a light watermark is.
    """

    words: list[Word]
    stamps: list[str]
    box: Box
    angle: int
    has_unread_image: bool
    faint_texts: list[str]
    may_differ: bool  # From the legacy reading.
    rules: Rules


def rotate_box(box: Box, angle: int) -> Box:
    left, bottom, right, top = rotate_boxes(np.array(box), angle).tolist()
    return left, bottom, right, top


def contains_center(outer: Box, box: Box | Boxes) -> Any:
    """Return whether `outer` has the center of `box`, or an array if that is several boxes."""
    x, y = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    return (outer[0] <= x) & (x <= outer[2]) & (outer[1] <= y) & (y <= outer[3])


def _get_bounds(item: Any) -> Box:
    box: Box = item.get_bounds()
    while item := item.container:
        box = item.get_matrix().on_rect(*box)
    return box


def _is_opaque_box(path: Any) -> bool:
    pdfium.FPDFPath_GetDrawMode(path, fill_mode := ctypes.c_int(), ctypes.c_int())
    return bool(
        fill_mode.value
        and pdfium.FPDFPath_CountSegments(path) <= 5
        and not pdfium.FPDFPageObj_HasTransparency(path)
        and pdfium.FPDFClipPath_CountPaths(pdfium.FPDFPageObj_GetClipPath(path)) < 1
    )


class _Rendering:
    """Which parts of `page` show text. Afterwards the page's text objects are invisible."""

    def __init__(self, page: Any, glyphs: Glyphs, is_legacy: bool) -> None:
        page.set_rotation(0)
        self._left, bottom, right, self._top = page.get_bbox()
        self.area = (right - self._left) * (self._top - bottom)
        sizes = glyphs.boxes[3] - glyphs.boxes[1]
        small_size = sizes[sizes >= MIN_LEGIBLE_SIZE].min(initial=math.inf)
        scale = max(PIXELS_PER_POINT, 0 if is_legacy else MIN_PIXELS_PER_EM / small_size)
        self.may_differ, self._is_legacy = bool(scale > PIXELS_PER_POINT), is_legacy
        self._scale = min(scale, math.sqrt(MAX_PAGE_PIXELS / self.area))
        self._pixels = self._render_page(page)
        self.images: list[Box] = []
        self._orders: dict[int, int] = {}  # Of the text objects, by address.
        self._captioned_boxes: list[tuple[int, Box]] = []
        self._layers = _assign_layers(glyphs) * (not is_legacy)
        layers = dict(zip(glyphs.addresses.tolist(), self._layers.tolist(), strict=True))
        texts: dict[int, list[Any]] = defaultdict(list)
        cover, self._has_path = None, False
        for order, item in enumerate(page.get_objects(max_depth=64)):
            if item.type == pdfium.FPDF_PAGEOBJ_TEXT:
                self._orders[address := ctypes.addressof(item.raw.contents)] = order
                texts[layers.get(address, 0)].append(item)
                if cover and contains_center(box := _get_bounds(cover), _get_bounds(item)):
                    self._captioned_boxes.append((order, box))
                cover = None
            elif item.type == pdfium.FPDF_PAGEOBJ_IMAGE:
                self.images.append(_get_bounds(item))
            elif item.type == pdfium.FPDF_PAGEOBJ_PATH:
                cover, self._has_path = item if _is_opaque_box(item) else cover, True
        self._text_offsets: dict[int, Indexes] = {}  # Of the pixels that each layer changes.
        pixels = self._pixels
        for layer in sorted(texts, reverse=True):
            for item in texts[layer]:
                pdfium.FPDFTextObj_SetTextRenderMode(item, pdfium.FPDF_TEXTRENDERMODE_INVISIBLE)
            previous, pixels = pixels, self._render_page(page)
            self._text_offsets[layer] = _find_contrasts(previous, pixels)
        self._backdrop = pixels

    def find_rules(self, angle: int) -> Rules:
        """Return the straight edges of the page's paths, rotated by `angle`."""
        if not self._has_path or angle % 90:
            return Rules([], [])
        pixels = self._backdrop.copy()
        for a, b, c, d in self._locate_boxes(np.array(self.images).reshape(-1, 4).T).T:
            pixels[a:b, c:d] = 255
        height, width = (count / self._scale for count in pixels.shape)
        box = rotate_box((self._left, self._top - height, self._left + width, self._top), angle)
        return find_rules(np.rot90(pixels, angle // 90), box[0], box[3], self._scale)

    def _render_page(self, page: Any) -> Pixels:
        bitmap = page.render(self._scale, grayscale=True)
        pixels: Pixels = bitmap.to_numpy().reshape(bitmap.height, bitmap.width)
        bitmap.close()  # The array keeps the buffer, which Python allocated.
        return pixels

    def _locate_boxes(self, boxes: Boxes) -> Indexes:
        """Return the first and stop rows of `boxes`, and their first and stop columns."""
        top, bottom = (self._top - boxes[[3, 1]]) * self._scale
        left, right = (boxes[[0, 2]] - self._left) * self._scale
        height, width = self._pixels.shape
        bounds = np.nan_to_num([top, np.ceil(bottom), left, np.ceil(right)])
        return np.asarray(bounds.clip(0, [[height], [height], [width], [width]]), np.intp)

    def find_covered(self, glyphs: Glyphs) -> Flags:
        """Flag the `glyphs` under a box whose caption would pass for their own pixels."""
        is_covered = np.zeros(len(glyphs.characters), np.bool_)
        if self._captioned_boxes:
            firsts = np.searchsorted(glyphs.word_indexes, glyphs.word_indexes)
            addresses = glyphs.addresses[firsts].tolist()
            orders = np.array([self._orders.get(address, math.inf) for address in addresses])
            for order, box in self._captioned_boxes:
                is_covered |= (orders < order) & contains_center(box, glyphs.ink_boxes)
        return is_covered

    def find_shown(self, glyphs: Glyphs) -> Flags:
        """Flag the `glyphs` that change pixels. A thin one may miss all, so its word decides."""
        boxes, words = glyphs.ink_boxes, glyphs.word_indexes
        is_shown = np.zeros(len(words), np.bool_)
        for layer, offsets in self._text_offsets.items():
            is_in_layer = self._layers == layer
            is_shown[is_in_layer] = self._find_drawn(boxes[:, is_in_layer], offsets)
        self.may_differ |= not is_shown.all()
        if self._is_legacy:
            return is_shown
        is_thin = (boxes[2:] - boxes[:2]).min(axis=0) * self._scale < MAX_THIN_PIXELS
        shown_counts, hidden_counts = (
            np.bincount(words, f & ~is_thin) for f in (is_shown, ~is_shown)
        )
        return np.asarray(is_shown | ((shown_counts > 0) & (hidden_counts == 0))[words])

    def _find_drawn(self, boxes: Boxes, text_offsets: Indexes) -> Flags:
        """Flag the `boxes` in which text spans about half of the height.

        A box that is drawn by hand often leaves the tips of the tall letters uncovered.
        """
        tops, bottoms, lefts, rights = self._locate_boxes(boxes)
        width = self._pixels.shape[1]

        def find_text_rows(rows: Indexes, step: int) -> Indexes:
            """Advance each of `rows` by `step` until it has text, or leaves its box."""
            pending = np.arange(len(rows))
            while len(pending := pending[((tops <= rows) & (rows < bottoms))[pending]]):
                first, stop = (
                    text_offsets.searchsorted(rows[pending] * width + columns[pending])
                    for columns in (lefts, rights)
                )
                rows[pending := pending[first >= stop]] += step
            return rows

        firsts, lasts = find_text_rows(tops.copy(), 1), find_text_rows(bottoms - 1, -1)
        return np.asarray((firsts < bottoms) & (2 * (lasts - firsts + 2) > bottoms - tops))

    def count_inked(self, boxes: Boxes) -> int:
        """Return the number of `boxes` whose middle half is not of one color."""
        margins = np.outer([0, 1, 0, -1], (boxes[3] - boxes[1]) / 4)
        areas = (self._pixels[a:b, c:d] for a, b, c, d in self._locate_boxes(boxes + margins).T)
        return sum(bool(area.size and np.ptp(area, axis=0).max() >= MIN_CONTRAST) for area in areas)

    def has_drawing(self) -> bool:
        """Return whether some row of pixels has as many edges as a line of text."""
        lefts, rights = self._pixels[:, :-1], self._pixels[:, 1:]
        edge_counts = np.bincount(_find_contrasts(lefts, rights) // max(lefts.shape[1], 1))
        return bool(edge_counts.max(initial=0) > 100)


def _assign_layers(glyphs: Glyphs) -> Indexes:
    """Return 0 for the body's glyphs, and up to 3 for large or rotated ones, such as a watermark's.

    Each layer is rendered apart, so that its pixels do not count for the covered glyphs below it.
    """
    if not len(sizes := glyphs.boxes[3] - glyphs.boxes[1]):
        return np.empty(0, np.intp)
    is_large = sizes >= min(2 * np.median(sizes), MIN_WATERMARK_HEIGHT)
    is_rotated = glyphs.angles != np.bincount(glyphs.angles).argmax()
    return np.asarray(2 * is_large + is_rotated, np.intp)


def _find_contrasts(left: Pixels, right: Pixels) -> Indexes:
    """Return the flat offsets at which the two images differ by MIN_CONTRAST or more."""
    offsets = np.flatnonzero(left != right)
    differences = left.take(offsets).astype(np.int16) - right.take(offsets)
    return np.asarray(offsets[np.abs(differences) >= MIN_CONTRAST])


def _join_glyphs(glyphs: Glyphs, is_selected: Flags) -> dict[int, Word]:
    """Return the words that the selected `glyphs` form, by their indexes."""
    word_indexes, starts = np.unique(glyphs.word_indexes[is_selected], return_index=True)
    text, boxes = "".join(compress(glyphs.characters, is_selected)), glyphs.boxes[:, is_selected]
    words = map(
        Word,
        [text[start:end] for start, end in pairwise([*starts.tolist(), len(text)])],
        *np.minimum.reduceat(boxes[:2], starts, axis=1).tolist(),
        *np.maximum.reduceat(boxes[2:], starts, axis=1).tolist(),
        glyphs.angles[is_selected][starts].tolist(),
        glyphs.follows_space[is_selected][starts].tolist(),
        (np.diff(glyphs.addresses, prepend=0) != 0)[is_selected][starts].tolist(),
    )
    return dict(zip(word_indexes.tolist(), words, strict=True))


def read_page_text(page: Any, redactions: list[Box], reader_version: ReaderVersion) -> PageText:
    """Return the visible text of `page` outside `redactions`. The caller holds PDFIUM_LOCK."""
    glyphs = read_glyphs(page.get_textpage(), reader_version)
    rendering = _Rendering(page, glyphs, reader_version == ReaderVersion.RELEASE_0_3)
    image_area = sum((box[2] - box[0]) * (box[3] - box[1]) for box in rendering.images)
    has_large_image = image_area > MAX_LOGO_SHARE * rendering.area
    is_kept, is_on_image = ~rendering.find_covered(glyphs), np.zeros_like(glyphs.angles, np.bool_)
    for box in redactions:
        is_kept &= ~contains_center(box, glyphs.ink_boxes)
    for box in rendering.images if has_large_image else ():
        is_on_image |= contains_center(box, glyphs.ink_boxes)
    is_shown = is_kept & rendering.find_shown(glyphs)
    shown_words, hidden_words = (_join_glyphs(glyphs, f) for f in (is_shown, is_kept & ~is_shown))
    ink_boxes, is_on_image = glyphs.ink_boxes[:, is_kept], is_on_image[is_kept]
    word_indexes, starts = np.unique(glyphs.word_indexes[is_kept], return_index=True)
    spans = pairwise([*starts.tolist(), len(is_on_image)])
    visible: list[Word] = []
    recognized: list[Word] = []  # What OCR has placed invisibly on the words of a scan.
    concealed: list[Word] = []  # Since the last visible word.
    overprinted_count = 0
    for index, (start, end) in zip(word_indexes.tolist(), spans, strict=True):
        if word := shown_words.get(index):
            if (
                concealed
                and visible
                and all(starmap(_is_next_word, pairwise([visible[-1], *concealed, word])))
            ):
                visible[-1] = visible[-1]._replace(
                    right=concealed[-1].right
                )  # It is no column gap.
            visible.append(word)
            concealed = []
            overprinted_count += bool(is_on_image[start])
        elif (
            is_on_image[start] and 2 * rendering.count_inked(ink_boxes[:, start:end]) > end - start
        ):
            recognized.append(hidden_words[index])
        else:
            concealed.append(hidden_words[index])
    # A picture that is pasted over a part of a typed page is a cover, and no scan of that text.
    if len(recognized) <= len(visible) and image_area < rendering.area / 2:
        recognized = []
    has_unread_image = has_large_image and not recognized and overprinted_count <= MAX_STAMP_WORDS
    visible += recognized
    _check_characters("".join(word.text for word in visible))
    angles = Counter(word.angle for word in visible)
    angle = max(angles, key=lambda each: (each % 90 == 0, angles[each]), default=0)
    stamps = [
        " ".join(word.text for word in visible if word.angle == other)
        for other in angles
        if other != angle
    ]
    return PageText(
        [word for word in visible if word.angle == angle],
        stamps,
        rotate_box(page.get_bbox(), angle),
        angle,
        has_unread_image or (not visible and rendering.has_drawing()),
        _list_faint_texts(glyphs, is_kept, is_shown),
        rendering.may_differ or glyphs.has_letter_spacing,
        rendering.find_rules(angle)
        if reader_version > ReaderVersion.RELEASE_0_3
        else Rules([], []),
    )


def _list_faint_texts(glyphs: Glyphs, is_kept: Flags, is_shown: Flags) -> list[str]:
    """A watermark's letters that lie on other text pass for shown, so all of a run are joined."""
    if (is_shown == is_kept).all():
        return []
    shown_counts = np.bincount(glyphs.word_indexes, is_shown)
    words = _join_glyphs(glyphs, is_kept).items()
    texts = []
    for _, group in groupby(words, lambda item: (item[1].angle, round(item[1].height))):
        run = dict(group)
        text = " ".join(word.text for word in run.values())
        if (
            len(text) <= MAX_LEGEND_LENGTH
            and shown_counts[list(run)].sum() < len(text) - len(run) + 1
        ):
            is_large = max(word.height for word in run.values()) >= MIN_WATERMARK_HEIGHT
            texts += [text] * bool(is_large or not shown_counts[list(run)].any())
    return texts


def join_words(words: list[Word], separator: str = " ") -> Word:
    texts, lefts, bottoms, rights, tops, angles, *_ = zip(*words, strict=True)
    return Word(separator.join(texts), min(lefts), min(bottoms), max(rights), max(tops), angles[0])


def _is_next_word(previous: Word, word: Word) -> bool:
    is_level = abs(previous.middle - word.middle) < word.height / 3
    return is_level and 0 < word.left - previous.right < word.height * 2 / 3


def _check_characters(text: str) -> None:
    if text.count("\ufffd") > MAX_UNMAPPED_SHARE * len(text):
        raise InputError("no_text_layer", "the page's fonts do not map to text; run OCR on it")
