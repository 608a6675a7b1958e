"""`derivative` and `alert`, compiled and run across workers."""

import numpy as np
import pytest

from tailrace import alert, derivative, incremental_pca, time_average
from tailrace.analyses import Alert
from tailrace.graph.ir.expressions import in_order
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

TIMES = np.array([0.0, 0.1, 0.35, 0.4, 1.0, 1.7])


@pytest.fixture
def phi():
    return np.random.default_rng(3).normal(0.25, 1, (len(TIMES), 10, 9, 8)).astype("f4")


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", "c8"])
def test_derivative_spans_uneven_times_and_skips(phi, dtype):
    phi = (phi + 1j * phi[::-1] if dtype == "c8" else phi).astype(dtype)
    sim = Simulation({"phi": phi}, (3, [2]), times=TIMES)
    results = sim.run(derivative(sim["phi"]), skipped={2, 3}, seed=1)
    assert [(r.step, r.status) for r in results] == [(0, "warmup"), (1, "ok"), (4, "ok"), (5, "ok")]
    wide = phi.astype(np.promote_types(dtype, "f4"))
    for result, before in zip(results[1:], (0, 1, 4), strict=True):
        expected = (wide[result.step] - wide[before]) / float(TIMES[result.step] - TIMES[before])
        np.testing.assert_array_equal(result.value, expected, strict=True)


@pytest.mark.parametrize("dtype", ["u1", "i1", "u4", "i8", "u8"])
def test_integer_differences_neither_wrap_nor_round(dtype):
    low, high = np.iinfo(dtype).min, np.iinfo(dtype).max
    counts = np.array([[high, low, high, 5], [low, high, high - 1, 3]], dtype)
    sim = Simulation({"n": counts})
    assert sim.values(derivative(sim["n"]))[0].tolist() == [float(low - high), float(high - low), -1, -2]


def test_derivative_of_booleans_and_of_one_number_a_step(phi):
    sim = Simulation({"phi": phi}, times=TIMES)
    flips = np.diff((phi > 0).astype(float), axis=0) / np.diff(TIMES)[:, None, None, None]
    np.testing.assert_array_equal(sim.values(derivative(sim["phi"] > 0)), flips)
    growth = sim.values(derivative(sim["phi"].max(axis=(1, 2, 3))))
    np.testing.assert_allclose(growth, np.diff(phi.max(axis=(1, 2, 3))) / np.diff(TIMES), rtol=1e-6)


def test_a_second_derivative_warms_up_for_two_steps():
    sim = Simulation({"x": np.arange(5.0)[:, None] ** 2 * np.ones(4)})
    results = sim.run(derivative(derivative(sim["x"])))
    assert [r.status for r in results] == ["warmup"] * 2 + ["ok"] * 3
    np.testing.assert_array_equal([r.value for r in results[2:]], 2)


@pytest.mark.parametrize(("order", "expected"), [(2, 2), (3, 6)])
def test_a_higher_order_is_exact_for_a_polynomial_on_uneven_times_and_skips(order, expected):
    sim = Simulation({"x": (TIMES**order + TIMES)[:, None] * np.ones(4)}, times=TIMES)
    values = sim.values(derivative(sim["x"], order=order), skipped={2})
    np.testing.assert_allclose(values, np.full((5 - order, 4), expected))


def test_the_operations_of_a_derivative_do_not_double_with_each_order(phi):
    x = Simulation({"phi": phi})["phi"]
    low, high = (len(in_order(derivative(x, order=order).expression)) for order in (5, 10))
    assert high <= 4 * low


def test_time_that_does_not_advance_fails_that_step_alone(phi):
    sim = Simulation({"phi": phi}, times=[0, 1, 1, 0.5, 0.75, np.nan])
    results = sim.run(derivative(sim["phi"]))
    assert [r.status for r in results] == ["warmup", "ok", "failed", "failed", "ok", "failed"]
    assert "changed by 0 " in results[2].reason
    assert "changed by -0.5 " in results[3].reason


def test_slicing_after_a_derivative_shrinks_the_contract(phi):
    sim = Simulation({"phi": phi}, (3, 2), times=TIMES)
    after, before = derivative(sim["phi"])[:, 7:, 4, ::2], derivative(sim["phi"][:, 7:, 4, ::2])
    assert sim.mask(after, "phi").sum() == 3 * 4
    np.testing.assert_array_equal(sim.values(after), sim.values(before))


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("splits", [(1,), (3, [2]), (5, 4, 2)])
def test_alert_equals_numpy(phi, splits, order):
    sim = Simulation({"phi": phi}, splits, order=order)
    found = sim.values(alert(sim["phi"], above=3.3), workers=3, seed=0)
    for value, step in zip(found, phi, strict=True):
        index = np.unravel_index(step.argmax(), step.shape)
        assert value == Alert((step > 3.3).any(), (step > 3.3).sum(), step.max(), index)
    assert {value.fired for value in found} == {True, False}


def test_the_peak_is_placed_in_the_global_array(phi):
    phi[1:, 8, 4, 6] = -50
    sim = Simulation({"phi": phi}, (3, 2))
    x = sim["phi"]
    for view in x[:, 5:, :, ::2], x[:, ::-1, 4], x[:, -2, 4, 6], x.transpose(0, 3, 1, 2)[:, None, 2:]:
        assert sim.values(alert(view, below=-20), fragment=True)[1] == Alert(True, 1, -50, (8, 4, 6))
    assert sim.values(alert(abs(derivative(x))[:, 5:], above=20))[0].index == (8, 4, 6)


def test_the_peak_of_a_gradient_or_of_rolls_is_placed_in_the_global_array(phi):
    phi[:, 8, 3, 6], phi[:, 8, 5, 6] = -50, 50
    sim = Simulation({"phi": phi}, (3, 2))
    edge = sim["phi"][:, 5:, :, ::2]
    for slope in np.gradient(edge, axis=2), np.roll(edge, -1, 2) - np.roll(edge, 1, 2):
        for view in slope, slope[:, ::-1, 2:, 3], slope.transpose(0, 3, 1, 2)[:, None]:
            assert sim.values(alert(view, above=20))[0].index == (8, 4, 6)


def test_a_reduced_array_keeps_the_places_of_its_other_axes(phi):
    phi[:, 8, 4, 6] = 50
    sim = Simulation({"phi": phi}, (3, 2))
    assert sim.values(alert(sim["phi"][:, 5:].max(axis=2), above=20))[0] == Alert(True, 1, 50, (8, 6))
    assert sim.values(alert(sim["phi"].max(axis=(1, 2, 3)), above=20))[0] == Alert(True, 1, 50, ())


def test_with_two_levels_the_peak_is_furthest_beyond_its_own():
    sim = Simulation({"x": np.array([[12, 5, -3, 5], [14, 5, -3, 5], [5, 9, 2, 5]])})
    assert sim.values(alert(sim["x"], above=10, below=0)) == [
        Alert(True, 2, -3, (2,)),
        Alert(True, 2, 14, (0,)),
        Alert(False, 0, 9, (1,)),
    ]


@pytest.mark.parametrize("splits", [(1,), (4,)])
@pytest.mark.parametrize("far", [1e30, np.inf])
def test_a_far_level_does_not_blur_the_near_one(splits, far):
    sim = Simulation({"x": np.array([[5.0, -1, -3, 2]])}, splits)
    assert sim.values(alert(sim["x"], above=far, below=0)) == [Alert(True, 2, -3, (2,))]
    assert sim.values(alert(-sim["x"], above=0, below=-far)) == [Alert(True, 2, 3, (2,))]
    assert sim.values(alert(sim["x"], above=far, below=far)) == [Alert(True, 4, -3, (2,))]
    assert sim.values(alert(-sim["x"], above=-far, below=-far)) == [Alert(True, 4, 3, (2,))]


@pytest.mark.parametrize("dtype", ["i8", "u8"])
def test_large_integers_are_compared_exactly(dtype):
    sim = Simulation({"n": 2**62 + np.array([[1, 2, 4, 3]], dtype)})
    assert sim.values(alert(sim["n"], above=2**62 + 2)) == [Alert(True, 2, 2.0**62, (2,))]
    assert sim.values(alert(sim["n"].max(axis=1), below=-1)) == [Alert(False, 0, 2.0**62, ())]


@pytest.mark.parametrize("levels", [{"above": 100}, {"below": -100}, {}])
@pytest.mark.parametrize("bad", [np.nan, np.inf, -np.inf])
def test_a_blow_up_fires_whatever_the_level(phi, levels, bad):
    phi[1, 7, 2, 3] = bad
    sim = Simulation({"phi": phi[:3]}, (3, 2))
    quiet, blown, after = sim.values(alert(sim["phi"], **levels))
    assert (quiet.fired, blown.fired, blown.count, blown.index, after.fired) == (
        False,
        True,
        1,
        (7, 2, 3),
        False,
    )
    np.testing.assert_equal(blown.peak, bad)


@pytest.mark.parametrize(
    ("write", "way_out"),
    [
        (lambda x: alert(x * 1j, above=1), r"abs\(x\)"),
        (lambda x: alert(x, above=np.ones(8)), "x - level"),
        (lambda x: alert(x, below=np.nan), "one real number"),
        (lambda x: alert(x, above=1, below=2), "swap"),
        (lambda x: alert(np.ones(3), above=1), "client.array"),
        (lambda x: derivative(alert(x)), "array of numbers"),
    ],
)
def test_refusals_name_the_way_out(phi, write, way_out):
    with pytest.raises((TypeError, ValueError), match=way_out):
        write(Simulation({"phi": phi})["phi"])


def test_a_field_of_an_alert_can_be_taken_by_name():
    sim = Simulation({"x": np.arange(8.0).reshape(2, 4)})
    assert sim.values(alert(sim["x"], above=2)["count"]) == [1, 4]


def low_pass(x):
    return np.fft.irfft(np.fft.rfft(x, axis=3)[..., :3], 8, axis=3)


@pytest.mark.parametrize(
    ("watched", "index", "is_global"),
    [
        (lambda edge: edge, (43, 4, 5), (True, True, True)),
        (low_pass, (43, 4, 5), (True, True, False)),
        (lambda edge: low_pass(edge[:, ::-1]).transpose(0, 3, 1, 2), (5, 43, 4), (False, True, True)),
        (lambda edge: edge.max(axis=2)[:, 1::2], (43, 5), (True, True)),
        (lambda edge: np.gradient(edge.sum(axis=3), axis=1) ** 2, (42, 4), (True, True)),
        (lambda edge: edge[:, :, [0, 4, 5]], (43, 1, 5), (True, False, True)),
        (lambda edge: np.stack([-edge, edge], axis=1), (1, 43, 4, 5), (False, True, True, True)),
        (lambda edge: np.roll(edge, 4, axis=1), (43, 4, 5), (True, True, True)),
        (lambda edge: np.roll(edge.max(axis=2), 4, axis=1), (43, 5), (True, True)),
        (lambda edge: edge.map(abs), (3, 4, 5), (False, False, False)),
    ],
)
def test_each_axis_that_has_a_global_place_keeps_it_and_the_others_are_named(watched, index, is_global):
    field = np.zeros((1, 50, 6, 8))
    field[0, 43, 4, 5] = 9
    sim = Simulation({"phi": field}, (7, 2, 2))
    (found,) = sim.values(alert(watched(sim["phi"][:, 40:]), above=1))
    assert (found.index, found.is_global) == (index, is_global)


def test_the_excess_is_measured_from_the_nearer_level():
    sim = Simulation({"x": np.array([[1.0, 2], [0, 7], [-4, 0], [0, np.nan]])})
    assert [value.excess for value in sim.values(alert(sim["x"], above=3, below=-2))] == [-1, 4, 2, np.inf]


def test_the_analyses_speak_in_names_and_coordinates():
    field = np.zeros((2, 4, 3))
    field[1, 2, 1] = 9
    sim = Simulation({"phi": field})
    phi = sim["phi"].labelled(Labels(("r", "zeta"), {"r": (0.1, 0.2, 0.4, 0.8)}, "V"))
    assert sim.values(alert(phi.sel(r=slice(0.2, None)), above=1))[1].coords == {"r": 0.4}
    assert sim.compile(time_average(phi)).labels == {"": phi.labels}
    assert sim.values(incremental_pca(phi, 1, "zeta"))[1].feature_shape == (3,)
    thinned = incremental_pca(phi, 1, ("zeta", "r"), thin=2)
    assert sim.compile(thinned).labels == {"mode": Labels(("zeta", "r"), {"r": (0.1, 0.4)})}
