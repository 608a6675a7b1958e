"""Which moment the values of an expression belong to, and so what its derivative divides by.

A plain value belongs to its step's time. A derivative belongs to the mean of the times that it spans, and so
does whatever is computed from it alone.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from tailrace.executor.kernels import histories, intervals
from tailrace.executor.program import CALL, TIMESTAMP
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, Selection
from tailrace.graph.ir.fields import TIME, Derived
from tailrace.graph.ir.history import Window
from tailrace.graph.ir.precision import Divisor, divisor_of
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.regions import SCALAR, Regions
from tailrace.graph.templates.tasks import Graph


class LagRange(NamedTuple):
    """The lags of the latest and the earliest of some steps in a row."""

    latest: int = 0
    earliest: int = 0


class _TimeBefore(Field):
    """A time that casts doubt on an interval which starts at a step, or NaN. `intervals` says which.

    It takes neither a longer lease nor a slot of state.
    """

    edges = ()
    dtype = TIME.dtype
    weak = keeps_own_past = True

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        if TIME.view().is_carried(graph, lag):
            past = TIME.history(graph, SCALAR, lag)
            details = (histories.time_turned_from, lag, graph.stride)
            # If the interval's end is carried too, its own step has failed for any rise, and carried nothing.
            is_end_at_hand = lag == 1 or not TIME.view().is_carried(graph, lag - 1)
            inputs = [past, graph.step_numbers(1)]
            if is_end_at_hand:
                inputs.append(graph.add(TIMESTAMP, ("rise", lag - 1), (), self.dtype.itemsize, ANYWHERE))
            return graph.add(CALL, details, inputs, self.dtype.itemsize)
        return graph.add(TIMESTAMP, ("before", lag - 1), (), self.dtype.itemsize, ANYWHERE)


_TIME_BEFORE = _TimeBefore()


def mean_time_step(spans: Sequence[LagRange]) -> Expression:
    """The first span's time step. A step fails if another span's differs, or if time has not advanced."""
    times = [
        field.view().lagged(lag)
        for latest, earliest in spans
        for field, lag in ((TIME, latest), (TIME, earliest), (_TIME_BEFORE, earliest))
    ]
    function = Divisor(intervals.divisor, tuple(earliest - latest for latest, earliest in spans))
    return Elementwise(function, times, TIME.dtype, weak=True)


def spans_behind(x: Expression) -> set[LagRange]:
    """The span of each derivative that `x` is computed from, and `Span()` for anything else that changes."""
    spans: set[LagRange] = set()
    stack: list[tuple[Any, int]] = [(x, 0)]
    seen = set(stack)
    while stack:
        node, lag = stack.pop()
        inputs: Sequence[Any] = ()
        if not isinstance(node, Selection):
            if divisor := divisor_of(node):
                ends = zip(divisor.operands[::3], divisor.operands[1::3], strict=True)
                spans |= {LagRange(end.lag + lag, start.lag + lag) for end, start in ends}
            else:
                inputs = node.operands
        elif isinstance(field := node.field, Derived) and not (field.stateful or isinstance(field, Window)):
            inputs, lag = field.arguments, lag + node.lag
        elif not field.static:
            spans.add(LagRange())
        found = {(y, lag) for y in inputs if isinstance(y, Expression)} - seen
        stack += found
        seen |= found
    return spans
