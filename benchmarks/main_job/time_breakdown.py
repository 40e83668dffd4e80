"""Where a run's time went: each machine's CPUs, each process's waits, and each stage's duration."""

import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.main_job.machine import Machine
from benchmarks.main_job.meters import list_roles
from benchmarks.main_job.stages import (
    NO_BOUND,
    Counts,
    compute_percentiles_ms,
    print_stages,
    read_counts,
    subtract_counts,
)

CPU_STATES = ("user", "system", "softirq", "steal", "iowait", "idle")
PROCESS_STATES = ("user", "system", "run_queue")
SLOWEST_HOST_COUNT = 3
SAMPLE_INTERVAL_S = 5


class TimeBreakdown(msgspec.Struct):
    """One machine's. The shares are of the run's duration: of all CPUs, or of one for a process."""

    cpu_shares: list[float]  # In the order of CPU_STATES.
    process_shares: dict[str, list[list[float]]]  # By role, in the order of PROCESS_STATES.
    counts: dict[tuple[str, str, float], int]
    cpu_samples: list[list[float]]  # `cpu_shares` for each SAMPLE_INTERVAL_S.


def _read_process_times(machine: Machine) -> dict[tuple[str, int], np.ndarray]:
    """Return the seconds in PROCESS_STATES, by role and process ID."""
    times_s = defaultdict(float)
    for role, pid, process in list_roles(machine.list_running_nodes()):
        with suppress(psutil.NoSuchProcess, OSError):
            waiting_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
            times_s[role, pid] += np.array([*process.cpu_times()[:2], waiting_ns / 1e9])
    return times_s


def _read_cpu_times() -> np.ndarray:
    times = psutil.cpu_times()
    return np.array([getattr(times, state) for state in CPU_STATES])


class TimeMeter:
    """Counts from `start_clock` to `stop_clock`, and omits the processes that restart meanwhile."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._initial_counts = read_counts(machine)

    def start_clock(self) -> None:
        self._started_at_s = time.monotonic()
        self._cpu_times_s = _read_cpu_times()
        self._process_times_s = _read_process_times(self._machine)
        self._samples, self._stop = [], threading.Event()
        threading.Thread(target=self._sample_cpu_times, daemon=True).start()

    def stop_clock(self) -> None:
        duration_s = time.monotonic() - self._started_at_s
        cpu_times_s = _read_cpu_times() - self._cpu_times_s
        self._cpu_shares = (cpu_times_s / cpu_times_s.sum()).tolist()
        self._process_shares = {
            key: ((times_s - self._process_times_s[key]) / duration_s).tolist()
            for key, times_s in _read_process_times(self._machine).items()
            if key in self._process_times_s and key[0] != "platform"
        }
        self._stop.set()

    def create_breakdown(self) -> TimeBreakdown:
        counts = subtract_counts(read_counts(self._machine), self._initial_counts)
        roles = {
            pid: "root" if counts[address, "queries_answered_total", NO_BOUND] else "leaf"
            for node in self._machine.nodes.values()
            if node.role == "replica"
            for address, pid in self._machine.find_aggregators(node.name).items()
        }
        shares_by_role = defaultdict(list)
        for (role, pid), shares in self._process_shares.items():
            shares_by_role[roles.get(pid, role)].append(shares)
        return TimeBreakdown(self._cpu_shares, dict(shares_by_role), dict(counts), self._samples)

    def _sample_cpu_times(self) -> None:
        previous_s = self._cpu_times_s
        while not self._stop.wait(SAMPLE_INTERVAL_S):
            differences_s = (times_s := _read_cpu_times()) - previous_s
            self._samples.append((differences_s / differences_s.sum()).round(3).tolist())
            previous_s = times_s


def _format_percentages(names: Iterable[str], shares: list[list[float]]) -> str:
    columns = 100 * np.percentile(shares, (50, 90, 100), axis=0).T
    pairs = zip(names, columns, strict=True)
    return " ".join(f"{name}={'/'.join(f'{v:.3g}' for v in values)}" for name, values in pairs)


def print_breakdowns(breakdowns: Mapping[str, TimeBreakdown]) -> None:
    """Print all hosts' stages, and the percentages of time as median/90th percentile/maximum."""
    print_stages(Counts({k: n for each in breakdowns.values() for k, n in each.counts.items()}))
    machines, processes = defaultdict(list), defaultdict(list)
    for breakdown in breakdowns.values():
        roles = "+".join(sorted(breakdown.process_shares)) or "clients or restarted nodes"
        machines[roles].append(breakdown)
        for role, shares in breakdown.process_shares.items():
            processes[role] += shares
    for roles, group in machines.items():
        shares = [breakdown.cpu_shares for breakdown in group]
        print(f"{len(group)} machines of {roles}, %:", _format_percentages(CPU_STATES, shares))
        intervals = list(zip(*(breakdown.cpu_samples for breakdown in group), strict=False))
        for state, select in (("steal", max), ("idle", min)):
            index = CPU_STATES.index(state)
            values = (round(100 * select(row[index] for row in each)) for each in intervals)
            print(f"  {select.__name__} {state} in each {SAMPLE_INTERVAL_S} s, %:", *values)
    for role, shares in processes.items():
        print(f"{len(shares)} {role} processes, %:", _format_percentages(PROCESS_STATES, shares))
    by_host = {host: compute_percentiles_ms(Counts(b.counts)) for host, b in breakdowns.items()}
    for stage in ("silo_arrival", "silo_total", "composition", "save"):
        hosts = sorted((each[stage], host) for host, each in by_host.items() if stage in each)
        if len(hosts) > 1:
            print(f"{stage} of the median and the slowest hosts:", end="")
            for values_ms, host in (hosts[len(hosts) // 2], *hosts[-SLOWEST_HOST_COUNT:]):
                idle_share = breakdowns[host].cpu_shares[CPU_STATES.index("idle")]
                print(f" {host}={values_ms} ({idle_share:.0%} idle)", end="")
            print()
