"""/healthz and /metrics. No value depends on a query's content or on its matches."""

import asyncio
import io
import socket
from collections.abc import Iterator
from contextlib import AbstractAsyncContextManager
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from itertools import accumulate
from typing import Any, get_args

from prometheus_client import CONTENT_TYPE_LATEST, ProcessCollector, generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)

from fedanswer.common.config import parse_address
from fedanswer.member.silo.admin.messages import SiloState, SiloStatus
from fedanswer.member.silo.admin.status import find_blocker, get_status
from fedanswer.member.silo.admin.threaded_server import serve_connections
from fedanswer.member.silo.release.durations import DURATION_BUCKETS_S
from fedanswer.member.silo.service import Silo

PREFIX = "fedanswer_silo"
MAX_REQUEST_BYTES = 16 * 1024
BATCH_RESULTS = (
    "searched",
    "expired",
    "failed",
    "limit_below_minimum",
    "overloaded",
    "paused",
    "policy_mismatch",
    "recovering",
)


class _SiloCollector:
    def __init__(self, silo: Silo, status: SiloStatus) -> None:
        self._silo = silo
        self._status = status

    def collect(self) -> Iterator[Metric]:
        silo, status = self._silo, self._status
        has_store_loss = status.has_store_loss or bool(status.ledger_error)
        gauges = {
            "documents": ("Searchable documents", status.document_count),
            "retracted_documents": ("Retracted document IDs", status.retracted_count),
            "outdated_documents": (
                "Unsearched until they are imported again",
                status.outdated_count,
            ),
            "missing_imports": ("Sources that must be imported again", len(status.missing_imports)),
            "store_loss": ("1 if the stores lost confirmed records", has_store_loss),
            "standby_behind": ("1 if the standby cannot take over", bool(status.standby_problem)),
            "desk_failed": ("1 if the desk cannot listen or store", bool(status.desk_problem)),
            "release_copy_behind": (
                "1 if the release log has no current second copy",
                bool(status.release_copy_problem),
            ),
            "registration_end_timestamp_seconds": ("When it lapses", status.registered_until_s),
            "index_bytes": ("Size of the documents and their index", status.disk_bytes),
            "policy_version": ("Newest verified policy", status.policy_version),
            "aggregator_links": ("Verified aggregators", len(silo.aggregators.roots.by_link)),
            "store_links": ("Verified stores", len(silo.store.connected_slots)),
            "pending_batches": ("Admitted, unanswered batches", silo.releaser.pending_batch_count),
        }
        for name, (description, value) in gauges.items():
            yield GaugeMetricFamily(f"{PREFIX}_{name}", description, value)
        states = GaugeMetricFamily(f"{PREFIX}_state", "1 for the current state", labels=["state"])
        for state in get_args(SiloState):
            states.add_metric([state], state == status.state)
        yield states
        causes = GaugeMetricFamily(f"{PREFIX}_blocked", "Why it is not ready", labels=["cause"])
        causes.add_metric([status.cause or "none"], bool(status.cause))
        yield causes
        queries = CounterMetricFamily(f"{PREFIX}_queries", "Plans received", labels=["result"])
        for result in BATCH_RESULTS:
            queries.add_metric([result], silo.releaser.query_counts[result])
        yield queries
        name, bounds = f"{PREFIX}_batch_stage_seconds", [*map(str, DURATION_BUCKETS_S), "+Inf"]
        durations = HistogramMetricFamily(name, "Time of a batch in each stage", labels=["stage"])
        for stage, counts in silo.releaser.durations.count_durations().items():
            # An exact sum would give the search time of a single batch.
            durations.add_metric([stage], list(zip(bounds, accumulate(counts), strict=True)), None)
        yield durations
        yield from ProcessCollector(registry=None).collect()


async def format_metrics(silo: Silo) -> str:
    return generate_latest(_SiloCollector(silo, await get_status(silo))).decode()


async def _create_response(silo: Silo, path: str) -> tuple[HTTPStatus, str]:
    if path == "/metrics":
        return HTTPStatus.OK, await format_metrics(silo)
    if path == "/healthz":
        if blocker := find_blocker(silo):
            return HTTPStatus.SERVICE_UNAVAILABLE, f"{blocker.state}: {blocker.cause}\n"
        return HTTPStatus.OK, "ready\n"
    return HTTPStatus.NOT_FOUND, "The paths are /healthz and /metrics.\n"


async def _receive_request(connection: socket.socket) -> bytes:
    """Return an HTTP request up to the empty line after its headers."""
    request = b""
    while b"\n\n" not in request.replace(b"\r", b""):
        chunk = await asyncio.get_running_loop().sock_recv(connection, MAX_REQUEST_BYTES)
        request += chunk
        if not chunk or len(request) > MAX_REQUEST_BYTES:
            raise ConnectionAbortedError(f"No complete request within {MAX_REQUEST_BYTES=}")
    return request


def serve_monitoring(silo: Silo, address: str) -> AbstractAsyncContextManager[None]:
    loop = asyncio.get_running_loop()

    class Handler(BaseHTTPRequestHandler):
        def __init__(self, connection: socket.socket, request: bytes) -> None:
            self.rfile = io.BytesIO(request)
            with connection.makefile("wb") as self.wfile:
                self.handle_one_request()

        def do_GET(self) -> None:
            response = _create_response(silo, self.path.partition("?")[0])
            status, body = asyncio.run_coroutine_threadsafe(response, loop).result()
            self.send_response(status)
            self.send_header("Content-Type", CONTENT_TYPE_LATEST)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_: Any) -> None:
            """Requests are not logged."""

    host, port = parse_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    listener = socket.create_server((host, port), family=family)
    return serve_connections(listener, _receive_request, Handler)
