"""The meshes and particles of an openPMD series, in SI units, with a step for each iteration."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import openpmd_api
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

_BASE_UNITS = ("m", "kg", "s", "A", "K", "mol", "cd")
_OFFSET = "positionOffset"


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
        return values[key] if component.unit_SI == 1 else values[key] * component.unit_SI


class _Component(BackendArray):
    def __init__(self, series: _Series, mesh: str, component: str) -> None:
        self._series, self._mesh, self._component = series, mesh, component
        first = series.iteration(0).meshes[mesh][component]
        self.shape = (len(series.numbers), *first.shape)
        self.dtype = _dtype(first)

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
            for part, component in record.items() if key != _OFFSET else ():
                column = key if record.scalar else f"{key}/{part}"
                self.columns[column] = key, part, np.dtype(float) if key == "position" else _dtype(component)
                if unit := _units(record.unit_dimension):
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
            (_, position), *_ = records["position"].items()
            values = np.broadcast_to(values[:1], position.shape)
        has_offset = key == "position" and _OFFSET in records
        return values + self._series.load(records[_OFFSET][part]) if has_offset else values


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


def _dtype(component: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(component.dtype)
    return dtype if component.unit_SI == 1 else np.result_type(dtype, 1.0)


@contextmanager
def open_series(path: Path) -> Iterator[dict[str, Any]]:
    """A component of a vector is named as in `E/x`. The meshes are the first iteration's.

    An axis whose grid changes, as under a moving window, has no coordinates.
    """
    series = _Series(path)
    try:
        if not series.numbers:
            raise ValueError("the series has no iterations")
        times, grids = [], defaultdict[tuple[str, str], set[tuple[float, float]]](set)
        first_steps: dict[str, int] = {}
        for step in range(len(series.numbers)):
            iteration = series.iteration(step)
            first_steps = dict.fromkeys(_species_in(iteration), step) | first_steps
            times.append(iteration.time * iteration.time_unit_SI)
            for name, mesh in iteration.meshes.items():
                for axis, label in enumerate(mesh.axis_labels):
                    grids[name, label].add((mesh.grid_global_offset[axis], mesh.grid_spacing[axis]))
        arrays: dict[str, Any] = {
            name: _Species(series, name, step, times) for name, step in first_steps.items()
        }
        for name, mesh in series.iteration(0).meshes.items():
            moving = [label for label in mesh.axis_labels if len(grids[name, label]) > 1]
            for part, _ in mesh.items():
                array = _labelled(_Component(series, name, part), mesh, part, times)
                arrays[name if mesh.scalar else f"{name}/{part}"] = array.drop_vars(moving)
        yield arrays
    finally:
        series.series.close()


def _labelled(values: _Component, mesh: Any, part: str, times: list[float]) -> xr.DataArray:
    """A mesh in cylindrical geometry has a first axis without a label, which counts its modes."""
    labels = list(mesh.axis_labels)
    dims = ("time", *["mode"] * (len(values.shape) - 1 - len(labels)), *labels)
    scales = np.broadcast_to(mesh.get_attribute("gridUnitSI"), len(labels))
    positions = np.broadcast_to(mesh[part].position[-len(labels) :], len(labels))
    coords: dict[str, Any] = {"time": times}
    for axis, (label, length) in enumerate(zip(labels, values.shape[-len(labels) :], strict=True)):
        places = (
            mesh.grid_global_offset[axis] + (np.arange(length) + positions[axis]) * mesh.grid_spacing[axis]
        )
        coords[label] = (label, places * scales[axis], {"units": "m"})
    variable = xr.Variable(dims, indexing.LazilyIndexedArray(values))
    return xr.DataArray(variable, coords, attrs={"units": _units(mesh.unit_dimension)})


def _units(powers: Sequence[float]) -> str | None:
    pairs = zip(_BASE_UNITS, powers, strict=True)
    return " ".join(unit if power == 1 else f"{unit}^{power:g}" for unit, power in pairs if power) or None
