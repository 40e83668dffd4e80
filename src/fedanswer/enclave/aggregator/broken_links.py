"""Tell a silo's broken link to its leaf from a paused silo or a busy leaf."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import islice

from fedanswer.enclave.aggregator.roster import MAX_SMALL_ROSTER, get_tick_s
from fedanswer.enclave.aggregator.routes import LeafState
from fedanswer.enclave.aggregator.sessions import SiloSessions

BROKEN_LINK_DELAY_S = 0.1
# On a large roster some machines are always starved, and one silo holds up no first answer. There a
# silo must confirm promptly and stay silent for longer, and all roots decide at the same few times.
PROMPT_CONFIRMATION_S, LARGE_BROKEN_LINK_DELAY_S, DECISION_INTERVAL_S = 0.3, 1.0, 2.0
MAX_PROBES = 32  # For each review.

SiloLink = tuple[LeafState, str]  # With the member.


@dataclass(slots=True)
class _Probe:
    sent_at_s: float
    confirmed_at_s: float = math.inf


class BrokenLinkDetector:
    """A silo that is silent at its leaf is challenged on its link to this root.

    If it confirms, and that leaf has read its sockets some time later without hearing it, the link
    is broken. All roots get the same evidence from the leaf, so they agree.
    """

    def __init__(self, sessions: SiloSessions) -> None:
        self._sessions = sessions
        self._probes: dict[str, _Probe] = {}  # By member.
        self._interval_number = 0.0

    def record_confirmation(self, member: str, now_s: float) -> None:
        if probe := self._probes.get(member):
            probe.confirmed_at_s = min(probe.confirmed_at_s, now_s)

    def review_links(
        self, silent_links: Iterable[SiloLink], member_count: int, now_s: float, wall_time_s: float
    ) -> list[SiloLink]:
        """Return the broken links, and request pings of the leaves whose evidence is too old.

        A silo that resumes confirms at once, but first reads a backlog that grows with the tick.
        """
        delay_s = BROKEN_LINK_DELAY_S + 2 * get_tick_s(member_count, is_shortest=True)
        max_round_trip_s, may_decide = math.inf, True
        if member_count > MAX_SMALL_ROSTER:
            delay_s, max_round_trip_s = LARGE_BROKEN_LINK_DELAY_S, PROMPT_CONFIRMATION_S
            number = wall_time_s // DECISION_INTERVAL_S
            may_decide, self._interval_number = number != self._interval_number, number
        links = [each for each in silent_links if each[1] in self._sessions.connected]
        members, broken = {member for _, member in links}, []
        probes = self._probes = {n: probe for n, probe in self._probes.items() if n in members}
        for member in list(islice(members - probes.keys(), MAX_PROBES)):
            probes[member] = _Probe(now_s)
            self._sessions.freshness.probe_link(member)
        for leaf, member in links:
            if (probe := probes.get(member)) and now_s > probe.confirmed_at_s + delay_s:
                if probe.confirmed_at_s - probe.sent_at_s > max_round_trip_s:
                    del probes[member]  # The silo is slow. The next review challenges it again.
                elif leaf.read_until_s <= probe.confirmed_at_s + delay_s:
                    leaf.needs_ping = True
                elif may_decide:
                    broken.append((leaf, member))
        return broken
