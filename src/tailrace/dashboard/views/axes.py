"""The axes of a plot: physical coordinates where the simulation gave some, and indices otherwise."""

from collections.abc import Callable
from functools import cached_property, lru_cache
from typing import Any, Self, TypeAlias

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.schemas import ResultSchema

KEPT_ARRANGEMENTS = 16


class PlotAxis(Struct, frozen=True):
    name: str
    values: NDArray[Any]
    """The coordinate of each point, row or column, in rising order."""
    units: str = ""
    is_index: bool = True
    """The values count cells or steps, for want of physical coordinates."""
    global_axis: int | None = None
    """The axis of the simulation's array, if the values are indices along one."""
    times: NDArray[np.float64] | None = None
    """On an axis of steps, their simulation times."""
    moves: bool = False
    """Whether a moving window's shift along an axis of this name is added to the values."""
    is_shifted: bool = False
    """Whether that has been done. A waterfall shows the window, and so leaves the shift out."""


_Arrangement: TypeAlias = tuple[list[PlotAxis], dict[int, NDArray[np.intp]]]
"""An array's axes as they are drawn, and the order of each axis whose coordinates do not rise."""


class Legend(ResultSchema, frozen=True, dict=True):
    """Gives the plots of an analysis their titles and their axes."""

    @classmethod
    def of(cls, schema: ResultSchema) -> Self:
        return cls(*structs.astuple(schema))

    def title(self, member: str) -> str:
        """The member's name with the unit of its values."""
        units = member in self.labels and self.labels[member].units
        return f"{member} in {units}".strip() if units else member

    def arrange(self, member: str, array: NDArray[Any]) -> tuple[NDArray[Any], list[PlotAxis]]:
        """The array as it is drawn: without axes of length one, and with the others in rising order."""
        axes, orders = self._arrangements(member, array.shape)
        for number, order in orders.items():
            array = array.take(order, axis=number)
        # Single precision is kept where it is exact, which halves what is stored and sent.
        exact = np.float32 if np.can_cast(array.dtype, np.float32) else np.float64
        return array.squeeze().astype(exact, copy=False), axes

    @cached_property
    def _arrangements(self) -> Callable[[str, tuple[int, ...]], _Arrangement]:
        """Every step's value has the same axes, as a rule."""
        return lru_cache(KEPT_ARRANGEMENTS)(self._arrangement)

    def _arrangement(self, member: str, shape: tuple[int, ...]) -> _Arrangement:
        labels = self.labels.get(member)
        if labels is None or len(labels.dims) != len(shape):
            labels = Labels((None,) * len(shape))
        origin = self.origin if not member and len(self.origin) == len(shape) else (None,) * len(shape)
        axes, orders = [], {}
        for number, (length, dim, source) in enumerate(zip(shape, labels.dims, origin, strict=True)):
            if length == 1:
                continue
            values = np.asarray(labels.coords.get(dim or "", ()))
            is_physical = values.shape == (length,) and _are_distinct_numbers(values)
            if not is_physical:
                values = np.arange(*source[1:]) if source else np.arange(length)
            if (values[1:] < values[:-1]).any():
                orders[number] = np.argsort(values)
                values = values[orders[number]]
            name = dim or f"axis {source[0] if source else number}"
            if is_physical:
                axes.append(
                    PlotAxis(name, values, labels.coord_units.get(name, ""), False, moves=labels.moves(name))
                )
            else:
                name += "" if source else " within the result"
                axes.append(PlotAxis(name, values, global_axis=source[0] if source else None))
        return axes, orders


def _are_distinct_numbers(values: NDArray[Any]) -> bool:
    return values.dtype.kind in "iuf" and len(np.unique(values[np.isfinite(values)])) == len(values)
