from unittest.mock import Mock

import pytest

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
