from fedanswer.enclave.aggregator.admission import MAX_WAIT_S
from fedanswer.enclave.aggregator.intake import OVERLOAD_HOLD_S, Intake


async def test_queue_stays_short_after_an_overflow_and_then_absorbs_bursts_again():
    intake = Intake(lambda request, received_at_s: None)

    def is_full_after(wait_s, now_s):
        intake.requests.clear()
        intake.submit_request(None, now_s - wait_s)
        return intake.is_full(now_s)

    assert not is_full_after(0.5, now_s=10)
    assert is_full_after(MAX_WAIT_S + 0.1, now_s=11)
    assert is_full_after(0.5, now_s=12)
    assert not is_full_after(0.1, now_s=12)
    assert not is_full_after(0.5, now_s=13 + OVERLOAD_HOLD_S)
