"""The cost of the release log's copy: python journal/experiments/release_log_copy.py DIRECTORY"""

import os
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.member.silo.release_chain import ChainedLog
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

APPEND_COUNT, RECORD_BYTES = 1000, 2500

for is_copied in (False, True) * 3:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        if is_copied:
            log = CopiedLog(Path(name, "log"), CopyDirectory(Path(name), PrivateKeys.generate()))
            log.start_copying()
        else:
            log = ChainedLog(Path(name, "log"))
        durations_ms, initial_cpu_s = [], time.process_time()
        with closing(log):
            for _ in range(APPEND_COUNT):
                payload, start_s = os.urandom(RECORD_BYTES), time.monotonic()
                log.append_records([payload])
                durations_ms.append(1000 * (time.monotonic() - start_s))
        cpu_us = 1e6 * (time.process_time() - initial_cpu_s) / APPEND_COUNT
        p50, p99 = (sorted(durations_ms)[int(APPEND_COUNT * share)] for share in (0.5, 0.99))
        print(f"{is_copied=} {cpu_us=:.0f} {p50=:.2f} {p99=:.2f}")
