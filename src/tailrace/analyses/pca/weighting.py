"""The weights of a PCA's features, such as cell volumes: their checks, and their way to the chunks."""

from collections.abc import Callable
from functools import partial
from itertools import product
from typing import Any, NamedTuple

import dask.array as da
import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.request import Request
from tailrace.graph import VirtualArray, map_chunks, scan, without_copies
from tailrace.protocol.arrays import dlpack


class Inputs(NamedTuple):
    """What a PCA reads. `weights` has an axis for each feature axis, of its length or of length 1."""

    x: VirtualArray
    weights: VirtualArray | NDArray[np.float64] | None
    feature_axes: tuple[int, ...]

    def scan(self, advance: Callable[..., Any], initial: Callable[[da.Array], Any]) -> VirtualArray:
        """`advance` takes the state, a step and the weights, as a Dask array, a NumPy array or None."""
        x, weights, axes = self

        def weighted(state: Any, step: da.Array, weights: Any) -> Any:
            return advance(state, _without_gaps(step, weights, axes), weights)

        if isinstance(weights, VirtualArray):
            return scan(
                lambda state, both: weighted(state, *both), lambda both: initial(both[0]), (x, weights)
            )
        return scan(lambda state, step: weighted(state, step, weights), initial, x)


def _without_gaps(step: da.Array, weights: Any, feature_axes: tuple[int, ...]) -> da.Array:
    """NaN and infinity under a weight of 0, as on the land of an ocean model, count as 0."""
    if weights is None or (isinstance(weights, np.ndarray) and weights.all()):
        return step
    spread = in_chunks(weights, tuple(step.chunks[axis] for axis in feature_axes))
    axes = tuple(range(step.ndim))
    fill = without_copies(partial(_fill_gaps, feature_axes))
    meta = np.empty((0,) * step.ndim, step.dtype)
    filled: da.Array = da.blockwise(fill, axes, step, axes, spread, feature_axes, meta=meta)
    return filled


def _fill_gaps(feature_axes: tuple[int, ...], chunk: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    if (finite := np.isfinite(chunk)).all():
        return chunk
    lined_up = weights.reshape(*weights.shape, *[1] * (chunk.ndim - weights.ndim))
    counted = np.moveaxis(lined_up != 0, range(weights.ndim), feature_axes)
    return np.where(finite | counted, chunk, chunk.dtype.type(0))


def attach(x: VirtualArray, weights: Any, request: Request) -> Inputs:
    if weights is None:
        return Inputs(x, None, request.feature_axes)
    weights = x.aligned(weights, request.feature_axes)
    if not isinstance(weights, VirtualArray):
        weights = np.ma.filled(dlpack.readable(weights), 0)
    elif not weights.static:
        raise TypeError("weights must be the same on every step: pass a static array, or a NumPy array")
    if weights.dtype.kind not in "biuf":
        raise TypeError(f"weights must be real numbers, not {weights.dtype}")
    shape = request.feature_shape
    if weights.ndim > len(shape) or any(
        length not in (1, whole) for length, whole in zip(weights.shape[::-1], shape[::-1], strict=False)
    ):
        raise ValueError(
            f"weights of the shape {weights.shape} do not broadcast to the feature axes' shape {shape}: "
            "slice them as x is sliced, and give them an axis of length 1 for each that they lack"
        )
    weights = weights[(None,) * (len(shape) - weights.ndim) + (...,)]
    if not isinstance(weights, VirtualArray):
        weights = checked(weights).astype(np.float64)
    return Inputs(x, weights, request.feature_axes)


def in_chunks(weights: da.Array | NDArray[Any], chunks: tuple[tuple[int, ...], ...]) -> da.Array:
    """The weights of every feature, in these chunks. Along an axis of length 1 they take no more memory."""
    own = tuple(sizes if length > 1 else (1,) for length, sizes in zip(weights.shape, chunks, strict=True))
    cut = weights.rechunk(own) if isinstance(weights, da.Array) else da.from_array(weights, chunks=own)
    axes = tuple(range(len(chunks)))
    shapes = map_chunks(tuple, chunks=chunks, dtype=np.float64, labels=product(*chunks))
    spread: da.Array = da.blockwise(
        without_copies(_spread), axes, shapes, axes, cut, axes, meta=np.empty((0,) * len(axes))
    )
    return spread


def _spread(shape: tuple[int, ...], weights: NDArray[Any]) -> NDArray[Any]:
    return np.broadcast_to(checked(weights), shape)


def checked(weights: NDArray[Any]) -> NDArray[Any]:
    if not 0 <= weights.min() <= weights.max() < np.inf:
        raise ValueError("weights must be finite and not negative: give 0 to the cells that are not to count")
    return weights
