"""Random analyses: lags, scans and windows amid faults and restarts, and alerts on moved elements."""

import numpy as np
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from tailrace import alert, scan
from tailrace.graph import compile_job
from tailrace.graph.ir import expressions, halo_kernel, history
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


CHAIN_SHAPE = (7, 6, 5)
CHAIN_DATA = np.random.default_rng(0).normal(size=(9, *CHAIN_SHAPE))
SKIPPED = [2, 5]


def along(axis, key):
    return (*[slice(None)] * axis, key)


def change(x):
    return np.diff(x, axis=0) if isinstance(x, np.ndarray) else x - x.lag(1)


def running(x):
    return x.cumsum(0) if isinstance(x, np.ndarray) else scan(lambda total, a: (total + a,) * 2, 0, x)


def doubled(block):
    block = np.require(block, requirements="W")
    block *= 2
    return block


# Each takes the array, a spatial axis, that axis' length, and a number from 1 to 9.
OPERATIONS = {
    "slice": lambda x, a, n, k: x[along(a, slice(k % n, None, (1, -1, 2, -3)[k % 4]))],
    "list": lambda x, a, n, k: x[along(a, np.random.default_rng(k).integers(-n, n, 1 + k % 5))],
    "swap": lambda x, a, n, k: np.swapaxes(x, a, 1 + k % 3),
    "mirror": lambda x, a, n, k: np.sin(x) * np.flip(x, a),
    "weights": lambda x, a, n, k: x * np.arange(1, 1 + x.shape[-1]),
    "mean": lambda x, a, n, k: x.mean(a, keepdims=True),
    "anomaly": lambda x, a, n, k: x - x.std(a, keepdims=True) + (x**3).sum(a, keepdims=True) / 99,
    "nan": lambda x, a, n, k: x + np.nanvar(np.where(np.arange(x.shape[-1]) == 3, np.nan, x), 3)[..., None],
    "roll": lambda x, a, n, k: np.roll(x, k - 4, a) - x / 2,
    "shift": lambda x, a, n, k: np.fft.ifftshift(x, a),
    "join": lambda x, a, n, k: np.concatenate([x[along(a, slice(k))], -np.flip(x, 1 + k % 3)], a),
    "pad": lambda x, a, n, k: np.pad(
        x,
        [(k % 3, k) if axis == a else (0, 0) for axis in range(4)],
        ("constant", "wrap", "reflect", "edge", "mean")[k % 5],
    ),
    "gradient": lambda x, a, n, k: (
        np.gradient(x, np.arange(n) ** 1.5 if k > 4 else k, axis=a, edge_order=1 + k % 2) if n > 2 else x
    ),
    "matrix": lambda x, a, n, k: x @ np.random.default_rng(k).normal(size=(x.shape[-1], k)),
    "transform": lambda x, a, n, k: np.fft.fft(x, axis=a).real,
    "sort": lambda x, a, n, k: np.sort(x, a),
    "cumsum": lambda x, a, n, k: x.cumsum(a),
    "blocks": lambda x, a, n, k: x + (2 * x if isinstance(x, np.ndarray) else x.map_blocks(doubled)),
    "change": lambda x, a, n, k: change(x),
    "running": lambda x, a, n, k: running(x),
}
LINKS = st.tuples(st.sampled_from(list(OPERATIONS)), st.integers(1, 3), st.integers(1, 9))


@pytest.fixture(scope="module")
def as_if_large():
    """Cells this narrow would have no slivers, and fit in one slab."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(expressions, "SLIVER", 0.5)
        patch.setattr(halo_kernel, "SLAB_ELEMENTS", 20)
        yield


@pytest.mark.usefixtures("as_if_large")
@settings(max_examples=120, deadline=None)
@given(tilings(CHAIN_SHAPE), tilings(CHAIN_SHAPE), st.lists(LINKS, min_size=1, max_size=4), st.booleans())
def test_a_chain_means_what_it_means_in_numpy(blocks, mesh_blocks, chain, on_mesh):
    sim = Simulation(
        {"x": CHAIN_DATA, "mesh": CHAIN_DATA[0]}, {"x": blocks, "mesh": mesh_blocks}, static={"mesh"}
    )
    pair = [sim["x"], np.delete(CHAIN_DATA, SKIPPED, 0)]
    if on_mesh:
        pair = [pair[0] * sim["mesh"], pair[1] * CHAIN_DATA[0]]
    for name, axis, k in chain:
        pair = [OPERATIONS[name](x, axis, x.shape[axis], k) for x in pair]
        assume(pair[1].size < 20_000)
    values = sim.values(pair[0], skipped=SKIPPED, workers=3, seed=0, fragment=on_mesh)
    np.testing.assert_allclose(values, pair[1], rtol=1e-9, atol=1e-9 * (1 + abs(pair[1]).max()))
