"""The analyses of `examples/analyses` against NumPy on the assembled arrays."""

import numpy as np
import pytest
from scipy.signal import periodogram

from examples.analyses.dmd import dmd_rates
from examples.analyses.five_point import five_point_derivative
from examples.analyses.flux import radial_flux
from examples.analyses.gradient import radial_field
from examples.analyses.growth import growth_rate
from examples.analyses.histogram import histogram
from examples.analyses.moment import parallel_flow
from examples.analyses.picture import picture
from examples.analyses.running import running_statistics
from examples.analyses.spectrogram import spectrogram
from examples.analyses.spectrum import toroidal_spectrum
from tests.unit.harness import Simulation

UNEVEN = ([1, 6], [5], 2)


@pytest.fixture
def phi():
    return np.random.default_rng(11).normal(size=(5, 13, 10, 8))


@pytest.fixture
def sim(phi):
    return Simulation({"phi": phi}, UNEVEN)


def densities(phi):
    return (1e19 * (1 + 1e-3 * phi)).astype("f4")


def test_toroidal_spectrum(sim, phi):
    expected = (abs(np.fft.rfft(phi) / 8) ** 2).mean(axis=(1, 2))
    np.testing.assert_allclose(sim.values(toroidal_spectrum(sim["phi"]), seed=0), expected)


def test_the_flow_of_a_shifted_maxwellian_is_its_shift(phi):
    v = 9 * np.sinh(np.linspace(-1, 1, 120))
    flow = phi[..., 0]
    sim = Simulation({"f": (1e19 * np.exp(-((v - flow[..., None]) ** 2))).astype("f4")}, UNEVEN)
    np.testing.assert_allclose(sim.values(parallel_flow(sim["f"], v)), flow, atol=1e-6)


def test_flux_of_arrays_that_are_divided_differently(phi):
    density, velocity = densities(phi), (1e3 * (phi + phi[::-1])).astype("f4")
    sim = Simulation({"n": density, "v": velocity}, {"n": UNEVEN, "v": (2, 3)})
    wide = density.astype(float)
    expected = ((wide - wide.mean(axis=(2, 3), keepdims=True)) * velocity).mean(axis=(2, 3))
    np.testing.assert_allclose(sim.values(radial_flux(sim["n"], sim["v"])), expected, rtol=1e-9)


def test_gradient_across_rank_borders(sim, phi):
    r = np.geomspace(0.1, 1, 13)
    expected = -np.gradient(phi, r, axis=1).mean(axis=(2, 3))
    np.testing.assert_allclose(sim.values(radial_field(sim["phi"], r), workers=3), expected)


def test_histogram(sim, phi):
    edges = np.linspace(-2, 2, 9)
    for value, step in zip(sim.values(histogram(sim["phi"], edges)), phi, strict=True):
        np.testing.assert_array_equal(value["counts"], np.histogram(step, edges)[0])
        assert value["outside"] == (abs(step) > 2).sum()


def test_running_mean_and_variance(phi):
    sim = Simulation({"n": densities(phi)}, UNEVEN)
    value = sim.values(running_statistics(sim["n"]), skipped={2})[-1]
    used = np.delete(densities(phi), 2, axis=0).astype(float)
    np.testing.assert_allclose(value["mean"], used.mean(axis=0))
    np.testing.assert_allclose(value["variance"], used.var(axis=0, ddof=1))


def test_five_points_differentiate_a_quartic_exactly_across_skips(phi):
    times = np.array([0, 0.1, 0.35, 0.4, 1.0, 1.7, 1.75, 2.5, 2.6])
    powers = np.vander(times, 5, increasing=True)
    sim = Simulation({"phi": np.tensordot(powers, phi, 1)}, UNEVEN, times=times)
    results = sim.run(five_point_derivative(sim["phi"]), skipped={2, 6})
    assert [r.status for r in results] == ["warmup"] * 4 + ["ok"] * 3
    slopes = np.tensordot(powers[:, :4] * np.arange(1, 5), phi[1:], 1)
    np.testing.assert_allclose([r.value for r in results[4:]], slopes[[5, 7, 8]], atol=1e-10)


def test_picture_reads_one_plane(sim, phi):
    image = picture(sim["phi"], zeta=5, factor=3)
    expected = phi[:, :12, :9, 5].reshape(5, 4, 3, 3, 3).mean(axis=(2, 4))
    np.testing.assert_allclose(sim.values(image), expected)
    assert not np.delete(sim.mask(image, "phi"), 5, axis=2).any()


def test_a_spectrogram_finds_the_true_frequency_though_steps_are_skipped():
    times = 0.5 * np.arange(80)
    signals = 5 + np.sin(2 * np.pi * np.outer(times, [0.125, 0.5]))
    sim = Simulation({"probes": signals}, times=times)
    results = sim.run(spectrogram(sim["probes"], 16, hop=8), skipped={26, 28, 29})
    spectra = {result.step: result.value for result in results if result.status == "ok"}
    assert list(spectra) == [15, 23, 45, 53, 61, 69, 77]
    for step, spectrum in spectra.items():
        assert spectrum["frequencies"][spectrum["power"].argmax(axis=0)].tolist() == [0.125, 0.5]
        _, power = periodogram(signals[step - 15 : step + 1], 2, np.hanning(16), scaling="spectrum", axis=0)
        np.testing.assert_allclose(2 * spectrum["power"][1:-1], power[1:-1], atol=1e-12)


def test_a_growth_rate_is_exact_on_uneven_times(phi):
    times = np.array([0, 0.1, 0.35, 0.4, 1.0, 1.7, 1.75, 2.5, 2.6])
    sim = Simulation({"phi": np.multiply.outer(np.exp(1.5 * times), phi[0])}, UNEVEN, times=times)
    np.testing.assert_allclose(sim.values(growth_rate(sim["phi"], 3), skipped={4}), [1.5] * 4)


def test_dmd_finds_the_rates_of_two_waves(phi):
    times, rates = 0.1 * np.arange(12), np.array([0.3 + 2j, -0.5 + 7j])
    field = np.tensordot(np.exp(np.outer(times, rates)), phi[:2] + 1j * phi[2:4], 1).real
    sim = Simulation({"phi": field}, UNEVEN, times=times)
    found = sim.values(dmd_rates(sim["phi"], n=8, rank=4, hop=4), seed=0)
    np.testing.assert_allclose(found, [[*rates[::-1].conj(), *rates]] * 2, atol=1e-8)
