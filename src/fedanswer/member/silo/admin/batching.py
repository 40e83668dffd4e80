"""Cut a stream of changes into the batches that a silo commits."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Self

import msgspec

from fedanswer.common.protocol.document import Document
from fedanswer.member.silo.admin.messages import (
    MAX_BATCH_DOCUMENTS,
    TARGET_BATCH_BYTES,
    DocumentBatch,
)

MAX_BATCH_DELAY_S = 0.7
_POLL_INTERVAL_S = 0.1
_ARRAY_HEADER = b"\xdd\0\0\0\0"  # MessagePack's tag, and the count.


class Batcher:
    """A context manager. If `is_stream`, a thread sends each change within MAX_BATCH_DELAY_S."""

    def __init__(self, send_batch: Callable[[DocumentBatch], object], is_stream: bool) -> None:
        self._send_batch, self._is_stream = send_batch, is_stream
        self._encode_into = msgspec.msgpack.Encoder().encode_into
        self._buffer, self._size = bytearray(_ARRAY_HEADER), len(_ARRAY_HEADER)
        self._spare_buffer, self._count, self._started_at_s = bytearray(_ARRAY_HEADER), 0, 0.0
        self._sender = ThreadPoolExecutor(1, "import-sender")
        self._sending: Future[None] | None = None
        self._lock, self._stopped = threading.Lock(), threading.Event()
        self._thread = threading.Thread(target=self._send_delayed_batches, daemon=True)

    def __enter__(self) -> Self:
        if self._is_stream:
            self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._sender.shutdown(wait=False)  # After an interruption, the disconnection ends a send.
        if self._is_stream:
            self._thread.join()

    def add_change(self, change: Document) -> None:
        if self._is_stream:
            with self._lock:
                self._started_at_s = self._started_at_s if self._count else time.monotonic()
                self._append_change(change)
        else:
            self._append_change(change)

    def _append_change(self, change: Document) -> None:
        self._encode_into(change, self._buffer, self._size)
        self._size, self._count = len(self._buffer), self._count + 1
        if self._count == MAX_BATCH_DOCUMENTS or self._size >= TARGET_BATCH_BYTES:
            self._send_pending(is_full=True)

    def flush_changes(self) -> None:
        """Return once every change has been sent."""
        with self._lock:
            self._send_pending()
            self._wait_for_sender()

    def _wait_for_sender(self) -> None:
        sending, self._sending = self._sending, None
        if sending:
            sending.result()

    def _send_pending(self, is_delayed: bool = False, is_full: bool = False) -> None:
        """Another thread sends a batch that `is_full`, while the caller fills the spare buffer."""
        if not self._count:
            return
        self._wait_for_sender()
        self._buffer[1 : len(_ARRAY_HEADER)] = self._count.to_bytes(4)
        arguments = self._buffer, self._size, is_delayed
        self._buffer, self._spare_buffer = self._spare_buffer, self._buffer
        self._size, self._count = len(_ARRAY_HEADER), 0
        if is_full:
            self._sending = self._sender.submit(self._send_buffer, *arguments)
        else:
            self._send_buffer(*arguments)

    def _send_buffer(self, buffer: bytearray, size: int, is_delayed: bool) -> None:
        with memoryview(buffer) as view, view[:size] as documents:
            self._send_batch(DocumentBatch(documents, is_delayed))

    def _send_delayed_batches(self) -> None:
        while not self._stopped.wait(_POLL_INTERVAL_S):
            with self._lock:
                if time.monotonic() - self._started_at_s >= MAX_BATCH_DELAY_S:
                    self._send_pending(is_delayed=True)
