"""Which silos were stopped at a time, for histories with thousands of outages and answers."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable


class OutageIndex:
    """Holds the silo, the start and the end of each outage."""

    def __init__(self, outages: Iterable[tuple[str, float, float]]) -> None:
        self._outages = list(outages)
        self._starts = sorted(start for _, start, _ in self._outages)
        self._ends = sorted(end for _, _, end in self._outages)
        self._silos_by_ranks: dict[tuple[int, int], frozenset[str]] = {}

    def list_silos(self, started_before: float, ended_after: float) -> frozenset[str]:
        """Return the silos that have such an outage."""
        ranks = bisect_left(self._starts, started_before), bisect_right(self._ends, ended_after)
        if ranks not in self._silos_by_ranks:
            self._silos_by_ranks[ranks] = frozenset(
                silo
                for silo, start, end in self._outages
                if start < started_before and end > ended_after
            )
        return self._silos_by_ranks[ranks]
