"""The client of the process that forks silos, `fedanswer.cli.fork_server`."""

import os
import subprocess
import sys
from contextlib import suppress

from fedanswer.cluster.settings import Layout
from fedanswer.common.errors import FedanswerError


class ForkServer:
    """The server loads its code in the background, and exits on `close`."""

    def __init__(self, layout: Layout) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", "fedanswer.cli.fork_server", layout.directory],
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
