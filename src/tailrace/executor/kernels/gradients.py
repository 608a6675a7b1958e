"""`np.gradient` of one chunk, with the very bits that it gives for the whole array."""

from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import accumulate, pairwise
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels import ranges
from tailrace.executor.kernels.chains import DTYPES, READABLE, Chain, report
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.scanning import MOST_ARRAYS, Scan, Scannable
from tailrace.simd.binding import Bound, Box, OperandLayout, bind_boxes, order_of

FEW_ELEMENTS = 256
_CENTRAL_DIFFERENCE = ((np.subtract, (0, 1)), (np.divide, (3, 2)))
_WEIGHTED_SUM = (
    *((np.multiply, (0, 3)), (np.multiply, (1, 4)), (np.add, (6, 7))),
    *((np.multiply, (2, 5)), (np.add, (8, 9))),
)


@dataclass(frozen=True, eq=False)
class Slopes(Scannable):
    """The chunks lie end to end on the axis, from `start`. On each inner side, one plane is not kept.

    One kernel computes all planes, from the chunks where they lie.
    NumPy keeps small arrays, for which it is quicker, and the types that a chain does not have.
    """

    axis: int
    edge_order: Any
    start: int
    kept: slice

    def run(self, spacing: Any, *chunks: Array) -> Array:
        spacing = np.asarray(spacing)
        if spacing.ndim and spacing.dtype.kind in "iu":
            spacing = spacing.astype(float)
        if not (compiled := self._compiled(spacing, chunks)):
            whole = chunks[0] if len(chunks) == 1 else np.concatenate(chunks, self.axis)
            return _by_numpy(self.axis, self.edge_order, self.start, self.kept, spacing, whole)
        kernel, weights = compiled
        (slopes,) = kernel.empty()
        report(kernel.run(*chunks, weights, slopes))
        return self._picked(slopes)

    def scan(self, *arguments: Any) -> Scan | None:
        """Coordinates have none, since their values decide on the formula."""
        spacing, *chunks = map(np.asarray, arguments)
        if spacing.ndim or not (compiled := self._compiled(spacing, chunks)):
            return None
        return Scan(
            compiled[0], (*[(1 + n, 0) for n in range(len(chunks))], None), self._operands, self._picked
        )

    def _operands(self, spacing: Any, *chunks: Array) -> list[Array]:
        compiled = self._compiled(np.asarray(spacing), chunks)
        assert compiled
        return [*chunks, compiled[1]]

    def _picked(self, slopes: Array) -> Array:
        return (
            slopes
            if self.kept.step in (None, 1)
            else _planes(slopes, self.axis, slice(None, None, self.kept.step))
        )

    def _compiled(self, spacing: Array, chunks: Sequence[Array]) -> tuple[Bound, Array] | None:
        dtype, count = chunks[0].dtype, sum(chunk.shape[self.axis] for chunk in chunks)
        is_plain = dtype in READABLE and dtype.kind in "fc" and all(chunk.dtype == dtype for chunk in chunks)
        is_plain &= (spacing.dtype in DTYPES or spacing.dtype.kind in "iu") and len(chunks) < MOST_ARRAYS
        if max(chunk.size for chunk in chunks) <= FEW_ELEMENTS or count < 3 or not is_plain:
            return None
        wanted, distances = range(count)[self.kept], (spacing.dtype, spacing.shape, spacing.tobytes())
        planes, layouts = range(wanted[0], wanted[-1] + 1), map(OperandLayout.of, chunks)
        return _kernel(self.axis, int(self.edge_order), self.start, planes, distances, *layouts)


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


@lru_cache(256)
def _kernel(
    axis: int, edge_order: int, start: int, planes: range, distances: Any, *chunks: OperandLayout
) -> tuple[Bound, Array]:
    """The kernel for some planes of the chunks, and its last operand, which has three numbers a plane."""
    spacing = np.frombuffer(distances[2], distances[0]).reshape(distances[1])
    seams, largest = [0, *accumulate(x.shape[axis] for x in chunks)], max(chunks, key=lambda x: prod(x.shape))
    own = largest.dtype
    dtype = np.result_type(own, spacing) if spacing.ndim else own
    programs = {
        2: Chain(3, _CENTRAL_DIFFERENCE, dtype, (own, dtype)).program(own),
        3: Chain(6, _WEIGHTED_SUM, dtype).program(own),
    }
    shape = (*largest.shape[:axis], len(planes), *largest.shape[axis + 1 :])
    weights, boxes = np.zeros((3, len(planes))), []
    line = OperandLayout(
        weights.dtype, (len(planes), *[1] * len(shape[axis + 1 :])), (weights.itemsize,) * len(shape[axis:])
    )
    # Between two cuts, the planes lie in one chunk, and so do their neighbours on either side.
    cuts = {cut for seam in seams for cut in (seam - 1, seam, seam + 1) if planes.start < cut < planes.stop}
    for first, end in pairwise([planes.start, *sorted(cuts), planes.stop]):
        side = -1 if first == 0 else int(end == seams[-1])
        shifts, numbers = formula(side, edge_order, spacing, start + first, start + end)
        operands, places, done = [], [], first - planes.start
        for shift in shifts:
            number = bisect_right(seams, first + shift) - 1
            operands.append(chunks[number]._replace(shape=shape))
            places.append((number, (first + shift - seams[number]) * chunks[number].strides[axis]))
        for row, values in enumerate(numbers):
            weights[row, done : end - planes.start] = values
            operands.append(line)
            places.append((len(chunks), row * weights.strides[0] + done * weights.itemsize))
        lengths, corner = [*shape], [0] * len(shape)
        lengths[axis], corner[axis] = end - first, done
        boxes.append(Box(programs[len(shifts)], (*lengths,), (*operands,), (*places,), (*corner,)))
    return bind_boxes(boxes, [*chunks, OperandLayout.of(weights)], shape, order_of([largest])), weights


@np.errstate(all="ignore")
def formula(
    side: int, edge_order: int, spacing: Array, first: int, end: int
) -> tuple[tuple[int, ...], list[Any]]:
    """NumPy's formula for some inner planes, or for the plane on a `side`, which is -1 or 1.

    Returns the shifts of two planes and the divisor of their difference, or three shifts and their weights.
    """
    shifts = {-1: (0, 1, 2), 0: (-1, 0, 1), 1: (-2, -1, 0)}[side]
    pair = {-1: (1, 0), 0: (1, -1), 1: (0, -1)}[side]
    if not spacing.ndim or _is_even(spacing):
        distance = spacing[1] - spacing[0] if spacing.ndim else spacing.item()
        if not side or edge_order == 1:
            return pair, [distance if side else 2.0 * distance]
        factors = np.array(
            [-1.5, 2, -0.5] if side < 0 else [0.5, -2, 1.5], spacing.dtype if spacing.ndim else float
        )
        return shifts, [*factors / distance]
    distances = np.diff(spacing[first + shifts[0] : end + shifts[-1]])
    before, after = distances[:-1], distances[1:]
    both = before + after
    if not side:
        return shifts, [
            -after / (before * both),
            (after - before) / (before * after),
            before / (after * both),
        ]
    if edge_order == 1:
        return pair, [before if side < 0 else after]
    if side < 0:
        return shifts, [
            -(2.0 * before + after) / (before * both),
            both / (before * after),
            -before / (after * both),
        ]
    return shifts, [
        after / (before * both),
        -both / (before * after),
        (2.0 * after + before) / (after * both),
    ]


def _is_even(coordinates: Array) -> bool:
    distances = np.diff(coordinates)
    return bool((distances == distances[0]).all())
