"""Turns coordinates into indices. pandas looks them up, as it does for xarray's `sel`.

It is imported on first use, since that takes a third of a second.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.graph.rules.calls import constant
from tailrace.graph.rules.labelling import Axis, same_coordinates
from tailrace.protocol.arrays.coordinates import canonical

CELL_ROUNDING = 1e-9
"""A share of one cell's width, and not of the axis' extent, since the cells may differ by many orders."""


def index_of(axis: Axis, wanted: Any, method: str | None, tolerance: float | None) -> Any:
    """An integer, a slice or an array of integers, for one coordinate, a slice of them or a list of them."""
    if axis.coords is None:
        raise ValueError(
            f"the axis {axis.name!r} has no coordinates here: choose by index with isel, or select before "
            "the operation that dropped them; a simulation declares them with Block(..., coords=)"
        )
    if isinstance(wanted, slice):
        if method is not None or tolerance is not None:
            raise ValueError(
                "a slice takes all that lies between its ends: leave `method` and `tolerance` out"
            )
        return _between(axis.name, axis.coords, wanted)
    labels = constant(wanted)
    if labels.ndim > 1:
        raise TypeError("sel takes a coordinate, a slice, a flat list of coordinates, or a mask")
    if labels.dtype == bool and labels.ndim:
        return labels
    flat = _as_declared(labels.ravel(), axis.coords)
    found = _find(axis.name, axis.coords, flat if method else _snapped(flat, axis.coords), method, tolerance)
    return found if labels.ndim else int(found[0])


def cover(coords: NDArray[Any], wanted: NDArray[Any]) -> NDArray[Any] | None:
    """Where the wanted coordinates lie among `coords`, if each is there once, to within rounding."""
    are_numbers = "U" not in (coords.dtype.kind, wanted.dtype.kind)
    try:
        found = _find(None, coords, wanted, "nearest" if are_numbers else None, None)
    except KeyError:
        return None
    return found if same_coordinates(coords[found], wanted) else None


def _as_declared(labels: NDArray[Any], coords: NDArray[Any]) -> NDArray[Any]:
    """On an axis with no more digits than float32 has, a number that rounds to a coordinate stands for it."""
    if not labels.dtype.kind == coords.dtype.kind == "f":
        return labels
    with np.errstate(over="ignore"):
        if not np.array_equal(canonical(coords.astype(np.float32)), coords):
            return labels
        rounded = canonical(labels.astype(np.float32))
    return np.where(np.isin(rounded, coords), rounded, labels)


def _snapped(labels: NDArray[Any], coords: NDArray[Any]) -> NDArray[Any]:
    """A number stands for a coordinate that it misses only by rounding, as 0.3 does for 3 * 0.1."""
    if coords.dtype.kind != "f" or labels.dtype.kind not in "iuf" or len(ordered := np.unique(coords)) < 2:
        return labels
    after = np.searchsorted(ordered, labels).clip(1, len(ordered) - 1)
    low, high = ordered[after - 1], ordered[after]
    nearest = np.where(labels - low < high - labels, low, high)
    return np.where(abs(labels - nearest) <= CELL_ROUNDING * (high - low), nearest, labels)


def _find(name: str | None, coords: NDArray[Any], labels: Any, method: Any, tolerance: Any) -> NDArray[Any]:
    import pandas as pd

    distinct, places, counts = np.unique(coords, return_index=True, return_counts=True)
    # pandas can find the nearest only on an axis that is in order. Its other methods follow the axis' order.
    order = np.arange(len(places)) if method == "nearest" else np.argsort(places)
    found = pd.Index(distinct[order]).get_indexer(pd.Index(labels), method, tolerance=tolerance)
    if (found < 0).any():
        label = labels[found < 0].tolist()[0]
        if coords.dtype.kind == "U" or labels.dtype.kind not in "iuf":
            advice = f"it runs from {coords[0].item()!r} to {coords[-1].item()!r}"
        else:
            advice = f"the nearest is {coords[abs(coords - float(label)).argmin()]}"
            advice += ', which method="nearest" would take' * (method is None)
        raise KeyError(f"the axis {name!r} has no coordinate {label!r}: {advice}")
    if (repeated := counts[order[found]] > 1).any():
        label = labels[repeated].tolist()[0]
        raise KeyError(f"the axis {name!r} has the coordinate {label!r} more than once: choose with isel")
    return np.asarray(places[order[found]])


def _between(name: str | None, coords: NDArray[Any], wanted: slice) -> slice:
    """Both ends are included, and they are given in the axis' own direction."""
    import pandas as pd

    ends = [None if end is None else _end(name, coords, end) for end in (wanted.start, wanted.stop)]
    if len(coords) == 1 and None not in ends:  # One point has no direction.
        ends.sort()
    try:
        inside: slice = pd.Index(coords).slice_indexer(ends[0], ends[1], wanted.step)
    except KeyError:
        raise ValueError(
            f"the coordinates of {name!r} are not numbers in order, so each end of a slice must be among "
            "them, once: pass a list, or use isel"
        ) from None
    if not range(len(coords))[inside]:
        raise IndexError(
            f"no coordinate of {name!r} lies from {wanted.start} to {wanted.stop}: "
            f"they run from {coords[0]} to {coords[-1]}, and a slice must run the same way"
        )
    return inside


def _end(name: str | None, coords: NDArray[Any], given: Any) -> Any:
    is_text = coords.dtype.kind == "U"
    if np.ndim(given) or (end := constant(given)).dtype.kind not in ("U" if is_text else "iuf"):
        kind = "text" if is_text else "plain numbers; use np.where for others"
        raise TypeError(f"the ends of a slice of {name!r} must be {kind}")
    is_rounded = end.dtype.kind == coords.dtype.kind == "f" and _has_to_do_with_float32(end, coords)
    return (_as_declared(end.ravel(), coords) if is_rounded else end).item()


@np.errstate(over="ignore")
def _has_to_do_with_float32(end: NDArray[Any], coords: NDArray[Any]) -> bool:
    """Whether the end is a float32 number, or some coordinate looks like the decimal form of one.

    Short decimals such as 0.1 say nothing of the declared type, so an end beside one is compared exactly.
    """
    inexact = coords[coords.astype(np.float32) != coords]
    return bool(end.astype(np.float32) == end) or any(float(f"{value:.6g}") != value for value in inexact)
