"""What the operator of a test cluster can observe: packets and memory."""

import os
import shutil
import signal
import socket
import subprocess
from contextlib import contextmanager

import pytest

from fedanswer.common.config import parse_address
from fedanswer.workload.canaries import encode_needles, scan_files, scan_process_memory
from tests.support import wait_until

CAPTURE_END_MARKER = "end of the packet capture"

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="reads memory or captures packets")
requires_tcpdump = pytest.mark.skipif(not shutil.which("tcpdump"), reason="tcpdump is absent")


def scan_node_memory(cluster, name, needles):
    process_ids = cluster.get_node(name).pids
    assert process_ids
    return set().union(*(scan_process_memory(process_id, needles) for process_id in process_ids))


@contextmanager
def send_to_coordinator(cluster, name, plaintext):
    """Send an incomplete request body, which the coordinator keeps in memory."""
    header = f"POST /v1/policies HTTP/1.1\r\nHost: test\r\nContent-Length: {len(plaintext) + 1}"
    with socket.create_connection(parse_address(cluster.get_node(name).addresses[0])) as connection:
        connection.sendall(header.encode() + b"\r\n\r\n" + plaintext)
        yield


@contextmanager
def capture_traffic(cluster, path):
    """Write every packet to or from a port of `cluster` to `path`."""
    addresses = [address for node in cluster.get_status().nodes for address in node.addresses]
    port_filter = " or ".join(f"tcp port {parse_address(address)[1]}" for address in addresses)
    command = ["tcpdump", "-i", "lo", "-n", "-U", "-B", "65536", "-w", "-", port_filter]
    marker = encode_needles({"marker": CAPTURE_END_MARKER})
    with (
        path.open("wb") as file,
        subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True) as tcpdump,
    ):
        try:
            assert "listening on" in tcpdump.stderr.readline()
            yield
            with send_to_coordinator(cluster, "coordinator-0", CAPTURE_END_MARKER.encode()):
                wait_until(lambda: scan_files(path, marker))
        finally:
            tcpdump.send_signal(signal.SIGINT)
        assert "\n0 packets dropped by kernel" in tcpdump.stderr.read()
