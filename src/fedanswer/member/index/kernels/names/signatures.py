# mypy: allow-untyped-calls
"""Compares the signatures of words (`words.compute_signature`), one or a block at a time."""

from typing import Any

from llvmlite import ir  # type: ignore[import-untyped]

from fedanswer.member.index.kernels.intrinsics import (
    broadcast_scalar,
    call_function,
    index_pointer,
    intrinsic,
    types,
)

BLOCK_SIZE = 32

_I32, _I64 = ir.IntType(32), ir.IntType(64)
_BLOCK, _NARROW_BLOCK = (ir.VectorType(element, BLOCK_SIZE) for element in (_I64, _I32))


def _generate_distance(builder: Any, left: Any, right: Any, narrow_type: Any) -> Any:
    """The first eight letters of a signature fit in 32 bits, and so do the last eight."""

    def mark_nonzero(classes: Any) -> Any:
        for shift in (2, 1):
            classes = builder.or_(classes, builder.lshr(classes, narrow_type(shift)))
        return builder.and_(classes, narrow_type(0x11111111))

    def count_letters(letters: Any, own_marks: Any, other_marks: Any) -> Any:
        previous = builder.or_(builder.shl(other_marks, narrow_type(4)), narrow_type(1))
        marks = builder.and_(builder.and_(different, own_marks), previous)
        name = "llvm.ctpop." + ("i32" if narrow_type == _I32 else f"v{BLOCK_SIZE}i32")
        return call_function(builder, name, narrow_type, builder.and_(marks, mark_nonzero(letters)))

    left_head, right_head = (builder.trunc(each, narrow_type) for each in (left, right))
    left_tail, right_tail = (
        builder.trunc(builder.lshr(each, each.type(4)), narrow_type) for each in (left, right)
    )
    different = mark_nonzero(builder.xor(left_head, right_head))
    ahead = mark_nonzero(builder.xor(left_head, right_tail))
    behind = mark_nonzero(builder.xor(left_tail, right_head))
    counts = count_letters(left_head, ahead, behind), count_letters(right_head, behind, ahead)
    return builder.select(builder.icmp_unsigned(">", *counts), *counts)


def _load_block(builder: Any, pointer: Any, count: Any) -> tuple[Any, Any]:
    indexes = _NARROW_BLOCK(list(range(BLOCK_SIZE)))
    mask = builder.icmp_signed("<", indexes, broadcast_scalar(builder, count, _NARROW_BLOCK))
    options = index_pointer(builder, pointer, _BLOCK, 0), _I32(8), mask, _BLOCK(0)
    return call_function(builder, f"llvm.masked.load.v{BLOCK_SIZE}i64.p0", _BLOCK, *options), mask


@intrinsic
def estimate_distance(_: Any, left: Any, right: Any) -> Any:
    """Return the letters of one signature that the other lacks at or next to their position.

    One edit gives at most 1. Higher bits of the arguments are ignored.
    """

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        return builder.zext(_generate_distance(builder, arguments[0], arguments[1], _I32), _I64)

    return types.int64(types.int64, types.int64), generate


@intrinsic
def match_signatures(
    _: Any, values: Any, count: Any, value_mask: Any, asked: Any, tolerance: Any, bounds: Any
) -> Any:
    """Return a bitmap of those of `count` int64, up to BLOCK_SIZE, that are similar to `asked`.

    Such a value is in the closed range `bounds`, and its `value_mask` bits are within `tolerance`.
    """

    def generate(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
        block, lanes = _load_block(builder, arguments[0], arguments[1])
        masks, askeds = (broadcast_scalar(builder, arguments[i], _BLOCK) for i in (2, 3))
        distances = _generate_distance(builder, builder.and_(block, masks), askeds, _NARROW_BLOCK)
        tolerances = broadcast_scalar(builder, arguments[4], _NARROW_BLOCK)
        lanes = builder.and_(lanes, builder.icmp_signed("<=", distances, tolerances))
        for index, operator in enumerate((">=", "<=")):
            bound = broadcast_scalar(builder, builder.extract_value(arguments[5], index), _BLOCK)
            lanes = builder.and_(lanes, builder.icmp_signed(operator, block, bound))
        return builder.zext(builder.bitcast(lanes, ir.IntType(BLOCK_SIZE)), _I64)

    return types.int64(values, *[types.int64] * 4, types.UniTuple(types.int64, 2)), generate
