"""Runs a kernel whose inputs come in several chunks each, as a rank's piece and its neighbours' borders do.

Joining them would copy the piece for each shift of a stencil. So they are joined one slab at a time, in the
processor's cache.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import accumulate, islice, pairwise, product
from math import ceil, prod
from typing import Any, Literal

import numpy as np

from tailrace.executor.kernels.reducers import Array, Reducer
from tailrace.executor.kernels.tiles import stretches
from tailrace.graph.templates.regions import with_axis

SLAB_ELEMENTS = 1 << 15
THICKEST_SLAB = 8
"""Slabs of up to this many times that size are better than slabs across a faster axis of memory."""


class _Patches:
    """One input: a grid of chunks, given in C order."""

    def __init__(self, counts: Sequence[int], unused: Iterator[Any]) -> None:
        chunks = [np.asarray(chunk) for chunk in islice(unused, prod(counts))]
        edges = [
            [0, *accumulate(chunks[k * prod(counts[n + 1 :])].shape[n] for k in range(count))]
            for n, count in enumerate(counts)
        ]
        places = product(*([slice(*ends) for ends in pairwise(axis)] for axis in edges))
        self._placed = list(zip(places, chunks, strict=True))
        self.shape = [axis[-1] for axis in edges]
        largest = max(chunks, key=np.size)
        strides = [
            stride for stride, length in zip(largest.strides, largest.shape, strict=True) if length > 1
        ]
        self.order: Literal["C", "F"] = "F" if strides[:1] < strides[-1:] else "C"

    def joined(self) -> Array:
        return self._placed[0][1] if len(self._placed) == 1 else self.slab(0, False, 0, self.shape[0])

    def slab(self, axis: int, flipped: bool, start: int, stop: int) -> Array:
        if flipped:
            start, stop = self.shape[axis] - stop, self.shape[axis] - start
        parts = []
        for place, chunk in self._placed:
            first = place[axis].start
            if (low := max(start, first)) < (high := min(stop, place[axis].stop)):
                within = with_axis(place, axis, slice(low - start, high - start))
                parts.append((within, chunk[_along(axis, low - first, high - first)]))
        if len(parts) == 1:
            return parts[0][1]
        slab = np.empty(with_axis(self.shape, axis, stop - start), parts[0][1].dtype, self.order)
        for within, part in parts:
            slab[within] = part
        return slab


@dataclass(frozen=True)
class HaloKernel:
    function: Callable[..., Array]
    """It takes each input whole, and returns an array that ends in the expression's axes."""
    axes: Sequence[dict[int, tuple[int, bool]]]
    """For each input and each axis of the expression that it varies on: its own axis, and whether flipped."""
    ndim: int
    reducer: Reducer | None

    def run(self, counts: Sequence[Sequence[int]], *chunks: Any) -> Array:
        unused = iter(chunks)
        inputs = [(_Patches(each, unused), axes) for each, axes in zip(counts, self.axes, strict=True)]
        along, length, width = _slabs(*max(inputs, key=lambda pair: prod(pair[0].shape)))
        whole = [None if along in axes else patches.joined() for patches, axes in inputs]

        def answer(slab: slice) -> Array:
            return self.function(
                *(
                    patches.slab(*axes[along], slab.start, slab.stop) if joined is None else joined
                    for (patches, axes), joined in zip(inputs, whole, strict=True)
                )
            )

        slabs = stretches(length, width)
        if len(slabs) == 1:
            return answer(slabs[0])
        if self.reducer and along in self.reducer.axes:
            return reduce(self.reducer.merge, map(answer, slabs))
        first = answer(slabs[0])
        axis = first.ndim - self.ndim + along
        result = np.empty_like(first, shape=with_axis(first.shape, axis, length))
        for slab in slabs:
            result[_along(axis, slab.start, slab.stop)] = answer(slab) if slab.start else first
        return result


def _slabs(patches: _Patches, axes: dict[int, tuple[int, bool]]) -> tuple[int, int, int]:
    """The axis of the expression to cut, its length, and the width of a slab."""
    count = ceil(prod(patches.shape) / SLAB_ELEMENTS)
    lengths = {n: patches.shape[own] for n, (own, _) in axes.items()}
    enough, slower = ceil(count / THICKEST_SLAB), 1 if patches.order == "F" else -1
    along = max(axes, key=lambda n: (min(lengths[n], enough), slower * axes[n][0]))
    return along, lengths[along], ceil(lengths[along] / count)


def _along(axis: int, start: int, stop: int) -> tuple[slice, ...]:
    return (*[slice(None)] * axis, slice(start, stop))
