"""A packed slice has scales of its own, whatever else its analysis reads."""

import numpy as np
import pytest

import tailrace

VALUES = np.random.default_rng(0).uniform(1, 2, (2, 8, 64, 2))


@pytest.mark.parametrize(
    ("huge", "small"),
    [
        (np.s_[..., 0], np.s_[..., 1]),
        (np.s_[:, :, :1], np.s_[:, :, 1:]),
        (np.s_[:, :, :1], np.s_[:, :, 1:9]),
    ],
)
@pytest.mark.parametrize("reads_all", [False, True])
def test_a_slice_is_not_packed_with_another(huge, small, reads_all):
    values = VALUES.copy()
    values[huge] *= 1e19

    def analysis(arrays):
        x = arrays["x"]
        own, other = x[small].packed(), x[np.s_[:] if reads_all else huge].packed()
        largest = other.max(axis=tuple(range(1, other.ndim)))
        return {"mean": own.mean(axis=tuple(range(1, own.ndim))) * (largest > 1e18)}

    found = tailrace.evaluate(analysis, {"x": values})["mean"]
    np.testing.assert_allclose(
        [result.value for result in found], values[small].reshape(2, -1).mean(axis=1), 1e-4
    )
