"""Assertions, polling and subprocesses that tests of every area share."""

import gc
import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import pytest

from fedanswer import SiloAdmin
from fedanswer.common.errors import FedanswerError

COMMAND = [sys.executable, "-m", "fedanswer"]


def expect_error(*codes):
    return pytest.raises(FedanswerError, check=lambda error: error.code in codes)


@contextmanager
def disable_collection():
    """A collection would add calls to a profile: finalizers, and other tests' `gc.callbacks`."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@contextmanager
def profile_calls(record_event):
    with disable_collection():
        sys.setprofile(record_event)
        try:
            yield
        finally:
            sys.setprofile(None)


def wait_until(predicate, timeout_s=120):
    deadline_s = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline_s, f"no result within timeout_s={timeout_s}"
        time.sleep(0.05)
    return result


def wait_for_link_errors(cluster, address, is_expected):
    """Wait until every silo's error on its link to `address` satisfies `is_expected`."""

    def list_errors():
        for silo in cluster.silo_names:
            links = SiloAdmin.from_config(cluster.get_silo_config_path(silo)).get_status().links
            yield next(link.error for link in links if link.address == address)

    wait_until(lambda: all(map(is_expected, list_errors())))


def run_command(*arguments, **options):
    """Run `fedanswer ARGUMENTS` in a subprocess, and return the CompletedProcess."""
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, **options)


@contextmanager
def open_process(command, **options):
    """Yield a process, and on exit stop it together with its process group."""
    with subprocess.Popen(command, start_new_session=True, text=True, **options) as process:
        try:
            yield process
        finally:
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                if process.poll() is None:
                    os.killpg(process.pid, signal_number)
                    with suppress(subprocess.TimeoutExpired):
                        process.wait(30)
