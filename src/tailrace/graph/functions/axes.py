"""Functions that move, choose, join or pad the elements along axes."""

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from tailrace.graph.array import Axes, VirtualArray, common_timeline
from tailrace.graph.expressions import as_slice
from tailrace.graph.fields import Along, Joined, Stored
from tailrace.graph.functions.registry import implements
from tailrace.graph.origins import Origin


def along(x: VirtualArray, axis: int, key: slice | int) -> VirtualArray:
    return x[(*[slice(None)] * normalize_axis_index(axis, x.ndim), key)]


def _end_to_end(arrays: Sequence[VirtualArray], axis: int, origin: Origin | None = None) -> VirtualArray:
    (spatial,) = arrays[0].spatial_axes(axis, "joining arrays")
    if len({(*x.shape[:axis], *x.shape[axis:][1:]) for x in arrays}) > 1 or len({x.ndim for x in arrays}) > 1:
        raise ValueError(f"the shapes {[x.shape for x in arrays]} must be equal except on axis {axis}")
    dtype = np.result_type(*{x.dtype for x in arrays})
    parts = [x.astype(dtype).expression for x in arrays]
    return VirtualArray(Joined(parts, spatial, origin).view(), common_timeline(arrays))


@implements(np.take)
def _take(_: Any, x: VirtualArray, indices: Any, axis: int | None = None) -> VirtualArray:
    """Joins slices, so that only the chosen elements are read."""
    chosen = np.asarray(indices)
    if axis is None or chosen.ndim > 1 or chosen.dtype.kind not in "iu" or not chosen.size:
        raise IndexError("take needs an axis, and an integer or a flat list of one or more; use x.map(f)")
    x.spatial_axes(axis, "a list of indices")
    chosen = np.arange(x.shape[axis])[chosen]
    if not chosen.ndim:
        return along(x, axis, int(chosen))
    strides = np.diff(chosen)
    stride = int(strides[0]) if len(set(strides)) == 1 and strides[0] else 1
    runs = np.split(chosen, np.flatnonzero(strides != stride) + 1)
    return _end_to_end(
        [along(x, axis, as_slice(range(run[0], run[-1] + stride, stride))) for run in runs], axis
    )


@implements(np.concatenate, np.stack)
def _join(function: Any, arrays: Sequence[Any], axis: int = 0) -> VirtualArray:
    if not all(isinstance(x, VirtualArray) and x.static == arrays[0].static for x in arrays):
        raise TypeError(
            f"{function.__name__} takes virtual arrays that all have a time axis, or all lack one"
        )
    if function is np.stack:
        arrays = [np.expand_dims(x, axis) for x in arrays]
    return _end_to_end(arrays, axis)


@implements(np.roll)
def _roll(_: Any, x: VirtualArray, shift: Any, axis: Axes = None) -> Any:
    if axis is None and x.static:
        return np.roll(x.reshape(-1), shift, 0).reshape(x.shape)
    if any(view.field.stage for view in x.expression.views):
        x = x.derive(Stored(x.expression).view())  # A stencil would compute it again for each shift.
    return _rolled(x, np.broadcast(shift, 0 if axis is None else axis))


def _rolled(x: VirtualArray, shifts: Iterable[tuple[Any, Any]]) -> VirtualArray:
    for distance, n in shifts:
        x.spatial_axes(n, "roll")
        if cut := -int(distance) % x.shape[n]:
            x = _end_to_end([along(x, n, slice(cut, None)), along(x, n, slice(cut))], n, x.origin)
    return x


@implements(np.fft.fftshift, np.fft.ifftshift)
def _shift(function: Any, x: VirtualArray, axes: Axes = None) -> Any:
    chosen = [n + (not x.static) for n in x.spatial_axes(axes, function.__name__)]
    sign = 1 if function is np.fft.fftshift else -1
    return _rolled(x, [(sign * (x.shape[n] // 2), n) for n in chosen])


@implements(np.pad)
def _pad(pad: Any, x: Any, pad_width: Any, mode: str = "constant", **options: Any) -> Any:
    if any(map(np.ndim, options.values())):
        raise TypeError("np.pad on a virtual array takes one number for each option: pad each side apart")
    pad(np.ones(1, x.dtype), np.min(pad_width), mode, **options)  # Has NumPy check the arguments.
    for n, widths in enumerate(np.broadcast_to(pad_width, (x.ndim, 2)).tolist()):
        if not any(widths):
            continue
        (spatial,) = x.spatial_axes(n, "pad")
        if mode in ("edge", "wrap", "reflect", "symmetric") and not options:
            x = np.take(x, pad(np.arange(x.shape[n]), widths, mode), n)
        elif mode == "constant":
            blank = np.full_like(x, options.get("constant_values", 0))
            before, after = ([along(blank, n, at)] for at in (slice(1), slice(-1, None)))
            x = _end_to_end([*before * widths[0], x, *after * widths[1]], n)
        else:
            own = [widths if each == spatial else (0, 0) for each in range(len(x.expression.shape))]
            line = partial(pad, pad_width=own, mode=mode, **options)
            x = x.derive(Along(x.expression, line, [spatial]).view())
    return x


@implements(np.reshape)
def _reshape(_: Any, x: VirtualArray, *shape: Any) -> VirtualArray:
    lengths = tuple(shape[0]) if np.ndim(shape[0]) else shape
    if not x.static:
        if lengths[0] not in (-1, x.shape[0]) or (lengths[0] == -1 and -1 in lengths[1:]):
            raise ValueError("time must stay the first axis, as in x.reshape(x.shape[0], -1)")
        lengths = lengths[1:]
    return x.map(_reshaped, lengths)


def _reshaped(step: Any, lengths: Sequence[int]) -> Any:
    try:
        return step.reshape(lengths)
    except NotImplementedError:  # Dask only merges axes or splits them.
        return step.ravel().reshape(lengths)


@implements(np.transpose)
def _transpose(_: Any, x: VirtualArray, axes: Axes = None) -> VirtualArray:
    return x.transpose(axes)


@implements(np.swapaxes, np.moveaxis)
def _permute(function: Any, x: VirtualArray, *args: Any, **options: Any) -> VirtualArray:
    return x.transpose(function(np.empty(range(x.ndim)), *args, **options).shape)


@implements(np.flip)
def _flip(_: Any, x: VirtualArray, axis: Axes = None) -> VirtualArray:
    for spatial in x.spatial_axes(axis, "flip"):
        x = along(x, spatial + (not x.static), slice(None, None, -1))
    return x


@implements(np.expand_dims)
def _expand_dims(_: Any, x: VirtualArray, axis: int | Sequence[int]) -> VirtualArray:
    ndim = x.ndim + np.size(axis)
    added = normalize_axis_tuple(axis, ndim)
    return x[tuple(None if n in added else slice(None) for n in range(ndim))]


@implements(np.squeeze)
def _squeeze(_: Any, x: VirtualArray, axis: Axes = None) -> VirtualArray:
    axes = x.spatial_axes([n for n in range(x.ndim) if x.shape[n] == 1] if axis is None else axis, "squeeze")
    if any(x.expression.shape[n] != 1 for n in axes):
        raise ValueError(f"only axes of length 1 can be squeezed out of the shape {x.shape}")
    return x.without(x.expression, axes)
