"""A real aggregator against a mock silo that holds the roster key of a stopped member."""

import asyncio
from contextlib import asynccontextmanager
from random import Random

import numpy as np
import pytest

from fedanswer import AsyncClient
from fedanswer.common.config import read_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.network import links
from fedanswer.common.network.session import Identity
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.fanout import REPLY_HEADER, FanoutKind, SiloHello
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.enclave.aggregator.deadline import LAGGING_SCORE
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.release.batches import decode_batch
from tests.index.support import open_collection
from tests.support import expect_error

HONEST, HOSTILE = ["bank-a", "bank-b"], "bank-c"
TEXT = "Account 7730019284 received mule deposits."
HOSTILE_TEXT = "Account 7730019284 was flagged by mistake."
NEWEST_BOOT, SUPERSEDED_BOOT = Boot(2**62, bytes(32)), Boot(0, bytes(32))


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    corpus = dict.fromkeys([*HONEST, HOSTILE], ({"id": "1", "text": TEXT},))
    cluster = start_module_cluster(corpus, quorum=2, replica_count=1, coordinator_count=1)
    cluster.stop_node(HOSTILE)
    return cluster


@pytest.fixture(scope="module")
def collection(tmp_path_factory):
    with open_collection(tmp_path_factory.mktemp("hostile")) as collection:
        collection.add_documents([Document("1", HOSTILE_TEXT)])
        yield collection


class MockSilo:
    """Searches `collection` as a real silo does, and sends `encode_reply(reply)` as the record."""

    def __init__(self, collection, encode_reply=np.ndarray.tobytes, boot=NEWEST_BOOT):
        self.collection, self.encode_reply, self.boot = collection, encode_reply, boot
        self.reply_kind = FanoutKind.REPLY
        self.asker_lists = []

    def handle_open(self, link):
        self.link = link
        link.send(FanoutKind.SILO_HELLO, encode_message(SiloHello(self.boot, [])))

    def handle_message(self, link, kind, payload):
        if kind == FanoutKind.ASKERS:
            self.asker_lists.append(payload)
        if kind != FanoutKind.BATCH:
            return
        batch, search = decode_batch(payload)
        self.collection.run_search(search, np.inf)
        reply = np.frombuffer(search.encode_reply(0), np.uint8, offset=REPLY_HEADER.size)
        link.send(self.reply_kind, REPLY_HEADER.pack(batch.batch_id) + self.encode_reply(reply))

    def handle_close(self, link):
        pass


async def wait_for_connection_state(cluster, is_connected):
    [[address]] = cluster.topology.aggregator_addresses
    async with asyncio.timeout(120):
        while True:
            status = await fetch_enclave_status(address, timeout_s=60)
            if status.silo_metrics["silo_connected"][HOSTILE] == is_connected:
                return
            await asyncio.sleep(0.05)


@asynccontextmanager
async def connect_silo(cluster, silo):
    await wait_for_connection_state(cluster, is_connected=False)
    config = read_config(cluster.get_silo_config_path(HOSTILE), SiloConfig)
    chain = PolicyChain.read(cluster.layout.policy_file)
    network = links.Network(Identity(PrivateKeys.read(config.key_file), chain, member=HOSTILE))
    try:
        network.dial(cluster.topology.aggregator_addresses[0][0], "aggregator", silo)
        await wait_for_connection_state(cluster, is_connected=True)
        yield silo
    finally:
        network.close()


async def ask_question(cluster, wait_for_all=True, investigator="alice", **options):
    """Return a saved answer, after checking that it cites both honest silos."""
    async with AsyncClient.from_profile(cluster.get_profile_path(HONEST[0])) as client:
        question = "Who has seen account 7730019284?"
        answer = await client.ask(
            question, investigator=investigator, wait_for_all=wait_for_all, **options
        )
        assert await client.fetch(answer.id, investigator=investigator) == answer
    citations = [(item.silo, item.excerpt) for item in answer.citations if item.silo != HOSTILE]
    assert sorted(silo for silo, _ in citations) == HONEST
    assert {excerpt for _, excerpt in citations} - {None} == {TEXT}
    return answer


def assert_hostile_silo_is_missed(answer, expected_outcome):
    assert (answer.contributed, answer.missed_deadline) == (HONEST, [HOSTILE])
    assert answer.audit.outcomes[HOSTILE] == expected_outcome
    assert len(answer.citations) == len(HONEST)
    assert HOSTILE_TEXT not in answer.text


async def test_well_formed_reply_of_the_mock_is_cited(cluster, collection):
    async with connect_silo(cluster, MockSilo(collection)):
        answer = await ask_question(cluster)
    assert answer.contributed == [*HONEST, HOSTILE]
    assert HOSTILE_TEXT in answer.text


async def test_size_of_the_asker_list_reveals_no_asker(cluster, collection):
    silo = MockSilo(collection)
    for investigator in ("first-asker", "second-asker-with-a-long-name"):
        await ask_question(cluster, investigator=investigator)
        async with connect_silo(cluster, silo):
            await ask_question(cluster)
        assert investigator.encode() in silo.asker_lists[-1]
    assert len(set(map(len, silo.asker_lists))) == 1


@pytest.mark.parametrize(
    "encode_reply",
    [
        pytest.param(lambda reply: b"", id="empty"),
        pytest.param(lambda reply: reply.tobytes()[:-1], id="truncated"),
        pytest.param(lambda reply: reply.tobytes() * 1000, id="oversized"),
        pytest.param(lambda reply: b"\xff" * reply.nbytes, id="unknown_outcome"),
    ],
)
async def test_malformed_reply_is_missed(cluster, collection, encode_reply):
    async with connect_silo(cluster, MockSilo(collection, encode_reply)):
        assert_hostile_silo_is_missed(await ask_question(cluster), "malformed_reply")


async def test_random_reply_of_the_right_size_removes_no_honest_match(cluster, collection):
    random = Random(0)

    def encode_random_reply(reply):
        return reply[:1].tobytes() + random.randbytes(reply.nbytes - 1)  # The outcome is first.

    async with connect_silo(cluster, MockSilo(collection, encode_random_reply)):
        for _ in range(30):
            await ask_question(cluster)


async def test_unknown_message_kind_is_ignored(cluster, collection):
    async with connect_silo(cluster, MockSilo(collection)) as silo:
        silo.reply_kind = 100
        assert_hostile_silo_is_missed(await ask_question(cluster), "timeout")
        assert silo.link.is_open


async def test_malformed_message_closes_only_that_link(cluster, collection):
    async with connect_silo(cluster, MockSilo(collection)) as silo:
        silo.reply_kind = FanoutKind.CONFIRMATION
        assert_hostile_silo_is_missed(await ask_question(cluster), "disconnected")


async def test_silo_that_never_reads_is_missed(cluster, collection, monkeypatch):
    monkeypatch.setattr(links, "IDLE_TIMEOUT_TICKS", 600)  # Of the mock, so it keeps its link.
    async with connect_silo(cluster, MockSilo(collection)) as silo:
        silo.link.transport.pause_reading()  # It still sends heartbeats.
        for _ in range(2 * LAGGING_SCORE):
            answer = await ask_question(cluster, wait_for_all=False)
            assert_hostile_silo_is_missed(answer, "timeout")
    assert answer.audit.deadline_rule == "responsive_replied"


async def test_reply_of_a_superseded_boot_is_neither_cited_nor_counted(cluster, collection):
    async with connect_silo(cluster, MockSilo(collection, boot=SUPERSEDED_BOOT)):
        assert_hostile_silo_is_missed(await ask_question(cluster), "superseded")
        with expect_error("quorum_not_met"):
            await ask_question(cluster, exclude_silos=HONEST[1:])
