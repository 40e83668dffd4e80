"""Adaptive throttling: a refusal costs an aggregator CPU time, so the client refuses first."""

from collections import defaultdict

HALF_LIFE_S = 1.0
SENT_CALLS_PER_ANSWER = 1.5
FREE_CALL_COUNT = 4


class Throttle:
    """Counts each investigator's recent outcomes, so a light user is never throttled. Sans-IO."""

    def __init__(self) -> None:
        self._counts = defaultdict[str, list[float]](lambda: [0, 0])  # Answered, overloaded.
        self._halved_at_s = 0.0

    def decay_counts(self, now_s: float) -> None:
        if (elapsed_s := now_s - self._halved_at_s) > HALF_LIFE_S:
            self._halved_at_s, factor = now_s, 0.5 ** (elapsed_s / HALF_LIFE_S)
            for name, counts in list(self._counts.items()):
                counts[:] = (factor * count for count in counts)
                if sum(counts) < 1:
                    del self._counts[name]

    def record_outcome(self, investigator: str, is_overloaded: bool) -> None:
        self._counts[investigator][is_overloaded] += 1

    def was_refused(self, investigator: str) -> bool:
        return investigator in self._counts and self._counts[investigator][1] >= 1

    def get_send_probability(self, investigator: str) -> float:
        answered, overloaded = self._counts.get(investigator, (0, 0))
        return (SENT_CALLS_PER_ANSWER * answered + FREE_CALL_COUNT) / (answered + overloaded + 1)
