"""Typed TOML and JSON files, written atomically and durably."""

import os
import tempfile
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

from fedanswer.common.errors import UsageError

T = TypeVar("T")

PUBLIC_MODE = 0o644
PRIVATE_MODE = 0o600


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of `directory`'s entries durable."""
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its missing parents, so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def write_file(path: Path, content: bytes, mode: int = PUBLIC_MODE) -> None:
    """Replace `path`, so that after a power loss it holds the old or the new content."""
    create_directory(path.parent)
    descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with os.fdopen(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            file.write(content)
            file.flush()
            os.fsync(descriptor)
        Path(name).replace(path)
    finally:
        Path(name).unlink(missing_ok=True)
    sync_directory(path.parent)


def read_config(path: Path, config_type: type[T]) -> T:
    """Read a TOML file. Its `Path` fields are relative to the file's directory.

    The file may be read-only, so each read drops the `removed_keys` of `config_type`, which an
    earlier release wrote.
    """

    def resolve_path(_: type, value: Any) -> Path:
        return path.absolute().parent.joinpath(value)

    try:
        table = msgspec.toml.decode(path.read_text("utf-8-sig"))
        for key in getattr(config_type, "removed_keys", ()):
            table.pop(key, None)
        return msgspec.convert(table, config_type, dec_hook=resolve_path)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise UsageError("invalid_config", f"Cannot read {path}: {error}") from None


def write_config(path: Path, config: msgspec.Struct, mode: int = PUBLIC_MODE) -> None:
    """Write a TOML file. TOML has no null, so top-level fields that are None are omitted."""
    fields = msgspec.to_builtins(config, enc_hook=os.fspath)
    table = {name: value for name, value in fields.items() if value is not None}
    write_file(path, msgspec.toml.encode(table), mode)


def read_json(path: Path, value_type: type[T]) -> T:
    """Read a JSON file that holds a `value_type`."""
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=value_type)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise UsageError("invalid_file", f"Cannot read {path}: {error}") from None


def write_json(path: Path, value: object, mode: int = PUBLIC_MODE) -> None:
    """Write `value` as indented JSON."""
    write_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", mode)


def parse_address(address: str) -> tuple[str, int]:
    """Split HOST:PORT."""
    try:
        parts = urlsplit(f"//{address}")
        if parts.hostname and parts.port is not None:
            return parts.hostname, parts.port
    except ValueError:
        pass
    raise UsageError("invalid_address", f"address={address!r} is not HOST:PORT")
