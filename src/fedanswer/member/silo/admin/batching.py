"""Cut a stream of changes into the batches that a silo commits."""

import threading
import time
from collections.abc import Callable
from typing import Self

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.member.silo.admin.messages import (
    MAX_BATCH_DOCUMENTS,
    TARGET_BATCH_BYTES,
    DocumentBatch,
)

MAX_BATCH_DELAY_S = 0.7
_POLL_INTERVAL_S = 0.1


class Batcher:
    """A context manager. If `is_stream`, a thread sends each change within MAX_BATCH_DELAY_S."""

    def __init__(self, send_batch: Callable[[DocumentBatch], object], is_stream: bool) -> None:
        self._send_batch, self._is_stream = send_batch, is_stream
        self._encoded: list[msgspec.Raw] = []
        self._size, self._started_at_s = 0, 0.0
        self._lock, self._stopped = threading.Lock(), threading.Event()
        self._thread = threading.Thread(target=self._send_delayed_batches, daemon=True)

    def __enter__(self) -> Self:
        if self._is_stream:
            self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        if self._is_stream:
            self._thread.join()

    def add_change(self, change: Document) -> None:
        encoded = encode_message(change)
        with self._lock:
            if not self._encoded:
                self._started_at_s = time.monotonic()
            self._encoded.append(msgspec.Raw(encoded))
            self._size += len(encoded)
            if self._size >= TARGET_BATCH_BYTES or len(self._encoded) == MAX_BATCH_DOCUMENTS:
                self._send_pending()

    def flush_changes(self) -> None:
        with self._lock:
            self._send_pending()

    def _send_pending(self, is_delayed: bool = False) -> None:
        if self._encoded:
            batch = DocumentBatch(encode_message(self._encoded), is_delayed)
            self._encoded, self._size = [], 0
            self._send_batch(batch)

    def _send_delayed_batches(self) -> None:
        while not self._stopped.wait(_POLL_INTERVAL_S):
            with self._lock:
                if time.monotonic() - self._started_at_s >= MAX_BATCH_DELAY_S:
                    self._send_pending(is_delayed=True)
