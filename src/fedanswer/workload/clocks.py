"""Put the times that different machines recorded on one scale, with measured error bounds.

Recorders and the reference use monotonic clocks, so setting a machine's date changes nothing. The
reference is read inside each round trip, which bounds the offset however the delay is divided.
"""

import asyncio
import time
from bisect import bisect
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, contextmanager, suppress
from threading import Event

import aiohttp
import msgspec

from fedanswer import FedanswerError

SAMPLE_INTERVAL_S = 1.0
SAMPLE_TIMEOUT_S = 10.0
# NTP slews each of two clocks by at most 500 ppm. Samples that contradict this widen the bounds.
MAX_DRIFT = 0.001


def read_clock() -> float:
    """Return seconds on a scale that a machine's processes share, even if its date is set."""
    return time.monotonic()


class ClockSample(msgspec.Struct, tag=True):
    """The clock at `url` showed `reference_s` at a local time from `sent_at` to `finished_at`."""

    url: str
    sent_at: float
    reference_s: float
    finished_at: float


@asynccontextmanager
async def record_clock_samples(
    url: str, https_proxy: str | None, record: Callable[[ClockSample], object]
) -> AsyncIterator[None]:
    """Sample the coordinator at `url` while the body runs. Only the first sample must succeed."""
    # A load on one machine needs only the SDK.
    from fedanswer.member.client.connector import create_session

    async def record_sample() -> None:
        sent_at = read_clock()
        try:
            async with session.get(f"{url}/v1/clock", raise_for_status=True) as response:
                reference_s = msgspec.json.decode(await response.read(), type=float)
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise FedanswerError("unavailable", f"Cannot read clock_url={url}: {error!r}") from None
        record(ClockSample(url, sent_at, reference_s, read_clock()))

    async def record_samples_forever() -> None:
        while True:
            with suppress(FedanswerError):
                await record_sample()
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    timeout = aiohttp.ClientTimeout(total=SAMPLE_TIMEOUT_S)
    async with create_session(https_proxy, timeout) as session:
        await record_sample()
        sampler = asyncio.create_task(record_samples_forever())
        try:
            yield
        finally:
            if sampler.done():
                sampler.result()
            sampler.cancel()


@contextmanager
def sample_clock_in_background(url: str) -> Iterator[list[ClockSample]]:
    """Yield a list to which a thread adds samples, for a caller without an event loop."""
    samples, stop = list[ClockSample](), Event()

    async def sample_until_stopped() -> None:
        async with record_clock_samples(url, None, samples.append):
            await asyncio.to_thread(stop.wait)

    with ThreadPoolExecutor(1) as pool:
        sampler = pool.submit(asyncio.run, sample_until_stopped())
        try:
            yield samples
        finally:
            stop.set()
        sampler.result()


class ClockOffset:
    """Bounds on the reference clock minus one local clock, from at least one sample."""

    def __init__(self, samples: Iterable[ClockSample]) -> None:
        ordered = sorted(samples, key=lambda sample: sample.sent_at)
        self._times = [sample.sent_at for sample in ordered]
        self._bounds = [
            (sample.reference_s - sample.finished_at, sample.reference_s - sample.sent_at)
            for sample in ordered
        ]
        for index in range(1, len(ordered)):
            self._tighten_bounds(index, index - 1)
        for index in reversed(range(1, len(ordered))):
            self._tighten_bounds(index - 1, index)

    def get_bounds(self, started_at: float, finished_at: float) -> tuple[float, float]:
        """Return bounds for a local interval that cover the samples in it and on both sides."""
        first = max(bisect(self._times, started_at) - 1, 0)
        last = min(bisect(self._times, finished_at), len(self._times) - 1)
        limits = [
            limit
            for index in range(first, last + 1)
            for local_time in (started_at, finished_at)
            for limit in self._extrapolate_bounds(index, local_time)
        ]
        return min(limits), max(limits)

    def _extrapolate_bounds(self, index: int, local_time: float) -> tuple[float, float]:
        drift_s = MAX_DRIFT * abs(local_time - self._times[index])
        return self._bounds[index][0] - drift_s, self._bounds[index][1] + drift_s

    def _tighten_bounds(self, index: int, neighbor: int) -> None:
        lower, upper = self._extrapolate_bounds(neighbor, self._times[index])
        lower, upper = max(lower, self._bounds[index][0]), min(upper, self._bounds[index][1])
        if lower <= upper:
            self._bounds[index] = lower, upper
