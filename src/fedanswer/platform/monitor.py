"""The platform's process for one replica: it launches the enclaves and signs their evidence.

A replica fails as a unit, like a machine: when one enclave exits, the monitor stops the others.
"""

import fcntl
import os
import select
import signal
import socket
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

from fedanswer.common.attestation import device
from fedanswer.common.config import sync_directory
from fedanswer.common.directories import get_descriptor_path
from fedanswer.common.errors import FedanswerError, ProtocolError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.launch import EnclaveRole
from fedanswer.platform import image, isolation
from fedanswer.platform.attester import Attester
from fedanswer.platform.config import MAX_ENCLAVE_COUNT, PlatformConfig
from fedanswer.platform.messages import MAX_MESSAGE_BYTES, LaunchRequest, LaunchResponse

IMAGE_DESCRIPTOR = 5
REQUEST_TIMEOUT_S = 10
STOP_TIMEOUT_S = 10


@dataclass(frozen=True)
class _Enclave:
    role: EnclaveRole
    pid: int
    quote_socket: socket.socket


class Monitor:
    """Serves one operator connection. It forks, so its process must have a single thread."""

    def __init__(
        self, config: PlatformConfig, attester: Attester, connection: socket.socket
    ) -> None:
        self._config = config
        self._attester = attester
        self._connection = connection
        self._enclaves: list[_Enclave] = []
        self._resources = ExitStack()
        self._measurement = ""

    def serve_connection(self) -> None:
        with self._resources:
            try:
                if self._launch_enclaves():
                    self._serve_quotes()
            except (FedanswerError, OSError) as error:
                log_error("replica_failed", error)
                code = error.code if isinstance(error, FedanswerError) else "launch_failed"
                with suppress(OSError):
                    self._send_response(LaunchResponse(error_code=code, error_message=str(error)))
            finally:
                # Aggregators go first, because they finish their queries by saving to the store.
                self._stop_enclaves("aggregator")
                self._stop_enclaves("store")

    def _launch_enclaves(self) -> bool:
        self._connection.settimeout(REQUEST_TIMEOUT_S)
        message, descriptors, _, _ = socket.recv_fds(
            self._connection, MAX_MESSAGE_BYTES, MAX_ENCLAVE_COUNT + 2
        )
        if not message:  # A health check.
            return False
        request = decode_message(message, LaunchRequest)
        if len(descriptors) != len(request.roles) + 2:
            raise ProtocolError(
                "malformed_message",
                f"descriptor_count={len(descriptors)} does not fit {len(request.roles)} roles",
            )
        image_descriptor, log_descriptor, *config_descriptors = descriptors
        volume = self._attach_volume(request.volume)
        with os.fdopen(image_descriptor, "rb") as image_file:
            loaded_image = image.load_image(image_file, self._config.image_directory)
            image_directory = self._resources.enter_context(loaded_image)
        self._measurement = image_directory.name
        for role, config_descriptor in zip(request.roles, config_descriptors, strict=True):
            inherited = {1: log_descriptor, 2: log_descriptor}
            inherited[device.CONFIG_DESCRIPTOR] = config_descriptor
            self._enclaves.append(_spawn_enclave(role, image_directory, volume, inherited))
        log_event("replica_launched", volume=request.volume, measurement=self._measurement)
        pids = [enclave.pid for enclave in self._enclaves]
        self._send_response(LaunchResponse(self._measurement, pids))
        return True

    def _attach_volume(self, name: str) -> Path:
        volume = self._config.volume_directory / name
        volume.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_directory(volume.parent)
        sync_directory(volume.parent.parent)
        lock_file = self._resources.enter_context(volume.with_name(f".{name}.lock").open("a"))
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise FedanswerError("volume_in_use", f"A replica is using volume={name}") from None
        return volume

    def _serve_quotes(self) -> None:
        """Sign one quote at a time, as hardware does, until any party closes its socket."""
        roles = {enclave.quote_socket: enclave.role for enclave in self._enclaves}
        sockets = [self._connection, *roles]
        while True:
            for peer in select.select(sockets, [], [])[0]:
                if peer is self._connection or not (message := peer.recv(MAX_MESSAGE_BYTES)):
                    return
                request = decode_message(message, device.QuoteRequest)
                # The platform chose the module that runs, so it states the role itself.
                claims = decode_message(request.user_data, dict[str, Any]) | {"role": roles[peer]}
                time.sleep(self._config.quote_latency_ms / 1000)
                document = self._attester.sign_document(
                    self._measurement,
                    request.public_key,
                    encode_message(claims),
                    time.time(),
                    self._config.evidence_lifetime_s,
                )
                peer.send(document)

    def _stop_enclaves(self, role: EnclaveRole) -> None:
        pids = [enclave.pid for enclave in self._enclaves if enclave.role == role]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        for pid in pids:
            while not (result := os.waitpid(pid, os.WNOHANG))[0]:
                if time.monotonic() > deadline_s:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(0.01)
            log_event("enclave_exited", role=role, exit_code=os.waitstatus_to_exitcode(result[1]))

    def _send_response(self, response: LaunchResponse) -> None:
        self._connection.send(encode_message(response))


def _spawn_enclave(
    role: EnclaveRole, image_directory: Path, volume: Path, descriptors: dict[int, int]
) -> _Enclave:
    monitor_pid = os.getpid()
    monitor_socket, enclave_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with enclave_socket:
        if pid := os.fork():
            return _Enclave(role, pid, monitor_socket)
        try:
            descriptors[0] = os.open(os.devnull, os.O_RDONLY)
            descriptors[device.QUOTE_DESCRIPTOR] = enclave_socket.fileno()
            descriptors[IMAGE_DESCRIPTOR] = os.open(image_directory, os.O_PATH)
            _replace_descriptors(descriptors)
            _execute_image(role, volume if role == "store" else None, monitor_pid)
        except (FedanswerError, OSError) as error:
            print(f"Cannot launch the {role}: {error}", file=sys.stderr, flush=True)
        finally:
            os._exit(1)


def _replace_descriptors(source_by_target: dict[int, int]) -> None:
    """Leave open only the targets, which must be 0 to N - 1."""
    count = len(source_by_target)
    copies = [fcntl.fcntl(source_by_target[index], fcntl.F_DUPFD, count) for index in range(count)]
    for target, copy in enumerate(copies):
        os.dup2(copy, target)
    os.closerange(count, os.sysconf("SC_OPEN_MAX"))


def _execute_image(role: EnclaveRole, volume: Path | None, monitor_pid: int) -> NoReturn:
    """The image comes from the operator, so confinement precedes its first instruction."""
    image_directory = get_descriptor_path(IMAGE_DESCRIPTOR)
    os.umask(0o077)
    os.chdir(volume or image_directory)
    isolation.confine_process([image_directory], Path() if volume else None)
    isolation.exit_with_parent(monitor_pid)
    command = image.build_command(image_directory, "run", image.MODULE_BY_ROLE[role])
    os.execve(command[0], command, image.ENVIRONMENT)
