"""A simulated disk."""

import errno
from dataclasses import dataclass, field


@dataclass
class MemoryLog:
    """Implements `storage.Log`. A corrupt or deleted frame is None."""

    frames: list = field(default_factory=list)
    snapshot: tuple[int, bytes] | None = None
    is_full: bool = False
    staged: list = field(default_factory=list)
    retained_log: "MemoryLog | None" = None
    reserved_frame: bytes | None = None
    is_failed: bool = False  # Unlike a full disk, it also refuses the reserved frame.

    def copy_durable_state(self):
        retained_log = self.retained_log and self.retained_log.copy_durable_state()
        copy = MemoryLog(list(self.frames), self.snapshot, retained_log=retained_log)
        copy.reserved_frame = self.reserved_frame
        return copy

    def stage_frame(self, body):
        self.staged.append(body)
        return len(self.frames) + len(self.staged) - 1

    def discard_frames(self):
        self.staged = []

    def sync_frames(self):
        staged, self.staged = self.staged, []
        if staged:
            self._require_space()
        self.frames += staged

    def read_frame(self, position):
        return self.frames[position]

    def write_snapshot(self, body):
        self._require_space()
        self.snapshot = len(self.frames), body

    def write_reserved_frame(self, body):
        if self.is_failed:
            self._require_space()
        self.reserved_frame = body

    def replay_frames(self):
        if self.reserved_frame:
            yield 0, self.reserved_frame
        if self.snapshot:
            yield self.snapshot
        for position in range(self.snapshot[0] if self.snapshot else 0, len(self.frames)):
            if self.frames[position] is not None:
                yield position, self.frames[position]

    def iterate_intact_frames(self):
        for position in range(len(self.frames)):
            if self.frames[position] is not None:
                yield [(position, self.frames[position])]

    def _require_space(self):
        if self.is_full:
            raise OSError(errno.ENOSPC, "The simulated disk is full")
