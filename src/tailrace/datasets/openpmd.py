"""The meshes and particles of an openPMD series, in SI units, with a step for each iteration."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import openpmd_api
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from tailrace.datasets import openpmd_standard as standard
from tailrace.datasets.openpmd_standard import OFFSET, POSITION
from tailrace.protocol.arrays.shifts import column_name


class _Series:
    """Keeps one iteration open at a time, since each may be a file of its own."""

    def __init__(self, path: Path) -> None:
        # FBPIC's particles fail the check of extents, with a long warning for each iteration.
        options = '{"defer_iteration_parsing": true, "verify_homogeneous_extents": false}'
        self.series = openpmd_api.Series(str(path), openpmd_api.Access.read_only, options)
        self.numbers = sorted(self.series.iterations)
        self._open: int | None = None

    def iteration(self, step: int) -> Any:
        if self._open not in (None, step):
            self.series.iterations[self.numbers[self._open]].close()
        self._open = step
        return self.series.iterations[self.numbers[step]].open()

    def load(self, component: Any, key: Any = ...) -> Any:
        """Some values of a component of the open iteration, in SI units."""
        values = (
            component.load_chunk() if all(component.shape) else np.empty(component.shape, component.dtype)
        )
        self.series.flush()
        return standard.in_si(values[key], component.unit_SI)


class _Component(BackendArray):
    def __init__(self, series: _Series, mesh: str, component: str) -> None:
        self._series, self._mesh, self._component = series, mesh, component
        first = series.iteration(0).meshes[mesh][component]
        self.shape = (len(series.numbers), *first.shape)
        self.dtype = standard.dtype_in_si(first.dtype, first.unit_SI)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[Any, ...]) -> Any:
        if isinstance(key[0], slice):
            return np.stack([self._read((step, *key[1:])) for step in range(self.shape[0])[key[0]]])
        meshes, number = self._series.iteration(key[0]).meshes, self._series.numbers[key[0]]
        if self._mesh not in meshes or tuple(meshes[self._mesh][self._component].shape) != self.shape[1:]:
            raise ValueError(f"iteration {number} has no mesh {self._mesh!r} of the shape {self.shape[1:]}")
        return self._series.load(meshes[self._mesh][self._component], key[1:])


class _Species(Sequence["_Table"]):
    """Each iteration's particles of one kind. Their columns are those of the first iteration that has any."""

    def __init__(self, series: _Series, name: str, first_step: int, times: list[float]) -> None:
        self._series, self._name, self.times = series, name, times
        self.columns: dict[str, tuple[str, str, np.dtype[Any]]] = {}
        """By name: the record, its component and its type."""
        self.units: dict[str, str] = {}
        for key, record in series.iteration(first_step).particles[name].items():
            for part, component in record.items() if key != OFFSET else ():
                column = key if record.scalar else f"{key}/{part}"
                self.columns[column] = (
                    key,
                    part,
                    standard.column_dtype(key, component.dtype, component.unit_SI),
                )
                if unit := standard.units_of(record.unit_dimension):
                    self.units[column] = unit

    def __len__(self) -> int:
        return len(self.times)

    def __getitem__(self, step: Any) -> Any:
        return _Table(self, range(len(self))[step])

    def load(self, step: int, column: str) -> Any:
        key, part, dtype = self.columns[column]
        if self._name not in _species_in(iteration := self._series.iteration(step)):
            return np.empty(0, dtype)
        records = iteration.particles[self._name]
        values = self._series.load(records[key][part]).astype(dtype, copy=False)
        if records[key][part].constant:  # FBPIC gives its charge and mass the length 1.
            (_, position), *_ = records[POSITION].items()
            values = np.broadcast_to(values[:1], position.shape)
        has_offset = key == POSITION and OFFSET in records
        return values + self._series.load(records[OFFSET][part]) if has_offset else values


class _Table(Mapping[str, Any]):
    """One iteration's columns. Each is read when it is looked up."""

    def __init__(self, species: _Species, step: int) -> None:
        self._species, self._step = species, step

    def __getitem__(self, column: str) -> Any:
        return self._species.load(self._step, column)

    def __iter__(self) -> Iterator[str]:
        return iter(self._species.columns)

    def __len__(self) -> int:
        return len(self._species.columns)


def _species_in(iteration: Any) -> list[str]:
    """Where a species has no particles, a code may leave it out, or write it without records."""
    return [name for name, records in iteration.particles.items() if len(records)]


@contextmanager
def open_series(path: Path) -> Iterator[dict[str, Any]]:
    """A component of a vector is named as in `E/x`. The meshes are the first iteration's.

    A moving window has its shifts in a coordinate such as `z_shift`. An axis that changes in any other way
    has no coordinates.
    """
    series = _Series(path)
    try:
        if not series.numbers:
            raise ValueError("the series has no iterations")
        times, shifts, grids = [], [], _grids(series.iteration(0))
        first_steps: dict[str, int] = {}
        for step in range(len(series.numbers)):
            iteration = series.iteration(step)
            first_steps = dict.fromkeys(_species_in(iteration), step) | first_steps
            times.append(iteration.time * iteration.time_unit_SI)
            shifts.append(standard.shifts(grids, _grids(iteration)))
        arrays: dict[str, Any] = {
            name: _Species(series, name, step, times) for name, step in first_steps.items()
        }
        changed = {label: [moved.get(label, 0.0) for moved in shifts] for label in set().union(*shifts)}
        for name, mesh in series.iteration(0).meshes.items():
            for part, _ in mesh.items():
                grid = grids[_array_name(name, mesh, part)]
                values = indexing.LazilyIndexedArray(_Component(series, name, part))
                arrays[_array_name(name, mesh, part)] = xr.DataArray(
                    xr.Variable(("time", *grid.dims), values),
                    {"time": times, **_coords(grid, changed)},
                    attrs={"units": standard.units_of(mesh.unit_dimension)},
                )
        arrays.setdefault(standard.ITERATION, xr.DataArray(series.numbers, {"time": times}))
        yield arrays
    finally:
        series.series.close()


def _coords(grid: standard.Grid, changed: Mapping[str, list[float | None]]) -> dict[str, Any]:
    """`changed` has each step's shift along the axes that do not stay as they are."""
    coords: dict[str, Any] = {}
    for label, axis in standard.at_start(grid, dict.fromkeys(changed)).axes.items():
        if None not in changed.get(label, ()):
            coords[label] = label, axis.coords(), {"units": "m"}
            if label in changed:
                coords[column_name(label)] = "time", changed[label]
    return coords


def _array_name(name: str, mesh: Any, part: str) -> str:
    return name if mesh.scalar else f"{name}/{part}"


def _grids(iteration: Any) -> dict[str, standard.Grid]:
    grids = {}
    for name, mesh in iteration.meshes.items():
        attributes = {key: mesh.get_attribute(key) for key in mesh.attributes}
        for part, component in mesh.items():
            grids[_array_name(name, mesh, part)] = standard.grid_of(
                attributes, component.position, component.shape
            )
    return grids
