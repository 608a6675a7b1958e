"""The way back from the elements of a virtual array to those of the simulation's array."""

from collections.abc import Sequence
from dataclasses import dataclass


@dataclass(frozen=True)
class Origin:
    """Where the elements of a virtual array lie in the simulation's array."""

    ranges: tuple[range, ...]
    """The indices taken, on each axis of the global array."""
    axes: tuple[int | None, ...]
    """The global axis behind each spatial axis of the virtual array. None for an added one."""

    @property
    def places(self) -> tuple[range | None, ...]:
        """The global indices along each spatial axis of the virtual array."""
        return tuple(None if axis is None else self.ranges[axis] for axis in self.axes)

    def locate(self, position: Sequence[int]) -> tuple[int, ...]:
        """The global index of an element. Neither has a time axis."""
        along = dict(zip(self.axes, position, strict=True))
        return tuple(indices[along.get(axis, 0)] for axis, indices in enumerate(self.ranges))

    def part(self, key: Sequence[slice], axes: Sequence[int | None]) -> "Origin":
        """Returns the origin of the slice `key` of the virtual array, with its axes arranged as in `axes`."""
        along = dict(zip(self.axes, key, strict=True))
        return Origin(
            tuple(indices[along.get(axis, slice(None))] for axis, indices in enumerate(self.ranges)),
            tuple(None if n is None else self.axes[n] for n in axes),
        )
