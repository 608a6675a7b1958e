"""Compiled programs, called as native code calls them."""

import ctypes
import itertools
import mmap
import subprocess
import sys
from functools import partial

import msgspec
import numpy as np
import pytest

from tailrace.executor.kernels.chains import squared_size
from tailrace.executor.kernels.reducers import Fold
from tailrace.executor.kernels.samples.moments import group_moments, scatter_kernel
from tailrace.executor.kernels.scanning import as_scan
from tailrace.graph.ir.fusing import kernel
from tailrace.simd import binding, loops
from tailrace.simd.binding import OperandLayout, bind
from tailrace.simd.programs import FUNCTIONS, KernelProgram, Output, Step, fused
from tests.unit.graph.test_fusing import random_shape, with_random_strides
from tests.unit.harness import Simulation
from tests.unit.processors import LANES, limited_to

ODD = [0.0, -0.0, 1.5, -2.25, 0.1, 1e-30, 3e30, np.inf, -np.inf, np.nan]
ADDRESS = ctypes.c_void_p


class Kernel(ctypes.Structure):
    _fields_ = [
        ("begin", ctypes.CFUNCTYPE(None, ADDRESS, ADDRESS, ADDRESS)),
        ("add", ctypes.CFUNCTYPE(None, ADDRESS, ADDRESS, ctypes.c_int64, ADDRESS)),
        ("finish", ctypes.CFUNCTYPE(ctypes.c_int, ADDRESS, ADDRESS)),
    ]


def in_stretches(bound, operands, ends):
    """`ends` may be a generator that makes the operands' bytes arrive."""
    kernel, outputs = Kernel.from_address(bound.address), bound.empty()
    state = np.full(bound.state_bytes + 3, 0xFF, np.uint8)[3:]
    firsts = np.array([array.ctypes.data for array in (*operands, *outputs)])
    kernel.begin(bound.address, state.ctypes.data, firsts.ctypes.data)
    for end in ends:
        kernel.add(bound.address, state.ctypes.data, int(end), None)
    return outputs, kernel.finish(bound.address, state.ctypes.data)


def random_values(rng, shape, dtype):
    real, imaginary = rng.normal(size=(2, *shape)) * np.exp(3 * rng.normal(size=shape))
    return (real + 1j * imaginary if np.dtype(dtype).kind == "c" else real).astype(dtype)


def product_into(kind, dtype, axes):
    return KernelProgram(2, (Step("multiply", dtype, (0, 1)),), (Output(kind, (2,), dtype),), axes)


REFERENCES = {"sum": np.sum, "max": np.max, "nanmin": np.nanmin, "variance": np.mean}


@pytest.mark.parametrize(
    ("kind", "given", "dtype"),
    [
        ("sum", "f4", "float64"),
        ("sum", "c16", "complex128"),
        ("max", "f4", "float32"),
        ("nanmin", "f8", "float64"),
        ("variance", "f8", "float64"),
        ("variance", "c8", "complex128"),
    ],
)
def test_bits_depend_on_neither_strides_nor_stretches_nor_the_processor(kind, given, dtype):
    for seed in range(25):
        rng = np.random.default_rng(seed)
        shape = random_shape(rng) if seed else (3, 70, 131)
        axes = tuple(np.flatnonzero(rng.random(len(shape)) < 0.7).tolist()) if seed else (1, 2)
        order = rng.permutation(len(shape)).tolist() if seed % 2 else range(len(shape))
        x = random_values(rng, shape, given)
        weights = random_values(rng, np.where(rng.random(len(shape)) < 0.3, 1, shape), "f4")
        program = product_into(kind, dtype, axes)
        (first,), _ = in_stretches(
            bind(program, [OperandLayout.of(x), OperandLayout.of(weights)], order), [x, weights], []
        )
        values = x.astype(dtype) * weights
        expected, scale = REFERENCES[kind](values, axes, keepdims=True), abs(values).sum(axes).max()
        np.testing.assert_allclose(first[1] if kind == "variance" else first, expected, 0, 1e-14 * scale)
        if kind == "variance":
            np.testing.assert_allclose(first[2] / first[0], values.var(axes, keepdims=True), 1e-13)
        with limited_to(LANES[seed % 3] if seed < 9 else 16):
            operands = [with_random_strides(rng, array) for array in (x, weights)]
            ends = np.sort(rng.integers(x.size + 1, size=rng.choice([1, 50])))
            (again,), flags = in_stretches(
                bind(program, [*map(OperandLayout.of, operands)], order), operands, ends
            )
        assert (again.tobytes(), flags) == (first.tobytes(), 0), f"seed {seed}"


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("kind", ["sum", "variance", "histogram"])
def test_a_kernel_reads_only_what_has_arrived(order, kind):
    whole = np.asarray(np.random.default_rng(0).normal(size=(9, 40, 70)), order=order)
    arriving = np.full_like(whole, np.nan)
    views, edges = (
        [x[1:, 2:-2, 3:] for x in (whole, arriving)],
        [np.linspace(-2, 2, 9)] * (kind == "histogram"),
    )
    program = KernelProgram(
        1 + len(edges), (), (Output(kind, (0,), "float64"),), (1,) * (not edges), len(edges)
    )
    bound = bind(program, [*map(OperandLayout.of, [views[1], *edges])])
    skipped_bytes = views[1].ctypes.data - arriving.ctypes.data

    def arrive():
        for count in range(0, whole.size + 997, 997):
            arriving.ravel("K")[:count] = whole.ravel("K")[:count]
            yield (end := bound.ready(0, 8 * count - skipped_bytes))
            assert end == np.isfinite(views[1]).sum()

    (found,), _ = in_stretches(bound, [views[1], *edges], arrive())
    np.testing.assert_array_equal(found, binding.run(program, [views[0], *edges])[0][0], strict=True)
    assert np.isfinite(found).all()


@pytest.mark.parametrize("lanes", LANES)
def test_no_byte_beside_an_array_is_touched(lanes):
    memory = np.frombuffer(mmap.mmap(-1, 3 * mmap.PAGESIZE), np.uint8)
    for guard in 0, 2:
        place = ADDRESS(memory.ctypes.data + guard * mmap.PAGESIZE)
        assert not ctypes.CDLL(None).mprotect(place, mmap.PAGESIZE, 0)
    with limited_to(lanes):
        for dtype, step in ("f4", 1), ("f4", 3), ("c16", 2), ("?", 1), ("f8", -5):
            page = memory[mmap.PAGESIZE : -mmap.PAGESIZE].view(dtype)
            page[...] = 1
            for part in page[: 19 * abs(step) + 1], page[-19 * abs(step) - 1 :]:
                rows = np.broadcast_to(part[::step], (3, 20))
                program = KernelProgram(1, (), (Output("sum", (0,), "complex128"),), (0, 1))
                assert binding.run(program, [rows], None)[0][0] == 60


@pytest.mark.parametrize(
    "dtype", ["bool", "int16", "uint32", "float32", "float64", "complex64", "complex128"]
)
@np.errstate(all="ignore")
def test_each_function_gives_numpys_values(dtype):
    kind = np.dtype(dtype).kind
    numbers = [complex(*pair) for pair in itertools.product(ODD, ODD)] if kind == "c" else ODD
    numbers = np.array([0, 1, -1, 70, -3] if kind in "biu" else numbers).astype(dtype)
    a, b = (np.ascontiguousarray(grid).ravel() for grid in np.meshgrid(numbers, numbers))
    if kind in "fc":
        a, b = (
            np.append(x, random_values(np.random.default_rng(n), (999,), dtype)) for n, x in enumerate((a, b))
        )
    names = [name for name, (_, kinds) in FUNCTIONS.items() if kind in kinds and name != "astype"]
    names = [name for name in names if name == "squared_size" or hasattr(np, name)]
    steps = tuple(Step(name, dtype, (0, 1, 0)[: FUNCTIONS[name][0]]) for name in names)
    expected = [
        getattr(np, step.function, squared_size)(*[(a, b)[n] for n in step.arguments]) for step in steps
    ]
    outputs = tuple(Output("values", (2 + n,), values.dtype.name) for n, values in enumerate(expected))
    for name, found, right in zip(
        names, binding.run(KernelProgram(2, steps, outputs), [a, b])[0], expected, strict=True
    ):
        for part in np.real, np.imag:
            np.testing.assert_array_equal(part(found), part(right), name, strict=True)


def test_fused_programs_keep_their_bits():
    rng = np.random.default_rng(1)
    arrays = {"f": random_values(rng, (5, 90, 60), "f4"), **dict(enumerate(rng.normal(size=(2, 90, 1))))}
    programs = [(product_into(kind, "float64", (1, 2)), ["f", n]) for kind in ("sum", "max") for n in (0, 1)]
    whole, keys = fused(programs)
    assert (whole.operands, len(whole.steps)) == (3, 2)
    for (program, own), found in zip(programs, binding.run(whole, [*map(arrays.get, keys)])[0], strict=True):
        assert found.tobytes() == binding.run(program, [*map(arrays.get, own)])[0][0].tobytes()


def test_a_kernel_neither_uses_nor_changes_the_threads_rounding():
    libm, x = ctypes.CDLL("libm.so.6"), np.random.default_rng(2).normal(size=5000)
    program, upward = (
        product_into("variance", "float64", (0,)),
        0x800 if "x86" in sys.implementation._multiarch else 1 << 22,
    )
    (expected,), _ = binding.run(program, [x, x])
    assert not libm.fesetround(upward)
    try:
        (found,), _ = binding.run(program, [x, x])
        assert np.float64(1) + 1e-30 > 1
    finally:
        libm.fesetround(0)
    assert found.tobytes() == expected.tobytes()


def test_the_lanes_beyond_a_rows_end_raise_no_flag():
    steps = Step("subtract", "float32", (0, 1)), Step("square", "float32", (2,))
    program = KernelProgram(2, steps, (Output("max", (3,), "float32"),), (0,))
    assert binding.run(program, [np.full(5, 1e30, "f4"), np.array(1e30)]) == ([0], 0)
    assert binding.run(program, [np.full(5, 3e30, "f4"), np.array(1e30)]) == ([np.inf], binding.OVERFLOWED)


SUM = Output("sum", (0,), "float64")


@pytest.mark.parametrize(
    "program",
    [
        KernelProgram(1, (Step("system", "float64", (0,)),), (SUM,)),
        KernelProgram(1, (Step("sqrt", "float64 %x", (0,)),), (SUM,)),
        KernelProgram(1, (Step("sqrt", "float64", (1,)),), (SUM,)),
        KernelProgram(1, (Step("add", "float64", (0,)),), (SUM,)),
        KernelProgram(1, (Step("astype", "int8", (0,)),), (SUM,)),
        KernelProgram(1, (), ()),
        KernelProgram(2, (), (SUM,)),
        KernelProgram(1, (), (SUM,), (1,)),
        KernelProgram(1, (), (SUM,), (), -1),
        KernelProgram(1, (), (Output("sum", (-1,), "float64"),)),
        KernelProgram(1, (), (Output("values", (0,), "float64"),), (0,)),
        KernelProgram(1, (), (Output("histogram", (0,), "float64"),)),
        KernelProgram(1, (), (SUM, Output("variance", (0,), "float64"))),
    ],
)
def test_a_malformed_program_is_refused(program):
    with pytest.raises(ValueError, match="kernel"):
        bind(
            msgspec.msgpack.decode(msgspec.msgpack.encode(program), type=KernelProgram),
            [OperandLayout.of(np.ones(9))],
        )


def test_the_loops_compile_for_arm():
    import llvmlite.binding as llvm

    llvm.initialize_all_targets()
    llvm.initialize_all_asmprinters()
    machine = llvm.Target.from_triple("aarch64-linux-gnu").create_target_machine("neoverse-n1", opt=1)
    arrays = (
        loops.Access("complex64", 1, True),
        loops.Access("bool", loops.SCATTERED),
        loops.Access("complex128", 0),
    )
    nest = loops.Nest(*product_into("sum", "complex128", ())[1:3], arrays, 2, False)
    assert "fmla" in machine.emit_assembly(llvm.parse_assembly(loops.source(nest, "loops")))


def test_llvm_is_loaded_only_when_a_program_is_bound():
    imports = "import sys, tailrace.bridge, tailrace.simd.binding, tailrace.executor.runner"
    subprocess.run([sys.executable, "-c", f"{imports}; assert 'llvmlite' not in sys.modules"], check=True)


def assert_scan_gives_the_tasks_bits(function, *inputs):
    scan = as_scan(function, *inputs)
    ends = np.sort(np.random.default_rng(0).integers(scan.bound.size, size=30))
    operands = scan.operands(*inputs)
    for operand, place in zip(operands, scan.places, strict=True):
        assert place is None or operand.ctypes.data == inputs[place[0]].ctypes.data + place[1]
    (output,), flags = in_stretches(scan.bound, operands, ends)
    assert not flags & scan.redo
    np.testing.assert_equal(scan.value(output), function(*inputs))


@pytest.mark.parametrize("order", "CF")
def test_a_scan_gives_what_its_task_does(order):
    steps = np.random.default_rng(3).normal(size=(2, 50, 60, 40)).astype("f4")
    x, (now, before) = Simulation({"x": steps}, (1,))["x"], [np.asarray(step, order=order) for step in steps]
    change = kernel(abs((x - x.lag(1))[:, ::-1] / x.time).expression)
    largest = Fold((0, 1), np.maximum, np.dtype("f4"))
    assert_scan_gives_the_tasks_bits(partial(change.reduce, largest), now, before, np.array(0.1))
    assert_scan_gives_the_tasks_bits(partial(group_moments, (2,), 4), now)
    assert as_scan(partial(kernel(np.exp(x).expression).reduce, largest), now) is None


def test_the_scatter_follows_a_profile_without_a_second_pass():
    rng = np.random.default_rng(4)
    rows = (np.linspace(0, 100, 30_000)[:, None] ** 2 + rng.normal(size=(30_000, 24))).astype("f4")
    rows[:300] = 0
    arriving, bound = np.full_like(rows, np.nan), scatter_kernel(OperandLayout.of(rows), (1,), 1)

    def arrive():
        for count in range(1000, len(rows) + 1, 1000):
            arriving[count - 1000 : count] = rows[count - 1000 : count]
            yield bound.ready(0, arriving[:count].nbytes)
        arriving[...] = np.nan

    (table,), flags = in_stretches(bound, [arriving], arrive())
    assert not flags
    np.testing.assert_allclose(table[1:], np.cov(rows.T, ddof=0) * len(rows), 1e-7)


def test_columns_of_any_length_share_one_binding():
    scaled = KernelProgram(2, (Step("multiply", "float64", (0, 1)),), (Output("values", (2,), "float64"),))
    counts, edges = (
        KernelProgram(2, (), (Output("histogram", (0,), "float64"),), (), 1),
        np.array([0.0, 7, 600, 700]),
    )
    binding._bind.cache_clear()
    for length in 2, 4, 17, 512, 5000:
        column = np.arange(2.0 * length)[::2]
        np.testing.assert_array_equal(
            binding.run(scaled, [column, np.array(3.0)])[0], [3 * column], strict=True
        )
        np.testing.assert_array_equal(
            binding.run(counts, [column, edges])[0][0][0], np.histogram(column, edges)[0]
        )
    assert binding._bind.cache_info().misses == 2
