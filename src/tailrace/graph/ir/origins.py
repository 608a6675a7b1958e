"""The way back from the elements of a virtual array to those of the simulation's array."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from statistics import median
from typing import Any

import numpy as np
from numpy.typing import NDArray


def _centre(terms: Sequence[range]) -> range:
    """Where a stencil of these slices of one axis lies. Without a centre, it is the first slice."""
    first = terms[0]
    if any(len(term) != len(first) or (len(term) > 1 and term.step != first.step) for term in terms):
        return first
    start = median({term.start for term in terms})
    # No slice has the cells between two probes.
    if start % 1 or not any(int(start) in term for term in terms):
        return first
    return range(int(start), int(start) + first.stop - first.start, first.step)


@dataclass(frozen=True, eq=False)
class Place:
    """Where one axis of a virtual array lies in the simulation's array."""

    axis: int
    indices: range
    axis_by_array: Mapping[str, int]
    """By the name of each simulated array that lies along this axis: which of that array's axes it is."""
    rolled: NDArray[Any] | None = None
    """If a roll has moved the elements: the indices that they came from."""

    @property
    def sources(self) -> range | NDArray[Any]:
        """The index that each element came from."""
        return self.indices if self.rolled is None else self.rolled

    def is_like(self, other: "Place") -> bool:
        """Whether both take the same indices of the same axis, whichever of their arrays has it."""
        own, others = self.axis_by_array, other.axis_by_array
        is_crossed = any(others.get(array, axis) != axis for array, axis in own.items())
        if is_crossed or set(own.values()).isdisjoint(others.values()):
            return False
        if self.rolled is None and other.rolled is None:
            return self.indices == other.indices
        return self._is_rolled_like(other)

    def _is_rolled_like(self, other: "Place") -> bool:
        return not (self.rolled is None or other.rolled is None) and np.array_equal(self.rolled, other.rolled)

    def beside(self, other: "Place") -> "Place":
        """As in `Origin`."""
        rolled = self.rolled if self._is_rolled_like(other) else None
        own = self.axis_by_array
        return replace(self, axis_by_array={**own, **other.axis_by_array, **own}, rolled=rolled)

    @staticmethod
    def among(places: Sequence["Place"]) -> "Place":
        """As in `Origin`."""
        arrays = places[0].axis_by_array.items()
        own = [place.indices for place in places if place.axis_by_array.items() & arrays]
        return replace(reduce(Place.beside, places), indices=_centre(own))

    def after_roll(self, distance: int) -> "Place":
        return replace(self, rolled=np.roll(self.sources, distance))


@dataclass(frozen=True)
class Origin:
    """Where the elements of a virtual array lie in the simulation's array."""

    array: str = field(compare=False, repr=False)
    """The name of that array."""
    ranges: tuple[range, ...]
    """The indices taken, on each axis of the global array."""
    axes: tuple[int | None, ...]
    """The global axis behind each spatial axis of the virtual array. None for an added one."""
    rolled: Mapping[int, NDArray[Any]] = field(default_factory=dict, compare=False, repr=False)
    """By global axis along which a roll has moved the elements: the indices that they came from."""

    @property
    def places(self) -> tuple[Place | None, ...]:
        """The global indices along each spatial axis of the virtual array."""
        return tuple(
            None
            if axis is None
            else Place(axis, self.ranges[axis], {self.array: axis}, self.rolled.get(axis))
            for axis in self.axes
        )

    def locate(self, position: Sequence[int]) -> tuple[int, ...]:
        """The global index of an element. Neither has a time axis."""
        along = dict(zip(self.axes, position, strict=True))
        return tuple(
            int(self.rolled.get(axis, indices)[along.get(axis, 0)])
            for axis, indices in enumerate(self.ranges)
        )

    def after_roll(self, n: int, distance: int) -> "Origin":
        if (axis := self.axes[n]) is None:
            return self
        moved = np.roll(self.rolled.get(axis, self.ranges[axis]), distance)
        return replace(self, rolled={**self.rolled, axis: moved})

    def beside(self, other: "Origin") -> "Origin":
        """The origin of the two's combination. Where their rolls differ, that is a stencil's centre."""
        # Arrays number their axes differently, so the virtual array's axes pair them up. An axis that an
        # index has taken out has a partner only where an array of the same rank was given the same index.
        is_same_rank = len(self.ranges) == len(other.ranges)
        paired = {n: n for n in self.rolled if is_same_rank and self.ranges[n] == other.ranges[n]}
        paired |= {n: m for n, m in zip(self.axes, other.axes, strict=True) if not (n is None or m is None)}
        alike = {
            n: own
            for n, own in self.rolled.items()
            if n not in paired or np.array_equal(own, other.rolled.get(paired[n], ()))
        }
        return replace(self, rolled=alike)

    @staticmethod
    def among(origins: Sequence["Origin"]) -> "Origin":
        """The origin of several's combination, which is the centre of the first array's slices."""
        own = [origin.ranges for origin in origins if origin.array == origins[0].array]
        return replace(reduce(Origin.beside, origins), ranges=tuple(map(_centre, zip(*own, strict=True))))

    def part(self, key: Sequence[slice], axes: Sequence[int | None]) -> "Origin":
        """Returns the origin of the slice `key` of the virtual array, with its axes arranged as in `axes`."""
        along = dict(zip(self.axes, key, strict=True))
        return Origin(
            self.array,
            tuple(indices[along.get(axis, slice(None))] for axis, indices in enumerate(self.ranges)),
            tuple(None if n is None else self.axes[n] for n in axes),
            {axis: indices[along.get(axis, slice(None))] for axis, indices in self.rolled.items()},
        )
