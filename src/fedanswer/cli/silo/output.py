"""JSON output, and new private files."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TextIO

import msgspec

from fedanswer.common.config import PRIVATE_MODE
from fedanswer.common.errors import UsageError


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def require_new_path(path: Path) -> None:
    if path.is_file():
        raise UsageError("already_exists", f"{path} exists; remove it or choose another path")


@contextmanager
def open_output(path: Path | None) -> Iterator[TextIO]:
    """Open a new private file, or standard output if `path` is None."""
    if path is None:
        yield sys.stdout
        return
    require_new_path(path)
    opener = partial(os.open, mode=PRIVATE_MODE)
    with open(path, "w", encoding="utf-8", newline="", opener=opener) as file:
        yield file
