"""Differences, gradients and integrals along spatial axes."""

from dataclasses import replace
from typing import Any

import numpy as np

from tailrace.graph.api.alignment import has_time
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.api.dispatch import virtual_among
from tailrace.graph.functions.axes import along
from tailrace.graph.functions.joins import extended
from tailrace.graph.ir.chunkwise import Gradient
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Constant
from tailrace.graph.rules.calls import constant, implements
from tailrace.graph.templates.regions import with_axis


@implements(np.diff, virtual=("prepend", "append"))
def _diff(
    _: Any, x: VirtualArray, n: int = 1, axis: int = -1, prepend: Any = None, append: Any = None
) -> VirtualArray:
    """A difference has the coordinate of its later element, as in xarray."""
    (spatial,) = x.spatial_axes(axis, "diff")
    if n < 0:
        raise ValueError(f"the order of a difference cannot be {n}")
    if n and (prepend is not None or append is not None):
        x = extended(x, axis, prepend, append)
    whole = x
    for _ in range(n):
        later, earlier = along(x, axis, slice(1, None)), along(x, axis, slice(-1)).labelled(None)
        x = (later != earlier if x.dtype == bool else later - earlier).altered(axes=later.axes)
    if n > 1 and x.axes[spatial].rolled_places is None and (place := whole.places[spatial]):
        # An alert then names that element too, and not the stencil's centre.
        own = replace(x.axes[spatial], rolled_places=np.asarray(place.sources[n:]))
        x = x.altered(axes=with_axis(x.axes, spatial, own))
    return x


@implements(np.trapezoid, virtual=("x", "dx"))
def _trapezoid(_: Any, y: VirtualArray, x: Any = None, dx: Any = 1.0, axis: int = -1) -> Any:
    (spatial,) = y.spatial_axes(axis, "trapezoid")
    if y.shape[axis] == 1:
        return np.zeros_like(y, np.result_type(y.dtype, 1.0)).sum(axis)
    widths = dx
    if x is not None:
        trailing = [None] * (len(y.axes) - spatial - 1)
        if np.ndim(x) - has_time(x) == 1:
            widths = np.diff(y.aligned(x, [spatial]))[..., *[None] * spatial, :, *trailing]
        else:
            widths = np.diff(y.aligned(x, range(len(y.axes))), axis=-1 - len(trailing))
    by_pairs = ((along(y, axis, slice(1, None)) + along(y, axis, slice(-1))) * widths / 2.0).sum(axis)
    weights = _weights(widths, y.shape[axis], len(y.axes) - spatial - 1)
    if weights is None or y.dtype.kind != "f":
        return by_pairs
    # One sum with weights reads each element once, and needs nothing from a neighbouring rank.
    weighted = (y * 0.5 * weights[*[None] * spatial, ...]).sum(axis).expression
    weighted.views[0].field.saved_as = by_pairs.expression.views[0].field
    return by_pairs.altered(step=weighted)


def _weights(widths: Any, length: int, later_axes: int) -> Any:
    """For each point of an axis: the widths on its two sides, added up.

    Returns None unless the widths are fixed, vary along that axis alone, and are finite with one sign.
    Otherwise an infinite element would not give the NaN that it does in NumPy.
    """
    if isinstance(widths, VirtualArray) or (given := constant(widths)).dtype.kind not in "iuf":
        return None
    shape = (length - 1, *[1] * later_axes)
    if given.ndim and (given.size != length - 1 or given.shape[-len(shape) :] != shape):
        return None
    line = np.broadcast_to(given.astype(float).ravel(), length - 1)
    if not (np.isfinite(line).all() and ((line > 0).all() or (line < 0).all())):
        return None
    return np.convolve(line, [1, 1]).reshape(length, *shape[1:])


@implements(np.gradient)
def _gradient(_: Any, x: VirtualArray, *spacings: Any, axis: Any = None, edge_order: int = 1) -> Any:
    axes = x.spatial_axes(axis, "gradient")
    x = x.astype(float) if x.dtype == bool else x
    timeline = common_timeline([x, *virtual_among(spacings)])
    if len(spacings) == len(axes):
        spacings = tuple(x.aligned(spacing, [n]) for spacing, n in zip(spacings, axes, strict=True))
    steps = [*map(_spacing, spacings or [1.0])]
    if len(steps) == 1 and not steps[0].shape:
        steps *= len(axes)
    if len(steps) != len(axes):
        raise TypeError(f"gradient takes one spacing, or one for each of the {len(axes)} axes")
    if x.static and timeline.window is not None:
        raise TypeError("a static array needs static coordinates: give it steps with np.broadcast_to")
    slopes = tuple(
        VirtualArray(Gradient(x.expression, spacing, n, edge_order).view(), timeline, x.axes)
        for spacing, n in zip(steps, axes, strict=True)
    )
    return slopes[0] if len(slopes) == 1 else slopes


def _spacing(given: Any) -> Expression:
    step = given.expression if isinstance(given, VirtualArray) else Constant(constant(given)).view()
    if len(step.shape) > 1:
        raise ValueError(
            f"a spacing of gradient is one number or the coordinates of one axis, not of the shape "
            f"{step.shape}: take one line of the mesh, as in r[:, 0]"
        )
    return step
