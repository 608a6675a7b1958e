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

from tailrace.datasets import openpmd_hdf5
from tailrace.datasets import openpmd_standard as standard
from tailrace.datasets.openpmd_standard import OFFSET, POSITION
from tailrace.protocol.arrays.shifts import column_name

_UNLIKELY_INTEGER = 0x7B5A_6C3D_7E1F_6A75
"""Integers are read over this. Where it remains, a second reading over zeros tells whether it is data."""


class _Series:
    """Keeps one iteration open at a time, since each may be a file of its own."""

    def __init__(self, path: Path) -> None:
        # FBPIC's particles fail the check of extents, with a long warning for each iteration.
        options = '{"defer_iteration_parsing": true, "verify_homogeneous_extents": false}'
        self.series = openpmd_api.Series(str(path), openpmd_api.Access.read_only, options)
        self.numbers = sorted(self.series.iterations)
        self.types: defaultdict[tuple[str, str, str], _Types] = defaultdict(_Types)
        """By species, record and component. A mesh has no species."""
        self._open: int | None = None
        self._path = path
        self._hdf5_files: dict[int, Path] = {}

    def note_types(self, iteration: Any) -> None:
        for species, records in [("", iteration.meshes), *iteration.particles.items()]:
            for name, record in records.items():
                for part, component in record.items():
                    self.types[species, name, part].add(component, self.series)

    def iteration(self, step: int) -> Any:
        if self._open not in (None, step):
            self.series.iterations[self.numbers[self._open]].close()
        self._open = step
        return self.series.iterations[self.numbers[step]].open()

    def load(self, component: Any, dtype: np.dtype[Any], key: Any = ...) -> Any:
        """Some values of a component of the open iteration, in SI units. Those never written are NaN."""
        # A variable-based series lists blocks that an iteration lacks, and leaves those cells as they were.
        is_float = component.dtype.kind in "fc"
        mark = np.array(np.nan if is_float else _UNLIKELY_INTEGER).astype(component.dtype)
        values, is_unwritten = self._read_over(mark, component), self.unwritten(component)
        if not is_float and (values == mark).any():
            is_unwritten = is_unwritten | (values != self._read_over(0, component))
        is_unwritten = is_unwritten[key]
        values = np.where(is_unwritten, 0, values[key]) if (has_gaps := is_unwritten.any()) else values[key]
        values = np.asarray(standard.in_si(values, component.unit_SI))
        if values.dtype != dtype and not _holds(dtype, values):
            raise ValueError(f"it is {values.dtype} here, and the other iterations' {dtype} cannot hold it")
        if has_gaps and dtype.kind not in "fc":
            raise ValueError("a part of it was never written, and an integer cannot be NaN")
        values = values.astype(dtype, copy=False)
        return np.where(is_unwritten, np.nan, values) if has_gaps else values

    def _read_over(self, fill: Any, component: Any) -> Any:
        values = np.full(component.shape, fill, component.dtype)
        if values.size:
            component.load_chunk(values, [0] * values.ndim, values.shape)
        self.series.flush()
        return values

    def unwritten(self, component: Any) -> Any:
        """Where nothing is stored, the library leaves a buffer unset for ADIOS2, and gives 0 for HDF5."""
        blocks = None if component.constant or not all(component.shape) else self._blocks(component)
        if blocks is None or any(list(extent) == list(component.shape) for _, extent in blocks):
            return np.broadcast_to(False, component.shape)
        is_unwritten = np.ones(component.shape, bool)
        for offset, extent in blocks:
            is_unwritten[*map(slice, offset, np.add(offset, extent))] = False
        return is_unwritten

    def _blocks(self, component: Any) -> list[openpmd_hdf5.Block] | None:
        if self.series.backend != "HDF5":
            return [(block.offset, block.extent) for block in component.available_chunks()]
        _, number, kind, *names = component.my_path().group
        if int(number) not in self._hdf5_files:
            self._hdf5_files[int(number)] = openpmd_hdf5.file_of(self._path, int(number))
        folder = self.series.meshes_path if kind == "meshes" else self.series.particles_path
        return openpmd_hdf5.stored_blocks(
            self._hdf5_files[int(number)], "/".join(["data", number, folder, *names])
        )


def _holds(dtype: np.dtype[Any], values: Any) -> bool:
    """Whether a type has exactly these values."""
    if values.dtype.kind == "c" and dtype.kind != "c":
        return False
    with np.errstate(all="ignore"):
        cast = values.astype(dtype)
        back = (cast if values.dtype.kind == "c" else cast.real).astype(values.dtype)
    return all(np.array_equal(other, values, equal_nan=True) for other in (cast, back))


class _Types:
    """Finds one type that holds a component's values in all iterations."""

    def __init__(self) -> None:
        self._stored: set[np.dtype[Any]] = set()
        self._constants: list[Any] = []

    def add(self, component: Any, series: Any) -> None:
        dtype = standard.dtype_in_si(component.dtype, component.unit_SI)
        if not all(component.shape):
            self._constants.append(np.zeros((), dtype))
        elif component.constant:  # Its type is often only that of a literal, as in `make_constant(0)`.
            # The attribute `value` would give a byte as a character.
            cell = component.load_chunk([0] * component.ndim, [1] * component.ndim)
            series.flush()
            self._constants.append(standard.in_si(cell.reshape(()), component.unit_SI))
        else:
            self._stored.add(dtype)

    def common(self) -> np.dtype[Any]:
        dtype = np.result_type(*self._stored or [self._constants[-1].dtype])
        return np.result_type(dtype, *{value.dtype for value in self._constants if not _holds(dtype, value)})


class _ComponentArray(BackendArray):
    def __init__(self, series: _Series, mesh: str, component: str) -> None:
        self._series, self._mesh, self._component = series, mesh, component
        first = series.iteration(0).meshes[mesh][component]
        self.shape = (len(series.numbers), *first.shape)
        self.dtype = series.types["", mesh, component].common()

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[Any, ...]) -> Any:
        if isinstance(key[0], slice):
            return np.stack([self._read((step, *key[1:])) for step in range(self.shape[0])[key[0]]])
        meshes, number = self._series.iteration(key[0]).meshes, self._series.numbers[key[0]]
        if self._mesh not in meshes or tuple(meshes[self._mesh][self._component].shape) != self.shape[1:]:
            raise ValueError(f"iteration {number} has no mesh {self._mesh!r} of the shape {self.shape[1:]}")
        return self._series.load(meshes[self._mesh][self._component], self.dtype, key[1:])


class _Species(Sequence["_IterationColumns"]):
    """Each iteration's particles of one kind. Their columns are those of the first iteration that has any."""

    def __init__(self, series: _Series, name: str, first_step: int, times: list[float]) -> None:
        self._series, self._name, self.times = series, name, times
        self.columns: dict[str, tuple[str, str, np.dtype[Any]]] = {}
        """By name: the record, its component and its type."""
        self.units: dict[str, str] = {}
        for key, record in series.iteration(first_step).particles[name].items():
            for part, _ in record.items() if key != OFFSET else ():
                column = key if record.scalar else f"{key}/{part}"
                dtype = standard.column_dtype(key, series.types[name, key, part].common(), 1)
                self.columns[column] = key, part, dtype
                if unit := standard.units_of(record.unit_dimension):
                    self.units[column] = unit
        self.dtypes = {column: dtype for column, (_, _, dtype) in self.columns.items()}

    def __len__(self) -> int:
        return len(self.times)

    def __getitem__(self, step: Any) -> Any:
        return _IterationColumns(self, range(len(self))[step])

    def load(self, step: int, column: str) -> Any:
        key, part, dtype = self.columns[column]
        number, species = self._series.numbers[step], self._series.iteration(step).particles
        if self._name not in species:
            raise ValueError(f"the species {self._name!r} was not written in iteration {number}")
        if not len(records := species[self._name]):
            return np.empty(0, dtype)
        what = f"the column {column!r} of {self._name!r} in iteration {number}"
        if key not in records or part not in dict(records[key].items()):
            raise ValueError(f"{what} is missing")
        has_offset = key == POSITION and OFFSET in records
        component, *offsets = (records[name][part] for name in ([key, OFFSET] if has_offset else [key]))
        if any(self._series.unwritten(written).any() for written in (component, *offsets)):
            raise ValueError(f"some rows of {what} were never written")
        values = self._series.load(component, dtype)
        if component.constant:  # FBPIC gives its charge and mass the length 1.
            values = np.broadcast_to(values[:1], _rows(records))
        return sum((self._series.load(offset, dtype) for offset in offsets), values)


def _rows(records: Any) -> int:
    """The positions count a species' particles, or else its stored columns, or else its constant ones."""
    counting = [records[POSITION]] if POSITION in records else [record for _, record in records.items()]
    components = [component for record in counting for _, component in record.items()]
    stored = [component for component in components if not (component.constant and all(component.shape))]
    return int(max(component.shape[0] for component in stored or components))


class _IterationColumns(Mapping[str, Any]):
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
    """Where a species has no particles, a code may write it without records."""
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
            later = _grids(iteration)
            shifts.append(standard.shifts(grids, later) if grids.keys() & later.keys() else None)
            series.note_types(iteration)
        arrays: dict[str, Any] = {
            name: _Species(series, name, step, times) for name, step in first_steps.items()
        }
        changed = {  # An iteration without meshes does not say where the window is.
            label: [np.nan if moved is None else moved.get(label, 0.0) for moved in shifts]
            for label in set().union(*filter(None, shifts))
        }
        for name, mesh in series.iteration(0).meshes.items():
            for part, _ in mesh.items():
                grid = grids[_array_name(name, mesh, part)]
                values = indexing.LazilyIndexedArray(_ComponentArray(series, name, part))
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
