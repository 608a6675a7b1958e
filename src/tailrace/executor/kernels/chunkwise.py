"""What reshape, repeat, cumsum and argmax do to one chunk."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.chains import DOUBLE, DTYPES, FEW_ELEMENTS, Chain, identity
from tailrace.executor.kernels.reducers import Array, Fold

Found: TypeAlias = tuple[Array, Array, Array]
"""For each line: its extreme, the index of that, and whether the line has an element that counts."""


def reshape(first: int, last: int, kept: slice, shape: tuple[int, ...], chunk: Array) -> Array:
    """Flattens the axes from `first` up to `last`, and gives the `kept` stretch of them the new shape."""
    flat = np.reshape(chunk, (*chunk.shape[:first], -1, *chunk.shape[last:]))
    return flat[(*[slice(None)] * first, kept)].reshape(shape)


def take(indices: Array, axis: int, chunk: Array) -> Array:
    return np.take(chunk, indices, axis)


def total(ufunc: np.ufunc, axis: int, dtype: np.dtype[Any], chunk: Array) -> Array:
    return np.asarray(ufunc.reduce(chunk, axis, dtype, keepdims=True))


def accumulate(ufunc: np.ufunc, axis: int, chunk: Array, before: Array | None = None) -> Array:
    totals: Array = ufunc.accumulate(chunk, axis)
    return totals if before is None else ufunc(before, totals, out=totals)


@cache
def _matching(dtype: np.dtype[Any]) -> Chain:
    """`where((values == extremes) | isnan(values), indices, other)`. A NaN is its line's extreme."""
    steps = (np.equal, (0, 1)), (np.isnan, (0,)), (np.logical_or, (4, 5)), (np.where, (6, 2, 3))
    return Chain(4, steps, DOUBLE, (dtype, dtype, np.dtype(bool), DOUBLE))


@dataclass(frozen=True)
class Search:
    """Finds each line's first extreme. `find` is `np.argmax` or `np.argmin`."""

    find: Callable[..., Any]
    axis: int
    skips_nan: bool

    def start(self, offset: int, chunk: Array) -> Found:
        counted: Any = np.ones((1,) * chunk.ndim, bool)
        if self.skips_nan:
            gaps = np.isnan(chunk)
            counted = ~gaps.all(self.axis, keepdims=True)
            chunk = np.where(gaps, -np.inf if self.find is np.argmax else np.inf, chunk)
        if chunk.dtype in DTYPES and chunk.size > FEW_ELEMENTS and chunk.strides[self.axis] != chunk.itemsize:
            values, places = self._across_memory(chunk)
            return values, places.astype(np.intp) + offset, counted
        places = self.find(chunk, self.axis, keepdims=True)
        return np.take_along_axis(chunk, places, self.axis), places + offset, counted

    def _across_memory(self, chunk: Array) -> tuple[Array, Array]:
        """NumPy would first copy each line. One pass finds the extremes, and another their first places."""
        ufunc, length = np.maximum if self.find is np.argmax else np.minimum, chunk.shape[self.axis]
        extremes = identity(chunk.dtype).reduce(Fold((self.axis,), ufunc, chunk.dtype), chunk)
        indices = np.arange(float(length)).reshape(-1, *[1] * (chunk.ndim - 1 - self.axis))
        first = Fold((self.axis,), np.minimum, DOUBLE)
        return extremes, _matching(chunk.dtype).reduce(first, chunk, extremes, indices, np.inf)

    def merge(self, *found: Found) -> Found:
        """The candidates are put in the order of their indices, so that a tie goes to the first."""
        values, places, counted = (np.concatenate(parts, self.axis) for parts in zip(*found, strict=True))
        order = np.argsort(places, self.axis)
        best = self.find(np.take_along_axis(values, order, self.axis), self.axis, keepdims=True)
        best = np.take_along_axis(order, best, self.axis)
        return (
            np.take_along_axis(values, best, self.axis),
            np.take_along_axis(places, best, self.axis),
            np.asarray(counted.any(self.axis, keepdims=True)),
        )

    def finish(self, *found: Found) -> Array:
        _, places, counted = self.merge(*found)
        if not counted.all():
            raise ValueError("All-NaN slice encountered")
        return places
