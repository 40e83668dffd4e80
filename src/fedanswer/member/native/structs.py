"""The memory that interpreted and compiled code share. Only the former checks bounds."""

import ctypes
import mmap
from typing import Any, Protocol, TypeVar, get_args

from xxhash import xxh3_64_intdigest

Row = TypeVar("Row", covariant=True)
StructType = TypeVar("StructType", bound=type["Struct"])

Buffer = memoryview  # Of bytes.


class Rows(Protocol[Row]):
    """An array of structs."""

    def __getitem__(self, index: int, /) -> Row: ...


class Struct(ctypes.Structure):
    """A record of 64-bit fields, each annotated as `int`, `Buffer` or `Rows`."""

    def attach_array(self, name: str, memory: Any, offset: int = 0) -> None:
        """Make the field `name` refer to the writable `memory`, from byte `offset`."""
        row_type, view = get_row_type(type(self), name), memoryview(memory)[offset:]
        array = (row_type * (len(view) // ctypes.sizeof(row_type))).from_buffer(view)
        setattr(self, name, view if row_type is ctypes.c_uint8 else array)
        setattr(self, f"{name}_address", ctypes.addressof(array))

    def allocate_array(self, name: str, row_count: int, offset: int = 0) -> mmap.mmap:
        """Attach and return zeroed memory, whose pages cost nothing until they are written."""
        size = offset + row_count * ctypes.sizeof(get_row_type(type(self), name))
        memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE)
        self.attach_array(name, memory, offset)
        return memory


def define_fields(struct_type: StructType) -> StructType:
    """Give `struct_type` a field for each annotation. An array's field is `NAME_address`."""
    struct_type._fields_ = [
        (name if annotation is int else f"{name}_address", ctypes.c_int64)
        for name, annotation in struct_type.__annotations__.items()
    ]
    return struct_type


def get_row_type(struct_type: type[Struct], name: str) -> Any:
    """Return the ctypes type of an element of the array `name`."""
    annotation = struct_type.__annotations__[name]
    return ctypes.c_uint8 if annotation is Buffer else get_args(annotation)[0]


def hash_buffer(buffer: Buffer, size: int) -> int:
    """Return the high 63 bits of the XXH3 of `buffer[:size]`. Native code may call this."""
    return xxh3_64_intdigest(buffer[:size]) >> 1
