"""Long lags, windows and time averages, across skipped and failed steps."""

import dask
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tailrace import VirtualArray, alert, derivative, evaluate, scan, time_average
from tailrace.executor import program
from tailrace.graph import source
from tailrace.graph.compile.compiler import compile_job
from tailrace.graph.ir import history
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state.legs import Leg
from tests.unit.harness import Simulation, grid

STEPS = 24
DATA = np.random.default_rng(0).normal(size=(STEPS, 12, 10))
TIMES = np.cumsum(np.random.default_rng(1).uniform(0.5, 2, STEPS))
SIM = Simulation({"x": DATA}, (3, [4]), times=TIMES)
X = SIM["x"]
SPACE = (1, 2)
window = VirtualArray.window
SOME_STEPS = st.sets(st.integers(0, STEPS - 1), max_size=5)


def failing_at(steps, analysis):
    """The same values, except that some steps fail, whether or not the analysis is warming up."""

    def check(time):
        if time in TIMES[sorted(steps)]:
            raise ArithmeticError

    return analysis.map(dask.delayed(lambda value, _: value), analysis.time.map(dask.delayed(check)))


def by_step(analysis, **options):
    return {result.step: result.value for result in SIM.run(analysis, **options) if result.status == "ok"}


def assert_same(actual, expected):
    assert list(actual) == list(expected)
    np.testing.assert_allclose(list(actual.values()), list(expected.values()), atol=1e-12)


def large(analysis):
    """Compiles an analysis of 16 ranks of 48 MB."""
    shape = (16 * 12, 1000, 1000)
    x = source(Leg("run"), Layout("x", shape, "float32", Decomposition.of(grid(shape, (16,)).items())))
    return compile_job("job", {"it": analysis(x)}, 1.0).analyses[0]


def peak(x):
    return x.max(axis=(1, 2, 3))


@pytest.mark.parametrize(
    "analysis",
    [
        lambda x: peak(x) - peak(x).lag(64),
        lambda x: peak(x.lag(64)),
        lambda x: x[:, 5, 0, 0].lag(64),
        lambda x: peak(x) + x[:, 5, 0, 0].lag(64),
    ],
)
def test_a_long_lag_of_a_number_keeps_numbers(analysis):
    spec = large(analysis)
    assert spec.depth == 1
    assert 64 * 4 <= sum(spec.state_bytes.values()) <= 64 * (4 + 8)  # The values, and the steps' times.


def test_the_lags_of_a_reduction_do_not_compute_it_again():
    def lags(x):
        highest = peak(x)
        return np.stack([highest.lag(k) for k in (0, *range(2, 65))], axis=1)

    with_lags, alone = (list(program.load(large(analysis).program.pack(), [7])) for analysis in (lags, peak))
    assert len(with_lags) == len(alone)


@pytest.mark.parametrize("lag", [1, 3])
def test_a_lag_of_a_whole_field_leases_its_pieces(lag):
    spec = large(lambda x: peak(np.roll(x, 1, 1).lag(lag) - x) + peak(x).lag(lag))
    assert (spec.depth, spec.state_bytes) == (lag, {})


LAGGED = [lambda x: x.max(SPACE), lambda x: x[:, 5, 3:5], lambda x: x.mean(2), lambda x: x]


@settings(max_examples=40, deadline=None)
@given(st.sampled_from(LAGGED), st.integers(1, 7), st.integers(1, 2), SOME_STEPS, st.integers(0, 9))
def test_a_lag_counts_accepted_steps_however_it_is_kept(f, lag, stride, skipped, seed):
    used = [step for step in range(0, STEPS, stride) if step not in skipped]
    y, values = f(X[::stride]), f(DATA)
    actual = by_step((y - y.lag(lag)) * X[::stride].time.lag(lag), skipped=skipped, seed=seed)
    assert_same(
        actual, {n: (values[n] - values[m]) * TIMES[m] for m, n in zip(used, used[lag:], strict=False)}
    )


@settings(max_examples=40, deadline=None)
@given(st.integers(1, 5), SOME_STEPS, SOME_STEPS)
def test_a_failure_never_makes_a_lag_give_another_step(lag, skipped, failed):
    used = [step for step in range(STEPS) if step not in skipped]
    expected = {n: DATA[m].max() for m, n in zip(used, used[lag:], strict=False)}
    actual = by_step(failing_at(failed, X.max(SPACE).lag(lag)), skipped=skipped)
    assert actual.items() <= expected.items()
    assert {n for n in expected if max(failed, default=-1) < used[used.index(n) - lag]} <= actual.keys()


def test_one_failed_step_costs_a_carried_lag_one_more_result():
    actual = by_step(failing_at({8}, X.max(SPACE).lag(5)))
    assert set(range(5, STEPS)) - set(actual) == {8, 13}


def count_steps(x):
    return scan(lambda count, step: (count + 1,) * 2, 0, x)


def test_a_scan_waits_for_a_carried_lag_or_a_window():
    assert by_step(count_steps(X.max(SPACE).lag(20))) == {20: 1, 21: 2, 22: 3, 23: 4}
    counts = count_steps(window(X, 6, hop=8))
    assert by_step(counts) == {5: 1, 13: 2, 21: 3}
    assert by_step(counts + 10 * counts.lag(8)) == {13: 12, 21: 23}


def test_a_long_lag_of_a_scan_leases_no_more_than_any_carried_lag():
    assert SIM.compile(count_steps(X).lag(20)).depth == 1
    assert by_step(count_steps(X).lag(20)) == {20: 1, 21: 2, 22: 3, 23: 4}


def windows(values, asked, broken, n, hop):
    expected, stretch = {}, []
    for step in asked:
        stretch = [] if step in broken else [*stretch, step]
        if len(stretch) >= n and (len(stretch) - n) % hop == 0:
            expected[step] = values[stretch[-n:]]
    return expected


@settings(max_examples=60, deadline=None)
@given(
    st.sampled_from(LAGGED),
    st.tuples(st.integers(1, 5), st.integers(1, 4)),
    st.sampled_from([np.s_[:], np.s_[1::2], np.s_[2:20:3]]),
    st.tuples(SOME_STEPS, SOME_STEPS),
    st.booleans(),
)
def test_a_window_holds_only_unbroken_steps(f, size, times, broken, leased):
    skipped, failed = broken
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(history, "SMALL_BYTES", 0 if leased else 1 << 20)
        actual = by_step(failing_at(failed, window(f(X[times]), *size)), skipped=skipped, seed=1)
    assert_same(actual, windows(f(DATA), range(STEPS)[times], skipped | failed, *size))


def test_a_window_follows_the_pace_of_a_sparse_array():
    sim = Simulation({"x": DATA, "y": DATA}, every={"y": 3})
    results = sim.run((window(sim["x"], 2)[:, :, 0, 0] + 0 * sim["y"][:, :1, 0])[:13], skipped={6})
    assert [result.status for result in results] == ["warmup", "ok", "warmup", "ok"]
    np.testing.assert_array_equal(results[-1].value, DATA[[9, 12], 0, 0])


def test_a_window_keeps_its_own_values_and_says_how_many_steps_it_needs():
    spec = large(lambda x: window(x.mean(axis=(2, 3)), 32))
    assert (spec.depth, spec.stretch) == (0, 32)
    assert sum(spec.state_bytes.values()) == 32 * (16 * 12 * 8 + 1)


def test_a_window_of_the_pieces_themselves_is_a_lease():
    spec = large(lambda x: window(x, 8).max(axis=(1, 2, 3, 4)))
    assert (spec.depth, spec.stretch, sum(spec.state_bytes.values())) == (7, 8, 8)


def test_slices_and_places_pass_through_a_window():
    edge = window(X[:, 8:], 3)[:, 1:, :, 2]
    assert SIM.mask(edge, "x").sum() == 4
    found = by_step(alert(edge, above=0))[2]
    age, radius = np.unravel_index(DATA[1:3, 8:, 2].argmax(), (2, 4))
    assert (found.index, found.is_global) == ((age, 8 + radius), (False, True))


def test_windows_can_be_lagged_nested_and_taken_of_lags():
    means = window(X[:, 0, 0], 4, hop=3).mean(axis=1)
    expected = {n: DATA[n - 3 : n + 1, 0, 0].mean() for n in range(3, STEPS, 3)}
    assert_same(by_step(means - means.lag(3)), {n: expected[n] - expected[n - 3] for n in range(6, STEPS, 3)})
    nested = window(means, 2)
    assert_same(by_step(nested), {n: [expected[n - 3], expected[n]] for n in range(6, STEPS, 3)})
    assert SIM.compile(nested).stretch == 7
    rates = np.diff(DATA[:, 0, 0], prepend=0) / np.diff(TIMES, prepend=0)
    assert_same(by_step(window(derivative(X[:, 0, 0]), 3, 2)), windows(rates, range(1, STEPS), (), 3, 2))
    assert_same(by_step(window(X.time, 3)), windows(TIMES, range(STEPS), (), 3, 1))


def test_windows_that_never_meet_are_refused():
    with pytest.raises(ValueError, match="never at the same step"):
        SIM.compile(derivative(window(X, 4, hop=2)))


@pytest.mark.parametrize("size", [(0, 1), (2, 0), (2.5, 1), (-1, 1), ("3", 1)])
def test_a_window_needs_whole_positive_numbers(size):
    with pytest.raises(ValueError, match="whole number of steps"):
        window(X, *size)


@pytest.mark.parametrize("f", LAGGED)
@pytest.mark.parametrize("dtype", ["f4", "c8", "u1", "?"])
def test_a_time_average_is_the_trapezoidal_rule_over_the_used_steps(f, dtype):
    data = (200 * abs(DATA[:8]) % 250 * (DATA[:8] > 0)).astype(dtype)
    sim, used = Simulation({"x": data}, (3, [4]), times=1e9 + TIMES), [1, 2, 5, 6, 7]
    values, times = f(data.astype(np.result_type(dtype, float)))[used], (1e9 + TIMES)[used]
    means = [np.trapezoid(values[:n], times[:n], axis=0) / (times[n - 1] - times[0]) for n in range(2, 6)]
    actual = sim.values(time_average(f(sim["x"])), skipped={0, 3, 4}, seed=2)
    assert np.array(actual).dtype == values.dtype
    np.testing.assert_allclose(actual, [values[0], *means], atol=1e-12)


def test_a_function_may_overwrite_the_time_average_that_it_is_given():
    def doubled(block):
        block *= 2
        return block

    sim = Simulation({"x": np.ones((3, 20_000))}, (2,))
    values = sim.values(time_average(sim["x"]).map(lambda mean: mean.map_blocks(doubled, dtype=float)))
    np.testing.assert_allclose(values, 2)


def test_a_time_that_goes_back_begins_a_new_average_and_one_that_stands_still_does_not():
    times = [10, 11, 0, np.nan, -np.inf, 12, 12, 0, 5]
    values = np.array([2.0, 4, 8, 99, 99, 6, 4, 0, 10])
    results = evaluate(lambda arrays: {"mean": time_average(arrays["x"])}, {"x": values}, times)["mean"]
    found = [(result.step, result.value, result.since) for result in results if result.status == "ok"]
    assert found == [(0, 2, 0), (1, 3, 0), (2, 8, 2), (5, 7, 2), (6, 7, 2), (7, 0, 7), (8, 5, 7)]
    assert all("finite" in results[step].reason for step in (3, 4))
    assert {step: results[step].reason for step, *_ in found if results[step].reason} == {
        step: f"the analysis starts afresh, since the simulation's time went back at step {step}"
        for step in (2, 7)
    }


def test_a_time_that_goes_back_in_a_step_that_is_left_out_begins_one_new_average():
    times = [3, 4, 5, 0, 10, np.nan, 12, -np.inf, 14]
    results = evaluate(lambda arrays: {"x": time_average(arrays["x"][::2])}, {"x": np.arange(9.0)}, times)[
        "x"
    ]
    assert [(result.value, result.since) for result in results] == [(0, 0), (1, 0), (4, 4), (5, 4), (6, 4)]
    assert [result.step for result in results if "went back at step 3" in result.reason] == [4]


def test_a_new_clock_leaves_the_other_scans_their_steps():
    def recipe(arrays):
        mean = time_average(arrays["x"])
        sums = [scan(lambda old, new: (old + new,) * 2, 0.0, terms) for terms in (arrays["x"], mean)]
        return {"all": np.stack([mean, *sums], axis=1)}

    results = evaluate(recipe, {"x": np.arange(8.0)}, [0, 1, 2, 3, 4, 0, 1, 2])["all"]
    assert [result.value.tolist() for result in results[5:]] == [[5, 15, 10], [5.5, 21, 15.5], [6, 28, 21.5]]
    assert (results[5].since, "other scans go on" in results[5].reason) == (5, True)


def test_a_new_clock_leaves_a_carried_lag_its_steps():
    def recipe(arrays):
        return {"mean": time_average(arrays["x"] - arrays["x"].lag(1))}

    results = evaluate(recipe, {"x": np.arange(5.0) ** 2}, [1, 2, 3, 0, 1])["mean"]
    assert [(result.value, result.since) for result in results[3:]] == [(5, 3), (6, 3)]


def test_a_step_that_goes_back_and_fails_ends_the_average_though_the_next_is_past_the_old_clock():
    def recipe(arrays):
        return {"mean": time_average(derivative(arrays["x"]))}

    results = evaluate(recipe, {"x": np.arange(7.0)}, [1, 2, 3, 0, 10, 20, 30])["mean"]
    assert [result.value for result in results[2:]] == [1, None, None, 0.1, 0.1]
    assert (results[5].since, "went back at step 3" in results[5].reason) == (5, True)


def test_the_warm_up_of_a_window_does_not_hide_a_new_clock():
    def recipe(arrays):
        return {"mean": time_average(arrays["x"].window(2).max(axis=1))}

    results = evaluate(recipe, {"x": np.arange(16.0)}, [4, 5, 6, *range(13)])["mean"]
    assert (results[-1].value, results[-1].since) == (pytest.approx(np.mean(range(3, 16))), 3)


def test_memory_is_reserved_for_a_joined_step_and_for_its_chunks():
    spec = large(lambda x: x.apply(np.max, shape=(), dtype="float32"))
    assert max(spec.scratch_bytes.values()) + spec.working_bytes >= (15 + 16) * 48e6


def test_an_average_never_mixes_an_old_clock_with_one_that_passes_it_at_once():
    values, times = np.array([100.0, 100, 1, 1, 1]), [3, 4, 0, 10, 20]
    results = evaluate(lambda arrays: {"mean": time_average(arrays["x"])}, {"x": values}, times)["mean"]
    assert [(result.value, result.since) for result in results] == [(100, 0)] * 2 + [(1, 2)] * 3


@pytest.mark.parametrize("lag", [0, 1])
@pytest.mark.parametrize(
    "start", [lambda f, a: dask.delayed(f)(a)[0], lambda f, a: a.map_blocks(f, dtype=float)]
)
def test_an_analysts_initial_function_sees_only_the_first_step_that_it_can_take(start, lag):
    def only_step_1(step):
        if step.size and step.flat[0] != 1:
            raise ValueError("not step 1")
        return step + 9

    sim = Simulation({"x": np.arange(6.0)[:, None] * np.ones(4)})
    kept = scan(lambda state, _: (state, state), lambda a: start(only_step_1, a), sim["x"].lag(lag))
    results = sim.run(kept, seed=0)[lag:]
    assert [result.status for result in results] == ["failed"] + ["ok"] * (5 - lag)
    np.testing.assert_array_equal([result.value for result in results[1:]], 10)
