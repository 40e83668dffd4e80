"""Reduces markup, transfer encodings and line layout to plain text, which is all that rules see."""

import html
import quopri
import re
import unicodedata
from html.parser import HTMLParser
from itertools import pairwise

MIN_WRAPPED_LINE_LENGTH = 45
MIN_PROSE_WORDS = 3

# Both are whitespace. A longer cell lays out a page, and keeps its paragraphs.
_CELL_START, _CELL_END = "\x1e", "\x1f"
_SHORT_CELL = re.compile(rf"{_CELL_START}([^{_CELL_START}{_CELL_END}]{{0,300}}){_CELL_END}")
_INLINE_TAGS = "a b i u s em strong span font sub sup small mark code wbr"
_BLOCK_TAGS = """p o:p div li ul ol dl dt dd tr table tbody thead h1 h2 h3 h4 h5 h6 hr pre html head
blockquote title meta link body section article center"""
_TAG_SEPARATORS = (
    dict.fromkeys(_INLINE_TAGS.split(), "")
    | dict.fromkeys(_BLOCK_TAGS.split(), "\n\n")
    | {"td": _CELL_END, "th": _CELL_END, "br": "\n"}
)
# Other text in angle brackets, such as an e-mail address, is content.
_ATTRIBUTES = r"(?:\s[^<>=]*=[^<>]*|\s*/?)"
_TAG_BODY = rf"(?:/?(?:{'|'.join(_TAG_SEPARATORS)}){_ATTRIBUTES}>|!doctype[^<>]*>)"
_TAG = re.compile(f"<{_TAG_BODY}", re.IGNORECASE)
_FORMATTING = re.compile(
    r"<style[^<>]*>(?:<!--|[^<])*</style>|<img\s[^<>]*?src=.?(?:data|cid):[^<>]*>", re.IGNORECASE
)
_LITERAL_BRACKET = re.compile(f"<(?!{_TAG_BODY})", re.IGNORECASE)
_ENTITY = re.compile(r"&(?:amp;)*(#?\w{1,32};)?")
_QUOTED_PRINTABLE_MARKER = re.compile(r"=(?:\n|[C-F][0-9A-F]=[89AB][0-9A-F]|0D=0A|20\n|3D)")
_QUOTED_PRINTABLE = re.compile(r"(?:=\n|=[0-9A-F]{2})+")
_ENCODED_SEPARATORS = re.compile(r"=(?<=\d=)(?:20|2D|09)\d{1,6}(?:=(?:20|2D|09)\d{1,6})+")
_ESCAPED_WHITESPACE = re.compile(r"(?:\b[A-Za-z]:|\\)\\\S+|((?:\\r)?\\n)|(\\t)")
_MARKDOWN = re.compile(r"\\([_*.#-])|(?<![\w*])\*\*(\w[^*\n]{0,200})(?<! )\*\*(?![\w*])")
_INVISIBLE = re.compile("[\u00ad\u034f\u200b-\u200f\u202a-\u202e\u2060-\u2069\u2122\ufeff]")
_HYPHEN = re.compile("[\u2010-\u2013\u2212]")
_NON_ASCII_DIGIT = re.compile(r"[^\D0-9]")
# Unicode normalization sorts consecutive combining marks in quadratic time.
_EXCESS_MARKS = re.compile(r"([^\w\s\x00-\x7f]{30})[^\w\s\x00-\x7f]+")
_PRINTABLE_BYTES = b"\n" + bytes(range(0x20, 0x7F))
_PAGE_NUMBER = re.compile(r"\W{0,3}page \d{1,4}(?: ?(?:of|/) ?\d{1,4})?\W{0,3}|- \d{1,3} -", re.I)
_SPEAKER_LABEL = re.compile(r"([A-Z](?<!\S.)[\w'-]{0,20}(?: [A-Z][\w'-]{0,20}){0,2}(?: \d)?: )")
_ITEM_START = re.compile(r"[A-Za-z][\w'/ -]{0,30}: |[-*\u2022] |\d\d?[.)] |\[?\d\d?[:/]\d\d?\b")
_SENTENCE_OPENER = re.compile(r"(?:The|This|We|He|She|They|It|An?|On|Customer|Account)\b")
_INCOMPLETE_END = re.compile(
    r"(?:[,:]|\b(?:an?|the|to|of|by|for|from|with|and|or|in|on|at|is|was|named))$"
)


class _TextExtractor(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.pieces: list[str] = []
        self._link_target = ""

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a":
            self._link_target = (dict(attrs).get("href") or "").removeprefix("mailto:")
        self.pieces.append(_CELL_START if tag in ("td", "th") else _TAG_SEPARATORS.get(tag, ""))

    def handle_startendtag(self, tag: str, attrs: object) -> None:
        self.handle_endtag(tag)

    def handle_endtag(self, tag: str) -> None:
        if tag == "a" and self._link_target not in "".join(self.pieces[-3:]):
            self.pieces.append(f" ({self._link_target})")
        self.pieces.append(_TAG_SEPARATORS.get(tag, ""))

    def handle_data(self, data: str) -> None:
        if not (data.isspace() and self.pieces[-1:] == [_CELL_END]):
            self.pieces.append(data)

    def join_pieces(self) -> str:
        """Return the text, in which a row of a table is a line with tabs."""
        text = _SHORT_CELL.sub(
            lambda match: " ".join(match[1].split()) + "\t", "".join(self.pieces)
        )
        return text.replace("\t\n", "\n").replace(_CELL_START, " ")


def normalize_text(text: str) -> str:
    """Return plain `text` whose only whitespace is one space, or one newline between sentences."""
    if "\r" in text:
        text = text.replace("\r\n", "\n").replace("\r", "\n")
    if "=" in text:
        is_encoded = _QUOTED_PRINTABLE_MARKER.search(text)
        text = (_QUOTED_PRINTABLE if is_encoded else _ENCODED_SEPARATORS).sub(_decode_bytes, text)
    if "&" in text:
        text = _ENTITY.sub(lambda match: html.unescape(f"&{match[1] or ''}"), text)
    if "<" in text and _TAG.search(text):
        extractor = _TextExtractor()
        extractor.feed(
            _LITERAL_BRACKET.sub("&lt;", _FORMATTING.sub("", text).replace("&", "&amp;"))
        )
        extractor.close()
        text = extractor.join_pieces()
    if "\\" in text:
        text = _ESCAPED_WHITESPACE.sub(lambda m: "\n" if m[1] else " " if m[2] else m[0], text)
    if "\\" in text or ("*" in text and "**" in text):  # A search for one character is faster.
        text = _MARKDOWN.sub(lambda match: match[1] or match[2], text)
    if not text.isascii():
        text = _normalize_unicode(text)
    if "_" in text:
        text = text.replace("_x000D_", "")  # A carriage return in a spreadsheet export.
    if text.find(":") != text.rfind(":"):
        text = _remove_repeated_speakers(text)
    if "\n" in text or "\t" in text or "|" in text:
        from fedanswer.member.disclosure import tables  # Most questions are one plain line.

        text = tables.rewrite_tables(text)
    return _unwrap_lines(text)


def _decode_bytes(match: re.Match[str]) -> str:
    return quopri.decodestring(match[0].encode()).decode(errors="replace")


def _normalize_unicode(text: str) -> str:
    import ftfy  # The import takes 0.1 s, and most questions are ASCII.

    text = ftfy.fix_text(_EXCESS_MARKS.sub(r"\1", text), unescape_html=False, normalization=None)
    text = _HYPHEN.sub("-", unicodedata.normalize("NFKC", _INVISIBLE.sub("", text)))
    return _NON_ASCII_DIGIT.sub(lambda match: str(int(match[0])), text)


def _remove_repeated_speakers(text: str) -> str:
    """Join one speaker's consecutive captions. A repeated field, such as "Phone:", is kept."""
    pairs = pairwise(text.split(":"))
    label_ends = [
        left[-2:].lstrip() for left, right in pairs if left[-1:].isalnum() and right[:1] == " "
    ]
    if len(set(label_ends)) == len(label_ends):
        return text
    pieces = _SPEAKER_LABEL.split(text)
    speaker = None
    for index in range(1, len(pieces), 2):
        label = pieces[index]
        if speaker and f" {label}".endswith(f" {speaker}"):
            pieces[index - 1] = pieces[index - 1].rstrip() + " "
            pieces[index] = label.removesuffix(speaker)
        else:
            word_count = sum(map(str.islower, pieces[index + 1].split()))
            speaker = label if word_count >= MIN_PROSE_WORDS else None
    return "".join(pieces)


def _unwrap_lines(text: str) -> str:
    pieces: list[str] = []
    is_new_paragraph = False
    is_printable = text.isascii() and not text.encode().translate(None, _PRINTABLE_BYTES)
    for raw_line in text.split("\n") if is_printable else text.splitlines():
        if not raw_line:
            is_new_paragraph = True
            continue
        if not (is_printable or raw_line.isprintable()):
            raw_line = " ".join(raw_line.split())
        while "  " in raw_line:
            raw_line = raw_line.replace("  ", " ")
        line = raw_line.rstrip().lstrip("> ")
        if pieces and len(line) < 24 and _PAGE_NUMBER.fullmatch(line):  # It may cut a sentence.
            continue
        if line and pieces:
            previous = pieces[-1]
            if previous[-1] == "-" and previous[-2:-1].isalnum() and line[0].isalnum():
                is_hyphenated = previous.rpartition(" ")[2][:-1].isalpha() and line[0].islower()
                pieces[-1] = previous[:-1] if is_hyphenated else previous
            else:
                pieces.append(" " if _is_wrapped(previous, line, is_new_paragraph) else "\n")
        if line:
            pieces.append(line)
        is_new_paragraph = not line
    return "".join(pieces)


def _is_wrapped(previous: str, line: str, is_new_paragraph: bool) -> bool:
    """Return whether `line` continues the sentence at the end of `previous`."""
    if previous[-1] in ".!?" or _ITEM_START.match(line):
        return False
    last_word = previous.rpartition(" ")[2]
    if _INCOMPLETE_END.search(last_word):
        return True
    words = previous.split()
    is_prose = len(words) >= MIN_PROSE_WORDS and any(map(str.islower, words))
    if not is_prose and len(previous) < MIN_WRAPPED_LINE_LENGTH:
        return False  # A heading, or an item of a list.
    if line[0].islower():
        return True
    if is_new_paragraph or _SENTENCE_OPENER.match(line):
        return False
    is_name = last_word.istitle() and line.partition(" ")[0].istitle()
    return is_name or not line[0].isupper() or len(previous) >= MIN_WRAPPED_LINE_LENGTH
