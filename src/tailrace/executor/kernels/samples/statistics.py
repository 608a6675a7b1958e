"""Statistics of samples that lie on many ranks, in no order: a step's particles, or a field's elements."""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.chains import readable, run
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.samples.moments import (
    Moments,
    merge_moments,
    no_moments,
    piece_moments,
    precise,
)
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.simd.programs import KernelProgram, Output

Batches: TypeAlias = Iterable[Sequence[Array]]
"""One batch of samples or more. Each has a flat array for every variable, and may be empty."""


class Statistic(ABC):
    """A reduction in three stages. Its `parameters` are small arrays, such as the edges of bins."""

    @abstractmethod
    def start(self, batches: Batches, *parameters: Any) -> Any:
        """The partial result of one rank's samples."""

    def merge(self, *partials: Any) -> Any:
        """The partial result of the samples behind all of these. For most statistics that is their sum."""
        return reduce(np.add, partials)

    def finish(self, merged: Any, *parameters: Any) -> Any:
        return merged

    def conclude(self, count: int, *inputs: Any) -> Any:
        """The answer, from `count` parameters and then the last partial results."""
        return self.finish(self.merge(*inputs[count:]), *inputs[:count])


def start_on_chunks(statistic: Statistic, count: int, *inputs: Any) -> Any:
    """The inputs are `count` matching chunks of fields, and then the parameters."""
    chunks = list(np.broadcast_arrays(*map(np.atleast_1d, inputs[:count])))
    # The order of the elements is free, so they are read in that of the memory.
    chunks = [chunk.T for chunk in chunks] if chunks[0].strides[0] < chunks[0].strides[-1] else chunks
    batches = ([chunk[tile].ravel() for chunk in chunks] for tile in tiles(chunks[0].shape, TILE_ELEMENTS))
    return statistic.start(batches, *inputs[count:])


def missing(dtype: np.dtype[Any]) -> np.generic:
    """NaN, which stands for a statistic of no samples. Any integer would be taken for a true answer."""
    if dtype.kind not in "fc":
        raise ValueError(
            f"this step has no rows to choose from, and {dtype} has no NaN: give min or max an `initial`, "
            "or convert the column with astype(float) first"
        )
    nan: np.generic = dtype.type(np.nan)
    return nan


@dataclass(frozen=True)
class Count(Statistic):
    def start(self, batches: Batches, *parameters: Any) -> Array:
        return np.array(sum(len(values) for (values,) in batches), np.int64)


@dataclass(frozen=True)
class Total(Statistic):
    """A ufunc's reduction. A partial result has one element or none."""

    ufunc: np.ufunc
    dtype: np.dtype[Any]
    of_none: Any
    """The answer without samples, or None if there is no such answer."""

    def start(self, batches: Batches, *parameters: Any) -> Array:
        return self.merge(*[self._reduced(values) for (values,) in batches])

    def merge(self, *partials: Array) -> Array:
        return self._reduced(np.concatenate(partials))

    def finish(self, merged: Array, *parameters: Any) -> Array:
        if len(merged):
            return np.asarray(merged[0])
        return np.asarray(missing(self.dtype) if self.of_none is None else self.of_none, self.dtype)

    def _reduced(self, values: Array) -> Array:
        dtype = self.dtype
        return self.ufunc.reduce(values, dtype=dtype, keepdims=True) if len(values) else np.empty(0, dtype)


@dataclass(frozen=True)
class Scatter(Statistic):
    """The `Moments` of the first variables. If there is one more, it holds the weights.

    The answer is their table, below a row that repeats the number of the samples, or their weight.
    """

    variables: int

    def start(self, batches: Batches, *parameters: Any) -> Moments:
        return merge_moments(*map(self._of_batch, batches))

    def merge(self, *partials: Moments) -> Moments:
        return merge_moments(*partials)

    def finish(self, merged: Moments, *parameters: Any) -> Array:
        return np.vstack([np.full(self.variables, merged.samples), merged.table])

    def _of_batch(self, batch: Sequence[Array]) -> Moments:
        values = np.stack(batch[: self.variables], dtype=precise(np.result_type(*batch)))
        if len(batch) == self.variables:
            return piece_moments(values, (0,), None)
        if ((weights := batch[-1].astype(float)) < 0).any():
            raise ValueError("the weights of a covariance cannot be negative")
        if not (total := weights.sum()):
            return no_moments(self.variables, values.dtype)
        values -= (mean := values @ weights / total)[:, None]
        return Moments(total, np.vstack([mean, values.conj() * weights @ values.T]))


@dataclass(frozen=True)
class Histogram(Statistic):
    """The parameters are the edges of each axis. If there is one more variable, it holds the weights."""

    dtype: np.dtype[Any]

    def is_plain(self, samples: Sequence[np.dtype[Any]], edges: Sequence[np.dtype[Any]]) -> bool:
        """Whether one kernel can take samples and edges of these types as they are."""
        return self.dtype.kind != "c" and not any(map(_would_round, edges, samples))

    def start(self, batches: Batches, *parameters: Array) -> Array:
        # Complex weights are added up as their two parts.
        totals = np.zeros([1 + (self.dtype.kind == "c"), *(len(edges) - 1 for edges in parameters)])
        for batch in batches:
            edges, values = zip(*map(_as_floats, parameters, batch), strict=True)
            for total, part in zip(totals, (np.real, np.imag), strict=False):
                samples = [*values, *[readable(part(column)) for column in batch[len(edges) :]]]
                counts = Output("histogram", tuple(range(len(samples))), "float64")
                total += run(
                    KernelProgram(len(samples) + len(edges), (), (counts,), (), len(edges)),
                    [*samples, *edges],
                )[0]
        return totals

    def finish(self, merged: Array, *parameters: Any) -> Array:
        parts = np.ascontiguousarray(np.moveaxis(merged, 0, -1))
        return parts.view(precise(self.dtype))[..., 0].astype(self.dtype, copy=False)


def block_histogram(block: Any, bins_and_range: Sequence[Any], weights: Any = None) -> Array:
    """One block's row of `da.histogram`. NumPy sorts the values, which is slower if the edges are even."""
    bins, limits = bins_and_range
    is_plain = type(block) is np.ndarray and block.dtype.kind == "f" and weights is None
    if not (is_plain and np.size(bins) > 1 and np.allclose(widths := np.diff(bins), widths[0], atol=0)):
        return np.asarray(np.histogram(block, bins, limits, weights=weights)[0][None])
    counting, edges = Histogram(np.dtype(np.intp)), np.histogram_bin_edges([], bins)
    return counting.finish(counting.start([[block]], edges))[None]


@dataclass(frozen=True)
class BinCount(Statistic):
    length: int

    def start(self, batches: Batches, *parameters: Any) -> Array:
        return reduce(np.add, (self._of_batch(*batch) for batch in batches))

    def _of_batch(self, labels: Array, weights: Array | None = None) -> Array:
        if (highest := int(labels.max(initial=0))) >= self.length:
            raise ValueError(f"np.bincount met the label {highest}, so it needs a `minlength` above that")
        # Without samples NumPy gives integers, even with weights.
        totals = np.bincount(labels.astype(np.intp, copy=False), weights, self.length)
        return totals if weights is None else totals.astype(float, copy=False)


def _would_round(edges: np.dtype[Any], values: np.dtype[Any]) -> bool:
    return edges.kind in "iu" and values.kind in "iu" and values.itemsize == 8


def _as_floats(edges: Array, values: Array) -> tuple[Array, Array]:
    """Edges and values with the same bins. Floats would round 64-bit integers, so NumPy finds their bins."""
    if _would_round(edges.dtype, values.dtype):
        values = np.searchsorted(edges, values, "right") - (values == edges[-1]) - 0.5
        edges = np.arange(len(edges))
    return np.require(edges, np.float64, ["C", "A"]), readable(values)
