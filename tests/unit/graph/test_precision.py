"""The arithmetic that feeds a sum or an alert has the range of float64, however it is spelt."""

import numpy as np
import pytest
from scipy import sparse

from tailrace import alert, derivative, evaluate, incremental_pca, time_average
from tailrace.graph import compile_job
from tests.unit.harness import Simulation

RANDOM = np.random.default_rng(0)
SHAPE, SPACE = (4, 2400, 3), (1, 2)
DENSITY = (1e19 * RANDOM.uniform(3, 4, SHAPE)).astype("f4")
POTENTIAL = (1e-30 * RANDOM.uniform(1, 2, SHAPE)).astype("f4")
PLAIN = RANDOM.uniform(1, 2, SHAPE).astype("f4")
SIM = Simulation({"n": DENSITY, "phi": POTENTIAL, "x": PLAIN}, (3,))
N, PHI, X = SIM["n"], SIM["phi"], SIM["x"]
LONG_LIST = RANDOM.permutation(SHAPE[1])[:1500]

PRODUCTS = {
    "overflow": lambda n, phi: n * n,
    "underflow": lambda n, phi: phi**2,
    "quotient": lambda n, phi: phi / n,
    "reciprocal": lambda n, phi: phi * (1 / n),
    "overflow on the way": lambda n, phi: n * n / n + n,
    "underflow on the way": lambda n, phi: phi * phi * n * n + 1e-21,
}
BETWEEN = {
    "nothing": lambda y: y,
    "list": lambda y: y[:, [1, 2, 7]],
    "long list": lambda y: y[:, LONG_LIST],
    "roll": lambda y: np.roll(np.roll(y, 1, 1) + y, 2, 2),
    "reshape": lambda y: y.reshape(y.shape[0], 3, -1),
    "join": lambda y: np.concatenate([y, y], 2),
    "pad": lambda y: np.pad(y, [(0, 0), (1, 1), (0, 0)], "edge"),
    "repeat": lambda y: np.repeat(y, 2, 2),
    "broadcast": lambda y: np.broadcast_to(y[:, :1], y.shape),
    "maximum": lambda y: np.minimum(np.maximum(y, 0), 2 * y),
    "clip": lambda y: np.clip(y, 0, None),
    "clip to an array": lambda y: y.clip(y / 2, 2 * y),
    "select": lambda y: np.select([y < -1, y >= -1], [-y, y]),
    "gradient": lambda y: abs(np.gradient(y, axis=1)),
}


@pytest.mark.parametrize("between", BETWEEN)
@pytest.mark.parametrize("product", PRODUCTS)
def test_a_mean_and_an_alert_see_the_true_values(product, between):
    y = BETWEEN[between](PRODUCTS[product](N, PHI))
    true = BETWEEN[between](PRODUCTS[product](DENSITY.astype(float), POTENTIAL.astype(float)))
    np.testing.assert_allclose(SIM.values(y.mean(SPACE)), true.mean(SPACE), rtol=1e-6)
    found = SIM.values(alert(y, above=2 * true.max()))
    np.testing.assert_allclose([value.peak for value in found], true.max(SPACE), rtol=1e-6)
    assert not any(value.fired for value in found)


@pytest.mark.parametrize("between", BETWEEN)
def test_a_float64_factor_hides_no_float32_product(between):
    volumes = np.linspace(1, 2, SHAPE[2])
    y, true = BETWEEN[between](N * N * volumes), BETWEEN[between](DENSITY.astype(float) ** 2 * volumes)
    np.testing.assert_allclose(SIM.values(y.mean(SPACE)), true.mean(SPACE), rtol=1e-6)
    np.testing.assert_allclose(SIM.values(y.max(SPACE)), true.max(SPACE), rtol=1e-6)
    np.testing.assert_allclose(SIM.values(y.window(4).sum((1, 2, 3))), [true.sum()], rtol=1e-6)


def has_a_double_maximum(product, between):
    """These are the types of 0.5.0, on which saved states depend."""
    return between == "nothing" and product != "quotient"


@pytest.mark.parametrize("between", BETWEEN)
@pytest.mark.parametrize("product", PRODUCTS)
def test_a_maximum_keeps_its_type_and_is_published_in_it_unless_it_is_out_of_range(product, between):
    dtype = "f8" if has_a_double_maximum(product, between) else "f4"
    top = BETWEEN[between](PRODUCTS[product](N, PHI)).max(SPACE)
    true = BETWEEN[between](PRODUCTS[product](DENSITY.astype(float), POTENTIAL.astype(float))).max(SPACE)
    assert top.dtype == dtype
    found = SIM.values(top)
    np.testing.assert_allclose(found, true, rtol=1e-6)
    assert found[0].dtype == (dtype if 1e-37 < true[0] < 1e38 else "f8")


@pytest.mark.parametrize(
    "use",
    [
        lambda y: 2 * y.min(1) + y.max(1),
        lambda y: np.ptp(y, 1),
        lambda y: np.nanmax(y, 1).mean(1),
        lambda y: np.max(y, 1, where=y >= 0, initial=0).max(1),
    ],
)
@pytest.mark.parametrize("f", [lambda n, phi: phi / n, lambda n, phi: np.roll(n * n, 1, 1)])
def test_what_follows_an_extreme_sees_its_true_value(f, use):
    true = use(f(DENSITY.astype(float), POTENTIAL.astype(float)))
    np.testing.assert_allclose(SIM.values(use(f(N, PHI))), true, rtol=1e-6)


def test_so_do_an_alert_a_lag_and_a_comparison():
    top, true = (PHI / N).max(SPACE), (POTENTIAL / DENSITY.astype(float)).max(SPACE)
    assert all(value.fired for value in SIM.values(alert(top, above=1e-50)))
    np.testing.assert_allclose(SIM.values(top.lag(2)), true[:-2], rtol=1e-6)
    np.testing.assert_allclose(SIM.values(derivative(top)), np.diff(true), rtol=1e-6)
    assert all(SIM.values((np.roll(N * N, 1, 1) / N).max(SPACE) < 6e19))


def test_a_window_a_derivative_and_argmax_see_them_too():
    true = DENSITY.astype(float) ** 2
    np.testing.assert_allclose(SIM.values((N * N).window(4).mean((1, 2, 3))), [true.mean()])
    np.testing.assert_allclose(SIM.values(derivative(N * N).mean(SPACE)), np.diff(true.mean(SPACE)))
    np.testing.assert_array_equal(SIM.values(np.argmax(N * N, 1)), true.argmax(1))


@pytest.mark.parametrize("product", PRODUCTS)
def test_a_time_average_sees_them_too(product):
    true = PRODUCTS[product](DENSITY.astype(float), POTENTIAL.astype(float))
    found = SIM.values(time_average(PRODUCTS[product](N, PHI)))[-1]
    np.testing.assert_allclose(found, np.trapezoid(true, axis=0) / (len(true) - 1), rtol=1e-6)


@pytest.mark.parametrize(
    "capped",
    [
        lambda x: np.clip(x / 3, -0.1, 0.1),
        lambda x: np.roll(np.minimum(x * x, 0.1), 1, 1),
        lambda x: np.where(x > 0, 0.1, x / 3),
    ],
)
def test_a_maximum_does_not_exceed_its_cap(capped):
    top = capped(X).max(SPACE)
    assert all(SIM.values(top == 0.1)) and not any(SIM.values(top > 0.1))
    assert not any(value.fired for value in SIM.values(alert(top, above=0.1)))


def test_a_pca_sees_all_the_digits_of_an_integer_maximum():
    counters = 10**9 + RANDOM.integers(0, 9, (3, 600, 1))
    sim = Simulation({"n": counters}, (2,))
    found = sim.values(incremental_pca(sim["n"].max(2) / 2, 1)["explained_variance"])[-1]
    samples = counters[..., 0] / 2
    true = np.linalg.svd(samples - samples.mean(0), compute_uv=False)[0] ** 2 / 2
    np.testing.assert_allclose(found, [true], rtol=1e-4)


def test_a_window_under_an_alert_is_carried_once():
    carried = SIM.compile(alert((X / 3).window(4), above=1)).state_bytes
    assert sum(carried.values()) == pytest.approx(PLAIN.nbytes, rel=0.01)


@pytest.mark.parametrize("between", BETWEEN)
def test_values_in_range_are_numpys_own_beside_others_that_underflow(between):
    data = PLAIN.copy()
    data[:, ::7] = 1e-30
    sim = Simulation({"x": data}, (3,))
    y, true = (BETWEEN[between](x * x / 3 - 0.1) for x in (sim["x"], data))
    np.testing.assert_array_equal(sim.values(y.max(SPACE)), true.max(SPACE))
    level = float(np.median(true)) - 1e-12
    assert [value.count for value in sim.values(alert(y, above=level))] == (true > level).sum(SPACE).tolist()


@pytest.mark.parametrize(
    "spread",
    [
        lambda mean, x: np.broadcast_to(mean, x.shape),
        lambda mean, x: x.map(lambda _, own: own, mean, elementwise=True) if x is X else mean,
    ],
)
def test_arithmetic_may_follow_a_function_that_leaves_its_result_unbroadcast(spread):
    def fluctuation(x):
        return (x - 0.5 * spread(x.astype(float).mean(2, keepdims=True), x)).std(SPACE)

    np.testing.assert_allclose(SIM.values(fluctuation(X)), fluctuation(PLAIN))


@pytest.mark.parametrize(
    "total",
    [lambda x: x.sum((1, 2, 3)), lambda x: x.map(lambda step: step.sum()), lambda x: x.std((1, 2, 3))],
)
def test_the_bits_of_a_sum_do_not_depend_on_what_other_jobs_read(monkeypatch, total):
    sim = Simulation({"x": RANDOM.normal(size=(6, 16, 64, 128))}, (2,))
    analysis = total(sim["x"][:, :, 20:, :100])
    alone, piece, whole = sim.values(analysis), sim.piece, sim.compile(sim["x"]).reads
    monkeypatch.setattr(sim, "piece", lambda reads, *rest: piece(whole[int(reads[0].box[0][0] > 0)], *rest))
    assert sim.values(analysis) == alone


@pytest.mark.parametrize("reduction", [np.max, np.mean])
def test_a_window_of_a_quotient_needs_no_more_memory_than_its_float32_steps(reduction):
    carried = SIM.compile(reduction((X / 3).window(4), 1)).state_bytes
    assert sum(carried.values()) <= 1.01 * PLAIN.nbytes


@pytest.mark.parametrize("reduction", [np.max, np.mean])
def test_a_window_that_is_reduced_over_space_carries_one_number_for_each_step(reduction):
    carried = SIM.compile(reduction((PHI / N).window(4), (1, 2, 3))).state_bytes
    reduced_first = SIM.compile((PHI / N).mean(SPACE).window(4)).state_bytes
    assert sum(carried.values()) == sum(reduced_first.values()) < PLAIN.nbytes


@pytest.mark.parametrize("hop", [1, 2])
@pytest.mark.parametrize("f", [lambda n: n * n[:, ::-1], lambda n: n / n.lag(1), lambda n: (n * n).lag(1)])
@pytest.mark.parametrize(
    "reduction",
    [
        lambda steps: steps.mean((1, 2, 3)),
        lambda steps: steps[:, 1:, ::2].sum(2),
        lambda steps: abs(steps - 1).max((1, 3)),
        lambda steps: (steps * steps)[:, ::-1].min((2, 3)),
        lambda steps: steps.std((1, 2)) + steps.mean((1, 2)) + steps.mean(1).max(1),
    ],
)
def test_a_window_of_partial_results_answers_as_one_of_whole_steps(f, reduction, hop, monkeypatch):
    sim = Simulation({"n": np.concatenate([DENSITY, DENSITY[::-1], DENSITY])}, (3,))
    found = sim.run(reduction(f(sim["n"]).window(3, hop)), skipped={5})
    monkeypatch.setattr("tailrace.graph.compile.narrow_windows.substitutes", lambda *_: {})
    whole = sim.run(reduction(f(sim["n"]).window(3, hop)), skipped={5})
    assert [result.status for result in found] == [result.status for result in whole]
    found, whole = ([result.value for result in run if result.status == "ok"] for run in (found, whole))
    assert whole
    np.testing.assert_allclose(found, whole, rtol=1e-13, strict=True)


@pytest.mark.parametrize("hop", [1, 2])
@pytest.mark.parametrize(
    "f",
    [
        lambda n: n * n,
        lambda n: np.where(n > 3.5e19, n * n, 0) * np.arange(1, 4, dtype="f4"),
        lambda n: n * n.max(1, keepdims=True).lag(1),
        lambda n: n.map(lambda a: -a, elementwise=True) ** 3,
        lambda n: n * n * n.time,
    ],
)
def test_a_window_that_carries_the_operands_has_the_means_of_the_steps(f, hop):
    sim = Simulation({"n": np.concatenate([DENSITY, DENSITY[::-1], DENSITY])}, (3,))
    y = f(sim["n"])
    found, true = (
        y.window(3, hop)[:, 1:, ::2].mean(1).mean(SPACE),
        y[:, ::2].mean(SPACE).window(3, hop)[:, 1:].mean(1),
    )
    np.testing.assert_allclose(sim.values(found, skipped={5}), sim.values(true, skipped={5}), rtol=1e-12)


def test_the_maximum_of_a_window_of_tiny_quotients_is_not_zero():
    true = (POTENTIAL / DENSITY.astype(float)).max()
    np.testing.assert_allclose(SIM.values((PHI / N).window(4).max((1, 2, 3))), [true], rtol=1e-6)


def test_the_maximum_of_a_gradient_is_numpys_own_beside_values_that_underflow():
    data = PLAIN.copy()
    data[:, ::7] = 1e-30
    sim = Simulation({"x": data}, (3,))
    y, true = (np.gradient(x * x, 0.3, axis=1) for x in (sim["x"], data))
    np.testing.assert_array_equal(sim.values(y.max(1)), true.max(1))


def test_a_recipes_window_carries_the_operands_only_if_it_is_too_large_for_a_checkpoint():
    x = Simulation({"x": np.broadcast_to(np.float32(1), (1, 2048, 1024))}, (2,))["x"]
    small, large = (
        compile_job("", {"y": (x / 3).window(n).mean(1).max((1, 2))}, None, is_recipe=True).analyses[0]
        for n in (2, 9)
    )
    assert any("float64[2, 2048" in slot.array for slot in small.states.history)
    assert sum(large.state_bytes.values()) == pytest.approx(9 * 8 << 20, rel=0.01)


def test_a_window_that_carries_its_operands_serves_a_second_analysis():
    window = (X[:, 1:] * X[:, :-1, :1]).window(4)
    true = PLAIN[:, 1:].astype(float) * PLAIN[:, :-1, :1]
    assert SIM.compile(window.mean(1)).reads == SIM.compile(window.std(1)).reads
    for reduction in np.mean, np.std:
        np.testing.assert_allclose(SIM.values(reduction(window, 1))[0], reduction(true, 0))


@pytest.mark.parametrize(
    "total",
    [
        lambda y, x: np.concatenate([y, x.astype("f8")], 2).sum(SPACE),
        lambda y, x: np.stack([y, x.astype("c8")], 3).real.sum((1, 2, 3)),
        lambda y, x: np.diff(y, prepend=0).sum(SPACE),
        lambda y, x: np.fabs(y).sum(SPACE),
        lambda y, x: np.hypot(y, x).sum(SPACE),
    ],
)
def test_nothing_that_the_analyst_did_not_write_hides_a_product_from_a_sum(total):
    true = total(DENSITY.astype(float) ** 2, PLAIN)
    np.testing.assert_allclose(SIM.values(total(N * N, X)), true, rtol=1e-6)


@pytest.mark.parametrize("reduction", [np.sum, np.max])
def test_a_polynomial_with_float32_coefficients_counts_as_a_product(reduction):
    found = SIM.values(reduction(np.polyval(np.float32([1, 0, 2]), N), SPACE))
    np.testing.assert_allclose(found, reduction(DENSITY.astype(float) ** 2, SPACE), rtol=1e-6)


def test_a_histogram_sums_the_true_weights():
    found = SIM.values(np.histogram(X, 1, (0, 3), weights=N * N)[0][:, 0])
    np.testing.assert_allclose(found, (DENSITY.astype(float) ** 2).sum(SPACE))


@pytest.mark.parametrize("product", PRODUCTS)
@pytest.mark.parametrize("extreme", [np.max, np.min, np.nanmax, np.ptp])
def test_particles_have_the_extremes_of_a_field_of_the_same_numbers(product, extreme):
    steps = [{"n": n.ravel(), "phi": phi.ravel()} for n, phi in zip(DENSITY, POTENTIAL, strict=True)]
    sim = Simulation({"e": steps}, (3,))
    found = extreme(PRODUCTS[product](sim["e"]["n"], sim["e"]["phi"]))
    of_field = extreme(PRODUCTS[product](N, PHI), SPACE)
    np.testing.assert_array_equal(sim.values(found), SIM.values(of_field), strict=True)
    np.testing.assert_array_equal(sim.values(found.lag(1)), SIM.values(of_field.lag(1)), strict=True)


CORNERS = RANDOM.integers(0, SHAPE[1], (2000, 3))
SURFACES, VOLUMES = np.arange(SHAPE[1]) % 2, np.linspace(1, 2, SHAPE[1], dtype="f4")
SMOOTHING = sparse.diags([0.5, 0.5], [0, 1], shape=(SHAPE[1] - 1, SHAPE[1]), dtype="f4")
ON_MESHES = {
    "weighted groups": (
        lambda y, corners: y.groupby(SURFACES).mean(weights=VOLUMES),
        lambda y: np.transpose([np.average(y[:, n::2], 1, VOLUMES[n::2]) for n in (0, 1)]),
    ),
    "sparse matrix": (lambda y, corners: SMOOTHING @ y, lambda y: (y[:, 1:] + y[:, :-1]) / 2),
    "static indices": (lambda y, corners: y[:, corners].mean(-1), lambda y: y[:, CORNERS].mean(-1)),
}


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("reduction", ON_MESHES)
@pytest.mark.parametrize("product", PRODUCTS)
def test_the_sums_of_a_mesh_see_the_true_values(product, reduction, ranks):
    n, phi, (reduce, reference) = DENSITY[..., 0], POTENTIAL[..., 0], ON_MESHES[reduction]
    sim = Simulation({"n": n, "phi": phi, "corners": CORNERS}, (ranks,), static={"corners"})
    found = sim.values(reduce(PRODUCTS[product](sim["n"], sim["phi"]), sim["corners"]))
    np.testing.assert_allclose(found, reference(PRODUCTS[product](n.astype(float), phi.astype(float))), 1e-6)


@pytest.mark.parametrize("scale", [1e-24, 3e19])
@pytest.mark.parametrize(
    "analysis",
    [
        lambda sim: np.average(sim["p"], axis=1, weights=sim["p0"] ** 2),
        lambda sim: np.cov(sim["e"]["p"], aweights=sim["e"]["p"] ** 2),
        lambda sim: (sim["e"]["p"] ** 2 / sim["e"]["p"].max() ** 2).mean(),
        lambda sim: np.maximum(sim["p"] ** 2, 0).max(1) / (sim["p"] ** 2).mean(1),
        lambda sim: np.maximum(sim["e"]["p"] ** 2, 0).max() - (sim["e"]["p"] ** 2).mean(),
    ],
    ids=["static weights", "covariance", "number of the step", "peak over mean", "peak less mean"],
)
def test_products_in_weights_and_extremes_give_what_float64_gives(analysis, scale):
    found = []
    for dtype in "f4", "f8":
        p = (scale * np.linspace(1, 4, 8)).astype(dtype)
        sim = Simulation({"p": p[None], "p0": p, "e": [{"p": p}]}, static=["p0"])
        found.append(sim.values(analysis(sim)))
    np.testing.assert_allclose(*found, rtol=1e-5)


def test_a_sparse_matrix_takes_integers_in_64_bits():
    sim, matrix = Simulation({"count": np.full((1, 6), 100_000, "i4")}), np.full((6, 1), 100_000, "i4")
    np.testing.assert_array_equal(sim.values(sim["count"] @ sparse.csr_array(matrix)), [[6 * 10**10]])


@pytest.mark.parametrize("cells", [2, 1 << 19])
def test_a_time_average_keeps_an_infinity_of_its_first_step(cells):
    (steps := np.ones((6, cells), "f4"))[0, 0] = np.inf
    sim = Simulation({"u": steps})
    np.testing.assert_array_equal(sim.values(time_average(sim["u"])[:, :2]), [[np.inf, 1]] * 6)


@pytest.mark.parametrize("scale", [1e-30, 1e20])
def test_the_top_rows_are_chosen_by_the_true_products(scale):
    weights = (scale * (1 + np.random.default_rng(0).permutation(50))).astype("f4")
    sim = Simulation({"e": [{"id": np.arange(50), "w": weights}]}, (3,))
    (top,) = sim.values(sim["e"][["id"]].top(3, by=sim["e"]["w"] * sim["e"]["w"]))
    assert top["id"].tolist() == np.argsort(-weights)[:3].tolist()


def test_a_derivative_beyond_float32_reaches_means_extremes_and_alerts():
    def recipe(arrays):
        rate = derivative(n := arrays["n"])
        return {
            "mean": rate.mean(axis=1),
            "average": time_average(rate)[:, 2],
            "where": abs(rate).argmax(axis=1),
            "growth": (rate / n).max(axis=1),
            "fired": alert(abs(rate / n), above=1e15)["count"],
        }

    steps = np.float32(1e25 * (1 + np.outer([0, 1], [0.01, -0.01, 0.03, 0.01])))
    results = evaluate(recipe, {"n": steps}, time=[0, 1e-16])
    assert [own[1].value for own in results.values()] == pytest.approx(
        [1e39, 3e39, 2, 2.9126e14, 0], rel=1e-4
    )
