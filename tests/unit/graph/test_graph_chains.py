"""Random chains of operations, on random blocks and across skipped steps, against NumPy."""

import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from tailrace import scan
from tailrace.graph.ir import expressions, halo_kernel
from tests.unit.harness import Simulation, tilings

SHAPE = (7, 6, 5)
DATA = np.random.default_rng(0).normal(size=(9, *SHAPE))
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
@given(tilings(SHAPE), tilings(SHAPE), st.lists(LINKS, min_size=1, max_size=4), st.booleans())
def test_a_chain_means_what_it_means_in_numpy(blocks, mesh_blocks, chain, on_mesh):
    sim = Simulation({"x": DATA, "mesh": DATA[0]}, {"x": blocks, "mesh": mesh_blocks}, static={"mesh"})
    pair = [sim["x"], np.delete(DATA, SKIPPED, 0)]
    if on_mesh:
        pair = [pair[0] * sim["mesh"], pair[1] * DATA[0]]
    for name, axis, k in chain:
        pair = [OPERATIONS[name](x, axis, x.shape[axis], k) for x in pair]
        assume(pair[1].size < 20_000)
    values = sim.values(pair[0], skipped=SKIPPED, workers=3, seed=0, fragment=on_mesh)
    np.testing.assert_allclose(values, pair[1], rtol=1e-9, atol=1e-9 * (1 + abs(pair[1]).max()))
