"""Start silos by forking one process that has already loaded their code (journal/start-up.md).

The server reads no key or document, so its children share none. Each child then runs
`fedanswer silo run`, and outlives the server.

An aggregator wakes all silos at once, and would then wait behind them for a CPU. So the children
run as SCHED_BATCH, and together have the scheduling weight of at most SESSION_COUNT processes
(journal/throughput.md).
"""

import gc
import math
import os
import subprocess
import sys
from contextlib import suppress
from importlib import import_module
from pathlib import Path

from fedanswer.cli.main import run_command
from fedanswer.cluster.settings import Layout, Node
from fedanswer.errors import FedanswerError
from fedanswer.retrieval.types import DEFAULT_ENGINE

SESSION_COUNT = 10
WEIGHT_RATIO_PER_NICE_LEVEL = 1.25


class ForkServer:
    """The client's side. The server loads its code in the background, and exits on `close`."""

    def __init__(self, layout: Layout, silo_count: int) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, layout.directory, str(silo_count)],
            cwd=layout.directory,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # Threads do not survive a fork.
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def start_silo(self, name: str) -> int:
        """Return the PID of the new process."""
        requests, responses = self._process.stdin, self._process.stdout
        with suppress(BrokenPipeError, ValueError):
            if requests and responses:
                requests.write(f"{name}\n".encode())
                return int(responses.readline())
        raise FedanswerError("start_failed", f"The fork server exited before it started {name=}")

    def close(self) -> None:
        self._process.communicate()


def _fork_silos(silo_count: int) -> Node | None:
    """Fork for each name on standard input. Returns its node in a child, and None at the end."""
    import_module("fedanswer.cli.silo")
    import_module("fedanswer.silo.process")
    import_module("fedanswer.retrieval.warm_up").prepare_kernels(DEFAULT_ENGINE, False)
    gc.freeze()  # A collection in a child would copy every shared page that it visits.
    with suppress(OSError):  # Some sandboxes forbid the call.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    # Linux weighs sessions where autogroups are enabled, and nice values elsewhere.
    session_size = math.ceil(silo_count / SESSION_COUNT)
    os.nice(round(math.log(session_size, WEIGHT_RATIO_PER_NICE_LEVEL)))
    for index, line in enumerate(sys.stdin):
        if index % session_size == 0:
            if os.fork():  # A session's leader cannot start another, so a child takes over.
                os._exit(0)
            os.setsid()
        if (pid := os.fork()) == 0:
            os.setpgid(0, 0)
            return Node(line.strip(), "silo")
        print(pid, flush=True)
    return None


def _run_silo(layout: Layout, node: Node) -> None:
    with Path(os.devnull).open("rb") as null, layout.get_log_file(node).open("ab") as log:
        for descriptor, file in enumerate((null, log, log)):
            os.dup2(file.fileno(), descriptor)
    run_command("silo", ["run", "--config", str(layout.get_config_file(node))])


if __name__ == "__main__" and (forked_node := _fork_silos(int(sys.argv[2]))):
    _run_silo(Layout(Path(sys.argv[1])), forked_node)
