"""Structured logs without content, and the main loop that every service runs in."""

import asyncio
import gc
import json
import resource
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Coroutine
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import uvloop

from fedanswer.common.errors import FedanswerError
from fedanswer.common.tasks import ThreadPool


def log_event(event: str, **fields: str | int | float | bool | None) -> None:
    """Write one JSON line to standard error. `fields` must hold only public values."""
    now = datetime.now(UTC).isoformat(timespec="milliseconds")
    try:
        print(json.dumps({"time": now, "event": event, **fields}), file=sys.stderr, flush=True)
    except OSError:  # A full log disk must not stop the service.
        return


def log_error(event: str, error: BaseException | None, **fields: str | int | None) -> None:
    """Log the type, code and location of `error`, but not its text, which may quote a passage."""
    frames = traceback.walk_tb(error.__traceback__ if error else None)
    locations = [f"{Path(frame.f_code.co_filename).name}:{line}" for frame, line in frames]
    code = error.code if isinstance(error, FedanswerError) else getattr(error, "errno", None)
    location = " ".join(locations[-4:])
    log_event(event, error_type=type(error).__name__, code=code, location=location, **fields)


def run_service(
    serve: Callable[[asyncio.Event], Coroutine[Any, Any, None]], stop: asyncio.Event | None = None
) -> None:
    """Run `serve(stop)` on uvloop. SIGTERM and SIGINT set `stop`."""
    sys.excepthook = lambda _type, error, _traceback: log_error("crashed", error)
    threading.excepthook = lambda hook: log_error("thread_failed", hook.exc_value)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    gc.freeze()  # Full collections no longer traverse the imported modules.

    async def run_until_stopped(stop: asyncio.Event) -> None:
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(
            lambda _, context: log_error("task_failed", context.get("exception"))
        )
        loop.set_default_executor(ThreadPool(thread_name_prefix="asyncio"))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, stop.set)
        await serve(stop)

    uvloop.run(run_until_stopped(stop or asyncio.Event()))
