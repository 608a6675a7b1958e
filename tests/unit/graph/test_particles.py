"""Analyses of particles against NumPy on each step's whole table, however the ranks share its rows."""

import inspect
import tracemalloc
from functools import partial

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from examples.analyses.beam import analyses as beam
from tailrace.campaign.identity.definitions import Definitions
from tailrace.campaign.identity.digests import Digests
from tailrace.client.tables import to_pandas, to_xarray
from tailrace.dashboard.views.plots import draw
from tailrace.executor.kernels.samples.quantiles import METHODS, Quantiles, Splitters
from tailrace.graph import compile_job
from tailrace.graph.rules.calls import FUNCTIONS
from tailrace.protocol.state.public_calls import observed_by
from tests.unit.harness import Simulation

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
FIRST_ID = 2**63 + 1
COUNTS = (300, 1, 2, 3000, 40)


def table(rows, seed=0):
    random = np.random.default_rng([rows, seed])
    return {
        "id": FIRST_ID + random.permutation(rows).astype("u8"),
        "x": 1e6 + random.normal(size=rows),
        "u": random.normal(size=rows).astype("f4"),
        "w": random.uniform(size=rows),
        "kind": random.integers(0, 4, rows, "i2"),
        "alive": random.uniform(size=rows) < 0.7,
    }


def simulation(counts=COUNTS, ranks=5):
    return Simulation({"e": [table(rows) for rows in counts]}, (ranks,))


def records(columns):
    return np.rec.fromarrays(list(columns.values()), names=list(columns)).view(np.ndarray)


def sent(analysis):
    """The columns that a rank sends, each with its filter."""
    reads = compile_job("job", {"a": analysis}, None).analyses[0].reads[0]
    return {
        (read.column.name, *(f"{test.column} {test.relation} {test.number}" for test in read.column.where))
        for read in reads
    }


SPAN = (1e6 - 2, 1e6 + 2)
FORMULAS = [
    lambda e: e["x"].sum(),
    lambda e: e["kind"].sum(),
    lambda e: e["id"].max(),
    lambda e: np.ptp(e["u"]),
    lambda e: np.hypot(e["u"], e["w"]).mean(),
    lambda e: (e["x"] - e["x"].mean()).max(),
    lambda e: (e["w"].max() - 2 * e["w"] * e["w"] + 1).min(),
    lambda e: e["x"].var(),
    lambda e: e["x"].std(ddof=1),
    lambda e: np.nanmean(np.where(e["alive"], e["x"], np.nan)),
    lambda e: np.nanstd(np.where(e["alive"], e["x"], np.nan)),
    lambda e: e["w"].sum(where=e["u"] > 0),
    lambda e: np.count_nonzero(e["kind"]),
    lambda e: (e["u"] > 2).any(),
    lambda e: np.clip(e["w"], 0.2, e["w"].max()).sum(keepdims=True),
    lambda e: np.interp(e["w"], [0, 1], [3, 5]).sum(),
    lambda e: e[e["u"] > 0.5]["w"].sum(),
    lambda e: e[e["alive"]]["w"].sum(),
    lambda e: e["u"][e["u"] > 3].max(initial=-1),
    lambda e: e[(np.float64(0.1) < e["u"]) & (e["kind"] != 2) & (abs(e["w"] - 0.5) < 0.3)]["x"].mean(),
    lambda e: e[(e["kind"] < 1.5) & (e["kind"] < 10**6) & (e["id"] >= FIRST_ID + 1)]["w"].sum(),
    lambda e: e[(e["u"] < -1) | (e["x"] > e["x"].mean())]["w"].sum(),
    lambda e: (e["w"][e["u"] > 0] * e["x"][e["u"] > 0]).sum(),
    lambda e: (fast := e[e["u"] ** 2 > 1])[fast["w"] > fast["w"].mean()]["kind"].sum(),
    lambda e: np.average(e["x"], weights=e["w"]),
    lambda e: np.average(e["x"], returned=True)[1],
    lambda e: np.cov(e["x"], e["u"], bias=True),
    lambda e: np.cov(e["x"] + 1j * e["w"], e["u"] * 1j, ddof=0, aweights=e["w"]),
    lambda e: np.cov(e["x"], e["u"], aweights=e["kind"] + 1),
    lambda e: np.histogram(e["u"], 7, (-1, 1))[0],
    lambda e: np.histogram(e["u"], 7)[0],
    lambda e: np.histogram(e["u"], 7)[1],
    lambda e: np.histogram(e["u"][e["u"] > 2.5], 3)[1],
    lambda e: np.histogram(e["w"], np.geomspace(1e-3, 1, 9), weights=e["x"], density=True)[0],
    lambda e: np.histogram(e["id"], FIRST_ID + np.array([1, 2, 5, 9], "u8"), weights=e["kind"])[0],
    lambda e: np.histogram2d(e["x"], e["u"], (4, 6), (SPAN, (-1, 1)), weights=e["w"])[0],
    lambda e: np.histogram2d(e["w"], e["u"], [0, 0.1, 0.5, 1])[0],
    lambda e: np.histogram2d(e["kind"], e["u"], 3, density=True)[0],
    lambda e: np.histogramdd([e["x"], e["u"], e["w"]], (2, 3, 4), (SPAN, None, (0, 1)))[0],
    lambda e: np.median(e["u"]),
    lambda e: np.percentile(e["x"], [0, 10, 50, 99.9, 100]),
    lambda e: np.quantile(e["id"], [0.3, 0.9], method="lower"),
    lambda e: np.quantile(e["x"], [0, 0.3, 1], weights=e["w"], method="inverted_cdf"),
    lambda e: np.nanquantile(np.where(e["alive"], e["w"], np.nan), 0.4),
    lambda e: np.quantile(np.where(e["u"] < 3, e["w"], np.nan), 0.4),
]


@pytest.mark.parametrize("formula", FORMULAS, ids=lambda f: inspect.getsource(f).strip()[10:-1])
@pytest.mark.parametrize("ranks", [1, 19])
def test_a_formula_gives_what_numpy_does(formula, ranks):
    sim = simulation(ranks=ranks)
    for value, step in zip(sim.values(formula(sim["e"]), seed=1), sim.arrays["e"], strict=True):
        expected = formula(records(step))
        if np.asarray(expected).dtype.kind in "fc":
            assert_allclose(value, expected, rtol=1e-9, atol=1e-9, strict=True)
        else:
            assert_array_equal(value, expected, strict=True)


def test_a_rank_with_several_batches_of_rows():
    sim = simulation([200_000], ranks=1)
    e, whole = sim["e"], records(sim.arrays["e"][0])
    for formula in FORMULAS[5::4]:
        assert_allclose(sim.values(formula(e))[0], formula(whole), rtol=1e-9)
    (top,) = sim.values(e[["id"]].top(9, by="x"))
    assert_array_equal(top["id"], whole["id"][np.argsort(-whole["x"])[:9]])


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("column", ["x", "kind"])
def test_quantiles_are_exact(method, column):
    sim, levels = simulation([30_001, 5000, 100, 2], ranks=20), [0, 0.001, 0.07, 0.25, 0.5, 0.7, 1]
    expected = [np.quantile(step[column], levels, method=method) for step in sim.arrays["e"]]
    assert_array_equal(sim.values(np.quantile(sim["e"][column], levels, method=method)), expected)


@pytest.mark.parametrize("ranks", [1, 7])
def test_rounding_does_not_decide_a_weighted_percentile(ranks):
    sim, levels = simulation([*range(20, 400, 20), 20_000], ranks), [0, 10, 25, 50, 75, 90, 100]
    e, percentiles = sim["e"], partial(np.percentile, q=levels, method="inverted_cdf")
    uneven = [percentiles(step["x"], weights=step["w"]) for step in sim.arrays["e"]]
    assert_array_equal(sim.values(percentiles(e["x"], weights=e["w"])), uneven)
    # Equal weights put every level right between two particles. NumPy's sums are exact for weights of 1.
    even = [percentiles(step["x"], weights=np.ones_like(step["x"])) for step in sim.arrays["e"]]
    assert_array_equal(sim.values(percentiles(e["x"], weights=np.full_like(e["x"], 0.1))), even)


def test_a_step_without_particles_has_an_answer():
    sim = simulation([0])
    e = sim["e"]
    x, nan = e["x"], np.nan
    answers = [
        (e.count(), 0),
        (x.sum(), 0),
        (x.mean(), nan),
        (x.max(), nan),
        (e["id"].max(initial=0), 0),
        (np.histogram(e["kind"], 2)[0], [0, 0]),
        ((x - x.mean()).std(), nan),
        (np.average(x, weights=e["w"]), nan),
        (np.cov(e[["x", "u"]], aweights=e["w"]), np.full((2, 2), nan)),
        (np.histogram(x, 2)[0], [0, 0]),
        (np.percentile(x, [1, 50]), [nan, nan]),
        (e.top(3, by="x")["id"], []),
        (e.rows(3)["x"], []),
        (e.track([5])["found"], [False]),
    ]
    for analysis, expected in answers:
        assert_array_equal(sim.values(analysis), [expected])
    (alert,) = sim.values(tailrace.alert(x, above=0))
    assert (alert.fired, alert.count, np.isnan(alert.peak)) == (False, 0, True)


def test_only_the_columns_and_rows_that_are_read_are_sent():
    e = simulation()["e"]
    assert not compile_job("job", {"a": e["x"].sum()}, None).read_bytes, "their size is not known"
    assert sent(e.count()) == {("",)}
    assert sent(e[e["u"] > 3].count()) == {("", "u greater 3.0")}
    assert sent(e[np.less(3, e["u"]) & (e["x"] > e["w"])]["kind"].sum()) == {
        (name, "u greater 3.0") for name in ("x", "w", "kind")
    }
    assert sent(e[(e["u"] > 3) | (e["u"] < -3)]["x"].sum()) == {("u",), ("x",)}
    assert sent(e[["id"]].top(3, by=e["u"] * e["w"])) == {("id",), ("u",), ("w",)}


@pytest.mark.parametrize("ranks", [1, 19])
def test_top_sorts_ties_by_the_columns_and_puts_nan_last(ranks):
    sim = simulation(ranks=ranks)
    e = sim["e"]
    by_kind = sim.values(e[["id", "x"]].top(50, by="kind"))
    by_root = sim.values(e[e["alive"]][["id"]].top(30, by=np.sqrt(e["u"])))
    for first, second, step in zip(by_kind, by_root, map(records, sim.arrays["e"]), strict=True):
        expected = sorted(step, key=lambda row: (-row["kind"], row["id"]))[:50]
        assert {name: list(first[name]) for name in first} == {
            name: [row[name] for row in expected] for name in ("id", "x")
        }
        expected = sorted(step[step["alive"]], key=lambda row: (-max(row["u"], 0), row["id"]))[:30]
        assert list(second["id"]) == [row["id"] for row in expected]


@pytest.mark.parametrize("k", [1, 7, 60, 250])
def test_top_finds_the_rows_that_sorting_would_amid_ties_and_nan_in_every_column(k):
    columns = np.random.default_rng(k).choice([np.nan, -np.inf, 0, 1, 1], (4, 300))
    sim = Simulation({"e": [dict(zip("abcd", columns, strict=True))]}, (3,))
    (top,) = sim.values(sim["e"][["b", "c", "d"]].top(k, by="a"))
    first = np.lexsort([*columns[:0:-1], -columns[0]])[:k]
    assert_array_equal(list(top.values()), columns[1:, first])


def test_the_median_of_a_cold_plasma_takes_little_memory():
    momenta, median = np.zeros(2_000_000), Quantiles((0.5,), "median", False, np.dtype(float))
    batches = [[batch] for batch in np.split(momenta, 40)]
    edges = Splitters().finish(Splitters().start(batches))
    totals = np.histogram(momenta, edges)[0].astype(float)
    tracemalloc.start()
    found, peak_bytes = median.start(batches, edges, totals), tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert median.finish(found, edges, totals) == [0] and peak_bytes < momenta.nbytes / 2


def test_rows_are_sorted_and_too_many_fail_their_step_alone():
    sim = simulation()
    e = sim["e"]
    results = sim.run(e[e["u"] > 1][["kind", "id"]].rows(100))
    assert [result.status for result in results] == ["ok", "ok", "ok", "failed", "ok"]
    assert f"has {(sim.arrays['e'][3]['u'] > 1).sum()} rows" in results[3].reason
    step = records(sim.arrays["e"][0])
    assert_array_equal(results[0].value["id"], np.sort(step[step["u"] > 1], order=["kind", "id"])["id"])


def test_track_follows_ids_that_floats_cannot_tell_apart():
    sim = simulation()
    ids = [FIRST_ID + 39, 7, FIRST_ID, FIRST_ID + 1]
    tracked = sim["e"][["id", "x"]].track(ids)
    expected = []
    for value, step in zip(sim.values(tracked), sim.arrays["e"], strict=True):
        x = dict(zip(step["id"].tolist(), step["x"], strict=True))
        expected.append([x.get(n, np.nan) for n in ids])
        assert value["found"].tolist() == [n in x for n in ids]
        assert value["id"].tolist() == [n * (n in x) for n in ids]
        assert_array_equal(value["x"], expected[-1])
    assert_allclose(sim.values(tailrace.derivative(tracked["x"])), np.diff(expected, axis=0))
    assert "unique ids" in sim.run(sim["e"].track([1], by="kind"))[0].reason


def test_tables_are_padded_for_arrays_and_xarray_but_not_for_pandas_or_the_dashboard():
    steps = [records(table(rows)) for rows in (2, 0, 3)]
    results = tailrace.evaluate(
        lambda arrays: {"all": arrays["e"].rows(10**9), "ids": arrays["e"].rows(4, padded=True)["id"]},
        {"e": steps},
    )
    ids = [[FIRST_ID + n if n < len(step) else 0 for n in range(4)] for step in steps]
    assert [result.value.tolist() for result in results["ids"]] == ids
    data = to_xarray(results["all"])
    assert data["id"].values.tolist() == [row[:3] for row in ids]
    assert data["found"].values.sum(axis=1).tolist() == [2, 0, 3]
    assert [*map(len, to_pandas(results["all"])["x"])] == [2, 0, 3]
    drawings = [draw(result.value) for result in results["all"]]
    assert [drawing.numbers["particles"] for drawing in drawings] == [2, 0, 3]
    assert str(FIRST_ID + 2) in drawings[2].plots[0].text


def test_evaluate_takes_the_types_from_the_first_rows_and_names_a_step_that_differs():
    def total(steps):
        results = tailrace.evaluate(lambda arrays: {"sum": arrays["e"]["n"].sum()}, {"e": steps})
        return [result.value for result in results["sum"]]

    steps = [{"x": [], "n": []}, {"x": [0.5], "n": [2**60 + 1]}]
    assert [*map(int, total(steps))] == [0, 2**60 + 1]
    for wrong in {"x": [0.5]}, {"x": [0.5], "n": [0.5]}, {"x": [0.5], "n": [1, 2]}:
        with pytest.raises(ValueError, match="at step 2"):
            total([*steps, wrong])


def test_a_state_is_defined_by_the_columns_that_it_uses_and_their_order():
    def definition(recipe, columns):
        sim = Simulation({"e": [{name: table(1)[name] for name in columns}]}, (len(columns),))
        definitions, e = Definitions(Digests, {}, 0, 0, bytes), sim["e"]
        definitions.add_source(e, sim.layouts["e"])
        with observed_by(definitions):
            defined = definitions.of(recipe(e))
        assert not defined.doubt
        return defined.exact

    def of_chosen(e):
        return tailrace.time_average(np.histogramdd(e[["x", "u"]])[1][0])

    of_all = partial(tailrace.incremental_pca, n_components=1)
    assert definition(of_chosen, "xu") == definition(of_chosen, "uwx")
    assert definition(of_all, "xu") != definition(of_all, "ux")


def test_the_example():
    random = np.random.default_rng(0)
    step = {name: random.normal(size=500) for name in ("x", "z", "ux", "uy", "uz")}
    step |= {"w": random.uniform(size=500), "id": np.arange(500)}
    values = {name: rows[0].value for name, rows in tailrace.evaluate(beam, {"electrons": [step]}).items()}
    fast = records(step)[step["uz"] > 1]
    spread = np.cov(fast["x"], fast["ux"], aweights=fast["w"], bias=True)
    assert_allclose(values["emittance"] ** 2, np.linalg.det(spread))
    assert_allclose(values["spectrum"].sum(), step["w"].sum())
    assert values["fastest"]["id"][0] == step["uz"].argmax()


def test_lags_carry_the_answer_and_keep_no_particles():
    sim = simulation()
    counts = np.histogram(sim["e"]["u"], 4, (-2, 2))[0]
    expected = np.array(sim.values(counts))
    assert_array_equal(sim.values(counts - counts.lag(1)), np.diff(expected, axis=0))
    assert_allclose(sim.values(tailrace.time_average(counts))[-1], np.trapezoid(expected, axis=0) / 4)
    assert sim.compile(counts.lag(1)).state_bytes
    assert sim.values(sim["e"][::2].count()) == list(COUNTS[::2])


def test_a_column_meets_the_time_and_a_number_of_a_field():
    sim = Simulation({"e": [table(9), table(20)], "phi": np.arange(8.0).reshape(2, 4)})
    e = sim["e"]
    scaled = e["u"] * e.time
    assert scaled.dtype == "float32"
    assert sim.values((scaled + sim["phi"].max(axis=1)).max())[1] == float(table(20)["u"].max()) + 7


def test_an_alert_counts_the_rows_beyond_its_levels():
    sim = simulation()
    sim.arrays["e"][4]["u"][3] = np.nan
    alerts = sim.values(tailrace.alert(sim["e"]["u"], above=2, below=-2))
    for alert, step in zip(alerts, sim.arrays["e"], strict=True):
        count = (~(abs(step["u"]) <= 2)).sum()
        assert (alert.fired, alert.count) == (count > 0, count)
        assert_array_equal(alert.peak, step["u"][abs(step["u"]).argmax()])


def test_the_pca_of_columns_has_every_row_so_far_as_a_sample():
    sim = simulation([0, 300, 0, 1, 2000])
    e = sim["e"]
    samples = np.concatenate([np.c_[step["x"], step["u"] * step["w"]] for step in sim.arrays["e"]])
    pca = sim.values(tailrace.incremental_pca([e["x"], e["u"] * e["w"]], 2))[-1]
    assert (pca.n_samples, pca.steps_left_out) == (2301, 0)
    assert_allclose(pca.mean, samples.mean(axis=0))
    assert_allclose(pca.explained_variance, np.linalg.eigvalsh(np.cov(samples.T))[::-1])
    assert sim.values(tailrace.incremental_pca(e[["x", "u", "w"]], 1))[-1].components.shape == (1, 3)


@pytest.mark.parametrize(
    ("mistake", "advice"),
    [
        (lambda e: compile_job("job", {"a": e["x"]}, None), "reduce them first"),
        (lambda e: compile_job("job", {"a": e}, None), "reduce them first"),
        (lambda e: tailrace.derivative(e["x"]), "reduce them first"),
        (lambda e: tailrace.time_average(e["x"]), "reduce them first"),
        (lambda e: tailrace.capture(e["x"], when=e.count() > 0), "reduce them first"),
        (lambda e: e["x"].apply(len, shape=(), dtype=int), "reduce them first"),
        (lambda e: e["z"], "no column 'z'"),
        (lambda e: e["x"][3], "no order"),
        (lambda e: e * 2, "one column at a time"),
        (lambda e: e["x"] * np.arange(3), "single numbers"),
        (lambda e: e["x"].sum(axis=0), "each step's rows"),
        (lambda e: e["x"][e["u"] > 0] * e["w"], "do not pair up"),
        (lambda e: np.histogram(e["x"][e["u"] > 0], weights=e["w"][e["u"] > 1]), "do not pair up"),
        (lambda e: e[e[e["u"] > 0]["x"] > 0], "other rows"),
        (lambda e: e.track([1.5]), "whole numbers"),
        (lambda e: e.track([-1]), "whole numbers"),
        (lambda e: e.top(0, by="x"), "1 or more"),
    ],
)
def test_a_mistake_is_refused_with_advice(mistake, advice):
    with pytest.raises((TypeError, ValueError, LookupError), match=advice):
        mistake(simulation()["e"])


@pytest.mark.parametrize("arguments", [1, 2])
def test_each_numpy_function_is_right_on_a_column_or_refuses_it(arguments):
    sim = simulation([50])
    for function in FUNCTIONS.keys() - {np.shape, np.ndim, np.result_type, np.iscomplexobj, np.isrealobj}:
        try:
            expected = function(*[sim.arrays["e"][0]["w"].copy()] * arguments)
            analysis = function(*[sim["e"]["w"]] * arguments)
        except (TypeError, ValueError, IndexError):
            continue
        if isinstance(analysis, tuple):
            analysis, expected = analysis[0], expected[0]
        if analysis.ragged:
            analysis, expected = (analysis * sim["e"]["u"]).sum(), (expected * sim.arrays["e"][0]["u"]).sum()
        assert_allclose(sim.values(analysis)[0], expected, rtol=1e-6, err_msg=function.__name__)


@pytest.mark.parametrize("statistic", [np.min, np.max, np.ptp, partial(np.percentile, q=50, method="lower")])
def test_no_integer_is_made_up_for_a_step_without_rows(statistic):
    sim = simulation((3, 0))
    full, empty = sim.run(statistic(sim["e"]["id"]))
    assert (full.status, empty.status) == ("ok", "failed") and "no rows" in empty.reason


def test_a_time_average_leaves_out_the_steps_without_rows():
    sim = simulation((0, 5, 0, 7))
    first, second = (table(rows)["w"].mean() for rows in (5, 7))
    results = sim.run(tailrace.time_average(sim["e"]["w"].mean()))
    assert [result.status for result in results] == ["failed", "ok", "failed", "ok"]
    assert "no particles" in results[0].reason
    assert_allclose([results[1].value, results[3].value], [first, (first + second) / 2])


@pytest.mark.parametrize("scales", [(1e-6, 1e3, 1), (1e-6, 1e-22, 1e19), (1e-30, 1e-30, 1)])
def test_the_pca_of_columns_in_different_units_keeps_the_volume_of_their_phase_space(scales):
    rows = np.random.default_rng(0).normal(size=(500, 3)) @ [[1, 0.5, 0.2], [0, 1, 0.3], [0, 0, 1]]
    sim = Simulation({"e": [dict(zip("abc", (rows * scales).T, strict=True))]})
    (pca,) = sim.values(tailrace.incremental_pca(sim["e"][["a", "b", "c"]], n_components=3))
    volume = np.linalg.det(np.cov(rows.T)) * np.prod(scales) ** 2
    assert_allclose(pca.explained_variance.prod(), volume, rtol=1e-9)
    assert_allclose(pca.components @ pca.components.T, np.eye(3), atol=1e-12)


@pytest.mark.parametrize("statistic", [np.mean, np.max, np.std])
@pytest.mark.parametrize("earlier", [lambda x: x.lag(1), tailrace.derivative, lambda x: x.window(2).mean(1)])
def test_an_earlier_step_without_rows_spoils_no_time_average(statistic, earlier):
    sim = simulation((0, 5, 0, 7, 6, 5, 8, 9))
    last = sim.run(tailrace.time_average(earlier(statistic(sim["e"]["w"]))))[-1]
    assert last.status == "ok" and np.isfinite(last.value)


@pytest.mark.parametrize(("field", "weight"), [(np.nan, 1.0), (1.0, np.nan)])
def test_a_time_average_shows_a_blow_up_on_a_step_with_rows(field, weight):
    sim = Simulation({"u": np.full((1, 4), field), "e": [{"w": np.full(2, weight)}]})
    (result,) = sim.run(tailrace.time_average(sim["u"] / sim["e"]["w"].sum()))
    assert result.status == "ok" and np.isnan(result.value).all()


def test_a_slice_of_a_time_average_with_particles_behind_it_reads_only_its_ranks():
    sim = Simulation({"u": np.ones((1, 4)), "e": [{"w": np.ones(2)}]})
    read = sim.mask(tailrace.time_average(sim["u"] / sim["e"]["w"].sum())[:, :2], "u")
    assert read.tolist() == [True, True, False, False]


@pytest.mark.parametrize("seed", [1, 45, 70])
def test_each_variance_of_columns_with_unequal_scales_has_its_digits(seed):
    random = np.random.default_rng(seed)
    rows = (
        random.normal(size=(500, 5)) @ (np.eye(5) + random.normal(size=(5, 5)) / 2) * [1, 1e-4, 1e2, 0.1, 0.1]
    )
    sim = Simulation({"e": [dict(zip("abcde", rows.T, strict=True))]})
    (pca,) = sim.values(tailrace.incremental_pca(sim["e"][list("abcde")], n_components=5))
    assert_allclose(pca.explained_variance, np.linalg.svdvals(rows - rows.mean(0)) ** 2 / 499, rtol=1e-6)


def test_the_check_for_empty_steps_adds_no_lag_to_a_state():
    """The states of earlier releases would lack it."""
    earlier = simulation((5,))["e"]["w"].sum().lag(3)
    averaged, summed = (
        compile_job("job", {"it": analysis}, None, is_dict=True).analyses[0].states.history
        for analysis in (
            tailrace.time_average(earlier),
            tailrace.scan(lambda s, x: (s + x,) * 2, 0.0, earlier),
        )
    )
    assert len(averaged) == len(summed)


def test_a_masked_cell_makes_no_time_average_leave_out_a_true_count_of_zero():
    steps = [{"w": np.ones(rows)} for rows in (8, 0, 0, 0, 8)]
    sim = Simulation({"u": np.ones((5, 1)) * [np.nan, 1], "e": steps})
    assert sim.values(tailrace.time_average(sim["u"] * sim["e"].count()))[-1][1] == 2


@pytest.mark.parametrize(
    "analysis",
    [
        lambda u, w: w.mean(where=w > 2),
        lambda u, w: np.average(w, weights=w > 2),
        lambda u, w: (u * w[w > 2].mean()).mean(axis=1),
        lambda u, w: (u * w.mean(where=w > 2)).mean(axis=1),
        lambda u, w: (u * w[w > 2].mean()).mean(axis=1).lag(1),
    ],
)
def test_a_step_without_chosen_rows_spoils_no_time_average(analysis):
    sim = Simulation(
        {"u": np.ones((6, 2)), "e": [{"w": np.full(2, w)} for w in (3.0, 3.0, 1.0, 3.0, 3.0, 3.0)]}
    )
    assert sim.run(tailrace.time_average(analysis(sim["u"], sim["e"]["w"])))[-1].value == pytest.approx(3)


def test_an_empty_bin_fails_no_step_of_a_time_average():
    sim = Simulation({"e": [{"w": np.ones(2)}] * 3})
    sums, counts = (np.histogram(sim["e"]["w"], 2, (0, 4), weights=w)[0] for w in (sim["e"]["w"], None))
    assert_allclose(sim.run(tailrace.time_average((sums / counts).lag(1)))[-1].value, [1, np.nan])
