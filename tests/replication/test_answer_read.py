from fedanswer.common.replication.messages import Payloads, ReadAnswer, Refused
from fedanswer.common.replication.operations import ARCHIVE_HEDGE_DELAY_S, AnswerRead


def get_archive_flags(read, now_s):
    return {slot: request.may_read_archive for slot, request in read.create_requests(now_s)}


def start_archived_read():
    read = AnswerRead(ReadAnswer(7, b"", b""), [2, 0, 1], lambda payloads: payloads == [b"answer"])
    assert get_archive_flags(read, 0) == {0: False, 1: False, 2: True}
    for slot in (0, 1):
        read.handle_reply(slot, Refused(7, "archived"), 0)
    assert not get_archive_flags(read, ARCHIVE_HEDGE_DELAY_S / 2)
    return read


def test_next_store_reads_the_archives_as_soon_as_one_fails():
    read = start_archived_read()
    read.handle_reply(2, Payloads(7, [b"corrupt"]), 0.6)
    assert get_archive_flags(read, 0.6) == {0: True}
    read.handle_reply(0, Payloads(7, []), 0.7)
    assert get_archive_flags(read, 0.7) == {1: True}
    read.handle_reply(1, Payloads(7, [b"answer"]), 0.8)
    assert (read.is_complete, read.error, read.payloads) == (True, None, [b"answer"])


def test_one_more_store_joins_a_silent_one():
    assert get_archive_flags(start_archived_read(), ARCHIVE_HEDGE_DELAY_S) == {0: True, 2: True}


def test_one_hedge_passes_any_minority_of_hung_stores():
    read = AnswerRead(ReadAnswer(7, b"", b""), range(5), lambda payloads: True)
    assert sum(get_archive_flags(read, 0).values()) == 1
    assert sum(get_archive_flags(read, ARCHIVE_HEDGE_DELAY_S).values()) == 3


def test_read_that_met_a_full_queue_times_out_as_overloaded():
    reads = start_archived_read(), start_archived_read()
    reads[0].handle_reply(2, Refused(7, "overloaded"), 1)
    for read in reads:
        read.fail_as_unavailable()
    assert [read.error.code for read in reads] == ["overloaded", "unavailable"]
