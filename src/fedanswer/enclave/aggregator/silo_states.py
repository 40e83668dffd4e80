"""What a root knows of all silos between batches: who is connected, silent or lagging."""

import asyncio
import math
import time
from itertools import compress

import numpy as np

from fedanswer.common.protocol.answer import Outcome
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.enclave.aggregator.broken_links import MAX_PROBES
from fedanswer.enclave.aggregator.deadline import SiloMonitor
from fedanswer.enclave.aggregator.roster import Mask, Roster
from fedanswer.enclave.aggregator.sessions import SiloSession, SiloSessions

RECONNECTION_TIMEOUT_S = 1.0


class SiloStates:
    """`absences` has the outcome of each silo that cannot be asked, and TIMEOUT for the others."""

    def __init__(self, chain: PolicyChain, sessions: SiloSessions) -> None:
        self._chain = chain
        self._sessions = sessions
        self._last_sessions: dict[str, SiloSession] = {}  # The latest with a boot, open or not.
        self._reset_arrays()
        chain.listeners.append(self._handle_policy_change)

    def update_silo(self, member: str) -> bool:
        """Apply a change of `member`'s sessions. Return whether it has a new boot."""
        if (silo := self._chain.current.member_indexes.get(member)) is None:
            return False
        self.absences[silo] = self._get_absence(member)
        session, previous = self._sessions.connected.get(member), self._last_sessions.get(member)
        if session is None or session is previous:
            return False
        self._last_sessions[member] = session
        self.monitor.reset_silence(silo)
        self.monitor.heard_at_s[silo], self._is_probed[silo] = -math.inf, False
        if is_new_boot := previous is None or previous.boot != session.boot:
            self.monitor.reset_lag(silo)
        return is_new_boot

    def record_confirmation(self, member: str, has_batches: bool) -> None:
        """Without open batches, no report will end the silo's silence."""
        if (silo := self._chain.current.member_indexes.get(member)) is not None:
            self.monitor.heard_at_s[silo], self._is_probed[silo] = time.monotonic(), False
            if not has_batches:
                self.monitor.reset_silence(silo)

    def probe_silent_silos(self) -> None:
        """Challenge those that have let a batch expire, so that a stall ends without questions."""
        is_silent = (self.monitor.silent_since_s < math.inf) & self.get_connected()
        for silo in np.flatnonzero(is_silent & ~self._is_probed)[:MAX_PROBES]:
            self._is_probed[silo] = True
            self._sessions.freshness.probe_link(self._names[silo])

    def list_names(self, mask: Mask) -> list[str]:
        return list(compress(self._chain.current.member_names, mask)) if mask.any() else []

    def get_connected(self, roster: Roster | None = None) -> Mask:
        """`roster` is the current one, unless it is given."""
        if roster is None or roster.policy.member_names is self._chain.current.member_names:
            return np.equal(self.absences, Outcome.TIMEOUT.value)
        return np.array([name in self._sessions.connected for name in roster.policy.member_names])

    def get_reachable(self, since_s: float) -> Mask:
        """Omit those that are silent since `since_s`: a link that drops packets stays open."""
        return self.get_connected() & (self.monitor.silent_since_s > since_s)

    def get_heard(self, since_s: float) -> Mask:
        return self.get_connected() & (self.monitor.heard_at_s > since_s)

    def has_heard_quorum(self, since_s: float) -> bool:
        return bool(np.count_nonzero(self.get_heard(since_s)) >= self._chain.current.quorum)

    def get_lagging(self) -> Mask:
        return self.get_connected() & ~self.monitor.get_keeping_up()

    async def wait_for_reconnections(self, excluded: frozenset[str], deadline_s: float) -> None:
        """Wait while a quorum without `excluded` lacks only silos whose links have just closed."""
        connected, quorum = self._sessions.connected.keys(), self._chain.current.quorum
        while (missing_count := quorum - len(connected) + len(connected & excluded)) > 0:
            since_s = (now_s := time.monotonic()) - RECONNECTION_TIMEOUT_S
            recent = {n for n, at_s in self._sessions.disconnected_at_s.items() if at_s > since_s}
            if len(recent - excluded) < missing_count or now_s >= deadline_s:
                return
            await asyncio.sleep(RECONNECTION_TIMEOUT_S / 20)

    def _get_absence(self, member: str) -> Outcome:
        if member in self._sessions.connected:
            return Outcome.TIMEOUT
        return Outcome.RECOVERING if member in self._sessions.active else Outcome.DISCONNECTED

    def _handle_policy_change(self) -> None:
        if self._chain.current.member_names != self._names:
            self._reset_arrays()

    def _reset_arrays(self) -> None:
        """Batches of an earlier roster keep its monitor."""
        self._names = self._chain.current.member_names
        self.absences = np.array(list(map(self._get_absence, self._names)), np.uint8)
        self.monitor = SiloMonitor(len(self._names))
        self._is_probed = np.zeros(len(self._names), np.bool_)
