"""Saved arrays, as a simulation would have put them. They may be files larger than memory."""

from collections.abc import Collection, Sequence
from functools import cached_property, partial
from math import isfinite, prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.datasets import time_axes
from tailrace.datasets.groups import members, members_of_whole_file
from tailrace.datasets.particles import SavedParticles, are_particles
from tailrace.datasets.stored import PlainArray, describe
from tailrace.graph.rules import labelling
from tailrace.protocol.arrays.boxes import Span
from tailrace.protocol.arrays.coordinates import canonical, unit_in
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.shifts import column_name

READ_AHEAD_BYTES = 1 << 30
"""The most that is read of an array at once, if its file's chunks span several steps."""


class SavedArray:
    def __init__(self, name: str, stored: PlainArray, time_axis: int | None) -> None:
        """A static array has no `time_axis`."""
        self.name, self.stored, self.time_axis = name, stored, time_axis
        self.shape = tuple(length for axis, length in enumerate(stored.shape) if axis != time_axis)
        """The shape of one step."""
        self._chunk_steps = 1 if time_axis is None else max(1, stored.chunk_length(time_axis))
        self._slabs: dict[tuple[Span, ...], tuple[range, NDArray[Any]]] = {}
        """For each box that has been read: the latest steps, and their values."""

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        """The type of the values that are read. A packed variable declares the type that it stores."""
        return self.stored.dtype.newbyteorder("=")

    @cached_property
    def labels(self) -> Labels | None:
        """As a simulation would declare them. It has none unless each axis has a name of its own."""
        dims = [dim for axis, dim in enumerate(self.stored.dims) if dim and axis != self.time_axis]
        if len(set(dims)) != len(self.shape) or not (any(self.stored.dims) or self.stored.attrs):
            return None
        axes = [self._axis(dim, length) for dim, length in zip(dims, self.shape, strict=True)]
        return labelling.to_plain(axes, unit_in(self.stored.attrs))

    def _axis(self, dim: str, length: int) -> labelling.Axis:
        """Coordinates that are dates, or that have gaps, are left out."""
        if (coordinate := self.stored.coords.get(dim)) and coordinate.shape == (length,):
            values = canonical(coordinate.load())
            if values.dtype.kind in "iuU" or (values.dtype.kind == "f" and np.isfinite(values).all()):
                return labelling.Axis(dim, values, unit_in(coordinate.attrs))
        return labelling.Axis(dim)

    @cached_property
    def shifts(self) -> dict[str, list[float]]:
        """By axis: a moving window's shift on each step, from a coordinate such as `z_shift`."""
        dims, coords = self.stored.dims, self.stored.coords
        if self.time_axis is None or not dims:
            return {}
        found = {dim: coords[column_name(dim)] for dim in dims if dim and column_name(dim) in coords}
        along_time = (dims[self.time_axis],)
        return {dim: shifts.load().tolist() for dim, shifts in found.items() if shifts.dims == along_time}

    def read(self, step: int, box: tuple[Span, ...]) -> NDArray[Any]:
        """One step's values, perhaps with a mask."""
        try:
            return self.stored.marked(self._read(step, box))
        except MemoryError:
            raise
        except Exception as error:  # Each library has errors of its own for a damaged chunk.
            raise ValueError(f"step {step} of {self.name!r} cannot be read: {error}") from error

    def _read(self, step: int, box: tuple[Span, ...]) -> NDArray[Any]:
        """A chunk is unpacked once for all the steps in it."""
        if self.time_axis is None or self._chunk_steps == 1:
            return self._load(step, box)
        if box not in self._slabs or step not in self._slabs[box][0]:
            self._slabs = {other: slab for other, slab in self._slabs.items() if step in slab[0]}
            room_bytes = READ_AHEAD_BYTES - sum(values.nbytes for _, values in self._slabs.values())
            step_bytes = max(1, prod(len(range(*span)) for span in box) * self.dtype.itemsize)
            count = min(self._chunk_steps - step % self._chunk_steps, max(1, room_bytes // step_bytes))
            slab = np.moveaxis(self._load(slice(step, step + count), box), self.time_axis, 0)
            self._slabs[box] = range(step, step + count), slab
        steps, values = self._slabs[box]
        return values[step - steps.start, ...]

    def _load(self, steps: int | slice, box: Sequence[Span]) -> NDArray[Any]:
        key: list[int | slice] = [slice(*span) for span in box]
        if self.time_axis is not None:
            key.insert(self.time_axis, steps)
        return self.stored.decoded(tuple(key))


class SavedRun:
    """Arrays by name. Only those that are asked for are read, so a file may hold anything else."""

    def __init__(self, arrays: Any, static: Collection[str], time_dim: str | int | None) -> None:
        self._group, self._given = arrays, members(arrays)
        self.stored = {name: describe(array) for name, array in self._given.items()}
        self._static, self._time_dim = {static} if isinstance(static, str) else set(static), time_dim
        self.opened: dict[str, SavedArray] = {}
        self._particles: dict[str, SavedParticles] = {}
        self._lengths: dict[str, int] = {}
        if unknown := {name for name in self._static if not self.find(name)}:
            raise KeyError(f"`static` names {sorted(unknown)}, but the arrays are {list(self.stored)}")
        if isinstance(time_dim, str):
            dims = {dim for array in self.stored.values() for dim in array.dims if dim}
            if time_dim not in dims:
                known = f"the axes are {sorted(dims)}" if dims else "no axis has a name: give its number"
                raise ValueError(f"`time_dim` is {time_dim!r}, but {known}")

    @cached_property
    def names(self) -> list[str]:
        """The names of the arrays of numbers. Text and dates are left out."""
        return [name for name, array in self.stored.items() if array.has_numbers]

    def find(self, name: str) -> PlainArray | None:
        """The array of this name, or else such a coordinate of any array."""
        coordinates = (array.coords[name] for array in self.stored.values() if name in array.coords)
        return self.stored.get(name) or next(coordinates, None)

    def open(self, name: str) -> SavedArray:
        if name not in self.opened:
            if not (stored := self.find(name)) or not stored.has_numbers:
                raise KeyError(f"there is no array {name!r}; those of numbers are {self.names}")
            stored.require_whole()
            if (axis := self._time_axis(name, stored)) is not None:
                self._count_steps(name, stored.shape[axis])
            self.opened[name] = SavedArray(name, stored, axis)
        return self.opened[name]

    def particles(self, name: str) -> SavedParticles | None:
        """Opens the particles of this name. It returns None if the name is that of anything else."""
        if name not in self._particles and are_particles(steps := self._given.get(name, ())):
            self._count_steps(name, len(steps))
            self._particles[name] = SavedParticles(name, steps)
        return self._particles.get(name)

    def _count_steps(self, name: str, steps: int) -> None:
        self._lengths[name] = steps
        if len(set(self._lengths.values())) > 1:
            raise ValueError(
                f"the arrays must have one number of steps on their time axes, but have {self._lengths}: "
                "name those that have no time axis in `static`, or use fewer arrays"
            )

    @cached_property
    def _time_name(self) -> str | None:
        return str(self._time_dim) if self._time_dim else time_axes.find_time_dim(self.stored.values())

    def _time_axis(self, name: str, stored: PlainArray) -> int | None:
        """An array is static if all of its axes have names, and the time axis is not among them."""
        if name in self._static or not stored.shape:
            return None
        if isinstance(self._time_dim, int):
            return np.lib.array_utils.normalize_axis_index(self._time_dim, len(stored.shape), name)
        if any(dims := stored.dims) and self._time_name and self._time_name in dims:
            return dims.index(self._time_name)
        if not (dims and dims[0]):
            return 0
        if not (all(dims) and self._time_name):
            raise time_axes.unknown_axis(dims)
        return None

    def shift(self, step: int) -> dict[str, float]:
        """How far the window of the opened arrays has moved."""
        shift: dict[str, float] = {}
        for array in self.opened.values():
            for axis, distances in array.shifts.items():
                if not isfinite(distances[step]):
                    raise ValueError(
                        f"{array.name!r} has no {column_name(axis)} at step {step}: use fewer arrays"
                    )
                if shift.setdefault(axis, distances[step]) != distances[step]:
                    raise ValueError(f"the arrays have no common {column_name(axis)} at step {step}")
        return shift

    @property
    def steps(self) -> int:
        if not self._lengths:
            raise ValueError(
                f"none of the arrays {list(self.opened)} has a time axis: name it with `time_dim`"
            )
        return max(self._lengths.values())

    def _whole_file(self) -> dict[str, PlainArray]:
        return {path: describe(array) for path, array in members_of_whole_file(self._group).items()}

    def times(self, given: PlainArray | None) -> tuple[NDArray[np.float64], str | None]:
        """The times that are given, or else the file's, with the name that they have there."""
        steps = self.steps
        if given:
            return time_axes.as_numbers(given, steps), None
        find = partial(time_axes.find_times, file=self.stored, steps=steps, whole_file=self._whole_file)
        found = {
            array.name: find(array.stored, array.time_axis)
            for array in self.opened.values()
            if array.time_axis is not None
        }
        for name, species in self._particles.items():
            if species.times is not None:
                found[name] = "time", PlainArray(species.times)
        clocks = list((found or {"": find(None, 0)}).items())
        numbers = [(name, clock[0], time_axes.as_numbers(clock[1], steps)) for name, clock in clocks if clock]
        if not numbers:
            return np.arange(steps, dtype=np.float64), None
        (_, source, times), *others = numbers
        for name, _, other in others:
            if not np.array_equal(times, other, equal_nan=True):
                raise ValueError(f"{name!r} has other times than those before it: use xarray.align")
        return times, source
