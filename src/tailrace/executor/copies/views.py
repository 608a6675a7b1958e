"""Keeps arrays that share their memory together. A plain pickle would make each an array of its own."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import combinations
from typing import Any

import numpy as np

_MOST_WORK = 1000
"""Bounds NumPy's search for an element that two arrays share, which can take exponential time."""


@dataclass(eq=False)
class _Memory:
    """The bytes from one address up to another, and the arrays in them. It loads as an array of bytes."""

    start: int
    stop: int
    arrays: list[Any]

    @property
    def __array_interface__(self) -> dict[str, Any]:
        is_read_only = not any(array.flags.writeable for array in self.arrays)
        return {"shape": (self.stop - self.start,), "typestr": "|u1", "data": (self.start, is_read_only)}

    def __reduce__(self) -> tuple[Any, ...]:
        return np.asarray, (np.asarray(self),)

    def is_shared(self) -> bool:
        """The columns of a table lie among each other, and yet share nothing."""
        search: Any = np.shares_memory
        try:
            return any(search(*pair, max_work=_MOST_WORK) for pair in combinations(self.arrays, 2))
        except np.exceptions.TooHardError:
            return True


class SharedMemory:
    """The stretches of memory that several of some arrays use."""

    def __init__(self, arrays: Iterable[Any] = ()) -> None:
        stretches: list[_Memory] = []
        for array in sorted(filter(_has_bytes, arrays), key=bounds):
            start, stop = bounds(array)
            if not stretches or stretches[-1].stop <= start:
                stretches.append(_Memory(start, stop, []))
            stretches[-1].stop = max(stretches[-1].stop, stop)
            stretches[-1].arrays.append(np.asarray(array))
        self.stretches = [memory for memory in stretches if memory.is_shared()]

    def reduce(self, array: Any) -> tuple[Any, ...] | None:
        """How to pickle the array as a view, or None if it lies in none of the stretches."""
        if not (self.stretches and _has_bytes(array)) or isinstance(array.base, _Memory):
            return None
        start, stop = bounds(array)
        place = bisect_right(self.stretches, start, key=lambda memory: memory.start)
        if not place or stop > (memory := self.stretches[place - 1]).stop:
            return None
        layout = array.shape, array.dtype, memory, array.ctypes.data - memory.start, array.strides
        return _view, (type(array), layout, array.flags.writeable, getattr(array, "__dict__", None))


def _has_bytes(array: Any) -> bool:
    return bool(array.nbytes) and not array.dtype.hasobject


def bounds(array: Any) -> tuple[int, int]:
    """The address of its lowest byte, and the address after its highest."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    below, above = sum(min(reach, 0) for reach in reaches), sum(max(reach, 0) for reach in reaches)
    return array.ctypes.data + below, array.ctypes.data + above + array.itemsize


def _view(kind: Any, layout: tuple[Any, ...], is_writable: bool, attributes: dict[str, Any] | None) -> Any:
    view = np.ndarray(*layout).view(kind)
    view.flags.writeable = is_writable
    if attributes:  # Such as a mask, or units.
        vars(view).update(attributes)
    return view
