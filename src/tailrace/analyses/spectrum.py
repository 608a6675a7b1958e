"""From a scatter matrix to directions, with the signs that scikit-learn gives them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def decompose(scatter: NDArray[Any], samples: int) -> tuple[NDArray[np.float64], NDArray[Any]]:
    """Eigenvalues, largest first, and eigenvectors as rows. Those of mere rounding noise are zero."""
    values, columns = np.linalg.eigh(scatter)
    values, rows = values[::-1], columns.T[::-1].conj()
    noise = values[0] * len(values) * np.finfo(np.float64).eps
    real = (values > noise) & (np.arange(len(values)) < samples - 1)
    return values * real + 0.0, rows * real[:, None]


def pivots(rows: NDArray[Any]) -> NDArray[Any]:
    """Each row's entry of the largest magnitude, or 0 if it has no entries."""
    if not rows.size:
        return np.zeros(len(rows), rows.dtype)
    rows = rows.reshape(len(rows), -1)
    return np.take_along_axis(rows, abs(rows).argmax(axis=1, keepdims=True), axis=1).ravel()


def merge_pivots(*parts: NDArray[Any]) -> NDArray[Any]:
    return pivots(np.column_stack(parts))


def orientation(pivot_entries: NDArray[Any]) -> NDArray[Any]:
    """A column of the factors that make each row's pivot real and positive."""
    factors: NDArray[Any] = np.sign(np.where(pivot_entries, pivot_entries, 1)).conj()[:, None]
    return factors
