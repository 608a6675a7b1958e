"""Random analyses: lags, scans and windows amid faults and restarts, and alerts on moved elements."""

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from tailrace import alert, scan
from tailrace.graph import compile_job
from tailrace.graph.ir import expressions, history
from tests.unit.campaign import test_earlier_lags as restarts
from tests.unit.graph.test_graph_history import DATA, STEPS, X, by_step, failing_at
from tests.unit.harness import Simulation, tilings

FAULTS = st.sets(st.integers(0, 11), max_size=3)


def through_a_scan(x):
    """The same values, unless the scan counts a step whose value it has not seen."""

    def update(state, step):
        counted, seen = state[0] + 1, state[1] + 0 * step + 1
        return (counted, seen), step + 1000 * (counted - seen)

    return scan(update, (0, 0.0), x)


def earlier(values, k):
    return np.concatenate([np.full_like(values[:k], np.nan), values[:-k]])


# For each operation and a number from 1 to 3: on a virtual array, and on the values of the used steps.
IN_TIME = {
    "change": (lambda x, k: x - x.lag(k), lambda v, k: v - earlier(v, k)),
    "lag": (lambda x, k: x.lag(k), earlier),
    "window": (lambda x, k: x.window(k + 1)[:, 0] + x, lambda v, k: earlier(v, k) + v),
    "scan": (lambda x, k: through_a_scan(x), lambda v, k: v),
    "blocks": (lambda x, k: x.map_blocks(lambda block: k * block), lambda v, k: k * v),
    "apply": (lambda x, k: x.apply(np.negative, shape=x.shape, dtype=float), lambda v, k: -v),
    "roll": (lambda x, k: np.roll(x, k, 1),) * 2,
    "mean": (lambda x, k: x.mean(1 + k % 2, keepdims=True),) * 2,
    "anomaly": (lambda x, k: x - x.max((1, 2), keepdims=True),) * 2,
}
CHAINS = st.lists(st.tuples(st.sampled_from(list(IN_TIME)), st.integers(1, 3)), min_size=2, max_size=4)


def applied(chain, x):
    for name, k in chain:
        x = IN_TIME[name][isinstance(x, np.ndarray)](x, k)
    return x


@settings(max_examples=100, deadline=None)
@given(CHAINS, FAULTS, FAULTS, st.booleans())
def test_every_ok_value_is_right_amid_skips_and_failures(chain, skipped, failed, is_recipe):
    used = [step for step in range(STEPS) if step not in skipped]
    expected = dict(zip(used, applied(chain, DATA[used]), strict=True))
    (spec,) = compile_job(
        "", {"x": failing_at(failed, applied(chain, X))}, None, is_recipe=is_recipe
    ).analyses
    found = by_step(spec, skipped=skipped, seed=0)
    for step, value in found.items():
        np.testing.assert_allclose(value, expected[step], atol=1e-9)
    recovered = max(skipped | failed, default=-1) + 1 + sum(k for _, k in chain)
    assert set(range(recovered, STEPS)) <= found.keys()


@settings(max_examples=40, deadline=None)
@given(CHAINS, st.sampled_from([0, 1 << 20]))
@example([("window", 1), ("change", 1)], 0)
def test_a_sum_of_any_chain_misses_no_step_at_a_restart(chain, small_bytes):
    def analysis(arrays):
        return restarts.total(applied(chain, arrays["a"]))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(expressions, "SMALL_BYTES", small_bytes)
        patch.setattr(history, "SMALL_BYTES", small_bytes)
        restarts.assert_as_if_never_stopped(patch, restarts.restarted(patch, analysis, analysis), analysis)


SHAPE = (6, 5, 7)
MOVES = {
    "roll": lambda x, axis, k: np.roll(x, k, axis),
    "shift": lambda x, axis, k: np.fft.fftshift(x, axis),
    "index": lambda x, axis, k: np.take(x, k % x.shape[axis], axis) if x.ndim > 2 else x,
    "slice": lambda x, axis, k: x[(*[slice(None)] * axis, slice(k % x.shape[axis], None, 1 + k % 2))],
    "flip": lambda x, axis, k: np.flip(x, axis),
    "move": lambda x, axis, k: np.moveaxis(x, axis, -1),
    "maths": lambda x, axis, k: 2 * x - x,
}


@settings(max_examples=100, deadline=None)
@given(
    tilings(SHAPE), st.lists(st.tuples(st.sampled_from(list(MOVES)), st.integers(0, 2), st.integers(1, 6)))
)
def test_a_place_that_an_alert_calls_global_holds_its_peak(blocks, chain):
    data = np.random.default_rng(0).permutation(np.prod(SHAPE)).reshape(1, *SHAPE).astype(float)
    sim = Simulation({"x": data}, {"x": blocks})
    x = sim["x"]
    for name, axis, k in chain:
        x = MOVES[name](x, 1 + axis % (x.ndim - 1), k)
    (found,) = sim.values(alert(x, above=0))
    assert all(found.is_global) and data[0][found.index] == found.peak
