"""Fields that a NumPy function computes from whole steps, or from every chunk of one."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np

from tailrace.executor import remote_calls
from tailrace.executor.kernels.samples.binning import Binning
from tailrace.executor.kernels.samples.groups import ByLabel
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Derived, Passing
from tailrace.graph.ir.lowering import deferred, gather
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import NOWHERE
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.control.jobs import COORDINATOR


class Applied(Passing):
    """A function of whole steps, which runs on one worker and gives one chunk.

    The function first gets a flag for each array, which says that it was joined for this call alone, and
    so needs no copy.
    """

    in_whole_cells = True
    replayable = False

    def __init__(
        self,
        function: Callable[..., Any],
        arguments: Sequence[Expression],
        shape: Sequence[int],
        dtype: np.dtype[Any],
        concurrent: int = 1,
    ) -> None:
        super().__init__(arguments)
        self._function, self.repeats, self.concurrent = function, False, concurrent
        self.edges, self.dtype = tuple((0, length) for length in shape), dtype
        self.construction = partial(Applied, function, arguments, shape, dtype, concurrent)

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        home = COORDINATOR if self.concurrent > 1 else NOWHERE
        joined, inputs = whole_steps(graph, self.arguments, lag, home)
        marks = (remote_calls.call, self.concurrent) if self.concurrent > 1 else (remote_calls.in_order,)
        return graph.add(CALL, (*marks, self._function, joined), inputs, self.nbytes(regions), home)


def whole_steps(
    graph: Graph, arguments: Sequence[Expression], lag: int, home: int
) -> tuple[tuple[bool, ...], list[Tasks]]:
    """The flags that the function of `Applied` gets, and the task for each argument."""
    tasks = [gather(graph, x, Regions.whole(x.shape), lag, home) for x in arguments]
    return tuple(map(_is_joined_afresh, arguments)), tasks


def _is_joined_afresh(x: Expression) -> bool:
    """A field with staggered blocks joins them itself, once for all of its users."""
    return any(len(edges) > 2 for edges in x.edges) and not any(view.field.is_staggered for view in x.views)


class Grouped(Derived):
    """Each cell is reduced by its labels where it lies, and the partial results are merged.

    If only the workers know the number of groups, the result is one object of unknown shape.
    """

    in_whole_cells = True

    def __init__(self, values: Expression, labels: Expression, reducer: ByLabel) -> None:
        super().__init__([values, labels])
        self._reducer, self._leading = reducer, len(values.shape) - len(labels.shape)
        self.opaque = reducer.groups is None
        self.edges = () if reducer.groups is None else (*values.edges[: self._leading], (0, reducer.groups))
        self.dtype = np.dtype(object) if self.opaque else reducer.dtype

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        (values, labels), reducer, nbytes = self.arguments, self._reducer, self.nbytes(regions)
        kept = [*map(range, values.shape[: self._leading])] if self.opaque else regions.axes[:-1]
        lines = regions.like([*kept, *map(range, labels.shape)])
        if values.blocks and values.blocks.are_whole_along(range(self._leading)):
            parts, counts, _ = values.cut(lines)
        else:
            uncut = [(0, length) for length in values.shape[: self._leading]]
            parts, counts, _ = lines.cut_at([*uncut, *values.edges[self._leading :]])
        start: Callable[..., Any] = reducer.start
        if reducer.groups and not self._leading and reducer.is_bincount(values.dtype, labels.dtype):
            kernels, chunks = zip(*[deferred(graph, x, parts, lag) for x in (labels, values)], strict=True)
            start = Binning(kernels, reducer.start, groups=reducer.groups, dtype=reducer.dtype).run
            inputs = [*chunks[0], *chunks[1]]
        else:
            of_labels = parts.like(parts.axes[self._leading :])
            inputs = [gather(graph, labels, of_labels, lag), gather(graph, values, parts, lag)]
        partials = Groups(graph.add(CALL, (start,), inputs, nbytes.repeat(counts)), counts)
        return graph.add(CALL, (reducer.merge,), [graph.narrow(reducer.merge, partials, nbytes)], nbytes)
