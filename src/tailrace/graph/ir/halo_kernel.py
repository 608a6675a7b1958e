"""Runs a kernel whose inputs come in several chunks each, as a rank's piece and its neighbours' borders do.

Joining them would copy the piece for each shift of a stencil. So the region is cut into boxes, in each of
which every input lies within one chunk and is read in place. A chain takes all the boxes in one native call.
Any other kernel is called for each, so its small boxes, such as the rims, are joined.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache, partial, reduce
from itertools import accumulate, islice, pairwise, product
from math import prod
from typing import Any, Literal, TypeAlias

import numpy as np

from tailrace.executor.kernels.chains import identity
from tailrace.executor.kernels.reducers import Array, Reducer, Variance
from tailrace.executor.kernels.scanning import Scan, Scannable, as_pass, in_boxes
from tailrace.executor.kernels.tiles import Index, tiles
from tailrace.graph.templates.regions import Edges, with_axis

SLAB_ELEMENTS = 1 << 15
"""A box of up to this size is joined, which costs less than running the kernel on each of its parts."""
COPY_ELEMENTS = 1 << 18
"""Values are computed this many at a time, so that they are still in the cache when they go to the result."""
MOST_BOXES, MOST_SCANS = 400, 256
"""Planning more boxes for one call would take longer than it saves. So many plans are kept."""

_Box: TypeAlias = tuple[range, ...]
_Axes: TypeAlias = dict[int, tuple[int, bool]]
"""For each axis of the expression that an input varies on: its own axis, and whether that is flipped."""


class _Patches:
    """One input: a grid of chunks, given in C order."""

    def __init__(self, counts: Sequence[int], axes: _Axes, unused: Iterator[tuple[int, Any]]) -> None:
        numbered = [*islice(unused, prod(counts))]
        self._first, chunks = numbered[0][0], [np.asarray(chunk) for _, chunk in numbered]
        edges = _edges(tuple(counts), tuple([chunk.shape for chunk in chunks]))
        self._chunks, self._own_edges = chunks, edges
        self._shape, self._axes = [axis[-1] for axis in edges], axes
        self.edges = {
            n: [edges[own][-1] - edge for edge in edges[own]] if flipped else edges[own]
            for n, (own, flipped) in axes.items()
        }
        """Where its chunks begin and end on the axes of the expression."""
        self.largest = largest = max(chunks, key=np.size)
        strides = [
            stride for stride, length in zip(largest.strides, largest.shape, strict=True) if length > 1
        ]
        self._order: Literal["C", "F"] = "F" if strides[:1] < strides[-1:] else "C"

    def strides(self, ndim: int) -> tuple[int, ...]:
        """Returns its strides along the axes of the expression."""
        return tuple(self.largest.strides[self._axes[n][0]] if n in self._axes else 0 for n in range(ndim))

    def within(self, box: _Box) -> Array:
        """Returns the elements that a box of the expression reads, in the input's own orientation."""
        parts = _overlaps(self._own_edges, wanted := self._wanted(box))
        if len(parts) == 1:
            number, source, _ = parts[0]
            return self._chunks[number][source]
        joined = np.empty([stop - start for start, stop in wanted], self.largest.dtype, self._order)
        for number, source, target in parts:
            joined[target] = self._chunks[number][source]
        return joined

    def part(self, box: _Box) -> tuple[int, Array]:
        """The same for a box within one chunk, with that one's number among the task's inputs."""
        ((number, source, _),) = _overlaps(self._own_edges, self._wanted(box))
        index: tuple[Any, ...] = (*source, ...)
        return self._first + number, self._chunks[number][index]

    def _wanted(self, box: _Box) -> tuple[tuple[int, int], ...]:
        wanted = [(0, length) for length in self._shape]
        for n, (own, flipped) in self._axes.items():
            start, stop, length = box[n].start, box[n].stop, self._shape[own]
            wanted[own] = (length - stop, length - start) if flipped else (start, stop)
        return tuple(wanted)


@lru_cache(1 << 10)
def _edges(counts: tuple[int, ...], shapes: tuple[tuple[int, ...], ...]) -> Edges:
    """The edges of a grid with so many chunks along each axis, from the chunks' shapes."""
    return tuple(
        (0, *accumulate(shapes[k * prod(counts[n + 1 :])][n] for k in range(count)))
        for n, count in enumerate(counts)
    )


@lru_cache(1 << 11)
def _overlaps(edges: Edges, wanted: tuple[tuple[int, int], ...]) -> list[tuple[int, Index, Index]]:
    """For each chunk that meets a box: its number, and the index of their overlap in it and in the box."""
    parts = []
    for number, place in enumerate(product(*map(pairwise, edges))):
        source, target = [], []
        for (start, stop), (first, end) in zip(wanted, place, strict=True):
            if (low := max(start, first)) >= (high := min(stop, end)):
                break
            source.append(slice(low - first, high - first))
            target.append(slice(low - start, high - start))
        else:
            parts.append((number, tuple(source), tuple(target)))
    return parts


@dataclass(frozen=True)
class HaloKernel(Scannable):
    function: Callable[..., Array]
    """It takes each input whole, and returns an array that ends in the expression's axes."""
    axes: Sequence[_Axes]
    ndim: int
    reducer: Reducer | None

    def run(self, counts: Sequence[Sequence[int]], *chunks: Any) -> Array:
        if (scan := self._scan(counts, chunks)) and (value := scan.run(*chunks)) is not None:
            return np.asarray(value)
        inputs, edges = self._patches(counts, chunks)
        whole = tuple(range(max(axis, default=1)) for axis in edges)
        reduced = self.reducer.axes if self.reducer else ()
        strides = max(inputs, key=lambda x: x.largest.size).strides(self.ndim)
        # The rims of the fastest axis are cut off last. They are the dearest to join, and then cross no seam.
        slowest_first = sorted(range(self.ndim), key=lambda n: -abs(strides[n]))
        seams = [(n, edge) for n in slowest_first for edge in edges[n][1:-1]]

        def answer(place: _Box) -> Array:
            boxes = _cut(place, [seam for seam in seams if seam[0] in reduced])
            answers = (self.function(*[x.within(box) for x in inputs]) for box in boxes)
            # They are merged one by one, since a window has a partial result for each of its steps.
            return reduce(self.reducer.merge, answers) if self.reducer else next(answers)

        # The axes that stay are cut first, so that each element of the result comes from one place.
        places = _cut(whole, [seam for seam in seams if seam[0] not in reduced])
        if not self.reducer:
            places = [part for place in places for part in _tiled(place, strides)]
        # The largest comes first, since the result takes its order in memory.
        places.sort(key=_size, reverse=True)
        first = answer(places[0])
        if len(places) == 1:
            return first
        lengths = [1 if n in reduced else len(span) for n, span in enumerate(whole)]
        result = np.empty_like(first, shape=(*first.shape[: -self.ndim], *lengths))
        for number, place in enumerate(places):
            index: tuple[Any, ...] = (..., *[slice(span.start, span.stop) for span in place])
            result[index] = answer(place) if number else first
        return result

    def scan(self, *arguments: Any) -> Scan | None:
        return self._scan(arguments[0], arguments[1:])

    def _scan(self, counts: Sequence[Sequence[int]], chunks: Sequence[Any]) -> Scan | None:
        arrays = [*map(np.asarray, chunks)]
        if (key := (counts, *[(x.dtype, x.shape, x.strides) for x in arrays])) not in self._scans:
            if len(self._scans) >= MOST_SCANS:
                self._scans.clear()
            self._scans[key] = self._planned(counts, arrays)
        return self._scans[key]

    def _planned(self, counts: Sequence[Sequence[int]], chunks: Sequence[Array]) -> Scan | None:
        inputs, edges = self._patches(counts, chunks)
        spans = [[range(*pair) for pair in pairwise(axis or (0, 1))] for axis in edges]
        if not (found := as_pass(self.function)) or not 0 < prod(map(len, spans)) <= MOST_BOXES:
            return None
        shapes = [tuple([edges[n][-1] if n in axes else 1 for n in range(self.ndim)]) for axes in self.axes]
        if isinstance(self.reducer, Variance) and prod(np.broadcast_shapes(*shapes)) <= SLAB_ELEMENTS:
            # Boxes cannot share a variance's rough mean. Storing so few values costs less than a join.
            stored = found.program._replace(
                outputs=(found.program.outputs[0]._replace(kind="values"),), axes=()
            )
            found = found._replace(
                program=stored, value=partial(identity(self.reducer.dtype).reduce, self.reducer)
            )
        return in_boxes(
            found, chunks, shapes, [(box, [x.part(box) for x in inputs]) for box in product(*spans)]
        )

    def _patches(
        self, counts: Sequence[Sequence[int]], chunks: Sequence[Any]
    ) -> tuple[list[_Patches], list[list[int]]]:
        """The inputs, and on each axis of the expression the edges of all their chunks."""
        unused = enumerate(chunks)
        inputs = [_Patches(grid, axes, unused) for grid, axes in zip(counts, self.axes, strict=True)]
        return inputs, [
            sorted({edge for x in inputs for edge in x.edges.get(n, ())}) for n in range(self.ndim)
        ]

    @cached_property
    def _scans(self) -> dict[Any, Scan | None]:
        return {}


def _size(box: _Box) -> int:
    return prod(map(len, box))


def _cut(box: _Box, seams: Sequence[tuple[int, int]]) -> list[_Box]:
    """Cuts a box until each part is small or crosses no seam. A seam is an axis and an edge on it."""
    crossed = [(n, edge) for n, edge in seams if box[n].start < edge < box[n].stop]
    if not crossed or _size(box) <= SLAB_ELEMENTS:
        return [box]
    # The seam nearest to the middle takes off a whole rim at once, however wide the stencil is.
    n = crossed[0][0]
    middle = (box[n].start + box[n].stop) / 2
    edge = min((edge for axis, edge in crossed if axis == n), key=lambda edge: abs(edge - middle))
    sides = range(box[n].start, edge), range(edge, box[n].stop)
    return [part for side in sides for part in _cut(with_axis(box, n, side), crossed)]


def _tiled(box: _Box, strides: tuple[int, ...]) -> Iterator[_Box]:
    for tile in tiles(tuple(map(len, box)), COPY_ELEMENTS, strides):
        yield tuple(span[part] for span, part in zip(box, tile, strict=True))
