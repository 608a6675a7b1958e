"""Keeps a window of float32 arithmetic as small as its float32 steps, though a sum takes it in float64.

The window carries the operands, and the arithmetic is done on all of its steps each time that it is due.
"""

from collections.abc import Sequence
from typing import Any

from tailrace.graph.compile.resumable import MOST_BYTES
from tailrace.graph.ir.expressions import Elementwise, Expression, Field
from tailrace.graph.ir.fields import Kept
from tailrace.graph.ir.history import Window
from tailrace.graph.ir.precision import double, is_item
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.templates.tasks import Graph


def substitutes(graph: Graph, expressions: Sequence[Expression]) -> dict[Field, Field]:
    """What to compute in the place of each float64 twin of a window that gains from this."""
    twins = (field for field in fields_behind(expressions) if isinstance(field, Window) and field.original)
    found: dict[Field, Field] = {}
    for twin in twins:
        # A window that goes with a checkpoint holds results, as in the states that earlier releases saved.
        if graph.is_resumable and (graph.scanned_lags or twin.view().nbytes <= MOST_BYTES):
            continue
        operands: list[Expression] = []
        values = _over_steps(twin, twin.arguments[0], operands, {})
        is_smaller = sum(x.nbytes for x in operands) < twin.arguments[0].nbytes
        if is_smaller and not any(map(is_item, operands)) and values.edges == twin.edges:
            found[twin] = Kept(values)
    return found


def _over_steps(twin: Window, x: Any, operands: list[Expression], done: dict[Expression, Expression]) -> Any:
    """Moves the float64 arithmetic of `x` behind the window. Appends what is then carried to `operands`."""
    if not isinstance(x, Expression):
        return x
    if x not in done:
        if all(view.field.static for view in x.views):
            done[x] = x.arrange([None, *range(len(x.shape))])
        elif isinstance(x, Elementwise) and x.dtype == double(x.dtype) and not is_item(x):
            inputs = [_over_steps(twin, each, operands, done) for each in x.operands]
            done[x] = Elementwise(x.function, inputs, x.dtype)
        else:
            operands.append(x)
            done[x] = twin.of_operand(x).view()
    return done[x]
