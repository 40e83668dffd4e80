"""The CPU time and TCP bytes of each role on this machine, while processes end and start."""

import re
import shutil
import subprocess
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

import psutil

from benchmarks.main_job.cluster import Node, list_processes
from fedanswer.workload.history import ByteCount, CpuTime

_SOCKET_COMMAND = ("ss", "--tcp", "--info", "--processes", "--extended", "--numeric", "--oneline")
_SOCKET_OWNER = re.compile(r"pid=(\d+),.* ino:(\d+)")
_BYTE_COUNT = re.compile(r" bytes_(sent|received):(\d+)")

# A role, a quantity, and the process or socket that it belongs to.
Readings = dict[tuple[str, str, int], float]


def _read_sockets(role_by_pid: dict[int, str]) -> Readings:
    """Without the program `ss`, no bytes are counted."""
    readings = Readings()
    output = subprocess.check_output(_SOCKET_COMMAND, text=True) if shutil.which("ss") else ""
    for line in output.splitlines():
        if (owner := _SOCKET_OWNER.search(line)) and (role := role_by_pid.get(int(owner[1]))):
            for direction, byte_count in _BYTE_COUNT.findall(line):
                readings[role, direction, int(owner[2])] = int(byte_count)
    return readings


def list_roles(nodes: Iterable[Node]) -> Iterator[tuple[str, int, psutil.Process]]:
    """Yield each process with its role, and the ID of the process that its time counts for."""
    for node, process in list_processes(nodes):
        if node.role in ("replica", "aggregator"):
            is_store = node.role == "replica" and process.pid == node.pids[0]
            yield "store" if is_store else "aggregator", process.pid, process
        else:
            yield node.role, node.pids[0], process


class RoleMeter:
    """Counts from its creation. A process or socket that ends counts up to its last reading."""

    def __init__(self, list_nodes: Callable[[], Iterable[Node]]) -> None:
        self._list_nodes = list_nodes
        self._readings = Readings()
        self.read_counters()
        self._initial_readings = dict(self._readings)

    def read_counters(self) -> None:
        role_by_pid, cpu_s = {}, Counter[tuple[str, str, int]]()
        for role, pid, process in list_roles(self._list_nodes()):
            role_by_pid[process.pid] = role
            with suppress(psutil.NoSuchProcess):
                cpu_s[role, "cpu", pid] += sum(process.cpu_times()[: 4 if role == "silo" else 2])
        self._readings |= cpu_s
        self._readings |= _read_sockets(role_by_pid)

    def list_events(self) -> Iterator[CpuTime | ByteCount]:
        """Yield the CPU time of each process, and the bytes of each role."""
        byte_counts = defaultdict[str, Counter[str]](Counter)
        for key, reading in self._readings.items():
            (role, quantity, _), value = key, reading - self._initial_readings.get(key, 0)
            if quantity != "cpu":
                byte_counts[role][quantity] += int(value)
            elif role != "platform":
                yield CpuTime(role, value)
        for role, counts in byte_counts.items():
            yield ByteCount(role, counts["sent"], counts["received"])
