"""Compare ways to make a release log record durable, with many writers on one disk.

Usage: python release_log_sync.py SCRATCH_DIRECTORY [PROCESS_COUNT] [RECORDS_PER_SECOND]
"""

import mmap
import os
import random
import statistics
import sys
import time
from multiprocessing import Pool
from pathlib import Path

DURATION_S = 3
RECORD_BYTES = 2500
BLOCK_BYTES = 4096
FLAGS_BY_MODE = {
    "append, sync each second": 0,
    "append, sync each record": os.O_DSYNC,
    "overwrite zeros, sync each record": os.O_DSYNC,
    "overwrite zeros, direct, sync each record": os.O_DSYNC | os.O_DIRECT,
}


def measure_writer(path, mode, rate):
    count = DURATION_S * rate
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | FLAGS_BY_MODE[mode])
    if "overwrite" in mode:
        os.pwrite(descriptor, mmap.mmap(-1, BLOCK_BYTES * count), 0)
    record = mmap.mmap(-1, BLOCK_BYTES if "direct" in mode else RECORD_BYTES)
    start = time.monotonic() + 0.5 + random.random()
    samples = []
    for index in range(count):
        time.sleep(max(0, start + index / rate - time.monotonic()))
        wall, cpu = time.perf_counter(), time.thread_time()
        os.write(descriptor, record)
        if "second" in mode and index % rate == 0:
            os.fdatasync(descriptor)
        samples.append((time.perf_counter() - wall, time.thread_time() - cpu))
    os.close(descriptor)
    path.unlink()
    return samples


def main(directory, process_count=120, rate=30):
    for mode in FLAGS_BY_MODE:
        jobs = [(Path(directory, f"{i}.log"), mode, int(rate)) for i in range(int(process_count))]
        with Pool(len(jobs)) as pool:
            samples = [s for result in pool.starmap(measure_writer, jobs, 1) for s in result]
        percentiles = statistics.quantiles([wall * 1e3 for wall, _ in samples], n=100)
        cpu_us = statistics.mean(cpu for _, cpu in samples) * 1e6
        print(
            f"{mode}: {cpu_us:.0f} µs CPU, {percentiles[49]:.2f}/{percentiles[98]:.2f} ms p50/p99"
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
