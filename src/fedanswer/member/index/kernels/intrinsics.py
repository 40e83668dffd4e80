# mypy: allow-untyped-calls
"""Pointer, bit and vector operations that numba lacks, as target-independent LLVM IR."""

from collections.abc import Callable
from typing import Any

import numba
from llvmlite import binding, ir  # type: ignore[import-untyped]
from numba import extending
from numba.core import cgutils
from zstandard import backend_cffi

from fedanswer.member.index.kernels.batch import FIELD_DTYPES, PARAMETER_NAMES, Fields
from fedanswer.member.index.kernels.layout import COLUMN_DTYPES, Columns
from fedanswer.member.vectors.table import DIMENSION_COUNT

types: Any = numba.types
intrinsic: Callable[[Any], Any] = extending.intrinsic

VARINT_GROUP_BYTES = 16

_I1, _I8, _I32, _I64 = (ir.IntType(bit_count) for bit_count in (1, 8, 32, 64))

_zstd: Any = backend_cffi
for _name in ("ZSTD_initStaticDCtx", "ZSTD_decompressDCtx"):
    binding.add_symbol(_name, int(_zstd.ffi.cast("size_t", _zstd.ffi.addressof(_zstd.lib, _name))))


def call_function(builder: Any, name: str, return_type: Any, *arguments: Any) -> Any:
    signature = ir.FunctionType(return_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), arguments)


def broadcast_scalar(builder: Any, value: Any, vector_type: Any) -> Any:
    element = builder.trunc(value, vector_type.element)
    vector = builder.insert_element(vector_type(None), element, _I32(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(_I32, vector_type.count)(None))


def index_pointer(builder: Any, pointer: Any, element_type: Any, index: int) -> Any:
    return builder.gep(builder.bitcast(pointer, element_type.as_pointer()), [_I64(index)])


@intrinsic
def get_columns(_: Any, segment: Any) -> Any:
    """Return `Columns` of pointers from a SEGMENT_DTYPE record, which starts with the addresses."""
    pointer_types = [types.CPointer(numba.from_dtype(dtype)) for dtype in COLUMN_DTYPES.values()]

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointers = [
            builder.load(index_pointer(builder, arguments[0], context.get_value_type(type_), i))
            for i, type_ in enumerate(pointer_types)
        ]
        return context.make_tuple(builder, signature.return_type, pointers)

    return types.NamedTuple(pointer_types, Columns)(segment), generate


@intrinsic
def get_fields(_: Any, batch: Any) -> Any:
    """Return the `Fields` of the buffer `batch`."""
    pointer_types = [types.CPointer(numba.from_dtype(dtype)) for dtype in FIELD_DTYPES.values()]
    field_types = [types.int64] * len(PARAMETER_NAMES) + pointer_types

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        base, values = context.make_array(batch)(context, builder, arguments[0]).data, []
        for index, type_ in enumerate(field_types):
            value = builder.load(index_pointer(builder, base, _I64, index))
            if type_ != types.int64:
                value = builder.bitcast(builder.gep(base, [value]), context.get_value_type(type_))
            values.append(value)
        return context.make_tuple(builder, signature.return_type, values)

    return types.NamedTuple(field_types, Fields)(batch), generate


@intrinsic
def increment_atomically(_: Any, counter: Any) -> Any:
    """Add 1 to the int64 at the pointer `counter`, and return its previous value."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.atomic_rmw("add", arguments[0], _I64(1), "monotonic")

    return types.int64(counter), generate


@intrinsic
def copy_bytes(_: Any, target: Any, source: Any, size: Any) -> Any:
    """Copy `size` bytes between two pointers whose ranges do not overlap."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        cgutils.raw_memcpy(builder, arguments[0], arguments[1], arguments[2], 1)
        return context.get_dummy_value()

    return types.none(target, source, types.int64), generate


@intrinsic
def create_zstd_context(_: Any, memory: Any, size: Any) -> Any:
    """Return the address of a decompression context, created in `size` bytes at `memory`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return call_function(builder, "ZSTD_initStaticDCtx", _I64, *arguments)

    return types.int64(memory, types.int64), generate


@intrinsic
def decompress_block(
    _: Any, zstd_context: Any, target: Any, capacity: Any, source: Any, size: Any
) -> Any:
    """Decompress `size` bytes at `source` to `target`. An error returns less than 0."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return call_function(builder, "ZSTD_decompressDCtx", _I64, *arguments)

    return types.int64(types.int64, target, types.int64, source, types.int64), generate


@intrinsic
def cast_address(_: Any, address: Any, dtype: Any) -> Any:
    """Return the integer `address` as a pointer to `dtype`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(dtype.dtype)(types.int64, dtype), generate


@intrinsic
def get_pointer(_: Any, values: Any, index: Any) -> Any:
    """Return a pointer to element `index` of a pointer, a contiguous array or bytes."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        base = arguments[0]
        if isinstance(values, types.Buffer):
            base = context.make_array(values)(context, builder, base).data
        return builder.gep(base, [arguments[1]])

    return types.CPointer(values.dtype)(values, types.int64), generate


@intrinsic
def get_address(_: Any, pointer: Any, index: Any) -> Any:
    """Return the address of element `index` of `pointer` as an integer."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.ptrtoint(builder.gep(arguments[0], [arguments[1]]), _I64)

    return types.int64(pointer, types.int64), generate


@intrinsic
def prefetch_line(_: Any, pointer: Any) -> Any:
    """Start loading the cache line at `pointer`, which may be invalid."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        address = builder.bitcast(arguments[0], _I8.as_pointer())
        # A hint for the L2 cache loads no data on AMD Zen 5 (journal/subject-lookups.md).
        options = _I32(0), _I32(3), _I32(1)  # For reading, into the L1 cache, as data.
        call_function(builder, "llvm.prefetch.p0", ir.VoidType(), address, *options)
        return context.get_dummy_value()

    return types.none(pointer), generate


@intrinsic
def count_bits(_: Any, word: Any) -> Any:
    """Return the number of set bits in `word`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.ctpop(arguments[0])

    return types.int64(types.int64), generate


@intrinsic
def find_lowest_bit(_: Any, word: Any) -> Any:
    """Return the index of the lowest set bit in the non-zero `word`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], _I1(1))

    return types.int64(types.int64), generate


@intrinsic
def find_in_range(_: Any, pointer: Any, minimum: Any, maximum: Any) -> Any:
    """Return a bitmap of the 64 integers at `pointer` that lie in a non-empty closed range."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        address, low, high = arguments
        vector_type = ir.VectorType(ir.IntType(pointer.dtype.bitwidth), 64)
        values = builder.load(index_pointer(builder, address, vector_type, 0), align=1)
        distances = builder.sub(values, broadcast_scalar(builder, low, vector_type))
        width = broadcast_scalar(builder, builder.sub(high, low), vector_type)
        return builder.bitcast(builder.icmp_unsigned("<=", distances, width), _I64)

    return types.int64(pointer, types.int64, types.int64), generate


@intrinsic
def find_multiple_bits(_: Any, pointer: Any) -> Any:
    """Return a bitmap of the 64 integers at `pointer` that have at least two set bits."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        vector_type = ir.VectorType(ir.IntType(pointer.dtype.bitwidth), 64)
        values = builder.load(index_pointer(builder, arguments[0], vector_type, 0), align=1)
        others = builder.and_(values, builder.sub(values, vector_type(1)))
        return builder.bitcast(builder.icmp_unsigned("!=", others, vector_type(0)), _I64)

    return types.int64(pointer), generate


@intrinsic
def decode_varints(_: Any, target: Any, source: Any) -> Any:
    """Write the LEB128 integers that start in VARINT_GROUP_BYTES at `source`, as int32.

    Return their count, and whether one has over 28 bits, which is then wrong. This writes
    VARINT_GROUP_BYTES elements, and reads one byte before the group and a group after it.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        count = VARINT_GROUP_BYTES
        group, pair = ir.VectorType(_I32, count), ir.VectorType(_I8, 2 * count)
        before = builder.gep(arguments[1], [_I64(-1)])
        data = builder.load(index_pointer(builder, before, pair, 0), align=1)

        def select_bytes(indexes: list[int]) -> Any:
            return builder.shuffle_vector(data, data, ir.VectorType(_I32, len(indexes))(indexes))

        previous = select_bytes(list(range(count)))
        starts = builder.icmp_signed(">=", previous, previous.type(0))
        words = builder.bitcast(select_bytes([1 + i // 4 + i % 4 for i in range(4 * count)]), group)
        name = f"llvm.experimental.vector.compress.v{count}i32"
        words = call_function(builder, name, group, words, starts, group(0))
        ends = builder.and_(builder.xor(words, group(-1)), group(0x80808080))
        words = builder.and_(words, builder.xor(ends, builder.sub(ends, group(1))))
        is_long = builder.bitcast(builder.icmp_signed("<", words, group(0)), ir.IntType(count))
        for shift, low, high in (1, 0x007F007F, 0x3F803F80), (2, 0x3FFF, 0x0FFFC000):
            shifted = builder.and_(builder.lshr(words, group(shift)), group(high))
            words = builder.or_(builder.and_(words, group(low)), shifted)
        builder.store(words, index_pointer(builder, arguments[0], group, 0), align=4)
        start_bits = builder.zext(builder.bitcast(starts, ir.IntType(count)), _I64)
        results = builder.ctpop(start_bits), builder.zext(is_long, _I64)
        return context.make_tuple(builder, signature.return_type, results)

    return types.UniTuple(types.int64, 2)(target, source), generate


@intrinsic
def multiply_vectors(_: Any, unsigned: Any, signed: Any) -> Any:
    """Return the dot product of DIMENSION_COUNT uint8 and int8 values at two pointers."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        narrow, wide = (ir.VectorType(element, DIMENSION_COUNT) for element in (_I8, _I32))
        left, right = (
            builder.load(index_pointer(builder, each, narrow, 0), align=1) for each in arguments
        )
        products = builder.mul(builder.zext(left, wide), builder.sext(right, wide))
        name = f"llvm.vector.reduce.add.v{DIMENSION_COUNT}i32"
        return builder.sext(call_function(builder, name, _I32, products), _I64)

    return types.int64(unsigned, signed), generate


@intrinsic
def read_clock(_: Any, clock_id: Any) -> Any:
    """Return the seconds and nanoseconds of `clock_gettime(clock_id)`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        timespec = cgutils.alloca_once(builder, ir.ArrayType(_I64, 2))
        call_function(builder, "clock_gettime", _I32, arguments[0], timespec)
        return builder.load(timespec)

    return types.UniTuple(types.int64, 2)(types.int32), generate
