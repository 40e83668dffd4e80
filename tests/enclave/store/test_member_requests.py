"""No request that a member may send ends a store, or changes another party's records."""

from contextlib import ExitStack, closing, suppress

from hypothesis import given, settings
from hypothesis import strategies as st

from fedanswer.common.errors import ProtocolError
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication import messages, streams
from fedanswer.common.replication.messages import Checkpoint, Sender
from fedanswer.common.replication.streams import FIRST_HEAD_INDEX, FIRST_KEY, Extent, RecordKey
from fedanswer.enclave.store.file_log import RETAINED_PREFIX, FileLog
from fedanswer.enclave.store.replica import Replica
from fedanswer.enclave.store.request_queue import RequestQueue
from fedanswer.enclave.store.storage import Storage

HONEST, SENDER = Sender("member", "bank-a"), Sender("member", "bank-b")
HONEST_BOOT = Boot(1, b"a")
HONEST_STREAM = streams.get_ledger_stream(HONEST.member, HONEST_BOOT)

numbers = st.sampled_from([-1, 0, 1, 2, FIRST_HEAD_INDEX, 2**40 - 2, 2**40, 2**63 - 1, 2**64 - 1])
indexes = st.sampled_from([0, 1, 2, FIRST_HEAD_INDEX - 1, FIRST_HEAD_INDEX, 2**40 - 2, 2**40 - 1])
boots = st.builds(Boot, numbers, st.sampled_from([b"", b"b", bytes(64), bytes(65)]))
own_streams = st.just(streams.get_ledger_prefix(SENDER.member)) | st.builds(
    streams.get_ledger_stream, st.just(SENDER.member), st.builds(Boot, indexes, st.just(b"b"))
)
any_streams = own_streams | st.sampled_from([b"", b"A", b"L", b"\xff" * 89, HONEST_STREAM])
keys = st.builds(RecordKey, any_streams, indexes)
entries = st.lists(st.tuples(st.just(bytes(32)), st.binary(max_size=20)), max_size=3)
requests = st.one_of(
    st.builds(messages.ReadFence, numbers),
    st.builds(messages.ListLedger, numbers),
    st.builds(messages.FenceAndRead, numbers, boots, keys),
    st.builds(
        messages.ReadLedger, numbers, st.lists(st.builds(Extent, own_streams, indexes, indexes))
    ),
    st.builds(
        messages.AppendLedger,
        numbers,
        indexes,
        entries,
        boots,
        st.builds(Checkpoint, keys, st.binary(max_size=16)),
    ),
)


def open_replica(stack, directory, boot_key):
    log = stack.enter_context(closing(FileLog(directory)))
    retained_log = stack.enter_context(closing(FileLog(directory, prefix=RETAINED_PREFIX)))
    replica = Replica(0, boot_key, Storage(log, 1, retained_log=retained_log), lambda: True)
    while not replica.is_operational:
        replica.process_batch([], 0)
    return replica


def send_request(replica, sender, request):
    payload, queue = messages.encode_store_message(request), RequestQueue()
    queue.add_message(None, sender, messages.decode_store_message(payload, sender, 1), len(payload))
    [reply] = replica.process_batch([item[1:] for item in queue.pop_batch()], 0).replies
    messages.encode_store_message(reply)
    return reply


@given(st.lists(requests, min_size=1, max_size=12))
@settings(max_examples=200, deadline=None, derandomize=True)
def test_other_members_ledger_survives_any_requests(tmp_path_factory, sequence):
    directory = tmp_path_factory.mktemp("store")
    append = messages.AppendLedger(0, FIRST_HEAD_INDEX, [(bytes(32), b"entry")], HONEST_BOOT)
    with ExitStack() as stack:
        replica = open_replica(stack, directory, b"first")
        send_request(replica, HONEST, append)
        for request in sequence:
            with suppress(ProtocolError):  # It closes the link.
                reply = send_request(replica, SENDER, request)
                assert HONEST_STREAM not in {each.stream for each in getattr(reply, "records", ())}
        replica.storage.restate_metadata()
    with ExitStack() as stack:
        replica = open_replica(stack, directory, b"second")
        page = send_request(replica, HONEST, messages.FenceAndRead(1, HONEST_BOOT, FIRST_KEY))
    assert [record.payload for record in page.records] == [b"entry"]
