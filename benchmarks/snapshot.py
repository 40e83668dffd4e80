"""The time and memory of a source's first snapshot, and of later ones, on a local cluster.

python -m benchmarks.snapshot [--document-count 1000000] [--process-count N]
    [--format jsonl|csv|parquet] [--complaints complaints-large.csv.gz]
"""

import argparse
import csv
import gzip
import math
import os
import re
import resource
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import chain, cycle, islice, repeat
from pathlib import Path
from typing import Any

import msgspec
import pyarrow  # type: ignore[import-untyped]
import pyarrow.parquet  # type: ignore[import-untyped]

from fedanswer import SiloAdmin
from fedanswer.cluster.local import LocalCluster
from fedanswer.cluster.settings import ClusterSettings
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.workload.corpus import Consortium

SAMPLING_INTERVAL_S = 0.05
IDLE_INTERVAL_S, IDLE_CPU_S = 5.0, 0.5
EDIT_INTERVAL = 100
ROW_GROUP_SIZE = 100_000
GENERATED_COLUMNS = ("id", "text", "type", "title", "created_at")

Row = dict[str, Any]


def read_private_mib(pid: int) -> float:
    match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) / 1024 if match else 0.0


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def generate_rows(count: int, complaints_path: Path | None, edit_interval: int) -> Iterator[Row]:
    """Complaints have a bank's columns. With `edit_interval`, one row in that many is edited."""
    rows: Iterator[Row]
    if complaints_path:
        with gzip.open(complaints_path, "rt", newline="") as file:
            texts = [max(row, key=len) for row in csv.reader(file)][1:]
        rows = (
            {
                "Note ID": f"N-{index}",
                "Account Number": str(4_000_000_000 + 7919 * index),
                "Created": f"{1 + index % 12}/{13 + index % 16}/2025 9:{index % 60:02}",
                "Restricted": "N" if index % 50 else "Y",
                "text": text,
            }
            for index, text in enumerate(islice(cycle(texts), count))
        )
    else:
        documents = map(msgspec.to_builtins, Consortium(1, 120).generate_documents(0, count))
        rows = ({name: item.get(name) for name in GENERATED_COLUMNS} for item in documents)
    for number, row in enumerate(rows, 1):
        if edit_interval and number % edit_interval == 0:
            row["text"] += " The case is closed."
        yield row


def write_export(path: Path, rows: Iterator[Row]) -> None:
    first_row = next(rows)
    rows = chain([first_row], rows)
    if path.suffix == ".parquet":
        schema = pyarrow.schema(dict.fromkeys(first_row, pyarrow.string()))
        with pyarrow.parquet.ParquetWriter(path, schema) as parquet_writer:
            while group := list(islice(rows, ROW_GROUP_SIZE)):
                parquet_writer.write_table(pyarrow.Table.from_pylist(group, schema))
        return
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            (writer := csv.DictWriter(file, list(first_row))).writeheader()
            writer.writerows(rows)
        else:
            objects = ({k: v for k, v in row.items() if v is not None} for row in rows)
            file.writelines(msgspec.json.encode(each).decode() + "\n" for each in objects)


def export_rows(path: Path, count: int, complaints_path: Path | None, edit_interval: int) -> None:
    write_export(path, generate_rows(count, complaints_path, edit_interval))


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
    parser.add_argument("--format", choices=["jsonl", "csv", "parquet"], default="jsonl")
    parser.add_argument("--complaints", type=Path, help="Default: generated 100-word notes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster")) as cluster:
        (corpus := Path(name, "corpus")).mkdir()
        for member in ("alder", "birch"):
            (corpus / f"{member}.jsonl").write_text('{"id": "first", "text": "A note."}\n')
        path, edited_path = (Path(name, f"{n}.{arguments.format}") for n in ("export", "edited"))
        with ProcessPoolExecutor(2) as executor:  # The client's peak then is that of its imports.
            settings = repeat(arguments.document_count), repeat(arguments.complaints)
            list(executor.map(export_rows, [path, edited_path], *settings, [0, EDIT_INTERVAL]))
        print(f"The export has {path.stat().st_size / 2**20:.0f} MiB.", flush=True)
        cluster.up(corpus, ClusterSettings(replica_count=1, word_vectors=False))
        admin = SiloAdmin.from_config(cluster.get_silo_config_path("birch"))
        first_s = measure_snapshot(admin, "First", path, arguments.process_count)
        unchanged_s = measure_snapshot(admin, "Unchanged", path, arguments.process_count)
        wait_for_merges(admin)
        merged_s = measure_snapshot(admin, "Unchanged, after merges", path, arguments.process_count)
        edited_s = measure_snapshot(admin, "1% edited", edited_path, arguments.process_count)
    ratios = ", ".join(f"{each / first_s:.3f}" for each in (unchanged_s, merged_s, edited_s))
    print(f"Of the first one's time: {ratios}")


if __name__ == "__main__":
    main()
