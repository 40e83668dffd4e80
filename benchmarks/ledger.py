"""Restart, recovery and retraction latency of a silo with a long history, over a slow link.

The history is written without the link. IDs are UUIDs. 20 million need 4.5 GB under TMPDIR.
"""

import argparse
import json
import shutil
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.generated_cluster import handle_termination, start_cluster
from benchmarks.shaped_link import DOWNLOAD, open_shaped_link
from fedanswer import FedanswerError, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.config import write_config

SILO = "bank"
BULK_ID_COUNT = 100_000
POLL_INTERVAL_S = 0.05


def print_result(name, **fields):
    print(json.dumps({"name": name, **fields}), flush=True)


def measure_start(cluster, admin, link):
    """Start the silo, and return its time to `ready`, peak private memory and download."""
    supervisor, node = Supervisor(cluster.layout), Node(SILO, "silo")
    start_s, start_bytes, peak_bytes, state = time.monotonic(), link.byte_counts[DOWNLOAD], 0, None
    supervisor.start_node(node)
    process = psutil.Process(supervisor.get_pids(node)[0])
    while state != "ready":
        time.sleep(POLL_INTERVAL_S)
        if supervisor.get_state(node) != "running":
            raise RuntimeError(cluster.layout.get_log_file(node).read_text())
        memory = process.memory_info()
        peak_bytes = max(peak_bytes, memory.rss - memory.shared)
        with suppress(FedanswerError):
            state = admin.get_status().state
    return {
        "retracted_count": admin.get_status().retracted_count,
        "duration_s": round(time.monotonic() - start_s, 2),
        "peak_private_mib": peak_bytes >> 20,
        "download_mb": round((link.byte_counts[DOWNLOAD] - start_bytes) / 1e6, 1),
    }


def measure_retractions(cluster, admin, rate, duration_s):
    """Retract single IDs open-loop. About 750 of them cause a checkpoint."""

    def count_checkpoints():
        return Path(cluster.get_node(SILO).log_file).read_text().count("ledger_checkpointed")

    def retract_document(scheduled_s):
        try:
            admin.retract_documents([str(uuid.uuid4())])
        except FedanswerError:
            return np.inf
        return 1000 * (time.monotonic() - scheduled_s)

    checkpoint_count, futures = count_checkpoints(), []
    with ThreadPoolExecutor(100) as executor:
        for scheduled_s in time.monotonic() + np.arange(0, duration_s, 1 / rate):
            time.sleep(max(scheduled_s - time.monotonic(), 0))
            futures.append(executor.submit(retract_document, scheduled_s))
    latencies_ms = [future.result() for future in futures]
    p50, p99, maximum = np.percentile(latencies_ms, [50, 99, 100], method="higher").round(1)
    return {
        "count": len(futures),
        "refused_count": latencies_ms.count(np.inf),
        "checkpoint_count": count_checkpoints() - checkpoint_count,
        "p50_ms": p50,
        "p99_ms": p99,
        "max_ms": maximum,
    }


def measure_history(cluster, admin, link, options):
    config = admin.config
    for _ in range(options.repeat_count):
        expected_count = admin.get_status().retracted_count
        cluster.kill_node(SILO)
        print_result("restart", **measure_start(cluster, admin, link))
        cluster.kill_node(SILO)
        ledger_bytes = sum(p.stat().st_size for p in config.ledger_directory.glob("*.segment"))
        shutil.rmtree(config.data_directory)
        result = measure_start(cluster, admin, link)
        if result["retracted_count"] != expected_count:
            raise RuntimeError(f"{result} does not have expected_count={expected_count}")
        link_share = round(ledger_bytes * 8e-6 / options.mbit_s / result["duration_s"], 2)
        print_result("empty", **result, ledger_mb=ledger_bytes // 10**6, link_share=link_share)
        result = measure_retractions(cluster, admin, options.rate, options.duration_s)
        print_result("retraction", **result)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--retraction-counts", type=int, nargs="+", default=[2 * 10**6, 2 * 10**7])
    parser.add_argument("--mbit-s", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--rate", type=float, default=100, help="single retractions per second")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    handle_termination()
    with tempfile.TemporaryDirectory() as corpus_directory:
        Path(corpus_directory, f"{SILO}.jsonl").touch()
        with start_cluster(Path(corpus_directory)) as cluster:
            admin = SiloAdmin.from_config(path := cluster.get_silo_config_path(SILO))
            addresses = {each for node in cluster.get_status().nodes for each in node.addresses}
            with open_shaped_link(addresses, options.mbit_s, options.round_trip_ms / 1e3) as link:
                for retraction_count in options.retraction_counts:
                    write_config(path, admin.config)
                    cluster.stop_node(SILO)
                    cluster.start_node(SILO)
                    while admin.get_status().retracted_count < retraction_count:
                        admin.retract_documents(str(uuid.uuid4()) for _ in range(BULK_ID_COUNT))
                    time.sleep(10)  # The silo writes a checkpoint.
                    write_config(path, replace(admin.config, https_proxy=link.url))
                    measure_history(cluster, admin, link, options)


if __name__ == "__main__":
    main()
