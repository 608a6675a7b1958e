"""Spellings that used to give a wrong value as `ok` now give the right one, or are refused."""

from itertools import permutations

import dask.array as da
import numpy as np
import pytest
import xarray as xr
from scipy.interpolate import CubicSpline

from tailrace import alert, derivative, scan
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

R, Z = np.array([0.1, 0.2, 0.4, 0.5, 0.7, 1.0]), np.arange(1.0, 7)
DATA = np.random.default_rng(0).normal(size=(1, 6, 6))
SIM = Simulation({"x": DATA}, (2, 2))
X = SIM["x"].labelled(Labels(("r", "z"), {"r": tuple(R), "z": tuple(Z)}))


@pytest.mark.parametrize(
    "f",
    [
        lambda x: np.fft.fftshift(x, axes=1)[:, 3],
        lambda x: abs(np.roll(np.roll(x, 1, 1), 2, (1, 2)))[:, 3] * 2,
        lambda x: np.roll(x.cumsum(2) * 0 + x, 2, 1)[:, 2:3].squeeze(1),
        lambda x: np.roll(x, (3, 1), (1, 2))[:, 3, 5],
    ],
)
def test_an_alert_names_the_true_cell_after_a_roll_and_an_integer_index(f):
    hot = np.zeros((1, 6, 6))
    hot[0, 0, 4] = 9
    sim = Simulation({"x": hot}, (2, 2))
    (found,) = sim.values(alert(f(sim["x"]), above=1))
    assert (found.fired, found.index, found.is_global) == (True, (0, 4), (True, True))


def test_a_stencil_of_rolls_lies_at_its_centre():
    assert (np.roll(X, -1, 1) - np.roll(X, 1, 1))[:, 3].origin.locate([2]) == (3, 2)


@pytest.mark.parametrize("starts", [*permutations([0, 1, 2]), (4, 0, 3, 1, 2), (2, 1, 0, 4, 3)])
def test_a_stencil_of_slices_lies_at_its_middle_term_in_any_order(starts):
    radius = max(starts) // 2
    stencil = sum(X[:, n : n + 6 - 2 * radius] for n in starts)
    np.testing.assert_array_equal(stencil.coords["r"], R[radius:-radius])
    (found,) = SIM.values(alert(stencil[:, :1, 3:4]))
    assert (found.index, found.coords) == ((radius, 3), {"r": R[radius], "z": Z[3]})
    assert SIM.values(alert(stencil[:, 0, 3]))[0].index == (radius, 3)


@pytest.mark.parametrize(
    ("f", "row"),
    [
        (lambda x: x[:, 5] - x[:, 1], 5),
        (lambda x: x[:, 4:] - x[:, :2], 5),
        (lambda x: abs(np.diff(x, 2, "r"))[:, 1:2], 3),
    ],
)
def test_an_alert_names_a_centre_only_between_slices_that_overlap_and_agrees_with_its_coordinates(f, row):
    (found,) = SIM.values(alert(f(X)[..., -1:, :] if f(X).ndim == 3 else f(X)))
    assert (found.index[0], found.coords.get("r", R[row])) == (row, R[row])


def test_a_central_difference_lies_at_the_cell_between_its_terms():
    assert (X[:, 2:] - X[:, :-2]).origin.locate([0, 0]) == (1, 0)


@pytest.mark.parametrize(
    ("stencil", "r"),
    [
        (X[:, 2:] - X[:, :-2], None),
        (np.concatenate([X[:, :2], X[:, 2:4], X[:, 4:]], axis=2), None),
        (X[:, 3:] - 3 * X[:, 2:-1] + 3 * X[:, 1:-2] - X[:, :-3], None),
        ((X[:, 2:] - X[:, 1:-1]) - (X[:, 1:-1] - X[:, :-2]), R[1:-1]),
        ((X[:, 2:] - X[:, :-2])[:, 1:] * X[:, 2:-1], R[2:-1]),
        (X[:, (np.arange(6) + 1) % 6] - 2 * X + X[:, np.arange(6) - 1], R),
        (np.roll(X[:, 2:] + X[:, :-2] + X[:, 1:-1], 1, "r") + np.roll(X[:, 1:-1], 1, "r"), R[[4, 1, 2, 3]]),
    ],
)
def test_a_stencil_has_coordinates_only_if_it_has_a_middle_term(stencil, r):
    np.testing.assert_array_equal(stencil.coords.get("r"), r)


@pytest.mark.parametrize(
    "f",
    [
        lambda r: np.concatenate([[0], np.diff(r)]),
        lambda r: np.hstack([0, np.diff(r)]),
        lambda r: np.r_[0, np.diff(r)],
        lambda r: np.searchsorted([0.3, 0.6], r),
        lambda r: np.choose(np.digitize(r, [0.3, 0.6]), [1, 2, 3]),
        lambda r: np.correlate(r, [1, 2, 1], "same"),
    ],
)
def test_other_numpy_functions_of_coordinates_lie_along_their_axis(f):
    np.testing.assert_allclose(SIM.values(X * f(X.coords["r"])), DATA * f(R)[:, None])


@pytest.mark.parametrize("r", [np.arange(13) / 10, np.arange(300) / 256])
@pytest.mark.parametrize("part", [slice(None, 1 - 1e-9), slice(1 + 1e-9, None), slice(1, None)])
def test_the_ends_of_a_slice_are_compared_exactly(r, part):
    x = Simulation({"x": r[None]})["x"].labelled(Labels(("r",), {"r": tuple(r)}))
    np.testing.assert_array_equal(x.sel(r=part).coords["r"], xr.DataArray(r, {"r": r}).sel(r=part))


@pytest.mark.parametrize(
    "f",
    [
        lambda r, z: np.flip(X, "r") - r,
        lambda r, z: np.flip(X, "r") * np.round(np.cos(r), 1).astype("f4"),
        lambda r, z: np.flip(X, "r").mean("r", where=r > 0.6),
        lambda r, z: np.gradient(np.flip(X, "r"), r, axis="r"),
        lambda r, z: X * r[::-1],
        lambda r, z: X.isel(r=[3, 1, 2]) - X.isel(r=[1, 2, 3]),
        lambda r, z: X * (r * z),
        lambda r, z: X * np.where(r > 0.3, z, 0),
    ],
)
def test_coordinates_that_do_not_belong_together_are_refused(f):
    with pytest.raises(ValueError, match="coordinates"):
        f(*X.coords.values())


@pytest.mark.parametrize(
    "f",
    [
        lambda x, r: np.flip(x, 1) * r[::-1],
        lambda x, r: x[:, 1:] * r[:-1],
        lambda x, r: np.roll(x, 1, 1) * r,
        lambda x, r: np.diff(x, axis=1) / np.diff(r, axis=0),
        lambda x, r: x * np.round(r, 1) * np.unwrap(r, axis=0) * r.round(),
        lambda x, r: x * np.diff(r, axis=0, prepend=0),
        lambda x, r: x[:, (np.arange(6) + 1) % 6] - x,
    ],
)
def test_stencils_and_functions_of_coordinates_lie_along_their_axis(f):
    np.testing.assert_allclose(SIM.values(f(X, X.coords["r"])), f(DATA, R[:, None]))


@pytest.mark.parametrize("errors", [{1: 0.3, 2: -0.2}, {400: 0.3}])
def test_ranks_that_disagree_on_inner_coordinates_are_refused(errors):
    theta = np.arange(1000.0)
    other = theta + [errors.get(n, 0) for n in range(1000)]
    blocks = [
        {"u": Block((2, 1000), (rank, 0), (1, 1000), "f8", dims=("r", "theta"), coords={"theta": own})}
        for rank, own in enumerate([theta, other])
    ]
    with pytest.raises(ValueError, match="differ between rank 1"):
        assemble(blocks)


def test_a_function_that_looks_at_other_elements_only_for_real_data_fails_the_step():
    sim = Simulation({"n": 1e18 * np.arange(64.0).reshape(1, 8, 8)})
    (result,) = sim.run(sim["n"].map(lambda n: np.where(n > 1e19, n.mean(), n), elementwise=True))
    assert result.status == "failed" and "not elementwise" in result.reason


def test_an_elementwise_function_that_draws_only_for_real_data_fails_the_step():
    """No trial shows its noise, so a lag or a second slice would draw that again."""
    sim = Simulation({"n": np.full((1, 8, 8), 100.0)})
    noisy = sim["n"].map(
        lambda n: np.where(n > 50, np.random.default_rng(n.size).normal(n, 10) + np.random.random(), n),
        elementwise=True,
    )
    (result,) = sim.run(noisy)
    assert result.status == "failed" and "x.map_blocks(f)" in result.reason


@pytest.mark.parametrize("f", [lambda a: a + np.random.random(), lambda a: a + da.random.random(a.shape)])
def test_noise_that_would_be_the_same_on_every_step_is_refused(f):
    with pytest.raises(ValueError, match="same on every step"):
        X.map(f)


@pytest.mark.parametrize(
    ("f", "order"),
    [
        (lambda x: derivative(derivative(x)), 2),
        (lambda x: derivative(derivative(x)[:, ::-1].lag(1)), 2),
        (lambda x: derivative(derivative(derivative(x)), order=2), 4),
    ],
)
def test_a_derivative_of_a_derivative_is_right_after_a_skip(f, order):
    sim = Simulation({"x": np.arange(12.0)[:, None] ** order * np.ones(4)})
    found = sim.values(f(sim["x"]), skipped={3, 7, 8})
    np.testing.assert_allclose(found, np.full((len(found), 4), np.prod(range(1, order + 1))))
    assert len(found) >= 5


COUNTS = np.arange(1.0, 9)
MATRIX = np.stack([0.1 * COUNTS, 0.3 * COUNTS, np.sin(COUNTS)], 1)


@pytest.mark.parametrize(
    ("step", "f"),
    [
        (np.full(8, 3e19, "f4"), lambda n: np.multiply(n, n, dtype="f8")),
        (np.full(8, 100, "i1"), lambda i: np.add(i, 100, dtype="i4")),
        (np.full(8, 100, "i1"), lambda i: np.einsum("k,k", i > 0, i > 0)),
        (np.full((8, 8), 101, "i1"), lambda i: i @ i),
        (np.full(8, 100, "i1"), lambda i: np.insert(i, 0, 7.5)),
        (MATRIX, lambda m: np.linalg.lstsq(m[:, :2], m[:, 2])[0]),
        *((MATRIX, lambda m, n=n: np.linalg.lstsq(m[:, 1:], np.cos(m))[n]) for n in range(4)),
    ],
)
def test_numpy_calls_inside_map_give_numpys_answer(step, f):
    sim = Simulation({"x": step[None]}, (2,))
    np.testing.assert_allclose(sim.values(sim["x"].map(f))[0], f(step), atol=1e-12)


BLOBS = np.zeros((12, 16))
BLOBS[1:3, 12:], BLOBS[3, 1], BLOBS[9, 9] = 2 + COUNTS.reshape(2, 4) / 8, 2.5, 4
EDGE = np.arange(16) % 5 == 3


@pytest.mark.parametrize(
    "f",
    [
        lambda a: a[a > 1].std(),
        lambda a: da.var(a[a > 1], ddof=1),
        lambda a: np.where(a > 3, np.nan, a).std(),
        lambda a: np.argwhere(a > 1).std(axis=0),
        lambda a: np.argwhere(a > 1).max(axis=0),
        lambda a: a[:, a.max(0) > 1].cumsum(1),
        lambda a: np.cumprod(a[a > 1], 0),
        lambda a: a.sum() / a[a > 1].size,
        lambda a: a.sum() / a[:, a.max(0) > 1].shape[1],
        lambda a: a.sum() / np.shape(a[a > 1])[0] / np.size(a[a > 1]) / np.size(a, 1),
        lambda a: np.average(a[a > 1], returned=True)[1],
        lambda a: (a > 1).argmax(),
        lambda a: (a < 1).argmin(keepdims=True),
        lambda a: np.take(a, EDGE[::-1], axis=1)[:, 2:4] + np.take(a, [12, 13], axis=1),
        lambda a: (a > 1).dot((a > 1).T),
        lambda a: a[None, ..., -17::-1].sum() + a[-3::-2, 1].sum(),
        lambda a: np.linalg.inv(a[:, :12] + np.eye(12)[::-1] + 1e-14 * np.eye(12)).round(9),
        lambda a: np.linalg.solve(a[:, :12] + np.eye(12)[::-1], a[:, 12]),
        lambda a: np.piecewise(a, [a > 3], [np.sqrt, np.poly1d([1, 2])]),
        lambda a: np.delete(a, EDGE, axis=1),
        lambda a: np.insert(a, EDGE, 7, axis=1),
        lambda a: np.apply_along_axis(np.sort, 1, a)[:, -1],
        lambda a: np.apply_along_axis(np.roll, 0, a, 3)[-1],
        lambda a: np.unique(np.where(a > 2.9, np.nan, a), return_counts=True)[1],
        lambda a: np.unique(np.where(a > 2.9, np.nan, a), return_inverse=True)[1],
    ],
)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_selections_and_ties_inside_map_do_not_depend_on_the_ranks(f):
    sim = Simulation({"x": BLOBS[None]}, (3, 4))
    np.testing.assert_allclose(sim.values(sim["x"].map(f))[0], f(BLOBS), strict=np.ndim(f(BLOBS)) > 0)


def test_what_dask_cannot_count_inside_map_is_refused_or_fails():
    sim = Simulation({"x": BLOBS[None]}, (3, 4))
    with pytest.raises(TypeError, match="cannot count"):
        sim["x"].map(lambda a: np.cov(a[a > 1]))
    with pytest.raises(TypeError, match="each element alone"):
        sim["x"].map(lambda a: np.piecewise(a, [a > 1], [lambda part: part - part.mean(), 0]))
    (result,) = sim.run(sim["x"].map(lambda a: np.bincount(a.ravel().astype(int), minlength=2)[-1]))
    assert result.status == "failed" and "raise `minlength`" in result.reason


KEYS = [
    np.s_[1, :, [3, 0]],
    np.s_[1, ..., np.array([3, 0])],
    np.s_[:, 1, 1:, [True, False, True, False, True]],
    np.s_[:, [2, 0], :, 1],
    np.s_[:, 1, ..., [2, 0], :],
    np.s_[:, 1, [2, 0]],
    np.s_[[1, 0], :, 2],
]


@pytest.mark.parametrize("key", [*KEYS, np.s_[:, 1, None, [2, 0]]])
def test_an_integer_and_a_list_with_a_slice_between_them_index_as_in_numpy_inside_map(key):
    step = np.arange(120.0).reshape(2, 3, 4, 5)
    sim = Simulation({"x": step[None]})
    np.testing.assert_array_equal(sim.values(sim["x"].map(lambda a: a[key]))[0], step[key])


@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("key", KEYS)
def test_they_assign_as_in_numpy_too(key, first):
    def changed(a):
        a, shape = a.copy(), step[key].shape[first:]
        a[key] = -np.arange(np.prod(shape)).reshape(shape)
        return a

    step = np.arange(120.0).reshape(2, 3, 4, 5)
    sim = Simulation({"x": step[None]})
    np.testing.assert_array_equal(sim.values(sim["x"].map(changed))[0], changed(step))


def test_xarray_inside_map_keeps_its_own_order_of_axes():
    step = np.arange(24.0).reshape(2, 3, 4)
    sim = Simulation({"x": step[None]})
    chosen = sim["x"].map(lambda a: xr.DataArray(a).isel(dim_0=1, dim_2=[3, 0, 1]).data)
    np.testing.assert_array_equal(sim.values(chosen)[0], step[1][:, [3, 0, 1]])


def test_an_alert_on_a_reduced_transpose_has_its_index_in_the_simulations_order():
    hot = np.zeros((1, 4, 5, 6))
    hot[0, 1, 2, 3] = 9
    sim = Simulation({"x": hot})
    assert sim.values(alert(sim["x"][:, 1:].transpose(0, 3, 2, 1).max(2)))[0].index == (1, 3)


def test_named_axes_pair_by_name_beside_a_field_of_an_alert():
    fired, field = alert(X, above=99)["fired"], DATA[0]
    for other, right in (X.mean("z"), field.mean(axis=1)), (X.coords["r"], R):
        np.testing.assert_allclose(SIM.values(np.where(fired, X, other))[0], right[:, None] * np.ones(6))
    np.testing.assert_allclose(SIM.values(X * fired + X + X.coords["z"])[0], field + Z)
    with pytest.raises(ValueError, match="combine the labelled arrays first"):
        X * fired + X.coords["r"]


@pytest.mark.parametrize(
    "f", [lambda x, r: x * r.copy(), lambda x, r: x * r.cumsum(), lambda x, r: x.isel(r=r > 0.45)]
)
def test_copies_and_masks_of_the_coordinates_never_meet_a_flipped_array_by_position(f):
    assert np.isfinite(SIM.values(f(X, X.coords["r"]))[0]).all()
    with pytest.raises(ValueError, match="coordinates"):
        f(np.flip(X, "r"), X.coords["r"])


@pytest.mark.parametrize("shift", [np.fft.fftshift, np.fft.ifftshift])
def test_shifted_coordinates_stay_on_their_axis(shift):
    found = SIM.values(shift(X, 1) * shift(X.coords["r"]))[0]
    np.testing.assert_allclose(found, shift(DATA[0] * R[:, None], 0))


def test_points_whose_indices_have_different_coordinates_are_refused():
    r, z = (xr.DataArray([4, 1], {"p": names}) for names in (["a", "b"], ["b", "a"]))
    assert list(X.isel(r=r, z=r).coords["p"]) == ["a", "b"]
    with pytest.raises(IndexError, match="do not pair up"):
        X.isel(r=r, z=z)


@pytest.mark.parametrize("r", [xr.DataArray([5, 4, 3, 2, 1, 0], dims="r"), slice(None, None, -1)])
def test_points_along_one_of_the_arrays_own_axes_keep_its_coordinates(r):
    keys = {"r": r, "z": xr.DataArray([0, 1, 2, 0, 1, 2], dims="r")}
    ridge, true = X.isel(keys), xr.DataArray(DATA[0], {"r": R, "z": Z}).isel(keys)
    np.testing.assert_array_equal(ridge.coords["r"], true.r)
    np.testing.assert_array_equal(SIM.values(ridge)[0], true)
    with pytest.raises(ValueError, match="coordinates"):
        ridge * X.coords["r"]


def first(step, _):
    return step


@pytest.mark.parametrize("z", [X.coords["z"], 2 * X.coords["z"], xr.DataArray(Z, {"z": Z}), X[:, 0]])
@pytest.mark.parametrize(
    "call",
    [lambda x, z: x.map(first, z), lambda x, z: x.apply(first, z, shape=(6, 6), dtype=float)],
)
def test_a_function_is_not_given_a_flipped_array_beside_a_line_that_is_not(call, z):
    assert SIM.values(call(X, z)) and SIM.values(call(np.roll(X, 1, 2), z))
    with pytest.raises(ValueError, match="coordinates"):
        call(np.flip(X, "z"), z)


@pytest.mark.parametrize(
    "watched",
    [
        lambda y: y - scan(lambda state, step: (state, 0 * step), 0, y),
        lambda y: y - y.apply(np.zeros_like, shape=(6, 6), dtype=float),
        lambda y: y.labelled(y.labels),
        lambda y: (y - y.map(np.zeros_like)).window(1).mean(1),
        lambda y: np.roll((y - y.map(np.zeros_like)).window(1).mean(1), 1, 2)[:, :, 1:],
    ],
)
def test_an_alert_names_the_true_cell_where_a_rolled_array_meets_a_function_of_itself(watched):
    hot = np.zeros((1, 6, 6))
    hot[0, 1, 4] = 9
    sim = Simulation({"x": hot}, (2, 2))
    (found,) = sim.values(alert(watched(np.fft.fftshift(sim["x"].labelled(X.labels), "z"))))
    assert (found.index, found.is_global) == ((1, 4), (True, True))


@pytest.mark.parametrize(
    "same",
    [
        lambda r: np.interp(x=r, xp=[0, 9], fp=[0, 9]),
        lambda r: np.clip(a=r, a_min=0, a_max=9),
        lambda r: np.emath.sqrt(r * r),
        lambda r: np.gradient(R**2 / 2, r, edge_order=2),
        lambda r: 0 * r + CubicSpline([0, 4, 9], [0, 4, 9])(r),
    ],
)
def test_a_profile_of_the_coordinates_lies_along_their_axis(same):
    np.testing.assert_allclose(SIM.values(X * same(X.coords["r"]))[0], DATA[0] * R[:, None])


@pytest.mark.parametrize("take", [lambda x: x.coords["r"], lambda x: next(iter(x.coords.values()))])
@pytest.mark.parametrize("meet", [np.multiply, lambda x, profile: x.sum((1, 2), where=profile > 0)])
def test_a_plain_profile_is_refused_once_it_may_be_made_of_another_axis_coordinates(take, meet):
    r = tuple(R + np.random.default_rng().random())  # No other test has asked for these.
    x = SIM["x"].labelled(Labels(("r", "z"), {"r": r, "z": tuple(Z)}))
    along_z = SIM.values(meet(x, np.asarray(x.coords["z"])))
    profile = CubicSpline([0, 4, 9], [0, 4, 9])(take(x[:, :]))
    with pytest.raises(ValueError, match="for the last axis, or for 'r'"):
        meet(abs(x), profile)
    np.testing.assert_array_equal(SIM.values(meet(x, Z[None])), along_z)


def test_the_built_in_maths_of_a_square_grid_is_not_taken_for_such_a_profile():
    slopes = np.gradient(X, X.coords["r"], X.coords["z"], axis=(1, 2))
    np.testing.assert_allclose([SIM.values(slope)[0] for slope in slopes], np.gradient(DATA[0], R, Z))
    for f in (
        lambda x: np.gradient(x, Z, axis=2),
        lambda x: np.trapezoid(x, Z, axis=2),
        lambda x: np.average(x, 2, Z),
        lambda x: np.einsum("trz,z->tr", x, Z),
        lambda x: x @ Z,
    ):
        np.testing.assert_allclose(SIM.values(f(X)), f(DATA))


def test_coordinates_count_after_maths_with_a_field_of_an_alert():
    scaled, weights = X * alert(X, above=-99)["fired"], xr.DataArray(Z[::-1], {"z": Z[::-1]})
    np.testing.assert_allclose(SIM.values(2 * scaled * weights)[0], 2 * DATA[0] * Z)
    np.testing.assert_allclose(SIM.values(scaled - np.roll(X, 1, 2))[0], DATA[0] - np.roll(DATA[0], 1, 1))
    with pytest.raises(ValueError, match="coordinates"):
        scaled * np.flip(X, "z")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8018")
def test_a_function_that_looks_at_other_elements_only_for_some_values_is_refused_or_right():
    def centred(block):
        return np.where(block == 50, block - block.mean(), block)

    x = np.array([[10.0, 50, 60, 70, 80, 90]] * 2)
    sim = Simulation({"x": x}, (2,))
    for result in sim.run(sim["x"].map(centred, elementwise=True)):
        assert result.status == "failed" or np.array_equal(result.value, centred(x[0]))
