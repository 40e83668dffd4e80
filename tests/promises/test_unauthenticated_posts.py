"""Requests without a credential cannot keep out a vote, or change the next storage key."""

import asyncio
import gzip
import socket
import threading
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from fedanswer.common.config import parse_address
from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.common.protocol.proposals import Ballot, Proposal
from fedanswer.member.client.directory import CoordinatorApi
from fedanswer.member.governance.changes import PolicyChanges, create_successor
from fedanswer.operator.coordinator.bodies import BodyBuffers
from tests.support import expect_error

NESTED_JSON = b'{"unknown": ' + b"[" * 5000 + b"]" * 5000 + b"}"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster({"bank-a": [], "bank-b": []}, replica_count=1, coordinator_count=1)


def get_address(cluster):
    return parse_address(cluster.get_node("coordinator-0").addresses[0])


def create_draft(cluster):
    return create_successor(PolicyChain.read(cluster.layout.policy_file), PolicyChanges())


def create_header(path, size):
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size}\r\n\r\n".encode()


def test_idle_posts_do_not_keep_out_a_proposal(cluster):
    api = CoordinatorApi(cluster.topology.coordinator_urls)
    ballot = Ballot(Proposal(encode_message(create_draft(cluster))))
    with ExitStack() as stack:
        for path in ("policies", "proposals", "storage-key", "vetoes") * 64:
            connection = stack.enter_context(socket.create_connection(get_address(cluster)))
            connection.sendall(create_header(f"/v1/{path}", 2))
        api.fetch_directory(timeout_s=60)
        api.publish_ballot(ballot)
        assert api.create_storage_key(create_draft(cluster))
    assert api.list_ballots() == [ballot]


def test_draft_with_a_repeated_member_does_not_become_the_cached_key(cluster):
    api, draft = CoordinatorApi(cluster.topology.coordinator_urls), create_draft(cluster)
    with pytest.raises(FedanswerError, match="same name"):
        api.create_storage_key(replace(draft, members=draft.members * 2))
    assert replace(draft, storage_key=api.create_storage_key(draft)).key_manifest.threshold == 2


@pytest.mark.parametrize(
    ("body", "headers"),
    [(b"[%b]" % NESTED_JSON, {}), (gzip.compress(b"[]"), {"Content-Encoding": "gzip"})],
    ids=["nested", "compressed"],
)
def test_nested_or_compressed_body_is_refused(cluster, body, headers):
    with closing(HTTPConnection(*get_address(cluster))) as connection:
        connection.request("POST", "/v1/policies", body, headers)
        assert connection.getresponse().status == 400


async def test_full_buffers_close_the_least_active_request():
    buffers, started_requests = BodyBuffers(max_total_size=1000), asyncio.Queue()

    async def handle_post(request):
        started_requests.put_nowait(request)
        async with buffers.read_body(request, 1000) as body:
            return web.Response(text=str(len(body)))

    async def send_post(server, declared_size, size):
        reader, writer = await asyncio.open_connection(server.host, server.port)
        stack.callback(writer.close)
        writer.write(create_header("/", declared_size) + bytes(size))
        await started_requests.get()
        return reader

    application = web.Application()
    application.router.add_post("/", handle_post)
    with ExitStack() as stack:
        async with TestServer(application, host="127.0.0.1") as server:
            sizes = [(900, 800), (900, 900), (1000, 1000), (1001, 1001)]
            readers = [await send_post(server, *each) for each in sizes]
            statuses = [(await reader.readline()).split()[1] for reader in readers]
            stack.close()
    assert statuses == [b"408", b"200", b"200", b"413"]


def test_nested_response_of_a_coordinator_is_an_ordinary_failure():
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(NESTED_JSON)

    with HTTPServer(("127.0.0.1", 0), Handler) as server, expect_error("unavailable"):
        threading.Thread(target=server.handle_request, daemon=True).start()
        CoordinatorApi([f"http://127.0.0.1:{server.server_port}"]).fetch_directory(timeout_s=60)
