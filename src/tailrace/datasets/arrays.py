"""Saved arrays, as a simulation would have put them. They may be files larger than memory."""

from collections.abc import Collection, Mapping, Sequence
from functools import cached_property
from math import prod
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tailrace.datasets import netcdf, time_axes
from tailrace.datasets.particles import SavedParticles, are_particles
from tailrace.graph.rules import labelling
from tailrace.protocol.arrays import dlpack
from tailrace.protocol.arrays.boxes import Span
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.shifts import column_name

READ_AHEAD_BYTES = 1 << 30
"""The most that is read of an array at once, if its file's chunks span several steps."""


class SavedArray:
    def __init__(self, name: str, stored: Any, time_axis: int | None) -> None:
        """A static array has no `time_axis`."""
        self.name, self.stored, self.time_axis = name, stored, time_axis
        self.shape = tuple(length for axis, length in enumerate(stored.shape) if axis != time_axis)
        """That of one step."""
        self._slabs: dict[tuple[Span, ...], tuple[range, NDArray[Any]]] = {}
        """For each box that has been read: the latest steps, and their values."""

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        """That of the values which are read. A packed netCDF variable declares the type that it stores."""
        is_declared = time_axes.is_xarray(self.stored) or 0 in self.stored.shape
        sample = self.stored if is_declared else self._load(0, [(0, 1, 1)] * len(self.shape))
        dtype: np.dtype[Any] = np.dtype(sample.dtype).newbyteorder("=")
        return dtype

    @property
    def labels(self) -> Labels | None:
        """Those of an xarray array, as a simulation would declare them."""
        if not time_axes.is_xarray(stored := self.stored):
            return None
        dims = [dim for axis, dim in enumerate(stored.dims) if axis != self.time_axis]
        axes = [labelling.of_constant(stored, dim) for dim in dims]
        return labelling.to_plain(axes, stored.attrs.get("units"))

    @cached_property
    def shifts(self) -> dict[str, list[float]]:
        """By axis: a moving window's shift on each step, from an xarray coordinate such as `z_shift`."""
        if self.time_axis is None or not time_axes.is_xarray(stored := self.stored):
            return {}
        found = {
            dim: stored.coords[column_name(dim)] for dim in stored.dims if column_name(dim) in stored.coords
        }
        along_time = (stored.dims[self.time_axis],)
        return {dim: shifts.values.tolist() for dim, shifts in found.items() if shifts.dims == along_time}

    def read(self, step: int, box: tuple[Span, ...]) -> NDArray[Any]:
        """One step's values, perhaps with a mask."""
        values, whole = self._read(step, box), tuple((0, length, 1) for length in self.shape)
        if netcdf.is_unwritten(self.stored, values) and netcdf.is_unwritten(
            self.stored, self._load(step, whole)
        ):
            raise ValueError(
                f"step {step} of {self.name!r} has only netCDF's fill value, so it was never written"
            )
        return values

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

    @cached_property
    def _chunk_steps(self) -> int:
        """How many steps lie in one chunk. Each library has its own word for that."""
        stored, axis = self.stored, self.time_axis
        if time_axes.is_xarray(stored) and not stored.chunks:
            return int(stored.encoding.get("preferred_chunks", {}).get(stored.dims[axis], 1))
        chunks: Any = stored.chunking() if hasattr(stored, "chunking") else getattr(stored, "chunks", None)
        return max(1, int(np.max(chunks[axis]))) if chunks and chunks != "contiguous" else 1

    def _load(self, steps: int | slice, box: Sequence[Span]) -> NDArray[Any]:
        key: list[int | slice] = [slice(*span) for span in box]
        if self.time_axis is not None:
            key.insert(self.time_axis, steps)
        values = self.stored[*key, ...]
        # NumPy's own conversion of a Dask array would drop its mask.
        values = values.data if time_axes.is_xarray(values) else values
        loaded: NDArray[Any] = np.asanyarray(values.compute() if hasattr(values, "compute") else values)
        if not time_axes.is_xarray(self.stored):
            return netcdf.heeding_attributes(self.name, getattr(self.stored, "attrs", {}), loaded)
        if "source" in self.stored.encoding and (is_unwritten := loaded == time_axes.NETCDF_FILL).any():
            return np.where(is_unwritten, np.nan, loaded)
        return loaded


class SavedRun:
    """Arrays by name. Only those that are asked for are looked at, so a file may hold anything else."""

    def __init__(
        self, arrays: Mapping[Any, Any], static: Collection[str], time_dim: str | int | None
    ) -> None:
        self._given = {str(name): array for name, array in arrays.items()}
        self._static, self._time_dim = {static} if isinstance(static, str) else set(static), time_dim
        self.opened: dict[str, SavedArray] = {}
        self._particles: dict[str, SavedParticles] = {}
        self._lengths: dict[str, int] = {}
        if unknown := self._static - self._given.keys():
            raise KeyError(f"`static` names {sorted(unknown)}, but the arrays are {list(self._given)}")
        dims = {str(dim) for array in self._given.values() for dim in time_axes.axis_names(array) or ()}
        if isinstance(time_dim, str) and time_dim not in dims:
            known = f"the axes are {sorted(dims)}" if dims else "no axis has a name: give its number"
            raise ValueError(f"`time_dim` is {time_dim!r}, but {known}")

    @property
    def names(self) -> list[str]:
        """Those of the arrays of numbers. Text, dates and a file's groups are left out."""
        return [
            name
            for name, array in self._given.items()
            if not isinstance(array, Mapping)
            and getattr(getattr(array, "dtype", None), "kind", "f") in "biufc"
        ]

    def open(self, name: str) -> SavedArray:
        if name not in self.opened:
            if name not in self.names:
                raise KeyError(f"there is no array {name!r}; those of numbers are {self.names}")
            stored = dlpack.readable(self._given[name])
            if not hasattr(stored, "shape") or hasattr(stored, "iloc"):
                stored = np.ma.asarray(stored)  # The steps of a list may have masks.
            netcdf.require_whole(stored)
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
                "name those that have no time axis in `static`"
            )

    def _time_axis(self, name: str, stored: Any) -> int | None:
        if name in self._static or not stored.shape:
            return None
        if isinstance(self._time_dim, int):
            return np.lib.array_utils.normalize_axis_index(self._time_dim, len(stored.shape), name)
        if (names := time_axes.axis_names(stored)) is None:
            return 0
        dim = self._time_dim or time_axes.find_time_dim(self._given.values())
        return names.index(dim) if dim in names else None

    def shift(self, step: int) -> dict[str, float]:
        """How far the window of the opened arrays has moved."""
        shift: dict[str, float] = {}
        for array in self.opened.values():
            for axis, distances in array.shifts.items():
                if shift.setdefault(axis, distances[step]) != distances[step]:
                    raise ValueError(f"the arrays have no common {column_name(axis)} at step {step}")
        return shift

    def times(self, given: ArrayLike | None) -> NDArray[np.float64]:
        """Those that are given, or else the opened arrays' coordinate, or else the file's array of times."""
        changing = [(array, array.time_axis) for array in self.opened.values() if array.time_axis is not None]
        if not self._lengths:
            raise ValueError(
                f"none of the arrays {list(self.opened)} has a time axis: name it with `time_dim`"
            )
        own = None
        for array, axis in changing if given is None else ():
            names = time_axes.axis_names(array.stored)
            if names and (coordinate := time_axes.coordinate_of(array.stored, names[axis])) is not None:
                if own is not None and not np.array_equal(own, coordinate):
                    raise ValueError(f"{array.name!r} has other times than those before it: use xarray.align")
                own = coordinate
        only_counts_steps = own is None or (own.dtype.kind in "iu" and own.name != "time")
        if given is None and only_counts_steps and (name := time_axes.find_times_among(self._given)):
            own = self._given[name]
        for species in self._particles.values():
            own = species.times if own is None else own
        return time_axes.as_numbers(own if given is None else given, max(self._lengths.values()))
