import asyncio

from fedanswer.common import tasks


def record_exceptions():
    errors = []
    asyncio.get_running_loop().set_exception_handler(
        lambda _, context: errors.append(type(context["exception"]))
    )
    return errors


async def test_supervised_task_is_reported_and_restarted(monkeypatch):
    monkeypatch.setattr(tasks, "RESTART_DELAY_S", 0)
    errors, pending_errors = record_exceptions(), [KeyError, RuntimeError]

    async def raise_next_error():
        if pending_errors:
            raise pending_errors.pop()

    await tasks.start_supervised_task(raise_next_error)
    assert errors == [RuntimeError, KeyError]


async def test_failure_of_a_referenced_task_is_reported_and_cancellation_is_not():
    async def raise_error():
        raise KeyError

    errors = record_exceptions()
    started = [tasks.start_task(raise_error()), tasks.start_task(asyncio.sleep(60))]
    await asyncio.sleep(0)
    started[1].cancel()
    await asyncio.wait(started)
    assert errors == [KeyError]
