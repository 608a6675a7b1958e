"""Tells a NaN that stands for a statistic of no particles from one of a run that has blown up."""

from typing import Any

import numpy as np

from tailrace.graph.ir.expressions import Elementwise, Expression, Selection
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.graph.ir.samples.combined import Combined
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.warmup import Warmup


def unless_without_rows(x: Expression) -> Expression:
    """The same values. A step fails if they have a NaN, and some statistic behind them had no rows."""
    counts = [
        field.count_rows().view().arrange([None] * len(x.shape))
        for field in fields_behind([x])
        if isinstance(field, Combined) and field.count_rows
    ]
    if not counts or x.dtype.kind not in "fc":
        return x
    signs = [Elementwise(np.logical_not, [count], np.dtype(bool)) for count in counts]
    signs += [Elementwise(_is_blank, [view], np.dtype(bool)) for view in x.views if _is_of_earlier_rows(view)]
    return Elementwise(_checked, [x, *signs], x.dtype)


def _is_of_earlier_rows(view: Selection) -> bool:
    """The rows of earlier steps are not counted, since a lag of their count is in no saved state."""
    sources = sources_behind([view])
    return view.warmup != Warmup() and bool(sources) and all(source.column for source in sources)


def _is_blank(statistic: Any) -> Any:
    """That of no rows is 0 or NaN."""
    return (statistic == 0) | (statistic != statistic)


def _checked(values: Any, *lacks_rows: Any) -> Any:
    if any(sign.any() and (sign & np.isnan(values)).any() for sign in lacks_rows):
        raise ValueError("the time average leaves this step out, since a statistic of no particles is NaN")
    return values
