"""The demo's solver is a real one: it has the right linear physics, whatever the number of ranks."""

import threading
from concurrent.futures import ThreadPoolExecutor
from mmap import mmap

import numpy as np
import pytest

from tailrace.demo import solver
from tailrace.demo.solver import POINTS, SPACING


def run(ranks, initial, steps):
    memory, barrier = mmap(-1, solver.SHARED_BYTES), threading.Barrier(ranks, timeout=60)

    def rank(number):
        slab = solver.Slab(number, ranks, memory, barrier.wait, initial)
        for _ in range(steps):
            slab.advance(0.4)
        return slab.arrays()

    with ThreadPoolExecutor(ranks) as threads:
        slabs = list(threads.map(rank, range(ranks)))
    return {name: np.concatenate([slab[name] for slab in slabs]) for name in slabs[0]}


def wrapped(field):
    return np.pad(field, 1, mode="wrap")


@pytest.mark.parametrize("ranks", [2, 7])
def test_the_answer_does_not_depend_on_the_ranks(ranks):
    alone, shared = (run(count, solver.ripples(), steps=3) for count in (1, ranks))
    for name, field in alone.items():
        np.testing.assert_allclose(shared[name], field, atol=1e-10)


def test_the_potential_solves_poissons_equation():
    fields = run(3, solver.ripples(), steps=1)
    np.testing.assert_allclose(solver.laplacian(wrapped(fields["phi"])), fields["vorticity"], atol=1e-10)


def test_the_bracket_is_right_and_conserves_energy_and_enstrophy():
    k = 2 * np.pi / (POINTS * SPACING)
    x, y = k * SPACING * np.indices((POINTS, POINTS))
    smooth = solver.bracket(wrapped(np.sin(x)), wrapped(np.sin(y)))
    np.testing.assert_allclose(smooth / k**2, np.cos(x) * np.cos(y), atol=2e-3)
    a, b = np.random.default_rng(0).standard_normal((2, POINTS, POINTS))
    rough = solver.bracket(wrapped(a), wrapped(b))
    np.testing.assert_allclose([rough.sum(), (a * rough).sum(), (b * rough).sum()], 0, atol=1e-9)


def test_a_drift_wave_grows_and_travels_as_linear_theory_says():
    k = 6 * 2 * np.pi / (POINTS * SPACING)
    alpha, kappa = solver.COUPLING, solver.GRADIENT
    linear = np.array([[-alpha / k**2, -alpha], [(1j * k * kappa - alpha) / k**2, -alpha]])
    rates, modes = np.linalg.eig(linear - solver.VISCOSITY * k**4 * np.eye(2))
    rate, mode = rates[rates.real.argmax()], modes[:, rates.real.argmax()]
    wave = np.exp(1j * k * SPACING * np.arange(POINTS)) * np.ones((POINTS, 1))
    density = run(1, (1e-3 * mode[:, None, None] * wave).real, steps=10)["density"]
    measured = np.log(2 * (density * wave.conj()).mean() / (1e-3 * mode[1])) / 4
    assert rate.real > 0.05
    assert (measured.real, measured.imag) == pytest.approx((rate.real, rate.imag), rel=0.03)


def test_the_waves_break_into_turbulence_that_saturates():
    def fine_share(vorticity):
        power = abs(np.fft.rfft(vorticity)) ** 2
        return power[:, POINTS // 8 :].sum() / power.sum()

    fields = run(1, solver.ripples(), steps=60)
    assert 2 < fields["density"].std() < 6
    assert fine_share(fields["vorticity"]) > 100 * fine_share(solver.ripples()[0])
