"""Compiles a native package: `python -m fedanswer.member.native.compiler MODULE FUNCTION...`.

It writes an object file to stdout, in which each function has the symbol `MODULE.FUNCTION`.
"""

import importlib
import inspect
import multiprocessing
import os
import re
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from itertools import product
from typing import Any

import numba
from llvmlite import binding  # type: ignore[import-untyped]

from fedanswer.member.native.library import HASH_SYMBOL
from fedanswer.member.native.lowering import get_signature
from fedanswer.member.native.structs import Buffer, hash_buffer

MAX_WORKER_COUNT = 8

types: Any = numba.types


def _get_symbol(function: Any) -> str:
    return f"{function.__module__}.{function.__name__}"


@cache
def _declare_callees(module_name: str, function_names: tuple[str, ...]) -> list[Any]:
    """Return the functions and all their callees, which become declarations in their callers.

    Otherwise numba would generate the machine code of a function again within each of its callers.
    """
    functions = [getattr(importlib.import_module(module_name), name) for name in function_names]
    for function in functions:
        names = function.__code__.co_names
        modules = filter(inspect.ismodule, map(function.__globals__.get, names))
        for namespace, name in product([function.__globals__, *map(vars, modules)], names):
            if inspect.isfunction(callee := namespace.get(name)):
                callee = _hash_buffer if callee is hash_buffer else callee
                namespace[name] = types.ExternalFunction(_get_symbol(callee), get_signature(callee))
                functions += [] if callee in functions else [callee]
    return functions


_call_xxh3 = types.ExternalFunction(HASH_SYMBOL, get_signature(hash_buffer))


def _hash_buffer(buffer: Buffer, size: int) -> int:
    return int(_call_xxh3(buffer, size) >> 1 & sys.maxsize)


def _generate_bitcode(module_name: str, function_names: tuple[str, ...], index: int) -> bytes:
    """Return the unoptimized LLVM module of function `index` among `_declare_callees`."""
    function = _declare_callees(module_name, function_names)[index]
    options: Any = {"error_model": "numpy", "_nrt": False, "no_rewrites": True}
    callback = numba.cfunc(get_signature(function), **options)(function)
    symbol, assembly = _get_symbol(function), callback.inspect_llvm()
    assembly = re.sub(rf"(?m)^declare .*@{re.escape(symbol)}\(.*", "", assembly)  # It is recursive.
    assembly = assembly.replace(callback.native_name, symbol).replace("noinline", "alwaysinline")
    return bytes(binding.parse_assembly(assembly).as_bitcode())


def compile_object(module_name: str, function_names: tuple[str, ...]) -> bytes:
    """Return the machine code of the functions, for any processor of this architecture."""
    functions = _declare_callees(module_name, function_names)
    for symbol in (HASH_SYMBOL, *map(_get_symbol, functions)):
        binding.add_symbol(symbol, 1)  # numba links a copy of each function, which never runs.
    generate_bitcode = partial(_generate_bitcode, module_name, function_names)
    module = binding.parse_bitcode(generate_bitcode(0))  # Workers inherit numba's loaded library.
    worker_count = min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as executor:
        for bitcode in executor.map(generate_bitcode, range(1, len(functions))):
            module.link_in(binding.parse_bitcode(bitcode))
    symbols = set(map(_get_symbol, functions[: len(function_names)]))
    for item in (*module.functions, *module.global_variables):
        if not item.is_declaration and item.name not in symbols:
            item.linkage = "internal"
    machine = binding.Target.from_default_triple().create_target_machine(jit=True)
    builder = binding.create_pass_builder(machine, binding.create_pipeline_tuning_options(3))
    builder.getModulePassManager().run(module, builder)
    # Only a function that can raise an exception refers to numba's runtime.
    undefined = {item.name for item in module.functions if item.is_declaration} - {HASH_SYMBOL}
    if names := [name for name in undefined if not name.startswith("llvm.")]:
        raise TypeError(f"{module_name} needs {names}, which a process without numba lacks")
    return bytes(machine.emit_object(module))


if __name__ == "__main__":
    sys.stdout.buffer.write(compile_object(sys.argv[1], tuple(sys.argv[2:])))
