"""The PCA of many features: the graph that runs `sketch` on a basis chunked as the field is."""

from functools import partial
from itertools import accumulate, product
from typing import Any, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed
from numpy.typing import NDArray

from tailrace.analyses import sketch
from tailrace.analyses.basis import Layout
from tailrace.analyses.moments import precise
from tailrace.analyses.request import Request
from tailrace.analyses.sketch import Tally
from tailrace.analyses.spectrum import merge_pivots, orientation
from tailrace.analyses.values import PCA
from tailrace.graph import VirtualArray, map_chunks, reduce_chunks, scan, without_copies

_SAMPLE = -1
"""A label for `da.blockwise`, beside the numbers of the step's own axes."""

State: TypeAlias = tuple[da.Array, da.Array, Any]
"""The basis, the mean and the delayed tally."""


def truncated_pca(x: VirtualArray, request: Request, spare: int) -> VirtualArray:
    dtype, leading = np.promote_types(x.dtype, np.float32), request.n_components
    request.require_publishable(leading * dtype.itemsize + precise(dtype).itemsize)
    directions = min(request.features, leading + spare) + sketch.TRIALS
    layout = Layout(dtype, leading, directions - leading + sketch.PROBES)

    def initial(step: da.Array) -> State:
        chunks = tuple(step.chunks[axis] for axis in request.feature_axes)
        tiles = tuple(map(layout.count_tiles, product(*chunks)))
        return (
            da.zeros(sum(tiles), dtype=layout.tile, chunks=(tiles,)),
            da.zeros(request.feature_shape, dtype=precise(dtype), chunks=chunks),
            delayed(sketch.empty_tally)(directions),
        )

    return scan(partial(_advance, request, layout), initial, x)


def _advance(request: Request, layout: Layout, state: State, step: da.Array) -> tuple[State, Delayed]:
    basis, mean, tally = state
    grid = request.feature_axes
    offsets = da.blockwise(
        without_copies(partial(_offsets, grid)),
        (_SAMPLE, *grid),
        step,
        tuple(range(step.ndim)),
        mean,
        grid,
        new_axes={_SAMPLE: request.samples_a_step},
        concatenate=True,
        meta=np.empty((0,) * (1 + len(grid)), mean.dtype),
    )
    gram_bytes = (layout.leading + layout.spare + len(offsets)) ** 2 * mean.dtype.itemsize
    gram = reduce_chunks(
        without_copies(layout.overlaps),
        without_copies(sketch.add_overlaps),
        basis,
        offsets,
        nbytes=gram_bytes,
    )
    turn = delayed(without_copies(sketch.plan_turn))(tally, gram)
    basis = map_chunks(
        without_copies(layout.turned), basis, offsets, turn, chunks=basis.chunks, dtype=basis.dtype
    )
    mean = map_chunks(
        without_copies(sketch.next_mean), mean, offsets, turn, chunks=mean.chunks, dtype=mean.dtype
    )

    gathered: tuple[Any, ...] = ()
    if request.strides is not None:
        signs = reduce_chunks(
            without_copies(layout.pivots),
            without_copies(merge_pivots),
            basis,
            nbytes=layout.leading * mean.dtype.itemsize,
        )
        gathered = (
            _whole(_components(request, layout, basis, turn, mean.chunks)),
            _whole(mean[request.thinning]),
            signs,
        )
    return (basis, mean, turn.tally), delayed(without_copies(partial(_describe, request)))(
        turn.tally, *gathered
    )


def _whole(array: da.Array) -> Delayed:
    """Passing the array itself to `delayed` would copy the graph behind it, which slows `submit` down."""
    return reduce_chunks(np.asarray, np.asarray, array.rechunk(-1, method="tasks"))


def _offsets(feature_axes: tuple[int, ...], chunk: NDArray[Any], mean: NDArray[Any]) -> NDArray[Any]:
    moved = np.moveaxis(chunk, feature_axes, range(-len(feature_axes), 0))
    return sketch.sample_offsets(moved.reshape(-1, *mean.shape), mean)


def _components(request: Request, layout: Layout, basis: da.Array, turn: Delayed, chunks: Any) -> da.Array:
    """The published points of the leading directions, which are not oriented yet."""
    points = [
        [
            range(-start % cut.step, size, cut.step)
            for start, size in zip(accumulate((0, *sizes)), sizes, strict=False)
        ]
        for sizes, cut in zip(chunks, request.thinning, strict=True)
    ]
    return map_chunks(
        without_copies(layout.components),
        basis,
        turn,
        labels=zip(product(*chunks), product(*points), strict=True),
        chunks=((layout.leading,), *(tuple(map(len, axis)) for axis in points)),
        dtype=layout.dtype,
    )


def _describe(request: Request, tally: Tally, *gathered: NDArray[Any]) -> PCA:
    vectors = None
    if gathered:
        components, mean, pivot_entries = gathered
        factors = orientation(pivot_entries).astype(components.dtype)
        vectors = components.reshape(len(components), -1) * factors, mean
    return request.answer(
        tally.kept,
        float(tally.kept.sum()) + tally.dropped,
        vectors,
        samples=tally.samples,
        steps_left_out=tally.steps_left_out,
        dropped=tally.dropped,
        missing=tally.missing,
    )
