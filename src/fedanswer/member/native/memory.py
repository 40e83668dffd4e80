"""The workspaces in which native code reads a text."""

import threading
from collections.abc import Callable, Mapping
from typing import Generic, TypeVar

from fedanswer.member.native.structs import Struct

State = TypeVar("State", bound=Struct)

PADDING = 32  # The zero bytes on each side of a text. No rule looks further past an end.
RETAINED_CAPACITY = 1 << 15  # A longer text has memory of its own, which is then released.


class Memory(Generic[State]):
    """A `workspace` whose `text` holds `capacity` characters, and its other `arrays` by name."""

    def __init__(
        self, workspace: State, rows_per_character: Mapping[str, int], capacity: int
    ) -> None:
        self.workspace = workspace
        workspace.allocate_array("text", capacity + 2 * PADDING, offset=PADDING)
        self.arrays = {
            name: workspace.allocate_array(name, count * (capacity + PADDING))
            for name, count in rows_per_character.items()
        }


class ThreadMemory(threading.local, Generic[State]):
    """Keeps one `Memory` for each thread.

    `rows_per_character` has the most rows that each array needs for a character of a padded text.
    """

    def __init__(
        self, create_workspace: Callable[[], State], rows_per_character: Mapping[str, int]
    ) -> None:
        self._create_workspace, self._rows_per_character = create_workspace, rows_per_character
        self._retained: Memory[State] | None = None

    def reserve_memory(self, capacity: int) -> Memory[State]:
        """Return memory for `capacity` characters, which the thread's next call overwrites."""
        if capacity > RETAINED_CAPACITY:
            return Memory(self._create_workspace(), self._rows_per_character, capacity)
        if self._retained is None:
            self._retained = Memory(
                self._create_workspace(), self._rows_per_character, RETAINED_CAPACITY
            )
        return self._retained
