"""The exact PCA of few features. The state is the mean and the scatter matrix of all samples so far."""

from functools import partial
from operator import itemgetter
from typing import Any, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed
from numpy.typing import NDArray

from tailrace.analyses.moments import Moments, merge_moments, piece_moments, precise
from tailrace.analyses.regroup import regroup
from tailrace.analyses.request import Request
from tailrace.analyses.spectrum import decompose, orientation, pivots
from tailrace.analyses.values import PCA
from tailrace.graph import VirtualArray, map_chunks, reduce_chunks, scan, without_copies

State: TypeAlias = tuple[Any, Any]
"""The counts of samples and of steps left out, and the table of the moments."""


def covariance_pca(x: VirtualArray, request: Request) -> VirtualArray:
    table = da.zeros((request.features + 1, request.features), dtype=precise(x.dtype), chunks=-1)
    request.require_publishable((request.n_components + 1) * table.dtype.itemsize)
    return scan(partial(_advance, request), (np.zeros(2, np.int64), table), x)


def _advance(request: Request, state: State, step: da.Array) -> tuple[State, Delayed]:
    moments = reduce_chunks(
        without_copies(partial(piece_moments, feature_axes=request.feature_axes, rank=request.n_components)),
        without_copies(merge_moments),
        regroup(step, request.feature_axes),
        nbytes=state[1].size * state[1].dtype.itemsize,
    )
    updated = delayed(without_copies(_absorb))(*state, moments)
    counts, table = (
        map_chunks(itemgetter(n), updated, chunks=old.chunks, dtype=old.dtype) for n, old in enumerate(state)
    )
    return (counts, table), delayed(without_copies(partial(_describe, request)))(updated)


def _absorb(counts: NDArray[np.int64], table: NDArray[Any], step: Moments) -> State:
    samples, steps_left_out = counts.tolist()
    merged = merge_moments(Moments(samples, table), step)
    if not np.isfinite(merged.table).all():
        return np.array([samples, steps_left_out + 1]), table
    return np.array([merged.samples, steps_left_out]), merged.table


def _describe(request: Request, state: State) -> PCA:
    (samples, steps_left_out), table = state[0].tolist(), state[1]
    scatters, directions = decompose(table[1:], samples)
    vectors = None
    if request.strides is not None:
        leading = directions[: request.n_components]
        rows = np.vstack([leading * orientation(pivots(leading)), table[0]])
        rows = rows.reshape(-1, *request.feature_shape)[:, *request.thinning]
        vectors = rows[:-1], rows[-1]
    total = float(table[1:].trace().real)
    return request.answer(scatters, total, vectors, samples=samples, steps_left_out=steps_left_out)
