"""The arrays that a simulation passes to `put`: checking them, and lending it arrays to compute into."""

from collections.abc import Collection, Iterator, Mapping
from math import isfinite, prod
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.arrays.blocks import (
    BlockKey,
    ListedBlock,
    all_blocks,
    array_name,
    blocks_of,
    first_blocks,
)
from tailrace.bridge.arrays.buffers import Reservation
from tailrace.bridge.arrays.cutting import Arrays
from tailrace.bridge.arrays.devices import DeviceBlock, WithDevices
from tailrace.bridge.particles.cutting import Columns, TalliedColumns
from tailrace.net.system import pages
from tailrace.net.system.pool import Buffer, BufferPool
from tailrace.protocol.arrays import dlpack
from tailrace.protocol.arrays.declaration import Block, Declaration
from tailrace.protocol.arrays.shifts import Shift


class PutArguments:
    """Checks each step's arrays against the declaration, and tracks the arrays that `buffer` has lent."""

    def __init__(self, declared: Declaration, first_step: int) -> None:
        self._declared, self._blocks, self._first_step = declared, all_blocks(declared), first_step
        self._first_blocks = first_blocks(declared)
        self._dtypes = {key: np.dtype(block.dtype) for key, block in self._blocks.items()}
        self._columns = {
            key: {column.name: np.dtype(column.dtype) for column in block.columns}
            for key, block in self._blocks.items()
        }
        self._owned_parts = {
            key: tuple(map(slice, owned_shape))
            for key, block in self._blocks.items()
            if (owned_shape := block.owned().shape) != block.shape
        }
        """For the nodal blocks that hold a neighbour's face: the index of what is left without it."""
        self._axes = {axis for block in self._blocks.values() for axis in block.dims or ()}
        self._moving_axes = {axis for block in self._blocks.values() for axis in block.moving or ()}
        self._has_lists = any(isinstance(held, list) for held in declared.values())
        self._scratch: dict[BlockKey, BufferPool] = {}
        self._lent: dict[BlockKey, NDArray[Any]] = {}
        """What `lend` has returned for the next step."""

    def require(self, name: str) -> Block | list[Block]:
        if name not in self._declared:
            raise self._undeclared(name)
        return self._declared[name]

    def check_shift(self, given: Mapping[str, float], ranks: int) -> Shift:
        """A name may be that of an array on other ranks, so the cluster has the last word on names."""
        if not isinstance(given, Mapping):
            raise TypeError(f'shift is a dict by the names of axes, such as {{"z": 0.5}}, not {given!r}')
        for axis, distance in given.items():
            can_tell = (ranks == 1 and self._axes) or str(axis).swapcase() in self._moving_axes
            if can_tell and axis not in self._axes:
                raise ValueError(
                    f"shift names the axis {axis!r}, but this rank declared {sorted(self._axes)}"
                )
            if not isfinite(distance):
                raise ValueError(f"the shift along {axis!r} must be a finite number, not {distance}")
        return tuple((str(axis), float(distance)) for axis, distance in given.items())

    def check(self, arrays: Mapping[str, Any], step: int, unwanted: Collection[str]) -> Arrays:
        if type(arrays) is not dict and not isinstance(arrays, Mapping):  # The second test is slow.
            raise TypeError(f"put takes a dict of arrays by name; this rank declared {list(self._declared)}")
        checked: dict[BlockKey, Any] = {}
        for name, given in self._spread(arrays) if self._has_lists else arrays.items():
            if (block := self._blocks.get(name)) is None:
                raise self._undeclared(name)
            if block.columns:
                checked[name] = _checked_columns(array_name(name), self._columns[name], given)
                continue
            if type(array := given) is np.ndarray:
                pass
            elif dlpack.is_on_device(given) and not (block.static or self._lent):
                array = DeviceBlock(given)
                checked = checked if type(checked) is WithDevices else WithDevices(checked)
            else:
                array = _unmasked(name, given)
            if array.shape != block.shape:
                raise ValueError(f"{name!r} has shape {array.shape}, but its block has shape {block.shape}")
            if array.dtype is not self._dtypes[name] and array.dtype != self._dtypes[name]:
                raise TypeError(f"{name!r} has dtype {array.dtype}, but its block has dtype {block.dtype}")
            checked[name] = array[self._owned_parts[name]] if name in self._owned_parts else array
        if len(checked) < len(self._blocks):
            for name in self.due(step):
                if name not in arrays and name not in unwanted:
                    raise ValueError(f"{name!r} was declared, and is missing from step {step}")
        return checked

    def takes_as_views(self, name: str, given: Any) -> bool:
        """Whether `check` finds the array's blocks in this argument by indexing alone, converting nothing."""
        if not isinstance(held := self._declared[name], list):
            return type(given) is np.ndarray and not held.columns
        if type(given) is list:
            return all(type(block) is np.ndarray for block in given)
        return type(given) is np.ndarray and given.ndim > 1  # The rows of one axis would be NumPy's scalars.

    def views(self, arrays: Mapping[str, Any]) -> Arrays:
        """The blocks of arguments that it `takes_as_views`. No element is read."""
        found: dict[BlockKey, NDArray[Any]] = {}
        for name, given in arrays.items():
            blocks = given if isinstance(self._declared[name], list) else [given]
            for key, block in zip(blocks_of(self._declared, name), blocks, strict=True):
                found[key] = block[self._owned_parts[key]] if key in self._owned_parts else block
        return found

    def due(self, step: int) -> list[str]:
        """The names of the arrays that the step must bring."""
        return [
            name
            for name, block in self._first_blocks.items()
            if (step == self._first_step if block.static else step % block.every == 0)
        ]

    def give_up(self, step: int) -> None:
        """The step will never be put. If it was to bring the static arrays, the next one must."""
        self._lent = {}
        if step == self._first_step:
            self._first_step += 1

    def _undeclared(self, name: BlockKey) -> ValueError:
        return ValueError(f"{name!r} was not declared; this rank declared {list(self._declared)}")

    def _spread(self, arrays: Mapping[str, Any]) -> Iterator[tuple[BlockKey, Any]]:
        """Pairs each block with its values. Equal blocks may come stacked along a first axis."""
        for name, given in arrays.items():
            if not isinstance(held := self.require(name), list):
                yield name, given
                continue
            is_on_device = dlpack.is_on_device(given)
            if hasattr(given, "__dlpack__") and not is_on_device:
                given = _unmasked(name, given)
            is_array = is_on_device or isinstance(given, np.ndarray)
            is_stack = is_array and all(given.ndim == len(b.shape) + 1 for b in held)
            if is_stack and is_on_device:
                given = [given[number, ...] for number in range(given.shape[0])]
            is_list = is_stack or isinstance(given, list | tuple)
            if not is_list or len(given) != len(held):
                found = f"{len(given)}" if is_list else f"one {type(given).__name__}"
                raise ValueError(
                    f"{name!r} was declared as a list of {len(held)} blocks, so put takes a list of "
                    f"{len(held)} arrays in the same order, not {found}"
                )
            for number, values in enumerate(given):
                yield ListedBlock(name, number), values

    def lend(self, name: BlockKey, order: Literal["C", "F"], room: memoryview | None) -> NDArray[Any]:
        """An array in the next step's piece, or in scratch memory if that has no `room` for the whole block.

        Its memory is not used again while the simulation holds any view of it.
        """
        shape, dtype = self._blocks[name].shape, self._dtypes[name]
        if name in self._lent and self._lent[name].flags["C" if order == "C" else "F"]:
            return self._lent[name]
        if room is None or name in self._owned_parts:
            size_bytes = prod(shape) * dtype.itemsize
            room = self._scratch.setdefault(name, BufferPool(size_bytes, _untouched)).take(size_bytes)
        self._lent[name] = np.frombuffer(room, dtype, prod(shape)).reshape(shape, order=order)
        pages.pass_to_children(self._lent[name], True)  # A forked helper may write a checkpoint from it.
        return self._lent[name]

    def take_back(self, arrays: Arrays, reservation: Reservation | None) -> tuple[Arrays, Arrays]:
        """Ends the loans. Returns the arrays that `put` must cut now, and those that can wait.

        The second are the lent arrays that are wholly read, or only summarised.
        They are the bridge's own from now on.
        """
        if not self._lent:
            return arrays, {}
        lent, self._lent = self._lent, {}
        for array in lent.values():
            array.flags.writeable = False
        if reservation is None:
            return arrays, {}
        safe, postponed = dict(arrays), {}
        for name, array in arrays.items():
            if name in lent and name in reservation.cut.deferrable and _covers(array, lent[name]):
                # A view that C made does not keep the memory alive, as this one does.
                order: Literal["C", "F"] = "C" if array.flags.c_contiguous else "F"
                del safe[name]
                postponed[name] = lent[name].ravel("K").reshape(array.shape, order=order)
            elif not self._blocks[name].columns and np.may_share_memory(array, reservation.piece):
                safe[name] = array.copy()  # Cutting would overwrite it as it reads it.
        return safe, postponed


def _checked_columns(name: str, dtypes: dict[str, np.dtype[Any]], given: Any) -> Columns:
    """The declared columns of some particles. Any others are ignored."""
    names = given if isinstance(given, Mapping) else getattr(getattr(given, "dtype", None), "names", None)
    if names is None:
        raise TypeError(
            f"{name!r} are particles, so put takes a dict of columns or a structured array, "
            f"not this {type(given).__name__}"
        )
    columns = {}
    for column, dtype in dtypes.items():
        label = f"{name}[{column!r}]"
        if column not in names:
            raise ValueError(f"{label} was declared, but put was given only the columns {list(names)}")
        values = given[column]
        values = values if type(values) is np.ndarray else _unmasked(label, values)
        if values.ndim != 1:
            raise ValueError(f"{label} has shape {values.shape}, but a column has one axis")
        if not len(values):  # An empty list has no type of its own.
            values = np.empty(0, dtype)
        if values.dtype is not dtype and values.dtype != dtype:
            raise TypeError(f"{label} has dtype {values.dtype}, but was declared as {dtype}")
        columns[column] = values
    if len(set(map(len, columns.values()))) > 1:
        lengths = {column: len(values) for column, values in columns.items()}
        raise ValueError(f"the columns of {name!r} differ in length: {lengths}")
    return TalliedColumns(columns, given.tally) if type(given) is TalliedColumns else columns


def _covers(array: NDArray[Any], lent: NDArray[Any]) -> bool:
    """Whether an array is the lent one, or a contiguous view of all of it."""
    return array is lent or (
        array.flags.forc and array.size == lent.size and _address(array) == _address(lent)
    )


def _untouched(size_bytes: int) -> Buffer:
    return np.empty(size_bytes, np.uint8)


def _address(array: NDArray[Any]) -> int:
    return int(array.__array_interface__["data"][0])


def _unmasked(name: BlockKey, given: Any) -> NDArray[Any]:
    """Converts to a plain array, and refuses masked elements.

    A netCDF4 variable shows its mask only when it is indexed, so it is read that way.
    """
    array = np.asanyarray(given[...] if hasattr(given, "set_auto_mask") else dlpack.readable(given))
    if np.ma.is_masked(array):
        raise TypeError(
            f"{name!r} has masked elements, and a mask does not travel: put `{name}[...].filled(np.nan)`"
        )
    return np.asarray(array)
