"""Functions that join, roll or pad along axes. They put slices end to end, so no data moves."""

from collections.abc import Iterable, Sequence
from functools import partial
from operator import index
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from tailrace.graph.api import alignment
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.functions.axes import along
from tailrace.graph.ir.fields import Along, Joined, Stored
from tailrace.graph.ir.origins import Origin
from tailrace.graph.ir.precision import promoted
from tailrace.graph.rules import labelling
from tailrace.graph.rules.calls import USE_APPLY, implements, public_name
from tailrace.graph.rules.spellings import pad_each_axis
from tailrace.graph.templates.regions import with_axis


def end_to_end(arrays: Sequence[VirtualArray], axis: int, origin: Origin | None = None) -> VirtualArray:
    (spatial,) = arrays[0].spatial_axes(axis, "joining arrays")
    if len({(*x.shape[:axis], *x.shape[axis:][1:]) for x in arrays}) > 1 or len({x.ndim for x in arrays}) > 1:
        raise ValueError(f"the shapes {[x.shape for x in arrays]} must be equal except on axis {axis}")
    dtype = np.result_type(*{x.dtype for x in arrays})
    parts = [promoted(x.expression, dtype) for x in arrays]
    labels = [
        labelling.end_to_end(axes) if n == spatial else labelling.shared(axes)
        for n, axes in enumerate(zip(*(x.axes for x in arrays), strict=True))
    ]
    return VirtualArray(Joined(parts, spatial, origin).view(), common_timeline(arrays), labels)


@implements(np.concatenate, np.stack, virtual=None)
def _join(
    function: Any, arrays: Any, axis: Any = 0, dtype: Any = None, casting: Any = "same_kind"
) -> VirtualArray:
    if isinstance(arrays, VirtualArray) or not all(
        isinstance(x, VirtualArray) and x.static == arrays[0].static for x in arrays
    ):
        raise TypeError(
            f"{public_name(function)} takes a list of virtual arrays that all have a time axis, or all lack "
            "one: give a constant or a static array the steps of x with np.zeros_like(x) + it"
        )
    if axis is not None and all(x.ndim == arrays[0].ndim for x in arrays):
        joined = None if function is np.stack else normalize_axis_index(axis, arrays[0].ndim) - arrays[0].ndim
        arrays = alignment.broadcast(arrays, joined)
    dtype = np.concatenate([np.empty(0, x.dtype) for x in arrays], dtype=dtype, casting=casting).dtype
    arrays = [x.altered(step=promoted(x.expression, dtype)) for x in arrays]
    if function is np.stack:
        arrays = [np.expand_dims(x, axis) for x in arrays]
    elif axis is None:
        arrays[0].spatial_axes(None, "concatenate")
        arrays, axis = [x.ravel() for x in arrays], 0
    return end_to_end(arrays, axis)


@implements(np.roll)
def _roll(_: Any, x: VirtualArray, shift: Any, axis: Any = None) -> Any:
    if axis is None and x.static:
        return np.roll(x.reshape(-1), shift, 0).reshape(x.shape)
    if any(view.field.stage for view in x.expression.views):
        x = x.altered(step=Stored(x.expression).view())  # A stencil would compute it again for each shift.
    return _rolled(x, np.broadcast(shift, 0 if axis is None else axis))


def _rolled(x: VirtualArray, shifts: Iterable[tuple[Any, Any]]) -> VirtualArray:
    for distance, n in shifts:
        (spatial,) = x.spatial_axes(n, "roll")
        if cut := -int(distance) % x.shape[n]:
            place = x.places[spatial]
            labels = with_axis(
                x.axes, spatial, x.axes[spatial].rolled(-cut, place.sources if place else None)
            )
            origin = x.origin and x.origin.after_roll(spatial, -cut)
            joined = end_to_end([along(x, n, slice(cut, None)), along(x, n, slice(cut))], n, origin)
            if place and not origin:
                field = joined.expression.views[0].field
                field.places = with_axis(joined.places, spatial, place.after_roll(-cut))
            x = x.derive(joined.step, labels)
    return x


@implements(np.fft.fftshift, np.fft.ifftshift)
def _shift(function: Any, x: VirtualArray, axes: Any = None) -> Any:
    chosen = [n + (not x.static) for n in x.spatial_axes(axes, function.__name__)]
    sign = 1 if function is np.fft.fftshift else -1
    return _rolled(x, [(sign * (x.shape[n] // 2), n) for n in chosen])


@implements(np.pad)
def _pad(pad: Any, x: Any, pad_width: Any, mode: Any = "constant", **options: Any) -> Any:
    if isinstance(pad_width, dict):
        pad_width = {x.axis_numbers(axis): widths for axis, widths in pad_width.items()}
    for n, widths, own in pad_each_axis(x.ndim, x.expression.dtype, pad_width, mode, options):
        (spatial,) = x.spatial_axes(n, "pad")
        labels = with_axis(x.axes, spatial, x.axes[spatial].name_only())
        if mode in ("edge", "wrap", "reflect", "symmetric") and own.get("reflect_type", "even") == "even":
            step = np.take(x, pad(np.arange(x.shape[n]), widths, mode), n).step
        elif mode == "constant":
            values = pad(np.ones(0, x.dtype), 1, **own)
            before: list[Any] = [np.full_like(along(x, n, slice(1)), values[0])] * widths[0]
            after: list[Any] = [np.full_like(along(x, n, slice(-1, None)), values[1])] * widths[1]
            step = end_to_end([*before, x, *after], n).step
        else:
            spread = [widths if n == spatial else (0, 0) for n in range(len(x.axes))]
            step = Along(x.expression, partial(pad, pad_width=spread, mode=mode, **own), [spatial]).view()
        x = x.derive(step, labels)
    return x


def extended(x: VirtualArray, axis: int, before: Any, after: Any) -> Any:
    """With one number, or a virtual array, at either end of an axis. None adds nothing."""
    axis = normalize_axis_index(index(axis), x.ndim)

    def plane(value: Any) -> Any:
        if isinstance(value, VirtualArray) and value.ndim:
            return alignment.broadcast([x, value], axis - x.ndim)[1] if value.ndim == x.ndim else value
        if np.ndim(value):
            raise TypeError(f"`prepend` and `append` take one number or a virtual array: {USE_APPLY}")
        dtype = value.dtype if isinstance(value, VirtualArray) else np.asarray(value).dtype
        return np.full_like(along(x, axis, slice(1)).labelled(None), value, dtype)

    return np.concatenate(
        [x if end is x else plane(end) for end in (before, x, after) if end is not None], axis
    )
