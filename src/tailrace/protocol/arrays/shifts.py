"""How far a moving window has moved on one step."""

from typing import TypeAlias

import numpy as np

Shift: TypeAlias = tuple[tuple[str, float], ...]
"""The name of each axis that `put` was given a shift for, and what is added to its declared coordinates."""


def distance_along(axis: str, shift: Shift) -> np.float64:
    return np.float64(dict(shift).get(axis, 0))


def column_name(axis: str) -> str:
    """The name of an axis' shifts in a table or a file."""
    return f"{axis}_shift"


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
