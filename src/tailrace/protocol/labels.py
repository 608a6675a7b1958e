"""The names, coordinates and units of an array's axes, as plain data."""

from typing import TypeAlias

from msgspec import Struct

Coordinates: TypeAlias = tuple[float | int | str, ...]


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
