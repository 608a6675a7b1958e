"""Every supported function takes NumPy's arguments, and gives NumPy's answer or a refusal that helps."""

from inspect import signature

import dask.array as da
import numpy as np
import pytest
import scipy.fft
import scipy.ndimage

import tailrace
from tailrace.graph.rules import calls
from tests.unit import numpy_calls
from tests.unit.harness import Simulation
from tests.unit.numpy_calls import PLACES, SUPPORTED, compare, optional_parameters

LINE = np.array([[0.0, np.nan, 4, -9, 16, np.inf, 49, 100]])
DATA = np.random.default_rng(0).normal(size=(2, 7, 9, 3))
SPLITS = ([1, 4], [5], [2])
MATRIX = np.arange(36.0).reshape(4, 9)
MASKED = np.ma.masked_greater([1.0, 9.97e36, 3.0], 1e30)
SEEDS = range(3)
NEVER_VALID = {"sort.order", "argsort.order"}
"""NumPy itself takes these only for arrays of records."""

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.mark.parametrize("function", SUPPORTED, ids=lambda function: function.__name__)
def test_each_parameter_in_the_signature_is_honoured_or_refused_with_a_way_out(function):
    for name in optional_parameters(function):
        outcomes = (compare(seed, function, "static", name) for seed in range(300))
        outcome = next(
            (outcome for outcome in outcomes if outcome != "invalid" and "is empty" not in outcome), None
        )
        if outcome is None:
            assert name == "out" or f"{function.__name__}.{name}" in NEVER_VALID, f"`{name}` was never tried"
        elif outcome != "right":
            assert any(way in outcome for way in ("x.apply", "np.where", "np.stack", "name the result")), (
                outcome
            )


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("seed", SEEDS)
def test_random_calls_on_uneven_blocks_give_numpys_answers(seed, place):
    outcomes = [compare(seed, function, place) for function in SUPPORTED]
    assert outcomes.count("right") > 0.4 * len(outcomes)


def test_the_comparison_notices_a_dropped_argument(monkeypatch):
    monkeypatch.setattr(calls, "WITHOUT_EFFECT", ("ddof",))
    with pytest.raises(AssertionError):
        [numpy_calls.compare(seed, np.var, "static", "ddof") for seed in range(20)]


@pytest.mark.skipif(np.lib.NumpyVersion(np.__version__) < "2.4.0", reason="NumPy has no such signatures")
@pytest.mark.parametrize("function", [np.where, np.concatenate, np.dot, np.result_type])
def test_the_signatures_that_are_written_out_are_numpys(function):
    assert calls.signature_of(function) == signature(function)


def finite(x):
    return np.where(np.isfinite(x), x, 1)


def assert_as_numpy(sim, f):
    got, want = np.array(sim.values(f(sim["x"]), seed=0)), f(sim.arrays["x"])
    assert got.dtype == want.dtype
    np.testing.assert_allclose(got, want, rtol=1e-10, atol=1e-12, strict=True)


@pytest.mark.parametrize(
    "f",
    [
        lambda x: np.select([x > 20, x > 0], [x, (x > 0).astype("uint8")], default=-1),
        lambda x: ((x > 0) ** 2) * np.int8(100) * np.int8(2),
        lambda x: (-x) ** 0.5 + x**-1,
        lambda x: np.gradient(x, [0.0, 1, 2, 3, 4, 5, 7, 10], axis=1),
        lambda x: np.gradient(x, [0, 3, 4, 5, 6, 7, 8, 9], axis=1, edge_order=2),
        lambda x: (x[..., None] * np.linspace(-1, 2, 4)).sum(axis=2),
        lambda x: x.clip(0) + x.clip(max=3) + x.clip(1, 5),
        lambda x: x.reshape(-1, 2, 4, order="F") + x.reshape((-1, 2, 4)),
        lambda x: (
            x.take([1, 0], 1).repeat(2, 1).swapaxes(1, -1).flatten().reshape(x.shape[0], -1).conjugate()
        ),
        lambda x: x.astype("f4", "C", "same_kind").dot(np.arange(8.0)),
        lambda x: np.add.accumulate(x, 1) + np.fmax.reduce(x, 1, keepdims=True, initial=200),
    ],
)
def test_operators_methods_and_rank_borders_keep_numpys_types_and_nan(f):
    assert_as_numpy(Simulation({"x": LINE}, ([3],)), f)


def test_an_integer_that_depends_on_the_time_does_not_wrap():
    sim = Simulation({"x": np.full((1, 4), 100, "i4")}, times=[2.0])
    x = sim["x"]
    assert sim.values(np.where(x.time > 1, 10**9, 1) * x)[0].tolist() == [10**11] * 4


@pytest.mark.parametrize(
    "f",
    [
        lambda step: np.percentile(finite(step), [5, 95]),
        lambda step: np.pad(step, (0, 11), "wrap"),
        lambda step: np.reshape(np.clip(step, 0, 20), (2, 4)),
        lambda step: np.take(np.reshape(step, (2, 4)), [5]),
        lambda step: np.linalg.cholesky(np.eye(2) + 1 + finite(step)[2]),
    ],
)
def test_a_numpy_name_means_in_map_what_it_means_in_numpy(f):
    sim = Simulation({"x": LINE}, ([3],))
    np.testing.assert_allclose(sim.values(sim["x"].map(f))[0], np.asarray(f(LINE[0])))
    scanned = tailrace.scan(lambda state, step: (state, f(step)), 0, sim["x"])
    np.testing.assert_allclose(sim.values(scanned)[0], np.asarray(f(LINE[0])))


def test_dask_is_left_as_it_was_after_a_trace():
    before = da.Array.__array_function__
    with pytest.raises(TypeError, match=r"Dask has no np\.sort.*x\.apply"):
        Simulation({"x": LINE})["x"].map(np.sort)
    assert da.Array.__array_function__ is before


@pytest.mark.parametrize(
    "f",
    [
        lambda x: MATRIX @ x,
        lambda x: MATRIX[0] @ x,
        lambda x: np.swapaxes(x, 2, 3) @ x,
        lambda x: np.tensordot(x, DATA[0].T, ([1, 3], [2, 0])),
        lambda x: np.cross(x, x[:, ::-1]) + np.cross([0, 0, 1], x),
        lambda x: np.einsum("...z,...z", x, x**2),
        lambda x: np.linalg.norm(x, 2, (1, 2)) + np.linalg.norm(x, np.inf, (2, 1)),
        lambda x: np.broadcast_to(x[:, :1], x.shape),
        lambda x: x[:, [6, 0, 0], [2, 8, -1]],
        lambda x: x[:, [[6], [0]], [2, 8, 4], 1],
        lambda x: x[..., [[1, 2], [3, 4]], [[0, 1], [2, 0]]],
        lambda x: x[:, *np.ix_([5, 1], [0, 3, 4], [2])],
        lambda x: x[:, DATA[0, :, :, 0] > 1],
        lambda x: x[:, 2, DATA[0, 0] > 1][:, None, ::-1],
    ],
)
def test_products_and_probes(f):
    assert_as_numpy(Simulation({"x": DATA}, SPLITS), f)


@pytest.mark.parametrize(
    "key", [np.s_[:, [6, 0], [2, 8], [1, 1]], np.s_[:, [[6], [0]], [2, 8, 4]], np.s_[:, DATA[0] > 1]]
)
def test_a_probe_reads_only_its_points(key):
    sim, expected = Simulation({"x": DATA}, SPLITS), np.zeros(DATA[:1].shape)
    expected[key] = 1
    np.testing.assert_array_equal(sim.mask(sim["x"][key], "x"), expected[0])


@pytest.mark.parametrize(
    "f",
    [lambda x: x.cumsum(1), lambda x: x.argmax(1), lambda x: x.repeat(2, 1), lambda x: x.reshape(-1, 63, 3)],
)
def test_a_slice_of_another_axis_passes_through_to_the_contract(f):
    sim = Simulation({"x": DATA}, SPLITS)
    assert sim.mask(f(sim["x"])[..., 0], "x").sum() == 7 * 9


def test_flattening_a_large_step_shares_out_the_work():
    sim = Simulation({"x": np.broadcast_to(np.float32(0), (1, 512, 512, 512))}, (2, 4, 4))
    assert max(sim.compile(sim["x"].ravel().max(1)).scratch_bytes.values()) < 4 * 512**3 / 8


def test_gradient_takes_a_static_coordinate():
    r = np.array([0.0, 1, 2, 3, 4, 5, 7, 10])
    sim = Simulation({"x": LINE, "r": r}, {"x": ([3],), "r": ([5],)}, static={"r"})
    np.testing.assert_array_equal(
        sim.values(np.gradient(sim["x"], sim["r"], axis=1)), np.gradient(LINE, r, axis=1)
    )


def test_a_static_array_can_be_broadcast_to_the_steps():
    sim = Simulation({"x": DATA, "mesh": DATA[0, 0]}, (2, 2), static={"mesh"})
    both = np.stack([sim["x"], np.broadcast_to(sim["mesh"], sim["x"].shape)], 1)
    np.testing.assert_array_equal(sim.values(both), np.stack([DATA, 0 * DATA + DATA[0, 0]], 1))


def test_blobs_are_counted_by_scipy_and_watched():
    def count(step, level):
        step -= level  # The function may overwrite its arguments.
        return scipy.ndimage.label(step > 0)[1]

    sim = Simulation({"x": DATA}, SPLITS)
    x = sim["x"]
    blobs = x.apply(count, x.std((1, 2, 3)), shape=(), dtype=int)
    expected = [count(step.copy(), step.std()) for step in DATA]
    assert sim.values(blobs, seed=0) == expected
    assert sim.values(blobs - blobs.lag(1)) == [expected[1] - expected[0]]
    assert [alert.peak for alert in sim.values(tailrace.alert(blobs, above=0))] == expected


def test_apply_reads_the_slice_before_it_and_gives_an_array_for_further_maths():
    sim = Simulation({"x": DATA}, SPLITS)
    plane = sim["x"][..., 0]
    smooth = plane.apply(scipy.ndimage.gaussian_filter, 1.5, shape=plane.shape, dtype="f4")
    expected = [scipy.ndimage.gaussian_filter(step, 1.5) for step in DATA[..., 0]]
    np.testing.assert_allclose(
        sim.values((smooth - plane)[:, 2:]), (expected - DATA[..., 0])[:, 2:], atol=1e-6
    )
    assert sim.mask(smooth, "x").sum() == 7 * 9


@pytest.mark.parametrize(
    ("f", "reason"),
    [
        (np.ravel, r"returned the shape (189,), not shape=()"),
        (np.mean, "do not fit int64"),
        (scipy.ndimage.label, "several values"),
        (lambda step: None, "NoneType"),
        (lambda step: np.ma.masked, "filled"),
    ],
)
def test_what_apply_returns_is_checked(f, reason):
    sim = Simulation({"x": DATA}, SPLITS)
    assert reason in sim.run(sim["x"].apply(f, shape=(), dtype=int))[0].reason


def test_a_field_of_a_pca_takes_maths_and_becomes_an_array_as_the_refusal_says():
    sim = Simulation({"x": DATA}, SPLITS)
    ratios = tailrace.incremental_pca(sim["x"], 3, 3)["explained_variance_ratio"]
    np.testing.assert_allclose(np.sum(sim.values(np.round(ratios * 100, 6)), 1), 100)
    with pytest.raises(TypeError, match=r"x\.apply\(f, shape.*np\.asarray"):
        ratios.sum(axis=1)
    np.testing.assert_allclose(sim.values(ratios.apply(np.asarray, shape=3, dtype=float).sum(axis=1)), 1)


class Variable:
    """As a netCDF variable does, it gives a masked array when it is read."""

    def __array__(self, dtype=None, copy=None):
        return MASKED


@pytest.mark.parametrize(
    "f",
    [
        lambda x, c: x * c,
        lambda x, c: x @ c,
        lambda x, c: np.clip(x, c, None),
        lambda x, c: np.average(x, 3, c),
        lambda x, c: np.interp(x, [0, 1, 2], c),
        lambda x, c: np.polyval(c, x),
        lambda x, c: np.gradient(x, c, axis=3),
        lambda x, c: np.trapezoid(x, c),
        lambda x, c: np.histogram(x, c)[0],
        lambda x, c: np.quantile(x, 0.5, 3, method="inverted_cdf", weights=c),
        lambda x, c: np.add(x, [[c]]),
        lambda x, c: x.map(lambda step, c: np.where(step > 0, step, c), c),
        lambda x, c: tailrace.scan(lambda state, step: (state, step + state), c, x),
    ],
)
def test_a_constant_may_be_a_masked_array_only_if_nothing_is_masked(f):
    sim, plain = Simulation({"x": DATA}, SPLITS), np.array([1.0, 2, 4])
    np.testing.assert_array_equal(sim.values(f(sim["x"], np.ma.array(plain))), sim.values(f(sim["x"], plain)))
    for masked in MASKED, Variable():
        with pytest.raises(TypeError, match="filled"):
            f(sim["x"], masked)


@pytest.mark.parametrize(
    ("f", "way_out"),
    [
        (lambda x: scipy.fft.fft(x, axis=1), r"x\.apply"),
        (lambda x: scipy.ndimage.label(x), r"x\.apply"),
        (lambda x: np.linalg.eigvals(x), r"np\.linalg\.eigvals does not.*x\.apply"),
        (lambda x: np.add.outer(x, x), r"np\.add\.outer.*x\.apply"),
        (lambda x: x.argmax(), r"x\.ravel\(\) and axis=1"),
        (lambda x: MASKED * x, "filled"),
        (lambda x: x.sort(), r"np\.sort"),
        (lambda x: MATRIX @ x[:, 0, :, 0], r"x @ matrix\.T"),
        (lambda x: np.tensordot(MATRIX, x, (1, 2)), "np.einsum"),
        (lambda x: x @ np.ones(1), "do not line up"),
        (lambda x: np.broadcast_to(x, (7, 9, 3)), r"x\.shape\[0\]"),
        (lambda x: x[:, np.zeros(10_001, int), np.zeros(10_001, int)], "np.where"),
        (lambda x: x[:, x[:, 0, 0, 0] > 0], "np.where"),
        (lambda x: x.astype(np.longdouble), "float64"),
        (lambda x: x * np.longdouble(2), "float64"),
        (lambda x: x.astype(str), "holds numbers"),
        (lambda x: x.apply(np.ravel, shape=-1, dtype=float), "whole shape"),
    ],
)
def test_a_refusal_names_a_way_out(f, way_out):
    with pytest.raises((AttributeError, IndexError, TypeError, ValueError), match=way_out):
        f(Simulation({"x": DATA})["x"])
