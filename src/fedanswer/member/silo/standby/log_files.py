"""Copies of the append-only logs. A record keeps its file's name and its offset in both."""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from fedanswer.common.config import PRIVATE_MODE, create_directory, sync_directory, write_file
from fedanswer.member.silo.config import SiloConfig
from fedanswer.member.silo.ledger.account_log import ACCOUNT_DIRECTORY_NAME
from fedanswer.member.silo.ledger.entries import split_by_size
from fedanswer.member.silo.record_log import (
    EXTENSION_BYTES,
    HEADER,
    LocatedRecord,
    encode_record,
    list_log_files,
    locate_records,
)

MAX_MESSAGE_BYTES = 4 * 2**20
OLDEST_NAME_FILE = "oldest-name"


def list_log_sizes(config: SiloConfig) -> dict[str, int]:
    """Return the size of each file without its trailing zeros, by relative path."""
    day_directories = (config.ledger_directory / ACCOUNT_DIRECTORY_NAME).glob("[0-9]*")
    return {
        str(path.relative_to(config.data_directory)): _measure_content(path)
        for directory in (config.release_log_directory, config.thread_directory, *day_directories)
        for path in list_log_files(directory)
    }


def list_archived_names(config: SiloConfig, names: set[str]) -> set[str]:
    """Return those of the relative paths `names` that the member has archived from this disk.

    Those are older than all its release files, but not than the oldest one that it ever had.
    """
    directory = config.release_log_directory
    if not (paths := list_log_files(directory)):
        return set()
    record_path, first_name = directory / OLDEST_NAME_FILE, paths[0].name
    oldest_name = ""
    with suppress(FileNotFoundError):
        oldest_name = record_path.read_text(errors="replace")
    if not "0" < oldest_name <= first_name:
        write_file(record_path, (oldest_name := first_name).encode(), PRIVATE_MODE)
    start, end = (f"{directory.name}/{name}" for name in (oldest_name, first_name))
    return {name for name in names if start <= name < end}


def _measure_content(path: Path) -> int:
    with path.open("rb", buffering=0) as file:
        for start in reversed(range(0, os.fstat(file.fileno()).st_size, EXTENSION_BYTES)):
            if content := os.pread(file.fileno(), EXTENSION_BYTES, start).rstrip(b"\0"):
                return start + len(content)
    return 0


def get_record_end(record: LocatedRecord) -> int:
    return record[0] + HEADER.size + len(record[1])


def read_record_groups(path: Path, offset: int) -> Iterator[list[LocatedRecord]]:
    return group_records(path.read_bytes(), offset)


def group_records(content: bytes, offset: int = 0) -> Iterator[list[LocatedRecord]]:
    """Yield the intact records that end after `offset`."""
    records = (each for each in locate_records(content) if get_record_end(each) > offset)
    yield from map(list, split_by_size(records, lambda each: len(each[1]), MAX_MESSAGE_BYTES))


def write_records(path: Path, records: list[LocatedRecord]) -> None:
    """Return once `records` are durable. Writing one again changes nothing."""
    if is_new := not path.exists():
        create_directory(path.parent, 0o700)
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE), "wb") as file:
        for offset, payload in records:
            file.seek(offset)
            file.write(encode_record(payload))
        file.flush()
        os.fdatasync(file)
    if is_new:
        sync_directory(path.parent)
