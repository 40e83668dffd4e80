# mypy: allow-untyped-calls
"""Calls from kernels into the C functions that the Snowball and xxHash extensions export."""

import ctypes
import importlib
from typing import Any

from llvmlite import binding, ir  # type: ignore[import-untyped]

from fedanswer.member.index.kernels.intrinsics import call_function, intrinsic, types

_I32, _I64 = ir.IntType(32), ir.IntType(64)
_SYMBOLS = {
    "Stemmer": ("sb_stemmer_new", "sb_stemmer_stem", "sb_stemmer_length"),
    "xxhash._xxhash": ("XXH3_64bits",),
}

for _module, _names in _SYMBOLS.items():
    _library = ctypes.CDLL(importlib.import_module(_module).__file__)
    for _name in _names:
        # The prefix keeps these declarations apart from others of the same function.
        binding.add_symbol(f"words_{_name}", ctypes.cast(_library[_name], ctypes.c_void_p).value)


@intrinsic
def create_stemmer(_: Any) -> Any:
    """Return the address of a new English stemmer, which only one thread may use."""

    def generate(context: Any, builder: Any, _: Any, __: Any) -> Any:
        language = context.insert_const_string(builder.module, "english")
        return call_function(builder, "words_sb_stemmer_new", _I64, language, _I64(0))

    return types.int64(), generate


@intrinsic
def hash_stem(_: Any, stemmer: Any, word: Any, size: Any) -> Any:
    """Return the high 63 bits of the XXH3 of the stem of the `size` bytes at `word`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        stem = call_function(builder, "words_sb_stemmer_stem", _I64, *arguments)
        length = call_function(builder, "words_sb_stemmer_length", _I32, arguments[0])
        value = call_function(builder, "words_XXH3_64bits", _I64, stem, builder.zext(length, _I64))
        return builder.lshr(value, _I64(1))

    return types.int64(types.int64, word, types.int32), generate


@intrinsic
def hash_bytes(_: Any, address: Any, size: Any) -> Any:
    """Return the XXH3 of the `size` bytes at `address`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return call_function(builder, "words_XXH3_64bits", _I64, *arguments)

    return types.uint64(types.int64, types.int64), generate
