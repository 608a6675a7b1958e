"""Tells a NaN that stands for a statistic of no particles from one of a run that has blown up."""

from collections.abc import Iterator
from functools import reduce
from math import prod
from typing import Any

import numpy as np

from tailrace.graph.ir.expressions import Elementwise, Expression, Selection
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.graph.ir.samples.combined import Combined
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.warmup import Warmup
from tailrace.graph.rules import operations
from tailrace.graph.rules.operations import elementwise


def unless_without_rows(x: Expression) -> Expression:
    """The same values. A step fails if one is NaN where a statistic in it is NaN for want of rows."""
    if x.dtype.kind not in "fc" or not any(source.column for source in sources_behind([x])):
        return x
    signs = [*map(_lacks_value, _statistics_in(x))]
    for field in fields_behind([view for view in x.views if not _is_of_particles(view)]):
        arguments = (
            field.arguments if isinstance(field, Derived) and not _is_of_particles(field.view()) else ()
        )
        for statistic in (found for argument in arguments for found in _statistics_in(argument)):
            if statistic.warmup == Warmup():
                axes = tuple(range(len(statistic.shape)))
                signs.append(operations.reduce(_lacks_value(statistic), "any", axes).arrange([]))
    return elementwise(_checked, [x, *signs]) if signs else x


def _statistics_in(x: Expression) -> Iterator[Expression]:
    """The largest parts of an expression that have particles behind them, and no field."""
    stack, seen = [x], set()
    while stack:
        if (part := stack.pop()) in seen or not any(source.column for source in sources_behind([part])):
            continue
        seen.add(part)
        if all(map(_is_of_particles, part.views)):
            if part.dtype.kind in "fc" and all(
                getattr(view.field, "column", None) is None for view in part.views
            ):
                yield part
        elif isinstance(part, Elementwise):
            stack += [operand for operand in part.operands if isinstance(operand, Expression)]


def _is_of_particles(view: Selection) -> bool:
    """Nothing can be asked of an earlier step but the number that was kept, so that counts as a whole."""
    kinds = {bool(source.column) for source in sources_behind([view])}
    return False not in kinds or (True in kinds and _is_earlier_number(view))


def _is_earlier_number(view: Selection) -> bool:
    return view.warmup != Warmup() and prod(view.shape) == 1


def _lacks_value(statistic: Expression) -> Expression:
    """Where it is NaN for one of these reasons, and not because a particle is."""
    # A selection behind it is empty.
    reasons = [
        elementwise(np.logical_not, [field.count_rows().view()])
        for field in fields_behind([statistic])
        if isinstance(field, Combined) and field.count_rows
    ]
    # That of an earlier step may have been. A lag of its count would be missing from the saved states.
    reasons += [elementwise(_is_blank, [view]) for view in statistic.views if _is_earlier_number(view)]
    # It is one number, such as a mean whose weights are all 0, and none of its sums is NaN.
    if prod(statistic.shape) == 1:
        reasons.append(elementwise(_are_finite, statistic.views))
    return elementwise(_is_nan_for, [statistic, *reasons])


def _is_blank(number: Any) -> Any:
    return (number == 0) | (number != number)


def _are_finite(*numbers: Any) -> Any:
    return reduce(np.logical_and, map(np.isfinite, numbers))


def _is_nan_for(values: Any, *reasons: Any) -> Any:
    return np.isnan(values) & reduce(np.logical_or, reasons, np.False_)


def _checked(values: Any, *signs: Any) -> Any:
    if any(sign.any() and (sign & np.isnan(values)).any() for sign in signs):
        raise ValueError("the time average leaves this step out, since a statistic of no particles is NaN")
    return values
