"""What openPMD's attributes mean. Files and the ADIOS2 engine go by this, and so give the same arrays."""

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
_BASE_UNITS = ("m", "kg", "s", "A", "K", "mol", "cd")


class Axis(NamedTuple):
    first_m: float
    spacing_m: float
    length: int

    def coords(self) -> NDArray[np.float64]:
        return self.first_m + np.arange(self.length) * self.spacing_m


class Grid(NamedTuple):
    dims: tuple[str, ...]
    """A mesh in cylindrical geometry has a first axis without a label, which counts its modes."""
    axes: dict[str, Axis]


def grid_of(mesh: Mapping[str, Any], position: Sequence[float], shape: Sequence[int]) -> Grid:
    """`mesh` has the record's attributes, and `position` is the component's place within a cell."""
    labels = [str(label) for label in np.ravel(mesh["axisLabels"])]
    offsets, spacings, scales, positions = (
        np.broadcast_to(np.ravel(numbers)[-len(labels) :], len(labels)).astype(float).tolist()
        for numbers in (mesh["gridGlobalOffset"], mesh["gridSpacing"], mesh["gridUnitSI"], position)
    )
    described = list(zip(labels, offsets, spacings, scales, positions, strict=True))
    if np.ravel(mesh.get("dataOrder", "C"))[0] == "F":  # The attributes then list the fastest axis first.
        described.reverse()
    axes = {
        label: Axis((offset + within * spacing) * scale, spacing * scale, length)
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
            new = later[name].axes.get(label, Axis(np.nan, np.nan, 0))
            shift = moved.setdefault(label, new.first_m - old.first_m)
            error_m = abs(new.first_m - old.first_m - shift) + abs(new.spacing_m - old.spacing_m) * old.length
            if not error_m <= SAME_PLACE_CELLS * abs(old.spacing_m):
                deformed.add(label)
    return {label: shift for label, shift in moved.items() if shift} | dict.fromkeys(deformed)


def units_of(powers: Sequence[float]) -> str | None:
    """The SI unit that a record's `unitDimension` stands for."""
    pairs = zip(_BASE_UNITS, powers, strict=True)
    return " ".join(unit if power == 1 else f"{unit}^{power:g}" for unit, power in pairs if power) or None


def dtype_in_si(stored: Any, unit_si: float) -> np.dtype[Any]:
    dtype: np.dtype[Any] = np.dtype(stored)
    return dtype if unit_si == 1 else np.result_type(dtype, 1.0)


def column_dtype(record: str, stored: Any, unit_si: float) -> np.dtype[Any]:
    """A position has double precision, since its offset may be far larger than it."""
    return np.dtype(float) if record == POSITION else dtype_in_si(stored, unit_si)


def in_si(values: NDArray[Any], unit_si: float) -> NDArray[Any]:
    return values if unit_si == 1 else values * float(unit_si)
