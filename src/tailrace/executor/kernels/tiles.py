"""Cuts an array into tiles that stay in the processor's cache."""

from functools import lru_cache
from itertools import product
from math import prod
from typing import TypeAlias

TILE_ELEMENTS = 1 << 16
ROW_ELEMENTS = 64
"""The shortest run of neighbouring elements that NumPy's loops handle at full speed."""

Index: TypeAlias = tuple[slice, ...]


def stretches(length: int, width: int) -> list[slice]:
    """Cuts one axis into parts of `width` elements. The last may be shorter."""
    return [slice(start, min(start + width, length)) for start in range(0, length, width)]


@lru_cache(64)
def tiles(
    shape: tuple[int, ...], room: int, strides: tuple[int, ...] | None = None, whole: tuple[int, ...] = ()
) -> list[Index]:
    """Covers a shape with tiles of up to `room` elements, by cutting the axes that are slowest in memory.

    Without `strides`, each tile is one stretch of the shape's C order. Once a tile has long rows, the
    `whole` axes are the last to be cut.
    """
    cuts: list[list[slice]] = [[] for _ in shape]
    order = sorted(range(len(shape)), key=lambda axis: abs(strides[axis]) if strides else -axis)
    row = sum(prod(shape[axis] for axis in order[:n]) < ROW_ELEMENTS for n in range(len(order)))
    for axis in order[:row] + sorted(order[row:], key=lambda axis: axis not in whole):
        width = max(1, min(shape[axis], room))
        room //= width
        cuts[axis] = stretches(shape[axis], width)
    return list(product(*cuts))
