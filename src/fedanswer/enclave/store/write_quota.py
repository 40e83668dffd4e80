"""Keeps one member's ledger from filling a store's disk. Sans-IO."""

from collections import Counter

WINDOW_S = 86_400
MIN_QUOTA_BYTES = 2 * 2**30
# The log adds a stream name, a checksum and an index entry.
RECORD_OVERHEAD_BYTES = 256


class WriteQuota:
    """In each window, a member may write as many bytes as the disk still has free.

    So it can take at most half of the free space, down to MIN_QUOTA_BYTES, which the store's
    status reports long before. The minimum keeps a nearly full disk open to retractions.
    """

    def __init__(self) -> None:
        self._byte_counts = Counter[str]()
        self._reset_at_s = float("-inf")
        self._quota_bytes = MIN_QUOTA_BYTES

    def update_quota(self, free_bytes: int, now_s: float) -> None:
        self._quota_bytes = max(free_bytes, MIN_QUOTA_BYTES)
        if now_s >= self._reset_at_s:
            self._byte_counts.clear()
            self._reset_at_s = now_s + WINDOW_S

    def is_exceeded(self, member: str) -> bool:
        return self._byte_counts[member] >= self._quota_bytes

    def add_write(self, member: str, size: int, record_count: int) -> None:
        self._byte_counts[member] += size + record_count * RECORD_OVERHEAD_BYTES

    def list_exceeding_members(self) -> list[str]:
        return sorted(filter(self.is_exceeded, self._byte_counts))
