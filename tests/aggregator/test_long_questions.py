import asyncio
from functools import partial

from fedanswer.enclave.aggregator.long_questions import MAX_WAITING_PER_MEMBER, LongQuestionThrottle


async def test_backlog_of_one_asker_is_bounded_and_does_not_precede_others():
    throttle, order = LongQuestionThrottle(), []
    askers = [("a", "flooder")] * 100 + [("a", "colleague")] + [("a", "flooder")] * 100
    askers.append(("b", "other"))
    jobs = [throttle.run_job(*asker, partial(order.append, asker[1])) for asker in askers]
    errors = await asyncio.gather(*jobs, return_exceptions=True)
    assert {"colleague", "other"} <= set(order[:3])
    assert len(order) == MAX_WAITING_PER_MEMBER + 1
    assert {error.code for error in errors if error} == {"overloaded"}
