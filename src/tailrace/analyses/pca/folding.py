"""Folds a field into a few buckets, so that inner products between its steps stay nearly as they were.

This is a count sketch. Each element goes to one bucket of its tile, and is added to one of the bucket's two
sums with a pseudo-random sign. The sums' squared length estimates the field's without bias. Its relative
variance is about 2 / SUMS if the field all lies in one tile, and less if it is spread over several. Elements
that meet in a bucket are as likely to be in different sums as in the same, so the sums also show the error.

Tiles, buckets and signs follow from the field's shape and global indices alone, so the sums do not depend on
how ranks divide the field. `simd/fold.h` has the arithmetic.

Saved states depend on every constant here.
"""

import math
from collections.abc import Sequence
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.weighting import checked
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.simd import _native

SIDE = 192
TILE_SHAPE = (SIDE, 2, SIDE)
"""The shape of a tile's sums: the rows of buckets, the two sums, and the columns."""
SUMS = math.prod(TILE_SHAPE)
LEAST_TILES, MOST_TILES = 2, 64
"""With the most tiles the sketch is more accurate than the truncated basis that follows it."""
GROWTH_BYTES = 40e6
"""The number of tiles doubles when the field reaches this times the square of that number."""
SHORT_AXIS = 16
"""An axis up to this length, such as a vector's components, gives runs that are slow to fold."""
_ONE = np.ones(1)


def axis_order(shape: tuple[int, ...]) -> list[int | None]:
    """The axes as the fold takes them, with None for a new one. It runs along the first and the last."""
    axes: list[int | None] = [axis for axis, length in enumerate(shape) if length > 1]
    long = [axis for axis, length in enumerate(shape) if length > SHORT_AXIS]
    if len(long) >= 2:
        return [long[0], *(axis for axis in axes if axis not in (long[0], long[-1])), long[-1]]
    return [None] * (2 - len(axes)) + [axis for axis in axes if axis not in long] + long


def hidden_error(shape: tuple[int, ...]) -> float:
    """The usual relative error of a tile's squared length. It is 0 if no two elements can share a bucket."""
    lengths = [length for length in shape if length > 1]
    return 0.0 if len(lengths) <= 2 and max(shape) <= SIDE else math.sqrt(2 / SUMS)


def tile_edges(shape: tuple[int, ...], dtype: np.dtype[Any]) -> tuple[tuple[int, ...], ...]:
    """The tiles' grid. Their number grows as the root of the field's size, since a thin piece meets many."""
    count = LEAST_TILES
    while count < MOST_TILES and math.prod(shape) * dtype.itemsize >= GROWTH_BYTES * count**2:
        count *= 2
    return even_grid(shape, count)


def even_grid(shape: tuple[int, ...], most_cells: int) -> tuple[tuple[int, ...], ...]:
    """The edges of a grid whose cells are as near to cubes as halving makes them."""
    cuts = [1] * len(shape)
    while 2 * math.prod(cuts) <= most_cells:
        longest = max(range(len(shape)), key=lambda axis: shape[axis] // cuts[axis])
        if shape[longest] // cuts[longest] < 2:
            break
        cuts[longest] *= 2
    return tuple(
        tuple(length * n // count for n in range(count + 1))
        for length, count in zip(shape, cuts, strict=True)
    )


def fold(
    shape: tuple[int, ...],
    sums: NDArray[Any],
    start: tuple[int, ...],
    piece: NDArray[Any],
    weights: NDArray[Any] | None = None,
) -> None:
    """Adds a piece, which lies within one tile of a field of this `shape`, to that tile's flat `sums`.

    The field has two axes at least. `weights` have as many, and broadcast to the piece. A complex piece has
    twice the sums: those of its real part, and then those of its imaginary part.
    """
    if piece.dtype.kind == "c":
        for half, part in zip(np.split(sums, 2), (piece.real, piece.imag), strict=True):
            fold(shape, half, start, part, weights)
        return
    piece = np.require(piece, np.promote_types(piece.dtype, np.float32), "A")
    # Transposing the sums would take longer than a small piece does in any order.
    if piece.size < SUMS or _cost_of_runs(piece, -1) <= _cost_of_runs(piece, 0):
        _fold_along_last_axis(sums, start, piece, weights, _patch_steps(shape), transposed=False)
    else:
        own, weights = np.zeros(TILE_SHAPE), None if weights is None else weights.T
        _fold_along_last_axis(own, start[::-1], piece.T, weights, _patch_steps(shape)[::-1], transposed=True)
        sums += own.T.ravel()


def _cost_of_runs(piece: NDArray[Any], axis: int) -> tuple[bool, int]:
    return piece.shape[axis] <= SHORT_AXIS, abs(piece.strides[axis])


@cache
def _patch_steps(shape: tuple[int, ...]) -> tuple[int, ...]:
    """For each axis, how much a patch's number grows from one to the next. The middle axes count fastest."""
    middle = shape[1:-1]
    depth = math.prod(middle)
    inner = (math.prod(middle[axis + 1 :]) for axis in range(len(middle)))
    return depth * math.ceil(shape[-1] / SIDE), *inner, depth


def _fold_along_last_axis(
    sums: NDArray[np.float64],
    start: tuple[int, ...],
    piece: NDArray[Any],
    weights: NDArray[Any] | None,
    patch_steps: tuple[int, ...],
    *,
    transposed: bool,
) -> None:
    """The roots of large weights are taken a part at a time, so that they stay in the cache."""
    order = sorted(range(piece.ndim), key=lambda axis: abs(piece.strides[axis]))

    def add(starts: Sequence[int], values: NDArray[Any], scales: NDArray[np.float64]) -> None:
        _native.fold(values, scales, np.array([starts, patch_steps, order], np.int64), transposed, sums)

    if weights is None:  # For a small piece, `np.broadcast_to` would take as long as the fold.
        add(start, piece, np.ndarray(piece.shape, np.float64, _ONE, 0, (0,) * piece.ndim))
        return
    for part in tiles(weights.shape, TILE_ELEMENTS):
        cuts = [cut if length > 1 else slice(None) for cut, length in zip(part, weights.shape, strict=True)]
        values, scales = piece[*cuts], np.sqrt(checked(weights[*cuts]), dtype=np.float64, order="C")
        starts = [first + (cut.start or 0) for first, cut in zip(start, cuts, strict=True)]
        add(starts, values, np.broadcast_to(scales, values.shape))
