"""What is known of an analysis' values before any has come."""

from msgspec import Struct

from tailrace.protocol.arrays.labels import Labels


class ResultSchema(Struct, frozen=True):
    """A recording stores this beside the results, so its fields are part of the recording's format."""

    labels: dict[str, Labels] = {}
    """By the name of a member. The value's own are under ""."""
    origin: tuple[tuple[int, int, int, int] | None, ...] = ()
    """For each axis of a published slice: the simulation array's axis, and the `range` of indices on it."""
    grids: frozenset[tuple[int, ...]] = frozenset()
    """The shapes of the simulation's arrays that the analysis reads."""
    captures: bool = False
    """Its value is a capture, or None."""
