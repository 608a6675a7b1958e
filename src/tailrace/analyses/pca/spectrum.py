"""From a scatter matrix to directions, with the signs that scikit-learn gives them."""

from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Eigenpairs: TypeAlias = tuple[NDArray[np.float64], NDArray[Any]]
"""Eigenvalues, largest first, and eigenvectors as rows."""
LAYER = 1e-5
"""Beside a singular value, one of this share or less moves only by this share squared."""


def decompose(scatter: NDArray[Any], samples: int) -> Eigenpairs:
    values, columns = np.linalg.eigh(scatter)
    return without_noise(values[::-1], columns.T[::-1].conj(), samples)


def has_unequal_scales(scatter: NDArray[Any]) -> bool:
    """Whether some feature varies so little beside another that `decompose` loses half of its digits."""
    scatters = scatter.diagonal().real
    return bool(((scatters > 0) & (scatters < scatters.max() * np.finfo(np.float64).eps ** 0.5)).any())


def decompose_scaled(scatter: NDArray[Any], samples: int) -> Eigenpairs:
    """As `decompose`, but it judges noise by each feature's own scale, as features in different units need.

    The small singular values of a square root keep their digits if the largest features come first.
    """
    root = _square_root(scatter, samples - 1)
    order = np.argsort(-np.linalg.norm(root, axis=0))
    singular, columns = _singular_by_layers(root[:, order].conj().T)
    values, rows = np.zeros(len(scatter)), np.zeros_like(scatter)
    values[: len(singular)], rows[: len(singular), order] = singular**2, columns.conj().T
    return values, rows


def _singular_by_layers(matrix: NDArray[Any]) -> Eigenpairs:
    """The singular values, and the left vectors as columns, of a matrix whose rows and columns fall in size.

    LAPACK gives none below the rounding of the largest. So those come from what the larger columns leave.
    """
    basis, triangle = np.linalg.qr(matrix)
    singular, columns, first, known = np.zeros(len(triangle)), np.zeros_like(basis), 0, 0
    while known < len(triangle):
        turn, layer, _ = np.linalg.svd(triangle[first:, first:])
        singular[known:], columns[:, known:] = (
            layer[known - first :],
            basis[:, first:] @ turn[:, known - first :],
        )
        known = first + int((layer >= LAYER**2 * layer[0]).sum())
        first += int((layer >= LAYER * layer[0]).sum())
    # This takes the larger directions out of the smaller ones.
    return singular, np.linalg.qr(columns).Q


def _square_root(scatter: NDArray[Any], most_rows: int) -> NDArray[Any]:
    """Cholesky's factor. Each row takes the feature with the most scatter that earlier rows do not explain.

    No entry of a row exceeds that feature's own. So a small feature cannot disturb a larger one, even if
    its sums have underflowed and contradict each other, as in the tail of a Gaussian.
    """
    double = np.finfo(np.float64)
    unexplained = scatter.diagonal().real.copy()
    noise = len(scatter) * double.eps * unexplained.clip(0) + double.tiny
    root = np.zeros((min(most_rows, len(scatter)), len(scatter)), scatter.dtype)
    for number, row in enumerate(root):
        pivot = np.where(unexplained > noise, unexplained, 0).argmax()
        if not (largest := unexplained[pivot]) > noise[pivot]:
            return root[:number]
        shared = scatter[pivot] - root[:number, pivot].conj() @ root[:number]
        # The rounding of a far larger feature would outweigh the whole row.
        shared[(noise > largest) & (abs(shared) <= np.sqrt(noise) * np.sqrt(noise[pivot]))] = 0
        shares = shared / np.maximum(abs(shared), largest)
        row[:] = shares * np.sqrt(largest)
        unexplained -= abs(row) ** 2
        unexplained[pivot] = 0
        noise += abs(shares) ** 2 * noise[pivot]
    return root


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
