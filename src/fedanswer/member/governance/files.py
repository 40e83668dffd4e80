"""Write the public files that parties exchange."""

from pathlib import Path

import msgspec

from fedanswer.common.config import read_json, write_json
from fedanswer.common.errors import UsageError


def write_public_file(path: Path, value: msgspec.Struct) -> None:
    """Replace only a file of the same type, so that a mistyped path destroys no key or chain."""
    if path.exists():
        try:
            read_json(path, type(value))
        except UsageError:
            message = f"{path} exists and is not of type {type(value).__name__}"
            raise UsageError("already_exists", message) from None
    write_json(path, value)
