"""The same code on a virtual array and on a NumPy array gives the same answer."""

from unittest.mock import patch

import dask.array as da
import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import basic_indices

from tailrace.executor.kernels import chains, elementwise
from tailrace.graph.ir import expressions, fields, halo_kernel
from tailrace.protocol.arrays.index_lists import locate
from tests.unit.harness import Simulation, tilings

SHAPE = (7, 9, 4)
DATA = np.random.default_rng(0).normal(size=(3, *SHAPE))
SPLITS = ([1, 4], [5], [3])
WEIGHTS = np.linspace(1, 2, 4)
SPACE = (1, 2, 3)


def laplacian(x):
    return sum(np.roll(x, shift, axis) for shift in (1, -1) for axis in SPACE) - 6 * x


CASES = {
    "arithmetic": lambda x: (2 - x) * x / (1 + x**2) - abs(-x) % 0.3,
    "shared operand": lambda x: (y := x + 1) * (y - 2) + np.real(y) + y,
    "parts by name": lambda x: np.real(val=x) + np.imag(val=x * 2j),
    "comparisons": lambda x: (x > 0) & ~(x >= 1) | (x == x[:, :1]),
    "two outputs": lambda x: np.divmod(x, 0.4)[1] + np.modf(x)[1],
    "ufunc options": lambda x: np.add(x, 1, dtype="float32"),
    "constant": lambda x: WEIGHTS * x + [1, 2, 3, 4] + DATA[:1] + np.float64(2),
    "outer product": lambda x: x[:, :, None, 0, 0] * x[:, None, 1, :, 2],
    "neighbours": lambda x: x[:, 1:] - x[:, :-1],
    "stencil": lambda x: (y := laplacian(x)) + y.var(1)[:, None] + y.max(3)[..., None] + laplacian(y),
    "stencil times a matrix": lambda x: laplacian(x)[:, ::-1] @ np.outer(WEIGHTS, range(5)),
    "mirror": lambda x: x + x[:, ::-1, ::-1],
    "complex": lambda x: ((z := x + 1j * x[:, ::-1]).conj() * z).real + z.imag + np.angle(z),
    "astype": lambda x: (x * 10).astype("int16") // 3,
    "where": lambda x: np.where(x > 0, x, WEIGHTS),
    "clip": lambda x: np.clip(x, -0.5, None) + x.clip(max=x[:, :1]) + x.round(1) + np.ones_like(x),
    "lookup": lambda x: np.interp(x, [-1, 0, 1], [5, 1, 2]) + np.digitize(x, [-1, 0, 1]),
    "transpose": lambda x: x.transpose(0, 3, 1, 2)[:, 1:, ::-2] + 1,
    "moveaxis": lambda x: np.moveaxis(x, 1, -1) + np.swapaxes(np.transpose(x, (0, 2, 1, 3)), 2, 3),
    "flip": lambda x: np.flip(x, (1, 3)),
    "squeeze": lambda x: np.expand_dims(x[:, 2:3].squeeze(1), (1, -1)),
    "reshape": lambda x: x.reshape(x.shape[0], -1)[:, 5:40],
    "reshape across axes": lambda x: x.reshape(-1, 4, 7, 9),
    "clip to a list": lambda x: np.clip(x, a_min=[-1, 0, 0, 1], a_max=None),
    "sum": lambda x: x.sum(axis=(1, 3)),
    "count": lambda x: (x > 0).sum(SPACE) + np.count_nonzero(x > 1, SPACE),
    "sum of integers": lambda x: (x * 3).sum(1, dtype=int),
    "prod": lambda x: np.prod(x, axis=-1),
    "extremes": lambda x: np.amax(x, 1) - x.min(1) + np.ptp(x, 1) + np.maximum.reduce(x, axis=1),
    "any and all": lambda x: (x > 1).any(2) ^ np.all(x > -1, axis=2),
    "standardised": lambda x: (x - x.mean((1, 2), keepdims=True)) / x.std((1, 2), ddof=1, keepdims=True),
    "complex variance": lambda x: np.var(x + 1j * x**2, axis=SPACE),
    "nested reductions": lambda x: np.std(x.max(1)[:, ::2], axis=2).mean(1),
    "nan extremes": lambda x: np.nanmax(y := np.where(x > 1.5, np.nan, x), 2) + np.nanmin(y, 2) + y.max(2),
    "nan moments": lambda x: np.nanmean(y := np.where(x > 1, np.nan, x), (1, 2)) + np.nanstd(y, (1, 2)),
    "argmax": lambda x: x.argmax(2),
    "norm": lambda x: np.linalg.norm(x, axis=(1, 2)),
    "average": lambda x: np.average(x, axis=1, weights=np.arange(7)) + np.average(x, 1, x * x),
    "median": lambda x: np.median(x, axis=(1, 2)) + np.percentile(x, 90, axis=(1, 2)),
    "sort": lambda x: np.sort(x, axis=2)[:, :, -2:],
    "cumsum": lambda x: x.cumsum(axis=1),
    "roll": lambda x: np.roll(x, 2, axis=2) - x,
    "take": lambda x: np.take(x, [5, 0, 5], axis=1),
    "list": lambda x: x[:, [5, -7, 1, 2]][..., np.array([3, 0])] + np.take(x, -1, axis=1)[:, None, :, :2],
    "list beside an integer": lambda x: x[:, None, 2, [1, 7]] + x[..., range(2), -1][:, None, :2, :1],
    "mask of one axis": lambda x: x[..., WEIGHTS > 1.2],
    "roll of two axes": lambda x: np.roll(x, -1, axis=(1, 2)) + np.roll(x, (3, 1), axis=(2, 3)),
    "pad": lambda x: np.pad(np.pad(x, [(0, 0), (2, 1), (0, 0), (0, 3)], "wrap"), [(0, 0), *[(1, 0)] * 3]),
    "wide pad": lambda x: (
        np.pad(x, [(0, 0), (0, 0), (0, 0), (9, 6)], "reflect")
        + np.pad(x, [(0, 0), (0, 0), (0, 0), (6, 9)], "reflect", reflect_type="odd")
    ),
    "nan sums": lambda x: np.nansum(y := np.where(x > 0, np.nan, x), 3) + np.nanprod(y, 3, out=None),
    "too few for nanvar": lambda x: np.nanvar(np.where(x > 0, np.nan, x), 3, ddof=2),
    "higher moments": lambda x: (x**3).mean(1) + (x**4).max(1),
    "overwrite_input": lambda x: np.median(x[..., :2] + 0, 3, overwrite_input=True),
    "repeat": lambda x: x.copy().repeat(2, axis=2),
    "select": lambda x: np.select([x > 1, x > 0], [np.polyval([1, 2, 3], x), -x], 7),
    "einsum": lambda x: np.einsum("trpz,zr,tqpz->tqr", x, DATA[0, :, 0].T, x[:, :2]),
    "einsum without a sum": lambda x: np.einsum("z,trpz->tzrp", WEIGHTS, x),
    "vecdot": lambda x: np.vecdot(x + 1j * x**2, x) + np.vecdot(WEIGHTS, x),
    "small integers": lambda x: np.average((x * 30).astype("i1"), 3, np.array([3, 4, 5, 6], "i1")),
    "product of booleans": lambda x: (x > 0) @ (WEIGHTS > 1.5),
    "diff": lambda x: np.diff(x, 2, axis=2),
    "trapezoid": lambda x: np.trapezoid(x, np.arange(9) ** 2, axis=2) + np.trapezoid(x, dx=0.5, axis=2),
    "gradient": lambda x: np.gradient(x, 0.5, axis=1, edge_order=2) + np.gradient(x, axis=(2, 3))[1],
    "uneven gradient": lambda x: np.gradient(x, np.arange(9.0) ** 2, axis=2),
    "rfft": lambda x: np.fft.irfft(np.fft.rfft(x, axis=2)[:, :, :3], 9, axis=2),
    "fft2": lambda x: np.fft.fftshift(np.fft.fft2(x), axes=2)[:, ::-3],
    "fftn": lambda x: np.fft.fftn(x, axes=SPACE),
    "rfftn": lambda x: np.fft.rfftn(x, s=(3, 8), axes=(3, 1), norm="ortho"),
    "irfft2": lambda x: np.fft.irfft2(np.fft.ifft2(x, axes=(1, 2))),
    "stack": lambda x: np.stack([x, np.concatenate([x[:, 3:], -x[:, :3]], axis=1)], axis=-1),
    "matmul": lambda x: x @ WEIGHTS + (x @ np.outer(WEIGHTS, [1, 2]))[..., 1] + x.dot(WEIGHTS),
}


def check(sim, f, **options):
    virtual, expected = f(sim["x"]), f(sim.arrays["x"])
    assert (virtual.shape[1:], virtual.dtype) == (expected.shape[1:], expected.dtype)
    values = np.array(sim.values(virtual, **options))
    assert values.dtype == expected.dtype
    np.testing.assert_allclose(values, expected, rtol=1e-10, atol=1e-12)


@pytest.mark.filterwarnings("ignore:Degrees of freedom")
@pytest.mark.parametrize("name", CASES)
def test_functions(name):
    check(Simulation({"x": DATA}, SPLITS), CASES[name], workers=3, seed=0)


@pytest.mark.filterwarnings("ignore:Degrees of freedom")
@pytest.mark.parametrize("name", CASES)
def test_functions_in_small_tiles_of_fortran_pieces(name, monkeypatch):
    monkeypatch.setattr(elementwise, "TILE_ELEMENTS", 5)
    monkeypatch.setattr(elementwise, "MERGE_ELEMENTS", 6)
    monkeypatch.setattr(fields, "JOIN_BYTES", 64)
    monkeypatch.setattr(expressions, "SLIVER", 1)
    monkeypatch.setattr(halo_kernel, "SLAB_ELEMENTS", 12)
    check(Simulation({"x": DATA}, (2, 2), order="F"), CASES[name], fragment=True)


@pytest.mark.parametrize("dtype", ["bool", "int8", "uint16", "int64", "float64", "complex128"])
@pytest.mark.parametrize("name", ["sum", "mean", "var", "max", "any"])
def test_reductions_of_each_type(dtype, name):
    sim = Simulation({"x": abs(DATA * 40).astype(dtype)}, SPLITS)
    check(sim, lambda x: getattr(x, name)(axis=(1, 2)))


def test_an_array_with_no_spatial_axes():
    check(Simulation({"x": np.arange(3.0)}, ()), lambda x: x * 2 + x.var(axis=()))


def test_in_place_operators_rebind():
    sim = Simulation({"x": DATA})
    x = y = sim["x"]
    y += 1
    np.testing.assert_array_equal(sim.values(y - x), DATA + 1 - DATA)


def indices(shape):
    return basic_indices(shape, allow_newaxis=True).map(lambda key: (slice(None), *np.index_exp[key]))


@settings(max_examples=150, deadline=None)
@given(tilings(SHAPE), st.data(), st.booleans(), st.sampled_from("CF"))
def test_slices_read_exactly_their_elements(blocks, data, fragment, order):
    sim = Simulation({"x": DATA}, {"x": blocks}, order=order)
    first = data.draw(indices(SHAPE))
    second = data.draw(indices(DATA[first].shape[1:]))
    assume(DATA[first][second].size)
    check(sim, lambda x: np.exp(x[first] * 2)[second], fragment=fragment, seed=1)

    numbers = np.arange(DATA[0].size).reshape(1, *SHAPE)
    taken = numbers[first][second][0]
    x = sim["x"][first]
    sliced = ((x - x.lag(1)) / (x.time - x.time.lag(1)))[second]
    assert np.array_equal(sim.mask(sliced, "x"), np.isin(numbers[0], taken))
    for position, number in np.ndenumerate(taken):
        assert numbers[0][sliced.origin.locate(position)] == number


@settings(max_examples=60, deadline=None)
@given(
    tilings(SHAPE), st.lists(st.tuples(*[st.integers(0, 1)] * 3, st.integers(1, 2)), min_size=2, max_size=5)
)
def test_a_stencil_reads_each_of_its_elements_once(blocks, taps):
    sim = Simulation({"x": DATA}, {"x": blocks})
    keys = [np.s_[:, i : i + 5, j : j + 4 * stride : stride, k : k + 2] for i, j, k, stride in taps]
    expected = np.zeros((1, *SHAPE))
    for key in keys:
        expected[key] = 1
    np.testing.assert_array_equal(sim.mask(sum(sim["x"][key] for key in keys), "x"), expected[0])
    check(sim, lambda x: sum(x[key] for key in keys))


@settings(max_examples=40, deadline=None)
@given(tilings(SHAPE), tilings(SHAPE), st.sets(st.sampled_from(SPACE)).map(tuple))
def test_arrays_on_different_grids_combine(these, those, axes):
    sim = Simulation({"n": DATA, "v": DATA[::-1]}, {"n": these, "v": those})
    flux = (sim["n"] * sim["v"][:, ::-1]).var(axes)
    np.testing.assert_allclose(sim.values(flux, seed=2), (DATA * DATA[::-1, ::-1]).var(axes), atol=1e-12)


DENSITY = (3e19 * (1 + 1e-3 * np.random.default_rng(1).normal(size=(2, 64, 64, 40)))).astype("float32")


@pytest.mark.parametrize(
    "f",
    [
        lambda n: n.sum(SPACE),
        lambda n: n.var(SPACE),
        lambda n: n.std(1),
        lambda n: (n * n).mean(SPACE) - n.mean(SPACE) ** 2,
        lambda n: np.sqrt(n**2 + n[:, ::-1] ** 2).mean(3),
        lambda n: (n - n.mean(SPACE, keepdims=True)).max(SPACE),
        lambda n: np.linalg.norm(n, axis=(1, 2)),
        lambda n: np.linalg.norm(n * n, axis=(1, 2)),
        lambda n: np.real((z := n + 1j * n[:, ::-1]) * z.conj()).mean(SPACE) + (z * z).imag.sum(SPACE),
        lambda n: np.nanvar(n, axis=SPACE),
        lambda n: (n * n).max(SPACE) + np.nanmin(n**2, SPACE),
        lambda n: np.nanmean(np.where(n > 3e19, n * n, np.nan), axis=SPACE),
        lambda n: np.average(n * n, 3, np.arange(40.0)),
    ],
)
def test_float32_densities_neither_overflow_nor_lose_fluctuations(f):
    sim = Simulation({"n": DENSITY}, (2,))
    np.testing.assert_allclose(sim.values(f(sim["n"])), f(DENSITY.astype(float)), rtol=1e-7)


def test_the_extreme_of_a_product_is_one_of_its_float32_elements():
    sim = Simulation({"x": DATA.astype("f4")}, SPLITS)
    square = sim["x"] * sim["x"]
    assert sim.values((square == square.max(SPACE, keepdims=True)).sum(SPACE)) == [1, 1, 1]


@pytest.mark.parametrize("root", [np.sqrt, lambda y: y**0.5])
def test_what_cancels_in_float32_has_a_root_under_a_sum(root):
    def f(x):
        return root(x * x - (x * x).min(1, keepdims=True)).mean(SPACE)

    sim = Simulation({"x": DATA.astype("f4")}, SPLITS)
    np.testing.assert_allclose(sim.values(f(sim["x"])), f(sim.arrays["x"]), rtol=1e-4)


@pytest.mark.parametrize(
    "f",
    [
        lambda x, mesh: np.average(x, 1, mesh[0]),
        lambda x, mesh: np.average(x, (3, 1), mesh),
        lambda x, mesh: x * mesh[None, :, None],
        lambda x, mesh: x + np.argmax(mesh > 1.1) + np.roll(mesh, 5) + mesh.cumsum()[-1],
    ],
)
def test_a_static_array_acts_as_a_numpy_array(f):
    cube, mesh = DATA[:, :4, :4], np.roll(1 + np.arange(16.0).reshape(4, 4) ** 2 / 90, 1, 1)
    sim = Simulation({"x": cube, "mesh": mesh}, (2, 2), static={"mesh"})
    np.testing.assert_allclose(sim.values(f(sim["x"], sim["mesh"])), f(cube, mesh))


def test_a_median_is_written_without_trying_it_on_a_whole_field():
    sim = Simulation({"x": np.broadcast_to(np.float32(0), (1, 2**15, 2**15, 2**15))})
    assert np.median(sim["x"], SPACE).shape[1:] == ()


@pytest.mark.parametrize("arranged", [np.sort, np.unique, lambda nodes: nodes])
def test_a_long_list_takes_one_read_of_each_piece_and_only_its_elements(arranged):
    rng = np.random.default_rng(0)
    nodes = arranged(np.r_[rng.integers(100, 9000, 3000), rng.integers(30_000, 35_000, 3000)])
    sim = Simulation({"x": rng.normal(size=(2, 40_000, 3))}, ([5000, 38_000], 2))
    for f in (lambda x: x[:, nodes], lambda x: (2 * x[:, list(nodes - 40_000)])[:, 7::3, 1].max(axis=1)):
        np.testing.assert_array_equal(sim.values(f(sim["x"])), f(sim.arrays["x"]))
    assert np.array_equal(sim.mask(sim["x"][:, nodes], "x").T, [np.isin(range(40_000), nodes)] * 3)
    assert sum(map(len, sim.compile(sim["x"][:, nodes]).reads.values())) == 2 * 2


@pytest.mark.parametrize("splits", [(1,), (500,)])
def test_a_long_sparse_list_reads_only_its_elements_however_the_mesh_is_divided(splits):
    """The first 100th of the mesh has all of them, as a few ranks have all of a boundary."""
    nodes = np.cumsum(np.random.default_rng(0).integers(1025, 1100, 2000))
    sim = Simulation({"x": np.broadcast_to(0.0, (1, 100 * nodes[-1]))}, splits)
    spec, whole = sim.compile(sim["x"][:, nodes]), ((0, 100 * nodes[-1], 1),)
    keys = [locate(x.box, x.lists, spec.index_lists, whole) for own in spec.reads.values() for x in own]
    assert np.array_equal(np.r_[*(key for (key,) in keys)], nodes)


@pytest.mark.parametrize("key", [slice(None, None, 2), slice(1, None, 3), slice(None, None, -2)])
def test_a_stride_may_take_a_cell_that_is_one_element_wide(key):
    """Ranges of one element are equal whatever their strides, though their ends differ."""
    sim = Simulation({"x": DATA[:, :6, :2, 0].reshape(3, 12)}, (6,))
    for f in (lambda x: x.reshape(-1, 6, 2)[:, key], lambda x: np.roll(x, 2, 1).reshape(-1, 6, 2)[:, key]):
        np.testing.assert_array_equal(sim.values(f(sim["x"])), f(sim.arrays["x"]))


def test_a_list_reads_only_its_elements():
    sim = Simulation({"x": DATA}, SPLITS)
    expected = np.zeros(SHAPE)
    expected[[6, 2, 3], 4] = 1
    np.testing.assert_array_equal(sim.mask(sim["x"][:, [6, 2, 3], 4], "x"), expected)


@pytest.mark.parametrize(
    ("f", "way_out"),
    [
        (lambda x: x[:, [1, 2], :, 0], "two steps"),
        (lambda x: x[:, [1, 2], :, [1, 2]], "np.moveaxis"),
        (lambda x: x[[1, 2]], "time axis"),
        (lambda x: x[..., [True, False]], "2 elements, and its axis has 4"),
        (lambda x: x[:, []], "one or more"),
        (lambda x: np.pad(x, 1), "time axis"),
        (lambda x: np.einsum("trpz->rpz", x), "time must be the first"),
        (lambda x: np.einsum("trpz,t->tr", x, np.ones(3)), "time must be the first"),
        (lambda x: np.percentile(x, [5, 95], axis=1), "np.stack"),
        (lambda x: np.sqrt(x, where=x > 0), "np.where"),
        (lambda x: np.clip(x, 0, 1, out=x), "name the result"),
        (lambda x: np.round(x, 0, x), "name the result"),
        (lambda x: np.nan_to_num(x, copy=False), "name the result"),
        (lambda x: x.__setitem__(x < 0, 0), "name the result"),
        (lambda x: x * np.ma.masked_less(WEIGHTS, 1.5), "filled"),
        (lambda x: np.zeros_like(x, shape=1), r"np.zeros_like cannot honour this `shape`.*x.apply"),
        (lambda x: np.concatenate([x, x[:, 1:]], axis=2), "equal except on axis 2"),
    ],
)
def test_what_numpy_would_read_otherwise_is_refused(f, way_out):
    with pytest.raises((IndexError, TypeError, ValueError), match=way_out):
        f(Simulation({"x": DATA})["x"])


def test_a_transform_of_every_axis_is_not_gathered_on_one_worker():
    sim = Simulation({"x": np.broadcast_to(np.float32(0), (1, 512, 512, 512))}, (4, 4, 2))
    peak = abs(np.fft.fftn(sim["x"], axes=SPACE)).max(SPACE)
    assert max(sim.compile(peak).scratch_bytes.values()) < 8 * 512**3 / 4


@pytest.mark.parametrize(
    ("f", "pieces"),
    [
        (laplacian, 0.2),
        (lambda x: laplacian(laplacian(x)), 1.4),
        (lambda x: x + np.roll(x, 1, SPACE), 0.2),
    ],
)
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_a_stencil_keeps_each_piece_in_one_chunk_and_moves_only_borders(f, pieces, dtype):
    """Pieces count in the type of the maximum, which is float64 behind a float32 product."""
    sim = Simulation({"x": np.broadcast_to(dtype(0), (1, 96, 96, 96))}, (3, 3, 3))
    assert "chunks: 27>" in repr(f(sim["x"]))
    peak = f(sim["x"]).max(SPACE)
    assert max(sim.compile(peak).scratch_bytes.values()) < pieces * peak.dtype.itemsize * 32**3


def test_automatic_chunks_stay_near_the_size_of_a_piece():
    sim = Simulation({"x": np.broadcast_to(np.float32(0), (1, 256, 256, 256))}, (8,))
    lines = sim["x"].map(lambda step: step.rechunk({0: -1, 1: "auto"}).cumsum(0).max())
    assert max(sim.compile(lines).scratch_bytes.values()) <= 2 * 4 * 256**3 // 8


def test_a_comparison_under_a_sum_sees_float32_values():
    sim = Simulation({"x": np.full((1, 6), 0.1, "float32")})
    x = sim["x"]
    assert sim.values((x * (x * 3 == np.float32(0.1) * 3) * (x <= 0.1)).sum(1)) == [pytest.approx(0.6)]


@pytest.mark.parametrize(
    ("f", "way_out"),
    [
        (lambda x: x.map_blocks(lambda block: block[:1]) + x, "`chunks`"),
        (lambda x: x.map_blocks(np.sum, dtype=float), "`drop_axis`"),
        (lambda x: x.map(lambda step: da.ma.masked_less(step, 0)).max(1), "da.ma.filled"),
        (lambda x: 2 * x.map_blocks(np.emath.sqrt), "do not fit float64"),
        (lambda x: x.map(lambda a: a if (a < 0).any() else 0, elementwise=True), "do not fit int64"),
    ],
)
def test_blocks_that_would_be_misread_fail_the_step(f, way_out):
    sim = Simulation({"x": DATA}, SPLITS)
    assert all(way_out in result.reason for result in sim.run(f(sim["x"])))


@pytest.mark.parametrize("dtype", ["int8", "uint8", "int64", "bool"])
def test_a_mean_in_integers_wraps_and_truncates_as_in_numpy(dtype):
    check(Simulation({"x": (DATA * 40).astype("i2")}, SPLITS), lambda x: x.mean((1, 2), dtype=dtype))


@pytest.mark.parametrize("function", [np.var, np.std, np.nanvar, np.nanstd])
@pytest.mark.parametrize(("given", "asked"), [("i2", "i8"), ("f8", "i8"), ("c16", "f8")])
def test_a_variance_about_a_truncated_mean_is_refused(function, given, asked):
    with pytest.raises(TypeError, match="leave `dtype` out"):
        function(Simulation({"x": DATA.astype(given)})["x"], axis=1, dtype=asked)


def test_published_blocks_keep_the_type_that_they_have():
    sim = Simulation({"x": DATA}, SPLITS)
    np.testing.assert_array_equal(sim.values(sim["x"].map_blocks(np.emath.sqrt)), np.emath.sqrt(DATA))


def test_an_elementwise_function_may_treat_one_number_as_a_whole():
    sim = Simulation({"x": DATA}, SPLITS)
    x = sim["x"]
    scaled = x.map(lambda a, peak: a / peak.max(), x.max(SPACE), elementwise=True)
    np.testing.assert_array_equal(sim.values(scaled), DATA / DATA.max(SPACE, keepdims=True))
    wave = x.map(lambda a, t: np.sin(t), x.time, elementwise=True)
    np.testing.assert_array_equal(sim.values(wave.min(SPACE)), np.sin([0, 1, 2]))


@pytest.mark.parametrize(
    "function",
    [
        np.sum,
        np.min,
        np.median,
        np.sort,
        np.flipud,
        lambda a: a.cumsum(0),
        lambda a: np.roll(a, 1, 1),
        lambda a: 1e-20 * (a - a.mean(0)),
        lambda a: np.where(a < 0, a.mean(), a),
    ],
)
def test_a_function_that_looks_along_any_axis_is_not_taken_for_elementwise(function):
    with pytest.raises(ValueError, match="not elementwise"):
        Simulation({"x": DATA})["x"].map(function, elementwise=True)


def test_copying_a_callable_leaves_its_class_alone():
    class Double:
        def __call__(self, block):
            return 2 * block

    method = Double.__call__
    Simulation({"x": DATA})["x"].map(Double(), elementwise=True)
    assert Double.__call__ is method


@settings(max_examples=100, deadline=None)
@given(st.data(), st.sampled_from(["f4", "f8"]), st.sampled_from("CF"), st.sampled_from([50, 1 << 16]))
def test_fused_arithmetic_equals_numpy_to_the_bit(data, dtype, order, tile_elements):
    sim = Simulation({"x": DATA.astype(dtype)}, (2,), order=order)
    terms = [
        (f(sim["x"]), f(sim.arrays["x"]))
        for f in (
            lambda x: x[:, ::-1],
            lambda x: x[:, :1],
            lambda x: x.max(SPACE, keepdims=True),
            lambda x: x.astype("f4"),
            lambda x: x,
        )
    ]
    arithmetic = [f for f in chains.FUNCTIONS if {"f->f", "ff->f"} & {*getattr(f, "types", ())}]
    ufuncs = st.sampled_from([*arithmetic, np.positive, np.floor])
    with np.errstate(all="ignore"), patch.object(elementwise, "TILE_ELEMENTS", tile_elements):
        for ufunc in data.draw(st.lists(ufuncs, min_size=1, max_size=40)):
            other = data.draw(st.sampled_from([(0.3, 0.3), (2, 2), (np.float32(0.7),) * 2, *terms]))
            operands = data.draw(st.permutations([terms[-1], other])) if ufunc.nin == 2 else terms[-1:]
            terms.append(tuple(ufunc(*side) for side in zip(*operands, strict=True)))
        virtual, expected = terms[-1]
        np.testing.assert_array_equal(sim.values(virtual), expected, strict=True)
        np.testing.assert_array_equal(sim.values((+virtual).max(SPACE)), expected.max(SPACE), strict=True)
        np.testing.assert_array_equal(sim.values((+virtual).min(1)), expected.min(1), strict=True)


def test_arithmetic_too_long_for_one_chain():
    check(Simulation({"x": DATA}, SPLITS), lambda x: sum(n * x for n in range(60)))


@pytest.mark.parametrize("dtype", ["f2", "f4", "f8"])
@pytest.mark.parametrize("bins", [np.linspace(-1, 1, 21), [-np.inf, -0.3, 0, 0, 0.1, np.inf], [-1, 0, 2], 20])
def test_a_histogram_in_dask_counts_as_numpy_does(dtype, bins):
    x = np.random.default_rng(0).normal(size=(1, 30, 20)).round(1).astype(dtype)
    x[0, 0, :3] = np.nan, np.inf, -np.inf
    sim = Simulation({"x": x}, (2, 2), order="F")
    for chosen in (lambda step: step[:, ::2]), (lambda step: step[step > 2.5]):
        counts = sim["x"].map(lambda step, chosen=chosen: da.histogram(chosen(step), bins, (-1, 1))[0])
        expected = np.histogram(chosen(x[0]), bins, (-1, 1))[0]
        np.testing.assert_array_equal(sim.values(counts)[0], expected, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(
    "f", [lambda x: x * 2 + 1, lambda x: (x * x).sum(axis=1), lambda x: np.gradient(x, axis=1)]
)
def test_arithmetic_on_an_array_from_ctypes_whose_type_spells_out_its_byte_order(dtype, f):
    def through_ctypes(step):
        return np.ctypeslib.as_array(np.ctypeslib.as_ctypes(step.copy()))

    x = np.random.default_rng(0).integers(9, size=(1, 400, 400)).astype(dtype)
    sim = Simulation({"x": x})
    returned = sim["x"].apply(through_ctypes, shape=x.shape[1:], dtype=dtype)
    np.testing.assert_array_equal(sim.values(f(returned)), f(x))


def test_a_sum_over_fortran_blocks_has_the_same_bits_however_other_jobs_cut_the_pieces():
    x, y = np.random.default_rng(0).normal(size=(2, 1, 20, 30, 40))
    sim = Simulation({"x": x, "y": y}, {"x": (2, 1), "y": (1, 2)}, order="F")
    for axes in 1, 3, (1, 2):
        total = np.maximum(np.roll(sim["x"], 3, 2), sim["y"]).sum(axes)
        np.testing.assert_array_equal(sim.values(total, fragment=True), sim.values(total))
