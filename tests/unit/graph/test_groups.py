"""`groupby`, against a mask for each label."""

import numpy as np
import pytest
import xarray as xr

from tailrace import derivative
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

RNG = np.random.default_rng(0)
LABELS, AREA = RNG.choice([-3, -1, 0, 1, 3, 4], (6, 5)), RNG.uniform(1, 2, (6, 5))
REDUCTIONS = {
    "sum": (lambda groups: groups.sum(), lambda x, _: x.sum(-1)),
    "count": (lambda groups: groups.count(), lambda x, _: np.ones_like(x, int).sum(-1)),
    "mean": (lambda groups: groups.mean(), lambda x, _: x.mean(-1)),
    "weighted": (lambda groups: groups.mean(weights=AREA), lambda x, area: np.average(x, -1, area)),
    "max": (lambda groups: groups.max(), lambda x, _: x.max(-1)),
    "min": (lambda groups: groups.min(), lambda x, _: x.min(-1)),
}


def simulation(dtype="f8"):
    data = np.random.default_rng(1).uniform(-100, 100, (3, 4, 6, 5)).astype(dtype)
    if data.dtype.kind == "f":
        data[:, :, LABELS < 0] = data[1, 0, LABELS == 3] = np.nan
    return data, Simulation(
        {"x": data, "labels": LABELS}, {"x": (2, 3, 2), "labels": (2, 1)}, static={"labels"}
    )


@pytest.mark.parametrize("dtype", ["f8", "f4", "i1"])
@pytest.mark.parametrize("source", ["constant", "static", "static and counted"])
@pytest.mark.parametrize("name", REDUCTIONS)
def test_each_reduction_is_that_of_the_elements_with_each_label(name, source, dtype):
    (data, sim), (reduce, reference) = simulation(dtype), REDUCTIONS[name]
    groups = sim["x"].groupby(
        LABELS if source == "constant" else sim["labels"], 5 if "counted" in source else None
    )
    expected = np.full((3, 4, 5), 0.0 if name in ("sum", "count") else np.nan)
    for label in 0, 1, 3, 4:
        expected[..., label] = reference(data[..., label == LABELS].astype(float), AREA[label == LABELS])
    np.testing.assert_allclose(sim.values(reduce(groups)), expected, rtol=1e-12)


def test_the_result_is_an_array_like_any_other_and_named_labels_pair_by_name():
    data, sim = simulation("i8")
    x = sim["x"].labelled(Labels(("species", "r", "z"), units="V"))
    sums = (x + 2**55).groupby(xr.DataArray(LABELS.T, dims=("z", "r"))).sum()
    assert (sums.dims, sums.units) == (("time", "species", "group"), "V")
    exact = (data[:, 1, LABELS == 4] + 2**55).sum(-1)
    np.testing.assert_array_equal(sim.values(sums[:, 1, 4]), exact)
    np.testing.assert_array_equal(sim.values(derivative(sums)[:, 1, 4]), np.diff(exact))


def test_unusable_labels_are_refused_or_fail_the_step():
    _, sim = simulation("i8")
    for labels, words in [
        (LABELS.T, "do not fit"),
        (AREA, "integers"),
        (sim["x"], "static"),
        (LABELS * 2**40, "most"),
    ]:
        with pytest.raises((TypeError, ValueError), match=words):
            sim["x"].groupby(labels).sum()
    assert "the label 4" in sim.run(sim["x"].groupby(sim["labels"], groups=4).sum())[0].reason


def test_large_integers_neither_wrap_in_a_mean_nor_are_rounded_in_an_extreme():
    ids, halves = 17 * 10**17 + np.arange(16)[None], np.arange(16) // 8
    sim = Simulation({"x": ids})
    for weights in None, np.full(16, 2**62):
        np.testing.assert_allclose(sim.values(sim["x"].groupby(halves).mean(weights)), 1.7e18)
    (rounded,) = sim.run(sim["x"].groupby(halves).max())
    assert rounded.status == "failed" and "would round" in rounded.reason
    exact = sim.values((sim["x"] - 17 * 10**17).groupby(halves, 3).max())
    np.testing.assert_array_equal(exact, [[7, 15, np.nan]])
