"""What a rank can send in place of its elements: narrower or packed floats, or a summary of a few numbers.

A summary is all that `alert`, `max` and `min` need to know of a box.
"""

import struct
from math import ceil
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from tailrace.protocol.arrays.sums import OperandOfSum, SumSpec
from tailrace.protocol.state_machine import Payload

LEVELS = struct.Struct("<2d")
SUMMARY = struct.Struct("<3q2d")
"""These two are laid out as `simd/samples.h` has them."""
SUMMARISED = ("float32", "float64")
"""The types that a summary can be made of."""
PACKED = "packed"
"""Stands in the place of a narrower type for 16-bit codes with a scale for each group of `GROUP_VALUES`.

Unlike the others, it cannot be left to the worker, whose groups would differ.
"""
GROUP_VALUES = 256
NARROWER = {
    "float32": ("float16", PACKED),
    "float64": ("float32", "float16", PACKED),
    "complex64": (PACKED,),
    "complex128": ("complex64", PACKED),
}
"""By an array's type: those that a rank can convert it to."""


class SummarySpec(Struct, frozen=True, array_like=True, gc=False, tag=0):
    """How a summary is to be made."""

    levels: bytes
    """The ends of the quiet range. They are bytes, since a solver's flush-to-zero can make floats equal."""
    of_magnitudes: bool = False
    seeks_lowest: bool = False
    seeks_highest: bool = False
    """Whether an extreme's place is wanted. That of a NaN or an infinity is always found."""


Reduced: TypeAlias = SummarySpec | SumSpec | OperandOfSum
"""What a read can ask for in the place of its elements."""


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
    """The shape of the summarised elements. It is not sent."""

    @classmethod
    def unpack(cls, payload: Payload, offset: int, shape: tuple[int, ...]) -> "BoxSummary":
        return cls._make((*SUMMARY.unpack_from(payload, offset), shape))


def elements_bytes(count: int, dtype: str, narrowed: str) -> int:
    """The size of so many elements of one part, as they are sent."""
    if narrowed != PACKED:
        return count * np.dtype(narrowed or dtype).itemsize
    values = 2 * count if np.dtype(dtype).kind == "c" else count
    # Each word of eight bytes holds four codes, or one scale.
    return 8 * (ceil(values / 4) + ceil(values / GROUP_VALUES))


def native_reduction(dtype: Any, narrowed: str, summary: SummarySpec | None) -> tuple[Any, ...] | None:
    """How `_native.gather` is told to narrow elements of this type, to summarise them, or to do both."""
    if not (narrowed or summary):
        return None
    before = np.finfo(dtype).bits // 8
    after = 2 if narrowed == PACKED else np.finfo(narrowed or dtype).bits // 8
    return before, after, narrowed == PACKED, *astuple(summary or SummarySpec(b""))
