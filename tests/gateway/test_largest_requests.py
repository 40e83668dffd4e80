"""The largest and the most numerous requests to a gateway stop no other person's question."""

import asyncio
import json
import re
import resource
import socket
import ssl
from base64 import b64encode
from contextlib import ExitStack
from uuid import uuid4

import httpx2
import pytest
import trustme

from fedanswer.member.gateway.screenings import MAX_UPLOAD_BYTES
from tests.gateway import support
from tests.gateway.provider import create_bearer_header
from tests.gateway.support import ACCOUNT, run_gateway

DESCRIPTOR_LIMIT = 256
MAX_BODY_BYTES = 2**20
REQUEST_COUNT = 4  # Of each body, at once.


def assert_question_is_served(url, issuer, **options):
    body = {"question": f"account {ACCOUNT}", "wait_for_all": True}
    headers = create_bearer_header(issuer, uuid4().hex)
    response = httpx2.post(f"{url}/api/v1/answers", json=body, headers=headers, **options)
    assert len(response.raise_for_status().json()["matches"]) == 2


@pytest.mark.parametrize("has_tls", [False, True])
def test_idle_connections_leave_descriptors_for_a_question(
    tmp_path, cluster, issuer, monkeypatch, has_tls
):
    authority, path = trustme.CA(), tmp_path / "tls.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
    authority.configure_trust(context := ssl.create_default_context())
    files = {"tls_certificate_file": path, "tls_key_file": path} if has_tls else {}
    limit = f"--nofile={DESCRIPTOR_LIMIT}"
    monkeypatch.setattr(support, "COMMAND", ["prlimit", limit, *support.COMMAND])
    with (
        run_gateway(tmp_path, cluster.get_profile_path("bank-a"), issuer, **files) as gateway,
        ExitStack() as stack,
    ):
        assert resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE)[1] == DESCRIPTOR_LIMIT
        url = httpx2.URL(gateway.url)

        def create_body():
            """The request is in progress while the idle connections arrive."""
            yield b'{"question": '
            assert_question_is_served(gateway.url, issuer, verify=context, timeout=25)
            for _ in range(2 * DESCRIPTOR_LIMIT):
                stack.enter_context(socket.create_connection((url.host, url.port)))
            assert_question_is_served(gateway.url, issuer, verify=context, timeout=25)
            yield b'"Ann Lee"}'

        options = {"headers": create_bearer_header(issuer, "ann"), "verify": context, "timeout": 60}
        httpx2.post(
            url.join("/api/v1/preview"), content=create_body(), **options
        ).raise_for_status()


def create_bodies(path):
    """Return the largest body of each shape, and then one that exceeds the limit."""
    is_upload = path.endswith(("/screenings", "/screening-preview"))
    size = MAX_UPLOAD_BYTES if is_upload else MAX_BODY_BYTES
    rows = b"1\n" * (size // 3)
    values = (
        [{"file_name": "a.csv", "content": b64encode(rows).decode()}]
        if is_upload
        else [
            {"question": "Ann Lee " * (size // 9)},
            {"question": {"subjects": [{"name": "Ann Lee"}] * (size // 22)}},
            {"question": "Ann Lee", "exclude_silos": [f"{n:06}" for n in range(size // 11)]},
        ]
    )
    return [*(json.dumps(value).encode() for value in values), b"[" * size, b" " * (size + 1)]


async def test_largest_body_of_each_operation(gateway, issuer, investigator):
    headers = create_bearer_header(issuer, investigator)
    async with httpx2.AsyncClient(base_url=gateway.url, headers=headers, timeout=300) as client:
        operations = (await client.get("/openapi.json")).json()["paths"]
        paths = [path for path, item in operations.items() if "requestBody" in item.get("post", {})]
        assert len(paths) >= 10
        for path in paths:
            url, bodies = re.sub(r"{\w+}", "1", path), create_bodies(path)
            *responses, _ = await asyncio.gather(
                *(client.post(url, content=body) for body in bodies * REQUEST_COUNT),
                asyncio.to_thread(assert_question_is_served, gateway.url, issuer, timeout=60),
            )
            statuses = [response.status_code for response in responses]
            # These two operations read no body.
            expected = 404 if path.endswith(("/wait-for-missed", "/check")) else 413
            assert statuses[len(bodies) - 1 :: len(bodies)] == [expected] * REQUEST_COUNT, path
            assert max(statuses) < 500, path
