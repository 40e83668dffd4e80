"""Compare durable commits of 25 KiB records: the store's log, SQLite and LMDB (if installed).

Usage: python journal/experiments/store_engines.py DIRECTORY. See journal/store-disk-format.md.
"""

import os
import sqlite3
import sys
import tempfile
import time
from contextlib import closing, contextmanager
from importlib.util import find_spec
from pathlib import Path

from fedanswer.common.replication.streams import Record
from fedanswer.enclave.store.file_log import FileLog
from fedanswer.enclave.store.storage import Storage

PAYLOAD = os.urandom(25 * 1024)


@contextmanager
def open_log(directory):
    def commit_records(indexes):
        storage.write_snapshot_if_due()
        storage.commit_records(Record(b"stream", index, bytes(32), PAYLOAD) for index in indexes)

    with closing(FileLog(directory)) as log:
        storage = Storage(log, 3)
        yield commit_records


@contextmanager
def open_sqlite(directory):
    def commit_records(indexes):
        with database:
            rows = ((index, PAYLOAD) for index in indexes)
            database.executemany("INSERT INTO records VALUES (?, ?)", rows)

    with closing(sqlite3.connect(directory / "records")) as database:
        database.executescript(
            "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL;"
            "CREATE TABLE records (id INTEGER PRIMARY KEY, payload BLOB)"
        )
        yield commit_records


@contextmanager
def open_lmdb(directory):
    import lmdb

    def commit_records(indexes):
        with environment.begin(write=True) as transaction:
            for index in indexes:
                transaction.put(index.to_bytes(8), PAYLOAD)

    with lmdb.open(str(directory), map_size=2**34) as environment:
        yield commit_records


def measure_engine(open_engine, batch_size, commit_count):
    durations_s = []
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name, open_engine(Path(name)) as commit:
        for start in range(0, batch_size * commit_count, batch_size):
            started_s = time.perf_counter()
            commit(range(start, start + batch_size))
            durations_s.append(time.perf_counter() - started_s)
    mb_per_s = batch_size * commit_count * len(PAYLOAD) / 1e6 / sum(durations_s)
    p99_ms = 1000 * sorted(durations_s)[commit_count * 99 // 100]
    print(f"{open_engine.__name__} {batch_size=} {mb_per_s=:.0f} {p99_ms=:.1f}")


if __name__ == "__main__":
    engines = [open_log, open_sqlite] + [open_lmdb] * bool(find_spec("lmdb"))
    for sizes in [(1, 2000), (64, 300)]:
        for engine in engines * 3:
            measure_engine(engine, *sizes)
