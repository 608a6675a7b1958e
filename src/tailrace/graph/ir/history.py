"""Fields that look along time: windows, the gates that wait for them, and how far back pieces are leased.

Earlier steps can be had in two ways. The store can lease their pieces, from which a value is computed again.
Or the analysis can carry the values themselves as state, which is copied to a second worker on every step.
A lease suits values that are about as large as the pieces, and state suits much smaller ones. What an
analyst's function or a scan has given is always carried, since computing it again could give something else.

Either way a lag counts the steps that the analysis was given, also those that failed or were lost. So all
the lags of an analysis mean the same steps, and one that lacks its step's value has none.
"""

from collections.abc import Iterator, Sequence
from copy import copy
from dataclasses import replace
from numbers import Integral
from typing import Any

import numpy as np

from tailrace.executor.kernels import histories
from tailrace.executor.program import ALWAYS, CALL
from tailrace.graph.ir.expressions import Expression, Field, Selection
from tailrace.graph.ir.fields import TIME, Derived, Passing, Source
from tailrace.graph.ir.lowering import compute
from tailrace.graph.ir.warmup import Gate, Warmup
from tailrace.graph.templates.blocks import Blocks
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import SCALAR, Regions
from tailrace.graph.templates.tasks import SMALL_BYTES, Graph
from tailrace.protocol.control.jobs import COORDINATOR

LONGEST_LEASED_WINDOW = 512


def gates(graph: Graph, warmup: Warmup[Field]) -> list[Tasks]:
    """Returns the gates' tasks. A value exists exactly when none of them gives ABSENT."""
    leases = (lag for field, lag, is_carried in warmup.gates if not (field or is_carried))
    leased = max((lag for lag in leases if lag <= graph.replayed_lag), default=0)
    tasks = []
    for field, lag, is_carried in warmup.gates:
        if isinstance(field, Ticks) and not lag:
            tasks += gates(graph, field.warmup)
        elif is_carried:
            tasks.append(TIME.remembered(graph, SCALAR, lag))
        elif field is not None or lag >= leased:
            view = (field or TIME).view()
            tasks.append(view.chunks(graph, Regions.whole(view.shape), lag))
    return list({task.item(): task for task in tasks}.values())


class Ticks(Derived):
    """One flag that exists whenever some expressions do. It stands for a scan's outputs as a gate."""

    edges = ()
    dtype = np.dtype(bool)
    keeps_own_past = True

    def __init__(self, arguments: Sequence[Expression]) -> None:
        super().__init__(arguments)
        self.static = False

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        if lag:
            return self.remembered(graph, regions, lag)
        return graph.add(CALL, (histories.tick,), gates(graph, self.warmup), self.dtype.itemsize, COORDINATOR)


class Onset(Derived):
    """Whether a condition has turned true. It carries the latest value, which so goes with a checkpoint."""

    edges = ()
    dtype = np.dtype(bool)
    replayable = False

    def __init__(self, condition: Expression) -> None:
        super().__init__([condition])
        self.static = False

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        flag, nbytes = compute(graph, self.arguments[0], regions, 0), self.nbytes(regions)
        before = graph.carry("lag", self, regions, lambda: after, nbytes=nbytes, length=1).recalls
        after: Tasks = graph.add(
            CALL, (histories.remember_flag,), [graph.step_numbers(0), flag], nbytes, COORDINATOR
        )
        return graph.add(CALL, (histories.has_turned_true,), [before, flag], nbytes, COORDINATOR)


class Window(Passing):
    """The last `n` values of an expression, on a new first axis. Its gate is the same window of ticks."""

    replayable = False
    holds_operand = False
    """Whether `of_operand` has made it."""

    def __init__(self, argument: Expression, n: int, hop: int, gate: "Window | None") -> None:
        super().__init__([argument])
        self._argument, self._n, self._hop, self._gate = argument, n, hop, gate or self
        self.edges, self.dtype = ((0, n), *argument.edges), argument.dtype
        self.static, self.places = False, (None, *argument.places)
        self.blocks = self._blocks_of(argument)
        self.passes_on([argument])
        inner = self._inner = self.warmup
        span = (n - 1) * inner.period
        self.warmup = replace(
            inner,
            gates=(Gate(self._gate, 0),),
            first=inner.first + span,
            period=inner.period * hop,
            stretch=inner.stretch + span + (inner.first + 1 - inner.stretch) % hop * (inner.period == 1),
            windowed=True,
        )

    def of_operand(self, x: Expression) -> "Window":
        """A window on the same steps, which carries a part of this one's expression."""
        other = copy(self)
        other.arguments, other._argument, other.holds_operand, other.original = [x], x, True, None
        other.edges, other.dtype, other.rounds_as_original = (self.edges[0], *x.edges), x.dtype, False
        other.blocks = other._blocks_of(x)
        other.stage = 1 + max((view.field.stage for view in x.views), default=0)
        return other

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        return regions.with_axis(0, range(self._n))

    def _blocks_of(self, x: Expression) -> Blocks | None:
        return x.blocks and Blocks(
            x.blocks.regions.like([range(self._n), *x.blocks.regions.axes]), self.edges
        )

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        nbytes, of_step = self.nbytes(regions), regions.like(regions.axes[1:])
        if self._is_leased(graph):
            steps = [compute(graph, self._argument, of_step, age) for age in reversed(range(self._n))]
            return graph.add(CALL, (histories.stack,), [*gates(graph, self.warmup), *steps], nbytes)
        value = compute(graph, self._argument, of_step, 0)
        inner, is_gate = self._inner, self._gate is self
        counts_every_step = is_gate and inner.period == 1
        own_gates = () if counts_every_step else gates(graph, inner)
        before = graph.carry(
            "window", self, of_step, lambda: after, nbytes=nbytes, gates=own_gates, length=self._n
        ).recalls
        inputs, stride = [before, graph.step_numbers(0), value], graph.stride * inner.period
        partition = graph.homes.where_pinned(before)
        after: Tasks
        if is_gate:
            kind = ALWAYS if counts_every_step else CALL
            details: tuple[Any, ...] = (histories.pace, self._n, stride, self._head_start)
            if self._hop > 1 and graph.pacer not in (None, self):
                timing = (graph.pacer._head_start + inner.first, inner.period, self._hop)
                details = (histories.pace_beside, self._n, stride, *timing)
                inputs.append(graph.pacer._latest_state(graph))
            after = graph.known[self, "state"] = graph.add(kind, details, inputs, nbytes, partition)
            return graph.add(CALL, (histories.when_due, self._n, self._hop), [after], nbytes)
        after = graph.add(CALL, (histories.extend, self._n, stride), inputs, nbytes, partition)
        return graph.add(CALL, (histories.when_full, self._n), [after, *gates(graph, self.warmup)], nbytes)

    @property
    def _head_start(self) -> int:
        """Where a gate's count begins, so that it is due when the window is first full."""
        return -self._inner.first % self._hop if self._inner.period == 1 else 0

    @property
    def sets_pace(self) -> bool:
        """Whether it is a gate that hops, and counts every step."""
        return self._gate is self and self._hop > 1 and self._inner.period == 1

    def _latest_state(self, graph: Graph) -> Tasks:
        """The task for a gate's state after the step."""
        self.chunks(graph, Regions.whole([self._n]), 0)
        return graph.known[self, "state"]

    def _is_leased(self, graph: Graph) -> bool:
        """Whether its values are most of the pieces anyway, and too many bytes to copy on every step."""
        x = self._argument
        return (
            isinstance(x, Selection)
            and isinstance(x.field, Source)
            and not self.holds_operand
            and self not in graph.scanned_lags
            and self._n + x.lag <= LONGEST_LEASED_WINDOW
            and self._n * x.nbytes > SMALL_BYTES
            and 2 * x.nbytes >= graph.read_bytes
        )


def window(x: Expression, n: int, hop: int) -> Expression:
    for name, value in ("n", n), ("hop", hop):
        if not isinstance(value, Integral) or isinstance(value, bool) or value < 1:
            raise ValueError(f"a window's {name} must be a whole number of steps, 1 or more, not {value!r}")
    gate = Window(Ticks([x]).view(), int(n), int(hop), None)
    return Window(x, int(n), int(hop), gate).view()


def longest_leased_lag(graph: Graph, expressions: Sequence[Expression]) -> int:
    """How far back pieces must be kept, for the lagged values that are too large to carry."""
    lags = (
        lag
        for view, lag in lagged_views(graph, expressions)
        if isinstance(view.field, Source) and _is_computed_again(graph, view, lag)
    )
    return max([graph.leased_lag, *lags])


def lagged_views(graph: Graph, expressions: Sequence[Expression]) -> Iterator[tuple[Selection, int]]:
    """The views behind the expressions, each with a lag at which it is asked for."""
    stack = [(view, 0) for x in expressions for view in x.views]
    seen: set[tuple[Field, int]] = set()
    while stack:
        view, lag = stack.pop()
        field, lag = view.field, lag + view.lag
        yield view, lag
        lag *= _is_computed_again(graph, view, lag)
        if isinstance(field, Derived) and (field, lag) not in seen:
            seen.add((field, lag))
            stack += [(inner, lag) for x in field.arguments for inner in x.views]


def _is_computed_again(graph: Graph, view: Selection, lag: int) -> bool:
    return not (view.field.static or view.field.keeps_own_past or view.is_carried(graph, lag))
