"""Allocation helpers for the arrays that kernels fill."""

import mmap
import threading
from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from fedanswer.member.index.kernels.dictionary import intern_terms
from fedanswer.member.index.kernels.layout import ABSENT, WORKSPACE_DTYPE, Array
from fedanswer.member.names.table import load_name_table

_thread_state = threading.local()


def pack_references(references: Iterable[bytes]) -> Array:
    """Return `references` as rows of three uint32."""
    return np.frombuffer(bytearray().join(references), "<u4").reshape(-1, 3)


def get_prefixes(references: Array) -> Array:
    """Return the first 8 bytes of each of the packed `references`, as uint64."""
    return references[:, :2].copy().view("<u8")[:, 0]


def find_sorted(sorted_keys: Array, keys: Array) -> tuple[Array, Array]:
    """Return whether each of `keys` is in `sorted_keys`, and the positions of those that are."""
    positions = np.searchsorted(sorted_keys, keys)
    is_found = positions < len(sorted_keys)
    is_found[is_found] = sorted_keys[positions[is_found]] == keys[is_found]
    return is_found, positions[is_found]


def get_workspace() -> Array:
    """Return the calling thread's workspace. Only the pages that kernels touch become resident."""
    if not hasattr(_thread_state, "workspace"):
        memory = mmap.mmap(-1, WORKSPACE_DTYPE.itemsize, mmap.MAP_PRIVATE)
        _thread_state.workspace = np.frombuffer(memory, WORKSPACE_DTYPE)
        _thread_state.workspace["aligner"]["text"]["table"] = load_name_table().ctypes.data
    workspace: Array = _thread_state.workspace
    return workspace


def compute_offsets(sizes: ArrayLike, dtype: DTypeLike = np.int64) -> Array:
    """Return the boundaries of consecutive ranges of `sizes`, starting with 0."""
    sizes = np.asarray(sizes, dtype)
    offsets = np.zeros(len(sizes) + 1, dtype)
    sizes.cumsum(dtype=dtype, out=offsets[1:])
    return offsets


def create_slots(key_count: int) -> Array:
    """Return an empty hash table that is half full with `key_count` keys."""
    return np.full(2 * key_count + 1, ABSENT, np.int32)


def build_vocabulary(terms: Array) -> tuple[Array, Array]:
    """Return the distinct hashes in `terms`, and the index of each term among them."""
    vocabulary, indexes = np.empty_like(terms), np.empty(len(terms), np.int32)
    count = intern_terms(terms, create_slots(len(terms)), vocabulary, indexes)
    return vocabulary[:count], indexes
