"""Nodes as detached background processes, tracked through PID files. Nothing restarts them."""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Literal, NamedTuple

from fedanswer.cluster.fork_server import ForkServer
from fedanswer.cluster.settings import Layout, Node
from fedanswer.common.config import read_json
from fedanswer.common.directories import lock_directory
from fedanswer.common.errors import FedanswerError

STOP_TIMEOUT_S = 30

ProcessState = Literal["running", "paused", "stopped"]


class _ProcessInfo(NamedTuple):
    state: ProcessState
    start_ticks: int


def _read_process_info(pid: int) -> _ProcessInfo:
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return _ProcessInfo("stopped", 0)
    state, thread_count, start_ticks = fields[0], int(fields[17]), int(fields[19])
    if state in "ZX" and thread_count <= 1:  # Until its last thread exits, it holds its ports.
        return _ProcessInfo("stopped", 0)
    return _ProcessInfo("paused" if state == "T" else "running", start_ticks)


class Supervisor:
    """Starts, signals and stops the processes of one cluster."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()

    def get_pids(self, node: Node) -> list[int]:
        """Return the live processes of `node`; for a replica, its enclaves."""
        pids = self._get_all_pids(node)[node.role == "replica" :]
        return [pid for pid in pids if _read_process_info(pid).state != "stopped"]

    def get_state(self, node: Node) -> ProcessState:
        states = [_read_process_info(pid).state for pid in self._get_all_pids(node)]
        # The platform restarts an aggregator.
        if not states or "stopped" in states[: 1 + node.has_store]:
            return "stopped"
        return "paused" if "paused" in states else "running"

    def start_node(self, node: Node, fork_server: ForkServer | None = None) -> None:
        """Start `node`, or resume it if it is paused, without waiting for it to serve."""
        with lock_directory(self._layout.get_config_file(node).parent):
            if self.get_state(node) == "stopped":
                self._start_process(node, fork_server)
            else:
                self.signal_node(node, signal.SIGCONT)

    def _start_process(self, node: Node, fork_server: ForkServer | None) -> None:
        self.stop_nodes([node])  # A replica that lost its store may still be stopping the rest.
        self._get_enclave_pid_file(node).unlink(missing_ok=True)
        self._layout.get_log_file(node).parent.mkdir(exist_ok=True)
        self._layout.get_data_directory(node).mkdir(mode=0o700, parents=True, exist_ok=True)
        if fork_server and node.role == "silo":
            pid = fork_server.start_silo(node.name)
        else:
            pid = self._spawn_process(node)
        self._get_pid_file(node).write_text(self._identify_process(pid))

    def _spawn_process(self, node: Node) -> int:
        with self._layout.get_log_file(node).open("ab") as log:
            process = subprocess.Popen(
                self._build_command(node),
                cwd=self._layout.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        threading.Thread(target=process.wait, daemon=True).start()  # Reaps the process.
        return process.pid

    def signal_node(self, node: Node, signal_number: int) -> None:
        _send_signal(self.get_pids(node), signal_number)

    def stop_nodes(self, nodes: Sequence[Node]) -> None:
        """Send SIGTERM, then SIGKILL after STOP_TIMEOUT_S, and return when all have exited."""
        pids = []
        for node in nodes:
            node_pids = self._get_all_pids(node)
            _send_signal(node_pids[:1], signal.SIGTERM)
            _send_signal(node_pids, signal.SIGCONT)
            pids += node_pids
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        while pids := [pid for pid in pids if _read_process_info(pid).state != "stopped"]:
            if time.monotonic() > deadline_s + STOP_TIMEOUT_S:
                raise FedanswerError("stop_timeout", f"pids={pids} did not exit after SIGKILL")
            if time.monotonic() > deadline_s:
                _send_signal(pids, signal.SIGKILL)
            time.sleep(0.02)

    def _build_command(self, node: Node) -> list[str]:
        config_file = str(self._layout.get_config_file(node))
        arguments = ["silo" if node.role == "standby" else node.role, "run"]
        arguments += ["--config", config_file]
        if node.role == "gateway":
            arguments.remove("run")
        elif node.role == "replica":
            arguments += ["--pid-file", str(self._get_enclave_pid_file(node))]
        module = "fedanswer.cli.confined" if node.role == "coordinator" else "fedanswer"
        return [sys.executable, "-P", "-m", module, *arguments]

    def _get_all_pids(self, node: Node) -> list[int]:
        """Return the process that was started, if it is alive, and then its enclaves."""
        pids = []
        with suppress(FileNotFoundError, ValueError):
            identity = self._get_pid_file(node).read_text()
            pid = int(identity.partition("\n")[0])
            if identity == self._identify_process(pid):
                pids.append(pid)
                if self._get_enclave_pid_file(node).exists():
                    pids += read_json(self._get_enclave_pid_file(node), list[int])
        return pids

    def _identify_process(self, pid: int) -> str:
        """Return text that differs if `pid` is reused or the cluster's directory is a copy."""
        inode = self._layout.directory.stat().st_ino
        return f"{pid}\n{self._boot_id} {_read_process_info(pid).start_ticks} {inode}\n"

    def _get_pid_file(self, node: Node) -> Path:
        return self._layout.run_directory / f"{node.name}.pid"

    def _get_enclave_pid_file(self, node: Node) -> Path:
        return self._layout.run_directory / f"{node.name}.enclaves"


def _send_signal(pids: Sequence[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)
