"""Tell a silo's broken link to its leaf from a paused silo or a busy leaf."""

import math
from collections.abc import Iterable
from itertools import islice

from fedanswer.enclave.aggregator.routes import LeafState
from fedanswer.enclave.aggregator.sessions import SiloSessions

BROKEN_LINK_DELAY_S = 0.1
MAX_PROBES = 32  # For each review.

SiloLink = tuple[LeafState, str]  # With the member.


class BrokenLinkDetector:
    """A silo that is silent at its leaf is challenged on its link to this root.

    If it confirms, and that leaf has read its sockets some time later without hearing it, the link
    is broken. All roots get the same evidence from the leaf, so they agree.
    """

    def __init__(self, sessions: SiloSessions) -> None:
        self._sessions = sessions
        self._confirmed_at_s: dict[str, float] = {}  # Of each probed member, or infinite.

    def record_confirmation(self, member: str, now_s: float) -> None:
        if member in self._confirmed_at_s:
            self._confirmed_at_s[member] = min(self._confirmed_at_s[member], now_s)

    def review_links(
        self, silent_links: Iterable[SiloLink], tick_s: float, now_s: float
    ) -> list[SiloLink]:
        """Return the broken links, and request pings of the leaves whose evidence is too old.

        A silo that resumes confirms at once, but first reads a backlog that grows with `tick_s`.
        """
        links = [each for each in silent_links if each[1] in self._sessions.connected]
        members, broken = {member for _, member in links}, []
        times_s = {name: at_s for name, at_s in self._confirmed_at_s.items() if name in members}
        for member in list(islice(members - times_s.keys(), MAX_PROBES)):
            times_s[member] = math.inf
            self._sessions.freshness.probe_link(member)
        for leaf, member in links:
            due_at_s = times_s.get(member, math.inf) + BROKEN_LINK_DELAY_S + 2 * tick_s
            if leaf.read_until_s > due_at_s:
                broken.append((leaf, member))
            elif now_s > due_at_s:
                leaf.needs_ping = True
        self._confirmed_at_s = times_s
        return broken
