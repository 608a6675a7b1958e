"""The sketched POD, which keeps no state of the field's size.

Variances and scores need only the inner products between steps. So the truncated method of `pod` runs on the
buckets that `folding` makes of each step. The published points are a second scan. They get the same mixes as
the buckets and count in no inner product, so the first scan knows nothing of them.

After a change of the published points, the second scan starts afresh while the first goes on. The points'
components are then a least-squares fit of the steps since, against those steps' scores. A component is
zero until that fit is good.
"""

import math
from dataclasses import replace
from functools import partial
from operator import itemgetter, methodcaller
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca import basis, folding, pod
from tailrace.analyses.pca.basis import Stack
from tailrace.analyses.pca.request import Counts, Request
from tailrace.analyses.pca.svd import FEW_PROBES, Bookkeeping
from tailrace.analyses.pca.weighting import Inputs
from tailrace.analyses.uniform import zeros
from tailrace.analyses.values import PCA
from tailrace.executor.kernels.samples.moments import precise
from tailrace.executor.packing import read_only
from tailrace.graph import VirtualArray
from tailrace.graph.api import tiling
from tailrace.graph.api.array import built_in_scan
from tailrace.graph.blockwise import scans
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.blockwise.scans import Initial
from tailrace.graph.ir.expressions import Expression

POINT_FIELDS = ("components", "mean", "n_mode_samples")
"""The fields of a `PCA` that come from the published points."""
CHUNK_POINTS = 1 << 15
"""The published points' chunks are at least this large, so that their frozen arrays travel only once."""
CHUNK_PIECES = 128
"""Chunks are smaller than CHUNK_POINTS if each would else take points from more pieces than this."""
BATCH = 7
"""The steps for which a basis stays frozen. A sketch is small, so a long batch would save little traffic."""
LEAST_ERROR = 1e-6
"""Rounding can change a variance by this share, even if the fold is exact."""
LEAST_NOISE = 1e-7
"""Rounding leaves this share of the variance unexplained in a fit, even if no direction was dropped."""
ROUNDING = 2e-5
"""Each renewal of the points' frozen basis adds this share of the longest row to every row, in 16 bits."""
WORST_FIT = 0.1
"""A fitted component is published once its distance from the true one is expected to be less than this."""
FORGOTTEN = 1e-8
"""The steps that the points have missed no longer count once `forget` has left them this weight."""


def sketched_pod(inputs: Inputs, request: Request, spare: int) -> VirtualArray:
    x = _on_feature_axes(inputs.x, request)
    buckets = _folded(x, inputs.weights)
    of_buckets = Request(buckets.shape[1:], (0, 1), request.n_components, None, request.forget)
    # The fold's errors are far larger than those of a basis with few bits.
    form = pod.Form.of(of_buckets, buckets.dtype, spare)._replace(batch=BATCH, is_single=True)
    advance = partial(_advance, request, folding.hidden_error(x.shape[1:]))
    sketch = built_in_scan(advance, partial(pod.initial, of_buckets, form), buckets)
    scans.mark_sketch(sketch.step, x.shape[1:])
    if _was_scrambled(x, inputs.weights):
        scans.mark_revised(sketch.step, "earlier releases gave this sketch's weights to the wrong cells")
    pca = sketch["pca"]
    if request.points is None:
        return pca
    points = _in_few_chunks(x.derive(x.expression.select(request.points)))
    form = form._replace(dtype=np.promote_types(x.dtype, np.float32), probes=FEW_PROBES)
    kept = built_in_scan(
        partial(_advance_points, request.n_components, request.forget),
        partial(_initial_points, request.n_components, form),
        (points, sketch["before"], sketch["after"]),
    )
    cuts = (
        f"{axis[0]}:{axis[-1] + 1}:{axis.step}" if len(axis) > 1 else str(axis[0]) for axis in request.points
    )
    # Saved states know the arrays by this text.
    scans.mark_optional(kept.step, f"components and mean at [{', '.join(cuts)}]")
    return pca.derive(replace(pca.step, **kept.step))


def _on_feature_axes(x: VirtualArray, request: Request) -> VirtualArray:
    """The other axes of a POD have length 1."""
    return x.derive(x.expression.arrange(request.feature_axes))


def _folded(x: VirtualArray, weights: Any) -> VirtualArray:
    axes = folding.axis_order(x.shape[1:])
    x = x.derive(x.expression.arrange(axes))
    others: list[Any] = []
    if isinstance(weights, VirtualArray):
        others = [weights.derive(weights.expression.arrange(axes))]
    elif weights is not None:
        others = [_arranged(weights, axes)]
    shape, is_complex = x.shape[1:], x.dtype.kind == "c"
    sums = tiling.sums_by_tile(
        partial(folding.fold, shape),
        x,
        *others,
        tiles=folding.tile_edges(shape, x.dtype),
        length=folding.SUMS * (2 if is_complex else 1),
        dtype=np.float64,
    )
    return sums[..., : folding.SUMS] + 1j * sums[..., folding.SUMS :] if is_complex else sums


def _arranged(weights: NDArray[Any], axes: list[int | None]) -> NDArray[Any]:
    """The weights with their axes in the fold's order. Those that the fold leaves out have length 1."""
    taken = [axis for axis in axes if axis is not None]
    moved = np.moveaxis(weights, taken, range(len(taken)))
    return moved.reshape([1 if axis is None else weights.shape[axis] for axis in axes])


def _was_scrambled(x: VirtualArray, weights: Any) -> bool:
    """Whether a state that Tailrace 0.5.0 saved is wrong, since that release only reshaped the weights."""
    if not isinstance(weights, np.ndarray):
        return False
    return not np.array_equal(_arranged(weights, folding.axis_order(x.shape[1:])).ravel(), weights.ravel())


def _advance(
    request: Request, hidden_error: float, state: pod.State, buckets: Expression
) -> tuple[pod.State, dict[str, Any]]:
    snapshot = mapped(itemgetter(None), buckets, like=Chunking.of_rows([1], buckets.dtype, buckets.edges))
    following, taken, record = pod.take(request.forget, state, snapshot)
    count = request.n_components
    like = Chunking((buckets.edges[0], (0, count)), np.dtype(np.float64))
    by_tile = mapped(partial(_fold_variances, count, hidden_error), taken, record, like=like)
    pca = request.by_field(called(partial(_describe, request), record, by_tile), buckets.dtype, buckets.dtype)
    for_points = partial(called, partial(pod.with_probes, FEW_PROBES))
    return following, {"pca": pca, "before": for_points(state[1]), "after": for_points(record)}


def _fold_variances(
    count: int, hidden_error: float, taken: pod.Taken, record: NDArray[np.void]
) -> NDArray[np.float64]:
    """One tile's share of the variance of each component's relative error.

    Elements that meet in one sum add twice their product to its square, which is the error. Twice the
    product of a bucket's two sums has the same distribution. But neighbouring elements choose the same sum,
    so a small overlap may not show at all, and the variance is never taken for less than is usual.
    """
    tally = Bookkeeping.from_record(record)
    rows = basis.present_rows(taken.stack, tally, slice(count), np.arange(folding.SUMS))
    (first, second), scatters = (
        np.moveaxis(rows.reshape(count, *folding.TILE_SHAPE), 2, 0),
        tally.kept[:count, None],
    )
    scatters = np.where(scatters, scatters, 1)
    products = 2 * (first * second.conj()).real.reshape(count, -1) / scatters
    usual = hidden_error * np.vecdot(rows, rows).real / scatters[:, 0]
    return np.asarray(np.maximum(np.vecdot(products, products), usual**2)[None])


def _describe(request: Request, record: NDArray[np.void], by_tile: NDArray[np.float64]) -> PCA:
    """`error` gains the fold's share: the largest of as many normal errors as there are components."""
    tally, count = Bookkeeping.from_record(record), request.n_components
    shares = math.sqrt(2 * math.log(2 * count)) * np.sqrt(by_tile.sum(axis=0)) + LEAST_ERROR
    missing = tally.missing[:count] + shares * tally.kept[:count]
    return replace(tally._replace(missing=missing).describe(request), method="sketch")


def _in_few_chunks(points: VirtualArray) -> VirtualArray:
    shape, pieces = points.shape[1:], math.prod(len(axis) - 1 for axis in points.expression.edges)
    # A state in one chunk would be split between the coordinator and a rank's worker.
    chunks = max(2, math.prod(shape) // CHUNK_POINTS, pieces // CHUNK_PIECES)
    return tiling.on_grid(points, folding.even_grid(shape, min(chunks, folding.MOST_TILES)))


class _Points(NamedTuple):
    """The second scan's state."""

    stack: Stack
    """The basis at the points, as if every step had been less `origin`, and zero before the first."""
    origin: Any
    """The first used step. Without it a large background would leak into a fit's components.

    It is zero when no fit is needed, since it would take the digits of a field that has decayed."""
    samples: Any
    """How many steps the points have had."""
    coverage: Any
    """Each row of the basis, and then the mean, is a sum of steps. This is the Gram matrix of the
    coefficients of those that the points have had, each divided by its step's weight."""
    scales: Any
    """For each age of a frozen basis: the factors by which its rows were shortened beyond unit length."""


def _initial_points(count: int, form: pod.Form, first: tuple[Expression, ...]) -> _Points:
    edges, rows = first[0].edges, form.directions + FEW_PROBES + 1
    stack, origin = pod.empty_stack(count, 1, form, edges), zeros(Chunking(edges, form.dtype))
    coverage, scales = np.zeros((rows, rows), precise(form.dtype)), np.ones((1 + form.batch, rows - 1))
    return _Points(stack, origin, *map(Initial.of, (np.zeros(()), coverage, scales)))


def _advance_points(
    count: int, forget: float, state: _Points, step: tuple[Expression, ...]
) -> tuple[_Points, dict[str, Any]]:
    (points, before, after), edges, dtype = step, state.origin.edges, state.origin.dtype
    covered = called(partial(_covered, count, forget), state.samples, state.coverage, before, after)
    is_partial = called(_is_partial, covered, after)
    origin = mapped(_origin, state.origin, points, state.samples, is_partial, like=Chunking(edges, dtype))
    snapshot = mapped(_offset, points, origin, like=Chunking.of_rows([1], dtype, edges))

    def restored(old: Expression) -> Expression:
        return mapped(_restored, old, state.origin, is_partial, like=Chunking.of(old))

    mean, *snapshots = map(restored, (state.stack.mean, *state.stack.snapshots))
    stack = state.stack._replace(mean=mean, snapshots=tuple(snapshots))
    fit = called(partial(_fit, count), covered, after)
    scales = mapped(_next_scales, state.scales, covered, after, like=Chunking.of(state.scales))
    taken = pod.take_in_chunks(stack, called(_rescaled, before, state.scales), snapshot)
    record = called(_rescaled, after, scales)

    def gathered(function: Any, dtype: np.dtype[Any], *rows: int) -> Expression:
        parts = mapped(function, taken, record, fit, origin, like=Chunking.of_rows(rows or [1], dtype, edges))
        shape = (*rows, math.prod(origin.shape))
        return mapped(methodcaller("reshape", shape), parts, like=Chunking.of_rows(shape, dtype))

    samples = mapped(itemgetter(0), covered, like=Chunking.of(state.samples))
    coverage = mapped(itemgetter(1), covered, like=Chunking.of(state.coverage))
    return _Points(pod.next_stack(state.stack, taken), origin, samples, coverage, scales), {
        "components": gathered(_components, dtype, count),
        "mean": gathered(_mean, precise(dtype)),
        "n_mode_samples": called(int, samples),
    }


def _finite(points: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """NaN and infinity lie in a step that is left out, or under a weight of 0, where they count as 0."""
    return np.ascontiguousarray(np.where(np.isfinite(points), points, 0), dtype)


def _is_partial(covered: tuple[Any, Any], record: NDArray[np.void]) -> bool:
    """Whether the points have missed steps that still count."""
    return bool(covered[0] < Counts(*Bookkeeping.from_record(record).counts).samples)


def _origin(
    origin: NDArray[Any], points: NDArray[Any], samples: NDArray[np.float64], is_partial: bool
) -> NDArray[Any]:
    if not is_partial:
        return basis.uniform(origin.dtype.type(0), origin.shape)
    return read_only(origin if samples else _finite(points, origin.dtype))


def _restored(offsets: NDArray[Any], origin: NDArray[Any], is_partial: bool) -> NDArray[Any]:
    """A kept mean or snapshot. It gets the origin back on the step that sets the origin to zero."""
    return offsets if is_partial or not origin.any() else np.asarray(offsets + origin)


def _offset(points: NDArray[Any], origin: NDArray[Any]) -> NDArray[Any]:
    offset: NDArray[Any] = _finite(points, origin.dtype) - origin
    return offset[None]


def _covered(
    count: int, forget: float, samples: NDArray[np.float64], coverage: NDArray[Any], before: Any, after: Any
) -> tuple[NDArray[np.float64], NDArray[Any]]:
    """`samples` and `coverage` after the step, whose mix is the recipe of age 1."""
    old, new = Bookkeeping.from_record(before), Bookkeeping.from_record(after)
    if Counts(*new.counts).samples == Counts(*old.counts).samples:
        return samples, coverage
    rows, lengths = len(coverage), old.recipes[0].diagonal()
    mix, own = new.recipes[1, :, :rows] / np.where(lengths, lengths, np.inf), new.recipes[1, :, rows]
    coverage = mix @ coverage @ mix.conj().T / forget + np.outer(own, own.conj())
    # A field that decays faster than it is forgotten keeps the modes of its early steps.
    rest_on_own_steps = (coverage.diagonal().real[:count][new.kept[:count] > 0] > 0.99).all()
    has_caught_up = forget**samples < FORGOTTEN and rest_on_own_steps
    return np.asarray(Counts(*new.counts).samples if has_caught_up else samples + 1), coverage


def _next_scales(scales: NDArray[Any], covered: tuple[Any, Any], record: NDArray[np.void]) -> NDArray[Any]:
    """Points that have missed some steps store all their rows on the scale of the longest.

    A weak row is a sum of steps that nearly cancel, so a part of that sum can be as long as any row. At its
    usual scale it would take all the digits, which the rows of a frozen basis share.
    """
    lengths = Bookkeeping.from_record(record).recipes[0].diagonal()[:-1].real
    is_partial = _is_partial(covered, record)
    latest = np.divide(lengths.max(), lengths, out=np.ones(len(lengths)), where=is_partial & (lengths > 0))
    return np.vstack([latest, scales[:-1]])


def _rescaled(record: NDArray[np.void], scales: NDArray[np.float64]) -> NDArray[np.void]:
    """The record whose recipes suit the points' frozen rows."""
    own = record.copy()
    own["recipes"][..., : scales.shape[1]] *= scales[:, None]
    return own


def _fit(count: int, covered: tuple[Any, NDArray[Any]], record: NDArray[np.void]) -> NDArray[Any]:
    """The mixes of the points' rows that give the components at unit length, and then the mean.

    Over all steps the coverage would be the identity, with 1 / weight for the mean, so no fit is needed.
    Over fewer, it is inverted as far as the rows' scatters stand out from the variance that was dropped,
    and from the rounding of the rows, which does not shrink with their coverage.
    """
    coverage, tally = covered[1], Bookkeeping.from_record(record)
    counts, identity = Counts(*tally.counts), np.eye(len(coverage))
    mixes, total = identity, tally.kept.sum() + tally.dropped
    if _is_partial(covered, record) and total:
        scatter = np.array([*tally.kept / total, *[0] * FEW_PROBES, counts.weight])
        noise = (tally.dropped / total + LEAST_NOISE) / counts.weight
        renewals = 1 + min(covered[0], counts.weight) / BATCH
        rounding = renewals * ROUNDING**2 * scatter[:-1].max()
        known = coverage * np.outer(scatter > 0, scatter > 0)
        seen = (known * scatter) @ known + noise * known + rounding * identity
        mixes = scatter[:, None] * np.linalg.solve(seen, known).conj().T
        # The fit leaves a component this squared error. It arises only in the steps that were missed.
        errors = ((identity - mixes @ known).diagonal() * (1 - coverage.diagonal())).real
        mixes[np.flatnonzero(errors[:count] > WORST_FIT**2)] = 0
        mixes[-1] /= counts.weight
    scatters = tally.kept[:count, None]
    return np.vstack([mixes[:count] / np.sqrt(np.where(scatters, scatters, np.inf)), mixes[-1]])


def _mixed(mixes: NDArray[Any], taken: pod.Taken, record: NDArray[np.void]) -> NDArray[Any]:
    """Only the rows that the mixes use are worked out."""
    used, shape = np.flatnonzero(mixes.any(axis=0)), taken.stack.mean.shape
    wanted = slice(used[0], used[-1] + 1) if used.size else slice(1)
    points = np.arange(math.prod(shape)).reshape(shape)
    rows = basis.present_rows(taken.stack, Bookkeeping.from_record(record), wanted, points)
    return np.tensordot(mixes[:, wanted], rows, 1)


def _components(taken: pod.Taken, record: Any, fit: NDArray[Any], origin: NDArray[Any]) -> NDArray[Any]:
    return basis.within_range(_mixed(fit[:-1], taken, record)).astype(origin.dtype)


def _mean(taken: pod.Taken, record: Any, fit: NDArray[Any], origin: NDArray[Any]) -> NDArray[Any]:
    mean: NDArray[Any] = _mixed(fit[-1:], taken, record) + origin
    return mean
