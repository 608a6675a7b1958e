"""What openPMD's attributes mean. Files and the ADIOS2 engine go by this, and so give the same arrays."""

import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

ITERATION = "iteration"
"""The name of the array that has each step's iteration number."""
POSITION, OFFSET = "position", "positionOffset"
"""A particle's place is the sum of these two records, and goes by the name of the first."""
SAME_PLACE_CELLS = 1e-3
"""Coordinates count as equal within this share of a cell. Rounding alters a moving window's spacing."""
SPACING_BITS = 30
"""So much is kept of a moving window's spacing, which makes it the same after a restart."""
_BASE_UNITS = ("m", "kg", "s", "A", "K", "mol", "cd")


class MeshAxis(NamedTuple):
    offset_m: float
    spacing_m: float
    within: float
    """Where in its cell a value lies, from 0 to 1."""
    length: int

    def coords(self) -> NDArray[np.float64]:
        return self.offset_m + (np.arange(self.length) + self.within) * self.spacing_m


class Grid(NamedTuple):
    dims: tuple[str, ...]
    """A mesh in cylindrical geometry has a first axis without a label, which counts its modes."""
    axes: dict[str, MeshAxis]


def grid_of(mesh: Mapping[str, Any], position: Sequence[float], shape: Sequence[int]) -> Grid:
    """`mesh` has the record's attributes, and `position` is the component's place within a cell."""
    labels = [str(label) for label in np.ravel(mesh["axisLabels"])]
    modes = ["mode"] if np.ravel(mesh.get("geometry", ""))[0] == "thetaMode" else []
    if len(set(labels)) != len(labels) or len(labels) not in (len(shape), len(shape) - len(modes)):
        # These are the library's default attributes, or others that do not describe this mesh.
        return Grid(tuple(f"dim_{axis + 1}" for axis in range(len(shape))), {})
    offsets, spacings, scales, positions = (
        np.broadcast_to(np.ravel(numbers)[-len(labels) :], len(labels)).astype(float).tolist()
        for numbers in (mesh["gridGlobalOffset"], mesh["gridSpacing"], mesh["gridUnitSI"], position)
    )
    described = list(zip(labels, offsets, spacings, scales, positions, strict=True))
    if np.ravel(mesh.get("dataOrder", "C"))[0] == "F":  # The attributes then list the fastest axis first.
        described.reverse()
    axes = {
        label: MeshAxis(offset * scale, spacing * scale, within, length)
        for (label, offset, spacing, scale, within), length in zip(
            described, shape[-len(labels) :], strict=True
        )
    }
    return Grid((*["mode"] * (len(shape) - len(axes)), *axes), axes)


def shifts(first: Mapping[str, Grid], later: Mapping[str, Grid]) -> dict[str, float | None]:
    """How far the meshes have moved along each axis that has changed.

    It is None for an axis whose spacing has changed, or along which the meshes have not moved together.
    """
    moved: dict[str, float] = {}
    deformed = set()
    for name in sorted(first.keys() & later.keys()):
        for label, old in first[name].axes.items():
            new = later[name].axes.get(label, old._replace(offset_m=np.nan))
            shift = moved.setdefault(label, new.offset_m - old.offset_m)
            error_m = abs(new.offset_m - old.offset_m - shift + (new.within - old.within) * old.spacing_m)
            error_m += abs(new.spacing_m - old.spacing_m) * old.length
            if not error_m <= SAME_PLACE_CELLS * abs(old.spacing_m):
                deformed.add(label)
    return {label: shift for label, shift in moved.items() if shift} | dict.fromkeys(deformed)


def at_start(grid: Grid, starts_m: Mapping[str, float | None]) -> Grid:
    """The grid as it is declared. `starts_m` has each moving axis' first offset, or None for this one."""
    axes = dict(grid.axes)
    for label in axes.keys() & starts_m.keys():
        fraction, exponent = math.frexp(axes[label].spacing_m)
        spacing_m = math.ldexp(round(fraction * 2**SPACING_BITS), exponent - SPACING_BITS)
        offset_m = axes[label].offset_m if (start_m := starts_m[label]) is None else start_m
        axes[label] = axes[label]._replace(offset_m=offset_m, spacing_m=spacing_m)
    return Grid(grid.dims, axes)


def units_of(powers: Sequence[float]) -> str | None:
    """The SI unit that a record's `unitDimension` stands for."""
    pairs = zip(_BASE_UNITS, powers, strict=True)
    return " ".join(unit if power == 1 else f"{unit}^{power:g}" for unit, power in pairs if power) or None


def dtype_in_si(stored: Any, unit_si: float) -> np.dtype[Any]:
    """A code has units of its own because the values in SI units may be beyond the range of float32."""
    dtype: np.dtype[Any] = np.dtype(stored)
    return dtype if unit_si == 1 else np.result_type(dtype, np.float64)


def column_dtype(record: str, stored: Any, unit_si: float) -> np.dtype[Any]:
    """A position has double precision, since its offset may be far larger than it."""
    return np.dtype(float) if record == POSITION else dtype_in_si(stored, unit_si)


def in_si(values: NDArray[Any], unit_si: float) -> NDArray[Any]:
    return values if unit_si == 1 else values * np.float64(unit_si)
