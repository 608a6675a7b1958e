"""Differences, gradients and integrals along spatial axes."""

from typing import Any

import numpy as np

from tailrace.executor import nested
from tailrace.graph.array import Axes, VirtualArray
from tailrace.graph.fields import Gradient
from tailrace.graph.functions.axes import along
from tailrace.graph.functions.registry import implements


@implements(np.diff)
def _diff(_: Any, x: VirtualArray, n: int = 1, axis: int = -1) -> VirtualArray:
    x.spatial_axes(axis, "diff")
    if n < 0:
        raise ValueError(f"the order of a difference cannot be {n}")
    for _ in range(n):
        later, earlier = along(x, axis, slice(1, None)), along(x, axis, slice(-1))
        x = later != earlier if x.dtype == bool else later - earlier
    return x


@implements(np.trapezoid)
def _trapezoid(_: Any, y: VirtualArray, x: Any = None, dx: float = 1.0, axis: int = -1) -> Any:
    (spatial,) = y.spatial_axes(axis, "trapezoid")
    widths = dx
    if x is not None:
        trailing = [None] * (len(y.expression.shape) - spatial - 1)
        widths = np.diff(x)[:, *trailing] if np.ndim(x) == 1 else np.diff(x, axis=-1 - len(trailing))
    return ((along(y, axis, slice(1, None)) + along(y, axis, slice(-1))) * widths / 2).sum(axis)


@implements(np.gradient)
def _gradient(_: Any, x: VirtualArray, *spacings: Any, axis: Axes = None, edge_order: int = 1) -> Any:
    axes = x.spatial_axes(axis, "gradient")
    x = x.astype(float) if x.dtype == bool else x
    spacings = spacings or (1.0,)
    if len(spacings) == 1 and np.ndim(spacings[0]) == 0:
        spacings *= len(axes)
    if len(spacings) != len(axes):
        raise TypeError(f"gradient takes one spacing, or one for each of the {len(axes)} axes")
    if nested.split(spacings, VirtualArray)[1]:
        raise TypeError("gradient takes its coordinates as a NumPy array; use x.map(f, r)")
    slopes = tuple(
        x.derive(Gradient(x.expression, spacing, n, edge_order).view())
        for spacing, n in zip(spacings, axes, strict=True)
    )
    return slopes[0] if len(slopes) == 1 else slopes
