"""A derivative divides by the right time, or has no value."""

import numpy as np
import pytest

from tailrace import derivative, evaluate, time_average
from tailrace.graph import compile_job
from tests.unit.harness import Simulation

UNEVEN = np.array([0, 1, 1.5, 3.5, 4, 7, 7.25, 9])


def parabola(times, dtype=float):
    return Simulation({"x": (np.array(times)[:, None] ** 2 * np.ones(4)).astype(dtype)}, times=times)


BETWEEN = {
    "factor": lambda rate: 3 * rate,
    "sum of two": lambda rate: rate + 2 * rate[:, ::-1],
    "maximum": lambda rate: abs(3 * rate).max(axis=1),
    "mean": lambda rate: (3 * rate).mean(axis=1),
    "lagged maximum": lambda rate: (3 * rate).lag(1).max(axis=1),
    "roll": lambda rate: np.roll(rate, 1, 1) * np.full(4, 3),
    "cast": lambda rate: 3 * rate.astype("f4"),
    "map": lambda rate: rate.map(lambda a: 3 * a),
    "apply": lambda rate: rate.apply(lambda a: 3 * a, shape=4, dtype=float),
}


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("between", BETWEEN)
def test_a_derivative_of_maths_on_a_derivative_is_right_on_uneven_times_and_after_a_skip(between, dtype):
    sim = parabola(UNEVEN, dtype)
    found = sim.values(derivative(BETWEEN[between](derivative(sim["x"]))), skipped={3})
    assert len(found) >= 4
    np.testing.assert_allclose(found, 6, rtol=1e-5)


def test_so_is_one_of_the_time_itself_and_a_third():
    sim = parabola(UNEVEN)
    np.testing.assert_allclose(sim.values(derivative(2 * derivative(-derivative(sim["x"].time ** 3)))), -12)


@pytest.mark.parametrize("then", [lambda y: y, lambda y: y.max(axis=1)])
def test_a_derivative_mixed_with_plain_values_has_a_slope_only_on_even_times(then):
    sim = parabola(np.arange(9.0))
    rate = derivative(sim["x"])
    results = sim.run(derivative(then(rate + sim["x"].time)), skipped={4})
    assert [result.step for result in results if result.status == "ok"] == [2, 3, 8]
    np.testing.assert_allclose([result.value for result in results if result.status == "ok"], 3)
    assert "needs even times" in results[4].reason


@pytest.mark.parametrize("order", [1, 2])
@pytest.mark.parametrize("strays", [{3: 0}, {3: 1.5}, {3: 0, 4: 0}])
@pytest.mark.parametrize("stride", [1, 3])
def test_a_derivative_takes_no_slope_against_a_stray_time(stride, strays, order):
    times = np.repeat([strays.get(step, step) for step in range(9)], stride)
    sim = Simulation({"x": np.repeat(np.arange(9.0) ** order, stride)[:, None]}, times=times)
    results = sim.run(derivative(sim["x"][::stride], order=order))
    assert {result.value[0] for result in results if result.status == "ok"} == {order}
    assert results[-1].status == "ok"


def test_nor_does_such_a_slope_reach_a_state_or_come_from_a_large_field():
    def analyses(arrays):
        rate = derivative(arrays["x"])
        return {"top": rate.max(axis=1), "mean": time_average(rate[:, 0])}

    found = evaluate(analyses, {"x": np.arange(7.0)[:, None] * np.ones(1 << 18)}, [0, 1, 2, 0, 4, 5, 6])
    for results in found.values():
        assert [result.value for result in results if result.status == "ok"] == pytest.approx([1] * 4)


@pytest.mark.parametrize("order", [1, 2])
@pytest.mark.parametrize("cells", [1, 1 << 18], ids=["small", "large"])
@pytest.mark.parametrize("is_of_mean", [False, True])
@pytest.mark.parametrize(("unused", "fails"), [((0, 1), True), ((8.5, 7), False), ((np.nan, 8), False)])
def test_a_derivative_takes_no_slope_across_a_new_clock_that_begins_in_an_unused_step(
    order, cells, is_of_mean, unused, fails
):
    """A solver that rejects a step and tries a shorter one goes back too, but never behind the last used."""

    def analyses(arrays):
        x = arrays["x"][::3]
        x = x.mean(axis=1).apply(float, shape=(), dtype=float) if is_of_mean else x
        return {"rate": derivative(x, order=order)}

    times = [*range(7), *unused, *range(9, 22)]
    results = evaluate(analyses, {"x": np.arange(22.0)[:, None] ** order * np.ones(cells)}, times)["rate"]
    spanning = [result for result in results if 9 <= result.step < 9 + 3 * order]
    assert {result.status == "ok" for result in spanning} == {not fails}
    assert ("went back to 0 in a step between 6 and 9" in spanning[0].reason) == fails
    assert np.allclose(results[-1].value, order)


def test_a_new_clock_has_a_slope_from_its_second_step():
    sim = Simulation({"x": np.arange(6.0)[:, None]}, times=[5, 6, 7, 0, 1, 2])
    assert [result.status for result in sim.run(derivative(sim["x"]))][3:] == ["failed", "ok", "ok"]


def test_knowing_a_stray_time_takes_no_longer_lease_and_no_state():
    (spec,) = compile_job("", {"rate": derivative(parabola(UNEVEN)["x"])}, None).analyses
    assert (spec.depth, spec.state_bytes) == (1, {})


def test_nor_is_a_carried_slope_taken_against_a_stray_time_that_fell_on_a_warmup():
    times, x = [1, 2, 3, 4, 4, 0, 7, 8, 9], 10 * np.arange(9.0)[:, None] * np.ones(150_000)
    sim = Simulation({"x": x}, times=times)
    results = sim.run(derivative(sim["x"].mean(axis=1).apply(float, shape=(), dtype=float)))
    assert results[5].status == "warmup"
    assert {result.value for result in results if result.status == "ok"} == {10}
    assert results[-1].status == "ok"
