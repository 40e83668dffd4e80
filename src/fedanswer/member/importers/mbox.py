"""Split an mbox file into its messages."""

import io
import re
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import islice, takewhile
from typing import BinaryIO, NamedTuple, cast

from fedanswer.member.importers.source import MAX_MARKUP_BYTES

MAX_MESSAGE_BYTES = 64 * 2**20
KNOWN_HEADER = re.compile(rb"(?:From|To|Date|Subject|Received|[A-Z]\w*-[\w-]+):", re.IGNORECASE)

_LOOKAHEAD_LINE_COUNT = 50
_TIME_AND_YEAR = re.compile(rb"\d:\d\d.*\d{4}|\d{4}.*\d:\d\d")
_CTIME_ENVELOPE = re.compile(rb"From \S+ .*\d:\d\d.*\d{4}")
_HEADER_LINE = re.compile(rb"[!-9;-~]+:|[ \t]")
_CR_LINE = re.compile(rb"[^\r\n]*\r[^\r\n]")
_MAX_ENVELOPE_LENGTH = 1000


class Message(NamedTuple):
    """`missed_separator` is the line before `content`, if release 0.3.0 did not split there.

    It split nowhere in a file that `has_cr_lines`, whose line ends are LF in `content`.
    """

    content: bytes
    missed_separator: bytes = b""
    has_cr_lines: bool = False


def group_messages(stream: BinaryIO) -> Iterator[list[Message]]:
    """Yield the messages that release 0.3.0 read as one, as far as a document could hold them.

    Past that size, each further message is a group of its own.
    """
    group: list[Message] = []
    size = 0
    for message in _split_messages(stream):
        if group and (not message.missed_separator or size > MAX_MARKUP_BYTES):
            yield group
            group, size = [], size if message.missed_separator else 0
        group.append(message)
        size += len(message.content)
    if group:
        yield group


def _read_lines(stream: BinaryIO, has_cr_lines: bool) -> Iterator[bytes]:
    if not has_cr_lines:
        yield from iter(lambda: stream.readline(MAX_MESSAGE_BYTES), b"")
        return
    text = io.TextIOWrapper(stream, "latin-1")
    yield from iter(lambda: text.readline(MAX_MESSAGE_BYTES).encode("latin-1"), b"")
    text.detach()  # The wrapper would close `stream`, whose position gives the progress.


def _split_messages(stream: BinaryIO) -> Iterator[Message]:
    """Yield each message without its separator, truncated just past MAX_MESSAGE_BYTES."""
    start = cast(io.BufferedReader, stream).peek(_MAX_ENVELOPE_LENGTH)
    lines = _read_lines(stream, has_cr_lines := bool(_CR_LINE.match(start)))
    following: deque[bytes] = deque()
    message, is_first = bytearray(), True
    missed_separator = envelope = b""
    while line := following.popleft() if following else next(lines, b""):
        if may_separate := line.startswith(b"From ") or line.rstrip() == b"From":
            following.extend(islice(lines, _LOOKAHEAD_LINE_COUNT - len(following)))
            envelope = line[:_MAX_ENVELOPE_LENGTH] if is_first else envelope
        if may_separate and (is_first or _is_separator(line, following, envelope)):
            if message:
                yield Message(bytes(message), missed_separator, has_cr_lines)
            message.clear()
            is_plain = is_first or (not has_cr_lines and _is_plain_separator(line, following[0]))
            missed_separator = b"" if is_plain else line
        elif len(message) <= MAX_MESSAGE_BYTES and (message or not line.startswith(b">From ")):
            message += line
        elif not message:
            missed_separator += line
        is_first = False
    if message:
        yield Message(bytes(message), missed_separator, has_cr_lines)


def _is_separator(line: bytes, following: Iterable[bytes], envelope: bytes) -> bool:
    """`mailbox` would also split at a sentence that starts with "From", if it is not escaped.

    `envelope` is the file's first line, which shows the form of a separator that has no time.
    """
    line = line[:_MAX_ENVELOPE_LENGTH]
    block = [each for each in takewhile(bytes.strip, following) if not each.startswith(b">From ")]
    is_similar = _get_shape(line) == _get_shape(envelope) and not _TIME_AND_YEAR.search(envelope)
    if not block or not (len(line.split()) <= 2 or _TIME_AND_YEAR.search(line) or is_similar):
        return False
    headers = takewhile(_HEADER_LINE.match, block)
    return _is_plain_separator(line, block[0]) or any(map(KNOWN_HEADER.match, headers))


def _get_shape(line: bytes) -> list[bool]:
    """Return whether each word of `line` is only letters."""
    return [word.isalpha() for word in line.split()]


def _is_plain_separator(line: bytes, next_line: bytes) -> bool:
    is_envelope = len(line.split()) == 2 or _CTIME_ENVELOPE.match(line[:_MAX_ENVELOPE_LENGTH])
    return bool(is_envelope and KNOWN_HEADER.match(next_line))
