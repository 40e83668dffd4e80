"""A circuit breaker with backoff. Sans-IO."""

import math

MIN_OPEN_S, MAX_OPEN_S = 0.5, 30.0
PROBATION_S = 2.0


class CircuitBreaker:
    """A failure opens it for as long as failures have lasted. PROBATION_S closed ends a series."""

    def __init__(self) -> None:
        self.open_until_s = self._failing_since_s = -math.inf

    def record_failure(self, now_s: float) -> None:
        if now_s > self.open_until_s + PROBATION_S:
            self._failing_since_s = now_s
        self.open_until_s = now_s + min(max(now_s - self._failing_since_s, MIN_OPEN_S), MAX_OPEN_S)
