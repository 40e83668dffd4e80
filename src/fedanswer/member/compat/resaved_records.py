"""The forms that a record takes when a spreadsheet or a mail server saves it again."""

import re
from datetime import UTC, datetime

from msgspec.structs import replace

from fedanswer.common.protocol.document import DERIVED_ID_SUFFIX, Document

_NUMBER_OR_GUID = re.compile(r"(\d+)(?:\.0+)?|\{?([\dA-Fa-f]{8}(?:-?[\dA-Fa-f]{4}){6})\}?")
_TYPOGRAPHY = re.compile("[\xab\xb4\xbb\u2010-\u2027\u2032\u2033\u2039\u203a\u2212]")
_SUBJECT_TAGS = re.compile(r"\A(?:\s*\[[^\]]{1,40}\]:?)+")
_ADDRESS_HEADERS = re.compile(r"(?:(?:From|Sender|Reply-To|To|Cc|Bcc): .*(?:\n\n|\Z))*")
_ADDRESS = re.compile(r"[\w.+-]{1,64}@[\w.-]+")


def normalize_id(document_id: str) -> str | None:
    """Return the value of a number or a GUID, or another ID without padding. None if derived."""
    if not (match := _NUMBER_OR_GUID.fullmatch(document_id.strip())):
        return None if DERIVED_ID_SUFFIX.search(document_id) else document_id.strip()
    return (match[1] or match[2]).lower().replace("-", "").lstrip("0") or "0"


def normalize_document(document: Document) -> Document:
    """Remove typographic punctuation, and a message's subject tags and display names."""
    text, title = document.text, document.title or ""
    if document.id.startswith("mail-") and (match := _ADDRESS_HEADERS.match(text)):
        headers = (_ADDRESS.findall(each) or [each] for each in match[0].split("\n\n"))
        text = " ".join([*(word for each in headers for word in each), text[match.end() :]])
        title = _SUBJECT_TAGS.sub("", title)
    if not (text.isascii() and title.isascii()):
        text, title = _TYPOGRAPHY.sub(" ", text), _TYPOGRAPHY.sub(" ", title)
    is_same = (text, title) == (document.text, document.title or "")
    return document if is_same else replace(document, text=text, title=title)


def list_coarser_times(time: datetime | None) -> list[datetime]:
    """Return `time` without its fraction, its seconds and its time of day, where those differ."""
    if time is None:
        return []
    time = time.replace(tzinfo=time.tzinfo or UTC)
    second = time.replace(microsecond=0)
    times = second, second.replace(second=0), second.replace(hour=0, minute=0, second=0)
    return [each for each in dict.fromkeys(times) if each != time]
