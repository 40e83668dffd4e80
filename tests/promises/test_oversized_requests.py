"""No client can block the others with the size of a request."""

import asyncio

import aiohttp
import pytest

from benchmarks.faults.injection import pause_nodes
from fedanswer import AsyncClient, RefusalError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.host import REQUEST_ID, HostKind
from fedanswer.common.protocol.host_client import call_enclave
from fedanswer.common.protocol.relay import RelayRequest
from fedanswer.common.protocol.requests import Ask
from fedanswer.member.client import session
from fedanswer.member.client.calls import Call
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


async def test_bad_or_replayed_requests_each_get_a_response_and_fail_no_other_client(
    cluster, monkeypatch
):
    [[address]], [url] = cluster.topology.aggregator_addresses, cluster.topology.coordinator_urls
    encrypt_request, ciphertexts = session.RequestSession.encrypt_request, asyncio.Queue()

    def record_ciphertext(*arguments):
        ciphertexts.put_nowait(ciphertext := encrypt_request(*arguments))
        return ciphertext

    monkeypatch.setattr(session.RequestSession, "encrypt_request", record_ciphertext)
    async with (
        AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client,
        aiohttp.ClientSession() as http_session,
        http_session.ws_connect(f"{url}/v1/relay") as websocket,
    ):
        with pause_nodes(cluster, "bank-b"):
            task = asyncio.create_task(client.ask(QUESTION, investigator="al", wait_for_all=True))
            valid = await ciphertexts.get()
            await asyncio.sleep(0.3)
            payloads = [valid, valid, b"", valid[:31], valid[:1610], valid[:-1], bytes(2**20)]
            for index, payload in enumerate(payloads, 2):
                header = bytes([HostKind.ENCRYPTED_REQUEST]) + REQUEST_ID.pack(index)
                await websocket.send_bytes(header + encode_message(RelayRequest(address, payload)))
        assert len((await task).contributed) == 2
        responses = [await websocket.receive_bytes(timeout=60) for _ in payloads]
    assert len({response[1 : 1 + REQUEST_ID.size] for response in responses}) == len(payloads)
    assert ciphertexts.empty()


async def test_long_host_request_is_refused(cluster):
    [[address]] = cluster.topology.aggregator_addresses
    assert await call_enclave(address, HostKind.STATUS, bytes(2**16))
    with expect_error("message_too_large"):
        await call_enclave(address, HostKind.STATUS, bytes(2**20))


async def test_request_without_its_default_fields_is_refused_before_it_joins_a_batch(cluster):
    notices = [{"text": "", "reason": "", "subject": {}}] * 60
    query = {"subjects": [{"identifiers": ["7730019284"]}], "not_searched": notices}
    async with AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client:
        with pytest.raises(RefusalError, match="shorter than its full encoding"):
            await client._run_call(Ask(query), Call("mallory"))
