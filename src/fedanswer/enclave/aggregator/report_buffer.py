"""A root's reports for one batch, which it passes to the collector together. Sans-IO."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedanswer.common.protocol.replies import ReplyTable
from fedanswer.enclave.aggregator.deadline import Collector
from fedanswer.enclave.aggregator.excerpt_slots import ReportDecoder
from fedanswer.enclave.aggregator.peer_messages import (
    BOOT_STAMP_DTYPE,
    SILO_INDEX_DTYPE,
    LeafReport,
)
from fedanswer.enclave.aggregator.roster import Indexes


class _Entry(NamedTuple):
    report: LeafReport
    leaf_number: int
    received_at_s: float


def _decode_indexes(parts: list[bytes]) -> Indexes:
    return np.frombuffer(b"".join(parts), SILO_INDEX_DTYPE).astype(np.intp)


class ReportBuffer:
    """Any leaf's reply counts if it is the first. Only a silo's latest leaf says when it was asked.

    A report's cost is mostly that of numpy's calls, so small ones are joined. Any other is stored
    while it is in the cache.
    """

    def __init__(self, replies: ReplyTable, collector: Collector) -> None:
        silo_count = len(replies.has_full_excerpts)
        self.boot_stamps = np.zeros(silo_count, BOOT_STAMP_DTYPE)  # Of those that replied.
        self.is_deferring, self._is_stored = np.zeros((2, silo_count), np.bool_)
        self.entries: list[_Entry] = []
        self._replies, self._collector = replies, collector
        self._decoder = ReportDecoder(replies, silo_count)
        self._unstored: list[LeafReport] = []
        self._stored: list[Indexes] = []

    def add_report(
        self, leaf_number: int, report: LeafReport, may_repeat: bool, now_s: float
    ) -> int:
        """Return its number of replies. If it `may_repeat`, another leaf may report the same."""
        if count := len(report.replied) // SILO_INDEX_DTYPE.itemsize:
            if self._decoder.has_whole_cells(count) and not may_repeat:
                self._unstored.append(report)
            else:
                self._store_small_reports()
                self._store_replies(report, self._decoder.has_whole_cells(count))
        if report.unasked_rows:
            silos = np.frombuffer(report.replied, SILO_INDEX_DTYPE)
            silos = np.delete(silos, _decode_indexes([report.unasked_rows]))
            report, count = replace(report, replied=silos.tobytes()), len(silos)
        self.entries.append(_Entry(report, leaf_number, now_s))
        return count

    def record_reports(self, leaf_numbers: Indexes) -> float:
        """Update the collector. Return when the last report came, or infinity if none did."""
        if not self.entries:
            return math.inf
        self._store_small_reports()
        # Of a silo's several responses, the first is assigned last.
        (reports, numbers, times_s), self.entries = zip(*self.entries[::-1], strict=True), []
        collector, ages_s = self._collector, [each.age_s for each in reports]
        columns = np.array([np.subtract(times_s, ages_s), ages_s, numbers])

        def join_indexes(parts: list[bytes]) -> tuple[Indexes, np.ndarray]:
            counts = [len(part) // SILO_INDEX_DTYPE.itemsize for part in parts]
            return _decode_indexes(parts), columns.repeat(counts, axis=1)

        if any(parts := [each.silent for each in reports]):
            silos, (forwarded_at_s, _, leaves) = join_indexes(parts)
            if (is_latest := leaf_numbers[silos] == leaves).any():
                collector.record_forwarding(silos[is_latest], forwarded_at_s[is_latest])
        if any(parts := [each.replied + each.acknowledged + each.deferred for each in reports]):
            silos, (forwarded_at_s, round_trips_s, _) = join_indexes(parts)
            collector.record_responses(silos, forwarded_at_s, round_trips_s, times_s[0])
        if any(parts := [each.deferred for each in reports]):
            self.is_deferring[_decode_indexes(parts)] = True
        if self._stored:
            silos, self._stored = np.concatenate(self._stored), []
            collector.record_replies(silos, self._replies.get_outcomes(silos), times_s[0])
        return float(times_s[0])

    def _store_small_reports(self) -> None:
        (reports, self._unstored), row_size = (self._unstored, []), self._replies.cell_offsets[-1]
        if len(reports) > 1:
            sizes = [len(each.replied) // SILO_INDEX_DTYPE.itemsize * row_size for each in reports]
            parts = [each.replies[:size] for each, size in zip(reports, sizes, strict=True)]
            parts += [each.replies[size:] for each, size in zip(reports, sizes, strict=True)]
            joined = LeafReport(
                batch_id=0,
                replied=b"".join([each.replied for each in reports]),
                boot_stamps=b"".join([each.boot_stamps for each in reports]),
                replies=memoryview(b"".join(parts)),
            )
            reports = [joined]
        for report in reports:
            self._store_replies(report, has_whole_cells=True)

    def _store_replies(self, report: LeafReport, has_whole_cells: bool) -> None:
        silos, table = _decode_indexes([report.replied]), self._replies
        stamps = np.frombuffer(report.boot_stamps, BOOT_STAMP_DTYPE)
        is_new = self._collector.is_pending[silos] > self._is_stored[silos]
        if report.unasked_rows:
            is_new[_decode_indexes([report.unasked_rows])] = False
        store_rows = table.store_section if has_whole_cells else self._decoder.store_rows
        if np.count_nonzero(is_new) == len(silos):
            store_rows(silos, report.replies)
        else:  # Restoring a few rows costs less than selecting the others.
            previous = table.encode_section(0, len(table.size_classes), others := silos[~is_new])
            try:
                store_rows(silos, report.replies)
            finally:
                table.store_section(others, previous)
            silos, stamps = silos[is_new], stamps[is_new]
        if len(silos):
            self.boot_stamps[silos], self._is_stored[silos] = stamps, True
            self._stored.append(silos)
