"""A silo's link reconnects while a batch needs that silo for its quorum."""

import pytest

from fedanswer.common.protocol.fanout import FanoutKind
from tests.aggregator.test_fanout import Harness


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-coordinator-stop-refuses-websocket-quorum.md",
)
async def test_batch_without_a_quorum_is_sent_again_or_ends_when_its_silo_reconnects():
    """Silo 2 is paused. A batch that ends lets the client retry in time."""
    harness = Harness()
    harness.send_replies(batch := harness.send_batch(), 0)
    harness.fan_out.handle_close(harness.links[1])
    link = harness.open_link("bank-1")
    resent_count = sum(call.args[0] == FanoutKind.BATCH for call in link.send.call_args_list)
    assert resent_count == 1 or batch.is_answerable.is_set()
