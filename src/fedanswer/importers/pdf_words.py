"""The words that a reader of a PDF page sees, with their positions.

The page is rendered with and without its text. A character that changes no pixel is concealed,
whatever the means: a box or an image over it, the background's color, clipping or a hidden layer.
"""

import ctypes
import math
import threading
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise, starmap
from typing import Any, NamedTuple

import numpy as np
import pypdfium2.raw as pdfium  # type: ignore[import-untyped]
from numpy.typing import NDArray

from fedanswer.importers.colors import MIN_CONTRAST
from fedanswer.importers.source import InputError

PDFIUM_LOCK = threading.Lock()  # PDFium is not thread-safe, even across documents.
MAX_PAGE_CHARACTERS = 100_000
MAX_PAGE_PIXELS = 8_000_000
PIXELS_PER_POINT = 2
MAX_LOGO_SHARE = 1 / 8  # Of a page's area.
MAX_STAMP_WORDS = 25  # An image under more words than this is a background.
MAX_UNMAPPED_SHARE = 0.1

Box = tuple[float, float, float, float]  # Left, bottom, right and top, in points.


class Word(NamedTuple):
    """`angle` is the direction of writing, in degrees clockwise."""

    text: str
    left: float
    bottom: float
    right: float
    top: float
    angle: int = 0

    @property
    def height(self) -> float:
        return self.top - self.bottom

    @property
    def middle(self) -> float:
        return (self.top + self.bottom) / 2


class PageText(NamedTuple):
    """`words` and `box` are rotated by `angle`, so that the words read from left to right.

    `stamps` are the texts that run in other directions.
    """

    words: list[Word]
    stamps: list[str]
    box: Box
    angle: int
    has_unread_image: bool


def rotate_box(box: Box, angle: int) -> Box:
    """Return the bounds of `box` after a counterclockwise rotation about the origin."""
    if not angle:
        return box
    cosine, sine = math.cos(math.radians(angle)), math.sin(math.radians(angle))
    xs = [x * cosine - y * sine for x in box[::2] for y in box[1::2]]
    ys = [x * sine + y * cosine for x in box[::2] for y in box[1::2]]
    return min(xs), min(ys), max(xs), max(ys)


def contains_center(outer: Box, box: Box) -> bool:
    x, y = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    return outer[0] <= x <= outer[2] and outer[1] <= y <= outer[3]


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

    def __init__(self, page: Any) -> None:
        page.set_rotation(0)
        self._left, bottom, right, self._top = page.get_bbox()
        self.area = (right - self._left) * (self._top - bottom)
        self._scale = min(PIXELS_PER_POINT, math.sqrt(MAX_PAGE_PIXELS / self.area))
        self._pixels = self._render_page(page)
        self.images: list[Box] = []
        self._orders: dict[int, int] = {}  # Of the text objects, by address.
        self._captioned_boxes: list[tuple[int, Box]] = []
        cover = None
        for order, item in enumerate(page.get_objects(max_depth=64)):
            if item.type == pdfium.FPDF_PAGEOBJ_TEXT:
                self._orders[ctypes.addressof(item.raw.contents)] = order
                if cover and contains_center(box := _get_bounds(cover), _get_bounds(item)):
                    self._captioned_boxes.append((order, box))
                cover = None
                pdfium.FPDFTextObj_SetTextRenderMode(item, pdfium.FPDF_TEXTRENDERMODE_INVISIBLE)
            elif item.type == pdfium.FPDF_PAGEOBJ_IMAGE:
                self.images.append(_get_bounds(item))
            elif item.type == pdfium.FPDF_PAGEOBJ_PATH and _is_opaque_box(item):
                cover = item
        self._is_text = np.abs(self._pixels - self._render_page(page)) >= MIN_CONTRAST

    def _render_page(self, page: Any) -> NDArray[np.int16]:
        bitmap = page.render(self._scale, grayscale=True)
        pixels = np.array(bitmap.to_numpy(), np.int16).reshape(bitmap.height, bitmap.width)
        bitmap.close()
        return pixels

    def _locate_box(self, box: Box) -> tuple[slice, slice]:
        left, right = (box[0] - self._left) * self._scale, (box[2] - self._left) * self._scale
        top, bottom = (self._top - box[3]) * self._scale, (self._top - box[1]) * self._scale
        rows = slice(max(int(top), 0), max(math.ceil(bottom), 0))
        return rows, slice(max(int(left), 0), max(math.ceil(right), 0))

    def list_covers(self, text_address: int) -> list[Box]:
        """Return the boxes over a text object whose captions would pass for its own pixels."""
        text_order = self._orders.get(text_address, math.inf)
        return [box for order, box in self._captioned_boxes if order > text_order]

    def shows_glyph(self, box: Box) -> bool:
        """A box that is drawn by hand often leaves the tips of the tall letters uncovered."""
        rows = self._is_text[self._locate_box(box)].any(axis=1)
        indexes = rows.nonzero()[0]
        return bool(len(indexes)) and 2 * int(indexes[-1] - indexes[0] + 2) > len(rows)

    def shows_ink(self, box: Box) -> bool:
        """Return whether the middle half of `box` is not of one color."""
        margin = (box[3] - box[1]) / 4
        pixels = self._pixels[self._locate_box((box[0], box[1] + margin, box[2], box[3] - margin))]
        return bool(pixels.size and np.ptp(pixels, axis=0).max() >= MIN_CONTRAST)

    def has_drawing(self) -> bool:
        """Return whether some row of pixels has as many edges as a line of text."""
        edge_counts = (np.abs(np.diff(self._pixels)) >= MIN_CONTRAST).sum(axis=1)
        return bool(edge_counts.max() > 100)


def read_page_text(page: Any, redactions: list[Box]) -> PageText:
    """Return the visible text of `page` outside `redactions`. The caller holds PDFIUM_LOCK."""
    words = list(_read_glyphs(page.get_textpage()))
    rendering = _Rendering(page)
    image_area = sum((box[2] - box[0]) * (box[3] - box[1]) for box in rendering.images)
    has_large_image = image_area > MAX_LOGO_SHARE * rendering.area
    visible: list[Word] = []
    recognized: list[Word] = []  # What OCR has placed invisibly on the words of a scan.
    concealed: list[Word] = []  # Since the last visible word.
    overprinted_count = 0
    for glyphs, text_address in words:
        covers = redactions + rendering.list_covers(text_address)
        glyphs = [(g, box) for g, box in glyphs if not any(contains_center(r, box) for r in covers)]
        if not glyphs:
            continue
        is_on_image = has_large_image and any(
            contains_center(image, glyphs[0][1]) for image in rendering.images
        )
        if shown := [glyph for glyph, box in glyphs if rendering.shows_glyph(box)]:
            word = join_words(shown, "")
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
            overprinted_count += is_on_image
        elif is_on_image and 2 * sum(rendering.shows_ink(box) for _, box in glyphs) > len(glyphs):
            recognized.append(join_words([glyph for glyph, _ in glyphs], ""))
        else:
            concealed.append(join_words([glyph for glyph, _ in glyphs], ""))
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
    )


def join_words(words: list[Word], separator: str = " ") -> Word:
    texts, lefts, bottoms, rights, tops, angles = zip(*words, strict=True)
    return Word(separator.join(texts), min(lefts), min(bottoms), max(rights), max(tops), angles[0])


def _is_next_word(previous: Word, word: Word) -> bool:
    is_level = abs(previous.middle - word.middle) < word.height / 3
    return is_level and 0 < word.left - previous.right < word.height * 2 / 3


def _check_characters(text: str) -> None:
    if text.count("\ufffd") > MAX_UNMAPPED_SHARE * len(text):
        raise InputError("no_text_layer", "the page's fonts do not map to text; run OCR on it")


def _read_glyphs(text_page: Any) -> Iterator[tuple[list[tuple[Word, Box]], int]]:
    """Yield each word's characters with the bounds of their ink, and its text object's address.

    A character is one em high on its baseline.
    """
    handle, matrix, advance = text_page.raw, pdfium.FS_MATRIX(), pdfium.FS_RECTF()
    x, y = ctypes.c_double(), ctypes.c_double()
    if (count := text_page.count_chars()) > MAX_PAGE_CHARACTERS:
        raise InputError("too_large", f"the page exceeds {MAX_PAGE_CHARACTERS} characters")
    glyphs: list[tuple[Word, Box]] = []
    address = 0
    for index in range(count):
        character = chr(pdfium.FPDFText_GetUnicode(handle, index))
        if character.isspace():
            if pdfium.FPDFText_IsGenerated(handle, index) != 1:
                yield glyphs, address
                glyphs = []
            continue
        if not character.isprintable():
            is_hyphen = character == "\xad" or pdfium.FPDFText_IsHyphen(handle, index) == 1
            character = "-" if is_hyphen else "\ufffd"
        pdfium.FPDFText_GetMatrix(handle, index, matrix)
        pdfium.FPDFText_GetLooseCharBox(handle, index, advance)
        pdfium.FPDFText_GetCharOrigin(handle, index, x, y)
        # Rounding absorbs the skew of a scan.
        angle = 15 * round(math.degrees(math.atan2(-matrix.b, matrix.a)) / 15) % 360
        size = abs(pdfium.FPDFText_GetFontSize(handle, index)) * math.hypot(matrix.c, matrix.d)
        bounds = rotate_box((advance.left, advance.bottom, advance.right, advance.top), angle)
        bottom = rotate_box((x.value, y.value, x.value, y.value), angle)[1] - size / 5
        glyph = Word(character, bounds[0], bottom, bounds[2], bottom + size, angle)
        if glyphs and not _continues_word(glyphs[-1][0], glyph):
            yield glyphs, address
            glyphs = []
        if not glyphs and (text_object := pdfium.FPDFText_GetTextObject(handle, index)):
            address = ctypes.addressof(text_object.contents)
        glyphs.append((glyph, text_page.get_charbox(index)))
    yield glyphs, address


def _continues_word(previous: Word, glyph: Word) -> bool:
    return (
        previous.angle == glyph.angle
        and abs(previous.bottom - glyph.bottom) < glyph.height / 4
        and previous.left - glyph.height / 4 <= glyph.left < previous.right + glyph.height / 6
    )
