"""The values that steer a simulation. They travel as plain bytes, so nobody has to unpickle them."""

from collections.abc import Collection
from math import prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tailrace.protocol.arrays import declaration, dlpack

MAX_VALUE_BYTES = 8 << 10
MAX_NAMES = 64
"""The most steering names in one run. Every run state carries all values, so both limits keep it small."""
MAX_AXES = 32
_TYPES = frozenset(np.dtype(code).name for code in "?bBhHiIqQefdFD")

SteeringValue: TypeAlias = bool | int | float | complex | NDArray[Any]


class Numbers(Struct, frozen=True, array_like=True, gc=False):
    """A number or a small array."""

    dtype: str
    shape: tuple[int, ...]
    data: bytes
    """In C order, little-endian."""

    @property
    def is_valid(self) -> bool:
        return (
            self.dtype in _TYPES
            and len(self.shape) <= MAX_AXES
            and all(0 < length <= MAX_VALUE_BYTES for length in self.shape)
            and prod(self.shape) * np.dtype(self.dtype).itemsize == len(self.data) <= MAX_VALUE_BYTES
        )

    def decode(self) -> SteeringValue:
        """A Python number, or a new array."""
        stored = np.frombuffer(self.data, np.dtype(self.dtype).newbyteorder("<"))
        value: SteeringValue = stored.astype(self.dtype).reshape(self.shape) if self.shape else stored.item()
        return value

    @property
    def is_true(self) -> bool:
        """Whether it stops a program on the ADIOS2 engine. NaN does not."""
        return bool(np.nan_to_num(self.decode()).any())


class Setting(NamedTuple):
    """What an analysis has published for the simulation."""

    step: int
    name: str
    numbers: Numbers


def encode(value: Any) -> Numbers:
    """Raises TypeError or ValueError for anything but a number or a small array of numbers."""
    if np.ma.is_masked(value):
        raise ValueError("a steering value cannot have masked elements: pass its filled(np.nan)")
    array = np.asarray(dlpack.readable(value))
    if array.dtype.name not in _TYPES:
        raise TypeError(f"a steering value must be a number or an array of numbers, not {value!r:.80}")
    check_size(array.shape, array.dtype)
    return Numbers(array.dtype.name, array.shape, array.astype(array.dtype.newbyteorder("<")).tobytes())


def check_name(name: str) -> None:
    if not isinstance(name, str) or not name:
        raise TypeError(f'a steering value needs a name first, such as "stop", but got {name!r:.80}')
    declaration.check_name(name, "a steering value's name")


def check_size(shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
    size_bytes = prod(shape) * dtype.itemsize
    if not 0 < size_bytes <= MAX_VALUE_BYTES or len(shape) > MAX_AXES:
        raise ValueError(
            f"a steering value takes from 1 to {MAX_VALUE_BYTES:,} bytes, but this one has the shape {shape} "
            f"and takes {size_bytes:,}: reduce it over some axes, or take a slice"
        )


def why_too_many(names: Collection[str]) -> str:
    """Why one run cannot be steered by all of these distinct names. Empty if it can."""
    if len(names) <= MAX_NAMES:
        return ""
    return f"a run has {MAX_NAMES} steering names at most. Put related values in one array."


def why_unheard(name: str) -> str:
    return (
        f"steering {name!r} would reach nobody: the simulation writes through the ADIOS2 engine, "
        "which hears only 'stop', and only with the parameter StopSignal"
    )
