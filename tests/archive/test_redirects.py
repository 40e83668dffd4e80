"""Neither a bucket nor the proxy can send its client to another server."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from unittest import mock

import pytest

from fedanswer.common.protocol.launch import ArchiveSettings
from fedanswer.enclave.store.archiver import Archiver, ProxyError
from fedanswer.operator.archive.backends import open_backend


@contextmanager
def run_server(status, headers):
    """Yield the address, and the paths that were requested."""
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_response(status)
            for name, value in {**headers, "Content-Length": "0"}.items():
                self.send_header(name, value)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}", paths
        finally:
            server.shutdown()


@pytest.mark.parametrize("status", [301, 302, 307])
def test_redirect_is_an_error(status, monkeypatch):
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "test")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with run_server(200, {}) as (target, target_paths):
        headers = {"Location": f"http://{target}/object", "x-amz-bucket-region": "us-west-2"}
        with run_server(status, headers) as (address, paths):
            with pytest.raises(OSError):
                open_backend(f"http://{address}/answers").read_object("identity.json", range(1))
            settings = ArchiveSettings(address, after_s=0, max_log_bytes=1)
            with pytest.raises(ProxyError):
                Archiver(mock.Mock(), mock.Mock(), settings)._send_request("GET", "segment")
    assert {"/answers/identity.json", "/segment"} == set(paths) and not target_paths
