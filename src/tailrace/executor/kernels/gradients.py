"""`np.gradient` of one chunk, with the very bits that it gives for the whole array."""

from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import DTYPES, Chain
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.tiles import TILE_ELEMENTS

_END_PLANES = [0, 1, 2, -3, -2, -1]
"""The planes that the one-sided differences at the two ends read."""
_CENTRAL_DIFFERENCE = ((np.subtract, (0, 1)), (np.divide, (3, 2)))
_WEIGHTED_SUM = (*[(np.multiply, (n, n + 3)) for n in range(3)], (np.add, (6, 7)), (np.add, (9, 8)))


def gradient(axis: int, edge_order: Any, start: int, kept: slice, chunk: Array, spacing: Any) -> Array:
    """The chunk begins at `start` on the axis, and has a plane more than is kept on each inner side."""
    if not np.ndim(spacing):
        own = np.asarray(spacing).item()
    elif _is_even(own := spacing[start : start + chunk.shape[axis]]) and not _is_even(spacing):
        # NumPy's formula for even spacing passes over the middle point, and so over a NaN there. One more
        # plane, at another distance, makes it take the formula that it would for the whole axis.
        own, widths = own.astype(float) if own.dtype.kind != "f" else own, (1, 0) if start else (0, 1)
        own = np.pad(own, widths, "edge")
        own[0 if start else -1] = np.inf
        chunk = np.pad(chunk, [widths if n == axis else (0, 0) for n in range(chunk.ndim)], "edge")
        kept = slice(kept.start + widths[0], kept.stop + widths[0], kept.step)
    with np.errstate(invalid="ignore"):
        return _slopes(chunk.swapaxes(0, axis), own, edge_order)[kept].swapaxes(0, axis)


def _slopes(planes: Array, spacing: Any, edge_order: Any) -> Array:
    """`np.gradient` along the first axis. A chain computes the inner planes.

    NumPy keeps small arrays, for which it is quicker, and the spacings for which its formula mixes types.
    """
    dtype, is_uneven = np.result_type(planes, spacing), bool(np.ndim(spacing))
    if (
        planes.size <= TILE_ELEMENTS
        or len(planes) <= len(_END_PLANES)
        or not {planes.dtype, dtype} <= {*DTYPES}
        or (
            is_uneven and (spacing.dtype not in DTYPES or _is_even(spacing) or _is_even(spacing[_END_PLANES]))
        )
    ):
        return np.asarray(np.gradient(planes, spacing, axis=0, edge_order=edge_order))
    slopes = np.empty_like(planes)
    if is_uneven:
        before, after = np.diff(spacing[:-1]), np.diff(spacing[1:])
        both = before + after
        weights = np.array(
            [-after / (before * both), (after - before) / (before * after), before / (after * both)]
        )
        weights = np.expand_dims(weights, tuple(range(2, planes.ndim + 1)))
        Chain(6, _WEIGHTED_SUM, dtype).fill(slopes[1:-1], *weights, planes[:-2], planes[1:-1], planes[2:])
        spacing = spacing[_END_PLANES]
    else:
        Chain(3, _CENTRAL_DIFFERENCE, dtype).fill(slopes[1:-1], planes[2:], planes[:-2], 2.0 * spacing)
    ends = np.gradient(planes[_END_PLANES], spacing, axis=0, edge_order=edge_order)
    slopes[0], slopes[-1] = ends[0], ends[-1]
    return slopes


def _is_even(coordinates: Array) -> bool:
    distances = np.diff(coordinates)
    return bool((distances == distances[0]).all())
