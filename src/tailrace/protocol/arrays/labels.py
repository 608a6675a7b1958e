"""The names, coordinates and units of an array's axes, as plain data."""

from typing import TypeAlias

from msgspec import Struct

Coordinates: TypeAlias = tuple[float | int | str, ...]

TIME_DIM = "time"
"""The name of a virtual array's first axis, which no spatial axis may have."""
FREQUENCY = "frequency"
"""A spectrum's first axis. Its coordinates depend on the times, so they are an item of the value."""
MOST_COORDINATES = 1 << 16
"""The longest axis that can have coordinates. They pass through the scheduler, which takes no bulk data."""


class Labels(Struct, frozen=True):
    """The labels of one step of an array, so there is no time axis among them."""

    dims: tuple[str | None, ...]
    """Each axis' name, or None where it has none. No name occurs twice."""
    coords: dict[str, Coordinates] = {}
    """By axis name: the coordinate of each index."""
    units: str | None = None
    """The unit of the array's values."""
    coord_units: dict[str, str] = {}
    """By axis name: the unit of its coordinates."""
    fixed: tuple[str, ...] = ()
    """The axes whose coordinates are not places in the simulation's grid, such as a histogram's bins."""

    def moves(self, name: str) -> bool:
        """Whether a moving window's shift along an axis of this name is added to the coordinates."""
        return name in self.coords and name not in self.fixed
