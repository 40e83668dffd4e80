"""numba decorators, and a machine-code cache that is filled once per machine.

numba invalidates a cached function only when its own file changes, although the function embeds
its callees from other files. The cache directory is therefore named after the content of all kernel
sources. Their paths and times do not count, because a copy or a container layer changes those.
"""

import fcntl
import hashlib
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any, TypeVar, cast

import numba
from llvmlite import binding  # type: ignore[import-untyped]
from numba.core import types
from numba.core.caching import CompileResultCacheImpl, FunctionCache, InTreeCacheLocator
from numba.core.codegen import JITCodeLibrary
from numba.core.compiler import Compiler

from fedanswer.common.errors import FedanswerError
from fedanswer.common.protocol import cells, excerpt_code, fanout, grades, pages, plans, query
from fedanswer.member.cache import find_cache_root
from fedanswer.member.index import reply_columns
from fedanswer.member.index import types as index_types
from fedanswer.member.names import flags
from fedanswer.member.text import checks, chunks, layout, lexicon, words
from fedanswer.member.vectors import table, tags

Function = TypeVar("Function", bound=Callable[..., Any])

_OPTIONS: dict[str, Any] = {"error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}


def _find_cache_directory() -> Path:
    paths = sorted(Path(__file__).parent.rglob("*.py"))
    # Kernels embed constants of these modules.
    paths += [
        Path(str(module.__file__))
        for module in (checks, chunks, layout, grades, flags, query, cells, table)
    ]
    paths += [Path(str(module.__file__)) for module in (fanout, index_types, lexicon, plans, words)]
    paths += [Path(str(module.__file__)) for module in (excerpt_code, pages, reply_columns, tags)]
    identity = (
        [(path.name, path.read_bytes()) for path in paths],
        (sys.version, numba.__version__, os.environ.get("NUMBA_CPU_NAME")),
        (binding.get_host_cpu_name(), binding.get_host_cpu_features().flatten()),
    )
    return find_cache_root() / f"kernels-{hashlib.sha256(repr(identity).encode()).hexdigest()[:16]}"


CACHE_DIRECTORY = _find_cache_directory()


class _KernelLocator(InTreeCacheLocator):
    def __init__(self, py_func: Any, py_file: str) -> None:
        cast(Any, super()).__init__(py_func, py_file)
        self._cache_path = str(CACHE_DIRECTORY / py_func.__module__)


class _KernelCacheImpl(CompileResultCacheImpl):
    _locator_classes: Any = (_KernelLocator,)


class _KernelCache(FunctionCache):
    """Loads machine code without importing the compiler's library and scipy (journal/start-up.md).

    Kernels do not use numba's runtime, which is the only part of those that loaded code can need.
    """

    _impl_class = _KernelCacheImpl

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        return cast(Any, self)._load_overload(sig, target_context)


class _SubroutineLibrary(JITCodeLibrary):
    """Keeps a subroutine as LLVM IR, which only a kernel optimizes and turns into machine code.

    numba does both for every function with all its callees, so once for each level of calls.
    """

    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalized, self._codegen = True, cast(Any, SimpleNamespace(set_env=lambda *_: None))

    def get_pointer_to_function(self, name: str) -> int:
        cast(Any, self).finalize()
        return 0


class _SubroutineCompiler(Compiler):
    def compile_extra(self, func: Any) -> Any:
        state: Any = self.state
        state.library = cast(Any, _SubroutineLibrary)(state.targetctx.codegen(), func.__qualname__)
        return cast(Any, super()).compile_extra(func)


def kernel(function: Function) -> Function:
    """Compile `function` for calls from Python, during which it releases the GIL."""
    return _compile_kernel(function, releases_gil=True)


def short_kernel(function: Function) -> Function:
    """Compile a kernel that keeps the GIL, because taking it back can cost more than its work."""
    return _compile_kernel(function, releases_gil=False)


def _compile_kernel(function: Function, releases_gil: bool) -> Function:
    dispatcher: Any = numba.njit(nogil=releases_gil, **_OPTIONS)(function)
    dispatcher._cache = cast(Any, _KernelCache)(function)
    return cast(Function, dispatcher)


def subroutine(function: Function) -> Function:
    """Compile `function` for calls from compiled code only, with every integer argument as int64.

    By default numba compiles one copy for each combination of integer widths and literal values.
    """
    options: Any = {**_OPTIONS, "no_cpython_wrapper": True, "pipeline_class": _SubroutineCompiler}
    dispatcher: Any = numba.njit(**options)(function)
    get_call_template = dispatcher.get_call_template
    dispatcher.get_call_template = lambda arguments, keywords: get_call_template(
        [types.int64 if isinstance(type_, types.Integer) else type_ for type_ in arguments],
        keywords,
    )
    return cast(Function, dispatcher)


def fill_cache(module: str, names: tuple[str, ...]) -> None:
    """Run `python -m module NAME` for each of `names` that has not run on this machine.

    Child processes compile in parallel, and the compiler's memory is freed when they exit. Silos
    that start together wait for the first one's lock.
    """
    markers = {name: CACHE_DIRECTORY / f"{name}.compiled" for name in names}
    if all(marker.exists() for marker in markers.values()):
        return
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (CACHE_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        processes = {
            name: subprocess.Popen([sys.executable, "-P", "-m", module, name])
            for name in names
            if not markers[name].exists()
        }
        exit_codes = {name: process.wait() for name, process in processes.items()}
        if any(exit_codes.values()):
            raise FedanswerError(
                "compilation_failed",
                f"Compiling kernels into {CACHE_DIRECTORY} failed with exit_codes={exit_codes}.",
            )
        for path in CACHE_DIRECTORY.rglob("*.nb?"):  # numba fails on a file cut by a power loss.
            with path.open("rb") as file:
                os.fsync(file.fileno())
        for name in processes:
            markers[name].touch()
