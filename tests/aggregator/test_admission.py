from fedanswer.common.protocol.plans import create_plan
from fedanswer.common.protocol.query import Query, Subject
from fedanswer.common.protocol.requests import Ask
from fedanswer.enclave.aggregator.admission import (
    CONGESTED_QUERY_COUNT,
    DEFAULT_LANE,
    MAX_WAIT_S,
    AdmissionQueue,
)
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.query import AdmittedQuery
from tests.consortium import MemoryConsortium


def create_query(member="bank-0", investigator="alice", query=None, **options):
    ask = Ask(query or Query(pattern="mule account"), **options)
    return AdmittedQuery(None, member, investigator, ask, create_plan(ask.query), 0.0, 2.5)


def test_flooding_investigator_is_shed_and_colleagues_are_not():
    queue = AdmissionQueue()
    assert sum(queue.admit_query(create_query()) for _ in range(1000)) == CONGESTED_QUERY_COUNT
    assert queue.admit_query(create_query(investigator="bob"))


def test_member_that_invents_investigators_cannot_fill_the_queue():
    queue = AdmissionQueue()
    for index in range(1000):
        queue.admit_query(create_query(investigator=str(index)))
    assert not queue.is_full(0)
    assert queue.admit_query(create_query(member="bank-1"))
    assert queue.is_full(MAX_WAIT_S + 0.1)


def test_queue_that_drains_slowly_is_full_before_its_wait_is_long():
    queue = AdmissionQueue()
    for index in range(500):
        queue.admit_query(create_query(investigator=str(index)))
    assert (queue.is_full(0.1), queue.is_full(0.5)) == (False, True)
    for _ in range(2):
        queue.pop_batch()
    assert not queue.is_full(0.5)


def test_special_lanes_cannot_starve_the_default_lane():
    queue = AdmissionQueue()
    for index in range(20):
        queue.admit_query(create_query(exclude_silos=frozenset({str(index)})))
    for _ in range(128):
        queue.admit_query(create_query())
    assert [len(queue.pop_batch()[1]) for _ in range(5)] == [1, 64, 1, 64, 1]


def test_large_roster_gets_small_batches():
    queue = AdmissionQueue()
    for _ in range(200):
        queue.admit_query(create_query())
    for silo_count, expected_size in ((1000, 10), (120, 64), (0, 64)):
        queue.set_silo_count(silo_count)
        assert len(queue.pop_batch()[1]) == expected_size


def test_plan_frame_size_hides_the_question_and_the_asker():
    policy = MemoryConsortium().chain.current
    queries = [
        create_query(query=Query(subjects=[Subject(identifiers=["4155550134"])])),
        create_query(
            investigator="a.much.longer.name", query=Query(pattern="romance scam gift cards")
        ),
    ]
    sizes = {len(Batch(1, DEFAULT_LANE, [query], policy).encode_plans(0.0)) for query in queries}
    assert len(sizes) == 1
