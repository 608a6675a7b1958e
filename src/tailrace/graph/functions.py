"""NumPy's functions on virtual arrays. Axes are numbered as in the virtual array, time being 0."""

from collections.abc import Callable, Sequence
from copy import deepcopy
from functools import partial
from inspect import signature
from math import prod
from typing import Any

import dask.array as da
import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from tailrace.executor import nested
from tailrace.graph import operations
from tailrace.graph.array import (
    FUNCTIONS,
    Axes,
    VirtualArray,
    apply_elementwise,
    common_timeline,
    refuse_writing,
)
from tailrace.graph.expressions import as_slice
from tailrace.graph.fields import Along, Gradient, Joined, joins_at_once


def implements(*functions: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Registers an implementation, whose first argument is the NumPy function that was called."""

    def register(implementation: Callable[..., Any]) -> Callable[..., Any]:
        FUNCTIONS.update({function: partial(implementation, function) for function in functions})
        return implementation

    return register


def _named(function: Any, args: Sequence[Any], options: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """The first argument, and the others by name."""
    named = signature(function).bind(*args, **options).arguments
    x = named.pop(next(iter(named)))
    refuse_writing(named.pop("out", None))
    named.pop("overwrite_input", None)
    if not isinstance(x, VirtualArray) or nested.split(named, VirtualArray)[1]:
        raise TypeError(
            f"only the first argument of {function.__name__} can be virtual here; use x.map(f, y)"
        )
    return x, deepcopy(named)


def _call(function: Any, skeleton: Any, *arrays: Any) -> Any:
    args, options = nested.fill(skeleton, *arrays)
    return function(*args, **options)


@implements(np.shape, np.ndim)
def _attribute(function: Any, x: VirtualArray) -> Any:
    return getattr(x, function.__name__)


@implements(np.result_type, np.iscomplexobj, np.isrealobj)
def _of_types(function: Any, *args: Any) -> Any:
    return function(*(np.empty(0, x.dtype) if isinstance(x, VirtualArray) else x for x in args))


@implements(np.where)
def _where(_: Any, *args: Any) -> VirtualArray:
    if len(args) != 3:
        raise TypeError("np.where on a virtual array takes a condition and two values; use x.map(da.nonzero)")
    return apply_elementwise(np.where, *args)


@implements(np.select)
def _select(_: Any, condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Any:
    for condition, choice in reversed(list(zip(condlist, choicelist, strict=True))):
        default = np.where(condition, choice, default)
    return default


@implements(np.polyval)
def _polyval(_: Any, p: Any, x: VirtualArray) -> VirtualArray:
    return apply_elementwise(partial(np.polyval, np.array(p)), x)


@implements(np.copy)
def _copy(_: Any, x: VirtualArray) -> VirtualArray:
    return x


@implements(np.clip, np.real, np.imag, np.angle, np.round, np.around, np.nan_to_num, np.isclose)
@implements(np.sinc, np.i0, np.isposinf, np.isneginf, np.zeros_like, np.ones_like, np.full_like)
def _elementwise(function: Any, *args: Any, **options: Any) -> VirtualArray:
    named = signature(function).bind(*args, **options).arguments
    refuse_writing(named.get("out") if named.get("copy", True) else "in place")
    arguments = [np.asarray(arg) if isinstance(arg, list | tuple) else arg for arg in args]
    skeleton, arrays = nested.split((arguments, options), (VirtualArray, np.ndarray))
    return apply_elementwise(partial(_call, function, skeleton), *arrays)


@implements(np.interp, np.digitize, np.isin)
def _lookup(function: Any, *args: Any, **options: Any) -> VirtualArray:
    x, named = _named(function, args, options)
    return apply_elementwise(partial(function, **named), x)


@implements(np.sum, np.prod, np.mean, np.var, np.min, np.max, np.amin, np.amax, np.any, np.all)
@implements(np.nanmin, np.nanmax)
def _reduction(function: Any, *args: Any, **options: Any) -> VirtualArray:
    x, named = _named(function, args, options)
    result: VirtualArray = x.reduce(
        {np.amin: "min", np.amax: "max"}.get(function, function.__name__), **named
    )
    return result


@implements(np.std)
def _std(function: Any, *args: Any, **options: Any) -> Any:
    x, named = _named(function, args, options)
    return x.std(**named)


@implements(np.ptp)
def _ptp(_: Any, x: VirtualArray, axis: Axes = None, *, keepdims: bool = False) -> Any:
    return x.max(axis, keepdims=keepdims) - x.min(axis, keepdims=keepdims)


@implements(np.count_nonzero)
def _count_nonzero(_: Any, x: VirtualArray, axis: Axes = None, *, keepdims: bool = False) -> Any:
    return x.astype(bool).sum(axis, keepdims=keepdims)


@implements(np.linalg.norm)
def _norm(_: Any, x: VirtualArray, ord: None = None, axis: Axes = None, keepdims: bool = False) -> Any:
    if ord is not None:
        raise TypeError(
            "only the default norm takes virtual arrays: write others out, as in abs(x).sum(axis)"
        )
    size = abs(x.astype(operations.double(x.dtype)))
    return np.sqrt((size * size).sum(axis, keepdims=keepdims))


@implements(np.average)
def _average(
    _: Any, x: VirtualArray, axis: Axes = None, weights: Any = None, *, keepdims: bool = False
) -> Any:
    if weights is None:
        return x.mean(axis, keepdims=keepdims)
    axes = x.spatial_axes(axis, "average")
    x = x if x.dtype.kind in "fc" else x.astype(float)
    weights = weights if isinstance(weights, VirtualArray) else np.asarray(weights)
    if getattr(weights, "static", True) and weights.ndim == len(axes):
        copies = prod(x.expression.shape[n] for n in axes) // prod(weights.shape)
        total = copies * weights.astype(operations.double(weights.dtype)).sum()
        others = [n for n in range(len(x.expression.shape)) if n not in axes]
        weights = np.expand_dims(np.transpose(weights, np.argsort(axes)), others)
    else:
        total = (np.ones_like(x) * weights).sum(axis, keepdims=keepdims)
    return (x * weights).sum(axis, keepdims=keepdims) / total


@implements(np.nansum, np.nanprod, np.nanmean, np.nanvar, np.nanstd)
def _without_nan(function: Any, *args: Any, **options: Any) -> Any:
    x, named = _named(function, args, options)
    name = function.__name__.removeprefix("nan")
    x.spatial_axes(named.get("axis"), function.__name__)
    if x.dtype.kind not in "fc":
        return getattr(x, name)(**named)
    x = x.derive(operations.widen_products(x.expression))
    if name in ("sum", "prod"):
        return apply_elementwise(np.where, x == x, x, int(name == "prod")).reduce(name, **named)
    dtype, ddof = named.pop("dtype", None), named.pop("ddof", 0)
    operations.require_inexact(function.__name__, x.dtype, dtype)
    count = (x == x).sum(**named)
    if name == "mean":
        result = np.nansum(x, **named) / count
    else:
        deviation = np.where(x == x, abs(x - np.nanmean(x, named.get("axis"), keepdims=True)), 0)
        result = (deviation * deviation).sum(**named) / np.where(count > ddof, count - ddof, np.nan)
    result = np.sqrt(result) if name == "std" else result
    return result if dtype is None else result.astype(dtype)


@implements(np.cumsum, np.cumprod, np.argmax, np.argmin, np.nanargmax, np.nanargmin, np.repeat)
def _through_dask(function: Any, *args: Any, **options: Any) -> Any:
    x, named = _named(function, args, options)
    name = function.__name__
    axes = x.spatial_axes(named.get("axis"), name)
    if named.get("axis") is None and x.ndim != 1:
        flat = function(x.reshape(-1), **named | {"axis": 0})
        return flat.reshape([1] * x.ndim) if named.get("keepdims") else flat
    named["axis"] = axes[0] if len(axes) == 1 else axes
    if x.dtype.kind in "fc" and "dtype" in signature(function).parameters:
        x = x.derive(operations.widen_products(x.expression)).astype(operations.double(x.dtype))
    return x.map(partial(getattr(da, name), **named))


@implements(np.roll)
def _roll(_: Any, x: VirtualArray, shift: Any, axis: Axes = None) -> Any:
    if axis is None and x.static:
        return np.roll(x.reshape(-1), shift, 0).reshape(x.shape)
    for distance, n in np.broadcast(shift, 0 if axis is None else axis):
        x.spatial_axes(n, "roll")
        if cut := -int(distance) % x.shape[n]:
            x = _end_to_end([_along(x, n, slice(cut, None)), _along(x, n, slice(cut))], n)
    return x


@implements(np.fft.fftshift, np.fft.ifftshift)
def _shift(function: Any, x: VirtualArray, axes: Axes = None) -> Any:
    chosen = [n + (not x.static) for n in x.spatial_axes(axes, function.__name__)]
    sign = 1 if function is np.fft.fftshift else -1
    return np.roll(x, [sign * (x.shape[n] // 2) for n in chosen], chosen)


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
            before, after = ([_along(blank, n, at)] for at in (slice(1), slice(-1, None)))
            x = _end_to_end([*before * widths[0], x, *after * widths[1]], n)
        else:
            own = [widths if each == spatial else (0, 0) for each in range(len(x.expression.shape))]
            line = partial(pad, pad_width=own, mode=mode, **options)
            x = x.derive(Along(x.expression, line, [spatial]).view())
    return x


@implements(np.fft.fft, np.fft.ifft, np.fft.rfft, np.fft.irfft, np.fft.hfft, np.fft.ihfft)
@implements(np.fft.fft2, np.fft.ifft2, np.fft.rfft2, np.fft.irfft2)
@implements(np.fft.fftn, np.fft.ifftn, np.fft.rfftn, np.fft.irfftn, np.sort, np.argsort, np.unwrap)
@implements(np.median, np.nanmedian, np.percentile, np.nanpercentile, np.quantile, np.nanquantile)
def _on_whole_lines(function: Any, *args: Any, **options: Any) -> Any:
    x, named = _named(function, args, options)
    parameters = signature(function).parameters
    keyword = "axes" if "axes" in parameters else "axis"
    axes = x.spatial_axes(named.get(keyword, parameters[keyword].default), function.__name__)
    if np.ndim(named.get("q", 0)):
        raise ValueError(
            f"several levels would put their axis before time: np.stack one {function.__name__} for each"
        )
    named[keyword] = axes[0] if keyword == "axis" and len(axes) == 1 else axes
    if "s" in parameters and not joins_at_once(x.expression, axes):
        return _in_pencils(function.__name__[:-1], x, **named)
    keepdims = True
    if "keepdims" in parameters:
        keepdims, named["keepdims"] = named.get("keepdims", False), True
    reduces = "keepdims" in parameters and named.get("weights") is None
    lines = Along(x.expression, partial(function, **named), axes, reduces=reduces)
    return x.without(lines.view(), axes, keepdims)


def _in_pencils(name: str, x: VirtualArray, axes: Sequence[int], s: Any = None, norm: Any = None) -> Any:
    """A transform of several axes as one for each, in NumPy's order. `name` is that of the last axis'."""
    names = [*[name.replace("r", "")] * (len(axes) - 1), name]
    stages = list(zip(names, axes, [None] * len(axes) if s is None else s, strict=True))
    step = x.expression
    while stages:
        stage, axis, length = stages.pop(0 if name == "irfft" else -1)
        function = partial(getattr(np.fft, stage), n=length, axis=axis, norm=norm)
        step = Along(step, function, [axis], [later for _, later, _ in stages]).view()
    return x.derive(step)


def _along(x: VirtualArray, axis: int, key: slice | int) -> VirtualArray:
    return x[(*[slice(None)] * normalize_axis_index(axis, x.ndim), key)]


@implements(np.take)
def _take(_: Any, x: VirtualArray, indices: Any, axis: int | None = None) -> VirtualArray:
    """Joins slices, so that only the chosen elements are read."""
    chosen = np.asarray(indices)
    if axis is None or chosen.ndim > 1 or chosen.dtype.kind not in "iu" or not chosen.size:
        raise IndexError("take needs an axis, and an integer or a flat list of one or more; use x.map(f)")
    x.spatial_axes(axis, "a list of indices")
    chosen = np.arange(x.shape[axis])[chosen]
    if not chosen.ndim:
        return _along(x, axis, int(chosen))
    strides = np.diff(chosen)
    stride = int(strides[0]) if len(set(strides)) == 1 and strides[0] else 1
    runs = np.split(chosen, np.flatnonzero(strides != stride) + 1)
    return _end_to_end(
        [_along(x, axis, as_slice(range(run[0], run[-1] + stride, stride))) for run in runs], axis
    )


def _end_to_end(arrays: Sequence[VirtualArray], axis: int) -> VirtualArray:
    (spatial,) = arrays[0].spatial_axes(axis, "joining arrays")
    if len({(*x.shape[:axis], *x.shape[axis:][1:]) for x in arrays}) > 1 or len({x.ndim for x in arrays}) > 1:
        raise ValueError(f"the shapes {[x.shape for x in arrays]} must be equal except on axis {axis}")
    dtype = np.result_type(*{x.dtype for x in arrays})
    parts = [x.astype(dtype).expression for x in arrays]
    return VirtualArray(Joined(parts, spatial).view(), common_timeline(arrays))


@implements(np.diff)
def _diff(_: Any, x: VirtualArray, n: int = 1, axis: int = -1) -> VirtualArray:
    x.spatial_axes(axis, "diff")
    if n < 0:
        raise ValueError(f"the order of a difference cannot be {n}")
    for _ in range(n):
        later, earlier = _along(x, axis, slice(1, None)), _along(x, axis, slice(-1))
        x = later != earlier if x.dtype == bool else later - earlier
    return x


@implements(np.trapezoid)
def _trapezoid(_: Any, y: VirtualArray, x: Any = None, dx: float = 1.0, axis: int = -1) -> Any:
    (spatial,) = y.spatial_axes(axis, "trapezoid")
    widths = dx
    if x is not None:
        trailing = [None] * (len(y.expression.shape) - spatial - 1)
        widths = np.diff(x)[:, *trailing] if np.ndim(x) == 1 else np.diff(x, axis=-1 - len(trailing))
    return ((_along(y, axis, slice(1, None)) + _along(y, axis, slice(-1))) * widths / 2).sum(axis)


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


@implements(np.concatenate, np.stack)
def _join(function: Any, arrays: Sequence[Any], axis: int = 0) -> VirtualArray:
    if not all(isinstance(x, VirtualArray) and x.static == arrays[0].static for x in arrays):
        raise TypeError(
            f"{function.__name__} takes virtual arrays that all have a time axis, or all lack one"
        )
    if function is np.stack:
        arrays = [np.expand_dims(x, axis) for x in arrays]
    return _end_to_end(arrays, axis)


@implements(np.reshape)
def _reshape(_: Any, x: VirtualArray, *shape: Any) -> VirtualArray:
    lengths = tuple(shape[0]) if np.ndim(shape[0]) else shape
    if not x.static:
        if lengths[0] not in (-1, x.shape[0]) or (lengths[0] == -1 and -1 in lengths[1:]):
            raise ValueError("time must stay the first axis, as in x.reshape(x.shape[0], -1)")
        lengths = lengths[1:]
    return x.map(lambda step: step.reshape(lengths))


@implements(np.transpose)
def _transpose(_: Any, x: VirtualArray, axes: Axes = None) -> VirtualArray:
    return x.transpose(axes)


@implements(np.swapaxes, np.moveaxis)
def _permute(function: Any, x: VirtualArray, *args: Any, **options: Any) -> VirtualArray:
    return x.transpose(function(np.empty(range(x.ndim)), *args, **options).shape)


@implements(np.flip)
def _flip(_: Any, x: VirtualArray, axis: Axes = None) -> VirtualArray:
    for spatial in x.spatial_axes(axis, "flip"):
        x = _along(x, spatial + (not x.static), slice(None, None, -1))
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
