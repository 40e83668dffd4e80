"""The checks that a batch must pass before it is admitted. Sans-IO."""

from fedanswer.errors import ProtocolError
from fedanswer.protocol.answer import Outcome
from fedanswer.protocol.encoding import decode_message
from fedanswer.protocol.fanout import MAX_BATCH_QUERIES, SearchBatch
from fedanswer.protocol.policy import MAX_TOP_K, PolicyChain
from fedanswer.protocol.search import TERM_CAPACITIES, get_plans_dtype

MAX_CLOCK_DIFFERENCE_S = 60
POLICY_PROPAGATION_S = 3.0
TICK_INTERVAL_S = 1.0
MIN_STALL_S = 1.25 * TICK_INTERVAL_S


def decode_batch(payload: bytes) -> SearchBatch:
    """Return a batch whose fields agree with its shape, or raise ProtocolError."""
    batch = decode_message(payload, SearchBatch)
    query_count, term_count, top_k = batch.shape
    if not (
        0 < query_count <= MAX_BATCH_QUERIES
        and 0 < term_count <= query_count * TERM_CAPACITIES[-1]
        and 0 < top_k <= MAX_TOP_K
        and query_count == len(batch.askers) == len(batch.purposes) == len(batch.keywords)
        and len(batch.plans) == get_plans_dtype(batch.shape).itemsize
        and not [asker for asker in batch.askers if "/" not in asker]
    ):
        raise ProtocolError("malformed_plan", f"The batch does not match shape={batch.shape}")
    return batch


class Gate:
    """Decides whether the silo may search a batch at all. `monotonic_s` is the monotonic clock."""

    def __init__(self, chain: PolicyChain, lowest_limit: int, monotonic_s: float) -> None:
        self.is_paused = False
        self.is_recovering = True
        self.clock_difference_s = 0.0  # Between this machine and the latest batch.
        self._chain = chain
        self._lowest_limit = lowest_limit
        self._last_tick_s = monotonic_s
        self._last_stall_s = 0.0
        self._policy_changed_s = -POLICY_PROPAGATION_S

    @property
    def is_limit_below_minimum(self) -> bool:
        return self._lowest_limit < self._chain.current.minimum_daily_limit

    def handle_tick(self, monotonic_s: float) -> None:
        """Call this every TICK_INTERVAL_S, so that a longer gap reveals a pause of the process."""
        self._last_stall_s = self._measure_stall(monotonic_s)
        self._last_tick_s = monotonic_s

    def handle_policy_change(self, monotonic_s: float) -> None:
        self._policy_changed_s = monotonic_s

    def get_deadline(self, batch: SearchBatch, now_s: float, monotonic_s: float) -> float:
        """Return the monotonic time after which the aggregator cannot use a reply to `batch`.

        A batch's apparent age may be clock skew, so it counts only up to the length of a pause.
        """
        stall_s = max(self._last_stall_s, self._measure_stall(monotonic_s))
        return monotonic_s + batch.timeout_s - min(max(now_s - batch.timestamp_s, 0), stall_s)

    def find_rejection(
        self, batch: SearchBatch, now_s: float, monotonic_s: float
    ) -> Outcome | None:
        """Return the outcome of all queries of a batch that must not be searched."""
        if self.is_paused:
            return Outcome.PAUSED
        if self.is_recovering:
            return Outcome.RECOVERING
        self.clock_difference_s = now_s - batch.timestamp_s
        if not abs(self.clock_difference_s) <= MAX_CLOCK_DIFFERENCE_S:
            return Outcome.EXPIRED
        if self.is_limit_below_minimum:
            return Outcome.LIMIT_BELOW_MINIMUM
        is_outdated = batch.policy_version < self._chain.version
        if is_outdated and not self._is_concurrent_with_change(batch, now_s, monotonic_s):
            return Outcome.POLICY_MISMATCH
        return None

    def _measure_stall(self, monotonic_s: float) -> float:
        gap_s = monotonic_s - self._last_tick_s
        return gap_s if gap_s > MIN_STALL_S else 0.0

    def _is_concurrent_with_change(
        self, batch: SearchBatch, now_s: float, monotonic_s: float
    ) -> bool:
        """Return whether `batch` crossed the newest policy on the wire, and that policy allows it.

        Refusing it would cost the queries in flight their quorum at every policy change.
        """
        active = {member.name for member in self._chain.current.members if member.is_active(now_s)}
        is_recent = monotonic_s - self._policy_changed_s < POLICY_PROPAGATION_S
        return is_recent and all(asker.partition("/")[0] in active for asker in batch.askers)
