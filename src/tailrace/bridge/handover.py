"""The arrays that a simulation passes to `put`: checking them, and lending it arrays to compute into."""

from collections.abc import Collection, Mapping
from math import prod
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tailrace.bridge.buffers import Reservation
from tailrace.bridge.cutting import Arrays
from tailrace.net.pool import Buffer, Pool
from tailrace.protocol.arrays import Block


class Handover:
    def __init__(self, blocks: Mapping[str, Block], first_step: int) -> None:
        self._blocks, self._first_step = blocks, first_step
        self._dtypes = {name: np.dtype(block.dtype) for name, block in blocks.items()}
        self._scratch: dict[str, Pool] = {}
        self._lent: dict[str, NDArray[Any]] = {}
        """What `lend` has returned for the next step."""

    def require(self, name: str) -> Block:
        if name not in self._blocks:
            raise ValueError(f"{name!r} was not declared; this rank declared {list(self._blocks)}")
        return self._blocks[name]

    def check(self, arrays: Mapping[str, ArrayLike], step: int, unwanted: Collection[str]) -> Arrays:
        if type(arrays) is not dict and not isinstance(arrays, Mapping):  # The second test is slow.
            raise TypeError(f"put takes a dict of arrays by name; this rank declared {list(self._blocks)}")
        checked: dict[str, Any] = {}
        for name, given in arrays.items():
            block = self._blocks.get(name) or self.require(name)
            array = given if type(given) is np.ndarray else _unmasked(name, given)
            if array.shape != block.shape:
                raise ValueError(f"{name!r} has shape {array.shape}, but its block has shape {block.shape}")
            if array.dtype is not self._dtypes[name] and array.dtype != self._dtypes[name]:
                raise TypeError(f"{name!r} has dtype {array.dtype}, but its block has dtype {block.dtype}")
            checked[name] = array
        if len(checked) < len(self._blocks):
            for name, block in self._blocks.items():
                due = step == self._first_step if block.static else step % block.every == 0
                if due and name not in checked and name not in unwanted:
                    raise ValueError(f"{name!r} was declared, and is missing from step {step}")
        return checked

    def lend(self, name: str, order: Literal["C", "F"], room: memoryview | None) -> NDArray[Any]:
        """An array in the next step's piece, or in scratch memory if that has no `room` for the block.

        Its memory is not used again while the simulation holds any view of it.
        """
        shape, dtype = self._blocks[name].shape, self._dtypes[name]
        if name in self._lent and self._lent[name].flags["C" if order == "C" else "F"]:
            return self._lent[name]
        if room is None:
            size_bytes = prod(shape) * dtype.itemsize
            room = self._scratch.setdefault(name, Pool(size_bytes, _untouched)).take(size_bytes)
        self._lent[name] = np.frombuffer(room, dtype, prod(shape)).reshape(shape, order=order)
        return self._lent[name]

    def take_back(self, arrays: Arrays, reservation: Reservation | None) -> tuple[Arrays, Arrays]:
        """Ends the loans. Returns the arrays that `put` must cut now, and those that can wait.

        The second are the lent arrays that are wholly contracted. They are the bridge's own from now on.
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
            if name in lent and name in reservation.cut.complete and _covers(array, lent[name]):
                # A view that C made does not keep the memory alive, as this one does.
                order: Literal["C", "F"] = "C" if array.flags.c_contiguous else "F"
                del safe[name]
                postponed[name] = lent[name].ravel("K").reshape(array.shape, order=order)
            elif np.may_share_memory(array, reservation.piece):  # Cutting would overwrite it as it reads it.
                safe[name] = array.copy()
        return safe, postponed


def _covers(array: NDArray[Any], lent: NDArray[Any]) -> bool:
    """Whether an array of the block's shape is the lent one, or a contiguous view of all of it."""
    return array is lent or (array.flags.forc and _address(array) == _address(lent))


def _untouched(size_bytes: int) -> Buffer:
    return np.empty(size_bytes, np.uint8)


def _address(array: NDArray[Any]) -> int:
    return int(array.__array_interface__["data"][0])


def _unmasked(name: str, given: Any) -> NDArray[Any]:
    """A netCDF4 variable shows its mask only when it is read, so this reads it as it prefers to be."""
    array = np.asanyarray(given[...] if hasattr(given, "set_auto_mask") else given)
    if np.ma.is_masked(array):
        raise TypeError(
            f"{name!r} has masked elements, and a mask does not travel: put `{name}[...].filled(np.nan)`"
        )
    return np.asarray(array)
