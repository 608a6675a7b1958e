"""Reductions in three stages: of one tile, of several partial results, and to the answer.

A partial result is one array that keeps the reduced axes with length 1, as its last axes.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles

Array: TypeAlias = NDArray[Any]


def contiguous(values: Array) -> Array:
    """Sums round differently in different layouts, and a piece's layout depends on what other jobs read."""
    return values if values.flags.forc else values.copy("K")


@dataclass(frozen=True)
class Fold:
    """A ufunc's reduction. With a `count` to divide by, a mean."""

    axes: tuple[int, ...]
    ufunc: np.ufunc
    dtype: np.dtype[Any]
    count: int | None = None

    def start(self, tile: Array) -> Array:
        if self.ufunc in (np.add, np.multiply) and self.dtype.kind in "fc":
            tile = contiguous(tile)
        return np.asarray(self.ufunc.reduce(tile, self.axes, self.dtype, keepdims=True))

    def merge(self, *partials: Array) -> Array:
        return reduce(self.ufunc, partials)

    def finish(self, *partials: Array) -> Array:
        total = self.merge(*partials)
        return total if self.count is None else total / self.count


@dataclass(frozen=True)
class Variance:
    """Partial results stack the count, the mean and the sum of squares about that mean.

    Squares about zero would lose small fluctuations on a large background.
    """

    axes: tuple[int, ...]
    dtype: np.dtype[Any]
    ddof: float

    def start(self, tile: Array) -> Array:
        deviations = tile.astype(self.dtype)
        total = np.add.reduce(deviations, self.axes, keepdims=True)
        partial = np.empty((3, *np.shape(total)), self.dtype)
        partial[0] = count = tile.size // total.size
        partial[1] = total / count
        deviations -= partial[1]
        partial[2] = np.add.reduce(_square(deviations), self.axes, keepdims=True)
        return partial

    def merge(self, *partials: Array) -> Array:
        return _by_tiles(self._merged, partials) if len(partials) > 1 else partials[0]

    def finish(self, *partials: Array) -> Array:
        return _by_tiles(self._finished, partials)

    def _merged(self, *partials: Array) -> Array:
        if len(partials) == 1:
            return partials[0]
        counts, means, squares = np.stack(partials, axis=1)
        count = counts.sum(0)
        mean = means[0] + (counts * (means - means[0])).sum(0) / count
        return np.stack([count, mean, (squares + counts * _square(means - mean)).sum(0)])

    def _finished(self, *partials: Array) -> Array:
        count, _, squares = self._merged(*partials).real
        return np.asarray(squares / np.maximum(count - self.ddof, 0))


def _by_tiles(function: Callable[..., Array], partials: Sequence[Array]) -> Array:
    """Applies a function of a variance's partial results, whose temporaries are several times their size."""
    shape = partials[0].shape[1:]
    if len(parts := tiles(shape, max(1, TILE_ELEMENTS // (3 * len(partials))))) < 2:
        return function(*partials)
    for tile in parts:
        values = function(*[partial[:, *tile] for partial in partials])
        if tile is parts[0]:
            whole = np.empty((*values.shape[: -len(shape)], *shape), values.dtype)
        place: tuple[Any, ...] = (..., *tile)
        whole[place] = values
    return whole


def _square(values: Array) -> Array:
    """The squared magnitudes. It may overwrite `values`."""
    return values.real**2 + values.imag**2 if values.dtype.kind == "c" else np.square(values, out=values)


Reducer: TypeAlias = Fold | Variance


class Patch(NamedTuple):
    """A partial result for some of the elements of a region."""

    shape: tuple[int, ...]
    """That of the region."""
    place: tuple[Any, ...]
    partial: Array
    is_filled: Any = True
    """Which elements at that place it has."""


@dataclass(frozen=True)
class Patchwork:
    """Merges the partial results of staggered blocks, each of which covers another part of the answer."""

    reducer: Reducer

    def merge(self, *patches: Patch) -> Patch:
        shape, first = patches[0].shape, patches[0].partial
        dtype = np.result_type(*{patch.partial.dtype for patch in patches})
        total, is_filled = np.zeros((*first.shape[: -len(shape)], *shape), dtype), np.zeros(shape, bool)
        for _, place, partial, is_new in patches:
            merged = np.where(is_filled[place], self.reducer.merge(total[..., *place], partial), partial)
            np.copyto(total[..., *place], merged, where=is_new)
            is_filled[place] |= is_new
        return Patch(shape, (), total, is_filled)

    def finish(self, *patches: Patch) -> Array:
        return self.reducer.finish(self.merge(*patches).partial)
