"""What a virtual array is made of: the expression of one step, the steps that it has, and its labels."""

from collections.abc import Callable, Iterable
from math import inf
from typing import Any, Self

import numpy as np

from tailrace.executor import nested
from tailrace.graph.ir import precision, rates
from tailrace.graph.ir.expressions import Expression, Places
from tailrace.graph.ir.origins import Origin
from tailrace.graph.rules import labelling
from tailrace.graph.rules.labelling import Axis
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.arrays.labels import TIME_DIM

PASS_IT = "to use a second virtual array inside a function, pass it in, as in x.map(f, y)"


class Unchanging:
    """An analysis is its own copy. Transcripts and definitions know it by its identity."""

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, memo: object) -> Self:
        return self


class ArrayBase(Unchanging):
    """Every instance is a `VirtualArray`. The modules that its operations call know it by this class."""

    picked = False
    """Whether it was taken by key out of a Python object. It may be numbers, of unknown shape."""
    picked_axes: tuple[Axis, ...] = ()
    """If it is picked: the labels of its last axes, as far as the arrays that went into it tell."""
    ragged = False
    """Whether it stands for particles or a column of theirs, whose length changes from step to step."""

    has_given_numbers = True
    """False if none of the calls that have made it was given a number or a function by the analyst."""

    def __init__(
        self, step: Any, timeline: Timeline, axes: Iterable[Axis] | None = None, units: str | None = None
    ) -> None:
        self.step = step
        """The expression of one step, or a dict, tuple or dataclass that holds expressions."""
        self.timeline = timeline
        unnamed = () if self.opaque else (Axis(),) * len(step.shape)
        self.axes: tuple[Axis, ...] = unnamed if axes is None else labelling.distinct(axes)
        """The labels of each spatial axis."""
        self.units = units
        precision.require_portable(self.dtype)

    @property
    def static(self) -> bool:
        return self.timeline.window is None

    @property
    def opaque(self) -> bool:
        """Whether each step's value is some Python object rather than an array."""
        return not isinstance(self.step, Expression) or self.step.opaque

    @property
    def expression(self) -> Expression:
        if (items := nested.children(self.step)) is not None:
            raise TypeError(f"each step of this holds the items {list(items)}: take one out by its key")
        if self.opaque:
            raise TypeError(
                "each step of this is a Python object of unknown shape: publish it, or make an array of it "
                "with x.apply(f, shape=..., dtype=...), where f can be np.asarray or take out a field"
            )
        expression: Expression = self.step
        return expression

    @property
    def shape(self) -> tuple[Any, ...]:
        spatial = () if self.opaque else self.expression.shape
        return spatial if self.static else (inf, *spatial)

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(object) if self.opaque else self.expression.dtype

    @property
    def origin(self) -> Origin | None:
        """The way back to global indices, if the elements are those of a simulation array."""
        return None if self.opaque else self.expression.origin

    @property
    def places(self) -> Places:
        """For each spatial axis, its elements' indices in the simulation's array, if they have any."""
        return () if self.opaque else self.expression.places

    @property
    def rolled_places(self) -> tuple[Any, ...]:
        """Along an axis that a roll has shifted, the indices that its elements came from. Otherwise None."""
        return tuple(axis.rolled_places for axis in self.axes)

    @property
    def dims(self) -> tuple[str | None, ...]:
        """Each axis' name, time included. An axis that has none has None."""
        return (*[TIME_DIM] * (not self.static), *(axis.name for axis in self.axes))

    def axis_numbers(self, axis: Any) -> Any:
        """The same axis or axes, with its number in the place of each name. Time is axis 0."""
        return nested.apply(lambda item: self._axis_number(item) if isinstance(item, str) else item, axis)

    def _axis_number(self, name: str) -> int:
        if name not in self.dims:
            raise ValueError(
                f"no axis is named {name!r}: the axes are {self.dims}. A simulation names them with "
                "Block(..., dims=), and y.labelled(x.labels) names those of what map, scan or apply returns"
            )
        return self.dims.index(name)

    def derive(self, step: Any, axes: Iterable[Axis] | None = None) -> Self:
        """Another array on the same steps. It has no labels but the `axes` that it is given."""
        return type(self)(step, self.timeline, axes)

    def altered(self, **attributes: Any) -> Self:
        """A copy that keeps its labels, and whatever else is not named."""
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), **attributes)
        return duplicate

    def rewritten(self, change: Callable[[Expression], Expression]) -> Self:
        """A copy whose elements are computed by what `change` makes of the expression for these."""
        return self.altered(step=change(self.expression))

    def with_wide_range(self) -> Self:
        """The same elements, except that the products behind them neither overflow nor underflow float32."""
        return self.rewritten(precision.widen_range)

    def with_wide_products(self) -> Self:
        """The same elements, with the products behind them computed in float64, as a sum takes them."""
        return self.rewritten(precision.widen_products)

    def in_double(self) -> Self:
        """The same elements in float64 or complex128. Unlike `astype`, it widens the products behind them."""
        return self.with_wide_products().rewritten(lambda x: precision.cast(x, precision.double(x.dtype)))

    def place_on_cells_of(self, other: Self) -> None:
        """Says that each element of this new output of a scan belongs to the same cell as that of `other`."""
        output = self.expression.views[0].field
        output.origin, output.places = other.origin, other.places

    def time_step_of_rate(self, order: int, lag: int) -> Self:
        """What its derivative of this order divides by, `lag` steps ago."""
        own = rates.spans_behind(self.expression)
        spans = sorted(own if len(own) == 1 else {rates.LagRange(), *own})
        wider = [rates.LagRange(latest + lag, earliest + lag + order) for latest, earliest in spans]
        return self.derive(rates.mean_time_step(wider))
