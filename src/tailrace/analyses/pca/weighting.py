"""The weights of a PCA's features, such as cell volumes: their checks, and their way to the chunks."""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.request import Request
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import built_in_scan
from tailrace.graph.blockwise.calls import Chunking, mapped, regridded
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Constant
from tailrace.graph.templates.regions import Edges
from tailrace.protocol.arrays import dlpack


class Inputs(NamedTuple):
    """What a PCA reads. `weights` has an axis for each feature axis, of its length or of length 1."""

    x: VirtualArray
    weights: VirtualArray | NDArray[np.float64] | None
    feature_axes: tuple[int, ...]

    def scan(self, advance: Callable[..., Any], initial: Callable[[Expression], Any]) -> VirtualArray:
        """`advance` takes the state, a step, and the weights if there are any."""
        x, weights, axes = self
        if weights is None:
            return built_in_scan(advance, initial, x)
        has_gaps = isinstance(weights, VirtualArray) or not weights.all()

        def weighted(state: Any, step: Expression, weights: Expression) -> Any:
            return advance(state, _without_gaps(step, weights, axes) if has_gaps else step, weights)

        if isinstance(weights, VirtualArray):
            return built_in_scan(
                lambda state, both: weighted(state, *both), lambda both: initial(both[0]), (x, weights)
            )
        return built_in_scan(partial(weighted, weights=Constant(weights).view()), initial, x)


def _without_gaps(step: Expression, weights: Expression, feature_axes: tuple[int, ...]) -> Expression:
    """NaN and infinity under a weight of 0, as on the land of an ocean model, count as 0."""
    axes = [feature_axes.index(axis) if axis in feature_axes else None for axis in range(len(step.shape))]
    step, spread = regridded(step, step.edges), regridded(weights.arrange(axes), step.edges)
    return mapped(_fill_gaps, step, spread, like=Chunking.of(step))


def _fill_gaps(chunk: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    if (finite := np.isfinite(chunk)).all():
        return chunk
    return np.where(finite | (weights != 0), chunk, chunk.dtype.type(0))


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


def in_chunks(weights: Expression, edges: Edges) -> Expression:
    """The weights of every feature, in these chunks. Along an axis of length 1 they take no more memory."""
    own = tuple(axis if length > 1 else (0, 1) for length, axis in zip(weights.shape, edges, strict=True))
    return regridded(mapped(checked, regridded(weights, own), like=Chunking(own, weights.dtype)), edges)


def checked(weights: NDArray[Any]) -> NDArray[Any]:
    if not 0 <= weights.min() <= weights.max() < np.inf:
        raise ValueError("weights must be finite and not negative: give 0 to the cells that are not to count")
    return weights
