"""From a scatter matrix to directions, with the signs that scikit-learn gives them."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Eigenpairs: TypeAlias = tuple[NDArray[np.float64], NDArray[Any]]
"""Eigenvalues, largest first, and eigenvectors as rows."""


def decompose(scatter: NDArray[Any], samples: int) -> Eigenpairs:
    values, columns = np.linalg.eigh(scatter)
    return without_noise(values[::-1], columns.T[::-1].conj(), samples)


def has_unequal_scales(scatter: NDArray[Any]) -> bool:
    """Whether some feature varies so little beside another that `decompose` loses half of its digits."""
    scatters = scatter.diagonal().real
    return bool(((scatters > 0) & (scatters < scatters.max() * np.finfo(np.float64).eps ** 0.5)).any())


def decompose_scaled(scatter: NDArray[Any], samples: int) -> Eigenpairs:
    """As `decompose`, but it judges noise by each feature's own scale, as features in different units need.

    The correlations have no scale, so their noise is known. What is left of them gives a square root of the
    scatter matrix. Its small singular values keep their digits if the largest features come first.
    """
    scales = np.sqrt(scatter.diagonal().real.clip(0))
    order = np.argsort(-scales)[: np.count_nonzero(scales)]
    used = scales[order]
    strengths, directions = decompose(scatter[np.ix_(order, order)] / used / used[:, None], samples)
    root = (np.sqrt(strengths)[:, None] * directions * used)[strengths > 0]
    columns, singular, _ = np.linalg.svd(np.linalg.qr(root).R.conj().T, full_matrices=False)
    values, rows = np.zeros(len(scatter)), np.zeros_like(scatter)
    values[: len(singular)], rows[: len(singular), order] = singular**2, columns.conj().T
    return values, rows


def without_noise(values: NDArray[np.float64], rows: NDArray[Any], samples: int) -> Eigenpairs:
    """Sets to zero the directions that are mere rounding noise."""
    noise = values[0] * rows.shape[1] * np.finfo(np.float64).eps
    real = (values > noise) & (np.arange(len(values)) < samples - 1)
    return values * real + 0.0, rows * real[:, None]


def pivots(rows: NDArray[Any]) -> NDArray[Any]:
    """Each row's entry of the largest magnitude, or 0 if it has no entries."""
    if not rows.size:
        return np.zeros(len(rows), rows.dtype)
    rows = rows.reshape(len(rows), -1)
    return np.asarray(rows[np.arange(len(rows)), abs(rows).argmax(axis=1)])


def merge_pivots(*parts: NDArray[Any]) -> NDArray[Any]:
    return pivots(np.column_stack(parts))


def orientation(pivot_entries: NDArray[Any]) -> NDArray[Any]:
    """A column of the factors that make each row's pivot real and positive."""
    factors: NDArray[Any] = np.sign(np.where(pivot_entries, pivot_entries, 1)).conj()[:, None]
    return factors
