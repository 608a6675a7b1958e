"""How axis names, coordinates and units follow the operations on a virtual array.

A label that an operation would make untrue is dropped, so a label that remains can be trusted.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.labels import MOST_COORDINATES, Labels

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

    def take(self, key: Any) -> "Axis":
        coords, unrolled, places = (
            None if each is None else each[key] for each in (self.coords, self.unrolled, self.rolled_places)
        )
        return Axis(self.name, coords, self.units, unrolled, places)

    def name_only(self) -> "Axis":
        return Axis(self.name)

    def rolled(self, distance: int, places: range | None) -> "Axis":
        """`places` are the axis' indices in the simulation's array, leaving aside any earlier roll."""
        before = places if self.rolled_places is None else self.rolled_places
        coords, moved = (None if each is None else np.roll(each, distance) for each in (self.coords, before))
        return Axis(self.name, coords, self.units, self.at_rest, moved)

    @property
    def at_rest(self) -> NDArray[Any] | None:
        return self.coords if self.unrolled is None else self.unrolled


def _agreed(values: Iterable[Any]) -> Any:
    """The value that all have, leaving out None. If they differ, None."""
    first, *others = [value for value in values if value is not None] or [None]
    return first if all(other is first or np.array_equal(other, first) for other in others) else None


def common(axes: Sequence[Axis]) -> Axis:
    """The labels of an axis along which several arrays are combined element by element."""
    rolls = [axis.rolled_places for axis in axes]
    places = None if any(each is None for each in rolls) else _agreed(rolls)
    name = _agreed(axis.name for axis in axes)
    if name is None or len({axis.units for axis in axes if axis.coords is not None}) > 1:
        return Axis(name, rolled_places=places)
    coords, at_rest = _agreed(axis.coords for axis in axes), _agreed(axis.at_rest for axis in axes)
    if coords is None or (places is None and any(each is not None for each in rolls)):
        coords = at_rest
    return Axis(name, coords, _agreed(axis.units for axis in axes), at_rest, places)


def end_to_end(axes: Sequence[Axis]) -> Axis:
    """The labels of an axis along which several arrays are joined."""
    parts = [axis.coords for axis in axes if axis.coords is not None]
    alike = len({(axis.name, axis.units) for axis in axes}) == 1
    if not alike or len(parts) < len(axes) or len({part.dtype.kind == "U" for part in parts}) > 1:
        return Axis(_agreed(axis.name for axis in axes))
    return Axis(axes[0].name, np.concatenate(parts), axes[0].units)


def distinct(axes: Iterable[Axis]) -> tuple[Axis, ...]:
    """Drops the labels of axes that share a name, as in an outer product, since it would identify neither."""
    axes = tuple(axes)
    counts = Counter(axis.name for axis in axes)
    return tuple(axis if axis.name is None or counts[axis.name] == 1 else Axis() for axis in axes)


def broadcast(operands: Sequence[tuple[Sequence[Axis], Sequence[int]]], shape: Sequence[int]) -> list[Axis]:
    """The labels of an elementwise result of some shape, from each operand's labels and shape."""
    return [
        common([axes[n] for axes, lengths in operands if len(lengths) >= -n and lengths[n] == shape[n]])
        for n in range(-len(shape), 0)
    ]


def refuse_crossed(operands: Sequence[tuple[Sequence[Axis], Sequence[int]]]) -> None:
    """Raises if pairing the axes by position, as NumPy does, and by name, as xarray does, would differ."""
    named = [
        {n - len(axes): axis.name for n, axis in enumerate(axes) if axis.name and lengths[n] > 1}
        for axes, lengths in operands
    ]
    for one in named:
        for other in named:
            if any(one.get(n, name) != name and name in one.values() for n, name in other.items()):
                raise ValueError(
                    f"the axes {tuple(one.values())} would meet the axes {tuple(other.values())}: transpose "
                    "one array to match the names, or pair the axes by position with y.labelled(None)"
                )


def indexed(axes: Sequence[Axis], items: Sequence[Any]) -> list[Axis]:
    """The labels after a basic index that has an item for every axis."""
    unused = iter(axes)
    pairs = [(Axis(), slice(None)) if item is None else (next(unused), item) for item in items]
    return [axis.take(item) for axis, item in pairs if isinstance(item, slice)]


def from_plain(labels: Labels, shape: Sequence[int] | None = None) -> list[Axis]:
    """With a `shape`, it checks that the labels fit an array of that shape."""
    axes = [
        Axis(name, np.array(labels.coords[name]), labels.coord_units.get(name))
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
    )
