"""The operator's side of a launch. The enclaves run for as long as this process does."""

import os
import signal
import socket
import sys
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import msgspec

from fedanswer.common.config import parse_address, read_config, read_json, write_json
from fedanswer.common.errors import FedanswerError, UsageError
from fedanswer.common.logs import log_event
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.launch import ArchiveSettings, EnclaveConfig
from fedanswer.common.protocol.policy import PolicyChain, SignedPolicy
from fedanswer.operator.archive.process import ProxyProcess
from fedanswer.platform.config import ReplicaConfig
from fedanswer.platform.connection import connect_to_platform
from fedanswer.platform.isolation import confine_operator_process, create_memory_file
from fedanswer.platform.messages import (
    MAX_MESSAGE_BYTES,
    LaunchRequest,
    LaunchResponse,
)

SLOT_POLL_INTERVAL_S = 0.2


def wait_for_slot(config_file: Path) -> ReplicaConfig:
    """Return the configuration once it has a slot, which a spare gets from `replica replace`."""
    if (config := read_config(config_file, ReplicaConfig)).slot is None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
        log_event("spare_waiting")
    while config.slot is None:
        time.sleep(SLOT_POLL_INTERVAL_S)
        config = read_config(config_file, ReplicaConfig)
    return config


def launch_replica(
    connection: socket.socket, config: ReplicaConfig, archive: ArchiveSettings | None = None
) -> LaunchResponse:
    """Have the platform start the store and the aggregators, which log to standard error."""
    if config.slot is None:
        raise UsageError("invalid_config", "A spare has no slot to launch")
    policies = read_json(config.policy_file, list[SignedPolicy])
    roles = [role for role, _ in config.list_enclaves()]
    with ExitStack() as files:
        image_file = files.enter_context(config.image_file.open("rb"))
        descriptors = [image_file.fileno(), sys.stderr.fileno()]
        aggregators = config.aggregator_listen_addresses
        for role, address in config.list_enclaves():
            parse_address(address)
            enclave_config = EnclaveConfig(
                slot=config.slot,
                listen_address=address,
                store_addresses=config.store_addresses,
                aggregator_addresses=config.aggregator_addresses,
                policies=policies,
                aggregator_index=aggregators.index(address) if role == "aggregator" else 0,
                aggregator_count=len(aggregators),
                data_directory="." if role == "store" else "",
                archive=archive if role == "store" else None,
            )
            config_file = files.enter_context(create_memory_file(encode_message(enclave_config)))
            descriptors.append(config_file.fileno())
        request = encode_message(LaunchRequest(roles, config.volume))
        socket.send_fds(connection, [request], descriptors)
    response = decode_message(connection.recv(MAX_MESSAGE_BYTES), LaunchResponse)
    if response.error_code:
        raise FedanswerError(response.error_code, response.error_message)
    return response


def run_replica(config: ReplicaConfig, pid_file: Path | None = None) -> None:
    """Run the replica until SIGTERM or SIGINT, or raise FedanswerError when its store exits."""
    is_stopping = False
    proxy: ProxyProcess | None = None

    def request_stop(*_: object) -> None:
        nonlocal is_stopping
        is_stopping = True
        if proxy:
            proxy.stop_process()  # Ends the store's transfers, for which it would wait.
        with suppress(OSError):
            connection.shutdown(socket.SHUT_WR)

    with ExitStack() as resources:
        if config.archives and config.store_listen_address:
            service_id = PolicyChain.read(config.policy_file).service_id
            proxy = resources.enter_context(closing(ProxyProcess(config, service_id)))
        connection = resources.enter_context(connect_to_platform(config.platform_socket_file))
        signal.signal(signal.SIGTERM, request_stop)
        signal.signal(signal.SIGINT, request_stop)
        response = launch_replica(connection, config, proxy.settings if proxy else None)
        if pid_file is not None:
            write_json(pid_file, response.pids)
        pid_stream = resources.enter_context(pid_file.open("r+b")) if pid_file else None
        if not proxy:  # A restarted proxy would inherit the confinement, and lose its archives.
            confine_operator_process()
        log_event("replica_launched", slot=config.slot, measurement=response.measurement)
        while True:
            if proxy:
                proxy.supervise_until_readable(connection)
            if not (message := connection.recv(MAX_MESSAGE_BYTES)):
                break
            if pid_stream and (pids := decode_message(message, LaunchResponse).pids):
                _rewrite_pids(pid_stream.fileno(), pids)
    if not is_stopping:
        raise FedanswerError("enclave_exited", f"An enclave of slot={config.slot} exited")


def _rewrite_pids(descriptor: int, pids: list[int]) -> None:
    """A confined process cannot replace the file, so one write covers all of its old content."""
    os.pwrite(descriptor, msgspec.json.encode(pids).ljust(os.fstat(descriptor).st_size), 0)
