"""Many silos' logs on one disk, with one or two durable writes an append (silo-fixed-cost.md).

python journal/experiments/release_log_one_sync.py DIRECTORY PROCESS_COUNT APPENDS_PER_S
"""

import multiprocessing
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from fedanswer.common.crypto.keys import PrivateKeys
from fedanswer.member.silo.standby.copied_log import CopiedLog
from fedanswer.member.silo.standby.copy_directory import CopyDirectory

DURATION_S, RECORD_BYTES = 4, 2500


class BufferedLog(CopiedLog):
    """Only the copy is durable before the reply. A product would sync this file every 3 s."""

    def _open_file(self):
        super()._open_file()
        os.close(self._descriptor)
        self._descriptor = os.open(self.directory / self.file_name, os.O_WRONLY)


def append_records(directory, log_type, rate, start_s, results):
    copy = CopyDirectory(directory, PrivateKeys.generate())
    log, payload = log_type(directory / "log", copy, [directory]), os.urandom(RECORD_BYTES)
    log.start_copying()
    log.append_records([payload])
    time.sleep(max(start_s - time.monotonic(), 0))
    latencies_ms, initial_cpu_s, count = [], time.process_time(), DURATION_S * rate
    start_s += random.randrange(4) / 4 / rate  # The silos of one leaf write together.
    while len(latencies_ms) < count:
        time.sleep(max(start_s + len(latencies_ms) / rate - time.monotonic(), 0))
        end = min(int((time.monotonic() - start_s) * rate) + 1, count)
        indexes = range(len(latencies_ms), end)  # A backlog shares one write.
        log.append_records([payload] * len(indexes))
        latencies_ms += [1000 * (time.monotonic() - start_s - index / rate) for index in indexes]
    results.put((1e6 * (time.process_time() - initial_cpu_s) / count, latencies_ms))


for log_type in (CopiedLog, BufferedLog) * 3:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        queue, start_s = multiprocessing.Queue(), time.monotonic() + 4
        processes = [
            multiprocessing.Process(
                target=append_records,
                args=(Path(name, str(index)), log_type, int(sys.argv[3]), start_s, queue),
            )
            for index in range(int(sys.argv[2]))
        ]
        for process in processes:
            process.start()
        cpu_times_us, lists = zip(*(queue.get() for _ in processes), strict=True)
        for process in processes:
            process.join()
    latencies_ms = sorted(each for values in lists for each in values)
    p50, p99 = (latencies_ms[int(len(latencies_ms) * share)] for share in (0.5, 0.99))
    cpu_us = sum(cpu_times_us) / len(cpu_times_us)
    print(f"{log_type.__name__} {cpu_us=:.0f} {p50=:.1f} {p99=:.1f}", flush=True)
