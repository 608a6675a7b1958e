"""`np.gradient` of one chunk, with the very bits that it gives for the whole array."""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from tailrace.executor.kernels import ranges
from tailrace.executor.kernels.chains import DOUBLE, DTYPES, SINGLE, Chain
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.tiles import TILE_ELEMENTS

_CENTRAL_DIFFERENCE = ((np.subtract, (0, 1)), (np.divide, (3, 2)))
_WEIGHTED_SUM = (
    *((np.multiply, (0, 3)), (np.multiply, (1, 4)), (np.add, (6, 7))),
    *((np.multiply, (2, 5)), (np.add, (8, 9))),
)


def gradient(axis: int, edge_order: Any, start: int, kept: slice, spacing: Any, *chunks: Array) -> Array:
    """The chunks lie end to end on the axis, from `start`. On each inner side, one plane is not kept.

    Chains compute the inner planes, from the chunks where they lie.
    NumPy keeps small arrays, for which it is quicker, and the types that a chain does not have.
    """
    largest = max(chunks, key=np.size)
    seams = [0, *accumulate(chunk.shape[axis] for chunk in chunks)]
    count = seams[-1]

    def planes(first: int, end: int) -> Array:
        parts = [
            _planes(chunk, axis, slice(max(first - low, 0), end - low))
            for chunk, (low, high) in zip(chunks, pairwise(seams), strict=True)
            if low < end and first < high
        ]
        return parts[0] if len(parts) == 1 else np.concatenate(parts, axis)

    spacing = np.asarray(spacing)
    if spacing.ndim and spacing.dtype.kind in "iu":
        spacing = spacing.astype(float)
    is_plain = {chunk.dtype for chunk in chunks} in ({SINGLE}, {DOUBLE})
    is_plain &= spacing.dtype in DTYPES or spacing.dtype.kind in "iu"
    if largest.size <= TILE_ELEMENTS or count < 3 or not is_plain:
        return _by_numpy(axis, edge_order, start, kept, spacing, planes(0, count))
    wanted = range(count)[kept]
    shape = (*largest.shape[:axis], wanted[-1] + 1 - wanted[0], *largest.shape[axis + 1 :])
    slopes = np.empty_like(largest, shape=shape)
    # Between two cuts, the planes lie in one chunk, and so do their neighbours on either side.
    cuts = {cut for seam in seams for cut in (seam - 1, seam, seam + 1) if wanted[0] < cut <= wanted[-1]}
    for first, end in pairwise([wanted[0], *sorted(cuts), wanted[-1] + 1]):
        out = _planes(slopes, axis, slice(first - wanted[0], end - wanted[0]))
        if first == 0 or end == count:
            low = min(first, count - 3)
            own = slice(first - low, end - low)
            out[...] = _by_numpy(axis, edge_order, start + low, own, spacing, planes(low, low + 3))
        else:
            neighbours = [planes(first + shift, end + shift) for shift in (-1, 0, 1)]
            _fill(out, axis, neighbours, spacing, start + first)
    return _planes(slopes, axis, slice(None, None, wanted.step))


def in_range(
    slopes: Callable[..., Array], axis: int, dtype: np.dtype[Any], spacing: Any, chunk: Array
) -> Any:
    """The slopes that the narrower `dtype` gives, but the chunk's own where those are out of its range."""
    return ranges.stencil_in_range(partial(slopes, spacing), axis, dtype, chunk)


def _planes(array: Array, axis: int, taken: slice) -> Array:
    return array[(*[slice(None)] * axis, taken)]


def _by_numpy(axis: int, edge_order: Any, start: int, kept: slice, spacing: Any, chunk: Array) -> Array:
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
        return _planes(np.gradient(chunk, own, axis=axis, edge_order=edge_order), axis, kept)


def _fill(out: Array, axis: int, neighbours: Sequence[Array], spacing: Array, start: int) -> None:
    """Stores the slopes of the inner planes from `start` on, by NumPy's formulas and in its types."""
    dtype = np.result_type(out, spacing) if spacing.ndim else out.dtype
    if not spacing.ndim or _is_even(spacing):
        distance = spacing[1] - spacing[0] if spacing.ndim else spacing.item()
        Chain(3, _CENTRAL_DIFFERENCE, dtype, (out.dtype, dtype)).fill(
            out, neighbours[2], neighbours[0], 2.0 * distance
        )
        return
    distances = np.diff(spacing[start - 1 : start + out.shape[axis] + 1])
    distances = distances.reshape(-1, *[1] * (out.ndim - 1 - axis))
    before, after = distances[:-1], distances[1:]
    both = before + after
    weights = -after / (before * both), (after - before) / (before * after), before / (after * both)
    Chain(6, _WEIGHTED_SUM, dtype).fill(out, *neighbours, *weights)


def _is_even(coordinates: Array) -> bool:
    distances = np.diff(coordinates)
    return bool((distances == distances[0]).all())
