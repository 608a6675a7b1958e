"""The tasks that compute regions of an expression."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np

from tailrace.executor import templates
from tailrace.executor.kernels import reducers
from tailrace.executor.kernels.elementwise import Kernel
from tailrace.executor.kernels.reducers import Fold, Reducer
from tailrace.executor.program import CALL, PIECE
from tailrace.graph.ir.expressions import LONGEST_CHAIN, Elementwise, Expression, Selection
from tailrace.graph.ir.fusing import as_program, kernel
from tailrace.graph.ir.halo_kernel import HaloKernel
from tailrace.graph.templates.groups import Groups, Tasks, side_by_side
from tailrace.graph.templates.homes import NOWHERE
from tailrace.graph.templates.joining import join
from tailrace.graph.templates.regions import Edges, Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers


class KernelCall:
    """Makes the tasks that run a kernel on regions of its views, for values or for a reducer's partials."""

    def __init__(
        self,
        function: Callable[..., Any],
        views: Sequence[Selection],
        reducer: Reducer | None = None,
        copies: int = 0,
    ) -> None:
        """A kernel that does not work in tiles says how many `copies` of all its inputs it may allocate."""
        self._views, self._details, self._copies = views, (function,), copies
        axes = [{n: (axis, view.ranges[axis].step < 0) for n, axis in view.varying} for view in views]
        self._patched = HaloKernel(function, axes, len(views[0].shape), reducer).run
        self._patched_values = 2 if reducer else 1
        """How many further values a task holds at once, if an input comes in several chunks."""

    def tasks(self, graph: Graph, regions: Regions, lag: int, nbytes: Integers) -> Tasks:
        parts = [view.in_field(regions).cut_at(view.field.chunk_edges) for view in self._views]
        chunks = [view.chunks(graph, own.regions, lag) for view, own in zip(self._views, parts, strict=True)]
        if all(len(tasks) == len(regions) for tasks in chunks):
            workspace_bytes = nbytes + self._copies * sum(graph.homes.nbytes[tasks] for tasks in chunks)
            return graph.add(CALL, self._details, chunks, nbytes, workspace_bytes=workspace_bytes)
        inputs = side_by_side([*map(Groups, chunks, [own.counts for own in parts])], len(regions))
        counts = tuple([tuple(own.by_axis) for own in parts])
        is_patched, tasks = inputs.sizes > len(parts), np.empty(len(regions), int)
        for rows, details in (~is_patched, self._details), (is_patched, (self._patched, counts)):
            if rows.any():
                own = inputs.take(rows)
                input_bytes = own.reduce(np.add, graph.homes.nbytes[own.tasks])
                workspace_bytes = self._patched_values * nbytes[rows] + self._copies * input_bytes
                tasks[rows] = graph.add(
                    CALL, templates.take(details, rows), [own], nbytes[rows], workspace_bytes=workspace_bytes
                )
        return tasks


class Stencil:
    """A field that is arithmetic on shifts of another, so that a kernel can compute it as it goes."""

    def written_out(self) -> Expression | None:
        """The same values to the bit, if they can be had in that way."""
        raise NotImplementedError


class StencilCall:
    """Makes the tasks of a reduction that has its stencils written out, and so never stores their values.

    An earlier step is computed in the same way, unless some of its operands are carried as state.
    """

    def __init__(self, x: Expression, written: Expression, reducer: Reducer, usual: KernelCall) -> None:
        self._usual = usual
        self._call = KernelCall(partial(kernel(written, reducer).reduce, reducer), written.views, reducer)
        self._behind = [view for view in x.views if view not in written.views]
        self._behind += [view.field.arguments[0] for view in self._behind]  # type: ignore[attr-defined]

    @staticmethod
    def or_else(x: Expression, reducer: Reducer, usual: KernelCall) -> "StencilCall | KernelCall":
        def written_out(view: Selection) -> Any:
            whole = view.field.written_out() if isinstance(view.field, Stencil) and not view.lag else None
            return whole.select(view.ranges).arrange(view.axes) if whole else view

        if isinstance(reducer, Fold) and x.height < LONGEST_CHAIN // 2 and not x.blocks:
            found = {view: written_out(view) for view in x.views}
            if any(whole is not view for view, whole in found.items()):
                written = x.rewrite(found.__getitem__, {})
                return StencilCall(x, written, reducer, usual) if as_program(written, reducer) else usual
        return usual

    def tasks(self, graph: Graph, regions: Regions, lag: int, nbytes: Integers) -> Tasks:
        is_carried = lag and any(view.is_carried(graph, lag) for view in self._behind)
        return (self._usual if is_carried else self._call).tasks(graph, regions, lag, nbytes)


def compute(graph: Graph, x: Expression, regions: Regions, lag: int) -> Tasks:
    """Returns the tasks that compute ascending regions of an expression, each in one call of its kernel."""
    if isinstance(x, Selection) and x.plain:
        return gather(graph, x, regions, lag)
    if x not in graph.calls:
        graph.calls[x] = KernelCall(kernel(x).compute, x.views).tasks
    return graph.once(
        (x, lag),
        regions,
        lambda wanted: graph.calls[x](graph, wanted, lag, wanted.sizes() * x.dtype.itemsize),
    )


def deferred(graph: Graph, x: Expression, regions: Regions, lag: int) -> tuple[Kernel, list[Tasks]]:
    """A kernel that gives what `gather` does, and its inputs, which a task can run within its own pass."""
    own = kernel(x)
    if isinstance(x, Elementwise) and own.chain and len(x.cut(regions).regions) == len(regions):
        parts = [view.in_field(regions).cut_at(view.field.chunk_edges).regions for view in x.views]
        if all(len(part) == len(regions) for part in parts):
            return own, [view.chunks(graph, part, lag) for view, part in zip(x.views, parts, strict=True)]
    return Kernel((None,), (), (), (), 0, x.dtype), [gather(graph, x, regions, lag)]


def compute_contiguous(graph: Graph, x: Expression, regions: Regions, lag: int) -> Tasks:
    """The same, for code whose rounding may depend on its arguments' layout in memory."""
    return graph.once(
        (x, lag, "contiguous"), regions, lambda wanted: _contiguous(graph, compute(graph, x, wanted, lag))
    )


def contiguous_on_grid(graph: Graph, x: Expression, edges: Edges, cells: Regions, lag: int) -> Tasks:
    """The same for cells of any grid. Those that span several ranks' pieces are joined on each in turn."""
    if edges == x.edges:
        return compute_contiguous(graph, x, cells, lag)

    def joined(wanted: Regions) -> Tasks:
        return _contiguous(graph, gather(graph, x, wanted, lag, turns=sum(wanted.positions(edges))))

    return graph.once((x, lag, "contiguous"), cells, joined)


def _contiguous(graph: Graph, tasks: Tasks) -> Tasks:
    if (is_piece := graph.homes.kinds[tasks] == PIECE).any():
        pieces = tasks[is_piece]
        tasks[is_piece] = graph.add(CALL, (reducers.contiguous,), [pieces], graph.homes.nbytes[pieces])
    return tasks


def gather(
    graph: Graph,
    x: Expression,
    regions: Regions,
    lag: int,
    partition: int = NOWHERE,
    turns: Integers | int = 0,
) -> Tasks:
    """One array for each ascending region. One that spans several cells is computed in parts, and joined."""
    if isinstance(x, Selection) and x.plain:
        parts = (regions := x.in_field(regions)).cut_at(x.field.chunk_edges)
        tasks = x.chunks(graph, parts.regions, lag)
    else:
        parts = x.cut(regions)
        tasks = compute(graph, x, parts.regions, lag)
    return join(graph, regions, parts, tasks, x.dtype, partition, turns)


def whole(graph: Graph, x: Expression, lag: int) -> Tasks:
    """The task that has all of one step in one array. Its users share it."""
    if (whole, x, lag) not in graph.known:
        graph.known[whole, x, lag] = gather(graph, x, Regions.whole(x.shape), lag)
    return graph.known[whole, x, lag]
