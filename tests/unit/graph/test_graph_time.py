"""Time slices, lags, scans, and arrays that are not put on every step."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import dask
import dask.array as da
import numpy as np
import pytest

from tailrace import alert, capture, scan, steer
from tailrace.executor import packing
from tailrace.protocol.control.jobs import COORDINATOR
from tests.unit.harness import Simulation

DATA = np.random.default_rng(0).normal(size=(12, 6, 8)).astype("float32")
TIMES = 1e9 + np.cumsum(np.random.default_rng(1).uniform(0.01, 0.02, 12))
SKIPPED = {0, 3, 4, 9}
USED = [step for step in range(12) if step not in SKIPPED]


@pytest.fixture
def sim():
    return Simulation({"x": DATA}, (2, [3]), times=TIMES)


def run(sim, analysis):
    return np.array(sim.values(analysis, skipped=SKIPPED, workers=3, seed=0))


def add(total, step):
    return total + step, total + step


def assert_close(actual, expected):
    np.testing.assert_allclose(actual, expected, rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("first", [np.s_[:], np.s_[2:], np.s_[1:11:2], np.s_[::3]])
@pytest.mark.parametrize("second", [np.s_[1:], np.s_[:2], np.s_[1::2]])
def test_time_slices_compose(sim, first, second):
    results = sim.run(sim["x"][first][second, 0, 0])
    assert [result.step for result in results] == list(range(12)[first][second])
    assert [result.value for result in results] == DATA[first][second, 0, 0].tolist()


def test_a_lag_counts_used_steps_and_warms_up(sim):
    results = sim.run(sim["x"].lag(1).lag(1), skipped=SKIPPED)
    assert [result.status for result in results] == ["warmup"] * 2 + ["ok"] * 6
    np.testing.assert_array_equal([result.value for result in results[2:]], DATA[USED][:-2])


def test_a_difference_over_time_stays_float32_and_keeps_small_time_steps(sim):
    x = sim["x"]
    rate = run(sim, (x - x.lag(1)) / (x.time - x.time.lag(1)))
    assert rate.dtype == np.float32
    assert_close(rate, np.diff(DATA[USED], axis=0) / np.diff(TIMES[USED])[:, None, None])


def test_time_alone_reads_no_data(sim):
    assert sim.compile(sim["x"].time).reads == {}
    np.testing.assert_array_equal(run(sim, sim["x"].time.lag(1)), TIMES[USED][:-1])


def test_a_lagged_map_is_traced_once(sim):
    calls = []
    y = sim["x"].map(lambda step: calls.append(1) or step.sum(0) + da.random.default_rng(0).random(8))
    assert_close(run(sim, y - y.lag(1)), np.diff(DATA[USED].sum(1), axis=0))
    assert calls == [1]


def test_an_array_that_is_put_every_third_step_sets_the_pace():
    sim = Simulation({"x": DATA, "y": -DATA}, every={"y": 3})
    results = sim.run((sim["x"].lag(1) + sim["y"])[2::2])
    assert [(result.step, result.status) for result in results] == [(6, "warmup")]
    assert_close(sim.values(sim["x"][::3].lag(1) + sim["y"]), -np.diff(DATA[::3], axis=0))


def test_a_later_time_slice_does_not_depend_on_the_order_of_the_operands():
    sim = Simulation({"x": DATA, "y": -DATA}, every={"y": 3})
    x, y = sim["x"][::3], sim["y"]
    assert [[result.step for result in sim.run(both[2:])] for both in (x + y, y + x)] == [[6, 9]] * 2


def test_a_scan_meets_a_sparse_array_only_if_it_has_the_same_steps():
    steps = np.arange(1.0, 6)[:, None]
    sim = Simulation({"x": steps, "sparse": 0 * steps}, every={"sparse": 2})
    total, sparse = scan(add, 0, sim["x"]), sim["sparse"]
    for meet in np.add, lambda a, b: capture(b, when=a[:, 0] > 3), lambda a, b: b.map(np.add, 2 * a):
        with pytest.raises(ValueError, match="would change what the scan sums up"):
            meet(total, sparse)
    np.testing.assert_array_equal(sim.values(scan(add, 0, sim["x"][::2]) + sparse), [[1], [4], [9]])


def test_a_static_array_has_no_time_axis():
    mesh = np.arange(1.0, 9)
    sim = Simulation({"x": DATA, "r": mesh}, {"x": (2, 2), "r": (3,)}, static={"r"})
    x, r = sim["x"], sim["r"]
    assert r.shape == (8,)
    weighted = (x * r / r.sum()).lag(1)[:, :, 2:5]
    assert_close(run(sim, weighted), (DATA * mesh / mesh.sum())[USED][:-1, :, 2:5])
    assert_close(run(sim, x.map(lambda step, weights: step @ weights, r)), DATA[USED] @ mesh)
    assert_close(sim.values(r[::-2])[0], mesh[::-2])


@pytest.mark.parametrize(
    "initial", [0, np.zeros((6, 8)), da.zeros((6, 8), chunks=(4, 4)), da.zeros_like, lambda step: step * 0]
)
def test_a_running_sum_from_each_kind_of_initial_state(sim, initial):
    assert_close(run(sim, scan(add, initial, sim["x"])), DATA[USED].cumsum(0))


def test_the_initial_state_can_be_the_first_step(sim):
    change = scan(lambda first, step: (first, step - first), lambda step: step, sim["x"])
    assert_close(run(sim, change), DATA[USED] - DATA[USED[0]])


def test_chunks_of_state_live_with_their_data_and_small_state_with_the_coordinator(sim):
    def update(state, step):
        count = state["count"] + 1
        mean = state["mean"] * (1 - 1 / count) + (step - step.mean()) / count
        return {"count": count, "mean": mean, "old": state["mean"]}, (mean - state["old"]).max()

    analysis = scan(update, {"count": 0, "mean": 0.0, "old": 0.0}, sim["x"])
    assert sim.compile(analysis).state_bytes == {COORDINATOR: 8, 0: 144, 1: 240, 2: 144, 3: 240}
    anomalies = DATA[USED] - DATA[USED].mean((1, 2), keepdims=True)
    means = np.concatenate([np.zeros((2, 6, 8)), anomalies.cumsum(0) / np.arange(1, 9)[:, None, None]])
    assert_close(run(sim, analysis), (means[2:] - means[:-2]).max((1, 2)))
    assert {len(packing.unpack(sim.last_run.state[rank].packed)) for rank in range(4)} == {2}


def test_a_scan_sees_the_steps_on_which_the_analysis_warms_up(sim):
    x = sim["x"]
    assert_close(run(sim, scan(add, 0, x) - x.lag(2)), DATA[USED].cumsum(0)[2:] - DATA[USED][:-2])


def test_no_state_of_a_scan_moves_before_its_input_exists(sim):
    def update(state, step):
        count, total = state[0] + 1, state[1] + step
        return (count, total), total / count

    means = DATA[USED].cumsum(0)[:-2] / np.arange(1, 7)[:, None, None]
    assert_close(run(sim, scan(update, (0, 0), sim["x"].lag(2))), means)


def test_a_scan_can_be_lagged_and_scanned(sim):
    totals = scan(add, 0, sim["x"])
    expected = DATA[USED].cumsum(0)
    assert_close(run(sim, (totals - totals.lag(2))[:, 1:5]), (expected[2:] - expected[:-2])[:, 1:5])
    assert_close(run(sim, scan(add, 0, totals.max(1).lag(1))), expected.max(1)[:-1].cumsum(0))


def test_a_slice_of_a_scan_drops_the_other_chunks(sim):
    assert list(sim.compile(scan(add, 0, sim["x"])[:, 4, :2]).state_bytes) == [2]


@pytest.mark.parametrize("initial", [None, [], {}])
def test_state_can_be_any_python_object(sim, initial):
    def remember(history, pair):
        history = dask.delayed(lambda old, peak, time: [*(old or ()), (time, peak)][-2:])(history, *pair)
        return history, history

    x = sim["x"]
    last = sim.values(scan(remember, initial, (x.max((1, 2)), x.time)), seed=3)[-1]
    assert last == [(TIMES[step], DATA[step].max()) for step in (10, 11)]


@dataclass(frozen=True)
class Extremes:
    low: Any
    high: Any
    unit: str = "V"


def test_structured_values_are_published_scanned_over_and_taken_apart(sim):
    extremes = sim["x"].map(lambda step: Extremes(step.min(), step.max(axis=0)))
    value = sim.values(extremes)[0]
    assert (value.low, value.high.tolist(), value.unit) == (DATA[0].min(), DATA[0].max(0).tolist(), "V")
    assert type(value.low) is np.float32
    assert_close(run(sim, extremes.lag(1)["high"][:, 2:] * 2), DATA[USED].max(1)[:-1, 2:] * 2)
    lows = scan(lambda total, step: add(total, step.low), 0, extremes)
    assert_close(run(sim, lows), DATA[USED].min((1, 2)).cumsum())


def test_an_assignment_to_the_step_counts_once(sim):
    def update(total, step):
        step[0] = step[0] + 1
        return add(total, step)

    assert_close(run(sim, scan(update, 0, sim["x"])), (DATA[USED] + np.eye(6)[:, :1]).cumsum(0))


def test_state_that_is_updated_in_place_leaves_its_lag_alone(sim):
    def append(seen, time):
        seen.append(time)
        return seen

    seen = scan(lambda seen, time: (dask.delayed(append)(seen, time),) * 2, [], sim["x"].time)
    growth = seen.map(dask.delayed(lambda now, before: len(now) - len(before)), seen.lag(1))
    assert run(sim, growth).tolist() == [1] * 7


def test_a_failed_step_leaves_the_state_as_it_was(sim):
    def append(seen, time):
        seen.append(float(time))
        if time in (TIMES[0], TIMES[2]):
            raise ArithmeticError
        return seen

    analysis = scan(lambda seen, time: (dask.delayed(append)(seen, time),) * 2, [], sim["x"][:4].time)
    assert [result.value for result in sim.run(analysis)] == [None, [TIMES[1]], None, [TIMES[1], TIMES[3]]]


@pytest.mark.parametrize("f", [lambda seen, now: (seen | now,) * 2, lambda seen, now: (now | seen,) * 2])
def test_a_flag_from_an_alert_stays_set(sim, f):
    flag = steer("stop", scan(f, False, alert(sim["x"], above=2.1)["fired"]))
    fired = (DATA > 2.1).any(axis=(1, 2))
    assert not fired[0] and not fired[fired.argmax() :].all()
    np.testing.assert_array_equal(sim.values(flag), np.maximum.accumulate(fired))


def test_tracing_leaves_dask_as_it_is_on_other_threads(sim):
    def percentile():
        return np.percentile(da.arange(100, chunks=7) ** 3, 30).compute(scheduler="sync").tolist()

    meanwhile = []
    with ThreadPoolExecutor() as pool:
        sim["x"].map(lambda step: meanwhile.extend([pool.submit(percentile).result(), percentile()]) or step)
    assert meanwhile[0] == percentile() != meanwhile[1]
