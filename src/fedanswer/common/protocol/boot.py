"""The order of a store's incarnations and of a silo's boots."""

from typing import NamedTuple


class Boot(NamedTuple):
    """One run of a process. A greater boot supersedes a lesser one."""

    counter: int
    key: bytes
