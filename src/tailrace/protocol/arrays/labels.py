"""The names, coordinates and units of an array's axes, as plain data."""

from typing import TypeAlias

from msgspec import Struct

Coordinates: TypeAlias = tuple[float | int | str, ...]

TIME_DIM = "time"
"""The name of a virtual array's first axis, which no spatial axis may have."""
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
