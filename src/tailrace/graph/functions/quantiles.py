"""Medians, percentiles and quantiles."""

from typing import Any

import numpy as np

from tailrace.executor.kernels.samples.quantiles import BINS, METHODS, Quantiles, Splitters
from tailrace.executor.kernels.samples.statistics import Histogram
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.particles import Column, statistic_of
from tailrace.graph.functions.histograms import weights_for
from tailrace.graph.functions.lines import reduce_lines
from tailrace.graph.ir.fields import JOIN_BYTES
from tailrace.graph.ir.samples.combined import Answer
from tailrace.graph.rules.calls import constant, implements
from tailrace.graph.rules.labelling import Axis

_FLOAT = np.dtype(float)


@implements(np.median, np.nanmedian, np.percentile, np.nanpercentile, np.quantile, np.nanquantile)
def _quantiles(function: Any, x: Any, axis: Any = None, keepdims: bool = False, **options: Any) -> Any:
    """NumPy's own function serves where it can: along lines, and for one level of a small array."""
    axes, method = x.spatial_axes(axis, function.__name__), options.get("method", "linear")
    if isinstance(x, Column):
        if method not in METHODS:
            raise ValueError(f"the quantiles of particles take one of the methods {METHODS}, not {method!r}")
    elif (
        axes != tuple(range(len(x.axes)))
        or method not in METHODS
        or not (np.ndim(options.get("q", 0)) or x.expression.nbytes > JOIN_BYTES)
        or x.dtype.kind == "c"
    ):
        return reduce_lines(function, x, axis, keepdims, **options)
    result = _of_all_elements(function, x, **options)
    return result[..., *[None] * len(axes)] if keepdims else result


def _of_all_elements(function: Any, x: VirtualArray, weights: Any = None, **options: Any) -> VirtualArray:
    """The elements stay where they are. The axes of the levels come after time."""
    name, samples = function.__name__, [x, *weights_for(x, weights)]
    weighting = {} if weights is None else {"weights": np.ones(2)}
    trial = np.asarray(function(np.ones(2, x.dtype), **options, **weighting))
    given = constant(options.get("q", 0.5))
    levels = given.astype(float).ravel() / (100 if "percentile" in name else 1)
    if x.dtype.kind == "c" or not levels.size:
        raise TypeError(f"np.{name} takes real numbers, and one level or more")
    method = "median" if "median" in name else options.get("method", "linear")
    if weights is not None:
        method = "weighted"
    elif "quantile" in name and given.dtype.kind != "f":
        method = "lower"  # NumPy takes the extremes as they are, where interpolating would spoil infinity.
    search = Quantiles(tuple(levels.tolist()), method, "nan" in name, trial.dtype)
    edges = statistic_of(Splitters(), Answer((BINS + 1,), _FLOAT), [x])
    totals = statistic_of(Histogram(_FLOAT), Answer((BINS,), _FLOAT), samples, [edges])
    found = statistic_of(search, Answer(levels.shape, trial.dtype), samples, [edges, totals])
    if given.ndim == 1:
        return found.derive(found.step, [Axis(name.removeprefix("nan"), given.astype(float))])
    shaped: VirtualArray = found.reshape(*found.shape[:-1], *given.shape)
    return shaped
