"""The day's newest askers, whose names a silo may have lost with its disk. Sans-IO."""

from bisect import bisect
from collections.abc import Iterable
from itertools import accumulate, islice

import msgspec

from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY, KnownAskers

MAX_ASKERS = 10_000
MAX_DAY_COUNT = 2  # Around midnight, the replicas' clocks disagree on the day.
MAX_NAME_BYTES = 256 * 1024  # Of all encoded names in one message.
ENVELOPE_BYTES = 64


class AskerReport(msgspec.Struct, frozen=True, array_like=True):
    """Askers of the day of `timestamp_s`, oldest first, each with the silos that it excluded."""

    timestamp_s: float
    exclusions: dict[str, frozenset[str]]


def _count_fitting_items(items: Iterable[object]) -> int:
    return bisect(list(accumulate(map(len, map(encode_message, items)))), MAX_NAME_BYTES)


def encode_askers(known: KnownAskers) -> bytes:
    """Encode the newest askers that fit, at a fixed size that reveals no name's length."""
    askers = known.askers[::-1]
    content = encode_message(KnownAskers(known.timestamp_s, askers[: _count_fitting_items(askers)]))
    return add_padding(content, MAX_NAME_BYTES + ENVELOPE_BYTES)


class AskerHistory:
    """Remembers who has asked, and which silos all of their queries excluded."""

    def __init__(self) -> None:
        self._days: dict[float, dict[str, frozenset[str]]] = {}  # The last updated one is last.

    def add_report(self, report: AskerReport) -> None:
        exclusions = self._days.pop(day := report.timestamp_s // SECONDS_PER_DAY, {})
        if len(exclusions) > MAX_ASKERS:
            exclusions = dict(islice(exclusions.items(), len(exclusions) - MAX_ASKERS // 2, None))
        for asker, excluded in report.exclusions.items():
            if earlier := exclusions.setdefault(asker, excluded):
                exclusions[asker] = earlier & excluded
        self._days[day] = exclusions
        if len(self._days) > MAX_DAY_COUNT:
            del self._days[next(iter(self._days))]

    def get_askers(self, silo: str, now_s: float) -> KnownAskers:
        """Return those who sent `silo` a query today, or would have if it had been connected."""
        exclusions = self._days.get(now_s // SECONDS_PER_DAY, {})
        return KnownAskers(now_s, [name for name, each in exclusions.items() if silo not in each])

    def encode_day_report(self, now_s: float) -> bytes | None:
        """Encode today's newest askers as an AskerReport of a fixed size, if there are any."""
        if not (items := list(self._days.get(now_s // SECONDS_PER_DAY, {}).items())):
            return None
        newest = dict(items[len(items) - _count_fitting_items(reversed(items)) :])
        content = encode_message(AskerReport(now_s, newest))
        return add_padding(content, MAX_NAME_BYTES + ENVELOPE_BYTES)
