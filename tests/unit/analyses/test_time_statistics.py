"""Averages that leave out a transient, their errors, spectra and exact lags, beside NumPy and SciPy."""

import numpy as np
import pytest
import scipy.signal

import tailrace
from tailrace.analyses import growing
from tailrace.campaign import stored_values
from tailrace.client import Result, tables
from tailrace.executor import packing
from tests.unit.harness import Simulation


def correlated(rng, times, correlation_time, series):
    """Ornstein-Uhlenbeck series of mean 0 and variance 1, exactly sampled at these times."""
    values = rng.normal(size=(len(times), series))
    for step, kept in enumerate(np.exp(-np.diff(times) / correlation_time), 1):
        values[step] = kept * values[step - 1] + np.sqrt(1 - kept**2) * values[step]
    return values


def weights_of(times, holds):
    counted = np.diff(times) * (holds[1:] & holds[:-1]) / 2
    return np.append(counted, 0) + np.append(0, counted)


@pytest.mark.parametrize("dtype", ["float32", "float64", "complex128", "int16"])
def test_mean_and_variance_count_the_intervals_whose_flag_holds_at_both_ends(dtype):
    rng = np.random.default_rng(0)
    times, holds = np.cumsum(rng.uniform(0.1, 2, 40)), rng.random(40) < 0.7
    holds[:5] = False, True, False, True, True
    x = (100 * (rng.normal(size=(40, 4, 3)) + (1j * rng.normal(size=3) if "c" in dtype else 0))).astype(dtype)
    x[~holds] = 30000 if dtype == "int16" else np.inf
    sim = Simulation({"x": x, "on": holds[:, None]}, {"x": (2, 2), "on": (1,)}, times=times)
    used = np.delete(np.arange(40), [7, 20, 21])
    averages = sim.values(tailrace.time_average(sim["x"], where=sim["on"][:, 0]), skipped={7, 20, 21})
    found = sim.values(tailrace.time_statistics(sim["x"], sim["on"][:, 0]), skipped={7, 20, 21}, seed=1)
    np.testing.assert_array_equal([value["mean"] for value in found], averages)
    np.testing.assert_array_equal(averages[:4], [np.nan * x[1], x[1], np.nan * x[1], x[3]])
    for count in 5, 20, len(used):
        steps = used[:count]
        weights, taken = (
            weights_of(times[steps], holds[steps]),
            np.where(holds[steps, None, None], x[steps], 0),
        )
        mean = np.average(taken, 0, weights)
        value = found[count - 1]
        np.testing.assert_allclose(value["mean"], mean, 1e-12)
        np.testing.assert_allclose(value["variance"], np.average(abs(taken - mean) ** 2, 0, weights), 1e-11)
        assert value["duration"] == pytest.approx(weights.sum())


def test_two_errors_cover_the_truth_and_come_only_when_they_can():
    rng = np.random.default_rng(1)
    times = np.cumsum(rng.uniform(0.2, 1.8, 2000))
    sim = Simulation({"x": 7 + correlated(rng, times, 3.0, 2000)}, (2,), times=times)
    found = sim.values(tailrace.time_statistics(sim["x"]))
    error, miss = (np.array([value[name] for value in found]) for name in ("error", "mean"))
    miss = abs(miss - 7)
    assert np.isnan(error[:60]).all() and np.isfinite(error[-1]).mean() > 0.95
    is_known = np.isfinite(error[-1])
    assert 0.93 < (miss[-1] < 2 * error[-1])[is_known].mean() < 0.98
    assert np.nanmean(found[-1]["correlation_time"]) == pytest.approx(3, rel=0.1)


def stops(x, times=None):
    """For each step and series: the mean, its error, and whether the manual's recipe stops the run."""
    sim = Simulation({"x": x}, (1,), times=times)
    found = sim.values(tailrace.time_statistics(sim["x"]))
    mean, error = (np.array([value[name] for value in found]) for name in ("mean", "error"))
    return mean, error, error < 0.05 * abs(mean)


def test_neither_a_drift_nor_a_series_that_has_been_constant_so_far_has_an_error():
    rng, steps = np.random.default_rng(2), np.arange(600)
    x = np.stack([1e3 + steps, 1e3 + steps / 200 + rng.normal(size=600), np.full(600, 0.1)], axis=1)
    _, error, _ = stops(x)
    assert np.isnan(error[:, [0, 2]]).all() and np.isnan(error[400:, 1]).all()


@pytest.mark.parametrize("before", [2, 10, 70])
def test_one_long_interval_is_one_sample(before):
    times = np.r_[np.arange(before), 1e4 + np.arange(20)]
    _, error, _ = stops(1 + correlated(np.random.default_rng(0), times, 3.0, 200), times)
    assert np.isnan(error[before:]).all()


def test_errors_come_again_once_the_run_is_long_beside_a_stall():
    times = np.r_[np.arange(3), 60 + np.arange(1100.0)]
    mean, error, _ = stops(correlated(np.random.default_rng(0), times, 1.0, 500), times)
    assert np.isnan(error[times < 16 * 58]).all() and (abs(mean[-1]) < 2 * error[-1]).mean() > 0.9


@pytest.mark.parametrize("rate", [0.05, 0.4, 2])
def test_no_stop_fires_once_a_growth_has_shown(rate):
    steps = np.arange(900.0)
    growth = 1e-3 * np.exp(rate * (steps - 600))[:, None]
    with np.errstate(over="ignore", invalid="ignore"):
        _, _, is_stop = stops(1 + 0.2 * correlated(np.random.default_rng(0), steps, 10.0, 300) + growth)
    assert not is_stop[growth[:, 0] > 0.8].any()


def test_a_growing_wave_has_no_error_even_as_it_passes_the_mean():
    rng, steps = np.random.default_rng(0), np.arange(600.0)[:, None]
    waves = 1e-6 * np.sin(2 * np.pi * (steps / rng.uniform(3, 30, 100) + rng.random(100)))
    _, error, _ = stops(1 + np.hstack([waves, waves * np.exp(steps / rng.uniform(20, 100, 100))]))
    assert np.isfinite(error[-1, :100]).mean() > 0.5
    assert np.isnan(error[:, 100:]).all()


@pytest.mark.parametrize(
    "width",
    [1.5, pytest.param(2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11300"))],
)
def test_two_errors_cover_the_truth_at_the_stops_of_a_skewed_series(width):
    """The run is short, so the series that happen to be in a lull are the likeliest to stop."""
    mean, error, _ = stops(np.random.default_rng(0).lognormal(-(width**2) / 2, width, (1000, 2000)))
    is_stop = error < 0.2 * mean
    first = is_stop & (is_stop.cumsum(axis=0) == 1)
    assert first.sum() > 500 and (abs(mean - 1) < 2 * error)[first].mean() > 0.9


def test_the_error_covers_what_the_open_batch_has_added():
    """The batch that ends at step 1,024 is the last whole one. The level then rises by two deviations."""
    x = np.random.default_rng(0).normal(size=(1080, 300)) + 2 * (np.arange(1080) > 1024)[:, None]
    mean, error, _ = stops(x)
    assert np.isfinite(error[1024]).mean() > 0.9
    assert not (error[1025:] < abs(mean[1025:] - mean[1024])).any()


@pytest.mark.slow
def test_two_errors_cover_the_truth_at_the_stops_of_a_bursty_series():
    rng, steps = np.random.default_rng(0), np.arange(8000.0)
    bursts = scipy.signal.lfilter([0.5], [1, -0.5], (rng.random((8000, 400)) < 0.01) * 100, axis=0)
    mean, error, is_stop = stops(0.8 + 0.2 * correlated(rng, steps, 20.0, 400) + 0.2 * bursts)
    first = is_stop & (is_stop.cumsum(axis=0) == 1)
    assert first.sum() > 300 and (abs(mean - 1) < 2 * error)[first].mean() > 0.9


@pytest.mark.parametrize(("order", "splits"), [("C", (1, 1)), ("F", (2, 1))])
def test_a_batchs_end_sends_only_its_own_mean_and_changes_no_bit(order, splits, monkeypatch):
    """The last step ends the 18th batch, after they have merged once."""
    x = np.random.default_rng(3).normal(size=(145, 6, 6000)).astype("f4")

    def run():
        sim = Simulation({"x": x}, splits, order=order)
        analysis = tailrace.time_statistics(sim["x"])
        values, state = sim.values(analysis), sim.last_run.state[0]
        carried = packing.unpack(state.packed, state.blobs.values())
        stored = stored_values.from_carried(carried, sim.compile(analysis).states)
        blobs = [pair for state in sim.last_run.state.values() for pair in state.blobs.items()]
        return values, stored, sum(len(blob) for (step, _), blob in blobs if step == len(x) - 1)

    *joined, _ = run()
    monkeypatch.setattr(growing, "SMALL_BYTES", 0)
    *apart, sent_bytes = run()
    np.testing.assert_equal(apart, joined)
    assert np.isfinite(apart[0][-1]["error"]).any()
    assert sent_bytes == (4 + 8 + 8) * x[0].size  # The step, the batch's mean and the spread.
    (means,) = (array for array in apart[1].values() if array.ndim == 3)
    np.testing.assert_allclose(means[17], apart[0][-1]["mean"][: means.shape[1]], 1e-12, 1e-14)
    assert len(means) == 32 and not means[18:].any()


@pytest.mark.parametrize("where", [True, "time", "field"])
def test_a_where_that_is_no_flag_is_refused(where):
    x = Simulation({"x": np.ones((3, 2))})["x"]
    with pytest.raises(TypeError, match="one virtual flag for each step"):
        tailrace.time_average(x, where={"time": x.time, "field": x > 0}.get(where, where))


@pytest.mark.parametrize("dtype", ["float32", "complex128"])
@pytest.mark.parametrize(("length", "hop"), [(8, None), (7, None), (6, 5)])
def test_a_spectrum_is_scipys(dtype, length, hop):
    rng = np.random.default_rng(3)
    x = (rng.normal(size=(45, 4, 3)) + (1j * rng.normal(size=(45, 4, 3)) if "c" in dtype else 2)).astype(
        dtype
    )
    y = x[:, 0, 0].real + rng.normal(size=45)
    sim = Simulation({"x": x, "y": y[:, None]}, {"x": (2, 2), "y": (1,)}, times=5 + 0.25 * np.arange(45))
    options = {"fs": 4, "nperseg": length, "noverlap": hop and length - hop, "axis": 0}
    options["return_onesided"], wide = "c" not in dtype, x.astype(np.result_type(x, float))
    own = sim.values(tailrace.spectrum(sim["x"], length=length, hop=hop))[-1]
    frequency, density = scipy.signal.welch(wide, **options)
    np.testing.assert_allclose(own["frequency"], frequency, 1e-12)
    np.testing.assert_allclose(own["density"], density, 1e-9)
    cross = sim.values(tailrace.spectrum(sim["x"], sim["y"][:, 0], length=length, hop=hop), seed=1)[-1]
    right = scipy.signal.csd(wide, np.broadcast_to(y[:, None, None], x.shape), **options)[1]
    np.testing.assert_allclose(cross["density"], right, 1e-9)
    coherence = abs(right) ** 2 / density / scipy.signal.welch(y[:, None, None], **options)[1]
    np.testing.assert_allclose(cross["coherence"], coherence, 1e-9)
    assert cross["segments"] == 1 + (45 - length) // (hop or length - length // 2)


@pytest.mark.parametrize("length", [98, 99, 196])
def test_the_last_frequency_of_an_even_length_has_no_mirror_image(length):
    """`rfftfreq` gives a little less than 0.5 for these even lengths."""
    x = np.random.default_rng(3).normal(size=(length, 1))
    sim = Simulation({"x": x}, (1,))
    (value,) = sim.values(tailrace.spectrum(sim["x"], length=length))
    np.testing.assert_allclose(value["density"], scipy.signal.welch(x, nperseg=length, axis=0)[1], 1e-9)


def test_a_spectrum_leaves_out_transients_gaps_and_uneven_times():
    x, times = np.random.default_rng(4).normal(size=(41, 1)), np.arange(41.0)
    x[:3], times[30:] = np.nan, times[30:] + 0.5
    sim = Simulation({"x": x}, (1,), times=times)
    probe = sim["x"][:, 0]
    analysis = tailrace.spectrum(probe, length=4, hop=4, where=probe.time > 3)
    results = [result for result in sim.run(analysis, skipped={14}) if result.status == "ok"]
    used = np.array([x[start : start + 4, 0] for start in (4, 8, 15, 19, 23, 31, 35)])
    value = results[-1].value
    assert (value["segments"], value["uneven"]) == (len(used), 1)
    np.testing.assert_allclose(value["density"], scipy.signal.welch(used, nperseg=4)[1].mean(axis=0), 1e-9)

    rows = [Result(step=own.step, time=0.0, status="ok", value=own.value) for own in results]
    table = tables.to_xarray(rows, {"": analysis.published_labels()})
    assert table.density.dims == ("step", "frequency") and table.frequency.values.tolist() == [0, 0.25, 0.5]
    assert table.density[0].isnull().all() and set(table) == {"density", "coherence", "segments", "uneven"}


def test_a_spectrum_of_a_derivative_waits_for_it():
    x = np.random.default_rng(5).normal(size=(21, 2))
    sim = Simulation({"x": x})
    value = sim.values(tailrace.spectrum(tailrace.derivative(sim["x"]), sim["x"], length=8))[-1]
    right = scipy.signal.csd(np.diff(x, axis=0), x[1:], nperseg=8, axis=0)[1]
    np.testing.assert_allclose(value["density"], right, 1e-9, 1e-12)


@pytest.mark.parametrize(("k", "pairs"), [(1, [1, 2, 5, 6, 7]), (2, [2, 6, 7])])
def test_an_exact_lag_never_spans_a_skip(k, pairs):
    sim = Simulation({"x": np.arange(8, dtype="int8")[:, None] * np.ones(6, "int8")})
    earlier = sim["x"].lag(k, exact=True)[:, :2]
    found = {result.step: result.value for result in sim.run(earlier, skipped={3}) if result.status == "ok"}
    assert {step: value.tolist() for step, value in found.items()} == {n: [n - k] * 2 for n in pairs}
    assert earlier.dtype == "int8" and sim.mask(earlier, "x").sum() == 2
    alerts = sim.values(tailrace.alert(sim["x"], above=9).lag(k, exact=True), skipped={3})
    assert [alert.peak for alert in alerts] == [n - k for n in pairs]
