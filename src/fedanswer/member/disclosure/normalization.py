"""Reduces markup, transfer encodings and line layout to plain text, which is all that rules see."""

import html
import re
import unicodedata
from html.parser import HTMLParser

from fedanswer.member.disclosure.ach_entries import rewrite_ach_entries
from fedanswer.member.disclosure.lines import remove_repeated_speakers, unwrap_lines
from fedanswer.member.disclosure.quoted_printable import decode_quoted_printable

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
_ESCAPED_WHITESPACE = re.compile(r"(?:\b[A-Za-z]:|\\)\\\S+|((?:\\r)?\\n)|(\\t)")
# In "CORP\nsmith77", the backslash divides a Windows domain from a user name.
_DOMAIN_USER = re.compile(
    r"(?i:\b(?:by|user|username|login|as):? )[A-Z][A-Z\d-]{1,14}\\(?=[a-z]{3})"
)
_UNICODE_ESCAPES = re.compile(r"(?<!\\)(?:\\u[0-9a-fA-F]{4})+")
_MARKDOWN = re.compile(r"\\([_*.#-])|(?<![\w*])\*\*(\w[^*\n]{0,200})(?<! )\*\*(?![\w*])")
_INVISIBLE = re.compile("[\u00ad\u034f\u200b-\u200f\u202a-\u202e\u2060-\u2069\u2122\ufeff]")
_HYPHEN = re.compile(r"[\u2010-\u2013\u2212]")
_DASHED_NUMBER = re.compile(r"\u2014(?<=\d.)\d+(?:\u2014\d+)+")
_FOOTNOTE_MARK = re.compile(r"(?<=[0-9])[\u00b2\u00b3\u00b9\u2070\u2074-\u2079]{1,2}(?![\w])")
_ELIDED_NATIONAL = re.compile(r"(?i)\b(nat)'l(?= sec)")  # The topic model reads it as two words.
_NON_ASCII_DIGIT = re.compile(r"[^\D0-9]")
# Unicode normalization sorts consecutive combining marks in quadratic time.
_EXCESS_MARKS = re.compile(r"([^\w\s\x00-\x7f]{30})[^\w\s\x00-\x7f]+")


class _TextExtractor(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.pieces: list[str] = []
        self._link_target = ""

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a":
            self._link_target = (dict(attrs).get("href") or "").removeprefix("mailto:")
        if tag == "sup" and "".join(self.pieces[-1:])[-4:].isdigit():
            self.pieces.append(" ")  # A footnote's number is no digit of an account.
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
        text = decode_quoted_printable(text)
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
        text = _UNICODE_ESCAPES.sub(_decode_unicode_escapes, text)
        text = _DOMAIN_USER.sub(r"\g<0> ", text)
        text = _ESCAPED_WHITESPACE.sub(lambda m: "\n" if m[1] else " " if m[2] else m[0], text)
    if "\\" in text or ("*" in text and "**" in text):  # A search for one character is faster.
        text = _MARKDOWN.sub(lambda match: match[1] or match[2], text)
    if not text.isascii():
        text = _normalize_unicode(text)
    if "t'l " in text:
        text = _ELIDED_NATIONAL.sub(r"\1l", text)
    if "_" in text:
        text = text.replace("_x000D_", "")  # A carriage return in a spreadsheet export.
    text = rewrite_ach_entries(text)
    if text.find(":") != text.rfind(":"):
        text = remove_repeated_speakers(text)
    if "\n" in text or "\t" in text or "|" in text:
        from fedanswer.member.disclosure import tables  # Most questions are one plain line.

        text = tables.rewrite_tables(text)
    return unwrap_lines(text)


def _decode_unicode_escapes(match: re.Match[str]) -> str:
    return bytes.fromhex(match[0].replace("\\u", "")).decode("utf-16-be", errors="replace")


def _normalize_unicode(text: str) -> str:
    import ftfy  # The import takes 0.1 s, and most questions are ASCII.

    text = ftfy.fix_text(_EXCESS_MARKS.sub(r"\1", text), unescape_html=False, normalization=None)
    text = _FOOTNOTE_MARK.sub("", _INVISIBLE.sub("", text))
    text = _HYPHEN.sub("-", unicodedata.normalize("NFKC", text))
    text = _DASHED_NUMBER.sub(lambda match: match[0].replace("\u2014", "-"), text)
    return _NON_ASCII_DIGIT.sub(lambda match: str(int(match[0])), text)
