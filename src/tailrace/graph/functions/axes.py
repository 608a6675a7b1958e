"""Functions that reorder, add, drop or reshape axes."""

from collections.abc import Sequence
from dataclasses import replace
from math import inf, prod
from operator import index
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from tailrace.graph.api.array import VirtualArray, apply_elementwise
from tailrace.graph.ir import precision
from tailrace.graph.ir.chunkwise import Picked, reshaped
from tailrace.graph.rules.calls import constant, implements, lengths_of, refuse_argument
from tailrace.graph.rules.labelling import Axis
from tailrace.graph.templates.regions import with_axis
from tailrace.protocol.control.jobs import FOREVER


def along(x: VirtualArray, axis: int, key: slice | int) -> VirtualArray:
    return x[(*[slice(None)] * normalize_axis_index(axis, x.ndim), key)]


def one_spatial_axis(x: VirtualArray, axis: Any, action: str) -> tuple[VirtualArray, int]:
    """The array and the axis of its step, for a function that takes one axis and flattens without one."""
    if axis is None and not x.static and x.ndim > 1:
        raise ValueError(
            f"{action} without an axis would run over the time axis, which has no end: name one spatial "
            "axis, or for all of each step pass x.ravel() and axis=1"
        )
    axes = x.spatial_axes(None if axis is None else index(axis), action)
    return (x.ravel(), 0) if axis is None else (x, axes[0])


@implements(np.reshape)
def _reshape(function: Any, x: VirtualArray, shape: Any, order: Any = "C", copy: Any = None) -> VirtualArray:
    if order not in ("C", "F", None):  # The others depend on how the ranks keep the array in memory.
        refuse_argument(function, "order")
    before, lengths = x.expression.shape, lengths_of(shape)
    if not x.static:
        if lengths[:1] not in ((-1,), (inf,)) or (lengths[0] == -1 and -1 in lengths[1:]):
            raise ValueError("time must stay the first axis, as in x.reshape(x.shape[0], -1)")
        lengths = lengths[1:]
    lengths = np.broadcast_to(False, before).reshape(lengths).shape
    if order == "F":
        backwards = reshaped(x.expression.arrange(range(len(before))[::-1]), lengths[::-1])
        step = backwards.arrange(range(len(lengths))[::-1])
    else:
        step = reshaped(x.expression, lengths)
    return x.derive(step, _unchanged_axes(x.axes, before, lengths))


def _unchanged_axes(axes: Sequence[Axis], before: Sequence[int], after: Sequence[int]) -> list[Axis]:
    """An axis keeps its labels if it keeps its length, and the number of elements before it."""
    kept = {(prod(before[:n]), length): axes[n] for n, length in enumerate(before) if length > 1}
    return [kept.get((prod(after[:n]), length), Axis()) for n, length in enumerate(after)]


@implements(np.ravel)
def _ravel(function: Any, x: VirtualArray, order: Any = "C") -> Any:
    """Flattens each step."""
    return _reshape(function, x, (-1,) if x.static else (inf, -1), order)


@implements(np.transpose)
def _transpose(_: Any, x: VirtualArray, axes: Any = None) -> VirtualArray:
    order = normalize_axis_tuple(range(x.ndim)[::-1] if axes is None else axes, x.ndim)
    if len(order) != x.ndim:
        raise ValueError(f"transpose needs all {x.ndim} axes, time included, but got {order}")
    if not x.static and order[0] != 0:
        raise ValueError(f"time must stay the first axis, as in x.transpose{(0, *range(x.ndim - 1, 0, -1))}")
    spatial = order if x.static else [n - 1 for n in order[1:]]
    return x.derive(x.expression.arrange(spatial), [x.axes[n] for n in spatial])


@implements(np.swapaxes, np.moveaxis)
def _permute(function: Any, x: VirtualArray, **options: Any) -> Any:
    return x.transpose(function(np.empty(range(x.ndim)), **options).shape)


@implements(np.flip)
def _flip(_: Any, x: VirtualArray, axis: Any = None) -> VirtualArray:
    for spatial in x.spatial_axes(axis, "flip"):
        x = along(x, spatial + (not x.static), slice(None, None, -1))
    return x


@implements(np.expand_dims)
def _expand_dims(_: Any, x: VirtualArray, axis: int | Sequence[int]) -> VirtualArray:
    ndim = x.ndim + np.size(axis)
    added = normalize_axis_tuple(axis, ndim)
    return x[tuple(None if n in added else slice(None) for n in range(ndim))]


@implements(np.squeeze)
def _squeeze(_: Any, x: VirtualArray, axis: Any = None) -> VirtualArray:
    axes = x.spatial_axes([n for n in range(x.ndim) if x.shape[n] == 1] if axis is None else axis, "squeeze")
    if any(x.expression.shape[n] != 1 for n in axes):
        raise ValueError(f"only axes of length 1 can be squeezed out of the shape {x.shape}")
    return x.without(x.expression, axes)


@implements(np.repeat)
def _repeat(_: Any, x: VirtualArray, repeats: Any, axis: Any = None) -> VirtualArray:
    x, spatial = one_spatial_axis(x, axis, "repeat")
    length = x.expression.shape[spatial]
    if not (chosen := np.repeat(np.arange(length), constant(x.aligned(repeats, [spatial])))).size:
        raise ValueError("these `repeats` leave no element, and a virtual array cannot be empty")
    field = Picked(x.expression, spatial, chosen)
    return x.derive(field.view(), with_axis(x.axes, spatial, x.axes[spatial].take(chosen)))


@implements(np.broadcast_to)
def _broadcast_to(_: Any, x: VirtualArray, shape: Any) -> VirtualArray:
    lengths = lengths_of(shape)
    timed = lengths[:1] == (inf,) or (lengths[:1] == (-1,) and not x.static)
    if not x.static and (not timed or x.ndim not in (1, len(lengths))):
        raise ValueError(
            f"the shape {x.shape} cannot be broadcast to {lengths}, since time must stay the first axis: "
            "start the shape with x.shape[0], and add axes after it as in x[:, None]"
        )
    lengths = tuple(map(index, lengths[timed:]))
    if x.static and timed and x.ndim > len(lengths):
        x = x.squeeze(0)
    if not np.broadcast_to(np.broadcast_to(False, x.expression.shape), lengths).size:
        raise ValueError(f"a virtual array cannot have the empty shape {lengths}")
    # One short constant for each axis gives the result its shape, and none is as large as the result.
    spans = [np.zeros((length, *[1] * n), bool) for n, length in enumerate(lengths[::-1])]
    spread = apply_elementwise(
        precision.spread, x.altered(step=precision.cast(x.expression, x.dtype)), *spans
    )
    if x.static and timed:
        return spread.altered(timeline=replace(x.timeline, window=range(FOREVER)))
    return spread
