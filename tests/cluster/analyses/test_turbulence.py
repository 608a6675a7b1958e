"""Statistics, spectra and exact lags go on through a crash, a redistribution and a restart."""

from itertools import pairwise

import numpy as np
import scipy.signal

import tailrace
from tests.cluster.commands import Command
from tests.system import PATIENCE_S

RECIPE = """import tailrace

def analyses(arrays):
    u = arrays["u"]
    return {
        "statistics": tailrace.time_statistics(u, where=u.time >= 2),
        "mean": tailrace.time_average(u, where=u.time >= 2),
        "spectrum": tailrace.spectrum(u, u[:, 0], length=8, where=u.time >= 2),
        "before": u.lag(1, exact=True),
    }
"""
STEPS, POINTS = 400, 6
U = np.random.default_rng(0).normal(3, 1, (STEPS, POINTS))


def blocks(*cuts):
    spans = pairwise([0, *cuts, POINTS])
    return {"u": [tailrace.Block((POINTS,), (at,), (stop - at,), float, dims=("r",)) for at, stop in spans]}


def put(bridge, steps, *cuts):
    for step in steps:
        assert bridge.wait_for_analysis(PATIENCE_S)
        receipt = bridge.put({"u": np.split(U[step], cuts)}, time=step / 2, checkpoint=step == 201)
    assert receipt.wait(PATIENCE_S) == "accepted"


def test_they_equal_an_unbroken_run_and_scipy(tmp_path):
    (recipe := tmp_path / "edge.py").write_text(RECIPE)
    for first_step in 0, 202:
        with (
            tailrace.LocalCluster(3) as cluster,
            Command("submit", cluster.address, recipe, "--keep", tmp_path / "kept") as recorder,
        ):
            arrays = blocks(4) if first_step else blocks(2)
            with tailrace.Bridge(
                cluster.address, rank=0, size=1, arrays=arrays, first_step=first_step
            ) as bridge:
                if first_step:
                    put(bridge, range(202, STEPS), 4)
                else:
                    put(bridge, range(70), 2)
                    cluster.workers[0].kill()
                    put(bridge, range(70, 141), 2)
                    bridge.redistribute(blocks(1, 3))
                    put(bridge, range(141, 210), 1, 3)
            assert recorder.wait() == 0
    kept, times = tailrace.open_results(tmp_path / "kept"), np.arange(STEPS) / 2

    def unbroken(arrays):
        return {"statistics": tailrace.time_statistics(arrays["u"], where=arrays["u"].time >= 2)}

    right = [result.value for result in tailrace.evaluate(unbroken, {"u": U}, times)["statistics"]]
    for name in "mean", "variance", "error", "correlation_time", "duration":
        np.testing.assert_array_equal(kept["statistics"][name], [value[name] for value in right])
    assert np.isfinite(right[-1]["error"]).any() and kept["statistics"].error.dims == ("step", "r")
    np.testing.assert_allclose(kept["mean"].value[-1], np.trapezoid(U[4:], axis=0) / (STEPS - 5), 1e-12)
    frequency, density = scipy.signal.csd(U[4:], U[4:, :1], fs=2, nperseg=8, axis=0)
    spectrum = kept["spectrum"].isel(step=-1)
    assert spectrum.density.dims == ("frequency", "r") and spectrum.frequency.values.tolist() == [*frequency]
    np.testing.assert_allclose(spectrum.density, density, 1e-9)
    np.testing.assert_array_equal(kept["before"].value[1:], U[:-1])
