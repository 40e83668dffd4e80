"""No client can block the others with the size of a request."""

import asyncio

import pytest

from fedanswer import AsyncClient
from fedanswer.common.protocol.host import HostKind
from fedanswer.common.protocol.host_client import call_enclave
from fedanswer.member.client import session
from tests.support import expect_error

QUESTION = "Who has seen account 7730019284?"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    documents = ({"id": "1", "text": "Account 7730019284 received mule deposits."},)
    corpus = dict.fromkeys(["bank-a", "bank-b"], documents)
    return start_module_cluster(corpus, replica_count=1, coordinator_count=1)


@pytest.mark.parametrize(
    ("capacity", "is_accepted"), [(session.REQUEST_CAPACITIES[-1], True), (2**20, False)]
)
async def test_padding_of_one_request_fails_no_other_query_of_its_batch(
    cluster, monkeypatch, capacity, is_accepted
):
    add_padding = session.add_padding
    monkeypatch.setattr(
        session,
        "add_padding",
        lambda content, size: add_padding(content, capacity if b"padded" in content else size),
    )
    async with AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client:
        await client.ask(QUESTION, investigator="alice")
        names = ["alice"] * 20 + ["padded"] + ["alice"] * 20
        asks = (client.ask(QUESTION, investigator=name) for name in names)
        results = await asyncio.gather(*asks, return_exceptions=True)
    assert isinstance(results.pop(20), Exception) != is_accepted
    assert [result for result in results if isinstance(result, Exception)] == []


async def test_long_host_request_is_refused(cluster):
    [[address]] = cluster.topology.aggregator_addresses
    assert await call_enclave(address, HostKind.STATUS, bytes(2**16))
    with expect_error("message_too_large"):
        await call_enclave(address, HostKind.STATUS, bytes(2**20))
