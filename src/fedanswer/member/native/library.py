"""Loads the machine code of a native package, and decides when that is worth its cost."""

import ctypes
import hashlib
import importlib
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar

from fedanswer.common.errors import FedanswerError
from fedanswer.member.cache import find_cache_root, map_cached_file
from fedanswer.member.native.structs import Struct

State = TypeVar("State", bound=Struct)

HASH_SYMBOL = "XXH3_64bits"
# Interpreting this much text takes about as long as loading LLVM.
MAX_INTERPRETED_CHARACTERS = 8_000

_ENTRY_POINT = ctypes.PYFUNCTYPE(ctypes.c_int64, ctypes.c_void_p)  # It keeps the GIL.


def _link_hash_function() -> None:
    """Let compiled code call the xxhash library under HASH_SYMBOL."""
    from llvmlite import binding  # type: ignore[import-untyped]

    library = ctypes.CDLL(importlib.import_module("xxhash._xxhash").__file__)
    binding.add_symbol(HASH_SYMBOL, ctypes.cast(library[HASH_SYMBOL], ctypes.c_void_p).value)


def hash_sources(paths: Iterable[Path]) -> str:
    """Return a digest that changes with the content of any of `paths`, and of this package."""
    all_paths = sorted({*paths, *Path(__file__).parent.glob("*.py")})
    return hashlib.sha256(b"\0".join(map(Path.read_bytes, all_paths))).hexdigest()


class NativeLibrary:
    """The `entry_points` of one module, each of which takes a struct and returns an integer.

    `sources` are the files of all the functions and constants that they use.
    """

    def __init__(self, entry_points: list[Callable[[Any], int]], sources: list[Path]) -> None:
        self._entry_points, self._sources = entry_points, sources
        self._module_name = entry_points[0].__module__
        self._compiled: dict[Callable[[Any], int], Callable[[int], int]] = {}
        self._interpreted_character_count = 0
        self._lock = threading.Lock()

    @cached_property
    def _file_name(self) -> str:
        digest = hash_sources(self._sources)
        return f"native-{os.uname().machine}-{digest[:16]}.o"

    def call_function(self, function: Callable[[State], int], state: State, size: int) -> int:
        """Return `function(state)`, which reads `size` characters. It never waits for numba."""
        if not self._compiled:
            self._interpreted_character_count += size
            is_busy = self._interpreted_character_count > MAX_INTERPRETED_CHARACTERS
            if not (is_busy and (find_cache_root() / self._file_name).exists()):
                return function(state)
            self.load_code()
        return self._compiled[function](ctypes.addressof(state))

    def load_code(self) -> None:
        """Use machine code from now on. The first call on a machine compiles it.

        Kernels can then call an entry point by the symbol `MODULE.FUNCTION`.
        """
        if self._compiled:
            return
        from llvmlite import binding

        content = bytes(map_cached_file(self._file_name, self._compile_object))
        with self._lock:
            if self._compiled:
                return
            binding.initialize_native_target()
            binding.initialize_native_asmprinter()
            _link_hash_function()
            machine = binding.Target.from_default_triple().create_target_machine(jit=True)
            engine = binding.create_mcjit_compiler(binding.parse_assembly(""), machine)
            engine.add_object_file(binding.ObjectFileRef.from_data(content))
            engine.finalize_object()
            compiled: dict[Callable[[Any], int], Callable[[int], int]] = {}
            for function in self._entry_points:
                symbol = f"{self._module_name}.{function.__name__}"
                binding.add_symbol(symbol, address := engine.get_function_address(symbol))
                compiled[function] = _ENTRY_POINT(address)
            self._engine, self._compiled = engine, compiled

    def _compile_object(self) -> bytes:
        names = [function.__name__ for function in self._entry_points]
        command = [sys.executable, "-P", "-m", f"{__package__}.compiler", self._module_name, *names]
        # The compiler optimizes the whole once, and not each function again within each caller.
        process = subprocess.run(
            command, stdout=subprocess.PIPE, env=os.environ | {"NUMBA_OPT": "0"}, check=False
        )
        if process.returncode:
            message = f"Compiling {self._module_name} failed with exit_code={process.returncode}."
            raise FedanswerError("compilation_failed", message)
        return process.stdout
