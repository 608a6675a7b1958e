"""Expressions over particles, and how a statistic of them becomes reads and one pass over each rank's rows.

The maths on columns is an ordinary elementwise expression, so it gets the fields' types and kernels. Its one
axis has a nominal length. Its leaves only name inputs of the pass, and never have tasks of their own.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NoReturn

import numpy as np

from tailrace.executor.kernels.samples.rows import ColumnKernel, RowPass
from tailrace.executor.kernels.samples.statistics import Count, Statistic
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, Selection
from tailrace.graph.ir.fields import Passing, Source
from tailrace.graph.ir.fusing import kernel
from tailrace.graph.ir.samples.combined import Answer, Combined
from tailrace.protocol.arrays.particles import ColumnRead, Comparison

NOMINAL_ROWS = 4
"""Any length but 1, which would be broadcast."""
_MIRRORED: dict[Any, np.ufunc] = {
    np.less: np.greater,
    np.less_equal: np.greater_equal,
    np.greater: np.less,
    np.greater_equal: np.less_equal,
    np.equal: np.equal,
    np.not_equal: np.not_equal,
}


class _Input(Field):
    def build(self, *_: Any) -> NoReturn:
        raise AssertionError("an expression over rows is computed only by a `RowPass`")


class DeclaredColumn(_Input):
    """One of the simulation's columns. The one without a name has no bytes, and serves to count the rows."""

    edges = ((0, NOMINAL_ROWS),)

    def __init__(self, name: str = "", dtype: str = "V0") -> None:
        self.read, self.dtype = ColumnRead(name, dtype), np.dtype(dtype)

    @property
    def form(self) -> tuple[Any, ...]:
        return (self.read.name,)


class StepNumber(_Input, Passing):
    """One number of the step, which meets every row."""

    edges = ((0, 1),)

    def __init__(self, number: Expression) -> None:
        super().__init__([number])
        self.dtype, self.weak = number.dtype, number.weak
        self.passes_on([number])


class SentColumn(Source):
    """What the ranks send of one column. The chunk of a rank's cell has a value for each of its rows."""

    def __init__(self, species: Source, column: ColumnRead) -> None:
        vars(self).update(vars(species))  # The ranks' cells need not be worked out again for each column.
        self.column = column

    @property
    def form(self) -> tuple[Any, ...]:
        return *super().form, repr(self.column)


def over_rows(
    source: Source,
    masks: Sequence[Expression],
    statistic: Statistic,
    answer: Answer,
    variables: Sequence[Expression],
    parameters: Sequence[Expression],
) -> Combined:
    """The statistic of some variables, over the rows that pass all masks.

    The ranks apply the masks that compare a column with a number, and the workers apply the others.
    """
    conditions = {term: _comparison(term) for mask in masks for term in _terms(mask)}
    where = tuple(sorted({*filter(None, conditions.values())}))
    all_masks, masks = masks, [term for term, comparison in conditions.items() if comparison is None]
    leaves = dict.fromkeys(view.field for x in (*masks, *variables) for view in x.views)
    reads = list(dict.fromkeys(leaf.read for leaf in leaves if isinstance(leaf, DeclaredColumn)))
    numbers = [leaf for leaf in leaves if isinstance(leaf, StepNumber)]
    places: dict[object, int] = {given: place for place, given in enumerate([*reads, *numbers])}

    def compiled(x: Expression) -> ColumnKernel:
        return ColumnKernel(kernel(x), tuple(places[getattr(v.field, "read", v.field)] for v in x.views))

    start = RowPass(
        statistic, len(reads), len(numbers), (*map(compiled, masks),), (*map(compiled, variables),)
    )
    sent = [SentColumn(source, ColumnRead(read.name, read.dtype, where)).view() for read in reads]
    step_numbers = [number.arguments[0] for number in numbers]
    field = Combined(statistic, answer, sent, parameters, step_numbers, start)
    # A lag carries the answer, since keeping the particles and passing over them again would cost far more.
    field.replayable = field.repeats = False
    field.formulas = [*conditions, *variables]
    if column := next((leaf for leaf in leaves if isinstance(leaf, DeclaredColumn)), None):
        number = Answer((), np.dtype(np.int64))
        field.count_rows = partial(over_rows, source, all_masks, Count(), number, [column.view()], ())
    return field


def _terms(mask: Expression) -> Iterator[Expression]:
    """The conditions that `&` has joined into the mask."""
    if (
        isinstance(mask, Elementwise)
        and mask.function in (np.bitwise_and, np.logical_and)
        and all(
            isinstance(x, Expression) and x.dtype == bool and x.shape == mask.shape for x in mask.operands
        )
    ):
        for operand in mask.operands:
            yield from _terms(operand)
    else:
        yield mask


def _comparison(condition: Expression) -> Comparison | None:
    """The condition as a rank can apply it, if it compares a declared column with a number."""
    if not isinstance(condition, Elementwise) or condition.function not in [*_MIRRORED]:
        return None
    ufunc: Any = condition.function
    column, number = condition.operands
    if isinstance(number, Expression):
        ufunc, column, number = _MIRRORED[ufunc], number, column
    if isinstance(column, Selection) and isinstance(column.field, DeclaredColumn) and np.isscalar(number):
        with suppress(OverflowError), np.errstate(over="ignore"):  # An integer may not fit the column's type.
            given: Any = number
            scalar = (
                given if isinstance(given, np.generic) else np.result_type(column.dtype, given).type(given)
            )
            return Comparison.of(column.field.read.name, ufunc.__name__, scalar)
    return None
