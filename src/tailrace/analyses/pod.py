"""The PCA of many features: the graph that runs `sketch` on a basis chunked as the field is."""

from functools import partial
from typing import Any, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed
from numpy.typing import NDArray

from tailrace.analyses import sketch
from tailrace.analyses.moments import precise
from tailrace.analyses.request import Request
from tailrace.analyses.sketch import Tally
from tailrace.analyses.spectrum import orientation, pivots
from tailrace.analyses.tree import reduce_chunks
from tailrace.analyses.values import PCA
from tailrace.graph import VirtualArray, scan

_DIRECTION, _SAMPLE = -1, -2
"""Labels for `da.blockwise`, beside the numbers of the step's own axes."""

State: TypeAlias = tuple[da.Array, da.Array, Any]
"""The basis, the mean and the delayed tally."""


def truncated_pca(x: VirtualArray, request: Request, directions: int) -> VirtualArray:
    # The basis is by far the largest thing that is kept and copied, so it has the field's own precision.
    stored = np.promote_types(x.dtype, np.float32)
    request.require_publishable(request.n_components * stored.itemsize + precise(stored).itemsize)

    def initial(step: da.Array) -> State:
        chunks = tuple(step.chunks[axis] for axis in request.feature_axes)
        return (
            da.zeros(
                (directions + sketch.PROBES, *request.feature_shape), dtype=stored, chunks=(-1, *chunks)
            ),
            da.zeros(request.feature_shape, dtype=precise(stored), chunks=chunks),
            delayed(sketch.empty_tally)(directions),
        )

    return scan(partial(_advance, request), initial, x)


def _advance(request: Request, state: State, step: da.Array) -> tuple[State, Delayed]:
    basis, mean, tally = state
    grid = request.feature_axes
    rows, stacked = (_DIRECTION, *grid), (_SAMPLE, *grid)
    samples = da.blockwise(
        partial(_stack_samples, grid),
        stacked,
        step,
        tuple(range(step.ndim)),
        new_axes={_SAMPLE: request.samples_a_step},
        concatenate=True,
        meta=np.empty((0,) * len(stacked), step.dtype),
    )
    gram_bytes = (len(basis) + len(samples)) ** 2 * mean.itemsize
    gram = reduce_chunks(sketch.overlaps, sketch.add_overlaps, basis, mean, samples, nbytes=gram_bytes)
    turn = delayed(sketch.plan_turn)(tally, gram)
    shared = (mean, grid, samples, stacked, turn, None)
    basis = da.blockwise(
        sketch.next_basis,
        rows,
        basis,
        rows,
        *shared,
        concatenate=True,
        meta=np.empty((0,) * len(rows), basis.dtype),
    )
    mean = da.blockwise(
        sketch.next_mean, grid, *shared, concatenate=True, meta=np.empty((0,) * len(grid), mean.dtype)
    )

    vectors = None
    if request.strides is not None:
        leading = basis[: request.n_components]
        signs = reduce_chunks(_chunk_pivots, _merge_pivots, leading, nbytes=len(leading) * basis.itemsize)
        vectors = (leading[:, *request.thinning], mean[request.thinning], signs)
    return (basis, mean, turn.tally), delayed(partial(_describe, request))(turn.tally, vectors)


def _stack_samples(feature_axes: tuple[int, ...], chunk: NDArray[Any]) -> NDArray[Any]:
    moved = np.moveaxis(chunk, feature_axes, range(-len(feature_axes), 0))
    return moved.reshape(-1, *moved.shape[-len(feature_axes) :])


def _chunk_pivots(chunk: NDArray[Any]) -> NDArray[Any]:
    return pivots(chunk.reshape(len(chunk), -1))


def _merge_pivots(*parts: NDArray[Any]) -> NDArray[Any]:
    return pivots(np.column_stack(parts))


def _describe(request: Request, tally: Tally, gathered: tuple[NDArray[Any], ...] | None) -> PCA:
    vectors = None
    if gathered is not None:
        basis, mean, pivot_entries = gathered
        lengths = np.sqrt(tally.kept[: len(basis), None])
        factors = orientation(pivot_entries) / np.where(lengths, lengths, 1)
        vectors = (basis.reshape(len(basis), -1) * factors).astype(basis.dtype), mean
    return request.answer(
        tally.kept,
        float(tally.kept.sum()) + tally.dropped,
        vectors,
        samples=tally.samples,
        steps_left_out=tally.steps_left_out,
        dropped=tally.dropped,
        missing=tally.missing,
    )
