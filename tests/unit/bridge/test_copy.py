"""The native copy in put, against NumPy."""

import platform
import time
from itertools import permutations

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra import numpy as arrays

from tailrace.protocol.arrays.summaries import LEVELS, BoxSummary, SummarySpec, native_reduction
from tailrace.simd import _native


def gather(source, piece, gap, offset, hold_gil):
    return _native.gather(piece, [(source, gap, offset, None)], hold_gil)[0]


@given(st.data(), st.sampled_from(["bool", "int16", "float32", "float64", "complex128", "longdouble"]))
def test_any_view_is_packed_in_its_own_order(data, dtype):
    shape = data.draw(arrays.array_shapes(min_dims=0, max_dims=5, max_side=5))
    whole = np.arange(np.prod(shape, dtype=int)).reshape(shape).astype(dtype)
    whole = whole.transpose(data.draw(st.permutations(range(len(shape)))))
    source = whole[(*(data.draw(st.slices(length)) for length in whole.shape), ...)]
    piece = memoryview(bytearray(b"\xff" * (64 + source.nbytes + 3)))
    fortran = gather(source, piece, 5, 64, data.draw(st.booleans()))
    packed = np.ndarray(source.shape, dtype, piece, 64, order="F" if fortran else "C")
    np.testing.assert_array_equal(packed, source)
    assert bytes(piece[:64]) == b"\xff" * 5 + bytes(59)
    assert bytes(piece[-3:]) == b"\xff" * 3


@pytest.mark.parametrize("dtype", ["uint8", "int16", "float32", "complex128"])
@pytest.mark.parametrize("row", [16, 17, 61, 64, 1023])
@pytest.mark.parametrize("offset", [0, 2, 4, 28])
def test_a_large_array_among_ghost_cells_is_packed_at_any_alignment(dtype, row, offset):
    whole = np.random.default_rng(row).integers(100, size=(900_000 // row, row + 3)).astype(dtype)
    for source in (whole[:, 1:-2], whole[:, 1:-2:2], whole[::-1, ::-3], whole[:, 2:7], whole[:, 3]):
        assert_packed(source, offset)


def test_short_runs_of_any_length_are_packed():
    whole = np.random.default_rng(0).integers(256, size=(70, 140), dtype="u1")
    for run_bytes in range(1, 135):
        assert_packed(whole[:, 3 : 3 + run_bytes], 0)


@pytest.mark.parametrize("dtype", ["uint8", "int16", "float32", "float64", "complex128"])
def test_a_large_array_is_packed_with_its_axes_in_any_order(dtype):
    whole = np.random.default_rng(0).integers(100, size=(3, 37, 70, 71)).astype(dtype)
    for axes in permutations(range(4)):
        for source in (whole.transpose(axes), whole[:, ::-1, 1:, ::-1].transpose(axes)):
            piece = memoryview(bytearray(source.nbytes))
            order = "CF"[gather(source, piece, 0, 0, True)]
            assert piece == source.tobytes(order)


@pytest.mark.parametrize("dtype", ["uint8", "float16", "float32", "float64", "complex128"])
def test_an_array_whose_rows_would_crowd_each_other_out_of_the_cache_is_packed_in_any_order(dtype):
    whole = np.empty((3, 37, 70, 4096), "uint8").view(dtype)[..., :141]
    whole[:] = np.random.default_rng(0).integers(100, size=whole.shape)
    for axes in permutations(range(4)):
        for source in (view.transpose(axes) for view in (whole, whole[:, ::-1, 1:, ::-1], whole[..., ::2])):
            piece = memoryview(bytearray(source.nbytes + 64))
            order = "CF"[gather(source, piece, 0, 0, True)]
            assert piece.tobytes() == source.tobytes(order) + bytes(64)


@pytest.mark.parametrize("length", [1100, 1024])
def test_a_transposed_array_is_narrowed_and_surveyed_in_the_same_pass(length):
    source = np.random.default_rng(0).normal(size=(3, 300, length)).transpose(0, 2, 1)
    spec = SummarySpec(LEVELS.pack(-2, 2), seeks_lowest=True, seeks_highest=True)
    piece = memoryview(bytearray(64 + source.nbytes // 2))
    reductions = native_reduction("float64", "", spec), native_reduction("float64", "float32", None)
    _native.gather(piece, [(source, 0, 0, reductions[0]), (source, 64, 64, reductions[1])], True)
    found = BoxSummary.unpack(piece, 0, ())
    assert found[:3] == ((abs(source) > 2).sum(), source.argmin(), source.argmax())
    assert piece[64:] == source.astype("float32").tobytes()


@pytest.mark.parametrize("axes", [(0, 3, 2, 1), (1, 2, 3, 0), (2, 1, 3, 0), (0, 3, 1, 2)])
@pytest.mark.parametrize("extreme", [9, np.nan])
def test_rows_that_pass_through_the_band_in_strips_keep_their_places_and_the_first_of_equal_extremes(
    axes, extreme
):
    random = np.random.default_rng(0)
    source = random.integers(-3, 4, size=(2, 181, 190, 19), dtype="int8").astype("float64").transpose(axes)
    # The second strip of an early row comes after the first strips of later rows.
    memory = source.transpose(np.argsort(axes))
    memory[0, -1, -1, 1] = memory[0, 0, 0, 2] = memory[1, 0, 0, 0] = extreme
    spec = SummarySpec(LEVELS.pack(-2, 2), seeks_lowest=True, seeks_highest=True)
    half = 64 + source.nbytes // 2
    piece = memoryview(bytearray(half + source.nbytes))
    parts = [
        (source, 0, 0, native_reduction("float64", "", spec)),
        (source, 64, 64, native_reduction("float64", "float32", None)),
        (source, half, half, None),
    ]
    order = "CF"[_native.gather(piece, parts, True)[1]]
    outside, lowest, highest = BoxSummary.unpack(piece, 0, ())[:3]
    assert (outside, highest) == (np.count_nonzero(~(abs(source) <= 2)), source.argmax())
    assert lowest == np.nanargmin(source)
    assert piece[64:].tobytes() == source.astype("float32").tobytes(order) + source.tobytes(order)


def cpu_ratio(first, second, size_bytes, tries=20):
    """How many times as long the first list of parts takes as the second, at best, in this thread's own time.

    They take turns, so that a burst of load on the caches falls on both.
    """
    piece, costs = np.ones(size_bytes, "uint8").data, ([], [])
    for _ in range(tries):
        for parts, seconds in zip((first, second), costs, strict=True):
            began = time.thread_time()
            _native.gather(piece, parts, True)
            seconds.append(time.thread_time() - began)
    return min(costs[0]) / min(costs[1])


def test_the_work_is_linear_in_the_number_of_parts():
    values = np.arange(16_000.0)
    places = np.random.default_rng(0).permutation(len(values))
    parts = [(values[at : at + 1], 8 * n, 8 * n, None) for n, at in enumerate(places)]
    assert cpu_ratio(parts, parts[:500], values.nbytes) < 10 * 32
    piece = np.empty_like(values)
    _native.gather(piece.data.cast("B"), parts, True)
    np.testing.assert_array_equal(piece, places)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="Only SSE2 transposes in registers.")
def test_a_transposed_array_of_bytes_is_not_copied_byte_by_byte():
    memory = np.ones(8 * 1000 * 1000, "uint8")
    small, large = (memory.view(dtype).reshape(8, 1000, -1).transpose(0, 2, 1) for dtype in ("u1", "f8"))
    assert cpu_ratio([(small, 0, 0, None)], [(large, 0, 0, None)], memory.nbytes, tries=50) < 4


@pytest.mark.parametrize("levels", [None, (-2, 2)])
def test_a_stack_of_large_fortran_arrays_takes_about_as_long_as_one_of_small_ones(levels):
    large = np.ones((2, 64, 128, 72, 16), "float32")
    small = large.reshape(32, 64, 8, 72, 16)
    reduction = levels and native_reduction("float32", "", SummarySpec(LEVELS.pack(*levels)))
    parts = ([(array.transpose(0, 4, 3, 2, 1), 0, 0, reduction)] for array in (large, small))
    assert cpu_ratio(*parts, large.nbytes, tries=8) < 5


def assert_packed(source, offset):
    piece = memoryview(bytearray(b"\xff" * (offset + source.nbytes + 64)))
    assert not gather(source, piece, 0, offset, True)
    assert bytes(piece) == bytes(offset) + source.tobytes() + b"\xff" * 64


def test_a_fortran_section_is_not_transposed():
    section = np.zeros((8, 9, 10), order="F")[1:-1, 2:, :]
    assert gather(section, memoryview(bytearray(section.nbytes)), 0, 0, True)


def test_a_piece_that_is_too_small_is_refused():
    with pytest.raises(ValueError, match="does not fit"):
        gather(np.zeros(4), memoryview(bytearray(39)), 0, 8, True)
