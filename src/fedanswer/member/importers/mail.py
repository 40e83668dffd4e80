"""E-mail: one document for an eml file, and one for each message of an mbox file.

Attachments are part of that document, but for those with a marking that the message lacks.
"""

import binascii
import copy
import dataclasses
import email
import email.policy
import io
import mimetypes
import quopri
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC
from email.message import EmailMessage
from email.parser import BytesHeaderParser
from itertools import count
from typing import Any

import webencodings  # type: ignore[import-untyped]
from msgspec.structs import replace

from fedanswer.common.protocol.document import Document, update_provenance
from fedanswer.member.importers.content import (
    add_alias_ids,
    append_texts,
    assign_flat_id,
    list_words,
)
from fedanswer.member.importers.earlier_labels import use_earlier_labels
from fedanswer.member.importers.fields import build_document
from fedanswer.member.importers.files import FORMAT_BY_SUFFIX, read_member
from fedanswer.member.importers.flat_text import (
    flatten_message,
    list_fragment_ids,
    list_message_ids,
)
from fedanswer.member.importers.html_file import parse_html, read_html
from fedanswer.member.importers.identity import (
    add_former_ids,
    derive_id,
    derive_prefix_ids,
    get_path_id,
    identify_by_content,
    identify_by_message_id,
    identify_by_path,
)
from fedanswer.member.importers.keys import is_distinct
from fedanswer.member.importers.marking_columns import find_marking_columns
from fedanswer.member.importers.markings import (
    UNMARKED,
    Marking,
    get_marking,
    read_legends,
    read_name_marking,
    read_title_marking,
    read_whole_marking,
)
from fedanswer.member.importers.mbox import KNOWN_HEADER, MAX_MESSAGE_BYTES, Message, group_messages
from fedanswer.member.importers.options import ImportOptions
from fedanswer.member.importers.source import (
    MAX_LOGO_BYTES,
    InputError,
    ReaderVersion,
    RejectedRow,
    Rows,
    Source,
    check_text_length,
    keep_marking,
    report_damage,
)

MAX_MESSAGE_LINES = 2_000_000
MAX_MESSAGE_PARTS = 1000
MAX_HEADER_LENGTH = 50_000
MAX_HEADER_BYTES = 2**20  # In which a Message-ID is found.

_ADDRESS_HEADERS = ("From", "Sender", "Reply-To", "To", "Cc", "Bcc", "Resent-From", "Resent-To")
_MARKING_HEADER = re.compile(r"classification|keywords|marking|sensitivity", re.I)
_SENSITIVITY_LABEL = re.compile("_Name=([^;]*)")  # Of Microsoft Purview.
_UUENCODED_FILE = re.compile(r"^begin [0-7]{3,4} ([^\n]+)\n((?:[ -`]*\n)+?)end[ \t]*$", re.M)
_BASE64_CHUNK = re.compile(rb"[^=]+=*")
_FOOTER_LINE = re.compile(rb"\n(?![A-Za-z0-9+/=]*[ \t\r]*$)", re.M)
_BLANK_LINE = re.compile(rb"\n\r?\n")
_IDENTIFIER = re.compile(r"\d{4}|@")
_PADDED_BREAK = re.compile(rb"=[ \t]+\r?\n")
# RFC 3676: a line that ends in a space continues in the next one of its quote depth.
_SPLIT_WORD = re.compile(r"^((>*)(?!>| ?-- $).*\S) (?=\n\2(?!>| ?-- $) ?\S)", re.M)
# This white space replaces that space until the IDs are derived, so that they do not change.
_JOIN_MARKER = " \x1f"
_MARKED_BREAK = re.compile(_JOIN_MARKER + r"\n>* ?")
_TRANSFER_ENCODINGS = ("", "7bit", "8bit", "binary", "base64", "quoted-printable", "x-uuencode")


def read_rows(source: Source) -> Rows:
    numbers = count(1)
    for group in _read_messages(source):
        whole_ids, prefix_counts = _list_merged_ids(source, group), _find_prefix_ids(source, group)
        for index, (message, number) in enumerate(zip(group, numbers, strict=False)):
            merged_ids = whole_ids + [name for name, size in prefix_counts.items() if index < size]
            try:
                documents = []
                for row in _convert_message(source, number, message.content):
                    if not isinstance(row, Document):
                        yield row
                    elif merged_ids:
                        documents.append(
                            (add_former_ids if index else _add_merged_ids)(row, merged_ids)
                        )
                    else:
                        documents.append(row)
                yield from _identify_documents(source, _read_message_id(message.content), documents)
            except InputError as error:
                yield source.reject_row(number, error)
                name = _read_message_id(message.content) or _get_message_path(source)
                yield from [error.marking.create_restriction(get_path_id(name))] if name else []


def _identify_documents(source: Source, message_id: str, documents: list[Document]) -> Rows:
    """A sender chooses its Message-ID, so one that recurs with other text identifies nothing."""
    if (
        message_id
        and not source.is_attachment
        and is_distinct(source, ("message", message_id), "", documents[0])
    ):
        # It may be another copy of that message, so a retraction of the ID blocks it.
        documents = [add_former_ids(item, [get_path_id(message_id)]) for item in documents]
        documents = [update_provenance(d, message_id=get_path_id(message_id)) for d in documents]
        message_id = ""
    for document in documents:
        markings = zip(
            ("sar", "restricted"), get_marking(document), get_marking(documents[0]), strict=True
        )
        part = "-".join(name for name, is_marked, is_common in markings if is_marked != is_common)
        if message_id:
            yield identify_by_message_id(document, message_id, part)
        elif path := _get_message_path(source):
            yield identify_by_path(document, path + f"#{part}" * bool(part))
        else:
            yield identify_by_content(document)


def _get_message_path(source: Source) -> str:
    return source.relative_path if source.options.file_format == "eml" else ""


def _read_message_id(content: bytes) -> str:
    """The library's own parser of this header fails on many IDs that mail servers write."""
    header = _BLANK_LINE.split(content.removeprefix(b"\xef\xbb\xbf").lstrip(), 1)[0][
        :MAX_HEADER_BYTES
    ]
    value = BytesHeaderParser().parsebytes(header)["Message-ID"]
    return "".join(str(value or "").split()).strip("<>")


def _read_messages(source: Source) -> Iterable[list[Message]]:
    """Return each message, truncated just past MAX_MESSAGE_BYTES."""
    if source.options.file_format == "eml":
        return [[Message(source.stream.read(MAX_MESSAGE_BYTES + 1))]]
    if not source.first_bytes:
        source.check_empty_file()
    elif not source.first_bytes.startswith((b"From ", b"From\n", b"From\r")):
        raise InputError("malformed_file", "the mbox file does not start with a From line")
    return group_messages(source.stream)


def _copy_as_legacy(
    source: Source, reader_version: ReaderVersion = ReaderVersion.RELEASE_0_3
) -> Source:
    return dataclasses.replace(
        source, reader_version=reader_version, report_notice=lambda notice: None
    )


def _list_merged_ids(source: Source, group: list[Message]) -> list[str]:
    """Return the ID of the one document in which release 0.3.0 stored the texts of `group`."""
    with (
        suppress(InputError),
        report_damage("e-mail"),
        use_earlier_labels(ReaderVersion.RELEASE_0_3),
    ):
        if len(group) > 1 and not _parse_message(group[0].content).is_multipart():
            content = group[0].content + b"".join(m.missed_separator + m.content for m in group[1:])
            content = content.replace(b"\n", b"\r") if group[0].has_cr_lines else content
            rows = _convert_message(_copy_as_legacy(source), 0, content)
            return [row.id for row in rows if isinstance(row, Document)]
    return []


def _find_prefix_ids(source: Source, group: list[Message]) -> dict[str, int]:
    """Return the silo's IDs for the first messages of `group`, with the number of those messages.

    Release 0.3.0 may have stored them as one document before the mailbox grew.
    """
    if not source.find_known_ids or len(group) < 3:
        return {}
    ids: list[str] = []
    with (
        suppress(InputError),
        report_damage("e-mail"),
        use_earlier_labels(ReaderVersion.RELEASE_0_3),
    ):
        if not (first := _parse_message(group[0].content)).is_multipart():
            title, date = str(first["Subject"] or ""), first["Date"]
            fields = {"text": "-", "title": title, "created_at": date and (date.datetime or date)}
            created_at = build_document(fields, source.options, "mail").created_at
            # `extend` keeps the IDs that precede a text that is invalid or too long.
            ids.extend(
                derive_prefix_ids("mail", _read_merged_texts(source, group), title, created_at)
            )
    known_ids = source.find_known_ids(ids[1:])
    return {name: size for size, name in enumerate(ids, 1) if name in known_ids}


def _read_merged_texts(source: Source, group: list[Message]) -> Iterator[str]:
    """Yield the text that each message had in release 0.3.0, as a part of the first one's body."""

    def read_text(content: bytes) -> str:
        reader = _MessageReader(_copy_as_legacy(source), 0)
        reader.read_message(_parse_message(content), source.marking, is_forwarded=False)
        return " ".join(" ".join(reader.all_texts).split())

    header = _BLANK_LINE.split(group[0].content, 1)[0] + b"\n\n"
    header_length = len(read_text(header))
    yield (text := read_text(group[0].content))
    length = len(text)
    for message in group[1:]:
        text = read_text(header + message.missed_separator + message.content)[header_length:]
        check_text_length(length := length + len(text))
        yield text


def _add_merged_ids(document: Document, ids: Iterable[str]) -> Document:
    aliased = add_alias_ids(document, ids)
    return replace(aliased, merged_ids=aliased.alias_ids[len(document.alias_ids) :])


def _parse_message(content: bytes) -> Any:
    """The library takes quadratic time for a header's value, and is slow for each part."""
    part_numbers = count()

    class LimitedMessage(EmailMessage):
        def __init__(self, policy: Any = None) -> None:
            if next(part_numbers) > MAX_MESSAGE_PARTS:
                raise InputError("too_large", f"the message exceeds {MAX_MESSAGE_PARTS} parts")
            super().__init__(policy)

        def set_raw(self, name: str, value: Any) -> None:
            if len(value) > MAX_HEADER_LENGTH:
                raise InputError("too_large", f"a header exceeds {MAX_HEADER_LENGTH} characters")
            super().set_raw(name, value)

    content = content if b"\n" in content else content.replace(b"\r", b"\n")
    return email.message_from_bytes(content, LimitedMessage, policy=email.policy.default)


def _convert_message(source: Source, number: int, content: bytes) -> Rows:
    if len(content) > MAX_MESSAGE_BYTES or content.count(b"\n") > MAX_MESSAGE_LINES:
        cause = f"the message exceeds {MAX_MESSAGE_BYTES} bytes or {MAX_MESSAGE_LINES} lines"
        raise InputError("too_large", cause)
    reader, original = _MessageReader(source, number), content
    if source.options.file_format == "eml":
        content = content.removeprefix(b"\xef\xbb\xbf").lstrip()
    with report_damage("e-mail"):
        message = _parse_message(content)
        reader.read_message(message, source.marking, is_forwarded=False)
        title, date = str(message["Subject"] or ""), message["Date"]
    yield from reader.rejections
    documents, full_texts = [], []
    for marking, texts in sorted(reader.texts.items()):
        if text := "\n\n".join(filter(None, map(str.strip, texts))) or title:
            fields = {"text": text, "title": title, "created_at": date and (date.datetime or date)}
            with keep_marking(min(reader.texts)):
                document = build_document(fields, source.options, "mail")
                check_text_length(
                    len(text := append_texts(document.text, reader.additions[marking]))
                )
            documents.append(marking.mark_document(document))
            full_texts.append(text if source.is_attachment else _MARKED_BREAK.sub("", text))
    if not documents:
        raise InputError("invalid_document", "text is missing or empty")
    flat_text = flatten_message(message)
    flat_id = derive_id("mail", flat_text, documents[0].title, documents[0].created_at)
    flat_type = source.options.default_type or "case_note"
    flat = replace(documents[0], id=flat_id, text=flat_text, type=flat_type, is_restricted=False)
    is_fragmented = source.options.file_format == "mbox" and b"\nFrom " in content
    alias_ids = list_fragment_ids(content) if is_fragmented else (flat_id,)
    # Release 0.2.0 took the header for text if anything preceded it, and so derived another ID.
    original_ids = () if original == content else list_message_ids([original])
    # An mbox file escapes a line that starts with "From", and an eml file does not.
    former_ids = [
        derive_id("mail", text, flat.title, flat.created_at)
        for text in (
            flat_text.replace("\n>From ", "\nFrom "),
            flat_text.replace("\nFrom ", "\n>From "),
        )
        if text != flat_text
    ]
    if len(documents) > 1:  # A release that missed an attachment's marking stored one document.
        former_ids.append(
            derive_id("mail", " ".join(reader.all_texts), flat.title, flat.created_at)
        )
    earlier_ids: list[list[str]] = []
    if source.reader_version == ReaderVersion.CURRENT and reader.has_layout:
        is_single = len(documents) == 1 and flat_text and not is_fragmented
        identified = [assign_flat_id(documents[0], flat)] if is_single else documents
        earlier_ids = _list_earlier_ids(source, number, content, [each.id for each in identified])
    for index, (document, text) in enumerate(zip(documents, full_texts, strict=True)):
        own_id = document.id  # Release 0.3.0 used it if it missed the next message's separator.
        if document.created_at and date.datetime and date.datetime.day != document.created_at.day:
            # A date filter means the day that the message shows, and the index has UTC days.
            document = replace(document, created_at=date.datetime.replace(tzinfo=UTC))
        if len(documents) > 1 or is_fragmented:
            linked_ids = tuple(each.id for each in documents if each.id != document.id)
            document = replace(document, alias_ids=alias_ids, linked_ids=linked_ids)
        elif flat_text:
            document = assign_flat_id(document, flat)
        paired_ids = [ids[index] for ids in earlier_ids if len(ids) == len(documents)]
        other_ids = [each for ids in earlier_ids if len(ids) != len(documents) for each in ids]
        document = add_alias_ids(document, [*original_ids, *paired_ids])
        yield add_former_ids(replace(document, text=text), [*former_ids, own_id, *other_ids])


def _list_earlier_ids(
    source: Source, number: int, content: bytes, current_ids: list[str]
) -> list[list[str]]:
    """Return the IDs of a message's documents for each earlier ReaderVersion that may differ."""
    results: list[list[str]] = []
    for reader_version in list(ReaderVersion)[:-1]:
        with suppress(InputError), use_earlier_labels(reader_version):
            if current_ids not in results:
                rows = _convert_message(_copy_as_legacy(source, reader_version), number, content)
                results.append([row.id for row in rows if isinstance(row, Document)])
    return results


class _MessageReader:
    """Collects the `texts` of one message by marking, and the `rejections` of its parts.

    `additions` are the texts outside any MIME part, which are no part of an ID.
    """

    def __init__(self, source: Source, number: int) -> None:
        self._source, self._number, self._part_count = source, number, 0
        self.texts: dict[Marking, list[str]] = defaultdict(list)
        self.additions: dict[Marking, list[str]] = defaultdict(list)
        self.all_texts: list[str] = []
        self.has_layout = False  # An HTML body or an attachment was read.
        self._legends: list[str] = []  # Of the body that was read last.
        self._body_marking = UNMARKED
        self.rejections: list[RejectedRow] = []

    def read_message(self, message: Any, marking: Marking, is_forwarded: bool) -> None:
        if message.get_content_subtype() in ("encrypted", "pkcs7-mime", "x-pkcs7-mime"):
            raise InputError("encrypted_file", "the message is encrypted")
        attachments: list[tuple[int, Any]] = []
        self._legends, self._body_marking = [], UNMARKED
        body, outer_texts = (
            self._read_body(message, attachments).strip(),
            self._read_outer_texts(message),
        )
        names: Iterable[str] = dict.fromkeys(filter(_MARKING_HEADER.search, message.keys()))
        values = [str(message[name]) for name in names]
        headers = [str(message["Subject"] or ""), *re.split("[,;]|SEC=", ",".join(values))]
        headers += _SENSITIVITY_LABEL.findall(str(message["msip_labels"] or ""))
        marking = marking.combine(
            *map(read_whole_marking, str(message["X-Gmail-Labels"] or "").split(",")),
            read_legends(self._legends, "\n".join([body, *outer_texts])),
            self._body_marking,
            _read_flag_headers(message),
            *map(read_title_marking, headers),
        )
        self.additions[marking] += outer_texts
        recipients = message.get_all("Final-Recipient", ())  # Of a report of a failed delivery.
        self.additions[marking] += [f"To: {each.rpartition(';')[2].strip()}" for each in recipients]
        names = (*_ADDRESS_HEADERS, "Subject") if is_forwarded else _ADDRESS_HEADERS
        fields = [(name, value) for name in names for value in message.get_all(name, ())]
        self._add_texts(marking, *(f"{name}: {value}" for name, value in fields if value), body)
        for part_number, part in attachments:
            try:
                self._read_attachment(part_number, part, marking)
            except InputError as error:
                self._reject_part(part_number, error.code, error.message)

    def _add_texts(self, marking: Marking, *texts: str) -> None:
        self.texts[marking] += texts
        self.all_texts += texts

    def _read_outer_texts(self, part: Any) -> list[str]:
        """Return the texts before the first boundary and after the last, but for boilerplate."""
        if part.get_content_maintype() != "multipart" or not part.is_multipart():
            return []
        preamble, epilogue = part.preamble or "", part.epilogue or ""
        texts = [text for child in part.get_payload() for text in self._read_outer_texts(child)]
        for text in (preamble * bool(_IDENTIFIER.search(preamble)), epilogue):
            content = text.encode(errors="surrogateescape")
            if sum(bool(KNOWN_HEADER.match(line)) for line in content.splitlines()) > 1:
                cause = "another message follows its last MIME part without a separator line"
                self.rejections.append(
                    self._source.reject_row(self._number, InputError("malformed_file", cause))
                )
            elif re.search(r"\w", text):
                encoding = self._source.options.encoding or "utf-8"
                texts.append(content.decode(encoding, "replace").replace("\r\n", "\n").strip())
        return texts

    def _reject_part(self, part_number: int, code: str, cause: str) -> None:
        """A part is named by its position, because its file name is content of the message."""
        error = InputError(code, f"MIME part {part_number}: {cause}")
        self.rejections.append(self._source.reject_row(self._number, error))

    def _read_body(self, part: Any, attachments: list[tuple[int, Any]]) -> str:
        """Return the text that `part` displays, and add its other leaves to `attachments`."""
        if part.get_content_maintype() == "multipart" and part.is_multipart():
            texts = [self._read_body(child, attachments) for child in part.get_payload()]
            if part.get_content_subtype() == "alternative":
                return _select_alternatives(part.get_payload(), texts)
            return "\n\n".join(texts)
        self._part_count += 1
        is_file = part.is_attachment() or part.get_filename()
        if is_file or part.get_content_type() not in ("text/plain", "text/html"):
            attachments.append((self._part_count, part))
            return ""
        try:
            text = self._read_text(part)
        except UnicodeError:
            cause = "the text is invalid in its charset; set --encoding"
            raise InputError("invalid_encoding", cause) from None
        for name, lines in _UUENCODED_FILE.findall(text):
            file = EmailMessage()
            content = b"".join(map(binascii.a2b_uu, filter(None, lines.split("\n"))))
            file.set_content(content, "application", "octet-stream", filename=name.strip())
            attachments.append((self._part_count, file))
        return _UUENCODED_FILE.sub("", text)

    def _read_text(self, part: Any) -> str:
        payload, encoding = _decode_payload(part), self._get_encoding(part)
        if part.get_content_subtype() == "plain":
            text = str(payload.decode(encoding or "utf-8")).replace("\r\n", "\n")
            parameters = [str(part.get_param(name)).lower() for name in ("format", "delsp")]
            is_split = parameters == ["flowed", "yes"]
            return _SPLIT_WORD.sub(rf"\1{_JOIN_MARKER}", text) if is_split else text
        tree = parse_html(payload.decode(encoding) if encoding else payload)
        content, self.has_layout = read_html(tree, self._source.reader_version), True
        for _, error in content.unread_parts:
            self._reject_part(self._part_count, error.code, error.message)
        self._legends += content.legends
        self._body_marking = self._body_marking.combine(content.marking)
        return content.format_text()

    def _get_encoding(self, part: Any) -> str | None:
        charset = part.get_content_charset("us-ascii")
        encoding = None if charset == "us-ascii" else webencodings.lookup(charset)
        return str(encoding.codec_info.name) if encoding else self._source.options.encoding

    def _read_attachment(self, part_number: int, part: Any, marking: Marking) -> None:
        name, content_type = part.get_filename() or "", part.get_content_type()
        marking, self.has_layout = marking.combine(read_name_marking(name)), True
        if part.is_multipart():
            for message in part.get_payload():
                self.read_message(
                    _decode_message(message, _get_transfer_encoding(part)),
                    marking,
                    is_forwarded=True,
                )
            return
        payload = _decode_payload(part)
        is_logo = content_type.startswith("image/") and len(payload) <= MAX_LOGO_BYTES
        if (is_logo and not part.is_attachment()) or "signature" in content_type:
            return
        suffixes = (
            f".{name.rpartition('.')[2].lower()}",
            mimetypes.guess_extension(content_type),
            ".txt" if content_type.startswith("text/") and "rtf" not in content_type else None,
        )
        if not (suffix := next((each for each in suffixes if each in FORMAT_BY_SUFFIX), None)):
            raise InputError("unsupported_format", "the attachment's format is not supported")
        date_order, encoding = self._source.options.date_order, self._get_encoding(part)
        source = dataclasses.replace(
            self._source,
            options=ImportOptions(date_order=date_order, encoding=encoding),
            marking=marking,
            relative_path="",
            is_attachment=True,
        )
        stream = io.BufferedReader(io.BytesIO(payload))
        for row in read_member(source, f"attachment{suffix}", stream) if payload.strip() else ():
            if isinstance(row, Document):
                self._add_texts(get_marking(row), row.title or "", row.text)
            elif isinstance(row, RejectedRow):
                location = f"row {row.row}: " if row.row else ""
                self._reject_part(part_number, row.code, location + row.cause)


def _read_flag_headers(message: Any) -> Marking:
    """Return the marking of a header such as `X-Restricted: Yes`."""
    names = [name for name in message.keys() if name[:2] in ("X-", "x-")]  # noqa: SIM118
    columns = find_marking_columns(names)
    flags = [names[index] for index in (*columns.prohibitions, *columns.sar_flags)]
    return find_marking_columns(flags).read_marking([str(message[name]) for name in flags])


def _get_transfer_encoding(part: Any) -> str:
    name = "Content-Transfer-Encoding"
    if (encoding := str(part[name] or "").strip(" \t;").lower()) not in _TRANSFER_ENCODINGS:
        raise InputError("unsupported_format", f"a {name} is unknown")
    return encoding


def _decode_message(message: Any, encoding: str) -> Any:
    """The library parses an attached message without decoding it."""
    if encoding not in ("base64", "quoted-printable"):
        return message
    encoded = message.as_bytes(policy=email.policy.compat32.clone(max_line_length=None))
    return _parse_message(_decode_bytes(encoded.lstrip(), encoding))


def _decode_bytes(payload: bytes, encoding: str) -> bytes:
    if encoding == "quoted-printable":  # RFC 2045: spaces at the end of a line are padding.
        return quopri.decodestring(_PADDED_BREAK.sub(b"=\n", payload))
    # Some programs pad each chunk, and the library stops at the first padding.
    # A mailing list may add a plain footer after the last chunk.
    footer = _FOOTER_LINE.search(payload, payload.find(b"=")) if b"=" in payload else None
    end = footer.start() if footer else len(payload)
    chunks = _BASE64_CHUNK.findall(b"".join(payload[:end].split()))
    content = b"".join(binascii.a2b_base64(chunk + b"==") for chunk in chunks)
    has_identifier = _IDENTIFIER.search(payload[end:].decode("latin-1").replace("@", ""))
    return content + (payload[end:] if has_identifier else b"")


def _decode_payload(part: Any) -> bytes:
    """The library returns a payload undecoded unless its encoding is spelled exactly."""
    encoding, part = _get_transfer_encoding(part), copy.copy(part)
    del part["Content-Transfer-Encoding"]
    if encoding in ("base64", "quoted-printable"):
        try:
            return _decode_bytes(part.get_payload(decode=True), encoding)
        except binascii.Error:
            raise InputError("malformed_file", "the base64 data is damaged") from None
    part["Content-Transfer-Encoding"] = encoding or "8bit"
    return bytes(part.get_payload(decode=True))


def _select_alternatives(parts: list[Any], texts: list[str]) -> str:
    """Return the last alternative, as a client shows it, and the paragraphs that it lacks.

    The plain copy of an HTML body has lost its tables, and may show its concealed text.
    """
    alternatives = [pair for pair in zip(parts, texts, strict=True) if pair[1].strip()]
    if not alternatives:
        return ""
    part, text = alternatives.pop()
    leaves = (leaf for leaf in part.walk() if leaf.get_content_maintype() == "text")
    markup = b" ".join(_decode_payload(leaf) for leaf in leaves).decode(errors="replace")
    words = set(list_words(f"{text} {markup}".lower()))
    paragraphs = (paragraph for _, other in alternatives for paragraph in other.split("\n\n"))
    additions = [each for each in paragraphs if not words.issuperset(list_words(each.lower()))]
    return "\n\n".join([text, *additions])
