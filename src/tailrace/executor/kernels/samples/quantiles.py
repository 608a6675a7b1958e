"""Exact quantiles of samples that stay where they are, in three passes.

1. `Splitters` draws edges that divide the samples into bins of about equal counts.
2. A `Histogram` adds up the weight in each bin, which shows the bins that the wanted samples lie in.
3. `Quantiles` collects the distinct values of those bins alone, and picks the wanted ones.

A poor draw only makes the last pass collect more. Bins are found in float64, which keeps the values' order.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.samples.statistics import Batches, Statistic, missing

BINS = 4096
MOST_DRAWS = 32
"""The draws from more batches than this are thinned out, so that their memory does not grow with the rows."""
METHODS = ("linear", "lower", "higher", "nearest", "midpoint", "inverted_cdf")
TIE = 1e-11
"""A share of the weight that is this near a level has reached it. With equal weights it often lies right on
the level, and the order of the sums, which depends on the ranks, must not decide."""
_ROUNDINGS = {"lower": np.floor, "higher": np.ceil, "nearest": np.rint, "inverted_cdf": np.ceil}
_GOLDEN_RATIO = (5**0.5 - 1) / 2

Weighted: TypeAlias = tuple[Array, Array]
"""Distinct values in ascending order, and the weight of each."""


def _distinct(*parts: Weighted) -> Weighted:
    values, weights = map(np.concatenate, zip(*parts, strict=True))
    distinct, places = np.unique(values, return_inverse=True)
    return distinct, np.bincount(places, weights, len(distinct)).astype(float)


def _reaching(cumulative: Array, wanted: Array) -> Array:
    """The first places at which ascending totals reach the wanted ones, and are above zero."""
    places = np.maximum(np.searchsorted(cumulative, wanted), np.searchsorted(cumulative, 0, "right"))
    return np.asarray(np.minimum(places, len(cumulative) - 1))


@dataclass(frozen=True)
class Splitters(Statistic):
    """The edges of `BINS` bins, from minus to plus infinity."""

    def start(self, batches: Batches, *parameters: Any) -> Weighted:
        drawn = []
        for (values,) in batches:
            # Unlike a stride, these places do not fall in step with the rows of a grid.
            count = min(len(values), BINS)
            places = (np.arange(count) * _GOLDEN_RATIO % 1 * len(values)).astype(np.intp)
            drawn.append((values[places].astype(float), np.full(count, len(values) / (count or 1))))
            if len(drawn) > MOST_DRAWS:
                drawn = [self.merge(*drawn)]
        return self.merge(*drawn)

    def merge(self, *partials: Weighted) -> Weighted:
        values, weights = _distinct(*partials)
        if len(values) < BINS:
            return values, weights
        share = weights.sum() / (BINS - 1)
        return values[_reaching(weights.cumsum(), np.arange(0.5, BINS - 1) * share)], np.full(BINS - 1, share)

    def finish(self, merged: Weighted, *parameters: Any) -> Array:
        inner = merged[0][np.isfinite(merged[0])]
        return np.concatenate([[-np.inf], inner, np.full(BINS - len(inner), np.inf)])


@dataclass(frozen=True)
class Quantiles(Statistic):
    """The parameters are the edges of the bins, and the weight in each. A second variable holds weights.

    NaN lies in no bin. Unless it is skipped, it is collected too, and makes every quantile NaN.
    """

    levels: tuple[float, ...]
    method: str
    """One of NumPy's `METHODS`. "median" is "midpoint" with the rounding of `np.median`, and "weighted" is
    "inverted_cdf" with weights."""
    skips_nan: bool
    dtype: np.dtype[Any]

    def start(self, batches: Batches, *parameters: Array) -> Weighted:
        edges, totals = parameters
        # A bin may hold one value countless times, so each batch is thinned out before the next is read.
        return _distinct(*map(_distinct, self._within(batches, edges, np.unique(self._bins(totals)))))

    def merge(self, *partials: Weighted) -> Weighted:
        return _distinct(*partials)

    def finish(self, merged: Weighted, *parameters: Array) -> Array:
        (values, weights), (edges, totals) = merged, parameters
        if not len(values) or np.isnan(values[-1]):
            return np.full(len(self.levels), missing(self.dtype))
        passed_over, wanted = totals.copy(), self._bins(totals)
        passed_over[wanted] = 0
        bins = np.searchsorted(edges[:-1], values.astype(float), "right") - 1
        cumulative, total = weights.cumsum() + passed_over.cumsum()[bins], totals.sum()
        places = _reaching(cumulative / total, self._shares(total))
        # These sums round otherwise than the bins' did. Beyond a level's own bin lie another level's values.
        first, last = np.searchsorted(bins, wanted), np.searchsorted(bins, wanted, "right") - 1
        pairs = values[places.clip(first, last)].T
        fractions = np.multiply(self.levels, total - 1) % 1
        return np.array([*map(self._between, pairs, fractions.tolist())], self.dtype)

    def _within(self, batches: Batches, edges: Array, bins: Sequence[int] | Array) -> Iterator[Weighted]:
        for values, *given in batches:
            floats = values.astype(float, copy=False)
            inside = np.isnan(floats) & (not self.skips_nan)
            for n in bins:
                inside |= (floats >= edges[n]) & (floats < edges[n + 1] if n < BINS - 1 else True)
            for weights in given:
                if not ((weights >= 0) & (weights < np.inf)).all():
                    raise ValueError("the weights of a quantile must be finite and not negative")
                inside &= (weights > 0) | np.isnan(floats)
            yield values[inside], given[0][inside].astype(float) if given else np.ones(inside.sum())

    def _bins(self, totals: Array) -> Array:
        cumulative = totals.cumsum()
        return _reaching(cumulative / cumulative[-1], self._shares(cumulative[-1]))

    def _shares(self, total: float) -> Array:
        """For the samples below and above each level: the share of the weight that lies up to and on them."""
        levels = np.array(self.levels)
        if self.method == "weighted":
            return np.array([levels - TIE * np.minimum(levels, 1 - levels)] * 2)
        positions = levels * total - 1 if self.method == "inverted_cdf" else levels * (total - 1)
        rounding = _ROUNDINGS.get(self.method)
        return np.array([((rounding or side)(positions) + 1) / total for side in (np.floor, np.ceil)])

    def _between(self, pair: Array, fraction: float) -> Any:
        if self.method == "weighted":
            return pair[0]
        if self.method == "median":
            return np.median(pair if fraction else pair[:1])
        level = self.dtype.type(fraction) if self.dtype.itemsize > pair.itemsize else fraction
        return np.quantile(pair, level, method=self.method)  # type: ignore[call-overload]
