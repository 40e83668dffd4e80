# mypy: allow-untyped-calls
"""The vector operations of ranking, as target-independent LLVM IR.

LLVM lowers them to the widest instructions of the machine: one masked addition for 32 passages
with AVX-512, and a short sequence with AVX2 or NEON.
"""

from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]
from numba import extending

from fedanswer.member.index.kernels.intrinsics import (
    broadcast_scalar,
    call_function,
    index_pointer,
    intrinsic,
    types,
)
from fedanswer.member.index.kernels.layout import (
    FREQUENCY_BITS,
    MAX_FREQUENCY,
    MAX_SCORE,
    POSTING_GROUP_SIZE,
    SCORE_BITS,
    TILE_PASSAGES,
    TILE_WORDS,
)

_LANE_COUNT = 32
_I1, _I16, _I32, _I64 = (ir.IntType(bit_count) for bit_count in (1, 16, 32, 64))
_VECTOR = ir.VectorType(_I16, _LANE_COUNT)
_TILE = ir.ArrayType(_VECTOR, TILE_PASSAGES // _LANE_COUNT)
_GROUP = ir.VectorType(_I32, POSTING_GROUP_SIZE)


class _TileType(types.Type):  # type: ignore[misc]
    """TILE_PASSAGES uint16 scores, held in vector registers."""


tile_type = _TileType("Tile")
extending.register_model(_TileType)(
    lambda manager, numba_type: extending.models.PrimitiveModel(manager, numba_type, _TILE)
)


def _is_any_above(builder: Any, tile: Any, indexes: range, cutoff: Any) -> Any:
    """Return whether a score in the vectors `indexes` of `tile` exceeds `cutoff`."""
    vectors = [builder.extract_value(tile, index) for index in indexes]
    while len(vectors) > 1:
        vectors = [*vectors[2:], call_function(builder, "llvm.umax.v32i16", _VECTOR, *vectors[:2])]
    lanes = builder.icmp_unsigned(">", vectors[0], broadcast_scalar(builder, cutoff, _VECTOR))
    return builder.icmp_unsigned("!=", builder.bitcast(lanes, _I32), _I32(0))


@intrinsic
def take_tile(_: Any, scores: Any) -> Any:
    """Return the tile at the pointer `scores`, and write zeros there."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        pointer = index_pointer(builder, arguments[0], _TILE, 0)
        tile = builder.load(pointer, align=2)
        # The empty assembly hides the constant, whose stores LLVM would turn into `memset`.
        zero = builder.asm(ir.FunctionType(_I64, [_I64]), "", "=r,0", [_I64(0)], False)
        for index in range(_TILE.count):
            target = index_pointer(builder, pointer, _VECTOR, index)
            builder.store(broadcast_scalar(builder, zero, _VECTOR), target, align=2)
        return tile

    return tile_type(scores), generate


@intrinsic
def store_tile(_: Any, scores: Any, tile: Any) -> Any:
    """Write `tile` to the pointer `scores`."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        builder.store(arguments[1], index_pointer(builder, arguments[0], _TILE, 0), align=2)
        return context.get_dummy_value()

    return types.none(scores, tile), generate


@intrinsic
def add_masked(_: Any, tile: Any, bitmap: Any, increment: Any) -> Any:
    """Return `tile` with `increment` added to each score whose bit at `bitmap` is set."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        result = arguments[0]
        increments = broadcast_scalar(builder, arguments[2], _VECTOR)
        for index in range(_TILE.count):
            bits = builder.load(index_pointer(builder, arguments[1], _I32, index))
            mask = builder.bitcast(bits, ir.VectorType(_I1, _LANE_COUNT))
            vector = builder.extract_value(result, index)
            vector = builder.select(mask, builder.add(vector, increments), vector)
            result = builder.insert_value(result, vector, index)
        return result

    return tile_type(tile, bitmap, types.int64), generate


@intrinsic
def has_score_above(_: Any, tile: Any, cutoff: Any) -> Any:
    """Return whether a score in `tile` exceeds `cutoff`, which is from 0 to MAX_SCORE."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return _is_any_above(builder, arguments[0], range(_TILE.count), arguments[1])

    return types.boolean(tile, types.int64), generate


@intrinsic
def find_words_above(_: Any, tile: Any, cutoff: Any) -> Any:
    """Return a bitmap of the groups of 64 scores in `tile` in which one exceeds `cutoff`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        words, size = _I64(0), _TILE.count // TILE_WORDS
        for word in range(TILE_WORDS):
            indexes = range(size * word, size * (word + 1))
            bit = builder.zext(_is_any_above(builder, arguments[0], indexes, arguments[1]), _I64)
            words = builder.or_(words, builder.shl(bit, _I64(word)))
        return words

    return types.int64(tile, types.int64), generate


@intrinsic
def convert_postings(
    _: Any,
    gains: Any,
    postings: Any,
    count: Any,
    saturations: Any,
    first: Any,
    stop: Any,
    weight: Any,
    base: Any,
) -> Any:
    """Convert one group of at most `count` postings, and count those before the passage `stop`.

    Each of `gains` is `passage - first << SCORE_BITS | compute_impact(weight, saturation) - base`.
    """

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        target, source, table = (index_pointer(builder, arguments[i], _GROUP, 0) for i in (0, 1, 3))
        counts, firsts, stops, weights, bases = (
            broadcast_scalar(builder, arguments[i], _GROUP) for i in (2, 4, 5, 6, 7)
        )
        products = builder.add(
            builder.mul(builder.load(table, align=4), weights), _GROUP(MAX_SCORE)
        )
        impacts = builder.sub(builder.lshr(products, _GROUP(SCORE_BITS)), bases)
        mask = builder.icmp_signed("<", _GROUP(list(range(_GROUP.count))), counts)
        options = source, _I32(4), mask, _GROUP(-1)
        group = call_function(builder, "llvm.masked.load.v16i32.p0", _GROUP, *options)
        frequencies, result = builder.and_(group, _GROUP(MAX_FREQUENCY)), _GROUP(None)
        for index in map(_I32, range(_GROUP.count)):  # This becomes one permutation.
            impact = builder.extract_element(impacts, builder.extract_element(frequencies, index))
            result = builder.insert_element(result, impact, index)
        passages = builder.lshr(group, _GROUP(FREQUENCY_BITS))
        offsets = builder.shl(builder.sub(passages, firsts), _GROUP(SCORE_BITS))
        builder.store(builder.or_(offsets, result), target, align=4)
        lanes = builder.bitcast(builder.icmp_unsigned("<", passages, stops), _I16)
        return builder.ctpop(builder.zext(lanes, _I64))

    integers = [types.int64] * 4
    return types.int64(gains, postings, types.int64, saturations, *integers), generate
