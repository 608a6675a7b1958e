"""Corrects those of Dask's reductions whose answers depend on how the array is chunked.

A selection such as `a[a > 1]` has an empty chunk for each rank where nothing is selected. Dask's functions
and its arrays' methods all call these helpers, so the tracer puts the corrections in their place.
"""

from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

import numpy as np
from dask.array import reductions
from dask.utils import getargspec

from tailrace.executor.kernels import guards
from tailrace.protocol.scopes import replacing

LINES = "along-axis"
"""The name in Dask's graph of what `np.apply_along_axis` gives."""
_DASKS: dict[str, Any] = dict(vars(reductions))


def _fit_for_sums(x: Any, dtype: Any) -> Any:
    """The type of lines' results is known only from a trial, and a sum in that type could truncate them."""
    if dtype is None or not np.can_cast(x.dtype, dtype) or not any(LINES in name for name in x.dask.layers):
        return x
    return x.map_blocks(partial(guards.fit_for_sums, np.dtype(dtype)), dtype=dtype)


def _reduction(x: Any, chunk: Any, *args: Any, **options: Any) -> Any:
    if "dtype" in getargspec(chunk).args:
        x = _fit_for_sums(x, options.get("dtype"))
    return _DASKS["reduction"](x, chunk, *args, **options)


def _moment_combine(*args: Any, **options: Any) -> Any:
    """An empty chunk's mean is NaN, and must add nothing. A NaN in the data shows in the chunks' moments."""
    return _DASKS["moment_combine"](*args, **options | {"sum": np.nansum})


def _cumreduction(
    func: Any, binop: Any, ident: Any, x: Any, axis: Any = None, dtype: Any = None, *args: Any, **options: Any
) -> Any:
    """The default method hands on each chunk's last element, which an empty chunk lacks."""
    x = _fit_for_sums(x, dtype or x.dtype)
    if options.get("preop") and not all(length > 0 for lengths in x.chunks for length in lengths):
        x, options["method"] = x.astype(dtype or x.dtype), "blelloch"
    return _DASKS["cumreduction"](func, binop, ident, x, axis, dtype, *args, **options)


def _chunk_extreme(name: str, x: Any, axis: Any = None, keepdims: Any = None) -> Any:
    """An empty chunk keeps its other axes, so that it can be joined to the other chunks' extremes."""
    if x.size == 0 and x.ndim > 1 and np.size(axis) == 1 and axis is not None:
        return x if x.shape[np.ravel(axis)[0]] == 0 else np.max(x, axis, keepdims=bool(keepdims))
    return _DASKS[name](x, axis, keepdims)


def _arg_reduction(
    x: Any, chunk: Any, combine: Any, agg: Any, axis: Any = None, keepdims: bool = False, **options: Any
) -> Any:
    """Without an axis Dask gives a tie to the first chunk, and NumPy to the first element."""
    find = _DASKS["arg_reduction"]
    if axis is not None:
        return find(x, chunk, combine, agg, axis, keepdims=keepdims, **options)
    return find(x.ravel(), chunk, combine, agg, 0, **options).reshape((1,) * x.ndim * keepdims)


_CORRECTIONS: dict[str, Callable[..., Any]] = {
    "reduction": _reduction,
    "moment_combine": _moment_combine,
    "cumreduction": _cumreduction,
    "chunk_min": partial(_chunk_extreme, "chunk_min"),
    "chunk_max": partial(_chunk_extreme, "chunk_max"),
    "arg_reduction": _arg_reduction,
}
"""By their names in `dask.array.reductions`."""


def corrected() -> AbstractContextManager[None]:
    return replacing(reductions, _CORRECTIONS)
