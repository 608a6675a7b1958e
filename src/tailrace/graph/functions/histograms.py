"""`np.histogram` of each step."""

from copy import deepcopy
from functools import partial
from typing import Any

import numpy as np

from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.ir import precision
from tailrace.graph.ir.gather import Histogram
from tailrace.graph.rules.calls import implements, refuse_argument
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
    x, options = x.astype("uint8") if x.dtype == bool else x, deepcopy({"bins": bins, "range": range})
    samples = [x]
    if weights is not None:
        wide = weights.with_wide_products() if isinstance(weights, VirtualArray) else weights
        spread = np.ones_like(x, bool) * wide
        if spread.shape != x.shape:
            raise ValueError(f"weights of the shape {np.shape(weights)} do not fit the shape {x.shape}")
        samples.append(spread.astype(precision.double(spread.dtype)) if spread.dtype.kind in "fc" else spread)
    trial_weights = None if weights is None else np.ones(1, samples[1].dtype)
    trial, edges = np.histogram(np.ones(1, x.dtype), **options, weights=trial_weights)
    limits = []
    if range is None and not np.ndim(bins):
        del options["range"]
        # The plus sign keeps the extremes of a product in the type that its elements have.
        limits = [extreme(+x, _space(x)) for extreme in (np.min, np.max)]
        edges = limits[0].apply(partial(_edges, bins), limits[1], shape=edges.shape, dtype=edges.dtype)
        axis = Axis("bin")
    else:
        axis = Axis("bin", (edges[:-1].astype(float) + edges[1:]) / 2, x.units)
    field = Histogram(
        [each.expression for each in samples],
        x.expression.edges,
        [end.expression for end in limits],
        options,
        trial,
    )
    counts = VirtualArray(field.view(), common_timeline(samples), [axis])
    if density:
        counts = counts / np.diff(edges).astype(float) / counts.sum(-1, keepdims=True)
    return counts, edges


def _space(x: VirtualArray) -> tuple[int, ...]:
    return tuple(range(not x.static, x.ndim))


def _edges(bins: Any, low: Any, high: Any) -> Any:
    return np.histogram_bin_edges([low, high], bins)
