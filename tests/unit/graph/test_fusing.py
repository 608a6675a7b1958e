"""Random expressions, fused into chains, against the same NumPy calls made one after the other."""

import operator

import numpy as np
import pytest

from tailrace.executor.kernels.chains import Chain
from tailrace.executor.kernels.reducers import Fold, Variance
from tailrace.graph.compile.resumable import _outlines
from tailrace.graph.ir.fields import Constant
from tailrace.graph.ir.fusing import kernel
from tailrace.graph.ir.subexpressions import fields_behind
from tests.unit.harness import Simulation
from tests.unit.processors import LANES, limited_to

DOUBLE = np.dtype(float)
TIME = 0.1
NUMBERS = [0, -0.0, 3, 0.1, -0.7, 2**24 + 1, 1e-60, 1e60, np.inf, np.nan, np.float32(0.1), np.float64(0.1)]
ODD_VALUES = [np.nan, np.inf, -np.inf, 0.0, -0.0, 0.1, 3, 2**24, 1e-42, 3e38]
LENGTHS = [1, 1, 2, 3, 5, 7, 8, 15, 16, 17, 23, 24, 47, 48, 49, 65, 100, 129, 511, 513, 1024, 1025, 2100]
ARITHMETIC = [operator.add, operator.sub, operator.mul, operator.truediv]
COMPARISONS = [operator.lt, operator.le, operator.gt, operator.ge, operator.eq, operator.ne]
UNARY = [
    abs,
    operator.neg,
    operator.pos,
    np.square,
    np.sqrt,
    lambda x: x.astype("f4"),
    lambda x: x.astype("f8"),
]
TESTS = [np.isnan, np.isfinite, np.logical_not, lambda x: x.astype(bool)]
LOGIC = [operator.and_, operator.or_, operator.xor, np.logical_and, operator.eq, lambda a, b: a & ~b]


@pytest.fixture(autouse=True, params=LANES)
def lanes(request):
    with limited_to(request.param), np.errstate(all="ignore"):
        yield request.param


class RandomMaths:
    """With the same seed, it makes the same calls on virtual arrays as on NumPy's."""

    def __init__(self, seed, x, y, mask, time):
        self.rng, self.arrays, self.mask, self.time = np.random.default_rng(seed), [x, y], mask, time

    def pick(self, choices):
        return choices[self.rng.integers(len(choices))]

    def operand(self, depth):
        return self.floats(depth) if self.rng.random() < 0.6 else self.pick([*NUMBERS, self.time, self.time])

    def floats(self, depth):
        if not depth:
            return self.pick(self.arrays)
        first, kind = self.floats(depth - 1), self.rng.integers(8)
        if kind < 2:
            value = self.pick([*UNARY, np.floor])(first)  # A chain has to end at `np.floor`.
        elif kind == 2:
            value = first * self.booleans(depth - 1)
        else:
            pair = [first, self.operand(depth - 1)][:: self.pick([1, -1])]
            if kind == 3:
                value = np.where(self.booleans(depth - 1), *pair)
            elif kind == 4:
                # NumPy leaves it open which of 0.0 and -0.0 is larger. Adding zero makes them one.
                value = self.pick([np.minimum, np.maximum])(*pair) + 0
            else:
                value = self.pick(ARITHMETIC)(*pair)
        self.arrays.append(value)
        return value

    def booleans(self, depth):
        kind = self.rng.integers(5)
        if kind == 0:
            return (
                self.pick(LOGIC)(self.booleans(depth - 1), self.booleans(depth - 1)) if depth else self.mask
            )
        if kind == 1:
            return self.pick(TESTS)(self.floats(depth))
        return self.pick(COMPARISONS)(*[self.floats(depth), self.operand(depth)][:: self.pick([1, -1])])


def random_shape(rng):
    while np.prod(shape := rng.choice(LENGTHS, rng.integers(1, 5))) > 20_000:
        pass
    return tuple(shape.tolist())


def random_floats(rng, shape):
    is_odd = rng.random(shape) < rng.choice([0, 0.001, 0.3])
    return np.where(is_odd, rng.choice(ODD_VALUES, shape), rng.normal(size=shape)).astype(
        rng.choice(["f4", "f4", "f8"])
    )


def with_random_strides(rng, array):
    """The same values inside a larger array, perhaps with gaps, reversed, or with permuted axes."""
    if rng.random() < 0.3:
        return array
    order = rng.permutation(array.ndim) if rng.random() < 0.3 else np.arange(array.ndim)
    steps = rng.choice([1, 1, 1, 1, 2, -1], array.ndim)
    larger = np.empty((array.shape * abs(steps) + rng.integers(2, size=array.ndim))[order], array.dtype)
    spaced = larger.transpose(np.argsort(order))[*[slice(None, None, step) for step in steps]]
    (part := spaced[*map(slice, array.shape)])[...] = array
    return part


def chunk_of(field, arrays, rng):
    if isinstance(field, Constant):
        return field.form[0]
    return np.array(TIME) if field.weak else with_random_strides(rng, arrays[field.identity])


def assert_reductions(fused, chunks, expected, axes):
    exact = [Fold(axes, ufunc, expected.dtype) for ufunc in (np.minimum, np.maximum)]
    exact += [Fold(axes, ufunc, np.dtype(bool)) for ufunc in (np.logical_and, np.logical_or)]
    exact += [Fold(axes, np.add, np.dtype(np.int64))] * (expected.dtype == bool)
    for fold in exact:
        np.testing.assert_array_equal(fused.reduce(fold, *chunks), fold.start(expected), strict=True)
    largest = abs(expected[np.isfinite(expected)].astype(float)).max(initial=0)
    for reducer, scale in (
        (Fold(axes, np.add, DOUBLE), largest),
        (Variance(axes, DOUBLE, 0), largest + largest**2),
    ):
        if largest < 1e100:  # Otherwise the order of the terms decides whether a sum overflows.
            found, tolerance = fused.reduce(reducer, *chunks), 1e-14 * scale * expected.size
            found, right = reducer.finish(found), reducer.finish(reducer.start(expected))
            np.testing.assert_allclose(found, right, 1e-12, tolerance, strict=True)


@pytest.mark.parametrize("batch", range(2))
@pytest.mark.parametrize("is_rest", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_a_fused_expression_has_numpys_elements_and_reductions(lanes, batch, is_rest):
    quick = 60 if lanes == 16 else 10
    for number in range(quick, 100) if is_rest else range(quick):
        rng = np.random.default_rng(seed := (lanes, batch, number))
        shape = random_shape(rng)
        y_shape, mask_shape = np.where(rng.random((2, len(shape))) < 0.3, 1, shape)
        arrays = {
            "x": random_floats(rng, shape),
            "y": random_floats(rng, y_shape),
            "mask": rng.random(mask_shape) < 0.5,
        }
        sim = Simulation({name: array[None] for name, array in arrays.items()}, (1,))
        make, depth = rng.choice([RandomMaths.floats, RandomMaths.booleans]), rng.integers(1, 6)
        expected = make(RandomMaths(seed, *arrays.values(), TIME), depth)
        expression = make(RandomMaths(seed, *[sim[name] for name in arrays], sim["x"].time), depth).expression
        chunks = [chunk_of(view.field, arrays, rng) for view in expression.views]
        fused = kernel(expression)
        found = fused.compute(*chunks)
        np.testing.assert_array_equal(found, expected, f"seed {seed}", strict=True)
        np.testing.assert_array_equal(np.signbit(found[found == 0]), np.signbit(expected[found == 0]))
        assert_reductions(
            fused, chunks, expected, tuple(np.flatnonzero(rng.random(len(shape)) < 0.6).tolist())
        )


@pytest.mark.parametrize(
    "analysis",
    [
        lambda x, y: x > 3,
        lambda x, y: (x > 1) & ~(abs(y) < x.time),
        lambda x, y: np.where(np.isfinite(x), x * y, 0),
        lambda x, y: (x + x / 3) * y,
    ],
)
def test_comparisons_choices_and_mixed_types_are_one_chain(analysis):
    sim = Simulation({"x": np.ones((1, 9), "f4"), "y": np.ones((1, 9))})
    (operation,) = kernel(analysis(sim["x"], sim["y"]).expression).tiled
    assert isinstance(operation.function, Chain)


@pytest.mark.parametrize("shape", [(0,), (0, 70), (70, 0), (3, 0, 2000)])
def test_an_empty_array_has_no_values_and_counts_nothing(shape):
    above, empty = Chain(2, ((np.greater, (0, 1)),), np.dtype(bool), (DOUBLE,)), np.ones(shape)
    np.testing.assert_array_equal(above(empty, 0), empty > 0, strict=True)
    for axis in range(len(shape)):
        count = Fold((axis,), np.add, np.dtype(np.int64))
        np.testing.assert_array_equal(above.reduce(count, empty, 0), count.start(empty > 0), strict=True)


def random_field(rng):
    """A simulation of one step with uneven blocks, one of its axes, and a spacing along that."""
    shape = rng.integers(3, 40, rng.integers(1, 4))
    values = rng.normal(size=(1, *shape)).astype(rng.choice(["f4", "f8"]))
    values.flat[rng.integers(values.size, size=3)] = rng.choice([np.nan, np.inf, -np.inf, 1, 1], 3)
    edges = [sorted({0, length, *rng.integers(length, size=2).tolist()}) for length in shape.tolist()]
    axis = int(rng.integers(1, values.ndim))
    even = np.arange(values.shape[axis])
    uneven = np.cumsum(0.1 + rng.random(len(even)))
    spacings = [0.3, -2, even, even * 0.5, even**2, uneven, -uneven, uneven.astype("f4"), np.sin(uneven)]
    return (
        Simulation({"x": values}, edges, order=rng.choice(["C", "F"])),
        axis,
        spacings[rng.integers(len(spacings))],
    )


def test_a_gradient_of_blocks_that_are_not_joined_has_numpys_bits(lanes, monkeypatch):
    monkeypatch.setattr("tailrace.executor.kernels.gradients.FEW_ELEMENTS", 0)
    for number in range(40):
        sim, axis, spacing = random_field(np.random.default_rng((lanes, number)))
        found, expected = (
            np.gradient(x, spacing, axis=axis, edge_order=1 + number % 2)[
                ..., number % 3 :: 1 + number % 5 // 3
            ]
            for x in (sim["x"], sim.arrays["x"])
        )
        np.testing.assert_array_equal(sim.values(found), expected, strict=True)


def test_a_trapezoid_rule_with_weights_has_numpys_sums_and_infinities(lanes):
    for number in range(40):
        sim, axis, spacing = random_field(np.random.default_rng((lanes, number)))
        sim.arrays["x"][...] = np.round(256 * sim.arrays["x"]) / 256  # Two of these add up exactly.
        options = {"x" if np.ndim(spacing) else "dx": spacing, "axis": axis}
        expected = np.trapezoid(sim.arrays["x"].astype(float), **options)
        np.testing.assert_allclose(
            sim.values(np.trapezoid(sim["x"], **options)), expected, 1e-12, 1e-12, strict=True
        )


def test_saved_lags_of_integrals_keep_the_names_that_release_0_6_gave_them():
    integral = np.trapezoid(Simulation({"x": np.ones((3, 4, 5), "f4")})["x"], np.arange(5.0)).expression
    assert _outlines(fields_behind([integral]))[integral.field] == "9baf056f"


COMPLEX_MATHS = [
    lambda z, x, n: (z * x + 2j) * z.conj(),
    lambda z, x, n: (z - z.real) / x,
    lambda z, x, n: abs(z) ** 2 * x,
    lambda z, x, n: np.where(n > 1, z.imag, np.clip(x, -0.5, n)),
    lambda z, x, n: np.where(z != 0, np.ones_like(z) * np.reciprocal(x), -z),
    lambda z, x, n: np.clip(x, max=0.3) * n + np.fmin(x, 0) ** 2.0,
]


@pytest.mark.parametrize("lanes", [16], indirect=True)
@pytest.mark.parametrize("maths", COMPLEX_MATHS)
@pytest.mark.parametrize("dtype", ["c8", "c16"])
def test_complex_numbers_and_integers_are_one_chain_with_numpys_values(maths, dtype):
    rng = np.random.default_rng(0)
    z = np.empty((1, 30, 41), dtype)
    z.real, z.imag, x = [
        np.where(rng.random(z.shape) < 0.3, rng.choice(ODD_VALUES[:7], z.shape), rng.normal(size=z.shape))
        for _ in range(3)
    ]
    z[0, 15:] = rng.normal(size=(15, 41)) + 0.3j
    sim = Simulation(
        {"z": z, "x": x.astype(z.real.dtype), "n": rng.integers(4, size=z.shape, dtype="i2")}, (2,)
    )
    found, expected = maths(*[sim[name] for name in "zxn"]), maths(*sim.arrays.values())
    assert kernel(found.expression).chain
    np.testing.assert_array_equal(sim.values(found), expected, strict=True)
    wide = [array.astype(np.result_type(array, float)) for array in sim.arrays.values()]
    for part in np.real, np.imag:
        np.testing.assert_allclose(part(sim.values(found[..., None].sum(3))), part(maths(*wide)), 1e-6, 1e-6)


@pytest.mark.parametrize("order", "CF")
def test_a_stencil_is_one_native_call_however_the_blocks_lie(order, monkeypatch):
    monkeypatch.setattr("tailrace.graph.ir.halo_kernel._cut", None)
    rng = np.random.default_rng(1)
    values = rng.integers(-9, 9, (2, 24, 21, 40)).astype("f4")
    sim = Simulation({"x": values}, ([8, 17], [10], [19]), order=order)

    def stencil(x):
        return (np.roll(x, 1, 3) - np.roll(x, -2, 1)[:, :, ::-1]) * np.roll(x, 1, 2) + np.arange(40) * x[
            :, :1
        ]

    for ending in lambda y: y, lambda y: y.sum((1, 3)), lambda y: y.max(2), lambda y: (y > 9).sum((1, 2, 3)):
        np.testing.assert_array_equal(sim.values(ending(stencil(sim["x"]))), ending(stencil(values)))


@pytest.mark.parametrize("order", "CF")
def test_histograms_and_sums_by_label_compute_their_samples_as_they_count(order, monkeypatch):
    monkeypatch.setattr(Chain, "__call__", None)
    rng = np.random.default_rng(2)
    x, labels = rng.integers(-9, 9, (1, 30, 50)).astype("f4"), rng.integers(-1, 7, (30, 50), "i4")
    sim = Simulation({"x": x, "labels": labels}, (2, 3), static=["labels"], order=order)
    counts, _ = np.histogram(sim["x"] * 2 + 1, 9, (-9, 9), weights=abs(sim["x"]))
    np.testing.assert_array_equal(
        sim.values(counts)[0], np.histogram(x * 2 + 1, 9, (-9, 9), weights=abs(x))[0]
    )
    sums = np.bincount(labels.ravel() + 1, (x * x).ravel())[1:]
    np.testing.assert_array_equal(sim.values((sim["x"] ** 2).groupby(sim["labels"], groups=7).sum())[0], sums)


@pytest.mark.parametrize("lanes", [16], indirect=True)
def test_a_reduction_computes_gradients_as_it_goes_with_numpys_bits(monkeypatch):
    for number in range(60):
        sim, axis, spacing = random_field(rng := np.random.default_rng(number))
        part = (
            slice(None),
            *[slice(rng.integers(2), None, rng.choice([1, 1, 2])) for _ in sim["x"].shape[1:]],
        )
        with monkeypatch.context() as patch:
            if sim["x"].shape[axis] > 3:
                patch.setattr("tailrace.executor.kernels.gradients.Slopes.run", None)
            found, expected = (
                np.flip(np.gradient(x, spacing, axis=axis, edge_order=1 + number % 2)[part], -1)[
                    ..., None
                ].max(-1)
                for x in (sim["x"], sim.arrays["x"])
            )
            np.testing.assert_array_equal(sim.values(found), expected, strict=True)


@pytest.mark.parametrize("lanes", [16], indirect=True)
def test_a_sum_of_gradients_has_the_same_bits_when_a_lag_computes_it_again():
    x = (sim := Simulation({"x": np.random.default_rng(0).normal(size=(3, 60, 50, 50))}, (2, 3)))["x"]
    energy = (np.gradient(x, 0.3, axis=2) ** 2).sum(axis=(1, 2, 3))
    later = energy.lag(1) + 0 * (x - x.lag(1)).sum(axis=(1, 2, 3))
    assert sim.values(later) == sim.values(energy)[:-1]
