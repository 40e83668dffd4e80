"""The platform's process for one replica: it launches the enclaves and signs their evidence.

It restarts an aggregator that exits, so that the store keeps its vote. When the store exits, it
stops the aggregators.
"""

import fcntl
import os
import select
import signal
import socket
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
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
MIN_RESTART_DELAY_S, MAX_RESTART_DELAY_S = 0.1, 10.0
# An earlier exit doubles the restart delay. A first process's error then fails the launch.
STARTUP_PERIOD_S = 10.0


@dataclass
class _Enclave:
    """`quote_socket` is None while no process runs. `start_at_s` is the last or the next start."""

    role: EnclaveRole
    spawn_process: Callable[[], tuple[int, socket.socket]]
    pid: int = 0
    quote_socket: socket.socket | None = None
    start_at_s: float = 0
    restart_delay_s: float = 0

    def start_process(self) -> None:
        self.pid, self.quote_socket = self.spawn_process()
        self.start_at_s = time.monotonic()

    def reap_process(self, deadline_s: float) -> int:
        """Return the exit code. A process that runs beyond `deadline_s` is killed."""
        while not (result := os.waitpid(self.pid, os.WNOHANG))[0]:
            if time.monotonic() > deadline_s:
                os.kill(self.pid, signal.SIGKILL)
            time.sleep(0.01)
        if self.quote_socket:
            self.quote_socket.close()
        self.quote_socket, exit_code = None, os.waitstatus_to_exitcode(result[1])
        log_event("enclave_exited", role=self.role, exit_code=exit_code)
        return exit_code

    def schedule_restart(self) -> bool:
        """Reap an aggregator that has exited. Return False if its configuration cannot work."""
        now_s = time.monotonic()
        exit_code, is_early = (
            self.reap_process(now_s + 1),
            now_s - self.start_at_s < STARTUP_PERIOD_S,
        )
        if is_early and exit_code > 0 and not self.restart_delay_s:
            return False
        delay_s = max(2 * self.restart_delay_s * is_early, MIN_RESTART_DELAY_S)
        self.restart_delay_s = min(delay_s, MAX_RESTART_DELAY_S)
        self.start_at_s = now_s + self.restart_delay_s
        return True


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
            spawn_process = partial(_spawn_enclave, role, image_directory, volume, inherited)
            self._enclaves.append(enclave := _Enclave(role, spawn_process))
            enclave.start_process()
        log_event("replica_launched", volume=request.volume, measurement=self._measurement)
        self._report_pids()
        return True

    def _report_pids(self) -> None:
        pids = [enclave.pid for enclave in self._enclaves]
        self._send_response(LaunchResponse(self._measurement, pids))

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
        """Sign one quote at a time, as hardware does, until the operator or the store has ended."""
        while True:
            timeout_s = self._restart_aggregators()
            running = {each.quote_socket: each for each in self._enclaves if each.quote_socket}
            for peer in select.select([self._connection, *running], [], [], timeout_s)[0]:
                if peer is self._connection:
                    return
                enclave, message = running[peer], b""
                with suppress(ConnectionError):  # The enclave exited with an unread quote.
                    if message := peer.recv(MAX_MESSAGE_BYTES):
                        peer.send(self._sign_quote(message, enclave.role))
                if not message and (enclave.role == "store" or not enclave.schedule_restart()):
                    return

    def _restart_aggregators(self) -> float | None:
        """Start those that are due, and return the time until the next one is."""
        delays_s = []
        for enclave in (each for each in self._enclaves if not each.quote_socket):
            if (delay_s := enclave.start_at_s - time.monotonic()) > 0:
                delays_s.append(delay_s)
            else:
                enclave.start_process()
                self._report_pids()
        return min(delays_s, default=None)

    def _sign_quote(self, message: bytes, role: EnclaveRole) -> bytes:
        request = decode_message(message, device.QuoteRequest)
        # The platform chose the module that runs, so it states the role itself.
        claims = decode_message(request.user_data, dict[str, Any]) | {"role": role}
        time.sleep(self._config.quote_latency_ms / 1000)
        return self._attester.sign_document(
            self._measurement,
            request.public_key,
            encode_message(claims),
            time.time(),
            self._config.evidence_lifetime_s,
        )

    def _stop_enclaves(self, role: EnclaveRole) -> None:
        enclaves = [each for each in self._enclaves if each.role == role and each.quote_socket]
        for enclave in enclaves:
            os.kill(enclave.pid, signal.SIGTERM)
            os.kill(enclave.pid, signal.SIGCONT)
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        for enclave in enclaves:
            enclave.reap_process(deadline_s)

    def _send_response(self, response: LaunchResponse) -> None:
        self._connection.send(encode_message(response))


def _spawn_enclave(
    role: EnclaveRole, image_directory: Path, volume: Path, descriptors: dict[int, int]
) -> tuple[int, socket.socket]:
    monitor_pid = os.getpid()
    monitor_socket, enclave_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with enclave_socket:
        if pid := os.fork():
            return pid, monitor_socket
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
