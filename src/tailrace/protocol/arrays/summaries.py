"""What a rank can send in place of its elements: narrower floats, or a summary of a few numbers.

A summary is all that `alert`, `max` and `min` need to know of a box.
"""

import struct
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from tailrace.protocol.state_machine import Payload

LEVELS = struct.Struct("<2d")
SUMMARY = struct.Struct("<3q2d")
"""These two are laid out as `simd/samples.h` has them."""
SUMMARISED = ("float32", "float64")
"""The types that a summary can be made of."""
NARROWER = {"float32": ("float16",), "float64": ("float32", "float16"), "complex128": ("complex64",)}
"""By an array's type: those that a rank can convert it to."""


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


def native_reduction(dtype: Any, narrowed: str, summary: SummarySpec | None) -> tuple[Any, ...] | None:
    """How `_native.gather` is told to narrow elements of this type, to summarise them, or to do both."""
    if not (narrowed or summary):
        return None
    widths = (np.finfo(each).bits // 8 for each in (dtype, narrowed or dtype))
    return *widths, *astuple(summary or SummarySpec(b""))
