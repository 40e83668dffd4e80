"""Whether this process can take private memory that the kernel cannot reclaim."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

IMPORT_RESERVE_BYTES = 6 << 30

_CGROUP_ROOT = Path("/sys/fs/cgroup")


def has_spare_memory(byte_count: int) -> bool:
    """Return whether `byte_count` leaves a reserve, of the machine and of each control group."""
    return all(
        available - byte_count >= max(total // 4, min(total // 2, IMPORT_RESERVE_BYTES))
        for total, available in _list_limits()
    )


def _read_counters(path: Path) -> dict[str, int]:
    return {name: int(value) for name, value, *_ in map(str.split, path.read_text().splitlines())}


def _list_limits() -> Iterator[tuple[int, int]]:
    """Yield the total and the available bytes of each limit."""
    counters = _read_counters(Path("/proc/meminfo"))
    yield counters["MemTotal:"] << 10, counters["MemAvailable:"] << 10
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, name = line.split(":", 2)
        root, limit_name, usage_name = (
            (_CGROUP_ROOT / "memory", "memory.limit_in_bytes", "total_rss")
            if "memory" in controllers.split(",")
            else (_CGROUP_ROOT, "memory.max", "anon")
        )
        for group in (group_path := Path(name.lstrip("/")), *group_path.parents):
            with suppress(OSError, ValueError):  # The group has no limit.
                limit = int((root / group / limit_name).read_text())
                if limit < counters["MemTotal:"] << 10:
                    yield limit, limit - _read_counters(root / group / "memory.stat")[usage_name]
