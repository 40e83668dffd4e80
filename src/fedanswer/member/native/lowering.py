"""Teaches numba the structs, buffers and `bytes` literals of a native package."""

import importlib
import operator
from typing import Any, get_args

import numba
from llvmlite import ir  # type: ignore[import-untyped]
from numba.core.typeconv.castgraph import Conversion

from fedanswer.member.native.structs import Buffer

types: Any = numba.types
extending: Any = importlib.import_module("numba.extending")
cgutils: Any = importlib.import_module("numba.core.cgutils")
templates: Any = importlib.import_module("numba.core.typing.templates")

_I8, _I64 = ir.IntType(8), ir.IntType(64)
_SCALAR_TYPES = {int: types.int64, bool: types.int64, None: types.none}


class _Address(types.Type):  # type: ignore[misc]
    """The address of a `target`, which is Buffer or a struct, or of an array of them."""

    def __init__(self, target: Any) -> None:
        super().__init__(f"Address({target.__module__}.{target.__name__})")
        self.fields: dict[str, Any] = {} if target is Buffer else target.__annotations__


extending.register_model(_Address)(
    lambda manager, numba_type: extending.models.PrimitiveModel(manager, numba_type, _I64)
)


class _Literal(types.Type):  # type: ignore[misc]
    """The address and length of a `bytes` constant."""

    def can_convert_from(self, _: Any, other: Any) -> Any:
        return Conversion.safe if isinstance(other, types.Bytes) else None


_LITERAL, _LITERAL_TYPE = _Literal("Literal"), ir.LiteralStructType([_I8.as_pointer(), _I64])
extending.register_model(_Literal)(
    lambda manager, numba_type: extending.models.PrimitiveModel(manager, numba_type, _LITERAL_TYPE)
)


def _convert_annotation(annotation: Any) -> Any:
    if annotation is bytes:
        return _LITERAL
    if annotation in _SCALAR_TYPES:
        return _SCALAR_TYPES[annotation]
    return _Address(*(get_args(annotation) or [annotation]))


def _get_pointer(builder: Any, address: Any, element_type: Any, index: Any) -> Any:
    return builder.gep(builder.inttoptr(address, element_type.as_pointer()), [index])


@extending.infer_getattr
class _FieldTemplate(templates.AttributeTemplate):  # type: ignore[misc]
    key = _Address

    def generic_resolve(self, struct: _Address, name: str) -> Any:
        return _convert_annotation(struct.fields[name])


def _load_field(_: Any, builder: Any, struct: _Address, address: Any, name: str) -> Any:
    return builder.load(_get_pointer(builder, address, _I64, _I64([*struct.fields].index(name))))


def _store_field(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    struct, value_type = signature.args
    pointer = _get_pointer(builder, arguments[0], _I64, _I64([*struct.fields].index(name)))
    builder.store(context.cast(builder, arguments[1], value_type, types.int64), pointer)


def _load_element(_: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    address, index = arguments
    if fields := signature.args[0].fields:
        return builder.add(address, builder.mul(index, _I64(8 * len(fields))))
    return builder.zext(builder.load(_get_pointer(builder, address, _I8, index)), _I64)


def _store_element(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
    address, index, value = arguments
    builder.store(builder.trunc(value, _I8), _get_pointer(builder, address, _I8, index))
    return context.get_dummy_value()


def _infer_load(array: Any, index: Any) -> Any:
    if not isinstance(array, _Address):
        return None
    return templates.signature(array if array.fields else types.int64, array, types.int64)


def _infer_store(array: Any, index: Any, value: Any) -> Any:
    return types.none(array, types.int64, types.int64) if isinstance(array, _Address) else None


def _convert_bytes(context: Any, builder: Any, bytes_type: Any, _: Any, value: Any) -> Any:
    array = context.make_array(bytes_type)(context, builder, value)
    return cgutils.make_anonymous_struct(builder, [array.data, array.nitems])


def _load_literal_length(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
    return builder.extract_value(arguments[0], 1)


def _load_literal_byte(_: Any, builder: Any, __: Any, arguments: Any) -> Any:
    pointer = builder.gep(builder.extract_value(arguments[0], 0), [arguments[1]])
    return builder.zext(builder.load(pointer), _I64)


def _search_literal(context: Any, builder: Any, _: Any, arguments: Any) -> Any:
    literal, byte = arguments
    result = cgutils.alloca_once_value(builder, cgutils.false_bit)
    with cgutils.for_range(builder, builder.extract_value(literal, 1)) as loop:
        element = _load_literal_byte(context, builder, None, [literal, loop.index])
        is_equal = builder.icmp_signed("==", element, byte)
        builder.store(builder.or_(builder.load(result), is_equal), result)
    return builder.load(result)


def _define_literal_operation(operation: Any, signature: Any, generate_code: Any) -> None:
    def infer_signature(literal: Any, operand: Any = None) -> Any:
        return signature if isinstance(literal, (_Literal, types.Bytes)) else None

    extending.type_callable(operation)(lambda _: infer_signature)
    extending.lower_builtin(operation, *signature.args)(generate_code)


extending.lower_cast(types.Bytes, _Literal)(_convert_bytes)
_define_literal_operation(len, types.int64(_LITERAL), _load_literal_length)
_define_literal_operation(operator.getitem, types.int64(_LITERAL, types.int64), _load_literal_byte)
_define_literal_operation(operator.contains, types.boolean(_LITERAL, types.int64), _search_literal)
extending.lower_getattr_generic(_Address)(_load_field)
extending.lower_setattr_generic(_Address)(_store_field)
extending.type_callable(operator.getitem)(lambda _: _infer_load)
extending.type_callable(operator.setitem)(lambda _: _infer_store)
extending.lower_builtin(operator.getitem, _Address, types.int64)(_load_element)
extending.lower_builtin(operator.setitem, _Address, types.int64, types.int64)(_store_element)


def get_signature(function: Any) -> Any:
    """Return the numba signature that the annotations of `function` give."""
    *parameters, result = map(_convert_annotation, function.__annotations__.values())
    return templates.signature(result, *parameters)
