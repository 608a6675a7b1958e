"""The kernels against plain NumPy, on every instruction set that this processor has."""

import itertools

import numpy as np
import pytest

from tailrace.analyses.peaks import Levels
from tailrace.executor.kernels.chains import Chain, identity
from tailrace.executor.kernels.chunkwise import Search
from tailrace.executor.kernels.gradients import Slopes
from tailrace.executor.kernels.reducers import Fold, Variance
from tailrace.executor.kernels.samples.moments import merge_moments, piece_moments, scatter_kernel
from tailrace.executor.kernels.samples.statistics import Histogram
from tailrace.executor.kernels.tiles import tiles
from tailrace.simd import _native
from tailrace.simd.binding import OperandLayout
from tests.unit.processors import LANES, limited_to

pytestmark = pytest.mark.filterwarnings("error")


def unaligned(array):
    moved = np.ndarray(array.shape, array.dtype, np.empty(array.nbytes + 1, np.uint8), offset=1)
    moved[...] = array
    return moved


LAYOUTS = {
    "C": np.ascontiguousarray,
    "Fortran": np.asfortranarray,
    "strided": lambda array: np.repeat(array, 2, axis=-1)[..., ::2],
    "reversed": lambda array: np.flip(np.flip(array).copy()),
    "unaligned": unaligned,
}
layouts = pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)


@pytest.fixture(autouse=True, params=LANES)
def lanes(request):
    with limited_to(request.param):
        yield


@pytest.fixture
def rng():
    return np.random.default_rng(7)


EVERY_OPERATION = (
    (np.subtract, (0, 1)),
    (np.divide, (3, 2)),
    (np.absolute, (4,)),
    (np.square, (1,)),
    (np.negative, (6,)),
    (np.multiply, (2, 7)),
    (np.sqrt, (5,)),
    (np.add, (9, 8)),
    (np.maximum, (10, 3)),
    (np.minimum, (11, 5)),
)
DOUBLE = np.dtype(float)


def every_operation(a, b):
    size = abs((a - b) / 0.3)
    return np.minimum(np.maximum(np.sqrt(size) + 0.3 * -(b * b), a - b), size)


def subsets(ndim):
    return [axes for count in range(ndim + 1) for axes in itertools.combinations(range(ndim), count)]


@layouts
@pytest.mark.parametrize(
    "lanes", [16, *(pytest.param(lanes, marks=pytest.mark.slow) for lanes in LANES[1:])], indirect=True
)
@pytest.mark.parametrize(("given", "dtype"), [("f4", "f4"), ("f4", "f8"), ("f8", "f8"), ("f8", "f4")])
@pytest.mark.parametrize("shape", [(1,), (256,), (3, 31, 17), (100, 3), (40_001,)])
def test_a_chain_equals_numpy_however_it_is_broadcast_and_reduced(rng, layout, given, dtype, shape):
    chain, a = Chain(3, EVERY_OPERATION, np.dtype(dtype)), rng.normal(size=shape).astype(given)
    for flat in subsets(len(shape)):
        b = rng.normal(size=shape).astype(given).max(flat, keepdims=True)
        expected, operands = every_operation(a.astype(dtype), b.astype(dtype)), (layout(a), b, 0.3)
        np.testing.assert_array_equal(chain(*operands), expected, strict=True)
        for axes in subsets(len(shape)):
            for ufunc in np.minimum, np.maximum:
                fold = Fold(axes, ufunc, chain.dtype)
                np.testing.assert_array_equal(
                    chain.reduce(fold, *operands), fold.start(expected), strict=True
                )
            total, variance = Fold(axes, np.add, DOUBLE), Variance(axes, DOUBLE, 0)
            for reducer in total, variance:
                found = chain.reduce(reducer, *operands)
                np.testing.assert_allclose(found, reducer.start(expected), 1e-13, 1e-12, strict=True)
            found = identity(chain.dtype).reduce(variance, layout(expected))
            np.testing.assert_allclose(found, variance.start(expected), 1e-13, 1e-12, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("axes", subsets(3))
def test_a_sum_has_the_same_bits_in_a_part_of_a_larger_piece(rng, dtype, axes):
    piece, fold = np.exp(9 * rng.normal(size=(9, 60, 150))).astype(dtype), Fold(axes, np.add, DOUBLE)
    for part in piece[1:, 2:, 3:], piece[:, ::2], piece[..., ::3], piece.T[5:], unaligned(piece):
        sums = [identity(piece.dtype).reduce(fold, values) for values in (part, part.copy("K"))]
        np.testing.assert_array_equal(*sums)


@pytest.mark.parametrize("step", [0, 1, 1e6])
def test_a_variance_keeps_its_digits_however_far_the_first_values_are_from_the_mean(rng, step):
    fluctuations = np.round(1024 * rng.normal(size=16_000)) / 1024 + step * (np.arange(16_000) < 1000)
    variance = Variance((0,), DOUBLE, 0)
    found = variance.finish(identity(DOUBLE).reduce(variance, 1e12 + fluctuations))
    assert found[0] == pytest.approx(fluctuations.var(), rel=3e-14)


@pytest.mark.parametrize("odd", [0.1, 1e200, np.inf, np.nan])
@pytest.mark.parametrize("place", [0, -1])
@np.errstate(all="ignore")
def test_the_variance_of_a_constant_with_one_odd_value_is_numpys(odd, place):
    values, variance = np.full(700, 0.1), Variance((0,), DOUBLE, 0)
    values[place] = odd
    found = variance.finish(identity(DOUBLE).reduce(variance, values))
    np.testing.assert_allclose(np.sqrt(found), values.std(), atol=1e-16)


def test_a_long_sum_keeps_its_digits():
    total = identity(DOUBLE).reduce(Fold((0,), np.add, DOUBLE), np.broadcast_to(0.1, 10**7))
    assert total[0] == pytest.approx(1e6, rel=3e-14)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("odd", [np.nan, -np.nan, np.inf, -np.inf, 1e-42, -9])
@pytest.mark.parametrize("place", [0, 127, 128, 299])
def test_a_chain_finds_one_odd_value_anywhere(dtype, odd, place):
    values = np.ones((3, 100), dtype)
    values.flat[place] = odd
    for ufunc in np.minimum, np.maximum, np.add:
        for slots in (0, 1), (1, 0):
            np.testing.assert_array_equal(
                Chain(2, ((ufunc, slots),), values.dtype)(values, 0), ufunc(values, 0)
            )
        for axes in subsets(2):
            fold = Fold(axes, ufunc, DOUBLE if ufunc is np.add else values.dtype)
            np.testing.assert_array_equal(identity(values.dtype).reduce(fold, values), fold.start(values))


@pytest.mark.parametrize(("value", "trouble"), [(3e19, "over"), (3e-29, "under")])
def test_a_chain_reports_leaving_its_range_as_numpy_is_told_to(value, trouble):
    square = Chain(1, ((np.square, (0,)),), np.dtype("f4"))
    with np.errstate(**{trouble: "raise"}), pytest.raises(FloatingPointError, match=trouble):
        square(np.full(300, value, "f4"))


def naive_search(piece, above, below):
    beyond = ~np.isfinite(piece)
    if above is not None:
        beyond |= piece > above
    if below is not None:
        beyond |= piece < below
    values = piece.astype(float)
    if above is None and below is None:
        alarm = abs(values)
    else:
        excess = [sign * (values - level) for sign, level in ((1, above), (-1, below)) if level is not None]
        alarm = np.max(excess, axis=0)
    index = np.unravel_index(np.where(np.isinf(values), np.inf, alarm).argmax(), piece.shape)
    return beyond.sum(), values[index], index


@layouts
@pytest.mark.parametrize("dtype", ["f2", "f4", "f8", ">f4", "i2", "i8", "u1", "?"])
def test_search_equals_numpy(rng, layout, dtype):
    specials = [[], [np.inf], [-np.inf, np.inf], [np.inf, np.nan, -np.nan]] if "f" in dtype else [[]]
    levels = [(2.1, None), (None, 0), (1.5, -1), (None, None)]
    for shape, special, (above, below) in itertools.product([(1,), (9, 31, 17)], specials, levels):
        piece = (rng.normal(size=shape) * 2).round(rng.integers(4))
        piece = (abs(piece) if dtype == "u1" else piece).astype(dtype)
        piece.flat[rng.integers(piece.size, size=len(special))] = special
        found = Levels.over(piece.dtype, above, below).search(layout(piece), (0,) * piece.ndim)
        np.testing.assert_equal(tuple(found), naive_search(piece, above, below))


def test_search_adds_the_start_across_tiles():
    piece = np.zeros((3, 300, 400), np.int32)
    piece[2, 299, 5] = piece[1, 200, 7] = 9
    assert Levels.over(piece.dtype, 1, None).search(piece, (10, 20, 30)) == (2, 9, (11, 220, 37))


def test_a_level_beyond_the_type_still_catches_infinity():
    piece = np.array([1, np.inf, 3e38], np.float32)
    assert Levels.over(piece.dtype, 1e300, None).search(piece, (0,)) == (1, np.inf, (1,))


def assert_moments(found, rows, tolerance):
    rows = rows.astype(complex if rows.dtype.kind == "c" else float)
    centred = rows - rows.mean(axis=0)
    scatter = centred.conj().T @ centred
    assert found.samples == len(rows)
    spread = abs(centred).max()
    np.testing.assert_allclose(found.table[0], rows.mean(axis=0), rtol=1e-13, atol=tolerance * spread)
    np.testing.assert_allclose(found.table[1:], scatter, rtol=0, atol=tolerance * abs(scatter).max())


@layouts
@pytest.mark.parametrize("dtype", ["f4", "f8", "c8", "u1", "?"])
@pytest.mark.parametrize("axes", [(0,), (1,), (2,), (0, 2), (2, 0)])
def test_moments_equal_numpy(rng, layout, dtype, axes):
    piece = rng.integers(0, 9, (5, 67, 19)) * (1 + (1j * rng.random((5, 67, 19)) if dtype == "c8" else 0))
    piece = piece.astype(dtype)
    rows = np.moveaxis(piece, axes, range(-len(axes), 0))
    rows = rows.reshape(-1, np.prod(rows.shape[-len(axes) :]))
    assert_moments(piece_moments(layout(piece), axes, 1), rows, 1e-6 if dtype == "f4" else 1e-12)


@pytest.mark.parametrize(("dtype", "tolerance"), [("f4", 2e-6), ("f8", 1e-13)])
def test_moments_of_every_width_and_height(rng, dtype, tolerance):
    for height, width in itertools.product([1, 2, 127, 128, 129, 257], [*range(1, 35), 63, 64, 65, 113]):
        rows = rng.normal(size=(height, width)).astype(dtype)
        assert_moments(piece_moments(rows, (1,), 1), rows, tolerance)


@layouts
@pytest.mark.parametrize("width", [3, 16, 37])
def test_weak_directions_of_float32_are_multiplied_in_float64(rng, layout, width):
    rows = (rng.normal(size=(300, 3)) * [1, 0.1, 1e-4] @ rng.normal(size=(3, width))).astype("f4")
    assert_moments(piece_moments(layout(rows), (1,), 3), rows, 1e-13)


@pytest.mark.parametrize("unit", [1e-38, 1e-19, 1, 1e19, 3e38])
def test_small_fluctuations_survive_any_unit(rng, unit):
    rows = (unit * (1 + 1e-3 * rng.normal(size=(5000, 24)))).astype("f4")
    assert not scatter_kernel(OperandLayout.of(rows), (1,), 24).run(rows, np.empty((25, 24)))
    assert_moments(piece_moments(rows, (1,), 1), rows, 1e-6)


def test_small_features_survive_a_large_constant_one(rng):
    rows = (1e-9 * rng.normal(size=(500, 6))).astype("f4")
    rows[:, 2] = 2.0**63
    assert_moments(piece_moments(rows, (1,), 1), rows, 1e-6)


@pytest.mark.parametrize(("background", "spike"), [(0, 1e-30), (0, 1e30), (1e-10, 1e30)])
@pytest.mark.parametrize("row", [0, 1234])
def test_a_lone_spike_is_measured(background, spike, row):
    rows = np.full((5000, 8), background, "f4")
    rows[row, 3] = spike
    assert_moments(piece_moments(rows, (1,), 1), rows, 1e-6)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_a_constant_has_no_scatter_and_nan_shows(dtype):
    rows = np.full((3001, 5), 1.1e19, dtype)
    part = piece_moments(rows, (1,), 1)
    assert not merge_moments(part, part, part).table[1:].any()
    for bad in np.nan, np.inf:
        rows[2000, 2] = bad
        assert not np.isfinite(merge_moments(part, piece_moments(rows, (1,), 1)).table[1:].trace())


def test_merged_moments_equal_those_of_the_whole(rng):
    rows = 1e6 + rng.normal(size=(900, 6)).cumsum(axis=0)
    parts = [piece_moments(part, (1,), 1) for part in np.split(rows, [0, 1, 40, 500])]
    assert_moments(merge_moments(*parts), rows, 1e-9)


@pytest.mark.parametrize("features", [1, 33, 5001])
@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("weighted", [False, True])
def test_projection_equals_numpy(rng, features, dtype, weighted):
    basis = [(1000 * rng.normal(size=features)).astype(kind) for kind in ("i2", "i4")]
    sample, *fields = [(5 + rng.normal(size=features)).astype(kind) for kind in (dtype, "f8", dtype, dtype)]
    units, shares = rng.random(features, "f4"), np.array([0.7, 0.2, 0.1])
    weights = rng.random(features) if weighted else np.ones(features)
    out, stack = np.empty(6), (units, basis[0][None], basis[1][None], *fields, sample)
    _native.project(stack, 0, features, shares, weights[: features * weighted], out)
    offset = sample - shares @ fields
    rows = np.vstack([np.array(basis) * units, np.array(fields) - sample, offset])
    np.testing.assert_allclose(out, rows @ (weights * offset), rtol=1e-10)


@pytest.mark.parametrize("kinds", [("i4", "i2"), ("f8", "i4")])
def test_a_basis_is_stored_to_its_last_bit_and_the_rounding_is_measured(rng, kinds):
    stack = np.zeros(700, "f4"), np.zeros((2, 700), kinds[0]), np.zeros((3, 700), kinds[1])
    rows, weights = rng.normal(size=(5, 601)) * np.geomspace(1, 1e-50, 601), rng.random(700)
    factors, decoded = np.empty((2, 5, 601), "f4"), np.empty((5, 601))
    _native.encode(stack, 99, 601, rows, 0.9, weights, factors)
    _native.decode(stack, 99, 601, decoded)
    ranges = np.repeat([{"i2": 2**15 - 1, "i4": 2**31 - 1, "f8": 1}[kind] for kind in kinds], [2, 3])[:, None]
    errors = decoded / ranges - rows
    assert (abs(errors) <= stack[0][99:] * np.where(ranges > 1, 0.501 / ranges, 1e-15)).all()
    added, measured = (2 * rows + errors) * weights[99:] @ errors.T, factors[0] @ factors[1].T
    np.testing.assert_allclose(measured, added, atol=1e-4 * abs(added).max())


def test_the_native_module_refuses_what_it_would_misread():
    with pytest.raises(ValueError, match="float32 or float64"):
        _native.gather(bytearray(40), [(np.zeros(4, np.int16), 0, 0, (4, 4, bytes(16), 0, 0, 0))], True)
    for arrays in (
        (),
        (np.zeros(4),) * 4,
        (np.zeros(4, "f4"), np.zeros((1, 4)), np.zeros((1, 5)), np.zeros(4)),
    ):
        with pytest.raises(ValueError, match="rows of one length"):
            _native.project(arrays, 0, 4, np.zeros(0), np.zeros(0), np.empty(3))


@pytest.mark.parametrize("limit", [1, 5, 7, 40, 1000])
def test_tiles_cover_a_shape_in_order(limit):
    array = np.arange(3 * 4 * 7).reshape(3, 4, 7)
    parts = [array[tile].ravel() for tile in tiles(array.shape, limit)]
    assert max(map(len, parts)) <= limit
    np.testing.assert_array_equal(np.concatenate(parts), array.ravel())


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(
    "edges",
    [
        np.linspace(-0.7, 0.3, 1001),
        np.linspace(1e3, 1e3 + 1, 301, dtype="f4"),
        np.arange(9) + np.sin(np.arange(9)) / 9,
        np.geomspace(1e-3, 7, 40),
        np.array([0.1, 0.2]),
        np.array([1.0, 1.0]),
        np.array([-np.inf, 0, 0, 1, np.inf, np.inf]),
    ],
)
@np.errstate(invalid="ignore")
def test_a_histogram_puts_the_values_beside_each_edge_where_numpy_does(dtype, edges):
    on = edges.astype(dtype)
    between = np.random.default_rng(0).uniform(*np.clip(edges[[0, -1]], -9, 9e3) + np.array([-2, 2]), 2000)
    near = [on, np.nextafter(on, np.inf), np.nextafter(on, -np.inf), [np.nan, np.inf, -np.inf, 1e30, -1e30]]
    statistic = Histogram(np.dtype(float))
    for values in np.concatenate([between, *near]).astype(dtype), *np.array_split(on, 5), *near[1:3]:
        variables, weights = [values, values[::-1]], np.arange(len(values), dtype=dtype)
        totals = statistic.finish(statistic.start([[*variables, weights]], edges, edges))
        np.testing.assert_array_equal(totals, np.histogramdd(variables, [edges] * 2, weights=weights)[0])
        counts = statistic.finish(statistic.start([[values]], edges))
        np.testing.assert_array_equal(counts, np.histogram(values, edges)[0])


@layouts
@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(("shape", "axis"), [((7,), 0), ((9, 31, 17), 0), ((9, 31, 1), 1), ((2, 3, 300), 2)])
@np.errstate(invalid="ignore")
def test_a_gradient_equals_numpy_to_the_bit(rng, layout, dtype, shape, axis, monkeypatch):
    monkeypatch.setattr("tailrace.executor.kernels.gradients.FEW_ELEMENTS", 0)
    values, uneven = rng.normal(size=shape).astype(dtype), np.geomspace(1, 2, shape[axis])
    values.flat[3], values.flat[-1] = np.nan, np.inf
    spacings = 0.3, 2, uneven, uneven.astype("f4"), np.arange(shape[axis]) * 0.5, np.arange(shape[axis]) ** 2
    for spacing, order in itertools.product(spacings, (1, 2)):
        seams = np.unique(rng.integers(1, shape[axis], rng.integers(4)))
        chunks = [layout(chunk) for chunk in np.split(values, seams, axis)]
        kept = slice(rng.integers(2), shape[axis] - rng.integers(2), rng.integers(1, 3))
        expected = np.gradient(values, spacing, axis=axis, edge_order=order)[*[slice(None)] * axis, kept]
        np.testing.assert_array_equal(
            Slopes(axis, order, 0, kept).run(spacing, *chunks), expected, strict=True
        )


@pytest.mark.parametrize("find", [np.argmax, np.argmin])
@pytest.mark.parametrize("order", "CF")
def test_the_first_extreme_or_nan_is_found_across_memory_too(find, order):
    values = np.random.default_rng(0).choice([-np.inf, -0.0, 0, 1, 1, 2, np.inf], (7, 33, 20))
    values[1::2, ::5, ::3] = np.nan
    chunk = np.asarray(values, "f4", order)
    for axis in range(3):
        search = Search(find, axis, skips_nan=False)
        found = search.finish(search.start(10, chunk))
        np.testing.assert_array_equal(found, 10 + find(chunk, axis, keepdims=True), strict=True)
