"""The leading eigenvectors of wide scatter matrices, against LAPACK, and a wide PCA of many small pieces."""

import numpy as np
import pytest

import tailrace
from tailrace.analyses.pca import lanczos
from tailrace.analyses.pca.spectrum import decompose
from tests.unit.harness import Simulation

SIZE, WANTED = 256, 4
SPECTRA = {
    "falling": 1 / np.arange(1, SIZE + 1) ** 2,
    "steep": 1e-3 ** np.arange(SIZE),
    "near 1e290": 1e290 / np.arange(1, SIZE + 1),
    "repeated": np.r_[1, 1, 1, 0.99, 0.98, np.linspace(0.1, 0, SIZE - 5)],
    "rank 2": np.r_[3, 1, np.zeros(SIZE - 2)],
    "equal": np.ones(SIZE),
    "crowded": np.linspace(1, 0.9, SIZE),
    "zero": np.zeros(SIZE),
}


@pytest.mark.parametrize("imaginary", [0, 1j])
@pytest.mark.parametrize("name", SPECTRA)
def test_leading_eigenvectors_are_as_good_as_lapacks(name, imaginary, monkeypatch):
    monkeypatch.setattr(lanczos, "LEAST_FEATURES", SIZE)
    if name in ("falling", "steep", "rank 2"):
        monkeypatch.setattr(lanczos, "decompose", None)  # These must not need it.
    real, other = np.random.default_rng(0).standard_normal((2, SIZE, SIZE))
    turn = np.linalg.qr(real + imaginary * other)[0]
    scatter = turn * SPECTRA[name] @ turn.conj().T
    values, rows = lanczos.leading(scatter, 1000, WANTED)
    bound = 1e-13 * SPECTRA[name][0]
    assert abs(values - decompose(scatter, 1000)[0][:WANTED]).max() <= bound
    assert abs(rows @ scatter - values[:, None] * rows).max() <= bound
    np.testing.assert_allclose(rows @ rows.conj().T, np.diag(values > 0), atol=1e-13)


def test_small_pieces_share_their_scatter_matrices():
    sim = Simulation({"x": np.broadcast_to(np.float32(0), (1, 10240, 2048))}, splits=(640,))
    spec = sim.compile(tailrace.incremental_pca(sim["x"], 8, feature_axes=2))
    assert sum(spec.scratch_bytes.values()) < 400 << 20
