"""Keeps the state of thousands of links out of full garbage collections (journal/idle-links.md)."""

import gc
import time
from collections.abc import Callable

OLDEST_GENERATION = 2
MAX_COLLECTION_S = 0.004
# A frozen cycle, such as a link that has closed since, is collected only after an unfreeze.
MAX_FREEZE_COUNT, MAX_FROZEN_S = 64, 600.0


class HeapFreezer:
    """Add `handle_collection` to `gc.callbacks`. It freezes the survivors of a slow collection."""

    def __init__(self, get_cpu_time: Callable[[], float] = time.thread_time) -> None:
        self._get_cpu_time = get_cpu_time
        self._start_cpu_s = self._unfreeze_at_s = 0.0
        self._freeze_count = 0

    def handle_collection(self, phase: str, info: dict[str, int]) -> None:
        if info["generation"] != OLDEST_GENERATION:
            return
        if phase == "start":
            is_due = time.monotonic() > self._unfreeze_at_s
            if self._freeze_count >= (1 if is_due else MAX_FREEZE_COUNT):
                self._freeze_count = 0
                gc.unfreeze()
            self._start_cpu_s = self._get_cpu_time()
        elif self._get_cpu_time() - self._start_cpu_s > MAX_COLLECTION_S:
            if not self._freeze_count:
                self._unfreeze_at_s = time.monotonic() + MAX_FROZEN_S
            self._freeze_count += 1
            gc.freeze()
