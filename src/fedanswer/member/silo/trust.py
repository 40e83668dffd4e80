"""The member's trust decisions, kept outside the data directory so that no old disk undoes them.

Commands change these files directly and then tell the silo, so they also work while it is stopped.
"""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Literal

import msgspec

from fedanswer.common.config import read_json, write_json
from fedanswer.common.directories import lock_directory
from fedanswer.common.protocol.policy import Measurement, PolicyChain, SignedPolicy
from fedanswer.common.protocol.signatures import Signed


class Controls(msgspec.Struct, forbid_unknown_fields=True):
    """`revocations` holds those of all members."""

    format_version: Literal[1] = 1
    is_paused: bool = False
    vetoed_measurements: set[Measurement] = set()
    revocations: set[Signed] = set()


class TrustDirectory:
    """Reads and writes the policy chain and the controls. Safe across threads and processes."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._chain_path = directory / "policy.json"
        self._controls_path = directory / "controls.json"

    def read_chain(self, service_id: str) -> PolicyChain:
        return PolicyChain.read(self._chain_path, service_id)

    def read_unverified_policies(self) -> list[SignedPolicy]:
        return read_json(self._chain_path, list[SignedPolicy])

    def write_chain(self, chain: PolicyChain) -> None:
        """Store `chain`, unless the stored chain is at least as long."""
        with self._lock_files():
            is_stored = self._chain_path.exists()
            if not is_stored or self.read_chain(chain.service_id).version < chain.version:
                chain.write(self._chain_path)

    def read_controls(self) -> Controls:
        if not self._controls_path.exists():
            return Controls()
        return read_json(self._controls_path, Controls)

    @contextmanager
    def edit_controls(self) -> Iterator[Controls]:
        """Yield the stored controls, and store the caller's changes durably."""
        with self._lock_files():
            controls = self.read_controls()
            yield controls
            write_json(self._controls_path, controls)

    def add_revocations(self, revocations: set[Signed]) -> None:
        if not revocations <= self.read_controls().revocations:
            with self.edit_controls() as controls:
                controls.revocations |= revocations

    def _lock_files(self) -> AbstractContextManager[int]:
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return lock_directory(self._directory)
