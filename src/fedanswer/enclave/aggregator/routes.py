"""Which leaf a root uses for each silo, and which leaves it avoids. Sans-IO."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.attestation.enclave import VerifiedEnclave
from fedanswer.enclave.aggregator.peer_messages import (
    AVOIDANCE_S,
    FAILURE_VOTE_S,
    LeafStatus,
    PeerKind,
    PeerLink,
)
from fedanswer.enclave.aggregator.roster import Mask, Roster, pack_bitmap, unpack_bitmap

REVIEW_INTERVAL_S = 0.05
MIN_SILOS_PER_LEAF = 40  # Every leaf in use costs each root's batch a report.
# A leaf is pinged after so long without a message, and otherwise SAMPLE_FACTOR times less often.
PING_INTERVAL_PER_LEAF_S, SAMPLE_FACTOR = 0.005, 6
# The usual round trip is the median of the leaves' recent peaks, so all timeouts grow with load.
PEAK_DECAY, MAX_PEAK_S = 0.8, 0.5  # The first is for each ping.
LEAF_TIMEOUT_S = 0.2  # Beyond twice the usual round trip.
# First answers wait for no single one of so many leaves, so a starved one is given more time. A
# root that alone avoids a leaf doubles its silos' frames, so it does that only until the vote.
MANY_LEAVES, MANY_LEAVES_TIMEOUT_S, VOTE_DURATION_S = 12, 0.7, 1.0
# Until then, a root hedges: it asks the silos of a leaf that alone is silent through others. It
# does that for few leaves at a time, and once in AVOIDANCE_S for each (journal/failover.md).
HEDGE_TIMEOUT_S = 0.1  # Beyond twice the usual round trip.
# A ping is late after twice the usual round trip and LATE_PING_S. It adds 1 to the leaf's score,
# and any other subtracts TIMELY_PING_CREDIT.
LATE_PING_S, TIMELY_PING_CREDIT, SLOW_SCORE = 0.05, 0.25, 3
LEAVES_PER_SLOW_LEAF = 8  # If more are slow, moving their silos would overload the others.
LONG_SILENCE_S = 1.0  # After a partition, a leaf's links to silos resume up to seconds apart.
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


@dataclass(slots=True, eq=False)
class LeafState:
    """What a root knows of one leaf. At most one ping is outstanding."""

    number: int
    link: PeerLink
    peer: VerifiedEnclave
    status: LeafStatus | None = None
    # Its `silos`, from the last status whose policy this root has.
    reach: tuple[Roster, bytes] | None = None
    held_frames: list[tuple[PeerKind, bytes, int]] = field(default_factory=list)
    sent_at_s: float = -math.inf  # Of the last section with recipients.
    pinged_at_s: float = -math.inf
    has_ping: bool = False
    needs_ping: bool = False
    # `status` reflects every frame that silos sent the leaf before this time. It is that of the
    # ping before the last answered one, which the leaf may have read ahead of such frames.
    read_until_s: float = -math.inf
    answered_ping_at_s: float = -math.inf
    silence_s: float = 0.0  # Since the ping or a later message, without this process's pauses.
    heard_at_s: float = -math.inf
    peak_round_trip_s: float = 0.0
    slow_score: float = 0.0
    slow_until_s: float = -math.inf  # This root's vote.
    avoided_until_s: float = -math.inf
    hedged_at_s: float = -math.inf
    overdue_at_s: float = -math.inf

    @property
    def is_withdrawn(self) -> bool:
        return bool(self.status and self.status.is_withdrawn)

    @property
    def has_failed(self) -> bool:
        return bool(self.status and self.status.has_failed)

    @property
    def is_starved(self) -> bool:
        """Whether its latest pings were late, and it has yet to report that it is slow."""
        return self.slow_score >= SLOW_SCORE and not (self.status and self.status.is_slow)

    @property
    def queued_bytes(self) -> int:
        return self.link.queued_bytes + sum(len(payload) for _, payload, _ in self.held_frames)

    def get_reachable(self, roster: Roster) -> Mask:
        """Return which silos of `roster` it reaches. Its status may be of another policy."""
        if not self.reach:
            return np.zeros(roster.count, np.bool_)
        own_roster, bitmap = self.reach
        is_reachable = unpack_bitmap(bitmap, own_roster.count)
        if own_roster is roster:
            return is_reachable
        return np.isin(roster.name_hashes, own_roster.name_hashes[is_reachable])

    def send_frame(self, kind: PeerKind, payload: bytes = b"", policy_version: int = 0) -> None:
        """Send it after all earlier ones, once the leaf's status has `policy_version`."""
        if self.held_frames or (self.status and self.status.policy_version < policy_version):
            self.held_frames.append((kind, payload, policy_version))
        else:
            self.link.send(kind, payload)


class Routes(NamedTuple):
    """Each silo's `LeafState.number`, and the same as a bitmap for each of `leaves`."""

    leaves: tuple[LeafState, ...]
    numbers: NDArray[np.int64]
    bitmaps: NDArray[np.uint8]


class Router:
    """Ranks the leaves for each silo by rendezvous hashing, so all roots choose the same one.

    A silo's second leaf is on another replica than its first. The last resort is the root's own
    leaf, which has every link that the root has. A root only votes that a leaf is slow, and the
    leaf's status decides, because a silo gets a frame from each leaf that any root chooses.
    """

    def __init__(self, own: VerifiedEnclave) -> None:
        self.leaves: dict[PeerLink, LeafState] = {}
        self.serving: tuple[LeafState, ...] = ()  # The root's own, and all that have not withdrawn.
        self.avoided: set[LeafState] = set()
        self.silent: set[LeafState] = set()  # Some of `avoided`, as is the next.
        self.hedged: set[LeafState] = set()  # Not yet `silent`, so their reports may still come.
        self._own_key = own.signing_key
        self._numbers = count()
        self.usual_round_trip_s = 0.0
        self._reviewed_at_s = self._cut_off_at_s = -math.inf
        self._broken_links: dict[tuple[int, str], float] = {}  # Until when, by leaf and member.
        self._routes: dict[tuple[Roster, tuple[LeafState, ...]], Routes] = {}

    def add_leaf(self, link: PeerLink, peer: VerifiedEnclave) -> None:
        self.leaves[link] = LeafState(next(self._numbers), link, peer)
        self._reset_routes()

    def remove_leaf(self, leaf: LeafState) -> None:
        del self.leaves[leaf.link]
        self._reset_routes()

    def record_status(self, leaf: LeafState, status: LeafStatus, roster: Roster | None) -> None:
        """`roster` is that of `status`. Call this again once a missing one is known."""
        previous = leaf.reach, leaf.is_withdrawn, leaf.status and leaf.status.is_slow
        leaf.status, leaf.reach = status, (roster, status.silos) if roster else leaf.reach
        if previous != (leaf.reach, status.is_withdrawn, status.is_slow):
            self._reset_routes()
        frames, leaf.held_frames = leaf.held_frames, []
        for frame in frames:
            leaf.send_frame(*frame)

    def iterate_silent_links(self, roster: Roster) -> Iterator[tuple[LeafState, str]]:
        """Yield each leaf with the members that are silent there, unless that link is avoided."""
        for leaf in self.leaves.values():
            if leaf.status and leaf.status.policy_version == roster.policy.version:
                bits = int.from_bytes(leaf.status.silent_silos, "little")
                for silo in roster.list_indexes(bits) if bits else ():
                    member = roster.policy.member_names[silo]
                    if (leaf.number, member) not in self._broken_links:
                        yield leaf, member

    def record_broken_link(self, leaf_number: int, member: str, now_s: float) -> None:
        self._broken_links[leaf_number, member] = now_s + AVOIDANCE_S
        self._routes.clear()

    def record_overdue_leaves(self, numbers: list[int], now_s: float) -> None:
        """Each is given up until it has read this root's vote, and once in AVOIDANCE_S."""
        for leaf in self.leaves.values():
            if leaf.number in numbers and leaf.peer.signing_key != self._own_key:
                leaf.slow_until_s, leaf.needs_ping = now_s + FAILURE_VOTE_S, True
                if now_s > leaf.overdue_at_s + AVOIDANCE_S:
                    leaf.overdue_at_s = now_s

    def record_ping_response(self, leaf: LeafState, now_s: float) -> None:
        leaf.has_ping, round_trip_s = False, now_s - leaf.pinged_at_s
        leaf.read_until_s, leaf.answered_ping_at_s = leaf.answered_ping_at_s, leaf.pinged_at_s
        leaf.peak_round_trip_s = max(
            min(round_trip_s, MAX_PEAK_S), PEAK_DECAY * leaf.peak_round_trip_s
        )
        is_late = round_trip_s > 2 * self.usual_round_trip_s + LATE_PING_S
        score = leaf.slow_score + (1 if is_late else -TIMELY_PING_CREDIT)
        leaf.slow_score = min(max(score, 0), SLOW_SCORE)
        if score >= SLOW_SCORE:
            leaf.slow_until_s = max(leaf.slow_until_s, now_s + AVOIDANCE_S)

    def pop_due_pings(self, now_s: float) -> list[LeafState]:
        """Return the leaves that the caller must ping."""
        interval_s, due = PING_INTERVAL_PER_LEAF_S * len(self.serving), []
        for leaf in self._list_monitored(now_s):
            due_at_s = leaf.pinged_at_s + SAMPLE_FACTOR * interval_s
            is_due = leaf.needs_ping or now_s >= min(leaf.heard_at_s + interval_s, due_at_s)
            if is_due and not leaf.has_ping:
                leaf.has_ping, leaf.needs_ping = True, False
                leaf.pinged_at_s, leaf.silence_s = now_s, 0.0
                due.append(leaf)
        return due

    def review_leaves(self, now_s: float) -> None:
        """Call this every REVIEW_INTERVAL_S after reading, to update `avoided` and its subsets.

        At most half are avoided: if most are silent, the fault is probably this root's.
        """
        leaves = self._list_monitored(now_s)
        step_s = min(max(now_s - self._reviewed_at_s, REVIEW_INTERVAL_S), 2 * REVIEW_INTERVAL_S)
        self._reviewed_at_s = now_s
        self.usual_round_trip_s = median_low([each.peak_round_trip_s for each in leaves] or [0.0])
        has_many, silent, resumed, hedged = len(leaves) >= MANY_LEAVES, [], [], []
        max_slow_count = max(len(leaves) // LEAVES_PER_SLOW_LEAF, 1)
        for leaf in leaves:
            leaf.silence_s += step_s * leaf.has_ping
        timeout_s, avoidance_s = LEAF_TIMEOUT_S + 2 * self.usual_round_trip_s, AVOIDANCE_S
        if has_many:  # A silence that most leaves share is no failure of any.
            usual_s = median_low(max(each.peak_round_trip_s, each.silence_s) for each in leaves)
            timeout_s, avoidance_s = MANY_LEAVES_TIMEOUT_S + 2 * usual_s, VOTE_DURATION_S
            late = [each for each in leaves if each.silence_s >= HEDGE_TIMEOUT_S + 2 * usual_s]
            for leaf in late:
                is_due = len(late) <= max_slow_count and now_s > leaf.hedged_at_s + AVOIDANCE_S
                if leaf in self.hedged or (is_due and leaf.peer.signing_key != self._own_key):
                    leaf.hedged_at_s = now_s
                    hedged.append(leaf)
        elif sum(each.silence_s > LONG_SILENCE_S for each in leaves) > len(leaves) // 2:
            self._cut_off_at_s = now_s
        overdue = [each for each in leaves if each.answered_ping_at_s < each.overdue_at_s]
        overdue = sorted(overdue, key=lambda leaf: leaf.overdue_at_s)[:max_slow_count]
        is_rejoining = now_s < self._cut_off_at_s + 2 * LONG_SILENCE_S
        for leaf in leaves:
            if is_own := leaf.peer.signing_key == self._own_key:  # It was cut off with this root.
                leaf.avoided_until_s = self._cut_off_at_s + AVOIDANCE_S
            if not is_own and leaf.silence_s >= timeout_s:
                silent.append(leaf)
                if has_many or (leaf.silence_s > LONG_SILENCE_S and not is_rejoining):
                    leaf.slow_until_s = now_s + (FAILURE_VOTE_S if has_many else AVOIDANCE_S)
                    leaf.avoided_until_s = now_s + avoidance_s
            elif leaf in overdue:
                silent.append(leaf)
                leaf.avoided_until_s = now_s + VOTE_DURATION_S
            elif leaf.is_starved and not (is_own or has_many):  # It is slow to count the votes too.
                silent.append(leaf)
            elif now_s < leaf.avoided_until_s:
                resumed.append(leaf)
        silent.sort(key=lambda leaf: leaf.silence_s < timeout_s)  # A starved one still reports.
        resumed.sort(key=lambda leaf: -leaf.avoided_until_s)  # The last to resume is the worst.
        slow = [each for each in leaves if each.status and each.status.is_slow]
        slow.sort(key=lambda leaf: (not leaf.has_failed, leaf.peer.signing_key))
        if has_many:
            slow, resumed = list(dict.fromkeys(slow + resumed)), []
        del slow[max_slow_count:]
        avoided = set(list(dict.fromkeys(silent + hedged + resumed + slow))[: len(leaves) // 2])
        broken_links = {key: end_s for key, end_s in self._broken_links.items() if end_s > now_s}
        if avoided != self.avoided or broken_links != self._broken_links:
            self._routes.clear()
        self.avoided, self.silent = avoided, avoided.intersection(silent)
        self.hedged, self._broken_links = avoided.intersection(hedged) - self.silent, broken_links

    def get_routes(self, roster: Roster, leaves: tuple[LeafState, ...]) -> Routes:
        """Choose among `leaves`, which include the root's own."""
        if (roster, leaves) not in self._routes:
            self._routes[roster, leaves] = self._compute_routes(roster, leaves)
        return self._routes[roster, leaves]

    def _list_monitored(self, now_s: float) -> list[LeafState]:
        """A leaf that has withdrawn may still owe reports."""
        return [
            leaf
            for leaf in self.leaves.values()
            if leaf in self.serving or now_s < leaf.sent_at_s + AVOIDANCE_S
        ]

    def _reset_routes(self) -> None:
        self._routes.clear()
        self.serving = tuple(
            leaf
            for leaf in self.leaves.values()
            if not leaf.is_withdrawn or leaf.peer.signing_key == self._own_key
        )

    def _compute_routes(self, roster: Roster, leaves: tuple[LeafState, ...]) -> Routes:
        key_hashes = np.frombuffer(b"".join(each.peer.signing_key[:8] for each in leaves), "<u8")
        ranks = (key_hashes[:, None] ^ roster.name_hashes) * _MULTIPLIER
        ranks = (ranks ^ ranks >> np.uint64(32)) * _MULTIPLIER >> np.uint64(4)
        # Each criterion sets a higher bit of the rank than the one before.
        is_withdrawn = np.array([each.is_withdrawn for each in leaves])
        used_count = math.ceil(roster.count / MIN_SILOS_PER_LEAF)
        ranks[np.lexsort((key_hashes, is_withdrawn))[:used_count]] |= np.uint64(1 << 60)
        ranks[is_withdrawn] = 0
        rows, firsts = np.arange(len(leaves))[:, None], ranks.argmax(axis=0)
        slots = np.array([each.peer.slot for each in leaves])
        is_apart = (rows == firsts) | (slots[:, None] != slots[firsts])
        is_apart[is_withdrawn] = False
        is_reachable = np.zeros(ranks.shape, np.bool_)
        for row, leaf in enumerate(leaves):
            is_reachable[row] = leaf.peer.signing_key == self._own_key or leaf.get_reachable(roster)
        is_healthy = np.ones_like(is_reachable)
        is_healthy[[each in self.avoided for each in leaves]] = False
        numbers = [each.number for each in leaves]
        for number, member in self._broken_links:
            if number in numbers and member in roster.policy.member_indexes:
                is_healthy[numbers.index(number), roster.policy.member_indexes[member]] = False
        for bit, criterion in enumerate((is_apart, is_healthy, is_reachable), 61):
            ranks |= criterion * np.uint64(1 << bit)
        chosen = ranks.argmax(axis=0)
        return Routes(leaves, np.array(numbers)[chosen], pack_bitmap(rows == chosen))
