"""Cutting a piece into parts that stay in the processor's cache."""

import math
from collections.abc import Iterator
from itertools import product

TILE_ELEMENTS = 1 << 16


def tiles(shape: tuple[int, ...], limit: int) -> Iterator[tuple[slice, ...]]:
    """Cover a shape with boxes of `limit` elements at most. Each is one stretch of its C order."""
    limit = max(1, limit)
    widths = [max(1, limit // max(1, math.prod(shape[axis + 1 :]))) for axis in range(len(shape))]
    return product(
        *(
            [slice(start, start + width) for start in range(0, length, width)]
            for length, width in zip(shape, widths, strict=True)
        )
    )
