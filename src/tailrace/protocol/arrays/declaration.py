"""What ranks declare, and the whole arrays that their blocks add up to."""

from collections.abc import Iterable, Mapping
from math import prod
from operator import index
from typing import Any, TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.arrays import boxes, coordinates
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.particles import ColumnSpec

MOST_AXES = 32
MOST_BYTES = 2**63 - 1
"""The largest size of an array at one step. NumPy and the wire format both count in 64 bits."""
MOST_NAME_BYTES = 1024


class Block(Struct):
    """One rank's part of an array. The array is put on every `every`-th step, or once if `static`."""

    global_shape: tuple[int, ...]
    start: tuple[int, ...]
    shape: tuple[int, ...]
    dtype: Any
    every: int = 1
    static: bool = False
    dims: Any = None
    """The name of each axis."""
    coords: Any = None
    """By axis name: the coordinates of the whole axis, or of this block. Only what must be sent is kept."""
    units: Any = None
    """The unit of the values, or a dict of units by axis name and by the array's own name."""
    digests: dict[str, coordinates.Digest] | None = None
    """By axis name: what stands for this block's coordinates. It is filled in from `coords`."""
    columns: tuple[ColumnSpec, ...] = ()
    """Only particles have these. The block is then the one cell that stands for the rank's rows."""
    nodal: Any = None
    """For each axis, whether neighbours both hold their common face. The block that starts there owns it."""
    moving: Any = None
    """The name of the axis that `put` shifts, or several names. `x.coords` then follows the window there."""

    def __post_init__(self) -> None:
        self.global_shape, self.start, self.shape = (
            tuple(map(index, axes)) for axes in (self.global_shape, self.start, self.shape)
        )
        self.every, self.static = index(self.every), bool(self.static)
        dtype = checked_dtype(self.dtype)
        self.dtype = dtype.name
        if not len(self.global_shape) == len(self.start) == len(self.shape):
            raise ValueError(f"global_shape, start and shape differ in length: {self}")
        if not all(
            0 <= box[0] <= box[1] <= n > 0 for box, n in zip(self.box, self.global_shape, strict=True)
        ):
            raise ValueError(f"the block does not lie inside its global shape: {self}")
        if len(self.shape) > MOST_AXES:
            raise ValueError(
                f"an array may have {MOST_AXES} axes at most, and this one has {len(self.shape)}"
            )
        if prod(self.global_shape) * dtype.itemsize > MOST_BYTES:
            raise ValueError(f"the global shape {self.global_shape} needs more than 2**63 bytes")
        if not 1 <= self.every < 2**63 or (self.static and self.every != 1):
            raise ValueError(f"`every` must be from 1 to 2**63 - 1, and 1 for a static array: {self}")
        if self.nodal is not None:
            if np.shape(self.nodal) != (len(self.shape),) or not set(self.nodal) <= {False, True}:
                raise ValueError(f"`nodal` must have True or False for each axis, not {self.nodal!r}: {self}")
            self.nodal = tuple(map(bool, self.nodal))
        self._check_labels()

    def owned(self) -> "Block":
        """The part of the block that counts, which lacks the nodal faces at which a neighbour starts."""
        return self if self.nodal is None else replace(self, shape=self._owned_shape(), nodal=None)

    def _owned_shape(self) -> tuple[int, ...]:
        shape = list(self.shape)
        for axis, is_nodal in enumerate(self.nodal or ()):
            start, length = self.start[axis], self.global_shape[axis]
            # The array's last face goes with the last cell. A block of that face alone has no cell.
            has_last_cell = start + shape[axis] == length and shape[axis] >= min(2, length)
            if is_nodal and shape[axis] and not has_last_cell:
                shape[axis] -= 1
        return tuple(shape)

    def _check_labels(self) -> None:
        self.dims = None if self.dims is None else coordinates.checked_dims(self.dims, len(self.shape))
        self.units = None if self.units is None else coordinates.checked_units(self.units)
        if self.coords is not None and self.digests is None:
            self._take_shares()
        if self.moving is not None:
            self.moving = (self.moving,) if isinstance(self.moving, str) else tuple(self.moving)
            if not set(self.moving) <= set(self.dims or ()):
                raise ValueError(f"`moving` must name some of the axes {self.dims}, not {self.moving}")
        words = [value for share in (self.coords or {}).values() for value in share if isinstance(value, str)]
        for text in [*(self.dims or ()), *(self.units or ()), *(self.units or {}).values(), *words]:
            check_name(text, "a label")

    def _take_shares(self) -> None:
        given, self.coords, self.digests = self.coords, {}, {}
        if not isinstance(given, Mapping) or not set(given) <= set(self.dims or ()):
            names = list(given) if isinstance(given, Mapping) else f"a {type(given).__name__}"
            raise ValueError(
                f"`coords` must be a dict by the names in `dims`, which are {self.dims}, not {names}: "
                "declare any other coordinate as a static array"
            )
        for axis, name in enumerate(self.dims or ()):
            if name in given:
                values, unit = coordinates.unpacked(name, given[name])
                if unit is not None:
                    self.units = coordinates.checked_units({name: unit} | (self.units or {}))
                if all(owned_shape := self._owned_shape()):
                    span = slice(*self.box[axis])
                    share = coordinates.own_share(name, values, self.global_shape[axis], span)
                    share = share[: owned_shape[axis]]
                    self.digests[name] = coordinates.digest(share)
                    if not any(self.start[:axis] + self.start[axis + 1 :]):
                        self.coords[name] = share

    def __repr__(self) -> str:
        """It leaves out the labels, which can be long."""
        fields = ("global_shape", "start", "shape", "dtype", "every", "static")
        return f"Block({', '.join(f'{field}={getattr(self, field)!r}' for field in fields)})"

    @property
    def box(self) -> Box:
        return boxes.dense(self.start, self.shape)


Declaration: TypeAlias = Mapping[str, Block | list[Block]]
"""What one rank holds: a block of each array, or a list of blocks."""


class Layout(Struct, frozen=True):
    """A whole array: which rank holds which box of it. The boxes tile it exactly."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    blocks: Decomposition
    every: int = 1
    static: bool = False
    labels: Labels | None = None
    columns: tuple[ColumnSpec, ...] = ()
    """Only particles have these. The array then has one cell for each rank."""
    moving: tuple[str, ...] = ()
    fault: str = ""
    """Why it is not served. Its blocks then mean nothing, and an analysis that reads it fails instead."""

    @property
    def nbytes(self) -> int:
        """Of one step of the whole array."""
        return prod(self.shape) * np.dtype(self.dtype).itemsize

    def boxes_of(self, rank: int) -> list[Box]:
        return self.blocks.boxes_of(rank)


def faults_of(layouts: Mapping[str, Layout]) -> dict[str, str]:
    return {name: layout.fault for name, layout in layouts.items() if layout.fault}


def not_served(name: str, fault: str) -> str:
    return f"the array {name!r} is not served: {fault}"


def as_list(held: Block | list[Block]) -> list[Block]:
    return held if isinstance(held, list) else [held]


def checked_dtype(given: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(given)
    if dtype.kind not in "biufc" or not dtype.isnative:
        raise TypeError(f"dtype {dtype} is not a boolean, integer, float or complex type in native order")
    if dtype.char in "gG":
        raise TypeError(
            f"dtype {dtype.type.__name__} differs between x86 and Arm processors: declare the block "
            f"as {'float64' if dtype.kind == 'f' else 'complex128'}, and convert the array before `put`"
        )
    return dtype


def check_name(name: str, what: str = "an array's name") -> None:
    """Raises ValueError for a name that cannot be sent."""
    try:
        size_bytes = len(name.encode())
    except UnicodeEncodeError:
        raise ValueError(
            f"{what} must be valid Unicode, but {name!r} has a surrogate: decode it with the right encoding"
        ) from None
    if size_bytes > MOST_NAME_BYTES:
        raise ValueError(
            f"{what} may have {MOST_NAME_BYTES} bytes at most, but {name[:40]!r}... has {size_bytes}"
        )


def name_ranks(ranks: Iterable[int], most: int = 8) -> str:
    listed = sorted(set(ranks))
    more = f" and {len(listed) - most} more" if len(listed) > most else ""
    return f"rank{'s' * (len(listed) != 1)} {', '.join(map(str, listed[:most]))}{more}"
