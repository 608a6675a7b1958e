"""Watching an array for values beyond a level."""

import math
from collections import defaultdict
from functools import partial
from numbers import Real
from typing import Any

import numpy as np

from tailrace.analyses.arguments import require_numbers
from tailrace.analyses.peaks import Finding, Levels
from tailrace.analyses.values import Alert
from tailrace.executor.kernels.ranges import unless_out_of_range
from tailrace.graph import VirtualArray
from tailrace.graph.blockwise.calls import Searched, called
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.state.public_calls import public_call


@public_call
def alert(x: VirtualArray, above: float | None = None, below: float | None = None) -> VirtualArray:
    """An `Alert` for each step. It fires if an element is over `above`, under `below`, NaN or infinite.

    With neither level it watches for NaN and infinity alone, and the peak is the largest magnitude.
    """
    require_numbers("alert", x)
    if x.dtype.kind == "c":
        raise TypeError("complex numbers have no order: watch abs(x), x.real or x.imag")
    for name, level in ("above", above), ("below", below):
        if level is not None and (not isinstance(level, Real) or math.isnan(level)):
            raise ValueError(
                f"`{name}` must be one real number, not {level!r}: "
                f"for a level that varies, write alert(x - level, {name}=0)"
            )
    if above is not None and below is not None and below > above:
        raise ValueError(
            f"every number is above {above} or below {below}: swap the levels, or for the values between "
            f"them write alert((x > {above}) & (x < {below}), above=0)"
        )
    watched = x.with_wide_range()
    if watched.dtype != x.dtype:  # The levels are still rounded as in `x > above`, where they can be.
        above, below = (level and _in_range(level, x.dtype) for level in (above, below))
    levels = Levels.over(watched.dtype, above, below)
    if x.ragged:
        return _watch_rows(levels, watched)
    has_coords = bool(x.labels.coords)
    announce = partial(_announce, levels, _Locator(x))
    if not has_coords:  # It then need not wait for the step's shift.
        announce = partial(announce, ())
    search, spec = partial(_search, levels), levels.summary_spec
    return x.derive(Searched(watched.expression, search, spec, levels.merge, announce, has_coords).view())


def _watch_rows(watch: Levels, column: VirtualArray) -> VirtualArray:
    real = column.astype(watch.dtype)
    compared = real if column.dtype.kind == "f" else column
    count = (~((compared >= watch.low) & (compared <= watch.high))).sum()
    figures: list[VirtualArray] = [real.min(initial=math.inf), real.max(initial=-math.inf), count]
    return figures[0].derive(called(partial(_announce_rows, watch), *(x.expression for x in figures)))


def _announce_rows(watch: Levels, lowest: float, highest: float, count: int) -> Alert:
    """Particles have no index. A step without any is quiet, and has no peak."""
    if lowest > highest:
        return Alert(False, 0, math.nan, (), (), -math.inf)
    peak = watch.search(np.array([lowest, highest]), (0,)).peak
    return Alert(bool(count), int(count), float(peak), (), (), watch.excess(peak))


def _in_range(level: float, dtype: np.dtype[Any]) -> float:
    with np.errstate(all="ignore"):
        return float(unless_out_of_range(dtype.type(level), np.float64(level)))


def _in_global_order(x: VirtualArray) -> list[int]:
    """The axes of one step. Those that the simulation's array has too change places to be in its order.

    If `x` is made of several arrays, that is the one which has most of them.
    """
    by_array: dict[str, dict[int, int]] = defaultdict(dict)
    for n, place in enumerate(x.places):
        for array, axis in place.axis_by_array.items() if place else ():
            by_array[array][n] = axis
    known = max(by_array.values(), key=len, default={})
    in_order = iter(sorted(known, key=known.__getitem__))
    return [next(in_order) if n in known else n for n in range(len(x.places))]


class _Locator:
    """Turns a position in the watched array into the simulation's indices and coordinates."""

    def __init__(self, x: VirtualArray) -> None:
        self._origin, self._labels = x.origin, x.labels
        self._places = [
            place.sources if place and rolled is None else rolled
            for place, rolled in zip(x.places, x.rolled_places, strict=True)
        ]
        self._order = _in_global_order(x)

    def index(self, position: tuple[int, ...]) -> tuple[tuple[int, ...], tuple[bool, ...]]:
        """An alert's `index` and `is_global`."""
        own = [n if place is None else int(place[n]) for place, n in zip(self._places, position, strict=True)]
        if self._origin is None:
            return tuple(own[n] for n in self._order), tuple(self._places[n] is not None for n in self._order)
        by_axis = dict(zip(self._origin.axes, own, strict=True))
        index = tuple(by_axis.get(axis, n) for axis, n in enumerate(self._origin.locate(position)))
        return index, (True,) * len(index)

    def coords(self, position: tuple[int, ...], shift: Shift) -> dict[str, Any]:
        labels = self._labels
        declared: dict[str, Any] = {
            dim: labels.coords[dim][n]
            for dim, n in zip(labels.dims, position, strict=True)
            if dim in labels.coords
        }
        return declared | {dim: declared[dim] + distance for dim, distance in shift if labels.moves(dim)}


def _search(watch: Levels, start: tuple[int, ...], piece: Any) -> Finding:
    return watch.search(piece, start)


def _announce(watch: Levels, locator: _Locator, shift: Shift, *findings: Finding) -> Alert:
    count, peak, position = watch.merge(*findings)
    coords = locator.coords(position, shift)
    return Alert(count > 0, count, float(peak), *locator.index(position), watch.excess(peak), coords)
