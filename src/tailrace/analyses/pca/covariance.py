"""The exact PCA of few features. The state is the mean and the scatter matrix of all samples so far."""

from dataclasses import replace
from functools import partial
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca import lanczos
from tailrace.analyses.pca.regroup import regroup
from tailrace.analyses.pca.request import Counts, Request
from tailrace.analyses.pca.spectrum import orientation, pivots
from tailrace.analyses.pca.weighting import Inputs, checked
from tailrace.analyses.values import PCA
from tailrace.executor.kernels.samples.moments import Moments, group_moments, merge_moments, precise
from tailrace.graph import VirtualArray
from tailrace.graph.blockwise import scans
from tailrace.graph.blockwise.calls import Chunking, MergedInGroups, called, mapped
from tailrace.graph.blockwise.scans import Initial
from tailrace.graph.ir.expressions import Expression

State: TypeAlias = tuple[Any, Any, Any]
"""The fields of `Counts` as an array, the table of the moments, and the latest components."""


class _Directions(NamedTuple):
    scatters: NDArray[np.float64]
    total: float
    rows: NDArray[Any]
    """The components, each with the sign that is nearest to its last one."""
    scores: NDArray[Any]


def covariance_pca(inputs: Inputs, request: Request, has_moments: bool = False) -> VirtualArray:
    """If the input `has_moments`, each of its steps is what `Scatter` has made of the samples."""
    table, rows = (
        Initial.zeros(Chunking.of_rows([count, request.features], precise(inputs.x.dtype)))
        for count in (request.features + 1, request.n_components)
    )
    counts = Initial.of(np.array(Counts(), float))
    pca = inputs.scan(partial(_advance, request, has_moments), lambda step: (counts, table, rows))
    scans.mark_optional(pca.step, "signs", first=2)
    return pca


def _advance(
    request: Request, has_moments: bool, state: State, step: Expression, *weights: Expression
) -> tuple[State, PCA]:
    if has_moments:
        moments = called(_as_moments, step)
    else:
        # Weights can bring any feature to the front, however small it is beside the others.
        start = partial(group_moments, request.feature_axes, None if weights else request.n_components)
        samples = regroup(step, request.feature_axes)
        moments = MergedInGroups(samples, start, merge_moments, state[1].nbytes).view()
    updated = called(partial(_absorb, request.forget), *state[:2], moments)
    found = called(partial(_directions, request.feature_shape), updated, state[2], *weights)
    counts = mapped(itemgetter(0), updated, like=Chunking.of(state[0]))
    table = mapped(itemgetter(1), updated, like=Chunking.of(state[1]))
    rows = mapped(attrgetter("rows"), found, like=Chunking.of(state[2]))
    answer = called(partial(_describe, request), updated, found)
    return (counts, table, rows), request.by_field(answer, table.dtype, table.dtype)


def _as_moments(scatter: NDArray[Any]) -> Moments:
    return Moments(scatter[0, 0].real, scatter[1:])


def _absorb(
    forget: float, fields: NDArray[np.float64], table: NDArray[Any], step: Moments
) -> tuple[Any, Any, NDArray[Any]]:
    """The next state, followed by the step's own mean less that of all samples."""
    counts = Counts(*fields.tolist())
    faded = table if forget == 1 else np.vstack([table[0], forget * table[1:]])
    merged = merge_moments(Moments(forget * counts.weight, faded), step).table
    if not np.isfinite(merged).all():
        return np.array(counts.with_step_left_out()), table, np.full_like(table[0], np.nan)
    offset = (step.table[0] if step.samples else np.nan) - merged[0]
    return np.array(counts.with_step(step.samples, forget)), merged, offset


def _directions(
    shape: tuple[int, ...],
    updated: tuple[Any, Any, Any],
    last: NDArray[Any],
    weights: NDArray[Any] | None = None,
) -> _Directions:
    counts, table, offset = Counts(*updated[0].tolist()), updated[1], updated[2]
    if weights is None:
        scatters, leading = lanczos.leading(table[1:], int(counts.samples), len(last))
        total = table[1:].trace().real
    else:
        weights = np.broadcast_to(checked(weights), shape).ravel().astype(np.float64)
        scatters, leading = _weighted_directions(table[1:], weights, counts, len(last))
        offset, total, last = weights * offset, weights @ table[1:].diagonal().real, weights * last
    leading = leading * orientation(np.where(last.any(axis=1), np.vecdot(last, leading), pivots(leading)))
    return _Directions(scatters, float(total), leading, leading.conj() @ offset)


def _describe(request: Request, updated: tuple[Any, Any, Any], found: _Directions) -> PCA:
    """Published components have scikit-learn's signs. Without them, the scores keep theirs."""
    answer = request.answer(found.scatters, found.total, Counts(*updated[0].tolist()), found.scores)
    if request.points is None:
        return answer
    signs = orientation(pivots(found.rows))
    rows = np.vstack([found.rows * signs, updated[1][0]]).reshape(-1, *request.feature_shape)
    rows, scores = rows[:, *request.thinning].reshape(len(rows), -1), found.scores * signs.conj().ravel()
    return replace(answer, components=rows[:-1], mean=rows[-1].copy(), scores=scores)


def _weighted_directions(
    scatter: NDArray[Any], weights: NDArray[np.float64], counts: Counts, wanted: int
) -> tuple[NDArray[np.float64], NDArray[Any]]:
    """A feature without weight shapes no direction. Its entries say how it varies with the others."""
    roots = np.sqrt(weights)
    scatters, leading = lanczos.leading(roots[:, None] * scatter * roots, int(counts.samples), wanted)
    divisors = np.where(scatters, scatters, 1)[:, None]
    following = leading * roots @ scatter / divisors
    return scatters, np.where(roots, leading / np.where(roots, roots, 1), following)
