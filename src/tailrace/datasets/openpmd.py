"""The meshes of an openPMD series as xarray arrays, in SI units, with a step for each iteration."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import openpmd_api
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

_BASE_UNITS = ("m", "kg", "s", "A", "K", "mol", "cd")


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


class _Component(BackendArray):
    def __init__(self, series: _Series, mesh: str, component: str) -> None:
        self._series, self._mesh, self._component = series, mesh, component
        first = series.iteration(0).meshes[mesh][component]
        self.shape = (len(series.numbers), *first.shape)
        self.dtype = np.dtype(first.dtype) if first.unit_SI == 1 else np.result_type(first.dtype, 1.0)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.BASIC, self._read)

    def _read(self, key: tuple[Any, ...]) -> Any:
        if isinstance(key[0], slice):
            return np.stack([self._read((step, *key[1:])) for step in range(self.shape[0])[key[0]]])
        meshes, number = self._series.iteration(key[0]).meshes, self._series.numbers[key[0]]
        if self._mesh not in meshes or tuple(meshes[self._mesh][self._component].shape) != self.shape[1:]:
            raise ValueError(f"iteration {number} has no mesh {self._mesh!r} of the shape {self.shape[1:]}")
        component = meshes[self._mesh][self._component]
        values = component.load_chunk()
        self._series.series.flush()
        return values[key[1:]] if component.unit_SI == 1 else values[key[1:]] * component.unit_SI


@contextmanager
def open_meshes(path: Path) -> Iterator[dict[str, xr.DataArray]]:
    """A component of a vector is named as in `E/x`. The meshes are the first iteration's.

    An axis whose grid changes, as under a moving window, has no coordinates.
    """
    series = _Series(path)
    try:
        if not series.numbers:
            raise ValueError("the series has no iterations")
        times, grids = [], defaultdict[tuple[str, str], set[tuple[float, float]]](set)
        for step in range(len(series.numbers)):
            iteration = series.iteration(step)
            times.append(iteration.time * iteration.time_unit_SI)
            for name, mesh in iteration.meshes.items():
                for axis, label in enumerate(mesh.axis_labels):
                    grids[name, label].add((mesh.grid_global_offset[axis], mesh.grid_spacing[axis]))
        arrays = {}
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
