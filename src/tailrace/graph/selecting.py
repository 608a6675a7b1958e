"""Turns coordinates into indices, by the rules of xarray's `sel`."""

from numbers import Real
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.graph.calls import constant
from tailrace.graph.labelling import Axis

ROUNDING = 1e-9
"""A coordinate matches a number that differs from it by this share of the axis' extent."""


def index_of(axis: Axis, wanted: Any, method: str | None, tolerance: float | None) -> Any:
    """An integer, a slice or a list of integers, for one coordinate, a slice of them or a list of them."""
    if method not in (None, "nearest") or (tolerance is not None and method is None):
        raise ValueError('the only method of sel is "nearest", and a tolerance needs that method')
    if axis.coords is None:
        raise ValueError(
            f"the axis {axis.name!r} has no coordinates here: choose by index with isel, or select before "
            "the operation that dropped them; a simulation declares them with Block(..., coords=)"
        )
    if isinstance(wanted, slice):
        return _between(axis.name, axis.coords, wanted)
    labels = constant(wanted)
    if labels.ndim > 1 or labels.dtype == bool:
        raise TypeError("sel takes a coordinate, a slice or a flat list of them; isel takes a mask")
    found = [_find(axis.name, axis.coords, label, method, tolerance) for label in labels.ravel().tolist()]
    return found if labels.ndim else found[0]


def _find(name: str | None, coords: NDArray[Any], label: Any, method: str | None, tolerance: Any) -> int:
    if coords.dtype.kind == "U" or not isinstance(label, Real):
        matches = [n for n, each in enumerate(coords.tolist()) if each == label]
        advice = f"it runs from {coords[0].item()!r} to {coords[-1].item()!r}"
    else:
        distances = abs(coords - float(label))
        # Of two coordinates that are equally near, xarray takes the larger.
        nearest = coords[np.lexsort((-coords, distances))[0]]
        reach = ROUNDING * np.ptp(coords) if method is None else np.inf if tolerance is None else tolerance
        matches = np.flatnonzero((coords == nearest) & (distances <= reach)).tolist()
        advice = f"the nearest is {nearest}" + ', which method="nearest" would take' * (method is None)
    if not matches:
        raise KeyError(f"the axis {name!r} has no coordinate {label!r}: {advice}")
    if len(matches) > 1:
        raise KeyError(f"the axis {name!r} has the coordinate {label!r} more than once: choose with isel")
    return matches[0]


def _between(name: str | None, coords: NDArray[Any], wanted: slice) -> slice:
    """Both ends are included, and they are given in the axis' own direction."""
    rising = bool((coords[1:] >= coords[:-1]).all())
    if coords.dtype.kind == "U" or not (rising or (coords[1:] <= coords[:-1]).all()):
        raise ValueError(
            f"the coordinates of {name!r} are not numbers in order, so a slice of them has no meaning: "
            "pass a list, or use isel"
        )
    if not all(end is None or isinstance(end, Real) for end in (wanted.start, wanted.stop)):
        raise TypeError(f"the ends of a slice of {name!r} must be plain numbers; use np.where for others")
    if wanted.step is not None and wanted.step < 1:
        raise ValueError("the step of a slice in sel counts indices, and must be 1 or more")
    low, high = (wanted.start, wanted.stop) if rising else (wanted.stop, wanted.start)
    inside = np.flatnonzero(
        (coords >= (-np.inf if low is None else low)) & (coords <= (np.inf if high is None else high))
    )
    if not inside.size:
        raise IndexError(
            f"no coordinate of {name!r} lies from {wanted.start} to {wanted.stop}: "
            f"they run from {coords[0]} to {coords[-1]}, and a slice must run the same way"
        )
    return slice(int(inside[0]), int(inside[-1]) + 1, wanted.step)
