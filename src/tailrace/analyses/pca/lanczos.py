"""The leading eigenvectors of a scatter matrix, in a fraction of the time that all of them take."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.spectrum import (
    Eigenpairs,
    decompose,
    decompose_scaled,
    has_unequal_scales,
    without_noise,
)
from tailrace.simd import _native

MOST_DIRECT_FEATURES = 256
"""Up to here a real matrix stays in the cache, where native code finds a few of its eigenvectors directly."""
LEAST_FEATURES = 768
FEATURES_A_VECTOR = 32
"""With fewer features than either of these asks for, LAPACK is as quick."""
TOLERANCE = 1e-14
"""Of each residual, relative to the largest eigenvalue. That is as close as LAPACK comes."""
CHECK_GROWTH = 1.25
"""Convergence is tested whenever the basis has grown by this factor."""


def leading(scatter: NDArray[Any], samples: int, wanted: int) -> Eigenpairs:
    """The first `wanted` eigenpairs of the scatter matrix of some features."""
    values, rows = _largest(scatter, samples, wanted)
    has_lost_digits = (values[: samples - 1] <= values[:1] * np.finfo(np.float64).eps ** 0.5).any()
    if has_lost_digits and has_unequal_scales(scatter):
        values, rows = decompose_scaled(scatter, samples)
    return values[:wanted], rows[:wanted]


def _largest(scatter: NDArray[Any], samples: int, wanted: int) -> Eigenpairs:
    """The first `wanted` of what `decompose` gives."""
    if 2 * wanted <= len(scatter) <= MOST_DIRECT_FEATURES and scatter.dtype == np.float64:
        unit = math.ldexp(0.5, math.frexp(max(scatter.diagonal().tolist()))[1])
        values, rows = np.empty(wanted), np.empty((wanted, len(scatter)))
        if _native.leading(np.divide(scatter, unit, order="C"), values, rows):
            return without_noise(values * unit, rows, samples)
    if len(scatter) >= max(LEAST_FEATURES, FEATURES_A_VECTOR * wanted):
        found = _iterate(scatter, wanted)
        if found and _misses_none(scatter, *found):
            return without_noise(*found, samples)
    values, rows = decompose(scatter, samples)
    return values[:wanted], rows[:wanted]


def _iterate(scatter: NDArray[Any], wanted: int) -> Eigenpairs | None:
    """The Lanczos method with full reorthogonalisation. It gives up at half of LAPACK's time."""
    most, scale = len(scatter) // 4, scatter.diagonal().real.max()
    if not 0 < scale < np.inf:
        return None
    basis = np.empty((most, len(scatter)), scatter.dtype)
    tridiagonal = np.zeros((most + 1, most + 1))
    random, check_at = np.random.default_rng(0), 3 * wanted
    vector = random.standard_normal(len(scatter))
    for size in range(1, most + 1):
        basis[size - 1] = vector / np.linalg.norm(vector)
        image = basis[size - 1] @ scatter / scale  # Unscaled, its norm could overflow.
        tridiagonal[size - 1, size - 1] = np.vdot(basis[size - 1], image).real
        vector = _orthogonal(image, basis[:size])
        if (length := np.linalg.norm(vector)) < TOLERANCE:  # The basis is closed, so it goes on elsewhere.
            vector, length = _orthogonal(random.standard_normal(len(scatter)), basis[:size]), np.float64(0)
        tridiagonal[size, size - 1] = length
        if size in (check_at, most):
            values, mixes = np.linalg.eigh(tridiagonal[:size, :size])
            values, mixes = values[::-1][:wanted], mixes.T[::-1][:wanted]
            if length * abs(mixes[:, -1]).max() <= TOLERANCE * values[0]:
                return scale * values, mixes @ basis[:size]
            check_at = int(CHECK_GROWTH * size) + 1
    return None


def _orthogonal(vector: NDArray[Any], basis: NDArray[Any]) -> NDArray[Any]:
    """The second pass removes what rounding left in the first."""
    for _ in range(2):
        vector = vector - (basis @ vector.conj()).conj() @ basis
    return vector


def _misses_none(scatter: NDArray[Any], values: NDArray[np.float64], rows: NDArray[Any]) -> bool:
    """The iteration can overlook a repeated eigenvalue. This proves that none of the rest is larger."""
    margin = rows.conj().T * values @ rows
    margin -= scatter
    margin[np.diag_indices_from(margin)] += values[-1] + values[0] * len(scatter) * np.finfo(np.float64).eps
    try:
        np.linalg.cholesky(margin)
    except np.linalg.LinAlgError:
        return False
    return True
