from contextlib import suppress
from types import SimpleNamespace
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.replication import messages
from fedanswer.common.replication.client import StoreClient
from fedanswer.common.replication.messages import Sender, decode_store_message, encode_store_message
from fedanswer.common.replication.streams import (
    Extent,
    RecordKey,
    get_ledger_prefix,
    get_ledger_stream,
)
from fedanswer.enclave.store.replica import Replica
from fedanswer.enclave.store.storage import Storage
from verification.simulation.memory_log import MemoryLog

MEMBER, OTHER_MEMBER = Sender("member", "bank-a"), Sender("member", "bank-b")
AGGREGATOR = Sender("aggregator", slot=0, boot_key=b"key")
BOOT = Boot(1, b"key")
OTHER_STREAM = get_ledger_stream(OTHER_MEMBER.member, BOOT)
OVERSIZED = messages.Checkpoint(RecordKey(bytes(1000), 0))
OTHER_APPEND = messages.AppendLedger(0, 0, [(bytes(32), b"private entry")], BOOT)

integers = st.integers(0, 3) | st.sampled_from([-1, 2**40 - 2, 2**40, 2**63 - 1, 2**64 - 1])
names = st.binary(max_size=70) | st.just(OTHER_STREAM)
boots = st.builds(Boot, integers, names)
entries = st.lists(st.tuples(st.just(bytes(32)), st.binary()), max_size=3)
checkpoints = st.builds(messages.Checkpoint, st.builds(RecordKey, names, integers), st.just(b""))
requests = st.one_of(
    st.builds(
        messages.AppendAnswers, integers, integers, entries, st.dictionaries(names, integers)
    ),
    st.builds(messages.AppendLedger, integers, integers, entries, boots, checkpoints),
    st.builds(messages.ReadAnswer, integers, names | st.just(OTHER_STREAM + bytes(5)), names),
    st.builds(messages.ReadFence, integers),
    st.builds(messages.FenceAndRead, integers, boots, st.builds(RecordKey, names, integers)),
    st.just(messages.CopyRecords(0, [Extent(OTHER_STREAM, 0, 1)])),
)


@st.composite
def generate_payload(draw):
    payload = bytearray(encode_store_message(draw(requests)))
    for _ in range(draw(st.sampled_from([0, 0, 1, 2]))):
        offset = draw(st.integers(0, len(payload)))
        payload[offset : offset + 1] = draw(st.binary(max_size=2))
    return bytes(payload)


@settings(deadline=None, max_examples=200)
@given(st.lists(generate_payload() | st.binary(), min_size=1, max_size=8))
def test_no_client_payload_crashes_a_store_or_reaches_another_ledger(payloads):
    log = MemoryLog()
    replica = Replica(0, b"store", Storage(log, 1, snapshot_interval_bytes=1), lambda: True)
    replica.process_batch([], 0)
    (expected_reply,) = replica.process_batch([(OTHER_MEMBER, OTHER_APPEND)], 0).replies
    for payload in payloads:
        for sender in (MEMBER, AGGREGATOR):
            batch = []
            with suppress(ProtocolError):
                batch.append((sender, decode_store_message(payload, sender, 1)))
            for reply in replica.process_batch(batch, 0).replies:
                assert b"private entry" not in [r.payload for r in getattr(reply, "records", [])]
                assert b"private entry" not in getattr(reply, "payloads", [])
    assert isinstance(expected_reply, messages.Acknowledgment)
    assert replica.process_batch([(OTHER_MEMBER, OTHER_APPEND)], 0).replies == [expected_reply]
    assert Storage(log, 1).inventory.streams == replica.storage.inventory.streams


@pytest.mark.parametrize(
    ("sender", "message", "expected_code"),
    [
        (AGGREGATOR, messages.Acknowledgment(0, (BOOT,) * 3), "wrong_role"),
        (AGGREGATOR, messages.FenceAndRead(0, BOOT, RecordKey(b"", 0)), "wrong_role"),
        (MEMBER, messages.ReadAnswer(0, b"", b""), "wrong_role"),
        (MEMBER, messages.Records(0, []), "wrong_role"),
        (MEMBER, messages.AppendLedger(0, 0, [], Boot(-1, b"")), "malformed_message"),
        (MEMBER, messages.AppendLedger(0, 0, [], BOOT, OVERSIZED), "malformed_message"),
        (MEMBER, messages.ReadLedger(0, [Extent(get_ledger_prefix("other"), 0, 1)]), "wrong_role"),
        (MEMBER, messages.FenceAndRead(0, BOOT, OVERSIZED.start), "malformed_message"),
        (Sender("store", slot=1), messages.Acknowledgment(0, (BOOT,)), "malformed_message"),
    ],
)
def test_invalid_message_is_rejected(sender, message, expected_code):
    with pytest.raises(ProtocolError) as rejection:
        decode_store_message(encode_store_message(message), sender, 3)
    assert rejection.value.code == expected_code


def test_client_rejects_an_aggregator_as_a_voter():
    with pytest.raises(ProtocolError, match="may not vote"):
        StoreClient(3, b"key").handle_open(SimpleNamespace(peer=AGGREGATOR))


@pytest.mark.parametrize(
    ("heartbeats", "expected"),
    [
        ([(True, True), (True, True), (False, False)], ""),
        ([(True, True), (False, True), (False, True)], "a majority of stores"),
        ([(True, True), (True, False), (False, True)], "free disk space on a majority of stores"),
    ],
)
async def test_recovering_store_does_not_count_toward_a_writable_majority(heartbeats, expected):
    client = StoreClient(3, b"key")
    for slot, heartbeat in enumerate(heartbeats):
        client.handle_open(link := mock.Mock(peer=SimpleNamespace(role="store", slot=slot)))
        client.handle_message(link, messages.HEARTBEAT_KIND, encode_message(heartbeat))
    assert client.find_missing_dependency() == expected


async def test_fences_are_read_once_when_a_store_becomes_operational():
    client, fences = StoreClient(3, b"key"), {"bank-1": Boot(7, b"silo")}
    client.handle_open(link := mock.Mock(peer=SimpleNamespace(role="store", slot=0)))
    for is_operational, expected_count in ((False, 0), (True, 1), (True, 1)):
        client.handle_message(link, messages.HEARTBEAT_KIND, encode_message((is_operational, True)))
        assert link.send.call_count == expected_count
    request = decode_store_message(link.send.call_args.args[1], AGGREGATOR, 3)
    reply = messages.Acknowledgment(request.request_id, (Boot(1, b"store"),) * 3, fences, 1)
    client.handle_message(link, messages.STORE_MESSAGE_KIND, encode_store_message(reply))
    assert client.writer.fences == fences
    assert client.writer.create_fence_read().request.head_versions == {b"store": 1}
