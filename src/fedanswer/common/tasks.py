"""Tasks that nobody awaits. asyncio reports their exceptions only when it collects them."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

RESTART_DELAY_S = 1.0

T = TypeVar("T")


def _report_exception(error: BaseException) -> None:
    context = {"message": "A background task of fedanswer failed", "exception": error}
    asyncio.get_running_loop().call_exception_handler(context)


def start_task(coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """Run `coroutine` once. The event loop's handler receives its exception at once."""

    def report_failure(task: asyncio.Task[T]) -> None:
        if not task.cancelled() and (error := task.exception()):
            _report_exception(error)

    task = asyncio.create_task(coroutine)
    task.add_done_callback(report_failure)
    return task


def start_supervised_task(run: Callable[[], Awaitable[object]]) -> asyncio.Task[None]:
    """Call `run` until it returns. Each exception is reported, and followed by RESTART_DELAY_S."""

    async def supervise_task() -> None:
        while True:
            try:
                await run()
            except Exception as error:
                _report_exception(error)
                await asyncio.sleep(RESTART_DELAY_S)
            else:
                return

    return asyncio.create_task(supervise_task())
