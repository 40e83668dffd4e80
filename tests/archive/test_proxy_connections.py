"""Another user of a replica's machine, who lacks the token, cannot stop its archive proxy."""

import socket
from contextlib import ExitStack, closing
from types import SimpleNamespace

import httpx2

from fedanswer.common.protocol.encoding import encode_message
from fedanswer.operator.archive import process
from fedanswer.operator.archive.identity import initialize_archives

DESCRIPTOR_LIMIT, SERVICE_ID = 256, "a" * 64


def test_idle_connections_and_largest_bodies_stop_no_request_of_the_store(tmp_path, monkeypatch):
    archives = [str(tmp_path / name) for name in "ab"]
    initialize_archives(archives, archives, SERVICE_ID)
    config = SimpleNamespace(
        archives=archives, archive_scrub_bytes_per_s=2**22, archive_after_s=60, max_log_bytes=2**20
    )
    start_process, prefix = process.subprocess.Popen, ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    monkeypatch.setattr(
        process.subprocess, "Popen", lambda line, **options: start_process(prefix + line, **options)
    )
    with closing(process.ProxyProcess(config, SERVICE_ID)) as proxy, ExitStack() as stack:
        url = httpx2.URL(f"http://{proxy.settings.proxy_address}/check")
        for index in range(2 * DESCRIPTOR_LIMIT):
            connection = stack.enter_context(socket.create_connection((url.host, url.port)))
            if index % 2:
                header = f"PUT /token/{'0' * 64} HTTP/1.1\r\nHost: a\r\nContent-Length: {2**32}\r\n"
                connection.sendall(f"{header}\r\n".encode() + bytes(2**12))
        response = httpx2.post(url, content=encode_message([]), timeout=60, trust_env=False)
        assert len(response.raise_for_status().text.split()) == 2
