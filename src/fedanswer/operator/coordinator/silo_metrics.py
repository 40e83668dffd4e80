"""Each member's metrics, summed over the aggregators."""

from collections import defaultdict
from collections.abc import Mapping

SiloValues = Mapping[str, Mapping[str, float]]  # By metric, and then by member.


class SiloMetricTotals:
    """A series for each pair of aggregator and member would be 600,000 with 2,700 members.

    A counter in `totals` keeps the counts of an aggregator that restarts or is unreachable.
    """

    def __init__(self) -> None:
        self.totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self.connected_counts: dict[str, float] = {}  # By aggregator.
        self._values: dict[tuple[str, str], Mapping[str, float]] = {}

    def record_values(self, address: str, metrics: SiloValues) -> None:
        """Replace the values of `address`. A gauge that `metrics` lacks falls to 0."""
        gauges: SiloValues = {name: {} for name in self.totals if not name.endswith("_total")}
        for name, values in {**gauges, **metrics}.items():
            previous, totals = self._values.get((address, name), {}), self.totals[name]
            self._values[address, name] = values
            if values != previous:
                for silo in values.keys() | previous.keys():
                    value, old_value = values.get(silo, 0), previous.get(silo, 0)
                    is_reset = name not in gauges and value < old_value
                    totals[silo] += value if is_reset else value - old_value
        self.connected_counts[address] = sum(metrics.get("silo_connected", {}).values())
