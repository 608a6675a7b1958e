"""The structs of tailrace.h, and NumPy views of the memory that they describe."""

from ctypes import POINTER, Structure, c_char_p, c_double, c_int, c_int64, c_void_p
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.particles.declaration import Particles
from tailrace.protocol.arrays.declaration import Block

MAX_DIMS = 8
FOREIGN_DESCRIPTOR = -1
DTYPES = dict(
    enumerate(
        map(np.dtype, ["f4", "f8", "c8", "c16", "i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "?"]), 1
    )
)

Axes = c_int64 * MAX_DIMS


class CAxis(Structure):
    _fields_ = (("name", c_char_p), ("coords", POINTER(c_double)), ("count", c_int64), ("units", c_char_p))


class CBlock(Structure):
    _fields_ = (
        ("name", c_char_p),
        ("dtype", c_int),
        ("ndim", c_int),
        ("global_shape", Axes),
        ("start", Axes),
        ("shape", Axes),
        ("ghosts", Axes),
        ("every", c_int),
        ("is_static", c_int),
        ("units", c_char_p),
        ("axes", CAxis * MAX_DIMS),
        ("is_column", c_int),
        ("nodal", c_int * MAX_DIMS),
        ("moving", c_int * MAX_DIMS),
    )


class CLayout(Structure):
    _fields_ = (("dtype", c_int), ("ndim", c_int), ("shape", Axes), ("strides_bytes", Axes))


class CArray(Structure):
    _fields_ = (("name", c_char_p), ("data", c_void_p), ("layout", POINTER(CLayout)))


class COptions(Structure):
    _fields_ = (("put_timeout_s", c_double), ("buffer_bytes", c_int64), ("first_step", c_int64))


class CNames(Structure):
    _fields_ = (
        ("simulation", c_char_p),
        ("launch", c_char_p),
        ("follows", c_char_p),
        ("parameters", c_char_p),
    )


class CReceipt(Structure):
    _fields_ = (("step", c_int64), ("nbytes", c_int64), ("status", c_int))


class CTotals(Structure):
    _fields_ = (
        ("accepted", c_int64),
        ("skipped", c_int64),
        ("pending", c_int64),
        ("sent_bytes", c_int64),
        ("buffer_bytes", c_int64),
        ("worst_stall_s", c_double),
    )


class Memory(NamedTuple):
    """Where a block's elements lie, from the pointer that the host passes."""

    typestr: str
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    offset: int = 0
    is_column: bool = False
    """It is a column of particles, so each step's layout has its length."""

    def at(self, address: int | None, name: str) -> NDArray[Any]:
        typestr, shape, strides, offset, _ = self
        if 0 in shape:
            return np.empty(shape, typestr)
        if not address:
            raise ValueError(f"the data of {name!r} is a null pointer")
        interface = {
            "version": 3,
            "typestr": typestr,
            "shape": shape,
            "strides": strides,
            "data": (address + offset, True),
        }
        return np.asarray(SimpleNamespace(__array_interface__=interface))


def text(name: bytes | None) -> str:
    if name is None:
        raise ValueError("a name is missing")
    return str(name, "utf-8")


def declared(block: CBlock) -> tuple[Block, Memory]:
    name = text(block.name)
    dtype = _element_type(name, block)
    global_shape, start, shape, ghosts = (
        tuple(axes[: block.ndim]) for axes in (block.global_shape, block.start, block.shape, block.ghosts)
    )
    if any(block.global_shape[block.ndim :]):
        raise ValueError(f"the global_shape of {name!r} has more axes than its ndim, {block.ndim}")
    if any(cells < 0 for cells in ghosts):
        raise ValueError(f"{name!r} has a negative number of ghost cells: {ghosts}")
    options = _labels(name, block)
    if any(block.nodal):
        options["nodal"] = [bool(flag) for flag in block.nodal[: block.ndim]]
    try:
        checked = Block(global_shape, start, shape, dtype, block.every or 1, block.is_static, **options)
    except ValueError as error:
        raise ValueError(f"{name!r}, with start counted from 0: {error}") from None

    strides, offset, stride = [0] * block.ndim, 0, dtype.itemsize
    for axis in reversed(range(block.ndim)):
        strides[axis] = stride
        offset += ghosts[axis] * stride
        stride *= shape[axis] + 2 * ghosts[axis]
    return checked, Memory(dtype.str, shape, tuple(strides), offset)


def declared_column(block: CBlock) -> Memory:
    name = text(block.name)
    dtype = _element_type(name, block)
    if not all(split_column(name)):
        raise ValueError(f'the column {name!r} must be named after its particles and itself, as in "e/x"')
    if block.ndim or block.is_static or any(axis.name for axis in block.axes):
        raise ValueError(f"{name!r} is a column of particles, so it has no axes, and is not static")
    return Memory(dtype.str, (0,), (dtype.itemsize,), is_column=True)


def split_column(name: str) -> tuple[str, str]:
    """Returns the name of a column's particles, and its own name."""
    kind, _, column = name.partition("/")
    return kind, column


def particles(kind: str, columns: list[CBlock]) -> Particles:
    by_name = {split_column(text(block.name))[1]: block for block in columns}
    if len(by_name) < len(columns):
        raise ValueError(f"a column of {kind!r} is declared twice")
    if len(every := {block.every or 1 for block in columns}) > 1:
        raise ValueError(f"the columns of {kind!r} differ in `every`: {sorted(every)}")
    units = {name: text(block.units) for name, block in by_name.items() if block.units}
    return Particles({name: DTYPES[block.dtype] for name, block in by_name.items()}, units, every.pop())


def view(name: str, array: CArray, memory: Memory) -> NDArray[Any]:
    """The host's elements, read-only and not copied. `memory` holds unless the array has a layout."""
    if memory.is_column:
        memory = _column_memory(name, array, memory)
    elif array.layout:
        layout = array.layout[0]
        typestr, ndim = _element_type(name, layout).str, layout.ndim
        memory = Memory(typestr, tuple(layout.shape[:ndim]), tuple(layout.strides_bytes[:ndim]))
    return memory.at(array.data, name)


def _column_memory(name: str, array: CArray, declared: Memory) -> Memory:
    if not array.layout or (layout := array.layout[0]).ndim != 1 or layout.shape[0] < 0:
        raise ValueError(f"the column {name!r} needs a layout with one axis, as long as it has rows")
    dtype = _element_type(name, layout) if layout.dtype else np.dtype(declared.typestr)
    return Memory(dtype.str, (layout.shape[0],), (layout.strides_bytes[0] or dtype.itemsize,))


def _labels(name: str, block: CBlock) -> dict[str, Any]:
    """The arguments `dims`, `coords`, `units` and `moving` of a Block."""
    units = {"": text(block.units)} if block.units else {}
    used = [number for number, axis in enumerate(block.axes) if axis.name or axis.coords or axis.units]
    if not used:
        return {"units": units or None}
    if used != list(range(block.ndim)) or not all(axis.name for axis in block.axes[: block.ndim]):
        raise ValueError(f"{name!r} has labels, so each of its {block.ndim} axes needs a name, and no other")
    coords = {}
    for axis, length in zip(block.axes[: block.ndim], block.global_shape, strict=False):
        if axis.coords and not 0 <= axis.count <= length:
            raise ValueError(f"{name!r} has {axis.count} coordinates on an axis of length {length}")
        if axis.coords:
            coords[text(axis.name)] = axis.coords[: axis.count]
        if axis.units:
            units[text(axis.name)] = text(axis.units)
    dims = [text(axis.name) for axis in block.axes[: block.ndim]]
    moving = [dim for dim, is_moving in zip(dims, block.moving, strict=False) if is_moving]
    return {"dims": dims, "coords": coords or None, "units": units or None, "moving": moving or None}


def _element_type(name: str, item: CBlock | CLayout) -> np.dtype[Any]:
    if item.dtype == FOREIGN_DESCRIPTOR:
        raise TypeError(
            f"cannot read the Fortran descriptor of {name!r}: link again, with CC set for `tailrace config` "
            "to the C compiler that has your Fortran compiler's ISO_Fortran_binding.h"
        )
    if item.dtype not in DTYPES:
        raise TypeError(
            f"{name!r} has no dtype that Tailrace knows. C: set one of enum tailrace_dtype. Fortran: pass "
            "integers, single or double precision reals or complex numbers, or logical(c_bool)"
        )
    if not 0 <= item.ndim <= MAX_DIMS:
        raise ValueError(
            f"{name!r} must have at most {MAX_DIMS} axes, and as many in global_shape and start, "
            "and in nodal if that is given"
        )
    return DTYPES[item.dtype]
