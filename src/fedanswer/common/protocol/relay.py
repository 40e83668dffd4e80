"""Messages on a client's WebSocket to a coordinator, which reaches every aggregator.

A message is a HostKind byte, REQUEST_ID, and a RelayRequest or RelayResponse. The coordinator
itself answers PING and GET_VETOES. Times are on its monotonic clock, and nothing here is trusted.
"""

from enum import IntEnum
from typing import Annotated

import msgspec

from fedanswer.common.protocol.host import REQUEST_ID

RELAY_HEADER_BYTES = 1 + REQUEST_ID.size
PING_ID, UNSOLICITED_ID = 0, 1  # The request IDs of a ping, and of a report that was not requested.
MAX_AGGREGATORS = 256
SLOW_EXCESS_S = 0.01
# Once a request has waited for every silo for HEARTBEAT_DELAY_S, its connection is never idle for
# longer than HEARTBEAT_INTERVAL_S.
HEARTBEAT_DELAY_S, HEARTBEAT_INTERVAL_S = 0.8, 0.15

Seconds = Annotated[float, msgspec.Meta(ge=-1e13, le=1e13)]


class AggregatorState(IntEnum):
    """How well an aggregator can take a question, best first."""

    READY = 0
    PARTIAL = 1  # It reaches fewer silos than another.
    CONGESTED = 2  # It has a standing queue.
    SLOW = 3  # Its process is much slower than the others.
    STALLED = 4  # It waits for a quorum of silos, and so would any other.
    UNAVAILABLE = 5  # It starts, stops or lacks a dependency, and refuses at once.
    SUSPECT = 6  # It has just fallen silent, or it alone does not hear from the silos.
    DOWN = 7


class AggregatorReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A request that arrived before `settled_until_s` has its response, or will get none in time.

    The first time is for ordinary requests, and the second for those that wait for every silo.
    """

    state: AggregatorState
    settled_until_s: tuple[Seconds, Seconds]


class HealthReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`turn_offset_s` leads from the coordinator's clock to the one that clients rotate by.

    `has_recent_outage` means that most aggregators did not serve, and queues may hold that backlog.
    `lag_s` is the recent peak of the summed delays of the coordinator's own timer.
    """

    turn_offset_s: Seconds
    aggregators: Annotated[dict[str, AggregatorReport], msgspec.Meta(max_length=MAX_AGGREGATORS)]
    has_recent_outage: bool = False
    lag_s: Seconds = 0
    has_long_queue: bool = False  # Lately, at any aggregator.

    def get_state(self, aggregator: str) -> AggregatorState:
        report = self.aggregators.get(aggregator)
        return report.state if report else AggregatorState.DOWN


def is_far_slower(delay_s: float, reference_s: float) -> bool:
    """Whether a process with `delay_s` is passed over for one with `reference_s`."""
    return delay_s > 2 * reference_s + SLOW_EXCESS_S


class RelayRequest(msgspec.Struct, frozen=True, array_like=True, gc=False):
    aggregator: str
    payload: bytes
    waits_for_all: bool = False
    is_last_attempt: bool = False  # Its client could not send it elsewhere, so it is not returned.


class RelayResponse(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Every response carries `report`, so a busy client needs no health message of its own."""

    received_at_s: Seconds  # When the request arrived.
    responded_at_s: Seconds
    report: HealthReport
    payload: bytes
