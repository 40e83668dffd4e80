"""`select_endpoint` opens no connection, and these literals need no DNS."""

import pytest

from fedanswer.member.silo.links.addresses import select_endpoint

COORDINATORS = ["http://10.0.0.2:8080"]


def test_policy_list_is_exact():
    addresses = ["10.9.0.1:7000"]
    assert select_endpoint("10.9.0.1:7000", addresses, COORDINATORS) == "10.9.0.1:7000"
    assert select_endpoint("10.9.0.1:22", addresses, COORDINATORS) is None
    assert select_endpoint("10.0.0.10:7000", addresses, COORDINATORS) is None


@pytest.mark.parametrize(
    "host", ["10.0.1.5", "127.0.0.1", "0.0.0.0", "2130706433", "[::1]", "[::ffff:10.0.1.5]", ""]
)
def test_private_address_outside_the_coordinators_subnet_is_rejected(host):
    assert select_endpoint(f"{host}:7000", (), COORDINATORS) is None


def test_address_beside_a_coordinator_is_allowed_without_a_list():
    assert select_endpoint("10.0.0.10:7000", (), COORDINATORS) == "10.0.0.10:7000"
