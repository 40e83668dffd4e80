"""The time and memory of a source's first snapshot, and of later ones, on a local cluster.

python -m benchmarks.snapshot [--document-count 1000000] [--process-count N] [--csv]
"""

import argparse
import csv
import math
import os
import re
import resource
import tempfile
import threading
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fedanswer import SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.workload.corpus import Consortium

SAMPLING_INTERVAL_S = 0.05
IDLE_INTERVAL_S, IDLE_CPU_S = 5.0, 0.5


def read_private_mib(pid: int) -> float:
    match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) / 1024 if match else 0.0


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def append_documents(path: Path, documents: Iterable[Document]) -> None:
    with path.open("a", newline="") as file:
        writer = csv.DictWriter(file, ["id", "text", "type", "title", "created_at"])
        if path.suffix == ".csv" and not file.tell():
            writer.writeheader()
        for document in documents:
            if path.suffix == ".csv":
                writer.writerow(msgspec.to_builtins(document))
            else:
                file.write(msgspec.json.encode(document).decode() + "\n")


def wait_for_merges(admin: SiloAdmin) -> None:
    """Return once the silo is idle. Until then, its memory includes the first import's merges."""
    pid, cpu_s = admin.get_status().pid, -math.inf
    while cpu_s + IDLE_CPU_S < (cpu_s := read_cpu_s(pid)):
        time.sleep(IDLE_INTERVAL_S)


def measure_snapshot(admin: SiloAdmin, name: str, path: Path, process_count: int | None) -> float:
    def sample_memory() -> None:
        while not stopped.wait(SAMPLING_INTERVAL_S):
            samples.append(read_private_mib(pid))

    pid, stopped = admin.get_status().pid, threading.Event()
    samples, start_time = [read_private_mib(pid)], time.monotonic()
    silo_cpu_s, client_cpu_s = read_cpu_s(pid), time.process_time()
    threading.Thread(target=sample_memory, daemon=True).start()
    counts = admin.import_files(
        [path],
        source="cases",
        settings=SourceSettings(mode="snapshot"),
        report_rejection=print,
        process_count=process_count,
    )
    duration_s = time.monotonic() - start_time
    stopped.set()
    client_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
    print(
        f"{name}: {duration_s:.1f} s, {counts.added_count} added, {counts.updated_count} updated, "
        f"{counts.unchanged_count} unchanged; the silo grew by up to "
        f"{max(samples) - samples[0]:.0f} MiB, and the client's peak is {client_mib:.0f} MiB; "
        f"CPU time: the silo {read_cpu_s(pid) - silo_cpu_s:.1f} s without its workers, "
        f"the client {time.process_time() - client_cpu_s:.1f} s",
        flush=True,
    )
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--document-count", type=int, default=1_000_000)
    parser.add_argument("--process-count", type=int)
    parser.add_argument("--csv", action="store_true", help="Default: JSON Lines")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster")) as cluster:
        (corpus := Path(name, "corpus")).mkdir()
        for member in ("alder", "birch"):
            (corpus / f"{member}.jsonl").write_text('{"id": "first", "text": "A note."}\n')
        path = Path(name, "export.csv" if arguments.csv else "export.jsonl")
        append_documents(path, Consortium(1, 120).generate_documents(0, arguments.document_count))
        print(f"The export has {path.stat().st_size / 2**20:.0f} MiB.", flush=True)
        cluster.up(corpus, ClusterSettings(replica_count=1, word_vectors=False))
        admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
        first_s = measure_snapshot(admin, "First", path, arguments.process_count)
        unchanged_s = measure_snapshot(admin, "Unchanged", path, arguments.process_count)
        wait_for_merges(admin)
        append_documents(path, [Document("last", "Another note.")])
        changed_s = measure_snapshot(admin, "One new row", path, arguments.process_count)
    print(f"Of the first one's time: {unchanged_s / first_s:.2f} and {changed_s / first_s:.2f}")


if __name__ == "__main__":
    main()
