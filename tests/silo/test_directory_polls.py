import asyncio
from unittest.mock import Mock

import pytest

from fedanswer.common.errors import FedanswerError
from fedanswer.common.network.links import MAX_UNSTRETCHED_MEMBERS
from fedanswer.member.silo.links import connections as connections_module
from fedanswer.member.silo.links.connections import Connections


@pytest.mark.parametrize(
    ("store_count", "aggregator_count", "expected"), [(2, 6, True), (1, 10, False), (3, 5, False)]
)
def test_polls_stay_rare_while_most_links_of_each_role_are_open(
    store_count, aggregator_count, expected
):
    connections = Connections(Mock(coordinators=[]), Mock(), {})
    for role, open_count, count in (
        ("store", store_count, 3),
        ("aggregator", aggregator_count, 10),
    ):
        for index in range(count):
            connections._connections[role, f"host:{index}"] = Mock(is_open=index < open_count)
    assert connections._has_most_links() is expected


@pytest.mark.parametrize(
    ("measurements", "error", "expected_interval_s"),
    [
        ([], None, 120),
        ([], FedanswerError("unavailable", ""), 40),
        (["measurement"], None, 10),
        (["measurement"], FedanswerError("unavailable", ""), 10),
    ],
)
async def test_large_roster_delays_only_the_repeat_of_an_empty_veto_list(
    monkeypatch, measurements, error, expected_interval_s
):
    network, api = Mock(), Mock(publish_vetoes=Mock(side_effect=error))
    network.identity.chain.current.members = range(4 * MAX_UNSTRETCHED_MEMBERS)
    monkeypatch.setattr(connections_module, "CoordinatorApi", lambda *_: api)
    connections = Connections(Mock(coordinators=["http://coordinator"]), network, {})
    with monkeypatch.context() as patch:
        patch.setattr(asyncio, "timeout", timeout := Mock(side_effect=InterruptedError))
        with pytest.raises(InterruptedError):
            await connections._publish_vetoes(api, lambda: Mock(measurements=measurements))
    api.publish_vetoes.assert_called_once()
    assert 0.75 * expected_interval_s <= timeout.call_args.args[0] <= expected_interval_s
