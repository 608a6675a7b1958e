"""The few numbers behind `alert`, `max` and `min`, which a rank can send in place of its elements."""

import struct
from typing import NamedTuple

from msgspec import Struct

from tailrace.protocol.machine import Payload

LEVELS = struct.Struct("<2d")
SUMMARY = struct.Struct("<3q2d")
"""These two are laid out as `simd/samples.h` has them."""
SURVEYED_DTYPES = ("float32", "float64")


class SummarySpec(Struct, frozen=True, array_like=True, gc=False):
    """How a summary is to be made."""

    levels: bytes
    """The ends of the quiet range. They are bytes, since a solver's flush-to-zero can make floats equal."""
    of_magnitudes: bool = False
    seeks_lowest: bool = False
    seeks_highest: bool = False
    """Whether an extreme's place is wanted. That of a NaN or an infinity is always found."""


class BoxSummary(NamedTuple):
    """A box's extremes, and its count. NaN lies beyond the infinity of its sign, and -0.0 below 0.0."""

    outside: int
    """How many elements are not in the quiet range."""
    lowest_at: int
    highest_at: int
    """The first flat index, in C order, of an element that equals the extreme, or is NaN of its sign too.

    It is the number of elements if the place was not sought.
    """
    lowest: float
    highest: float
    shape: tuple[int, ...]
    """That of the elements. It is not sent."""

    @classmethod
    def unpack(cls, payload: Payload, offset: int, shape: tuple[int, ...]) -> "BoxSummary":
        return cls._make((*SUMMARY.unpack_from(payload, offset), shape))
