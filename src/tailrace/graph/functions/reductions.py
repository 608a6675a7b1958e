"""Functions that sum up or accumulate along spatial axes."""

from functools import partial
from inspect import signature
from math import prod
from typing import Any

import dask.array as da
import numpy as np

from tailrace.graph import operations, precision
from tailrace.graph.array import Axes, VirtualArray, apply_elementwise
from tailrace.graph.functions.registry import by_name, implements


@implements(np.sum, np.prod, np.mean, np.var, np.min, np.max, np.amin, np.amax, np.any, np.all)
@implements(np.nanmin, np.nanmax)
def _reduction(function: Any, *args: Any, **options: Any) -> VirtualArray:
    x, named = by_name(function, args, options)
    result: VirtualArray = x.reduce(
        {np.amin: "min", np.amax: "max"}.get(function, function.__name__), **named
    )
    return result


@implements(np.std)
def _std(function: Any, *args: Any, **options: Any) -> Any:
    x, named = by_name(function, args, options)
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
    size = abs(_in_double(x))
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
        total = copies * weights.astype(precision.double(weights.dtype)).sum()
        others = [n for n in range(len(x.expression.shape)) if n not in axes]
        weights = np.expand_dims(np.transpose(weights, np.argsort(axes)), others)
    else:
        total = (np.ones_like(x) * weights).sum(axis, keepdims=keepdims)
    return (x * weights).sum(axis, keepdims=keepdims) / total


@implements(np.nansum, np.nanprod, np.nanmean, np.nanvar, np.nanstd)
def _without_nan(function: Any, *args: Any, **options: Any) -> Any:
    x, named = by_name(function, args, options)
    name = function.__name__.removeprefix("nan")
    x.spatial_axes(named.get("axis"), function.__name__)
    if x.dtype.kind not in "fc":
        return getattr(x, name)(**named)
    x = x.derive(precision.widen_products(x.expression))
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
    x, named = by_name(function, args, options)
    name = function.__name__
    axes = x.spatial_axes(named.get("axis"), name)
    if named.get("axis") is None and x.ndim != 1:
        flat = function(x.reshape(-1), **named | {"axis": 0})
        return flat.reshape([1] * x.ndim) if named.get("keepdims") else flat
    named["axis"] = axes[0] if len(axes) == 1 else axes
    if x.dtype.kind in "fc" and "dtype" in signature(function).parameters:
        x = _in_double(x)
    return x.map(partial(getattr(da, name), **named))


def _in_double(x: VirtualArray) -> VirtualArray:
    return x.derive(precision.widen_products(x.expression)).astype(precision.double(x.dtype))
