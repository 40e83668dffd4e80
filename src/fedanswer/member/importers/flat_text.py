"""The text from which a file's ID is derived. It is never stored or searched.

Retractions and references are by ID, so this text must not change when a reader improves. See
journal/import-identity.md. Each function returns "" for a file that its library cannot read.
"""

import email
import email.policy
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Any, BinaryIO

from fedanswer.member.importers.dates import parse_timestamp
from fedanswer.member.importers.identity import derive_id
from fedanswer.member.importers.source import MAX_MARKUP_BYTES


def flatten_pdf(reader: Any) -> str:
    with suppress(Exception):
        return "\n".join(page.extract_text().strip() for page in reader.pages).strip()
    return ""


def flatten_docx(stream: BinaryIO) -> str:
    from docx2python import docx2python

    with suppress(Exception), docx2python(stream, duplicate_merged_cells=False) as content:  # type: ignore[arg-type]
        return content.text.strip()
    return ""


def flatten_html(markup: str) -> str:
    from inscriptis import get_text  # type: ignore[import-untyped]

    with suppress(Exception):
        return str(get_text(markup)) if len(markup) <= MAX_MARKUP_BYTES else ""
    return ""


def flatten_message(message: Any) -> str:
    with suppress(Exception):
        names = ("From", "Reply-To", "To", "Cc")
        texts = [f"{name}: {message[name]}" for name in names if message[name]]
        for part in _list_parts(message):
            if part.get_content_maintype() == "text":
                text = part.get_content()
                texts.append(flatten_html(text) if part.get_content_subtype() == "html" else text)
        return "\n\n".join(texts).replace("\r\n", "\n").strip()
    return ""


def list_fragment_ids(content: bytes) -> tuple[str, ...]:
    """Return the IDs of the pieces into which `mailbox` cuts a message at unescaped From lines."""
    return list_message_ids(re.split(rb"(?m)^From .*\n?", content))


def list_message_ids(contents: Iterable[bytes]) -> tuple[str, ...]:
    ids = []
    for content in contents:
        message = email.message_from_bytes(content, policy=email.policy.default)
        with suppress(Exception):
            date = message["Date"] and parse_timestamp(message["Date"].datetime, None)
            if text := flatten_message(message):
                ids.append(derive_id("mail", text, message["Subject"], date))
    return tuple(ids)


def _list_parts(message: Any) -> Iterator[Any]:
    if not message.is_multipart():
        yield message
    elif message.get_content_subtype() == "alternative" and (
        body := message.get_body(("plain", "html"))
    ):
        yield body
    else:
        for part in message.get_payload():
            yield from _list_parts(part)
