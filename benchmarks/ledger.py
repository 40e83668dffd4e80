"""Restart, recovery and retraction latency of a silo with a long history, over a slow link.

The history is written without the link. IDs are random, with a UUID's 36 characters. 20 million
need 4.5 GB under TMPDIR.
"""

import argparse
import asyncio
import json
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.generated_cluster import handle_termination, start_cluster
from benchmarks.shaped_link import DOWNLOAD, open_shaped_link
from fedanswer import AsyncClient, FedanswerError, SiloAdmin
from fedanswer.cluster.processes import Supervisor
from fedanswer.cluster.settings import Node
from fedanswer.common.config import write_config

SILO = "bank"
DAILY_ID_COUNT = 50_000
BULK_IDS_PER_S = 10_000
POLL_INTERVAL_S = 0.05


def print_result(name, **fields):
    print(json.dumps({"name": name, **fields}), flush=True)


def generate_ids(count):
    return os.urandom(18 * count).hex(" ", 18).split()


def wait_for_ticks(interval_s, duration_s):
    for scheduled_s in time.monotonic() + np.arange(0, duration_s, interval_s):
        time.sleep(max(scheduled_s - time.monotonic(), 0))
        yield scheduled_s


async def open_accounts(cluster, account_count):
    """Give every checkpoint the reservations of `account_count` investigators."""

    async def ask_questions():
        for name in names:
            await client.ask("4155550134", investigator=name)

    names = (f"investigator-{index}@bank.example" for index in range(account_count))
    async with AsyncClient.from_profile(cluster.get_profile_path(SILO)) as client:
        await asyncio.gather(*(ask_questions() for _ in range(16)))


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


def count_checkpoints(cluster):
    return cluster.layout.get_log_file(Node(SILO, "silo")).read_text().count("ledger_checkpointed")


def measure_retractions(cluster, admin, rate, duration_s, bulk_id_count):
    """Retract single IDs open-loop. Requests of `bulk_id_count` IDs run beside them."""

    def retract_document(scheduled_s):
        try:
            admin.retract_documents(generate_ids(1))
        except FedanswerError:
            return np.inf
        return 1000 * (time.monotonic() - scheduled_s)

    def retract_in_bulk():
        for _ in wait_for_ticks(bulk_id_count / BULK_IDS_PER_S, duration_s):
            admin.retract_documents(generate_ids(bulk_id_count))

    checkpoint_count, futures = count_checkpoints(cluster), []
    with ThreadPoolExecutor(100) as executor:
        bulk = executor.submit(retract_in_bulk)
        for scheduled_s in wait_for_ticks(1 / rate, duration_s):
            futures.append(executor.submit(retract_document, scheduled_s))
    bulk.result()
    latencies_ms = [future.result() for future in futures]
    p50, p99, maximum = np.percentile(latencies_ms, [50, 99, 100], method="higher").round(1)
    return {
        "count": len(futures),
        "refused_count": latencies_ms.count(np.inf),
        "checkpoint_count": count_checkpoints(cluster) - checkpoint_count,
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
        # A request below the size of a segment grows the head, and so causes checkpoints.
        for count in (3000, DAILY_ID_COUNT):
            result = measure_retractions(cluster, admin, options.rate, options.duration_s, count)
            print_result("retraction", bulk_id_count=count, **result)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--retraction-counts", type=int, nargs="+", default=[2 * 10**6, 2 * 10**7])
    parser.add_argument("--mbit-s", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--rate", type=float, default=20, help="single retractions per second")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--account-count", type=int, default=27_000, help="3,000 on each of 9 days")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    handle_termination()
    with tempfile.TemporaryDirectory() as corpus_directory:
        Path(corpus_directory, f"{SILO}.jsonl").touch()
        with start_cluster(Path(corpus_directory)) as cluster:
            admin = SiloAdmin.from_config(path := cluster.get_silo_config_path(SILO))
            asyncio.run(open_accounts(cluster, options.account_count))
            addresses = {each for node in cluster.get_status().nodes for each in node.addresses}
            with open_shaped_link(addresses, options.mbit_s, options.round_trip_ms / 1e3) as link:
                for retraction_count in options.retraction_counts:
                    write_config(path, admin.config)
                    cluster.stop_node(SILO)
                    cluster.start_node(SILO)
                    while admin.get_status().retracted_count < retraction_count:
                        admin.retract_documents(generate_ids(DAILY_ID_COUNT))
                    time.sleep(10)  # The silo writes a checkpoint.
                    write_config(path, replace(admin.config, https_proxy=link.url))
                    measure_history(cluster, admin, link, options)


if __name__ == "__main__":
    main()
