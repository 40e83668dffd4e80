# mypy: allow-untyped-calls
"""The vector operations of ranking, as target-independent LLVM IR.

LLVM lowers them to the widest instructions of the machine: one masked addition for 64 passages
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
    TILE_WORDS,
)

COARSE_SHIFT, MAX_COARSE_SCORE = 8, 255

_I1, _I8, _I16, _I32, _I64 = (ir.IntType(bit_count) for bit_count in (1, 8, 16, 32, 64))
_MASK, _BYTES, _SCORES = (ir.VectorType(element, 64) for element in (_I1, _I8, _I16))
_TILE = ir.ArrayType(_BYTES, TILE_WORDS)
_GROUP = ir.VectorType(_I32, POSTING_GROUP_SIZE)


class _VectorType(types.Type):  # type: ignore[misc]
    """Scores that are held in vector registers."""

    def __init__(self, name: str, value_type: Any) -> None:
        super().__init__(name)
        self.value_type = value_type


# TILE_PASSAGES coarse scores of one byte, and 64 exact ones.
tile_type, scores_type = _VectorType("Tile", _TILE), _VectorType("Scores", _SCORES)
extending.register_model(_VectorType)(
    lambda manager, type_: extending.models.PrimitiveModel(manager, type_, type_.value_type)
)


def _is_any_at_least(builder: Any, tile: Any, words: range, minimum: Any) -> Any:
    """Return whether a coarse score in the vectors `words` of `tile` is at least `minimum`."""
    vectors = [builder.extract_value(tile, word) for word in words]
    while len(vectors) > 1:
        vectors = [*vectors[2:], call_function(builder, "llvm.umax.v64i8", _BYTES, *vectors[:2])]
    lanes = builder.icmp_unsigned(">=", vectors[0], broadcast_scalar(builder, minimum, _BYTES))
    return builder.icmp_unsigned("!=", builder.bitcast(lanes, _I64), _I64(0))


@intrinsic
def create_tile(_: Any) -> Any:
    """Return a tile of zeros."""
    return tile_type(), lambda *_: _TILE(None)


@intrinsic
def load_tile(_: Any, scores: Any) -> Any:
    """Return the tile of `score >> COARSE_SHIFT` for the uint16 at `scores`: their high bytes."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        tile, indexes = _TILE(None), ir.VectorType(_I32, 64)(list(range(1, 128, 2)))
        for word in range(TILE_WORDS):
            halves = (index_pointer(builder, arguments[0], _BYTES, 2 * word + i) for i in (0, 1))
            vector = builder.shuffle_vector(*(builder.load(h, align=2) for h in halves), indexes)
            tile = builder.insert_value(tile, vector, word)
        return tile

    return tile_type(scores), generate


@intrinsic
def clear_tile(_: Any, scores: Any) -> Any:
    """Write TILE_PASSAGES uint16 zeros to the pointer `scores`."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        # The empty assembly hides the constant, whose stores LLVM would turn into `memset`.
        zero = builder.asm(ir.FunctionType(_I64, [_I64]), "", "=r,0", [_I64(0)], False)
        for word in range(TILE_WORDS):
            target = index_pointer(builder, arguments[0], _SCORES, word)
            builder.store(broadcast_scalar(builder, zero, _SCORES), target, align=2)
        return context.get_dummy_value()

    return types.none(scores), generate


@intrinsic
def add_masked(_: Any, tile: Any, bitmap: Any, increment: Any) -> Any:
    """Return `tile` with the byte `increment` added where `bitmap` has a set bit. Sums saturate."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        result, increments = arguments[0], broadcast_scalar(builder, arguments[2], _BYTES)
        for word in range(TILE_WORDS):
            mask = builder.load(index_pointer(builder, arguments[1], _MASK, word), align=8)
            vector = builder.extract_value(result, word)
            sums = call_function(builder, "llvm.uadd.sat.v64i8", _BYTES, vector, increments)
            result = builder.insert_value(result, builder.select(mask, sums, vector), word)
        return result

    return tile_type(tile, bitmap, types.int64), generate


@intrinsic
def has_score_at_least(_: Any, tile: Any, minimum: Any) -> Any:
    """Return whether a coarse score in `tile` is at least the byte `minimum`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return _is_any_at_least(builder, arguments[0], range(TILE_WORDS), arguments[1])

    return types.boolean(tile, types.int64), generate


@intrinsic
def find_words_at_least(_: Any, tile: Any, minimum: Any) -> Any:
    """Return a bitmap of the groups of 64 scores in `tile` in which one is at least `minimum`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        words = _I64(0)
        for word in range(TILE_WORDS):
            bit = _is_any_at_least(builder, arguments[0], range(word, word + 1), arguments[1])
            words = builder.or_(words, builder.shl(builder.zext(bit, _I64), _I64(word)))
        return words

    return types.int64(tile, types.int64), generate


@intrinsic
def load_scores(_: Any, scores: Any) -> Any:
    """Return the 64 uint16 at the pointer `scores`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.load(index_pointer(builder, arguments[0], _SCORES, 0), align=2)

    return scores_type(scores), generate


@intrinsic
def add_increment(_: Any, vector: Any, bits: Any, increment: Any) -> Any:
    """Return `vector` with `increment` added to the scores that `bits` selects."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        sums = builder.add(arguments[0], broadcast_scalar(builder, arguments[2], _SCORES))
        return builder.select(builder.bitcast(arguments[1], _MASK), sums, arguments[0])

    return scores_type(vector, types.int64, types.int64), generate


@intrinsic
def store_scores(_: Any, scores: Any, vector: Any) -> Any:
    """Write `vector` to the pointer `scores`."""

    def generate(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
        builder.store(arguments[1], index_pointer(builder, arguments[0], _SCORES, 0), align=2)
        return context.get_dummy_value()

    return types.none(scores, vector), generate


@intrinsic
def find_max_score(_: Any, scores: Any) -> Any:
    """Return the greatest of the 64 uint16 at the pointer `scores`."""

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        vector = builder.load(index_pointer(builder, arguments[0], _SCORES, 0), align=2)
        score = call_function(builder, "llvm.vector.reduce.umax.v64i16", _I16, vector)
        return builder.zext(score, _I64)

    return types.int64(scores), generate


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
