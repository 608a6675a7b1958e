"""The native solver for a few eigenpairs against LAPACK."""

import numpy as np
import pytest

from tailrace.analyses.pca import lanczos
from tailrace.simd import _native
from tests.unit.processors import LANES, limited_to


def scatter_with(rng, values):
    directions = np.linalg.qr(rng.normal(size=(len(values),) * 2)).Q
    scatter = directions * values @ directions.T
    return (scatter + scatter.T) / 2


@pytest.mark.parametrize("lanes", LANES)
@pytest.mark.parametrize(("size", "wanted"), [(2, 1), (7, 3), (64, 8), (65, 32), (256, 17)])
def test_the_leading_pairs_are_as_close_as_lapacks(lanes, size, wanted):
    rng = np.random.default_rng(size)
    samples = rng.normal(size=(3 * size, size)) * (np.arange(size) % 5 < 4)
    spectra = np.geomspace(1, 1e-7, size), 1 + 1e-8 * np.arange(size)
    for scatter in *[scatter_with(rng, x) for x in spectra], samples.T @ samples / size, np.diag(spectra[0]):
        values, rows = np.empty(wanted), np.empty((wanted, size))
        with limited_to(lanes):
            assert _native.leading(scatter.copy(), values, rows)
        np.testing.assert_allclose(values, np.linalg.eigvalsh(scatter)[::-1][:wanted], 0, 1e-14 * values[0])
        np.testing.assert_allclose(rows @ rows.T, np.eye(wanted), 0, 1e-14)
        np.testing.assert_allclose(rows @ scatter, values[:, None] * rows, 0, 1e-14 * values[0])


@pytest.mark.parametrize("unit", [1e-300, 1, 1e300])
@pytest.mark.parametrize("first", [[3, 2, 1, 0.5], [3, 2, 2, 1], [3, 2, 1, 1], [3, 0, 0, 0], [0, 0, 0, 0]])
def test_repeated_eigenvalues_are_all_found_in_any_unit(unit, first):
    scatter = unit * scatter_with(np.random.default_rng(0), np.array([*first, *[0] * 12]))
    values, rows = lanczos.leading(scatter, 100, 3)
    np.testing.assert_allclose(values / unit, first[:3], 0, 1e-14)
    np.testing.assert_allclose(rows @ rows.T, np.diag(values > 0), 0, 1e-14)
