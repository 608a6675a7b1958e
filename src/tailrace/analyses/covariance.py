"""The exact PCA of few features. The state is the mean and the scatter matrix of all samples so far."""

from dataclasses import replace
from functools import partial
from operator import itemgetter
from typing import Any, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import delayed
from numpy.typing import NDArray

from tailrace.analyses import lanczos
from tailrace.analyses.moments import Moments, group_moments, merge_moments, precise
from tailrace.analyses.regroup import regroup
from tailrace.analyses.request import Counts, Request
from tailrace.analyses.spectrum import orientation, pivots
from tailrace.analyses.values import PCA
from tailrace.analyses.weighting import Inputs, checked
from tailrace.graph import VirtualArray, map_chunks, reduce_groups, without_copies

State: TypeAlias = tuple[Any, Any]
"""The fields of `Counts` as an array, and the table of the moments."""


def covariance_pca(inputs: Inputs, request: Request) -> VirtualArray:
    table = da.zeros((request.features + 1, request.features), dtype=precise(inputs.x.dtype), chunks=-1)
    return inputs.scan(partial(_advance, request), lambda step: (np.array(Counts(), float), table))


def _advance(request: Request, state: State, step: da.Array, weights: Any) -> tuple[State, PCA]:
    moments = reduce_groups(
        without_copies(partial(group_moments, request.feature_axes, request.n_components)),
        without_copies(merge_moments),
        regroup(step, request.feature_axes),
        nbytes=state[1].size * state[1].dtype.itemsize,
    )
    updated = delayed(without_copies(partial(_absorb, request.forget)))(*state, moments)
    counts, table = (
        map_chunks(itemgetter(n), updated, chunks=old.chunks, dtype=old.dtype) for n, old in enumerate(state)
    )
    answer = delayed(without_copies(partial(_describe, request)))(updated, weights)
    return (counts, table), request.by_field(answer, table.dtype, table.dtype)


def _absorb(
    forget: float, fields: NDArray[np.float64], table: NDArray[Any], step: Moments
) -> tuple[Any, Any, NDArray[Any]]:
    """The next state, followed by the step's own mean less that of all samples."""
    counts = Counts(*fields.tolist())
    faded = table if forget == 1 else np.vstack([table[0], forget * table[1:]])
    merged = merge_moments(Moments(forget * counts.weight, faded), step).table
    if not np.isfinite(merged).all():
        return np.array(counts.with_step_left_out()), table, np.full_like(table[0], np.nan)
    return np.array(counts.with_step(step.samples, forget)), merged, step.table[0] - merged[0]


def _describe(request: Request, updated: tuple[Any, Any, NDArray[Any]], weights: NDArray[Any] | None) -> PCA:
    counts, table, offset = Counts(*updated[0].tolist()), updated[1], updated[2]
    if weights is None:
        scatters, leading = lanczos.leading(table[1:], int(counts.samples), request.n_components)
        total = table[1:].trace().real
    else:
        weights = np.broadcast_to(checked(weights), request.feature_shape).ravel().astype(np.float64)
        scatters, leading = _weighted_directions(table[1:], weights, counts, request.n_components)
        offset, total = weights * offset, weights @ table[1:].diagonal().real
    leading = leading * orientation(pivots(leading))
    answer = request.answer(scatters, float(total), counts, leading.conj() @ offset)
    if request.points is None:
        return answer
    rows = np.vstack([leading, table[0]]).reshape(-1, *request.feature_shape)[:, *request.thinning]
    return replace(answer, components=rows[:-1].reshape(request.n_components, -1), mean=rows[-1].flatten())


def _weighted_directions(
    scatter: NDArray[Any], weights: NDArray[np.float64], counts: Counts, wanted: int
) -> tuple[NDArray[np.float64], NDArray[Any]]:
    """A feature without weight shapes no direction. Its entries say how it varies with the others."""
    roots = np.sqrt(weights)
    scatters, leading = lanczos.leading(roots[:, None] * scatter * roots, int(counts.samples), wanted)
    divisors = np.where(scatters, scatters, 1)[:, None]
    following = leading * roots @ scatter / divisors
    return scatters, np.where(roots, leading / np.where(roots, roots, 1), following)
