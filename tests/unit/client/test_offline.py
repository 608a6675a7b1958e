"""`tailrace.evaluate`, on arrays in memory."""

import dask.array as da
import numpy as np
import pytest
import xarray as xr

import tailrace
from tests.unit.harness import Simulation

PHI = np.random.default_rng(0).normal(size=(7, 6, 5)).astype("f4")
VOLUME = np.linspace(1, 2, 6)[:, None]
TIMES = np.array([0, 0.5, 1.5, 1.5, 4, 5, 9])


def recipe(arrays):
    phi = arrays["phi"]
    return {
        "rate": tailrace.derivative(phi[:, 1:, ::2]),
        "total": (phi * arrays["volume"]).sum(axis=(1, 2))[1::2],
        "apart": phi[:, :2, :2] - phi[:, -2:, -2:].lag(3),
        "mean": tailrace.time_average(tailrace.derivative(phi)),
        "modes": tailrace.incremental_pca(phi, 2, 2)["explained_variance"],
    }


def test_it_gives_what_several_workers_do():
    arrays = {"phi": PHI, "volume": VOLUME}
    results = tailrace.evaluate(recipe, arrays, TIMES, static=["volume"])
    sim = Simulation(arrays, times=TIMES, static={"volume"})
    assert [result.status for result in results["rate"]] == ["warmup", "ok", "ok", "failed", "ok", "ok", "ok"]
    for name, analysis in recipe(sim).items():
        for own, expected in zip(results[name], sim.run(analysis, seed=0), strict=True):
            assert (own.step, own.status, own.reason) == (expected.step, expected.status, expected.reason)
            assert own.time == TIMES[own.step]
            if own.status == "ok":
                np.testing.assert_allclose(own.value, expected.value, rtol=1e-5)


def weighted(arrays):
    return {"it": (arrays["phi"] * arrays["volume"]).sum(axis=(1, 2))}


@pytest.mark.parametrize("times", [TIMES, np.datetime64("2020-01-01") + (1000 * TIMES).astype("m8[ms]")])
def test_xarray_gives_the_times_and_says_what_is_static(times):
    recorded = xr.Dataset(
        {"phi": (("r", "time", "z"), PHI.swapaxes(0, 1).astype(">f4")), "volume": ("z", VOLUME[:5, 0])},
        {"time": times},
    )
    results = tailrace.evaluate(weighted, recorded.chunk(time=1))["it"]
    assert [result.time for result in results] == TIMES.tolist()
    np.testing.assert_allclose([result.value for result in results], (PHI * VOLUME[:5, 0]).sum((1, 2)))


def test_time_is_the_step_by_default_and_a_step_can_be_one_number():
    results = tailrace.evaluate(lambda arrays: {"it": tailrace.derivative(arrays["e"])}, {"e": [1, 3, 7]})
    assert [(result.time, result.value) for result in results["it"]] == [(0, None), (1, 2), (2, 4)]


@pytest.mark.parametrize(
    ("arrays", "options", "words"),
    [
        ({"phi": PHI}, {}, "there is no array 'volume'"),
        ({"phi": PHI, "volume": VOLUME}, {}, "name those that have no time axis in `static`"),
        ({"phi": PHI, "volume": PHI}, {"time": [1, 2]}, "each of the 7 steps"),
        ({"phi": PHI, "volume": PHI}, {"static": ["mesh"]}, "`static` names"),
        ({"phi": np.ma.masked_less(PHI, 0), "volume": PHI}, {}, "masked"),
        ({"phi": list(np.ma.masked_less(PHI, 0)), "volume": PHI}, {}, "masked"),
        ({"phi": da.from_array(np.ma.masked_less(PHI, 0)), "volume": PHI}, {}, "masked"),
        ({"phi": xr.DataArray(PHI, dims=("member", "frame", "z"))}, {}, "name it with `time_dim`"),
        ({"phi": xr.DataArray(PHI, dims=("member", "frame", "z"))}, {"time_dim": "t"}, "the axes are"),
        (PHI, {}, "by name"),
    ],
)
def test_unusable_input_is_refused_with_a_way_out(arrays, options, words):
    with pytest.raises((KeyError, TypeError, ValueError), match=words):
        tailrace.evaluate(weighted, arrays, **options)


def test_xarray_labels_reach_the_recipe():
    phi = xr.DataArray(PHI, {"r": ("r", np.linspace(0, 1, 6), {"units": "m"})}, ("t", "r", "zeta"))

    def edge(arrays):
        assert arrays["phi"].labels.coord_units == {"r": "m"}
        return {"it": arrays["phi"].sel(r=slice(0.7, 1)).max("zeta")}

    values = [result.value for result in tailrace.evaluate(edge, {"phi": phi})["it"]]
    np.testing.assert_array_equal(values, phi.sel(r=slice(0.7, 1)).max("zeta"))


def test_a_capture_has_the_steps_on_which_its_condition_is_warming_up():
    def recipe(arrays):
        level = arrays["x"].max(axis=1).window(4, hop=4).max(axis=1)
        return {"event": tailrace.capture(arrays["x"], when=level > 10, before=2, after=2)}

    results = tailrace.evaluate(recipe, {"x": np.arange(24.0)[:, None]})["event"]
    assert [result.value.read()[:, 0].tolist() for result in results if result.value] == [[9, 10, 11, 12, 13]]


def test_a_packed_variable_has_the_type_of_the_values_that_it_gives():
    class Packed:
        dtype, shape = np.dtype("int16"), (2, 3)

        def __getitem__(self, key):
            assert isinstance(key[0], int), "a reader with a file for each step takes no slice of time"
            return np.ma.array(np.arange(6).reshape(2, 3)[key] / 4)

    results = tailrace.evaluate(lambda arrays: {"mean": arrays["x"].mean(axis=1)}, {"x": Packed()})
    assert [result.value for result in results["mean"]] == [0.25, 1]
