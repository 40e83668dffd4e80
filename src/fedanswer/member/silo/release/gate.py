"""The checks that a batch must pass before it is admitted. Sans-IO."""

import math

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.fanout import MAX_CLOCK_DIFFERENCE_S
from fedanswer.common.protocol.policy import Policy, PolicyChain
from fedanswer.common.protocol.replies import get_full_excerpt_mask
from fedanswer.common.protocol.requests import select_record_format
from fedanswer.member.silo.release.batches import ReceivedBatch

POLICY_PROPAGATION_S = 3.0
TICK_INTERVAL_S = 1.0
MIN_STALL_S = 1.25 * TICK_INTERVAL_S
DISCONNECTED_OUTCOME_LINK_VERSION = 8  # An earlier root takes that outcome for a malformed reply.


class Gate:
    """Decides whether the silo may search a batch at all. `monotonic_s` is the monotonic clock."""

    def __init__(
        self, chain: PolicyChain, lowest_limit: int, monotonic_s: float, member: str = ""
    ) -> None:
        self._member = member
        self.is_paused = False
        self.is_recovering = True
        self.awaits_import = False
        self.has_stale_source = False  # It rejects no batch, but every reply reports it.
        self.lease_end_s = math.inf  # Monotonic. The stores' confirmations extend it.
        self.blocked_members: set[str] = set()
        self.word_vector_digest: str | None = None  # Of the model that searches use.
        self._chain = chain
        self._lowest_limit = lowest_limit
        self._last_tick_s = monotonic_s
        self._last_stall_s = 0.0
        self._full_excerpts: dict[int, bool] = {}  # By policy version.
        # When this process learned of each version's successor. Version 0 does not exist.
        self._superseded_s = [-math.inf] * chain.version

    @property
    def is_limit_below_minimum(self) -> bool:
        return self._lowest_limit < self._chain.policies[-1].minimum_daily_limit

    @property
    def lacks_word_vectors(self) -> bool:
        return self.word_vector_digest != self._chain.policies[-1].word_vector_digest

    @property
    def unlinked_root_outcome(self) -> Outcome:
        """The outcome of a query whose root has no verified link to this silo."""
        is_known = self._chain.current.minimum_link_version >= DISCONNECTED_OUTCOME_LINK_VERSION
        return Outcome.DISCONNECTED if is_known else Outcome.POLICY_MISMATCH

    def handle_tick(self, monotonic_s: float) -> None:
        """Call this every TICK_INTERVAL_S, so that a longer gap reveals a pause of the process."""
        self._last_stall_s = self._measure_stall(monotonic_s)
        self._last_tick_s = monotonic_s

    def handle_policy_change(self, monotonic_s: float) -> None:
        self._superseded_s += [monotonic_s] * (self._chain.version - len(self._superseded_s))

    def get_deadline(self, batch: ReceivedBatch, now_s: float, monotonic_s: float) -> float:
        """Return the monotonic time after which the aggregator cannot use a reply to `batch`.

        A batch's apparent age may be clock skew, so it counts only up to the length of a pause.
        """
        stall_s = max(self._last_stall_s, self._measure_stall(monotonic_s))
        return monotonic_s + batch.timeout_s - min(max(now_s - batch.sent_at_s, 0), stall_s)

    def has_full_excerpts(self, batch: ReceivedBatch) -> bool:
        """Return whether the policy of `batch`, or else the newest, gives this member them."""
        if (result := self._full_excerpts.get(batch.policy_version)) is None:
            policy = self._get_policy(batch)
            index = policy.member_indexes.get(self._member)
            result = index is None or bool(get_full_excerpt_mask(policy)[index])
            self._full_excerpts[policy.version] = result
        return result

    def can_report_undated_records(self, batch: ReceivedBatch) -> bool:
        """Return whether the answers to `batch` have a format with `FirstPageState`."""
        return select_record_format(self._get_policy(batch)) >= 7

    def _get_policy(self, batch: ReceivedBatch) -> Policy:
        return self._chain.get_policy(min(max(batch.policy_version, 1), self._chain.version))

    def find_rejection(
        self, batch: ReceivedBatch, now_s: float, monotonic_s: float
    ) -> Outcome | None:
        """Return the outcome of all queries of a batch that must not be searched."""
        if self.is_paused:
            return Outcome.PAUSED
        if self.is_recovering or self.awaits_import or self.lacks_word_vectors:
            return Outcome.RECOVERING
        if monotonic_s > self.lease_end_s:
            return Outcome.RECOVERING
        if not abs(now_s - batch.timestamp_s) <= MAX_CLOCK_DIFFERENCE_S:
            return Outcome.EXPIRED
        if self.is_limit_below_minimum:
            return Outcome.LIMIT_BELOW_MINIMUM
        return None if self.is_authorized(batch, now_s, monotonic_s) else Outcome.POLICY_MISMATCH

    def is_authorized(self, batch: ReceivedBatch, now_s: float, monotonic_s: float) -> bool:
        """Return whether `batch` has the newest policy, or crossed one that revokes none of it.

        Refusing every older batch would cost the queries in flight their quorum at each change.
        A member's new signing key revokes its investigators. A revoked measurement has no link.
        """
        version = batch.policy_version
        if version >= len(self._superseded_s):
            return True
        if version < 1 or monotonic_s - self._superseded_s[version] >= POLICY_PROPAGATION_S:
            return False
        old, new = self._chain.get_policy(version), self._chain.current
        allowed = {
            member.signing_key: member.name for member in new.members if member.is_active(now_s)
        }
        names = {
            member.name for member in old.members if allowed.get(member.signing_key) == member.name
        }
        askers = {asker.partition("/")[0] for asker in batch.list_askers()}
        return batch.top_k <= new.top_k and askers <= names

    def _measure_stall(self, monotonic_s: float) -> float:
        gap_s = monotonic_s - self._last_tick_s
        return gap_s if gap_s > MIN_STALL_S else 0.0
