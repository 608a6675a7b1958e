"""All lags of an analysis mean the same steps, and give the values that were computed on them."""

import dask
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tailrace import derivative, scan, without_copies
from tailrace.graph import compile_job
from tests.unit.graph.test_graph_history import (
    DATA,
    SOME_STEPS,
    SPACE,
    STEPS,
    TIMES,
    X,
    assert_same,
    by_step,
    count_steps,
    failing_at,
)
from tests.unit.harness import Simulation

WORK = np.empty(DATA[0].size)


def latest(x):
    return scan(lambda _, now: (now, now), 0.0, x)


@settings(max_examples=40, deadline=None)
@given(st.integers(1, 3), SOME_STEPS, SOME_STEPS)
def test_a_lag_of_a_scan_means_the_same_step_as_a_lag_of_time(lag, skipped, failed):
    gaps = by_step(failing_at(failed, latest(X.time).lag(lag) - X.time.lag(lag)), skipped=skipped)
    assert not any(gaps.values())
    used = [step for step in range(STEPS) if step not in skipped]
    assert {n for m, n in zip(used, used[lag:], strict=False) if m > max(failed, default=-1)} <= gaps.keys()


def test_the_derivative_of_a_scan_warms_up_after_a_failed_step():
    rates = by_step(failing_at({5}, derivative(latest(X.time))))
    assert rates == {step: 1 for step in range(1, STEPS) if step not in (5, 6)}


def doubled_in_a_work_array(block):
    return np.multiply(block, 2, out=WORK[: block.size].reshape(block.shape))


def noisy(block):
    return block + np.random.default_rng().normal(size=block.shape)


CALLS = {
    "apply": lambda f: X.apply(f, shape=DATA.shape[1:], dtype=float),
    "map_blocks": lambda f: X.map_blocks(f, dtype=float),
    "elementwise": lambda f: X.map(f, elementwise=True),
    "delayed": lambda f: X.map(dask.delayed(f)).apply(np.asarray, shape=DATA.shape[1:], dtype=float),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_function_may_return_a_work_array(call):
    doubled = CALLS[call](doubled_in_a_work_array)
    assert_same(by_step(doubled, workers=1), dict(enumerate(2 * DATA)))
    changes = 2 * np.diff(DATA, axis=0)
    assert_same(by_step(doubled - doubled.lag(1), workers=1), dict(enumerate(changes, 1)))


@pytest.mark.parametrize("after", [lambda y: y, lambda y: y.mean(SPACE), lambda y: np.roll(y, 1, 1) * 2])
@pytest.mark.parametrize(
    "signal",
    [
        *(lambda call=call: call(noisy) for call in CALLS.values()),
        lambda: X.map_blocks(without_copies(noisy), dtype=float),
        lambda: abs(X).map_blocks(np.random.poisson, dtype=int),
    ],
)
def test_a_lag_of_noise_is_the_noise_that_was_drawn(signal, after):
    y = after(signal())
    rows = by_step(np.stack([y, y.lag(1), y.lag(2)], axis=1), seed=0)
    for step in range(4, STEPS):
        np.testing.assert_array_equal(rows[step][1:], [rows[step - 1][0], rows[step - 2][0]])


def test_all_slices_of_elementwise_noise_have_the_same_noise():
    y = X.map(lambda x: x + np.random.default_rng().normal(size=x.shape), elementwise=True)
    rows = by_step(y.map(lambda now, before: (now[0], before), y[:, 0].lag(1)))
    for step in range(2, STEPS):
        np.testing.assert_array_equal(rows[step][1], rows[step - 1][0])


GRID = Simulation({"x": np.zeros((3, 12, 2400))}, (2, 2))
CELLS = np.random.default_rng(0).permutation(2400)[:1500]


def with_noise(x):
    return x.map(lambda x: x + np.random.default_rng().normal(size=x.shape), elementwise=True)


@pytest.mark.parametrize(
    "use",
    [
        lambda y: y[:, 3, 4],
        lambda y: y[:, 0, 0] + y[:, 5, 1100],
        lambda y: y[:, 3, 1:] - y[:, 3, :-1],
        lambda y: y[:, ::2, ::3],
        lambda y: y.max(axis=1)[:, 7],
        lambda y: y[:, 2, CELLS],
    ],
)
def test_a_slice_of_elementwise_noise_reads_only_its_elements(use):
    np.testing.assert_array_equal(GRID.mask(use(with_noise(GRID["x"])), "x"), GRID.mask(use(GRID["x"]), "x"))


@pytest.mark.parametrize("seed", range(20))
def test_slices_of_noise_agree_wherever_they_meet(seed):
    rng, numbers = np.random.default_rng(seed), np.arange(12 * 2400).reshape(12, -1)

    def part(length):
        return slice(start := rng.integers(length), rng.integers(start, length) + 1, rng.integers(1, 4))

    keys = [(part(12), part(2400)) for _ in range(5)] + [(part(12), CELLS)] * (seed % 2)
    y = with_noise(with_noise(GRID["x"])) if seed % 3 else with_noise(GRID["x"])
    first, *others = (y[:, *key] for key in keys)
    drawn = {}
    for key, values in zip(keys, GRID.values(first.map(lambda *parts: parts, *others))[0], strict=True):
        for number, value in zip(numbers[key].flat, values.flat, strict=True):
            assert drawn.setdefault(number, value) == value


def test_a_scan_counts_no_step_on_which_the_lag_of_a_function_is_missing():
    y = CALLS["apply"](np.sin)
    counts = by_step(failing_at({5}, count_steps(y - y.lag(1))))
    assert counts == {step: n for n, step in enumerate(sorted({*range(1, STEPS)} - {5, 6}), 1)}


def test_an_analysis_that_carries_a_lag_of_a_function_runs_apart():
    y = CALLS["apply"](np.sin)
    assert len(compile_job("", {"y": y, "rate": derivative(y)}, None).analyses) == 2


@settings(max_examples=60, deadline=None)
@given(
    st.integers(2, 4), st.integers(1, 5), st.sets(st.integers(0, 8)), st.sets(st.integers(0, 8), max_size=2)
)
def test_windows_that_meet_at_the_start_meet_after_any_gap(hop, lag, skipped, failed):
    time = X.time
    both = time.window(3 + lag, hop)[:, lag:] - time.lag(lag).window(3, hop)
    found = by_step(failing_at(failed, both), skipped=skipped)
    first = max(skipped | failed, default=-1) + 3 + lag
    expected = {n: TIMES[n - 2 : n + 1] - TIMES[n - 2 - lag : n + 1 - lag] for n in range(first, STEPS, hop)}
    assert_same({step: value for step, value in found.items() if step >= first}, expected)
