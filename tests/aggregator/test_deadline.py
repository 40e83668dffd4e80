import math

from fedanswer.common.protocol.answer import Outcome
from fedanswer.enclave.aggregator.deadline import BatchDeadline, Collector, StallDetector

CONTRIBUTED = bytes([Outcome.CONTRIBUTED] * 2)


def create_collector(grace_period_s=0.25, stalled_silo=None, reply_times_s=(0.25, 0.5)):
    collector = Collector(BatchDeadline(1, 2.5), 3, 2, 2, grace_period_s)
    for silo in range(3):
        collector.expect_reply(silo, silo == stalled_silo)
    for silo, now_s in enumerate(reply_times_s):
        collector.record_reply(silo, CONTRIBUTED, now_s)
    return collector


def test_batch_closes_when_all_have_replied():
    assert create_collector(reply_times_s=(0, 0, 0)).get_closing_rule(0) == "all_replied"


def test_grace_period_starts_at_quorum():
    collector = create_collector()
    assert [collector.get_closing_rule(now_s) for now_s in (0.74, 0.75)] == [None, "grace_period"]
    assert collector.get_outcomes()[:, 0].tolist() == [*CONTRIBUTED, Outcome.TIMEOUT]


def test_grace_period_never_passes_the_maximum():
    assert create_collector(reply_times_s=(0, 2.4)).get_closing_rule(2.5) == "maximum"


def test_stalled_silo_is_awaited_only_for_quorum_or_wait_for_all():
    assert create_collector(stalled_silo=2).get_closing_rule(0.5) == "responsive_replied"
    assert create_collector(math.inf, stalled_silo=2).get_closing_rule(2.4) is None
    collector = create_collector(stalled_silo=2, reply_times_s=(0,))
    collector.record_absence(1, Outcome.DISCONNECTED)
    assert collector.get_closing_rule(2.4) is None


def test_quorum_counts_each_query_separately():
    collector = create_collector(reply_times_s=(0,))
    collector.record_reply(1, bytes([Outcome.CONTRIBUTED, Outcome.TRUNCATED]), 0)
    assert not collector.has_quorum
    collector.record_reply(2, bytes([Outcome.FAILED, Outcome.CONTRIBUTED]), 0)
    assert collector.has_quorum


def test_silo_cannot_report_itself_as_excluded():
    collector = create_collector()
    collector.record_reply(2, bytes([Outcome.EXCLUDED, Outcome.CONTRIBUTED]), 0.5)
    assert collector.get_outcomes()[2].tolist() == [Outcome.MALFORMED_REPLY] * 2


def test_stall_needs_three_overdue_batches_and_ends_on_catching_up():
    detector = StallDetector()
    detector.unanswered.extend(BatchDeadline(number, number) for number in range(1, 6))
    assert [detector.is_stalled(now_s) for now_s in (2.5, 3)] == [False, True]
    detector.record_reply(1)
    assert detector.is_stalled(4.5)
    detector.record_reply(4)
    assert not detector.is_stalled(4.5)
