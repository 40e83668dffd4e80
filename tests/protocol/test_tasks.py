import asyncio
from unittest import mock

import pytest

from fedanswer.common import tasks
from fedanswer.common.websocket_bridge import bridge_stream
from fedanswer.operator.coordinator.relay import Relay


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


@pytest.mark.parametrize(
    ("error_type", "expected_errors"), [(KeyError, [KeyError]), (ConnectionResetError, [])]
)
async def test_bridge_reports_only_unexpected_exceptions(error_type, expected_errors):
    errors, websocket = record_exceptions(), mock.AsyncMock()
    websocket.receive.side_effect = error_type
    await bridge_stream(websocket, asyncio.StreamReader(), mock.Mock())
    assert errors == expected_errors


async def test_relay_reports_an_unexpected_exception():
    errors, websocket = record_exceptions(), mock.MagicMock()
    websocket.__aiter__.side_effect = KeyError
    await Relay(websocket, *(mock.Mock() for _ in range(4))).run()
    assert errors == [KeyError]
