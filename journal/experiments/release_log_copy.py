"""The cost of the release log's copy: python journal/experiments/release_log_copy.py DIRECTORY"""

import os
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

APPEND_COUNT, RECORD_BYTES, INTERVAL_S = 500, 2500, 0.003


def open_log(directory, mode):
    if mode == "none":
        return ChainedLog(directory / "log")
    copy = CopyDirectory(directory, PrivateKeys.generate())
    log = CopiedLog(directory / "log", copy, [directory] if mode == "inline" else [])
    log.start_copying()
    return log


# The modes alternate with each append, so that the machine's load affects them alike.
with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name, ExitStack() as stack:
    modes = "none", "threaded", "inline"
    logs = {mode: stack.enter_context(closing(open_log(Path(name, mode), mode))) for mode in modes}
    cpu_s, durations_ms = dict.fromkeys(modes, 0.0), {mode: [] for mode in modes}
    for _ in range(APPEND_COUNT):
        for mode, log in logs.items():
            payload, initial_cpu_s = os.urandom(RECORD_BYTES), time.process_time()
            start_s = time.monotonic()
            log.append_records([payload])
            durations_ms[mode].append(1000 * (time.monotonic() - start_s))
            time.sleep(INTERVAL_S)
            cpu_s[mode] += time.process_time() - initial_cpu_s
for mode in modes:
    cpu_us = 1e6 * cpu_s[mode] / APPEND_COUNT
    p50, p99 = (sorted(durations_ms[mode])[int(APPEND_COUNT * share)] for share in (0.5, 0.99))
    print(f"{mode=} {cpu_us=:.0f} {p50=:.2f} {p99=:.2f}")
