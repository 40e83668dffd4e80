"""Files that are derived from the installation, built once per machine and shared by processes."""

import fcntl
import mmap
import os
from collections.abc import Callable
from pathlib import Path

from fedanswer.common.config import write_file


def find_cache_root() -> Path:
    """Return the directory of compiled kernels and derived tables."""
    package_directory = Path(__file__).parent
    if "NUMBA_CACHE_DIR" in os.environ:
        return Path(os.environ["NUMBA_CACHE_DIR"])
    if os.access(package_directory, os.W_OK):
        return package_directory / "__pycache__"
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "fedanswer"


def map_cached_file(name: str, build_content: Callable[[], bytes]) -> memoryview:
    """Map the cached file `name`, which must change whenever `build_content` would."""
    path = find_cache_root() / name
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():
                write_file(path, build_content())
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
