"""A silo whose only route is a proxy that intercepts TLS and allows one port."""

import asyncio
import shutil
import socket
import ssl
import tempfile
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest
import trustme
from msgspec.structs import replace

from fedanswer import AsyncClient, AsyncSiloAdmin
from fedanswer.common.config import parse_address, read_config, write_config
from fedanswer.member.silo.config import SiloConfig
from tests.support import open_process, wait_until

SQUID = shutil.which("squid")
CERTIFICATE_HELPER = Path("/usr/lib/squid/security_file_certgen")
CANARY = "zebracanary"

pytestmark = pytest.mark.skipif(
    not (SQUID and CERTIFICATE_HELPER.exists()), reason="needs Squid with OpenSSL"
)


@contextmanager
def run_squid(proxy_authority, server_authority, allowed_port):
    """Yield the proxy's URL and its access log. Squid drops root, so its directory is public."""
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).chmod(0o777)
        (directory / "ca.pem").write_bytes(
            proxy_authority.cert_pem.bytes() + proxy_authority.private_key_pem.bytes()
        )
        (directory / "server.pem").write_bytes(server_authority.cert_pem.bytes())
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        (directory / "squid.conf").write_text(f"""
            http_port 127.0.0.1:{port} ssl-bump tls-cert={name}/ca.pem
            sslcrtd_program {CERTIFICATE_HELPER}
            acl first_step at_step SslBump1
            ssl_bump peek first_step
            ssl_bump bump all
            tls_outgoing_options cafile={name}/server.pem
            http_upgrade_request_protocols websocket allow all
            acl https_port port {allowed_port}
            http_access allow https_port
            http_access deny all
            access_log stdio:{name}/access.log
            cache_log {name}/cache.log
            pid_filename none
            pinger_enable off
            dns_nameservers 127.0.0.1
            visible_hostname proxy.test
            shutdown_lifetime 0 seconds
        """)
        with open_process([SQUID, "-N", "-n", f"test{port}", "-f", directory / "squid.conf"]):
            log_file = directory / "cache.log"
            wait_until(lambda: log_file.exists() and "Accepting" in log_file.read_text())
            yield f"http://127.0.0.1:{port}", directory / "access.log"


async def start_tls_terminator(authority, address, traffic):
    """Serve TLS in front of `address`, and append the decrypted bytes to `traffic`."""

    async def copy_stream(reader, writer):
        with closing(writer), suppress(OSError):
            while chunk := await reader.read(2**16):
                traffic.extend(chunk)
                writer.write(chunk)

    async def handle_connection(reader, writer):
        inner_reader, inner_writer = await asyncio.open_connection(*parse_address(address))
        await asyncio.gather(copy_stream(reader, inner_writer), copy_stream(inner_reader, writer))

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert("localhost", common_name="localhost").configure_cert(context)
    return await asyncio.start_server(handle_connection, "127.0.0.1", 0, ssl=context)


async def test_silo_answers_and_retracts_through_an_intercepting_proxy(
    start_cluster, tmp_path, monkeypatch
):
    corpus = {"bank-a": [{"id": "1", "text": f"Account 5501288170 paid {CANARY}."}]}
    cluster = await asyncio.to_thread(start_cluster, corpus, replica_count=1, coordinator_count=1)
    proxy_authority, server_authority = (trustme.CA(key_type=trustme.KeyType.RSA) for _ in range(2))
    [address] = cluster.topology.coordinator_addresses
    server = await start_tls_terminator(server_authority, address, traffic := bytearray())
    port = server.sockets[0].getsockname()[1]
    path = cluster.get_silo_config_path("bank-a")
    # The silo trusts only the proxy's authority, so a connection proves the interception.
    proxy_authority.cert_pem.write_to_path(tmp_path / "proxy.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "proxy.pem"))
    with closing(server), run_squid(proxy_authority, server_authority, port) as (proxy, access_log):
        await asyncio.to_thread(cluster.stop_node, "bank-a")
        settings = {"coordinators": [f"https://localhost:{port}"], "https_proxy": proxy}
        write_config(path, replace(read_config(path, SiloConfig), uses_websocket=True, **settings))
        await asyncio.to_thread(cluster.start_node, "bank-a")
        async with (
            AsyncClient.from_profile(cluster.get_profile_path("bank-a")) as client,
            AsyncSiloAdmin.from_config(path) as admin,
        ):
            assert CANARY in (await client.ask("5501288170", investigator="alice")).text
            await admin.retract_documents(["1"])
            assert not (await client.ask("5501288170", investigator="alice")).citations
        await asyncio.to_thread(cluster.stop_node, "bank-a")
        await asyncio.to_thread(wait_until, lambda: access_log.read_text().count("/v1/tunnel") >= 2)
    assert b"GET /v1/tunnel" in traffic
    assert b"5501288170" not in traffic  # The plans, which WebSocket does not mask.
