"""The hash chain over each file of the release log, and its anchors in the ledger.

A file alone cannot show that its last records, or other files, are gone. An anchor can.
"""

import hashlib
import math
import threading
from collections import deque
from collections.abc import Iterable
from itertools import chain, groupby
from operator import itemgetter
from pathlib import Path

import msgspec

from fedanswer.common.protocol.encoding import decode_message
from fedanswer.member.silo.ledger.entries import LogAnchor
from fedanswer.member.silo.record_log import LocatedRecord, RecordLog, list_log_files, parse_records

GAP_PREFIX = "-gap-"  # It sorts before every file name.


class _RecordHeader(msgspec.Struct, array_like=True, gc=False):
    format_version: int
    timestamp_s: float


def create_empty_anchor(file_name: str) -> LogAnchor:
    return LogAnchor(file_name, 0, b"", math.inf, -math.inf)


def create_gap(anchors: Iterable[LogAnchor], end_s: float) -> LogAnchor:
    """Return an anchor without records, for the time since `anchors` whose ledger is lost."""
    start_s = max((anchor.end_s for anchor in anchors), default=-math.inf)
    return LogAnchor(f"{GAP_PREFIX}{end_s}", 0, b"", start_s, end_s)


def extend_anchor(anchor: LogAnchor, payloads: Iterable[bytes]) -> LogAnchor:
    """Return the anchor of the file after the encoded release records `payloads` were appended."""
    file_name, record_count, digest, start_s, end_s = msgspec.structs.astuple(anchor)
    for payload in payloads:
        timestamp_s = decode_message(payload, _RecordHeader).timestamp_s
        record_count, digest = record_count + 1, hashlib.sha256(digest + payload).digest()
        start_s, end_s = min(start_s, timestamp_s), max(end_s, timestamp_s)
    return LogAnchor(file_name, record_count, digest, start_s, end_s)


class ChainedLog(RecordLog):
    """A RecordLog of release records that tracks the anchor of each file.

    `get_anchors` hashes the records since its last call, which costs less than one at a time.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self._earlier_files = set(list_log_files(directory))
        self._ledger_anchors: dict[str, LogAnchor] = {}
        self._anchors: dict[str, LogAnchor] = {}
        self._unhashed: deque[tuple[str, list[bytes]]] = deque()  # With the file's name.
        self._anchor_lock = threading.Lock()

    @property
    def has_earlier_files(self) -> bool:
        """Whether `anchor_earlier_file` has work left."""
        return bool(self._earlier_files)

    def get_anchors(self) -> set[LogAnchor]:
        """Return the current anchors of the files that this boot has written or read."""
        with self._anchor_lock:
            writes = [self._unhashed.popleft() for _ in range(len(self._unhashed))]
            for name, group in groupby(writes, itemgetter(0)):
                anchor = self._anchors.get(name) or create_empty_anchor(name)
                payloads = chain.from_iterable(map(itemgetter(1), group))
                self._anchors[name] = extend_anchor(anchor, payloads)
            return set(self._anchors.copy().values())

    def skip_anchored_files(self, anchors: Iterable[LogAnchor]) -> None:
        """A crash, or version 0.1, leaves records beyond the newest of the ledger's `anchors`."""
        self._ledger_anchors = {anchor.file_name: anchor for anchor in sorted(anchors)}
        self._earlier_files -= {self.directory / name for name in list(self._ledger_anchors)[:-1]}

    def add_earlier_file(self, path: Path) -> None:
        """Have `anchor_earlier_file` read a closed file that has gained records."""
        self._earlier_files.add(path)

    def anchor_earlier_file(self) -> None:
        """Have `get_anchors` include one more earlier file, unless it contradicts its anchor."""
        if self._earlier_files:
            path = self._earlier_files.pop()
            payloads = list(filter(None, parse_records(path.read_bytes())))
            empty_anchor = create_empty_anchor(path.name)
            anchor = self._ledger_anchors.get(path.name, empty_anchor)
            count = anchor.record_count
            if extend_anchor(empty_anchor, payloads[:count]) == anchor:
                self._anchors[path.name] = extend_anchor(anchor, payloads[count:])

    def _write_payloads(self, payloads: list[bytes]) -> list[LocatedRecord]:
        records = super()._write_payloads(payloads)
        self._unhashed.append((self.file_name, payloads))
        return records
