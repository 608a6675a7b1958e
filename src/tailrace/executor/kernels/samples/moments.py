"""The mean and scatter matrix of a set of samples, and how those of several sets combine.

No raw sum of squares is ever formed: near 1e19 it would overflow float32, and drown the fluctuations.
"""

import math
from functools import lru_cache
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.simd.binding import Bound, OperandLayout, bound_by, plan
from tailrace.simd.vectors import LANES

MIN_TILE_SAMPLES = 1024
"""With fewer, adding a wide tile's product to the total costs more than computing it."""


class Moments(NamedTuple):
    samples: float
    """Their number, or their weight once earlier ones have faded."""
    table: NDArray[Any]
    """The mean in the first row, and the scatter matrix about it below."""


def precise(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return np.dtype(np.complex128 if dtype.kind == "c" else np.float64)


def no_moments(features: int, dtype: np.dtype[Any]) -> Moments:
    return Moments(0, np.zeros((features + 1, features), precise(dtype)))


def group_moments(feature_axes: tuple[int, ...], rank: int | None, *pieces: NDArray[Any]) -> Moments:
    """The moments of several small pieces, which are joined because a table costs more than copying them."""
    if len(pieces) == 1:
        return piece_moments(pieces[0], feature_axes, rank)
    features = math.prod(pieces[0].shape[axis] for axis in feature_axes)
    last = range(-len(feature_axes), 0)
    rows = np.concatenate([np.moveaxis(piece, feature_axes, last).reshape(-1, features) for piece in pieces])
    return piece_moments(rows, (1,), rank)


def piece_moments(piece: NDArray[Any], feature_axes: tuple[int, ...], rank: int | None) -> Moments:
    """The moments of one piece, precise enough for its first `rank` directions, or with None for all.

    NaN or infinity in it leaves the scatter's diagonal not finite.
    """
    features = math.prod(piece.shape[axis] for axis in feature_axes)
    if not piece.size:
        return no_moments(features, piece.dtype)
    if piece.flags.aligned and (kernel := scatter_kernel(OperandLayout.of(piece), feature_axes, rank)):
        table = np.empty((features + 1, features))
        if not kernel.run(piece, table):
            return Moments(piece.size // features, table)
    samples = piece.transpose(*_sample_axes(OperandLayout.of(piece), feature_axes), *feature_axes)[None]
    return _centred_moments(samples, samples.ndim - len(feature_axes), features)


@lru_cache(256)
def scatter_kernel(piece: OperandLayout, feature_axes: tuple[int, ...], rank: int | None) -> Bound | None:
    """The `Samples` of `scatter.h`, for aligned floats. Its output is a table of `Moments`.

    It gives up if a sample is not finite, or lies so far from the rest that digits were lost.
    """
    dtype, shape, strides = piece
    if dtype not in (np.float32, np.float64) or not (size := math.prod(shape)):
        return None
    sample_axes = _sample_axes(piece, feature_axes)
    axes = [[1, 0]]
    for axis in reversed(sample_axes):
        if axes[-1][0] == 1:
            axes[-1] = [shape[axis], strides[axis]]
        elif strides[axis] == math.prod(axes[-1]):
            axes[-1][0] *= shape[axis]
        else:
            axes.append([shape[axis], strides[axis]])
    offsets = [0]
    for axis in feature_axes:
        offsets = [offset + index * strides[axis] for offset in offsets for index in range(shape[axis])]
    features, padded = len(offsets), [*offsets, *[0] * (-len(offsets) % LANES)]
    head = dtype.itemsize, size // features, features, len(axes), -1 if rank is None else rank
    table = OperandLayout.dense(np.float64, (features + 1, features), (0, 1))
    walk = [(axis, shape[axis]) for axis in (*sample_axes, *feature_axes)]
    return bound_by([plan("scatter", size, 2, *head, *chain(*axes), *padded)], [piece], [table], walk)


def _sample_axes(piece: OperandLayout, feature_axes: tuple[int, ...]) -> list[int]:
    """The samples' order is free, so they are read in the order of memory."""
    others = [axis for axis in range(len(piece.shape)) if axis not in feature_axes]
    return sorted(others, key=lambda axis: (piece.shape[axis] > 1, -abs(piece.strides[axis])))


@np.errstate(invalid="ignore", over="ignore")
def _centred_moments(samples: NDArray[Any], leading: int, features: int) -> Moments:
    """For the other types, and for outliers: each tile is centred on its own mean."""
    total = no_moments(features, samples.dtype)
    origin = samples[(0,) * leading].astype(total.table.dtype)
    for tile in tiles(samples.shape[:leading], max(MIN_TILE_SAMPLES, TILE_ELEMENTS // features)):
        # Measuring from one of the samples keeps a constant feature's variance exactly zero.
        rows = np.subtract(samples[tile], origin, order="C", dtype=origin.dtype).reshape(-1, features)
        mean = rows.mean(axis=0)
        rows -= mean
        total = merge_moments(total, Moments(len(rows), np.vstack([mean, rows.conj().T @ rows])))
    total.table[0] += origin.ravel()
    return total


@np.errstate(invalid="ignore", over="ignore")
def merge_moments(*parts: Moments) -> Moments:
    """The scatter of a union is that within its parts plus that between their means."""
    first, *others = [part for part in parts if part.samples] or parts[:1]
    if not others:
        return first
    counts = np.array([part.samples for part in (first, *others)], np.float64)
    offsets = np.array([part.table[0] for part in (first, *others)]) - first.table[0]
    shift = counts @ offsets / counts.sum()
    offsets -= shift
    table = np.empty_like(first.table)
    np.matmul(offsets.conj().T * counts, offsets, out=table[1:])
    table[0] = first.table[0] + shift
    for part in (first, *others):
        table[1:] += part.table[1:]
    return Moments(sum(part.samples for part in parts), table)
