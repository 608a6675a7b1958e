"""Asks the ranks for the partial results of a reduction of their own arrays, where that can pay.

The tasks stay those that reduce the elements. The first piece that they read may then turn out to be the
partial result already, which `protocol/wire/sum_costs.py` decides with all jobs in view.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Protocol

import numpy as np
from msgspec import msgpack

from tailrace.executor.kernels import summaries
from tailrace.executor.kernels.chains import KernelProgram, NoInstruction, count_instructions, readable
from tailrace.graph.ir.expressions import Elementwise, Expression, Selection
from tailrace.graph.templates.blocks import Blocks
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays import boxes, sums
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.arrays.sums import BROADCAST, Operand, OperandOfSum, PackedConstant, SumSpec
from tailrace.protocol.wire import sum_costs

MOST_CONSTANT_BYTES = 512 << 10
"""Each rank is sent a pipeline's constants whole, so these are limited."""


class RankArray(Protocol):
    """One of the simulation's arrays, as its ranks have it."""

    layout: Layout
    rank_blocks: Blocks

    def pieces(
        self, graph: Graph, regions: Regions, lag: int, narrowed: str, summary: Any = None
    ) -> Tasks: ...


class _Declined(Exception):
    """Its text says why no rank is asked."""


def summed_inputs(
    graph: Graph,
    views: Sequence[Selection],
    compiled: tuple[KernelProgram, Sequence[Any]] | None,
    parts: Regions,
    lag: int,
    partial_bytes: Integers,
) -> list[Tasks] | None:
    """The views' chunks for tasks that are `unless_summed`. If no rank should sum, the graph notes why.

    `compiled` has the one kernel that those tasks run, if that is all that they do, and its operands.
    """
    fields = {view: graph.substitutes.get(view.field, view.field) for view in views}
    arrays: dict[Selection, RankArray] = {view: field for view, field in fields.items() if field.is_on_ranks}
    changing = [view for view in arrays if not view.field.static]
    if not changing:
        return None
    try:
        if compiled is None:
            raise _Declined("it takes more than one loop of plain arithmetic")
        lead = _lead(graph, changing, views, lag)
        regions = _on_one_rank(arrays, parts)
        spec = _spec(graph, fields, *compiled, lead, parts, partial_bytes)
    except _Declined as reason:
        decline(graph, changing, str(reason))
        return None

    def chunks(view: Selection) -> Tasks:
        if view not in changing:
            return view.chunks(graph, view.in_field(parts).cut_at(view.field.chunk_edges).regions, lag)
        array, summary = arrays[view], spec if view == lead else OperandOfSum()
        form = lag + view.lag, graph.narrowed.get(array.layout.name, ""), summary
        return graph.once(
            (fields[view], *form), regions[view], lambda wanted: array.pieces(graph, wanted, *form)
        )

    return [*map(chunks, views)]


def decline(graph: Graph, views: Sequence[Selection], reason: str) -> None:
    """Notes for the contract why a reduction of these views is left to the workers."""
    for view in views:
        if view.field.is_on_ranks and not view.field.static:
            graph.unsummed[str(view.field.identity)][reason] = None


def unless_summed(start: Callable[..., Any]) -> Callable[..., Any]:
    return partial(summaries.unless_summed, start)


def _lead(graph: Graph, changing: Sequence[Selection], views: Sequence[Selection], lag: int) -> Selection:
    lags = {lag + view.lag for view in changing}
    is_carried = any(view.is_carried(graph, own) for view in changing for own in lags - {0})
    if len(lags) > 1 or is_carried or any(view.static_lag for view in views):
        raise _Declined("it needs an earlier step")
    for n, view in enumerate(changing):
        for other in changing[:n]:
            if view.field.identity == other.field.identity and boxes.intersect(_box(view), _box(other)):
                raise _Declined("it reads elements at two places, as a stencil does")
    shape = np.broadcast_shapes(*[view.shape for view in views])
    if not (filling := [view for view in changing if view.shape == shape]):
        raise _Declined("it has more terms than the array has elements")
    return filling[0]


def _box(view: Selection) -> boxes.Box:
    return tuple(map(boxes.span, view.ranges))


def _on_one_rank(arrays: dict[Selection, RankArray], parts: Regions) -> dict[Selection, Regions]:
    """The arrays' ascending regions for the parts. Each must lie in one block, and a part's on one rank."""
    if parts.has_lists():
        raise _Declined("it picks elements by a list")
    regions, ranks = {}, []
    for view, array in arrays.items():
        regions[view] = view.in_field(parts).cut_at(view.field.chunk_edges).regions
        ranks.append(array.layout.blocks.ranks[array.rank_blocks.cut(regions[view])[1]])
    if not all(len(own) == len(parts) and np.array_equal(own, ranks[0]) for own in ranks):
        raise _Declined("its operands do not lie in one block of each array on the same rank")
    return regions


def _spec(
    graph: Graph,
    fields: dict[Selection, Any],
    program: KernelProgram,
    given: Sequence[Any],
    lead: Selection,
    parts: Regions,
    partial_bytes: Integers,
) -> SumSpec:
    """Also puts the sum's program into the graph."""
    operands, constants, dtypes = [], [], []
    for x in given:
        if isinstance(x, Selection) and fields[x].is_on_ranks:
            layout = fields[x].layout
            narrowed = "" if layout.static else graph.narrowed.get(layout.name, "")
            operands.append(
                Operand(layout.name, x.dtype.itemsize, not layout.static, narrowed, *_geometry(x))
            )
            dtypes.append(np.dtype(layout.dtype))
            continue
        constants.append(_packed(values := _constant(x)))
        dtypes.append(values.dtype)
        geometry = _geometry(x) if isinstance(x, Selection) else ((), (), (BROADCAST,) * len(lead.shape))
        operands.append(Operand("", values.itemsize, False, "", *geometry))
    filling = (
        x for x, view in zip(operands, given, strict=True) if x.is_changing and view.shape == lead.shape
    )
    element_bytes, sizes = sum(x.item_bytes for x in filling), parts.sizes()
    if sum_costs.LEAST_SHRINKAGE * partial_bytes.sum() > element_bytes * sizes.sum():
        raise _Declined("its partial results are not much smaller than the elements")
    typical = int(sizes.argsort()[len(sizes) // 2])
    try:
        instructions = count_instructions(program, dtypes)
    except NoInstruction as lacking:
        raise _Declined(f"a rank has no loop for {lacking}") from None
    work, start = sum_costs.percents(
        instructions, int(sizes[typical]), element_bytes, int(partial_bytes[typical])
    )
    if start + work > 100:
        raise _Declined(f"it would cost a rank {start + work:,}% of sending the elements")
    packed = msgpack.encode((program, constants))
    if sum(map(len, {*graph.sum_programs.values(), packed})) > MOST_CONSTANT_BYTES:
        raise _Declined(f"its constants take over {MOST_CONSTANT_BYTES >> 10} KiB, which a static array may")
    graph.sum_programs[digest := sums.digest(packed)] = packed
    ((kind, _, dtype),) = program.outputs
    number = next(n for n, x in enumerate(given) if isinstance(x, Selection) and x == lead)
    return SumSpec(
        digest, tuple(operands), number, program.axes, dtype, (3,) * (kind == "variance"), work, start
    )


def _geometry(view: Selection) -> tuple[tuple[int, ...], tuple[int, ...], tuple[int, ...]]:
    followed = dict(view.varying)
    axes = tuple(followed.get(n, BROADCAST) for n in range(len(view.shape)))
    return tuple(x.start for x in view.ranges), tuple(x.step for x in view.ranges), axes


def _constant(x: Any) -> Any:
    """All the values behind an operand that is not the simulation's."""
    if not isinstance(x, Expression):
        return readable(x)
    if isinstance(x, Elementwise) or (values := x.views[0].field.constant) is None:
        raise _Declined("it needs a value that the workers compute, or the time")
    return readable(values)


def _packed(values: Any) -> PackedConstant:
    return PackedConstant(values.dtype.name, values.shape, values.tobytes())
