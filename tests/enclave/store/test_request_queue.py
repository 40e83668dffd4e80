import pytest

from fedanswer.common.replication import messages
from fedanswer.common.replication.messages import NO_BOOT, Sender
from fedanswer.common.replication.streams import FIRST_KEY, Extent
from fedanswer.enclave.store import request_queue
from fedanswer.enclave.store.request_queue import RequestQueue

AGGREGATOR = Sender("aggregator", slot=0, boot_key=b"key")
MEMBERS = [Sender("member", f"bank-{index}") for index in range(3000)]
SAVE = messages.AppendAnswers(0, 0, [], {})


def add_request(queue, sender, request, size=100):
    return queue.add_message(sender, sender, request, size)


def pop_senders(queue):
    return [sender for _, sender, _ in queue.pop_batch()]


def test_saves_overtake_members_whose_requests_all_follow_in_order():
    queue, served = RequestQueue(), []
    assert all(add_request(queue, member, messages.ReadFence(0)) for member in MEMBERS)
    while queue.member_request_count:
        assert add_request(queue, AGGREGATOR, SAVE)
        first, *members = pop_senders(queue)
        assert first == AGGREGATOR
        assert 0 < len(members) <= request_queue.MAX_MEMBER_REQUESTS_PER_BATCH
        served += members
    assert served == MEMBERS


def test_every_member_can_queue_a_ledger_read_and_a_batch_takes_few():
    queue, read = RequestQueue(), messages.FenceAndRead(0, NO_BOOT, FIRST_KEY)
    assert all(add_request(queue, member, read) for member in MEMBERS)
    assert pop_senders(queue) == MEMBERS[:16]


def test_large_requests_fill_only_the_members_queue_until_a_batch_frees_it():
    queue, append = RequestQueue(), messages.AppendLedger(0, 0, [], NO_BOOT)
    assert sum(add_request(queue, member, append, 2**20) for member in MEMBERS) == 128
    assert add_request(queue, AGGREGATOR, SAVE)
    assert pop_senders(queue) == [AGGREGATOR, MEMBERS[0]]
    assert pop_senders(queue) == MEMBERS[1:3]
    assert add_request(queue, MEMBERS[-1], append, 2**20)


def test_one_members_limit_counts_replies_and_is_restored():
    queue = RequestQueue()
    for _ in range(2):
        reads = [messages.ListLedger(request_id) for request_id in range(20)]
        assert sum(add_request(queue, MEMBERS[0], read) for read in reads) == 8
        assert add_request(queue, MEMBERS[1], reads[0])
        assert pop_senders(queue) == [MEMBERS[0], MEMBERS[1]] + [MEMBERS[0]] * 7


def test_only_an_equal_request_that_is_still_queued_is_merged():
    queue, append = RequestQueue(), messages.AppendLedger(0, 0, [], NO_BOOT)
    for request in (append, append, messages.ReadFence(0)):
        assert add_request(queue, MEMBERS[0], request)
    assert [request for *_, request in queue.pop_batch()] == [append, messages.ReadFence(0)]
    assert add_request(queue, MEMBERS[0], append)
    assert pop_senders(queue) == MEMBERS[:1]


@pytest.mark.parametrize(
    "create_request",
    [
        lambda index: messages.AppendLedger(index, 0, [(bytes(32), b"")] * 4096, NO_BOOT),
        lambda index: messages.ReadLedger(index, [Extent(b"", 0, 4096)]),
        lambda index: messages.ReadLedger(index, [Extent(b"", 0, 0)] * 4096),
    ],
)
def test_requests_of_many_records_end_a_batch_and_members_take_turns(create_request):
    queue = RequestQueue()
    for index in range(3):
        assert add_request(queue, MEMBERS[0], create_request(index))
    assert add_request(queue, MEMBERS[1], messages.ReadFence(0))
    batches = [pop_senders(queue) for _ in range(4)]
    assert batches == [[MEMBERS[0]], [MEMBERS[1], MEMBERS[0]], [MEMBERS[0]], []]
