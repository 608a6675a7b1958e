"""How axis names, coordinates and units follow the operations on a virtual array.

A label that an operation would make untrue is dropped, so a label that remains can be trusted.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import wraps
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.coordinates import ROUNDING, canonical, unit_in
from tailrace.protocol.arrays.labels import MOST_COORDINATES, Labels

KEEP_UNITS = {
    getattr(np, name)
    for names in (
        "add subtract negative positive absolute fabs conjugate real imag maximum minimum fmax fmin where",
        "clip round around nan_to_num copy sum mean std min max amin amax ptp median percentile quantile",
        "nansum nanmean nanstd nanmin nanmax nanmedian nanpercentile nanquantile cumsum diff sort unwrap",
        "take concatenate stack roll pad reshape ravel transpose swapaxes moveaxis flip expand_dims squeeze",
        "repeat broadcast_to",
    )
    for name in names.split()
} | {np.fft.fftshift, np.fft.ifftshift}
"""The functions whose result has the unit that their operands share."""


@dataclass(frozen=True, eq=False)
class Axis:
    name: str | None = None
    coords: NDArray[Any] | None = None
    units: str | None = None
    unrolled: NDArray[Any] | None = None
    """The coordinates before a roll moved them with the data. A stencil of several rolls has these."""
    rolled_places: NDArray[Any] | None = None
    """After a roll: the index in the simulation's array that each element came from."""
    taken_from: NDArray[Any] | None = None
    """After an index or a roll: the coordinates of the whole axis."""
    made_from: "Axis | None" = None
    """For maths on `x.coords`, which pairs by position: the axis whose coordinates those were."""
    stencil: tuple[NDArray[Any], ...] = ()
    """If it combines different slices of the axis: the coordinates of each, before any roll."""
    is_fixed: bool = False
    """Whether its coordinates stay as they are when a window moves along an axis of this name."""

    def take(self, key: Any) -> "Axis":
        coords, unrolled, places = (
            None if values is None else values[key]
            for values in (self.coords, self.unrolled, self.rolled_places)
        )
        stencil = tuple(term[key] for term in self.stencil)
        return Axis(self.name, coords, self.units, unrolled, places, self.whole, None, stencil, self.is_fixed)

    def name_only(self) -> "Axis":
        return Axis(self.name)

    def rolled(self, distance: int, places: range | NDArray[Any] | None) -> "Axis":
        """`places` are the axis' indices in the simulation's array, unless it knows an earlier roll's."""
        before = places if self.rolled_places is None else self.rolled_places
        coords, moved = (
            None if values is None else np.roll(values, distance) for values in (self.coords, before)
        )
        return replace(
            self,
            coords=coords,
            unrolled=self.at_rest,
            rolled_places=moved,
            taken_from=self.whole,
            made_from=None,
        )

    @property
    def at_rest(self) -> NDArray[Any] | None:
        return self.coords if self.unrolled is None else self.unrolled

    @property
    def terms(self) -> tuple[NDArray[Any], ...]:
        """The coordinates of all the slices that it is made of."""
        return self.stencil or (() if self.at_rest is None else (self.at_rest,))

    @property
    def whole(self) -> NDArray[Any] | None:
        return self.coords if self.taken_from is None else self.taken_from

    def is_shift_of(self, other: "Axis") -> bool:
        """Whether the two are parts of one axis that do not run against each other, as a stencil's are."""
        a, b = self.at_rest, other.at_rest
        if a is None or b is None or not same_coordinates(self.whole, other.whole):
            return False
        opposed = any(
            (up[1:] > up[:-1]).all() and (down[1:] < down[:-1]).all() for up, down in ((a, b), (b, a))
        )
        is_shuffled = same_coordinates(np.sort(a), np.sort(b)) and not self._is_rotation_of(other)
        return same_coordinates(a, b) or not (is_shuffled or (opposed and len(a) > 2))

    def _is_rotation_of(self, other: "Axis") -> bool:
        """Whether both are all of a periodic axis, as in `x.isel(theta=(n + 1) % len(n))` and `x`."""
        a, b, whole = self.at_rest, other.at_rest, self.whole
        assert a is not None and b is not None and whole is not None
        return len(a) == len(whole) > 2 and same_coordinates(np.roll(a, -int(np.argmax(a == b[0]))), b)


def same_coordinates(a: Any, b: Any) -> bool:
    """Floats may differ by rounding, as long as that is far less than the distance to a neighbour."""
    if a is b or np.array_equal(a, b):
        return True
    if a.shape != b.shape or {a.dtype.kind, b.dtype.kind} not in ({"f"}, {"f", "i"}):
        return False
    spacing = abs(np.gradient(a)) if len(a) > 1 else np.inf
    return bool((abs(a - b) <= np.minimum(ROUNDING * abs(a).max(), spacing / 100)).all())


def _agreed(values: Iterable[Any], same: Callable[[Any, Any], bool] = np.array_equal) -> Any:
    """The value that all have, leaving out None. If they differ, None."""
    first, *others = [value for value in values if value is not None] or [None]
    return first if all(other is first or same(first, other) for other in others) else None


def _in_order(axes: Sequence[Axis]) -> list[NDArray[Any]]:
    """The axes' different terms, by their first coordinates."""
    longest, *others = sorted((axis.terms for axis in axes), key=len, reverse=True)
    terms = sorted(longest, key=_first)
    for term in chain(*others):
        n = bisect_left(terms, _first(term), key=_first)
        if not any(same_coordinates(term, other) for other in terms[max(0, n - 1) : n + 1]):
            terms.insert(n, term)
    return terms


def _first(coords: NDArray[Any]) -> list[Any]:
    return [] if coords.dtype.kind == "U" else [*coords[:1].tolist(), *coords[-1:].tolist()]


def _middle(terms: Sequence[NDArray[Any]], whole: NDArray[Any] | None) -> NDArray[Any] | None:
    """Where a stencil lies: at the term that has as many others on either side, if there is one.

    If one term is the whole axis, the others have wrapped around, and it is that one.
    """
    if whole is not None and len(whole) == len(terms[0]) and any(same_coordinates(t, whole) for t in terms):
        return whole
    low, middle, high = terms[0], terms[len(terms) // 2], terms[-1]
    if len(terms) % 2 == 0 or any(term.dtype.kind == "U" for term in (low, middle, high)):
        return None
    return middle if ((low <= middle) & (middle <= high)).all() else None


def _minding_shifts(combine: Callable[[Sequence[Axis]], Axis]) -> Callable[[Sequence[Axis]], Axis]:
    """Makes a combination of fixed axes fixed. One of fixed and movable axes has no true coordinates."""

    @wraps(combine)
    def combined(axes: Sequence[Axis]) -> Axis:
        axis, kinds = combine(axes), {part.is_fixed for part in axes if part.terms}
        if True not in kinds:
            return axis
        return axis.name_only() if False in kinds else replace(axis, is_fixed=True)

    return combined


@_minding_shifts
def common(axes: Sequence[Axis]) -> Axis:
    """The labels of an axis along which several arrays are combined element by element.

    They do not depend on the order in which a sum's terms are written.
    """
    combined = shared(axes)
    if combined.name is None or len(terms := _in_order(axes)) < 2:
        return combined
    made_of = [axis for axis in axes if axis.terms]
    units, whole = _agreed(a.units for a in made_of), _agreed((a.whole for a in made_of), same_coordinates)
    middle = _middle(terms, whole) if len({axis.units for axis in made_of}) == 1 else None
    if middle is None or combined.at_rest is None or not same_coordinates(middle, combined.at_rest):
        combined = Axis(combined.name, middle, units, None, combined.rolled_places, whole)
    return replace(combined, stencil=tuple(terms))


@_minding_shifts
def shared(axes: Sequence[Axis]) -> Axis:
    """The labels that those of the axes which have coordinates agree on."""
    rolls = [axis.rolled_places for axis in axes]
    places = None if any(roll is None for roll in rolls) else _agreed(rolls)
    name = _agreed(axis.name for axis in axes)
    located = [axis for axis in axes if axis.coords is not None]
    if name is None or len({axis.units for axis in located}) != 1:
        return Axis(name, rolled_places=places)
    coords, unrolled, whole = (
        _agreed((getattr(axis, field) for axis in located), same_coordinates)
        for field in ("coords", "at_rest", "whole")
    )
    if coords is None:
        return Axis(name, unrolled, located[0].units, None, places, whole)
    if all(axis.unrolled is None for axis in located):
        return Axis(name, coords, located[0].units, None, places, whole)
    if len(located) < len(axes) and places is None:  # Nothing says whether the others were rolled too.
        return Axis(name)
    return Axis(name, coords, located[0].units, _agreed(a.unrolled for a in located), _agreed(rolls), whole)


@_minding_shifts
def end_to_end(axes: Sequence[Axis]) -> Axis:
    """The labels of an axis along which several arrays are joined."""
    parts = [axis.coords for axis in axes if axis.coords is not None]
    alike = len({(axis.name, axis.units) for axis in axes}) == 1
    if not alike or len(parts) < len(axes) or len({part.dtype.kind == "U" for part in parts}) > 1:
        return Axis(_agreed(axis.name for axis in axes))
    whole = _agreed(axis.whole for axis in axes)
    return Axis(axes[0].name, np.concatenate(parts), axes[0].units, taken_from=whole)


def distinct(axes: Iterable[Axis]) -> tuple[Axis, ...]:
    """Drops the labels of axes that share a name, as in an outer product, since it would identify neither."""
    axes = tuple(axes)
    counts = Counter(axis.name for axis in axes)
    return tuple(axis if axis.name is None or counts[axis.name] == 1 else Axis() for axis in axes)


def of_result(operands: Sequence[tuple[Axis, int, bool]], length: int) -> Axis:
    """The labels of an axis where operands meet, from each one's labels, length and whether it is constant.

    An axis that is broadcast does not count. Nor does a constant's, unless no other array has the axis.
    """
    full = [(axis, is_constant) for axis, size, is_constant in operands if size == length]
    return common([axis for axis, is_constant in full if not is_constant] or [axis for axis, _ in full])


def without_doubtful(
    axes: Sequence[Axis], shape: Sequence[int], frames: Sequence[Sequence[Axis]]
) -> list[Axis]:
    """A result's labels, less those that may have met the wrong axis.

    `frames` has the axes of each operand with as many. An axis that none of those names takes its label from
    an operand with fewer, which meets it by position.
    If another nameless axis is as long, nothing says that the label is not that one's.
    """
    nameless = {length for axis, length in zip(axes, shape, strict=True) if axis.name is None} - {1}
    return [
        Axis()
        if axis.name and shape[n] in nameless and {frame[n].name for frame in frames} == {None}
        else axis
        for n, axis in enumerate(axes)
    ]


def indexed(axes: Sequence[Axis], items: Sequence[Any]) -> list[Axis]:
    """The labels after a basic index that has an item for every axis."""
    unused = iter(axes)
    pairs = [(Axis(), slice(None)) if item is None else (next(unused), item) for item in items]
    return [axis.take(item) for axis, item in pairs if isinstance(item, slice)]


def from_plain(labels: Labels, shape: Sequence[int] | None = None) -> list[Axis]:
    """With a `shape`, it checks that the labels fit an array of that shape."""
    axes = [
        Axis(name, np.array(labels.coords[name]), labels.coord_units.get(name), is_fixed=name in labels.fixed)
        if name is not None and name in labels.coords
        else Axis(name)
        for name in labels.dims
    ]
    if shape is not None and (
        len(axes) != len(shape)
        or any(axis.coords is not None and len(axis.coords) != n for axis, n in zip(axes, shape, strict=True))
    ):
        raise ValueError(f"the labels of the axes {labels.dims} do not fit a step of the shape {shape}")
    return axes


def of_constant(x: Any, dim: Any) -> Axis:
    """The labels of one dimension of an `xarray.DataArray` or an `AxisArray`. Dates are left out."""
    if dim in getattr(x, "coords", ()) and (coords := canonical(x[dim])).dtype.kind in "iufU":
        return Axis(str(dim), coords, unit_in(x[dim].attrs))
    return Axis(str(dim), made_from=getattr(x, "made_from", None))


def to_plain(axes: Sequence[Axis], units: str | None) -> Labels:
    located = [
        (axis.name, axis.coords, axis.units)
        for axis in axes
        if axis.name is not None and axis.coords is not None and len(axis.coords) <= MOST_COORDINATES
    ]
    return Labels(
        tuple(axis.name for axis in axes),
        {name: tuple(coords.tolist()) for name, coords, _ in located},
        units,
        {name: unit for name, _, unit in located if unit is not None},
        tuple(axis.name for axis in axes if axis.name and axis.is_fixed),
    )
