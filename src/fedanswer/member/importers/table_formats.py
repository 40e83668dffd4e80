"""Lakehouse tables, whose directories keep the data files of deleted and replaced rows."""

from collections.abc import Iterable
from pathlib import Path, PurePosixPath

from fedanswer.member.importers.source import InputError

# The paths that only a table's directory has, by its format.
_PATTERNS = {
    "Delta Lake": "_delta_log/*",
    "Hudi": ".hoodie/*",
    "Iceberg": "metadata/*.metadata.json*",
}


def create_table_error(format_name: str) -> InputError:
    return InputError(
        "unsupported_format",
        f"the files of this {format_name} table also hold its deleted and replaced rows; export "
        "its current rows to Parquet or CSV with the table's engine, and import that",
    )


def find_table_format(directory: Path) -> str | None:
    return next((name for name, pattern in _PATTERNS.items() if any(directory.glob(pattern))), None)


def find_archived_tables(member_names: Iterable[str]) -> dict[PurePosixPath, str]:
    """Return the format of each table in an archive, by its directory."""
    return {
        path.parent.parent: name
        for path in map(PurePosixPath, member_names)
        for name, pattern in _PATTERNS.items()
        if path.match(pattern)
    }
