"""E-mail: one document for an eml file, and one for each message of an mbox file."""

import email
import email.policy
import mailbox
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing
from typing import Any

from inscriptis import get_text  # type: ignore[import-untyped]

from fedanswer.common.directories import get_descriptor_path
from fedanswer.importers.fields import build_document
from fedanswer.importers.source import InputError, Rows, Source, report_damage

MAX_MESSAGE_BYTES = 256 * 2**20


def read_rows(source: Source) -> Rows:
    for number, content in enumerate(_read_messages(source), 1):
        try:
            yield from _convert_message(source, number, content)
        except InputError as error:
            yield source.reject_row(number, error)


def _read_messages(source: Source) -> Iterator[bytes]:
    if source.options.file_format == "eml":
        yield source.stream.read(MAX_MESSAGE_BYTES + 1)
        return
    if source.first_bytes and not source.first_bytes.startswith(b"From "):
        raise InputError("malformed_file", "the mbox file does not start with a From line")
    with tempfile.TemporaryFile() as copy:  # `mailbox` needs a path, and the source may be a pipe.
        shutil.copyfileobj(source.stream, copy)
        copy.flush()
        with closing(mailbox.mbox(get_descriptor_path(copy.fileno()), create=False)) as messages:
            yield from map(messages.get_bytes, messages.iterkeys())


def _convert_message(source: Source, number: int, content: bytes) -> Rows:
    """Yield the message's document, and a rejection if it has attachments that are not text."""
    if len(content) > MAX_MESSAGE_BYTES:
        raise InputError("too_large", f"the message exceeds {MAX_MESSAGE_BYTES} bytes")
    with report_damage("e-mail"):
        message = email.message_from_bytes(content, policy=email.policy.default)
        if message.get_content_subtype() in ("encrypted", "pkcs7-mime", "x-pkcs7-mime"):
            raise InputError("encrypted_file", "the message is encrypted")
        texts = [
            f"{name}: {message[name]}" for name in ("From", "Reply-To", "To", "Cc") if message[name]
        ]
        unread_count = 0
        for part in _list_parts(message):
            if part.get_content_maintype() == "text":
                text = part.get_content()
                texts.append(get_text(text) if part.get_content_subtype() == "html" else text)
            else:
                unread_count += part.is_attachment() and "signature" not in part.get_content_type()
        fields = {
            "text": "\n\n".join(texts).replace("\r\n", "\n").strip(),
            "title": str(message["Subject"] or ""),
            "created_at": message["Date"] and (message["Date"].datetime or str(message["Date"])),
        }
    yield build_document(fields, source.options, "mail")
    if unread_count:
        cause = f"attachment_count={unread_count} are not text; save and import them as files"
        raise InputError("unsupported_format", cause)


def _list_parts(message: Any) -> Iterator[Any]:
    """Yield the leaves of the MIME tree, with only one of each set of alternatives."""
    if not message.is_multipart():
        yield message
    elif message.get_content_subtype() == "alternative" and (
        body := message.get_body(("plain", "html"))
    ):
        yield body
    else:
        for part in message.get_payload():
            yield from _list_parts(part)
