"""A simulation's particles and their columns: virtual arrays whose number of rows differs at each step."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from math import ceil, inf, nan, prod
from operator import index
from typing import Any, NoReturn, Self

import numpy as np

from tailrace.executor.kernels.samples import rows as kernels
from tailrace.executor.kernels.samples.statistics import Count, Statistic
from tailrace.graph.api.array import Axes, VirtualArray, common_timeline
from tailrace.graph.ir import precision
from tailrace.graph.ir.expressions import Elementwise, Expression
from tailrace.graph.ir.fields import Constant, Drawn, Source
from tailrace.graph.ir.samples.combined import Answer, Combined, as_arrays
from tailrace.graph.ir.samples.rows import DeclaredColumn, StepNumber, over_rows
from tailrace.graph.ir.subexpressions import CommonSubexpressions
from tailrace.graph.rules import calls, operations
from tailrace.graph.rules.labelling import Axis, to_plain
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.arrays.row_tables import FOUND
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES
from tailrace.protocol.state.public_calls import public_call

ROW_DIM = "particle"
_REDUCE_FIRST = (
    "the number of particles changes from step to step, and this needs an array of a fixed shape: "
    'reduce them first, as with e["x"].mean(), np.histogram, e.top(k, by=), e.track(ids) or e.rows(most)'
)


@dataclass(frozen=True, eq=False)
class _Rows:
    """The rows of a species that pass some masks."""

    species: Source
    masks: tuple[Elementwise, ...] = ()

    def are_among(self, other: "_Rows") -> bool:
        """Whether they are the other rows, or have been selected from those."""
        common = CommonSubexpressions([*self.masks, *other.masks])
        own, others = ({*map(common.operation, rows.masks)} for rows in (self, other))
        return self.species.layout.name == other.species.layout.name and own >= others


class Ragged(VirtualArray):
    """What particles and their columns have in common. Whatever needs a fixed shape asks for `step`."""

    ragged = True

    def __init__(self, selection: _Rows, timeline: Timeline, units: str | None = None) -> None:
        self.selection, self.timeline, self.axes, self.units = selection, timeline, (Axis(ROW_DIM),), units

    @property
    def step(self) -> NoReturn:
        raise TypeError(_REDUCE_FIRST)

    @property
    def shape(self) -> tuple[Any, ...]:
        """As in Dask, NaN stands for a length that is not known."""
        return inf, nan

    def derive(self, step: Any, axes: Any = None) -> Any:
        return VirtualArray(step, self.timeline, axes)

    @public_call
    def count(self) -> VirtualArray:
        """The number of rows at each step. No column leaves the ranks for it."""
        rows = Column(DeclaredColumn().view(), self.selection, self.timeline)
        return statistic_of(Count(), Answer((), np.dtype(np.int64)), [rows])

    def on_rows(self, function: Callable[..., Any], operands: Sequence[Any]) -> "Column":
        """Applies an elementwise function to columns of these rows, and to single numbers."""
        formula = operations.elementwise(function, [*map(_for_each_row, operands)])
        _require_same_rows([x for x in operands if isinstance(x, Column)])
        precision.require_portable(formula.dtype)
        timeline = common_timeline([x for x in operands if isinstance(x, VirtualArray)])
        return Column(formula, self.selection, timeline)

    def _chosen_by(self, key: Any) -> Self:
        """The steps of a slice, or the rows of a mask."""
        if isinstance(key, slice):
            return self.altered(timeline=self._steps(key))
        if not isinstance(key, Column) or key.dtype != bool:
            raise IndexError(
                'particles have no order to index: select rows by a mask, as in e[e["x"] > 0], '
                "and steps by a slice, as in e[::10]"
            )
        if not self.selection.are_among(key.selection):
            raise IndexError("the mask is of other rows: compute it from the particles that it selects among")
        mask = key.formula
        mask = mask if isinstance(mask, Elementwise) else Elementwise(np.equal, [mask, True], mask.dtype)
        selection = replace(self.selection, masks=(*self.selection.masks, mask))
        return self.altered(selection=selection, timeline=common_timeline([self, key]))

    def _steps(self, key: slice) -> Timeline:
        if self.timeline.is_scanned:
            raise IndexError(
                "these particles have met a scan, which sees every step: slice its input instead"
            )
        return self.timeline[key]


class Column(Ragged):
    """A number for each particle. It takes elementwise maths, and reductions run over each step's rows."""

    def __init__(
        self, formula: Expression, selection: _Rows, timeline: Timeline, units: str | None = None
    ) -> None:
        super().__init__(selection, timeline, units)
        self.formula = formula

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.formula.dtype

    @property
    def name(self) -> str:
        """The name that the simulation has declared it by. A computed column's is empty."""
        view = self.formula.views[0]
        return view.field.read.name if view is self.formula and isinstance(view.field, DeclaredColumn) else ""

    @public_call
    def __getitem__(self, key: Any) -> "Column":
        return self._chosen_by(key)

    def rewritten(self, change: Callable[[Expression], Expression]) -> Self:
        formula = change(self.formula)
        if isinstance(formula.views[0].field, Drawn):
            raise ValueError(
                "a function of particles must give the same answer each time: for a random sample of them, "
                'select by their ids, as in e[e["id"] % 100 == 0]'
            )
        return self.altered(formula=formula)

    def spatial_axes(self, axis: Axes, action: str) -> tuple[int, ...]:
        if axis is not None and np.ravel(self.axis_numbers(axis)).tolist() not in ([1], [-1]):
            raise ValueError(f"{action} of a column runs over each step's rows, so leave `axis` out")
        return (0,)

    def _facts(self) -> dict[str, str]:
        facts = {"column of": repr(self.selection.species.layout.name), "dtype": str(self.dtype)}
        return facts | {"steps": str(self.timeline)} | ({"units": self.units} if self.units else {})


class VirtualParticles(Ragged):
    """Some rows and columns of a species."""

    def __init__(self, species: Source, timeline: Timeline) -> None:
        super().__init__(_Rows(species), timeline)
        self._declared = {column.name: column for column in species.layout.columns}
        self.columns = tuple(self._declared)
        """The names of the chosen columns."""

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype([(name, self._declared[name].dtype) for name in self.columns])

    @public_call
    def __getitem__(self, key: Any) -> Any:
        """A column by its name, several by a list of names, rows by a mask, or steps by a slice."""
        if isinstance(key, str):
            return self._column(key)
        if not (isinstance(key, list) and all(isinstance(name, str) for name in key)):
            return self._chosen_by(key)
        if not 0 < len([*map(self._column, set(key))]) == len(key):
            raise ValueError(f"choose one column or more, and each only once, not {key}")
        return self.altered(columns=tuple(key))

    def _column(self, name: str) -> Column:
        if name not in self._declared:
            raise KeyError(f"the particles have no column {name!r}; they have {list(self._declared)}")
        column = self._declared[name]
        return Column(DeclaredColumn(name, column.dtype).view(), self.selection, self.timeline, column.unit)

    @public_call
    def top(self, k: int, by: "str | VirtualArray", padded: bool = False) -> VirtualArray:
        """A dict of columns for each step: the `k` rows that are highest in `by`, or as many as exist.

        If they are `padded`, the columns are arrays of the length `k`, like those of `track`.
        """
        k = self._publishable("k", k)
        table = self._table(kernels.Top(self.columns, k), k, [self._key(by).with_wide_range()], rank_rows=k)
        return table.altered(step=as_arrays(table.step)) if padded else table

    @public_call
    def rows(self, most: int, padded: bool = False) -> VirtualArray:
        """A dict of columns for each step, sorted by the columns in turn. More than `most` fail the step."""
        most = self._publishable("most", most)
        table = self._table(kernels.AllRows(self.columns, most), most)
        return table.altered(step=as_arrays(table.step)) if padded else table

    @public_call
    def track(self, ids: Any, by: "str | VirtualArray" = "id") -> VirtualArray:
        """A dict of arrays with an entry for each id. Where `found` is false, the others hold NaN or 0."""
        wanted = _exactly(ids, (key := self._key(by)).dtype)
        table = self._table(kernels.Tracked(self.columns), len(wanted), [key], [wanted])
        return table.altered(step=as_arrays(table.step))

    def _publishable(self, name: str, rows: int) -> int:
        """The number of rows, cut down to just beyond what a result can hold. Memory is reserved by it."""
        if index(rows) < 1:
            raise ValueError(f"`{name}` must be 1 or more, not {rows}")
        return min(index(rows), MAX_RESULT_BYTES // self.dtype.itemsize + 1)

    def _key(self, by: "str | VirtualArray") -> Column:
        key = self._column(by) if isinstance(by, str) else by
        if not (isinstance(key, Column) and self.selection.are_among(key.selection)) or key.dtype.kind == "c":
            raise TypeError("`by` must be a column of real numbers of these particles, or the name of one")
        return key.altered(selection=self.selection)

    def _table(
        self,
        statistic: Statistic,
        most: int,
        keys: Sequence[Column] = (),
        parameters: Sequence[Any] = (),
        rank_rows: int = 0,
    ) -> VirtualArray:
        """It has `most` rows at most. A rank's partial result has an even share of them, or `rank_rows`."""
        rank_rows = rank_rows or ceil(most / len(self.selection.species.layout.blocks))
        columns = {name: self._column(name) for name in self.columns}
        types = [*((name, self.dtype[name]) for name in self.columns), (FOUND, np.dtype(bool))]
        padded = tuple((name, Answer((most,), dtype)) for name, dtype in types)
        answer = Answer((), np.dtype(object), rank_rows * self.dtype.itemsize, padded)
        table = statistic_of(statistic, answer, [*keys, *columns.values()], parameters)
        labels = {name: column.labels for name, column in columns.items()}
        return table.altered(item_labels={FOUND: to_plain(self.axes, None)} | labels)

    def _facts(self) -> dict[str, str]:
        columns = ", ".join(f"{name} ({self.dtype[name]})" for name in self.columns)
        name = self.selection.species.layout.name
        return {"particles": repr(name), "columns": columns, "steps": str(self.timeline)}


def statistic_of(
    statistic: Statistic, answer: Answer, variables: Sequence[Any], parameters: Sequence[Any] = ()
) -> VirtualArray:
    """Each step's statistic of some columns, or of all elements of some arrays of one shape.

    The `parameters` are small virtual arrays or NumPy arrays.
    """
    given = [x.expression if isinstance(x, VirtualArray) else Constant(x).view() for x in parameters]
    if not all(isinstance(x, VirtualArray) and step_shape(x) == step_shape(variables[0]) for x in variables):
        raise ValueError(
            "these must be virtual arrays of one shape, or columns of the same particles, "
            f"but have the shapes {', '.join(str(np.shape(x)) for x in variables)}"
        )
    if all(isinstance(x, Column) for x in variables):
        _require_same_rows(variables)
        rows, formulas = variables[0].selection, [x.formula for x in variables]
        field = over_rows(rows.species, rows.masks, statistic, answer, formulas, given)
    else:
        field = Combined(statistic, answer, [x.expression for x in variables], given)
    timeline = common_timeline([x for x in (*variables, *parameters) if isinstance(x, VirtualArray)])
    return VirtualArray(field.view(), timeline)


def step_shape(x: VirtualArray) -> tuple[Any, ...]:
    """The shape without time, so that a static array, such as a mesh's labels, pairs with a field."""
    return x.shape[not x.static :]


def _require_same_rows(columns: Sequence[Column]) -> None:
    first, *others = {column.selection for column in columns}
    if not all(first.are_among(other) and other.are_among(first) for other in others):
        raise ValueError(
            "these columns belong to different species or selections, so their rows do not pair up: "
            'select all of them by the same mask, as in e["w"][mask]'
        )


def _for_each_row(operand: Any) -> Any:
    if isinstance(operand, Column):
        return operand.formula
    if isinstance(operand, VirtualParticles):
        raise TypeError(f"maths takes one column at a time, such as e[{operand.columns[0]!r}]")
    if operand is None or np.isscalar(operand):
        return operand
    given = operand.expression if isinstance(operand, VirtualArray) else calls.constant(operand)
    if prod(given.shape) != 1:
        raise ValueError(
            f"a column meets other columns and single numbers, not an array of the shape {given.shape}: "
            "look values up in a table with np.interp, np.digitize or np.isin"
        )
    return StepNumber(given).view() if isinstance(given, Expression) else given.flat[0]


def _exactly(ids: Any, dtype: np.dtype[Any]) -> np.ndarray[Any, Any]:
    """The ids in their column's type. NumPy would make floats of a list with large and small ones."""
    given = np.array(ids, object)
    if given.ndim != 1 or not given.size:
        raise ValueError("track takes a flat list of one id or more")
    if dtype.kind in "iu":
        limits = np.iinfo(dtype)
        if not all(isinstance(n, int | np.integer) and limits.min <= n <= limits.max for n in given):
            raise ValueError(f"the ids must be whole numbers that fit their column's type, {dtype}")
    return given.astype(dtype)
