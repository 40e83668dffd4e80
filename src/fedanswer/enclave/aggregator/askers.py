"""The day's newest askers, whose names a silo may have lost with its disk. Sans-IO."""

from bisect import bisect
from collections.abc import Iterable
from itertools import accumulate, islice

from fedanswer.common.protocol.encoding import add_padding, encode_message
from fedanswer.common.protocol.fanout import SECONDS_PER_DAY, KnownAskers

MAX_ASKERS = 10_000
MAX_NAME_BYTES = 256 * 1024  # Of all encoded names in one message.
MESSAGE_CAPACITY = MAX_NAME_BYTES + 64


def encode_askers(known: KnownAskers) -> bytes:
    """Encode the newest askers that fit, at a fixed size that reveals no name's length."""
    askers = known.askers[::-1]
    count = bisect(list(accumulate(map(len, map(encode_message, askers)))), MAX_NAME_BYTES)
    content = encode_message(KnownAskers(known.timestamp_s, askers[:count]))
    return add_padding(content, MESSAGE_CAPACITY)


class AskerHistory:
    """Remembers who has asked, and which silos all of their queries excluded."""

    def __init__(self) -> None:
        self._timestamp_s = 0.0
        self._exclusions: dict[str, frozenset[str]] = {}

    def add_askers(
        self, timestamp_s: float, askers: Iterable[str], excluded_silos: frozenset[str]
    ) -> None:
        if timestamp_s // SECONDS_PER_DAY != self._timestamp_s // SECONDS_PER_DAY:
            self._exclusions = {}
        elif len(self._exclusions) > MAX_ASKERS:
            self._exclusions = dict(islice(self._exclusions.items(), MAX_ASKERS // 2, None))
        self._timestamp_s = timestamp_s
        for asker in askers:
            if earlier := self._exclusions.setdefault(asker, excluded_silos):
                self._exclusions[asker] = earlier & excluded_silos

    def get_askers(self, silo: str) -> KnownAskers:
        """Return those who sent `silo` a query, or would have if it had been connected."""
        askers = [asker for asker, excluded in self._exclusions.items() if silo not in excluded]
        return KnownAskers(self._timestamp_s, askers)
