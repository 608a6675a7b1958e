"""The interpreter that ranks use gives the bits of the compiled kernels that workers use."""

import numpy as np
import pytest

from tailrace.simd import _native, binding, bytecode
from tailrace.simd.binding import OperandLayout, bind
from tailrace.simd.programs import FUNCTIONS, OUTPUTS, KernelProgram, Output, Step
from tests.unit.graph.test_fusing import random_shape, with_random_strides
from tests.unit.simd.test_programs import ODD, in_stretches, random_values

ELEMENTARY = {"exponential", "logarithm", "real_power", "hypotenuse"}
SHAPES = [(3, 70, 131), (2, 9001), (5000, 3), (700, 2, 3), (3, 5, 41, 53), (1, 1), (40, 1, 17)]
"""They have lines of several blocks, blocks that end within a batch, and very short rows."""


@pytest.fixture(params=[4, 8, 16], autouse=True)
def lanes(request):
    _native.limit_lanes(request.param)
    bytecode.translate.cache_clear()
    binding._bind.cache_clear()
    yield
    _native.limit_lanes(16)


def bits(array):
    """No two compilers agree on which NaN a sum of two NaNs gives."""
    parts = np.ascontiguousarray(array).view(array.real.dtype)
    return (np.where(np.isnan(parts), np.nan, parts) if parts.dtype.kind == "f" else parts).tobytes()


def assert_same_bits(program, operands, order=None, ends=()):
    layouts = [*map(OperandLayout.of, operands)]
    compiled, _ = in_stretches(bind(program, layouts, order), operands, [])
    interpreted, _ = in_stretches(bind(program, layouts, order, interpreted=True), operands, ends)
    assert [*map(bits, interpreted)] == [*map(bits, compiled)], (program, layouts, order)


def odd_values(rng, dtype, size):
    kind = np.dtype(dtype).kind
    if kind in "biu":
        return rng.integers(-3, 3, size).astype(dtype)
    parts = np.where(rng.random(2 * size) < 0.6, rng.choice(ODD, 2 * size), rng.normal(size=2 * size))
    return (parts.view(complex) if kind == "c" else parts[:size]).astype(dtype)


@pytest.mark.parametrize("function", sorted(FUNCTIONS.keys() - ELEMENTARY))
def test_each_function_in_each_type(function):
    """A reduction over no axes shows each value."""
    rng, (count, kinds) = np.random.default_rng(0), FUNCTIONS[function]
    for dtype in "bool", "int8", "uint32", "int64", "float32", "float64", "complex64", "complex128":
        if np.dtype(dtype).kind in kinds:
            program = KernelProgram(
                count, (Step(function, dtype, tuple(range(count))),), (Output("sum", (count,), "complex128"),)
            )
            assert_same_bits(program, [odd_values(rng, dtype, 700) for _ in range(count)])


@pytest.mark.parametrize(
    ("kind", "dtype"),
    [
        (kind, dtype)
        for kind in ("sum", "min", "max", "nanmin", "nanmax", "variance")
        for dtype in OUTPUTS[kind]
        if np.dtype(dtype).kind in "bfc" or dtype in ("int32", "int64")
    ],
)
def test_each_reduction_in_any_shape_order_and_strides(kind, dtype):
    for seed in range(12):
        rng = np.random.default_rng([seed, *f"{kind} {dtype}".encode()])
        shape = SHAPES[seed] if seed < len(SHAPES) else random_shape(rng)
        axes = tuple(np.flatnonzero(rng.random(len(shape)) < 0.7).tolist())
        order = rng.permutation(len(shape)).tolist() if seed % 2 else range(len(shape))
        x = random_values(rng, shape, dtype)
        if seed % 3 == 0:
            x.flat[rng.integers(x.size, size=5)] = odd_values(rng, dtype, 5)
        operands, steps = [with_random_strides(rng, x)], ()
        if x.dtype.kind in "fc":
            operands.append(random_values(rng, np.where(rng.random(len(shape)) < 0.5, 1, shape), "f4"))
            steps = (Step("multiply", dtype, (0, 1)),)
        program = KernelProgram(len(operands), steps, (Output(kind, (2 * len(steps),), dtype),), axes)
        assert_same_bits(program, operands, order, np.sort(rng.integers(x.size + 1, size=seed % 4)))


@pytest.mark.parametrize("kind", ["min", "max", "nanmin", "nanmax"])
@pytest.mark.parametrize("length", [2, 3, 4, 5, 40])
def test_the_same_zero_wins(kind, length):
    zeros = np.random.default_rng(0).choice([0.0, -0.0], (300, length))
    for axis in 0, 1:
        assert_same_bits(KernelProgram(1, (), (Output(kind, (0,), "float64"),), (axis,)), [zeros])


@pytest.mark.parametrize("function", sorted(ELEMENTARY))
def test_a_function_that_it_lacks_is_named(function):
    count, _ = FUNCTIONS[function]
    program = KernelProgram(1, (Step(function, "float64", (0,) * count),), (Output("sum", (1,), "float64"),))
    with pytest.raises(bytecode.NoInstruction, match=function):
        binding.count_instructions(program, [np.dtype("float64")])
