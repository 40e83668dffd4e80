"""Heartbeats and idle timeouts of a silo's link, at both of its ends."""

from itertools import count
from unittest.mock import Mock

import pytest

from fedanswer.common.network.links import Link
from fedanswer.common.protocol.policy import MAX_MEMBERS

PROXY_IDLE_TIMEOUT_TICKS = 60  # nginx's default, for a silo's WebSockets.


def run_silent_link(member_count, is_silo):
    """Return the longest gap between its heartbeats, and the tick of its timeout."""
    identity = Mock(member="bank" if is_silo else None)
    identity.chain.current.members = range(member_count)
    link = Link(Mock(identity=identity), Mock())
    link.peer, link._is_established = Mock(role="store" if is_silo else "member"), True
    link._session, link.close = Mock(), Mock()
    gaps, sent_at = [], 0
    for tick in count(1):
        if tick % link.tick_period == 0:
            link.handle_tick()
        if link.close.called:
            break
        if link._session.send.call_count > len(gaps):
            gaps.append(tick - sent_at)
            sent_at = tick
    return max(gaps), tick


@pytest.mark.parametrize("is_silo", [True, False])
def test_small_roster_has_the_shortest_intervals(is_silo):
    assert run_silent_link(120, is_silo) == (3, 11)


@pytest.mark.parametrize("member_count", [*range(200, MAX_MEMBERS, 200), MAX_MEMBERS])
@pytest.mark.parametrize("is_silo", [True, False])
def test_heartbeats_precede_the_timeout_of_a_peer_with_the_previous_roster(member_count, is_silo):
    gap, _ = run_silent_link(member_count, is_silo)
    _, timeout = run_silent_link(member_count - 200, not is_silo)
    assert gap + 5 <= min(timeout, PROXY_IDLE_TIMEOUT_TICKS)
