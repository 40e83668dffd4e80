"""What a leaf tells all roots about itself and its silos, so that they choose the same routes."""

import math
import time
from collections.abc import Iterable
from statistics import median_high

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.enclave.aggregator.peer_messages import (
    AVOIDANCE_S,
    LeafStatus,
    PeerKind,
    PeerLink,
    get_measurement,
)
from fedanswer.enclave.aggregator.roster import Roster, get_roster
from fedanswer.enclave.aggregator.sessions import SiloSession, SiloSessions

VOTE_LIFETIME_S = 2.0
# A new leaf is busy with handshakes, so it reports that it is slow until they end or pause.
JOIN_PAUSE_S, MAX_JOIN_S = 1.0, 20.0


class StatusPublisher:
    """`roots` has each root's link, with the last status that it was sent."""

    def __init__(self, chain: PolicyChain, sessions: SiloSessions, own_code: str) -> None:
        self.roots: dict[PeerLink, LeafStatus | None] = {}
        self.roster = get_roster(chain)
        self.is_withdrawn = False
        self.silent_silos = 0  # A bitmap.
        self._chain = chain
        self._sessions = sessions
        self._own_code = own_code
        self._silos: dict[str, int] = {}  # Bitmaps of those that may reach roots, by measurement.
        self._published: object = None  # What all of `roots` were last sent.
        self._votes: dict[PeerLink, tuple[float, float]] = {}  # Cast at, and slow until.
        self._slow_until_s = -math.inf
        self._started_at_s, self._joined_at_s = time.monotonic(), math.inf
        sessions.change_listeners.append(self._handle_silo_change)
        chain.listeners.append(self._handle_policy_change)

    @property
    def is_joining(self) -> bool:
        return time.monotonic() < self._joined_at_s

    def add_root(self, link: PeerLink) -> None:
        self.roots.setdefault(link)
        self.send_statuses([link])

    def remove_root(self, link: PeerLink) -> None:
        self.roots.pop(link, None)
        self._votes.pop(link, None)

    def record_vote(self, link: PeerLink, slow_s: float, now_s: float) -> None:
        self._votes[link] = now_s, now_s + slow_s

    def count_votes(self, now_s: float) -> None:
        votes = [end_s for at_s, end_s in self._votes.values() if now_s < at_s + VOTE_LIFETIME_S]
        self._slow_until_s = max(self._slow_until_s, median_high(votes or [-math.inf]))

    def get_silos(self, link: PeerLink, roster: Roster) -> int:
        """Return a bitmap of the connected silos that the root of `link` may reach."""
        code = get_measurement(link)
        if roster.policy.version != self.roster.policy.version:
            return self._find_silos(code, roster)
        if code not in self._silos:
            self._silos[code] = self._find_silos(code, roster)
        return self._silos[code]

    def send_statuses(self, links: Iterable[PeerLink] = ()) -> None:
        """Send each changed status to `links`, or else to all roots."""
        version, size = self.roster.policy.version, self.roster.bitmap_size
        slow_s = self._slow_until_s - time.monotonic()
        flags = self.is_withdrawn, self.is_joining or slow_s > 0, slow_s > AVOIDANCE_S
        state = version, self.silent_silos, flags, *self._silos.values()
        if state != self._published:
            self._published = None if links else state
        elif not links:
            return
        silent = self.silent_silos.to_bytes(size, "little")
        for link in links or self.roots:
            bits = 0 if self.is_withdrawn else self.get_silos(link, self.roster)
            silos = bits.to_bytes(size, "little")
            status = LeafStatus(version, silos, silent, *flags)
            if status != self.roots[link]:
                self.roots[link] = status
                link.send(PeerKind.LEAF_STATUS, encode_message(status))

    def _may_reach(self, code: str, session: SiloSession | None) -> bool:
        """P6: a silo has itself verified the code of every root that gets its replies."""
        return session is not None and (code == self._own_code or code in session.other_code)

    def _find_silos(self, code: str, roster: Roster) -> int:
        sessions = enumerate(map(self._sessions.connected.get, roster.policy.member_names))
        return sum(1 << silo for silo, session in sessions if self._may_reach(code, session))

    def _handle_silo_change(self, member: str) -> None:
        if (now_s := time.monotonic()) < self._joined_at_s:
            is_complete = len(self._sessions.connected) >= self.roster.count
            end_s = min(now_s + JOIN_PAUSE_S, self._started_at_s + MAX_JOIN_S)
            self._joined_at_s = -math.inf if is_complete else end_s
        if (silo := self.roster.policy.member_indexes.get(member)) is not None:
            session, bit = self._sessions.connected.get(member), 1 << silo
            for code, silos in self._silos.items():
                self._silos[code] = silos | bit if self._may_reach(code, session) else silos & ~bit

    def _handle_policy_change(self) -> None:
        self.roster, self.silent_silos, self._silos = get_roster(self._chain), 0, {}
        self.send_statuses()
