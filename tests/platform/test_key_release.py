"""P6 against a running cluster, in which the tests take over the slot of a stopped replica."""

import asyncio
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedanswer import Client
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.attestation.enclave import EnclaveClaims
from fedanswer.common.config import parse_address, read_config, write_config
from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.common.network.links import Link, Network
from fedanswer.common.network.session import Identity, SessionKind
from fedanswer.common.protocol.encoding import encode_message
from fedanswer.common.protocol.host_client import fetch_enclave_status
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.platform.attester import Attester
from fedanswer.platform.config import PlatformConfig, ReplicaConfig
from tests.platform.images import write_altered_image
from tests.support import wait_for_link_errors

SILOS = ["bank-a", "bank-b"]
REPLICA = Node("replica-2", "replica")

# Reports which of the files in its arguments a process with an operator's privileges can open.
OPERATOR_SCRIPT = """
import json, sys
from fedanswer.platform.isolation import confine_operator_process
if sys.argv[1] == "confined":
    confine_operator_process()
readable_paths = []
for path in sys.argv[2:]:
    try:
        open(path, "rb").close()
        readable_paths.append(path)
    except PermissionError:
        pass
print(json.dumps(readable_paths))
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    documents = [{"id": "1", "text": "Account 7730019284 received mule deposits."}]
    cluster = start_module_cluster(dict.fromkeys(SILOS, documents), coordinator_count=1)
    cluster.stop_node(REPLICA.name)
    return cluster


def get_key_file(cluster):
    return read_config(cluster.layout.get_config_file(REPLICA.platform), PlatformConfig).key_file


class MockEnclave:
    """Offers `evidence` to the real silos, and records what they send and who shares a key."""

    def __init__(self, keys, chain, evidence):
        self.network = Network(Identity(keys, chain, evidence=evidence))
        self.keyed_members = set()
        self.frame_kinds = set()

    def create_link(self):
        frame_kinds = self.frame_kinds

        class RecordingLink(Link):
            def handle_frame(self, kind, body):
                frame_kinds.add(kind)
                super().handle_frame(kind, body)

        return RecordingLink(self.network, self)

    def handle_open(self, link):
        if link.peer.role == "member":
            self.keyed_members.add(link.peer.name)

    def handle_message(self, link, kind, payload):
        pass

    def handle_close(self, link):
        pass

    async def serve_until(self, cluster, is_expected_error):
        [address] = cluster.topology.aggregator_addresses[2]
        await asyncio.to_thread(wait_for_link_errors, cluster, address, is_refused_connection)
        loop = asyncio.get_running_loop()
        server = await loop.create_server(self.create_link, *parse_address(address))
        try:
            await asyncio.to_thread(wait_for_link_errors, cluster, address, is_expected_error)
        finally:
            server.close()
            self.network.close()


def is_refused_connection(error):
    return "refused" in error.lower()


def create_mock_enclave(cluster, defect):
    """The test plays the hardware, so that the evidence has no fault but `defect`."""
    chain = PolicyChain.read(cluster.layout.policy_file)
    keys, other_keys = PrivateKeys.generate(), PrivateKeys.generate()
    attester = Attester.from_pem(get_key_file(cluster).read_bytes())
    service_id = "0" * 64 if defect == "other_service" else chain.service_id
    attested_key = (other_keys if defect in ("swapped_key", "replayed") else keys).signing_key
    evidence = (Attester.generate() if defect == "forged" else attester).sign_document(
        "0" * 96 if defect == "debug_mode" else chain.current.measurements[0],
        attested_key,
        encode_message(EnclaveClaims(service_id, "aggregator", 2, attested_key)),
        time.time() - (86_400 if defect == "expired" else 0),
    )
    if defect == "swapped_key":
        evidence = evidence.replace(other_keys.signing_key, keys.signing_key)
    return MockEnclave(keys, chain, evidence)


async def test_mock_with_faultless_evidence_is_seen_to_get_keys(cluster):
    enclave = create_mock_enclave(cluster, defect=None)
    await enclave.serve_until(cluster, lambda error: not error)
    assert SessionKind.RELEASE in enclave.frame_kinds
    assert enclave.keyed_members == set(SILOS)


@pytest.mark.parametrize(
    ("defect", "expected_reason"),
    [
        ("forged", "platform root is not trusted"),
        ("expired", "outside the document's validity"),
        ("debug_mode", "debug mode"),
        ("swapped_key", "signature is invalid"),
        ("replayed", "link key signature is invalid"),
        ("other_service", "not of service_id"),
    ],
)
async def test_defective_evidence_gets_no_key_and_no_passage(cluster, defect, expected_reason):
    enclave = create_mock_enclave(cluster, defect)
    await enclave.serve_until(cluster, lambda error: expected_reason in error)
    assert SessionKind.RELEASE not in enclave.frame_kinds
    assert min(enclave.frame_kinds) == SessionKind.HELLO  # Lower kinds are application messages.


@pytest.mark.parametrize("pattern", ["fedanswer/enclave/runtime.py", "msgspec/__init__.py"])
def test_image_with_one_changed_byte_gets_no_key(cluster, image_file, tmp_path, pattern):
    altered_file = write_altered_image(
        image_file, tmp_path / "altered.zip", pattern, lambda content: content[:-1] + b" "
    )
    config_file = cluster.layout.get_config_file(REPLICA)
    config = replace(read_config(config_file, ReplicaConfig), image_file=altered_file)
    write_config(config_file, config)
    [aggregator_address] = config.aggregator_listen_addresses
    wait_for_link_errors(cluster, aggregator_address, is_refused_connection)
    Supervisor(cluster.layout).start_node(REPLICA)
    try:
        for address in (config.store_listen_address, aggregator_address):
            wait_for_link_errors(cluster, address, lambda error: "is not approved" in error)
        with Client.from_profile(cluster.get_profile_path("bank-a")) as client:
            answer = client.ask("Who has seen account 7730019284?", investigator="alice")
        status = asyncio.run(fetch_enclave_status(aggregator_address, timeout_s=60))
    finally:
        cluster.stop_node(REPLICA.name)
        altered_file.unlink()
    assert len(answer.matches) == 2
    assert status.state == "recovering"
    assert status.silo_metrics["silo_sessions_total"] == dict.fromkeys(SILOS, 0)


def test_operator_cannot_read_keys_or_memory(cluster):
    def list_readable_paths(mode):
        command = [sys.executable, "-c", OPERATOR_SCRIPT, mode, *key_files, *memory_files]
        return json.loads(subprocess.check_output(command, cwd=cluster.directory))

    key_files = [str(get_key_file(cluster)), str(cluster.get_profile_path("bank-a"))]
    pids = cluster.get_node("replica-0").pids + cluster.get_node("platform-0").pids
    memory_files = [f"/proc/{pid}/mem" for pid in pids]
    assert len(memory_files) == 3
    assert list_readable_paths("confined") == []
    assert list_readable_paths("unconfined")[:2] == key_files


def test_coordinator_runs_confined(cluster):
    [pid] = cluster.get_node("coordinator-0").pids
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    fields = {name: values for name, *values in map(str.split, lines)}
    assert fields["NoNewPrivs:"] == ["1"]
    assert int(fields["CapPrm:"][0], 16) == 0
    assert os.getuid() != 0 or "0" not in fields["Uid:"]
