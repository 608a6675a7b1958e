"""Histograms of each step: of a field's elements, or of particles."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np

from tailrace.executor.kernels.samples.statistics import BinCount, Histogram
from tailrace.graph.api import alignment
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.groups import GROUP_DIM
from tailrace.graph.api.particles import Column, statistic_of, step_shape
from tailrace.graph.functions.columns import variables_of
from tailrace.graph.ir import precision
from tailrace.graph.ir.samples.combined import Answer
from tailrace.graph.rules.calls import USE_APPLY, constant, implements, refuse_argument
from tailrace.graph.rules.labelling import Axis


@implements(np.histogram, virtual=("weights",))
def _histogram(
    function: Any,
    x: VirtualArray,
    bins: Any = 10,
    range: Any = None,
    density: Any = None,
    weights: Any = None,
) -> tuple[Any, Any]:
    """The counts and the edges. The edges are a NumPy array, unless they follow each step's extremes."""
    if isinstance(bins, str):  # The number of bins would change from step to step.
        refuse_argument(function, "bins")
    x = x.astype("uint8") if x.dtype == bool else x
    edges, weights = _edges(np.histogram_bin_edges, x, bins, range), weights_for(x, weights)
    dtype = weights[0].dtype if weights else np.dtype(np.intp)
    dtype = precision.double(dtype) if dtype.kind in "fc" else dtype
    return _binned({"bin": x}, [edges], weights, dtype, density), edges


@implements(np.histogram2d, virtual=None)
def _histogram2d(function: Any, x: Any, y: Any, bins: Any = 10, **options: Any) -> tuple[Any, ...]:
    are_edges = np.iterable(bins) and len(list(bins)) != 2
    counts, edges = _histogramdd(function, [x, y], [bins, bins] if are_edges else bins, **options)
    return counts, *edges


@implements(np.histogramdd, virtual=None)
def _histogramdd(
    _: Any, sample: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Any, list[Any]]:
    """`sample` is a list of arrays, some columns of particles, or an array with a row for each sample."""
    if isinstance(sample, VirtualArray) and len(sample.axes) > 1:
        sample = [sample[..., n] for n in np.arange(sample.shape[-1])]
    variables = variables_of(sample)
    bins = bins if np.iterable(bins) else [bins] * len(variables)
    limits = [None] * len(variables) if range is None else range
    if not all(isinstance(x, VirtualArray) for x in variables):
        raise TypeError("all variables of a histogram must be virtual: write np.zeros_like(x) + constant")
    if not any(x.ragged for x in variables):
        variables = alignment.broadcast(variables)
    if not len(bins) == len(limits) == len(variables):
        raise ValueError(f"`bins` and `range` need an entry for each of the {len(variables)} variables")
    find = partial(_edges_among_several, np.result_type(*variables))
    edges = [*map(partial(_edges, find), variables, bins, limits)]
    named = dict(zip(_axis_names(variables), variables, strict=True))
    return _binned(named, edges, weights_for(variables[0], weights), np.dtype(float), density), edges


@implements(np.bincount, virtual=None)
def _bincount(_: Any, x: Any, weights: Any = None, minlength: int = 0) -> Any:
    """The result's length must be known now. So virtual labels must lie below `minlength`."""
    if not isinstance(x, VirtualArray):
        minlength = len(np.bincount(constant(x).ravel(), minlength=minlength))
        x = np.zeros_like(weights, np.intp) + x
    if x.dtype.kind not in "biu" or minlength < 1:
        raise TypeError(
            f"np.bincount of a virtual array needs integers, and a `minlength` above them all; or {USE_APPLY}"
        )
    dtype = np.dtype(np.intp if weights is None else float)
    counts = statistic_of(BinCount(minlength), Answer((minlength,), dtype), [x, *weights_for(x, weights)])
    return counts.derive(counts.step, [Axis(GROUP_DIM)])


def weights_for(x: VirtualArray, weights: Any) -> list[VirtualArray]:
    """A list of the weights, with one for each element of `x`. It is empty if there are none."""
    if weights is None:
        return []
    spread = weights.with_wide_products() if isinstance(weights, VirtualArray) else weights
    if not isinstance(x, Column):  # A product alone could take the order of the weights' axes.
        spread = x.aligned(spread, range(len(x.axes)))
    if not (isinstance(x, Column) and isinstance(spread, Column)):
        spread = np.ones_like(x, bool) * spread
    if step_shape(spread) != step_shape(x):
        raise ValueError(f"weights of the shape {np.shape(weights)} do not fit the shape {x.shape}")
    return [spread]


def _binned(
    variables: dict[str, VirtualArray],
    edges: Sequence[Any],
    weights: Sequence[VirtualArray],
    dtype: np.dtype[Any],
    density: Any,
) -> Any:
    """`variables` are by the names of their axes."""
    shape = tuple(along.shape[-1] - 1 for along in edges)
    if min(shape) < 1 or any(x.dtype.kind == "c" for x in variables.values()):
        raise ValueError("a histogram takes real numbers, and has two edges or more on each axis")
    counts = statistic_of(Histogram(dtype), Answer(shape, dtype), [*variables.values(), *weights], edges)
    axes = [
        Axis(name, (along[:-1].astype(float) + along[1:]) / 2, x.units, is_fixed=True)
        if isinstance(along, np.ndarray)
        else Axis(name)
        for (name, x), along in zip(variables.items(), edges, strict=True)
    ]
    if density:
        total = counts.sum(_space(counts), keepdims=True)
        for axis, along in enumerate(edges):
            counts = counts / np.diff(along).astype(float)[..., *_only(axis, len(edges))]
        counts = counts / total
    return counts.derive(counts.step, axes)


def _only(axis: int, ndim: int) -> list[slice | None]:
    """The index that makes a line one of so many axes."""
    return [slice(None) if n == axis else None for n in range(ndim)]


def _axis_names(variables: Sequence[VirtualArray]) -> list[str]:
    """A declared column gives its axis its own name."""
    names = [x.name if isinstance(x, Column) else "" for x in variables]
    return [
        name if name not in ("", "time") and names.count(name) == 1 else f"bin_{n}"
        for n, name in enumerate(names)
    ]


def _edges(find: Any, x: VirtualArray, bins: Any, limits: Any) -> Any:
    """`find` takes samples, the bins and the range, and gives NumPy's edges."""
    edges = np.array(find(np.ones(1, x.dtype), bins, limits))
    if limits is not None or np.ndim(bins):
        return edges
    # The plus sign keeps the extremes of a product in the type that its elements have.
    x = x if x.dtype == bool else +x
    if isinstance(x, Column) and x.dtype.kind != "f":  # Integers have no extremes on a step without rows.
        least, most = (False, True) if x.dtype == bool else (np.iinfo(x.dtype).min, np.iinfo(x.dtype).max)
        low, high = x.min(initial=most), x.max(initial=least)
    else:
        low, high = x.min(_space(x)), x.max(_space(x))
    has_samples = np.ones_like(x, bool).any() if isinstance(x, Column) else True
    return low.apply(partial(_between, find, bins), high, has_samples, shape=edges.shape, dtype=edges.dtype)


def _between(find: Any, bins: Any, low: Any, high: Any, has_samples: Any) -> Any:
    return find(np.array([low, high])[: 2 if has_samples else 0], bins, None)


def _edges_among_several(dtype: np.dtype[Any], samples: Any, bins: Any, limits: Any) -> Any:
    """NumPy first converts the variables of all axes to their common `dtype`."""
    return np.histogramdd([samples.astype(dtype)], [bins], [limits])[1][0]


def _space(x: VirtualArray) -> tuple[int, ...]:
    return tuple(range(not x.static, x.ndim))
