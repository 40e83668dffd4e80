"""The national load on one machine, with silos that replay recorded replies over real links.

Clients, coordinators, aggregators and stores are real, and every answer is checked. The questions
are drawn from those of the recording. The last line holds the key figures.
"""

import argparse
import multiprocessing
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from threading import Lock

from benchmarks import reply_recording
from benchmarks.main_job.cluster import Node
from benchmarks.main_job.machine import READY_POLL_INTERVAL_S, READY_TIMEOUT_S, Machine
from benchmarks.main_job.national_run import add_run_options, print_figures, run_machine
from benchmarks.main_job.time_breakdown import print_breakdowns
from benchmarks.national import genesis
from benchmarks.national.replayed_silos import RecordedReplies, serve_silos
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.planning import plan_topology
from fedanswer.common.protocol.policy import PolicyChain
from fedanswer.workload.corpus import Consortium
from fedanswer.workload.history import read_history
from fedanswer.workload.national import NationalTraffic, create_national_consortium
from fedanswer.workload.questions import Question


@dataclass(frozen=True)
class RecordedTraffic(NationalTraffic):
    questions: tuple[Question, ...] = ()

    def create_question_stream(self, random: Random, is_lookup: bool) -> Iterator[Question]:
        candidates = [each for each in self.questions if bool(each.query) == is_lookup]
        while True:
            yield random.choice(candidates)


class ReplayMachine(Machine):
    """Its silos run in `process_count` processes. Create it after genesis.

    Without a `recording`, they reply to no batch.
    """

    def __init__(self, directory: Path, recording: Path | None, process_count: int) -> None:
        super().__init__(directory)
        names, policies = self.topology.silo_names, PolicyChain.read(self.layout.policy_file)
        arguments = (
            self.layout,
            self.topology,
            policies,
            recording and RecordedReplies(recording, names, policies),
        )
        self._groups = [set(names[start::process_count]) for start in range(process_count)]
        self._pipes, self._processes, self._locks = [], [], [Lock() for _ in self._groups]
        context = multiprocessing.get_context("fork")
        for _ in self._groups:
            pipe, child_pipe = context.Pipe()
            self._pipes.append(pipe)
            self._processes.append(
                context.Process(target=serve_silos, args=(*arguments, child_pipe))
            )
            with child_pipe:
                self._processes[-1].start()

    def close(self) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def send_action(self, action: str, names: Collection[str] = ()) -> list[set[str] | None]:
        """Return once each process that has one of `names` has acted. No names means all."""
        results = []
        for pipe, lock, group in zip(self._pipes, self._locks, self._groups, strict=True):
            if not (names and group.isdisjoint(names)):
                with lock:
                    pipe.send((action, group.intersection(names)))
                    results.append(pipe.recv())
        return results

    def open_fork_server(self) -> nullcontext:
        return nullcontext()

    def list_running_nodes(self) -> list[Node]:
        replays = [Node("", "replay", [process.pid], "") for process in self._processes]
        return super().list_running_nodes() + replays

    def start_nodes(self, names: Collection[str]) -> None:
        super().start_nodes([name for name in names if self.nodes[name].role != "silo"])
        self.send_action("start", names)

    def signal_nodes(self, names: Collection[str], signal_number: int) -> None:
        super().signal_nodes(names, signal_number)
        if signal_number == signal.SIGSTOP:  # It resumes by itself, which no queue can delay.
            self.send_action("pause", names)

    def stop_nodes(self, names: Collection[str], is_crash: bool = False) -> None:
        self.send_action("stop", names)
        super().stop_nodes(names, is_crash)

    def wait_for_silos(self, names: Iterable[str]) -> Iterator[str]:
        pending, deadline_s = set(names), time.monotonic() + READY_TIMEOUT_S
        while pending:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"{len(pending)} silos are not ready after {READY_TIMEOUT_S=}")
            time.sleep(READY_POLL_INTERVAL_S)
            ready_names = pending & set().union(*self.send_action("list"))
            pending -= ready_names
            yield from ready_names


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("recording", type=Path, help="of benchmarks.reply_recording; it is made if it is missing")
    add("--text-file", type=Path, required=True, help="real narratives, as for the recording")
    add("--silo-count", type=int, default=2700, help="of a new recording")
    add("--seed", type=int, default=0, help="as for the recording")
    add("--stream-seed", type=int, default=secrets.randbits(32), help="of the arrivals")
    add("--replica-count", type=int, default=3, help="replicas with a store")
    add("--aggregator-replica-count", type=int, default=0, help="further replicas")
    add("--aggregator-count", type=int, default=5, help="per replica")
    add("--coordinator-count", type=int, default=2, help="coordinators")
    add("--replay-process-count", type=int, default=8, help="that divide the silos")
    add("--directory", type=Path, help="a new one, which keeps the nodes' logs and the history")
    add_run_options(parser)
    parser.set_defaults(rate=2000, process_count=12, no_writes=True)
    return parser.parse_args()


@contextmanager
def start_cluster(
    directory: Path, consortium: Consortium, options: argparse.Namespace
) -> Iterator[ReplayMachine]:
    names = ("replica_count", "aggregator_replica_count", "aggregator_count", "coordinator_count")
    settings = genesis.create_settings(consortium, **{key: getattr(options, key) for key in names})
    with LocalCluster(directory):
        with plan_topology(settings, consortium.silo_names, None) as topology:
            genesis.provision_directory(directory, topology)
            started_at_s, operator = time.monotonic(), Machine(directory)
            operator.start_nodes(
                [name for name in operator.nodes if name not in topology.silo_names]
            )
            genesis.complete_genesis(operator.layout, topology)
        print(f"storage_key_s={time.monotonic() - started_at_s:.1f}", flush=True)
        machine = ReplayMachine(directory, options.recording, options.replay_process_count)
        with closing(machine):
            machine.start_nodes(topology.silo_names)
            list(machine.wait_for_silos(topology.silo_names))
            genesis.wait_for_enclaves(topology)
            machine.send_action("freeze")
            print(f"genesis_s={time.monotonic() - started_at_s:.1f}", flush=True)
            yield machine


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Nodes outlive their parent.
    if not options.recording.exists():
        command = [sys.executable, "-m", reply_recording.__name__, options.recording]
        command += ["--text-file", options.text_file, f"--silo-count={options.silo_count}"]
        command += [f"--seed={options.seed}", f"--process-count={len(os.sched_getaffinity(0))}"]
        subprocess.run(command, check=True)
    recording = reply_recording.read_recording(options.recording)
    consortium = create_national_consortium(
        options.seed, recording.silo_count, options.text_file, reply_recording.SIZE_DIVISOR
    )
    # On a copy, so that the load's processes are not sent the rings that this draws.
    questions = reply_recording.list_questions(replace(consortium), len(recording.queries))
    if list(map(reply_recording.create_query, questions)) != recording.queries:
        sys.exit(f"{options.recording} is of another seed, text file, generator or parser")
    with ExitStack() as stack:
        directory = Path(options.directory or stack.enter_context(tempfile.TemporaryDirectory()))
        machine = stack.enter_context(start_cluster(directory.resolve(), consortium, options))
        create_traffic = partial(RecordedTraffic, questions=tuple(questions[:-1]))
        arguments = consortium.silo_names, options, directory / "history"
        breakdown = run_machine(machine, consortium, *arguments, create_traffic=create_traffic)
        print_breakdowns({"localhost": breakdown})
        history = read_history(directory / "history")
    sys.exit(0 if print_figures(history, consortium, options) else 1)


if __name__ == "__main__":
    main()
