"""Histograms of the time that batches spend in each stage of a silo."""

from collections import deque

import numpy as np

STAGES = ("arrival", "queue", "search", "reservation", "release", "total")
# The first bucket hides the microseconds that a match adds (docs/threat-model.md).
DURATION_BUCKETS_S = (0.002, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0)
MAX_UNCOUNTED_BATCHES = 256


class StageDurations:
    """A batch only appends its times, because counting many at once costs far less for each."""

    def __init__(self) -> None:
        self.arrival_delays_s = deque[float](maxlen=16 * MAX_UNCOUNTED_BATCHES)
        # When a batch was received, started, searched, resumed, logged and sent. NaN means never.
        self.times_s: list[tuple[float, ...]] = []
        self._counts = np.zeros((len(STAGES), len(DURATION_BUCKETS_S) + 1), np.int64)

    def count_durations(self) -> dict[str, list[int]]:
        """Return the batches in each bucket of each stage. Call it on the event loop."""
        received, started, searched, resumed, logged, sent = np.reshape(self.times_s, (-1, 6)).T
        stages = (
            np.array(self.arrival_delays_s),
            started - received,
            searched - started,
            resumed - searched,
            logged - np.fmax(searched, resumed),
            sent - received,
        )
        self.times_s.clear()
        self.arrival_delays_s.clear()
        for counts, durations_s in zip(self._counts, stages, strict=True):
            buckets = np.searchsorted(DURATION_BUCKETS_S, durations_s[~np.isnan(durations_s)])
            counts += np.bincount(buckets, minlength=len(counts))
        return dict(zip(STAGES, self._counts.tolist(), strict=True))
