"""Adaptive throttling: a refusal costs an aggregator CPU time, so the client refuses first."""

from collections import defaultdict
from dataclasses import dataclass

HALF_LIFE_S = 1.0
SENT_CALLS_PER_ANSWER = 1.5
FREE_CALL_COUNT = 2


@dataclass(slots=True)
class _Counts:
    calls: float = 0
    answers: float = 0
    refusals: float = 0  # As `overloaded`, by the service or by the client.


class Throttle:
    """Counts recent calls by key, so that only those who are refused are throttled. Sans-IO."""

    def __init__(self) -> None:
        self._counts = defaultdict[str, _Counts](_Counts)
        self._decayed_at_s = 0.0

    def record_call(self, key: str, cost: int, now_s: float) -> float:
        """Return the cost of recent calls, with this one."""
        if (elapsed_s := now_s - self._decayed_at_s) > HALF_LIFE_S:
            self._decayed_at_s, factor = now_s, 0.5 ** (elapsed_s / HALF_LIFE_S)
            for name, counts in list(self._counts.items()):
                values = [factor * each for each in (counts.calls, counts.answers, counts.refusals)]
                self._counts[name] = _Counts(*values)
                if sum(values) < 1:
                    del self._counts[name]
        self._counts[key].calls += cost
        return self._counts[key].calls

    def record_answer(self, key: str) -> None:
        self._counts[key].answers += 1

    def record_refusal(self, key: str) -> None:
        self._counts[key].refusals += 1

    def was_refused(self, key: str) -> bool:
        return self._counts[key].refusals >= 1

    def get_send_probability(self, key: str) -> float:
        counts = self._counts[key]
        allowed_count = SENT_CALLS_PER_ANSWER * counts.answers + FREE_CALL_COUNT
        return allowed_count / (counts.answers + counts.refusals + 1)
