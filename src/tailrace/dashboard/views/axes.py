"""The axes of a plot: physical coordinates where the simulation gave some, and indices otherwise."""

from typing import Any, Self

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.schemas import ResultSchema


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


class Legend(ResultSchema, frozen=True):
    """Gives the plots of an analysis their titles and their axes."""

    knows_origin: bool = True
    """A recording of format 1 does not say whether a value is a slice, or where it came from."""

    @classmethod
    def of(cls, schema: ResultSchema) -> Self:
        return cls(*structs.astuple(schema))

    def title(self, member: str) -> str:
        """The member's name with the unit of its values."""
        units = member in self.labels and self.labels[member].units
        return f"{member} in {units}".strip() if units else member

    def arrange(self, member: str, array: NDArray[Any]) -> tuple[NDArray[Any], list[PlotAxis]]:
        """The array as it is drawn: without axes of length one, and with the others in rising order."""
        labels = self.labels.get(member)
        if labels is None or len(labels.dims) != array.ndim:
            labels = Labels((None,) * array.ndim)
        origin = self.origin if not member and len(self.origin) == array.ndim else (None,) * array.ndim
        axes = []
        for number, (length, dim, source) in enumerate(zip(array.shape, labels.dims, origin, strict=True)):
            if length == 1:
                continue
            values = np.asarray(labels.coords.get(dim or "", ()))
            is_physical = values.shape == (length,) and _are_distinct_numbers(values)
            if not is_physical:
                values = np.arange(*source[1:]) if source else np.arange(length)
            if (values[1:] < values[:-1]).any():
                order = np.argsort(values)
                values, array = values[order], array.take(order, axis=number)
            name = dim or f"axis {source[0] if source else number}"
            if is_physical:
                axes.append(PlotAxis(name, values, labels.coord_units.get(name, ""), is_index=False))
            else:
                name += "" if self.knows_origin else " within the result"
                axes.append(PlotAxis(name, values, global_axis=source[0] if source else None))
        # Single precision is kept where it is exact, which halves what is stored and sent.
        exact = np.float32 if np.can_cast(array.dtype, np.float32) else np.float64
        return array.squeeze().astype(exact, copy=False), axes


def _are_distinct_numbers(values: NDArray[Any]) -> bool:
    return values.dtype.kind in "iuf" and len(np.unique(values[np.isfinite(values)])) == len(values)
