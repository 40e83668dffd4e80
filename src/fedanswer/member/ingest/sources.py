"""What a silo remembers about its sources. The ledger holds it, so a lost disk loses none of it."""

import math
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from fedanswer.common.protocol.encoding import decode_message, encode_message
from fedanswer.common.protocol.sources import SourceSettings
from fedanswer.member.silo.ledger.entries import SourceValue

_STATE_NAME, _IMAGE_PREFIX = "state", "before image "


class SourceState(msgspec.Struct, frozen=True, omit_defaults=True):
    """`updated_at_s` is when an import last completed, or else when the first one started."""

    settings: SourceSettings = msgspec.field(default_factory=SourceSettings)
    updated_at_s: float = 0.0
    withheld_count: int = 0  # New rows that wait for `--confirm-new-rows`.
    has_snapshots: bool = False  # A recovery then asks for a current one, not for the old files.
    snapshot_versions: tuple[bytes, ...] = ()  # The greatest of each kind that a snapshot had.
    feed_versions: tuple[bytes, ...] = ()  # The same for the other imports.
    exported_at_s: float = 0.0  # When the newest input outside a recovery was written.
    table_names: tuple[str, ...] = ()  # Of the change events that have had a text.
    # No job relies on its mode: each import since `snapshot` or `mode_required` has named one.
    is_mode_replaceable: bool = False
    # Its last import by release 0.5.0, or 0 after a snapshot. None is `updated_at_s`.
    earlier_release_at_s: float | None = None

    def get_earlier_release_at_s(self) -> float:
        return self.updated_at_s if self.earlier_release_at_s is None else self.earlier_release_at_s

    @property
    def due_at_s(self) -> float:
        return self.updated_at_s + (self.settings.expected_interval_s or math.inf)


def merge_settings(remembered: SourceSettings, requested: SourceSettings) -> SourceSettings:
    return replace(remembered, **{n: v for n, v in asdict(requested).items() if v is not None})


class SourceRegistry:
    """Thread-safe. `append_value` queues a key and a value for the ledger, and needs `lock`."""

    def __init__(
        self, lock: threading.RLock, append_value: Callable[[tuple[str, str], bytes], None]
    ) -> None:
        self._lock, self._append_value = lock, append_value
        self._states: dict[str, SourceState] = {}
        self._counts: dict[tuple[str, str], int] = {}
        self._before_images: dict[str, set[str]] = defaultdict(set)
        self._snapshot_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)
        self._stale_times: dict[str, float] = {}
        self._stale_at_s = math.inf

    def load_values(self, entries: Iterable[SourceValue]) -> None:
        for entry in entries:
            if entry.key[1] == _STATE_NAME:
                self._set_state(entry.key[0], decode_message(entry.value, SourceState))
            elif not entry.key[1].startswith(_IMAGE_PREFIX):
                self._counts[entry.key] = decode_message(entry.value, int)
            elif decode_message(entry.value, int):
                self._before_images[entry.key[0]].add(entry.key[1].removeprefix(_IMAGE_PREFIX))

    def has_stale_source(self, now_s: float) -> bool:
        """Return whether a source is overdue, or has withheld rows. This takes no lock."""
        return now_s > self._stale_at_s

    def get_states(self) -> Mapping[str, SourceState]:
        return self._states.copy()

    def get_state(self, source: str) -> SourceState | None:
        return self._states.get(source)

    def get_snapshot_lock(self, source: str) -> threading.Lock:
        with self._lock:
            return self._snapshot_locks[source]

    def update_state(self, source: str, **changes: Any) -> None:
        with self._lock:
            state = self._states.get(source, SourceState())
            changes.setdefault("earlier_release_at_s", state.get_earlier_release_at_s())
            state = replace(state, **changes)
            if state != self._states.get(source):
                self._set_state(source, state)
                self._append_value((source, _STATE_NAME), encode_message(state))

    def get_row_count(self, source: str, origin: str) -> int:
        """Return how many rows without a key the file `origin` had in its last import."""
        return self._counts.get((source, f"rows {origin}"), 0)

    def set_row_count(self, source: str, origin: str, row_count: int) -> None:
        self._set_count((source, f"rows {origin}"), row_count)

    def is_absence_confirmed(self, source: str, row_id: str) -> bool:
        """Return whether the member has confirmed that the retracted row has left `source`."""
        return bool(self._counts.get((source, f"absent {row_id}")))

    def set_absence_confirmed(self, source: str, row_id: str, is_confirmed: bool) -> None:
        self._set_count((source, f"absent {row_id}"), int(is_confirmed))

    def is_presence_confirmed(self, source: str, row_id: str) -> bool:
        """Return whether a confirmation has let this row stand for an earlier retracted one."""
        return bool(self._counts.get((source, f"present {row_id}")))

    def confirm_presence(self, source: str, row_id: str) -> None:
        self._set_count((source, f"present {row_id}"), 1)

    def get_before_images(self, source: str) -> set[str]:
        with self._lock:
            return self._before_images[source].copy()

    def update_before_images(self, source: str, added: set[str], removed: set[str]) -> None:
        with self._lock:
            images = (self._before_images[source] | added) - removed
            for name in sorted(images ^ self._before_images[source]):
                value = encode_message(int(name in images))
                self._append_value((source, _IMAGE_PREFIX + name), value)
            self._before_images[source] = images

    def is_key_withheld(self, source: str, document_id: str) -> bool:
        """Return whether the key waits for confirmation, because it had a retracted text."""
        return bool(self._counts.get((source, f"withheld {document_id}")))

    def set_key_withheld(self, source: str, document_id: str, is_withheld: bool) -> None:
        self._set_count((source, f"withheld {document_id}"), int(is_withheld))

    def _set_count(self, key: tuple[str, str], count: int) -> None:
        with self._lock:
            if count != self._counts.get(key, 0):
                self._counts[key] = count
                self._append_value(key, encode_message(count))

    def _set_state(self, source: str, state: SourceState) -> None:
        self._states[source] = state
        self._stale_times[source] = -math.inf if state.withheld_count else state.due_at_s
        if self._stale_times[source] == math.inf:
            del self._stale_times[source]
        self._stale_at_s = min(self._stale_times.values(), default=math.inf)
