"""Functions that sum up or accumulate along spatial axes."""

from math import inf, prod
from typing import Any

import numpy as np

from tailrace.graph.api.array import VirtualArray, apply_elementwise
from tailrace.graph.api.particles import Column
from tailrace.graph.functions.axes import one_spatial_axis
from tailrace.graph.functions.columns import reduce_rows
from tailrace.graph.functions.lines import reduce_lines
from tailrace.graph.ir import precision
from tailrace.graph.ir.chunkwise import Accumulated, PlaceOfExtreme
from tailrace.graph.rules import operations
from tailrace.graph.rules.calls import constant, implements, public_name

_NAMES = {np.amin: "min", np.amax: "max", np.nansum: "sum", np.nanprod: "prod"}
_NEUTRAL = {"sum": 0, "prod": 1, "any": False, "all": True}
"""The value that leaves each reduction as it is."""


def _reduce(
    x: Any, name: str, axis: Any, keepdims: bool, dtype: Any = None, ddof: Any = 0, initial: Any = None
) -> Any:
    axes = x.spatial_axes(axis, name)
    if isinstance(x, Column):
        return reduce_rows(x, name, dtype, ddof, initial)[:, *[None] * keepdims]
    return x.without(operations.reduce(x.expression, name, axes, dtype, ddof), axes, keepdims)


def _mask(function: Any, x: VirtualArray, where: Any) -> Any:
    """The elements that count: those that `where` chooses, less NaN if the function passes over it."""
    if where is not True:
        where = where if isinstance(where, VirtualArray) else constant(where)
        if where.dtype != bool or (where := np.ones_like(x, bool) & where).shape != x.shape:
            raise TypeError(
                f"`where` of {public_name(function)} must be booleans that fit the shape {x.shape}"
            )
    if function in (np.nansum, np.nanprod, np.nanmean, np.nanvar, np.nanstd) and x.dtype.kind in "fc":
        return x == x if where is True else (x == x) & where
    return where


@implements(np.sum, np.prod, np.nansum, np.nanprod, np.any, np.all, virtual=("where",))
@implements(np.min, np.max, np.amin, np.amax, np.nanmin, np.nanmax, virtual=("where",))
def _fold(
    function: Any,
    x: Any,
    axis: Any = None,
    dtype: Any = None,
    keepdims: bool = False,
    initial: Any = None,
    where: Any = True,
) -> Any:
    name = _NAMES.get(function, function.__name__)
    x.spatial_axes(axis, function.__name__)
    if name in ("sum", "prod"):
        x = x.with_wide_products()
    if (counted := _mask(function, x, where)) is not True:
        if name not in _NEUTRAL and initial is None:
            raise ValueError(f"{public_name(function)} with `where` needs an `initial`, as it does in NumPy")
        x = apply_elementwise(np.where, counted, x, np.array(_NEUTRAL.get(name, initial), x.dtype)[()])
    result = _reduce(x, name, axis, keepdims, dtype, initial=initial)
    return result if initial is None else operations.FOLDS[name](result, np.array(initial, result.dtype)[()])


@implements(np.mean, np.nanmean, virtual=("where",))
def _mean(
    function: Any, x: Any, axis: Any = None, dtype: Any = None, keepdims: bool = False, where: Any = True
) -> Any:
    x.spatial_axes(axis, function.__name__)
    if (counted := _mask(function, x.with_wide_products(), where)) is True:
        return _reduce(x, "mean", axis, keepdims, dtype)
    operations.require_inexact(function.__name__, x.dtype, dtype)
    result = _mean_of(x.in_double(), counted, axis, keepdims)
    return result if dtype is None else result.astype(dtype)


def _mean_of(x: Any, counted: Any, axis: Any, keepdims: bool) -> Any:
    return np.where(counted, x, 0).sum(axis, keepdims=keepdims) / counted.sum(axis, keepdims=keepdims)


@implements(np.var, np.std, np.nanvar, np.nanstd, virtual=("where", "mean"))
def _spread(
    function: Any,
    x: Any,
    axis: Any = None,
    dtype: Any = None,
    ddof: Any = 0,
    keepdims: bool = False,
    where: Any = True,
    mean: Any = None,
    correction: Any = None,
) -> Any:
    x.spatial_axes(axis, function.__name__)
    operations.require_inexact(function.__name__, x.dtype, dtype)
    if correction is not None and ddof:
        raise ValueError("`ddof` and `correction` are two names for one thing: give one of them")
    ddof = ddof if correction is None else correction
    counted = _mask(function, x.with_wide_products(), where)
    if counted is True and mean is None:
        variance = _reduce(x, "var", axis, keepdims, ddof=ddof)
    else:
        passes_over_nan, x = function in (np.nanvar, np.nanstd) and x.dtype.kind in "fc", x.in_double()
        counted = np.ones_like(x, bool) if counted is True else counted
        deviation = np.where(counted, x - (_mean_of(x, counted, axis, True) if mean is None else mean), 0)
        freedom = counted.sum(axis, keepdims=keepdims) - ddof
        freedom = np.where(freedom > 0, freedom, np.nan if passes_over_nan else 0)
        variance = _squared_size(deviation).sum(axis, keepdims=keepdims) / freedom
    result = np.sqrt(variance) if function in (np.std, np.nanstd) else variance
    return result if dtype is None else result.astype(dtype)


def _squared_size(x: Any) -> Any:
    """`abs` of a complex number would hide a NaN in one part behind infinity in the other."""
    return x.real * x.real + x.imag * x.imag if x.dtype.kind == "c" else x * x


@implements(np.ptp)
def _ptp(_: Any, x: VirtualArray, axis: Any = None, keepdims: bool = False) -> Any:
    x.spatial_axes(axis, "ptp")
    return x.max(axis, keepdims=keepdims) - x.min(axis, keepdims=keepdims)


@implements(np.count_nonzero)
def _count_nonzero(_: Any, x: VirtualArray, axis: Any = None, keepdims: bool = False) -> Any:
    x.spatial_axes(axis, "count_nonzero")
    return x.astype(bool).sum(axis, keepdims=keepdims)


@implements(np.linalg.norm)
def _norm(function: Any, x: Any, ord: Any = None, axis: Any = None, keepdims: bool = False) -> Any:
    axes = tuple(n + (not x.static) for n in x.spatial_axes(axis, "norm"))
    x = x.in_double()
    if ord is not None:
        function(np.ones((1,) * len(axes)), ord)  # NumPy checks that this norm exists for so many axes.
    if ord in (None, "fro", "f") or (ord == 2 and len(axes) == 1):
        return np.sqrt(_squared_size(x).sum(axes, keepdims=keepdims))
    if len(axes) == 2 and ord in (2, -2, "nuc"):
        return reduce_lines(function, x, axes, keepdims, ord=ord)
    if len(axes) == 2:
        sums = abs(x).sum(axes[0] if abs(ord) == 1 else axes[1], keepdims=True)
        return (np.max if ord > 0 else np.min)(sums, axes, keepdims=keepdims)
    if ord in (inf, -inf):
        return (np.max if ord > 0 else np.min)(abs(x), axes, keepdims=keepdims)
    if ord == 0:
        return (x != 0).sum(axes, keepdims=keepdims).astype(float)
    return (abs(x) ** ord).sum(axes, keepdims=keepdims) ** (1 / ord)


@implements(np.average, virtual=("weights",))
def _average(
    _: Any, x: Any, axis: Any = None, weights: Any = None, returned: bool = False, keepdims: bool = False
) -> Any:
    axes, units = x.spatial_axes(axis, "average"), x.units
    count = (
        np.ones_like(x, bool).sum() if isinstance(x, Column) else prod(x.expression.shape[n] for n in axes)
    )
    if weights is None:
        average, total = x.mean(axis, keepdims=keepdims), count
    else:
        x = x if x.dtype.kind in "fc" else x.astype(float)
        weights = weights if isinstance(weights, VirtualArray) else constant(weights)
        names = getattr(weights, "dims", (None,))
        by_position = getattr(weights, "static", True) and (None in names or not set(names) <= set(x.dims))
        if by_position and weights.ndim == len(axes) and weights.shape != x.shape:
            wide = weights.with_wide_products() if isinstance(weights, VirtualArray) else weights
            total = count // prod(weights.shape) * wide.astype(precision.double(wide.dtype)).sum()
            if not isinstance(total, VirtualArray) and total == 0:
                raise ZeroDivisionError("the weights of an average add up to zero")
            others = [n for n in range(len(x.axes)) if n not in axes]
            weights = np.expand_dims(np.transpose(weights, np.argsort(axes)), others)
        elif (spread := np.ones_like(x, float) * weights).shape == x.shape:
            total = spread.sum(axis, keepdims=keepdims)
        else:
            raise ValueError(f"weights of the shape {weights.shape} do not fit the shape {x.shape}")
        average = (x * weights).sum(axis, keepdims=keepdims) / total
    average = average.altered(units=units)
    return (average, np.zeros_like(average) + total) if returned else average


@implements(np.cumsum, np.cumprod)
def _accumulate(function: Any, x: VirtualArray, axis: Any = None, dtype: Any = None) -> Any:
    x, spatial = one_spatial_axis(x, axis, function.__name__)
    terms = x if dtype is None or np.dtype(dtype).kind == x.dtype.kind else x.astype(dtype)
    terms = terms.in_double() if terms.dtype.kind in "fc" else terms
    field = Accumulated(terms.expression, spatial, np.add if function is np.cumsum else np.multiply)
    totals = x.derive(field.view(), x.axes)
    return totals if dtype is None else totals.astype(dtype)


@implements(np.argmax, np.argmin, np.nanargmax, np.nanargmin)
def _place_of_extreme(function: Any, x: VirtualArray, axis: Any = None, keepdims: bool = False) -> Any:
    name = function.__name__
    line, spatial = one_spatial_axis(x, axis, name)
    values = precision.widen_range(line.expression)
    field = PlaceOfExtreme(values, spatial, getattr(np, name.removeprefix("nan")), "nan" in name)
    result = line.without(field.view(), [spatial], keepdims)
    return result.reshape([1] * x.ndim) if keepdims and axis is None else result
