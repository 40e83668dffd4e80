"""Adaptive throttling: a refusal costs an aggregator CPU time, so the client refuses first."""

from collections import defaultdict
from dataclasses import dataclass

HALF_LIFE_S = 1.0
SENT_CALLS_PER_ANSWER = 1.5
FREE_CALL_COUNT = 4


@dataclass(slots=True)
class _Counts:
    calls: float = 0
    answers: float = 0
    refusals: float = 0  # As `overloaded`, by the service or by the client.


class Throttle:
    """Counts each investigator's recent calls, so a light user is never throttled. Sans-IO."""

    def __init__(self) -> None:
        self._counts = defaultdict[str, _Counts](_Counts)
        self._decayed_at_s = 0.0

    def record_call(self, investigator: str, now_s: float) -> None:
        if (elapsed_s := now_s - self._decayed_at_s) > HALF_LIFE_S:
            self._decayed_at_s, factor = now_s, 0.5 ** (elapsed_s / HALF_LIFE_S)
            for name, counts in list(self._counts.items()):
                values = [factor * each for each in (counts.calls, counts.answers, counts.refusals)]
                self._counts[name] = _Counts(*values)
                if sum(values) < 1:
                    del self._counts[name]
        self._counts[investigator].calls += 1

    def record_answer(self, investigator: str) -> None:
        self._counts[investigator].answers += 1

    def record_refusal(self, investigator: str) -> None:
        self._counts[investigator].refusals += 1

    def is_light(self, investigator: str) -> bool:
        return self._counts[investigator].calls < FREE_CALL_COUNT

    def was_refused(self, investigator: str) -> bool:
        return self._counts[investigator].refusals >= 1

    def get_send_probability(self, investigator: str) -> float:
        counts = self._counts[investigator]
        allowed_count = SENT_CALLS_PER_ANSWER * counts.answers + FREE_CALL_COUNT
        return allowed_count / (counts.answers + counts.refusals + 1)
