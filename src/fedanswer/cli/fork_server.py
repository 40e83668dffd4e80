"""Start silos by forking one process that has already loaded their code (journal/start-up.md).

The server reads no key or document, so its children share none. Each child then runs
`fedanswer silo run`, and outlives the server.

The children run as SCHED_BATCH, because the silos that an aggregator wakes would otherwise preempt
it (journal/throughput.md).
"""

import gc
import os
import sys
from contextlib import suppress
from importlib import import_module
from pathlib import Path

from fedanswer.cli.main import run_command
from fedanswer.cluster.settings import Layout, Node


def _fork_silos() -> Node | None:
    """Fork for each name on standard input. Returns its node in a child, and None at the end."""
    import_module("fedanswer.cli.silo")
    import_module("fedanswer.member.silo.process")
    (warm_up := import_module("fedanswer.member.storage.warm_up")).prepare_kernels()
    with suppress(OSError):  # A full disk must not prevent searches.
        warm_up.load_indexing_kernels()
    gc.freeze()  # A collection in a child would copy every shared page that it visits.
    with suppress(OSError):  # Some sandboxes forbid the call.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    for line in sys.stdin:
        if (pid := os.fork()) == 0:
            os.setsid()
            return Node(line.strip(), "silo")
        print(pid, flush=True)
    return None


def _run_silo(layout: Layout, node: Node) -> None:
    with Path(os.devnull).open("rb") as null, layout.get_log_file(node).open("ab") as log:
        for descriptor, file in enumerate((null, log, log)):
            os.dup2(file.fileno(), descriptor)
    run_command("silo", ["run", "--config", str(layout.get_config_file(node))])


if __name__ == "__main__" and (forked_node := _fork_silos()):
    _run_silo(Layout(Path(sys.argv[1])), forked_node)
