"""The mean and scatter matrix of a set of samples, and how those of several sets combine.

No raw sum of squares is ever formed: near 1e19 it would overflow float32, and drown the fluctuations.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles
from tailrace.simd import _native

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
    # The samples' order is free, so they are read in the order of memory.
    sample_axes = [axis for axis in range(piece.ndim) if axis not in feature_axes]
    sample_axes.sort(key=lambda axis: (piece.shape[axis] > 1, -abs(piece.strides[axis])))
    samples = piece.transpose(*sample_axes, *feature_axes)
    if not sample_axes:
        samples = samples[None]
    leading = samples.ndim - len(feature_axes)
    features = math.prod(samples.shape[leading:])
    if not piece.size:
        return no_moments(features, piece.dtype)
    if piece.dtype in (np.float32, np.float64) and piece.flags.aligned:
        table = np.empty((features + 1, features))
        if _native.moments(samples, leading, -1 if rank is None else rank, table):
            return Moments(piece.size // features, table)
    return _centred_moments(samples, leading, features)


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
