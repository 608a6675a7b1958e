"""The fields that the built-in analyses are made of: calls on matching chunks, and a tree that merges.

Their functions are Tailrace's own. So they need no copies of their arguments, and may run again.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Derived, summary_tasks
from tailrace.graph.ir.lowering import compute_contiguous, gather, whole
from tailrace.graph.ir.moving_windows import shift_task
from tailrace.graph.templates.blocks import Blocks
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.regions import Edges, Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.arrays.summaries import SummarySpec

FINDING_BYTES = 128

Label: TypeAlias = Callable[[Regions], Any]
"""For some cells, it gives an argument that differs from cell to cell, as details of a template."""


class Mapped(Derived):
    """An array whose chunks are what a function returns for the matching chunks of its arguments.

    Chunks match by their place in C order, whatever the shapes. Every call gets all of an argument that has
    only one chunk, and a single call gets all of each. A `label` comes before the chunks.
    """

    in_whole_cells = True

    def __init__(
        self,
        function: Callable[..., Any],
        arguments: Sequence[Expression],
        form: "Chunking",
        label: Label | None,
    ) -> None:
        super().__init__(arguments)
        self._function, self._label = function, label
        self.edges, self.dtype, self.opaque, self.blocks = form

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        details = (self._function, self._label(regions)) if self._label else (self._function,)
        numbers = regions.cell_numbers(self.edges)

        def matching(x: Expression) -> Tasks:
            if x.edges == self.edges and not x.opaque:
                return compute_contiguous(graph, x, regions, lag)
            if self.chunked and len(grid := Regions.of_grid(x.edges)) > 1:
                return compute_contiguous(graph, x, grid.take(numbers), lag)
            return whole(graph, x, lag)

        return graph.add(CALL, details, [matching(x) for x in self.arguments], self.nbytes(regions))


class Chunking(NamedTuple):
    """How a field is divided, and what it holds. `Field` explains the attributes."""

    edges: Edges
    dtype: np.dtype[Any]
    opaque: bool = False
    blocks: Blocks | None = None

    @staticmethod
    def of(x: Expression, dtype: np.dtype[Any] | None = None) -> "Chunking":
        return Chunking(x.edges, x.dtype if dtype is None else dtype, x.opaque, x.blocks)

    @staticmethod
    def of_rows(rows: Sequence[int], dtype: Any, edges: Edges = ()) -> "Chunking":
        """The first axes are whole, with these lengths, and the others have the edges."""
        return Chunking((*((0, length) for length in rows), *edges), np.dtype(dtype))


OBJECT_CHUNKING = Chunking((), np.dtype(object), opaque=True)


def mapped(
    function: Callable[..., Any], *arguments: Expression, like: Chunking, label: Label | None = None
) -> Expression:
    return Mapped(function, arguments, like, label).view()


def called(function: Callable[..., Any], *arguments: Expression) -> Expression:
    """The Python object that one call of the function returns for all of each argument."""
    return mapped(function, *arguments, like=OBJECT_CHUNKING)


class Merged(Derived):
    """A Python object that is merged from what `start` returns for each part of an expression."""

    edges, dtype, opaque = (), np.dtype(object), True

    def __init__(
        self, x: Expression, start: Callable[..., Any], merge: Callable[..., Any], partial_bytes: int
    ) -> None:
        """`merge` takes any number of partial results, in any order, and returns one."""
        super().__init__([x])
        self._start, self._merge, self._partial_bytes = start, merge, partial_bytes

    def _partials(self, graph: Graph, x: Expression, parts: Regions, lag: int) -> Tasks:
        return graph.add(
            CALL, (self._start,), [compute_contiguous(graph, x, parts, lag)], self._partial_bytes
        )

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        (x,) = self.arguments
        partials = Groups.of_all(self._partials(graph, x, x.all_parts(), lag))
        few = graph.narrow(self._merge, partials, self._partial_bytes)
        return self._finished(graph, few, lag)

    def _finished(self, graph: Graph, few: Groups, lag: int) -> Tasks:
        return graph.add(CALL, (self._merge,), [few], self._partial_bytes)


class Searched(Merged):
    """The finding of an alert. `search` takes a part's first index, and then the part or its summary."""

    saved_name = "Traced"

    def __init__(
        self,
        x: Expression,
        search: Callable[..., Any],
        spec: SummarySpec,
        merge: Callable[..., Any],
        finish: Callable[..., Any],
        needs_shift: bool,
    ) -> None:
        """`finish` takes the place of the last `merge`. If it `needs_shift`, that is its first argument."""
        super().__init__(x, search, merge, FINDING_BYTES)
        self._spec, self._finish, self._needs_shift = spec, finish, needs_shift

    def _finished(self, graph: Graph, few: Groups, lag: int) -> Tasks:
        shift = [shift_task(graph, lag)] if self._needs_shift else []
        return graph.add(CALL, (self._finish,), [*shift, few], self._partial_bytes)

    def _partials(self, graph: Graph, x: Expression, parts: Regions, lag: int) -> Tasks:
        if (inputs := summary_tasks(graph, x, parts, lag, self._spec)) is None:
            inputs = compute_contiguous(graph, x, parts, lag)
        return graph.add(CALL, (self._start, parts.starts()), [inputs], self._partial_bytes)


class MergedInGroups(Merged):
    """`start` takes as many parts in a row as fit the size of a partial result."""

    def _partials(self, graph: Graph, x: Expression, parts: Regions, lag: int) -> Tasks:
        counts = group_sizes((parts.sizes() * x.dtype.itemsize).tolist(), self._partial_bytes)
        groups = Groups(compute_contiguous(graph, x, parts, lag), np.array(counts))
        return graph.add(CALL, (self._start,), [groups], self._partial_bytes)


def group_sizes(sizes_bytes: Iterable[int], most_bytes: int) -> list[int]:
    """Divides chunks into runs that fit into `most_bytes`. A larger chunk is a run of its own."""
    counts, room_bytes = [], -1
    for size_bytes in sizes_bytes:
        if size_bytes > room_bytes:
            counts.append(0)
            room_bytes = most_bytes
        counts[-1] += 1
        room_bytes -= size_bytes
    return counts


class Regridded(Derived):
    """The same values in other chunks. Along an axis of length 1 they are broadcast."""

    def __init__(self, argument: Expression, edges: Edges) -> None:
        super().__init__([argument])
        self.edges, self.dtype = edges, argument.dtype

    def turns(self, regions: Regions) -> Integers | int:
        """The ranks along a line take consecutive chunks in turn."""
        return sum(regions.positions(self.edges))

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        (x,) = self.arguments
        spread = [n for n, edges in enumerate(self.edges) if x.shape[n] < edges[-1]]
        chunks = gather(graph, x, regions.whole_along(spread, x.shape), lag, turns=self.turns(regions))
        if not spread:
            return chunks
        return graph.add(CALL, (_broadcast, regions.shapes()), [chunks], graph.homes.nbytes[chunks])


def _broadcast(shape: tuple[int, ...], chunk: Any) -> Any:
    return np.broadcast_to(chunk, shape)


def regridded(x: Expression, edges: Edges) -> Expression:
    """The expression in the chunks of a grid, even if its blocks are staggered."""
    return x if x.edges == edges and not x.blocks else Regridded(x, edges).view()
