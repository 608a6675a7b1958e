"""Keeps a window of float32 arithmetic as small as its float32 steps, though a sum takes it in float64.

If a sum or an extreme of the window takes in spatial axes, each step is reduced before it enters the window.
Otherwise the window carries the operands, and does the arithmetic on all its steps each time that it is due.
"""

from collections.abc import Sequence
from typing import Any

from tailrace.executor.kernels.reducers import Fold
from tailrace.graph.compile.resumable import MOST_BYTES
from tailrace.graph.ir.expressions import Elementwise, Expression, Field
from tailrace.graph.ir.fields import Kept, Reduction
from tailrace.graph.ir.history import Window
from tailrace.graph.ir.precision import double, is_item
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.rules.extremes import Rounded
from tailrace.graph.templates.tasks import Graph


def substitutes(graph: Graph, expressions: Sequence[Expression]) -> dict[Field, Field]:
    """What to compute in the place of float64 twins of windows, and of their reductions, where that gains."""
    found: dict[Field, Field] = {}
    for behind in fields_behind(expressions):
        field = behind.in_range() if isinstance(behind, Rounded) else behind
        if isinstance(field, Reduction):
            smaller = _reduced_first(graph, field)
        elif isinstance(field, Window) and _is_free_twin(graph, field):
            smaller = _of_operands(graph, field)
        else:
            continue
        if smaller and smaller.edges == field.edges:
            found[field] = smaller
    return found


def _is_free_twin(graph: Graph, window: Window) -> bool:
    """A window that goes with a checkpoint holds results, as in the states that earlier releases saved."""
    is_saved = graph.is_saved and (graph.scanned_lags or window.view().nbytes <= MOST_BYTES)
    return window.original is not None and not is_saved


def _reduced_first(graph: Graph, reduction: Reduction) -> Field | None:
    """The same reduction, of a window of each step's partial result."""
    (argument,), fold = reduction.arguments, reduction.reducer
    view, *others = argument.views
    twin = view.field
    if others or view.lag or not (view.plain and isinstance(twin, Window) and _is_free_twin(graph, twin)):
        return None
    axes = tuple(axis - 1 for axis in fold.axes if axis and view.shape[axis] > 1)
    if not (axes and isinstance(fold, Fold) and fold.dtype == reduction.dtype):
        return None
    step: Any = twin.arguments[0].select(view.ranges[1:])
    of_step = Reduction(argument.rewrite(lambda _: step, {}), Fold(axes, fold.ufunc, fold.dtype), fold.dtype)
    if of_step.view().lag:  # The lag would move behind the reduction, where it is kept in another way.
        return None
    partials = twin.of_operand(of_step.view()).view()
    return reduction.over(partials.select((view.ranges[0], *partials.ranges[1:])))


def _of_operands(graph: Graph, twin: Window) -> Field | None:
    if graph.is_resumable and any(view.field.is_put_again for view in twin.arguments[0].views):
        return None  # The steps of the leg before would meet the next leg's static arrays.
    operands: list[Expression] = []
    values = _over_steps(twin, twin.arguments[0], operands, {})
    is_smaller = sum(x.nbytes for x in operands) < twin.arguments[0].nbytes
    return Kept(values) if is_smaller and not any(map(is_item, operands)) else None


def _over_steps(twin: Window, x: Any, operands: list[Expression], done: dict[Expression, Expression]) -> Any:
    """Moves the float64 arithmetic of `x` behind the window. Appends what is then carried to `operands`."""
    if not isinstance(x, Expression):
        return x
    if x not in done:
        if all(view.field.static for view in x.views):
            done[x] = x.arrange([None, *range(len(x.shape))])
        elif isinstance(x, Elementwise) and x.dtype == double(x.dtype) and not is_item(x):
            inputs = [_over_steps(twin, operand, operands, done) for operand in x.operands]
            done[x] = Elementwise(x.function, inputs, x.dtype)
        else:
            operands.append(x)
            done[x] = twin.of_operand(x).view()
    return done[x]
