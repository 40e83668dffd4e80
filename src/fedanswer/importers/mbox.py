"""Split an mbox file into its messages."""

import re
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import islice, takewhile
from typing import BinaryIO

MAX_MESSAGE_BYTES = 64 * 2**20
KNOWN_HEADER = re.compile(rb"(?:From|To|Date|Subject|Received|[A-Z]\w*-[\w-]+):", re.IGNORECASE)

_LOOKAHEAD_LINE_COUNT = 50
_TIME_AND_YEAR = re.compile(rb"\d:\d\d.*\d{4}|\d{4}.*\d:\d\d")
_CTIME_ENVELOPE = re.compile(rb"From \S+ .*\d:\d\d.*\d{4}")
_HEADER_LINE = re.compile(rb"[!-9;-~]+:|[ \t]")
_MAX_ENVELOPE_LENGTH = 1000


def split_messages(stream: BinaryIO) -> Iterator[bytes]:
    """Yield each message without its separator, truncated just past MAX_MESSAGE_BYTES."""
    lines = iter(lambda: stream.readline(MAX_MESSAGE_BYTES), b"")
    following: deque[bytes] = deque()
    message, is_first = bytearray(), True
    while line := following.popleft() if following else next(lines, b""):
        if may_separate := line.startswith(b"From ") or line.rstrip() == b"From":
            following.extend(islice(lines, _LOOKAHEAD_LINE_COUNT - len(following)))
        if may_separate and (is_first or _is_separator(line, following)):
            if message:
                yield bytes(message)
            message.clear()
        elif len(message) <= MAX_MESSAGE_BYTES and (message or not line.startswith(b">From ")):
            message += line
        is_first = False
    if message:
        yield bytes(message)


def _is_separator(line: bytes, following: Iterable[bytes]) -> bool:
    """`mailbox` would also split at a sentence that starts with "From", if it is not escaped."""
    line = line[:_MAX_ENVELOPE_LENGTH]
    block = [each for each in takewhile(bytes.strip, following) if not each.startswith(b">From ")]
    if not block or not (len(line.split()) <= 2 or _TIME_AND_YEAR.search(line)):
        return False
    if KNOWN_HEADER.match(block[0]) and (len(line.split()) == 2 or _CTIME_ENVELOPE.match(line)):
        return True
    return any(map(KNOWN_HEADER.match, takewhile(_HEADER_LINE.match, block)))
