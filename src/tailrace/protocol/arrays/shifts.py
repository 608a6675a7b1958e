"""How far a moving window has moved on one step."""

from collections.abc import Collection
from typing import TypeAlias

import numpy as np

from tailrace.protocol.arrays.declaration import Layout

Shift: TypeAlias = tuple[tuple[str, float], ...]
"""The name of each axis that `put` was given a shift for, and what is added to its declared coordinates."""


def distance_along(axis: str, shift: Shift) -> np.float64:
    return np.float64(dict(shift).get(axis, 0))


def column_name(axis: str) -> str:
    """The name of an axis' shifts in a table or a file."""
    return f"{axis}_shift"


def misnamed(layouts: Collection[Layout], shift: Shift) -> str:
    """Why a step fails whose shift names no axis of a run with a moving window, if it does."""
    if not shift or not any(layout.moving for layout in layouts):
        return ""
    axes = {axis for layout in layouts if layout.labels for axis in layout.labels.dims if axis}
    columns = {column.name for layout in layouts for column in layout.columns}
    for axis, distance in shift:
        if distance and axis not in axes | columns:
            return f"shift names the axis {axis!r}, but the ranks declared {sorted(axes)}"
    return ""


def refusal(fixed_axes: tuple[str, ...], shift: Shift) -> str:
    """Why a step fails for an analysis that holds the declared coordinates of these axes, if it does."""
    for axis, distance in shift:
        if distance and axis in fixed_axes:
            return (
                f"the window has moved along {axis!r}, but x.coords[{axis!r}] was taken as fixed: declare "
                f"Block(..., moving={axis!r}), or use only x.labels.coords[{axis!r}], in a recipe or with a "
                "new client, for places within the window"
            )
    return ""
