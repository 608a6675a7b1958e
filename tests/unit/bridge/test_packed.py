"""Packing on a rank, and unpacking on a worker."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from tailrace.executor import pieces
from tailrace.protocol.arrays.summaries import GROUP_VALUES, PACKED, elements_bytes, native_reduction
from tailrace.protocol.control.jobs import Part
from tailrace.simd import _native

DTYPES = ["float32", "float64", "complex64", "complex128"]


@pytest.fixture(params=[4, 8, 16], autouse=True)
def lanes(request):
    _native.limit_lanes(request.param)
    yield
    _native.limit_lanes(16)


def round_trip(x, box=None):
    size = elements_bytes(x.size, x.dtype.name, PACKED)
    piece = np.full(size + 8, 7, np.uint8)
    (is_fortran,) = _native.gather(
        piece[:size].data, [(x, 0, 0, native_reduction(x.dtype, PACKED, None))], True
    )
    assert (piece[size:] == 7).all()
    whole = tuple((0, length, 1) for length in x.shape)
    index = pieces.PartIndex([[Part("x", whole, 0, "F" if is_fortran else "C", PACKED)]])
    return pieces.reader("x", x.dtype.name, box or whole, PACKED, None, (), None).read(
        index, [piece[:size].data]
    )


def assert_within_bound(got, x):
    order = "C" if got.flags.c_contiguous else "F"
    got, x = (np.ravel(array, order).view(array.real.dtype) for array in (got, x))
    for first in range(0, x.size, GROUP_VALUES):
        own, exact = got[first : first + GROUP_VALUES], x[first : first + GROUP_VALUES]
        is_kept = ~np.isfinite(exact) | (exact == 0)
        assert_array_equal(own[is_kept], exact[is_kept])
        if not is_kept.all():
            largest = abs(exact[~is_kept]).max()
            assert abs(own[~is_kept]).max() == largest
            assert abs(own[~is_kept] - exact[~is_kept]).max() / largest <= 2**-15


def noise(shape, dtype):
    real, imaginary = np.random.default_rng(0).normal(size=(2, *shape))
    return np.asarray(real + 1j * imaginary if "complex" in dtype else real, dtype)


@pytest.mark.parametrize("dtype", DTYPES)
def test_arrays_of_any_layout_come_back_within_the_bound(dtype):
    x = noise((70, 64, 33), dtype)
    layouts = (
        x,
        x.T,
        x[1:-1, 2:, ::2],
        x.transpose(0, 2, 1),
        x.transpose(2, 0, 1)[:, ::-1],
        x[0, 0, :1],
        x[0, 0, 0, ...],
    )
    for array in (*layouts, *(x.ravel()[:size] for size in (2, 3, 255, 256, 257, 513))):
        assert_within_bound(round_trip(array), array)


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("shape", [(3, 100, 1024), (2, 50_000, 20)])
def test_a_transposed_view_is_packed_as_its_copy_is(dtype, shape):
    """Such views pass through a band, in which rows may be too long for the usual number of them."""
    view = noise(shape, dtype).transpose(0, 2, 1)
    assert_array_equal(round_trip(view), round_trip(view.copy()))


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_a_nan_changes_no_other_value(dtype):
    x = noise((400, GROUP_VALUES), dtype)
    x[:, 7] = 0
    without = round_trip(x).copy()
    x[:, 7] = without[:, 7] = np.nan
    assert_array_equal(round_trip(x), without)


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_extreme_values_survive(dtype):
    limits, x = np.finfo(dtype), noise((8, GROUP_VALUES), dtype).clip(-1, 1)
    x *= np.array([limits.max, limits.tiny, 1000 * limits.smallest_subnormal, 0, 1, 0, 1, 1e-30], dtype)[
        :, None
    ]
    x[4:6, :4] = np.nan, -np.nan, np.inf, -np.inf
    x[6] = np.nan
    assert_within_bound(round_trip(x), x)


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("dtype", DTYPES)
def test_a_slice_has_the_values_of_the_whole(dtype, order):
    x = np.asarray(noise((9, 40, 300), dtype), order=order)
    whole = round_trip(x)
    for box in [
        ((2, 5, 1), (0, 40, 1), (0, 300, 1)),
        ((0, 9, 2), (3, 39, 5), (1, 300, 2)),
        ((8, 9, 1), (39, 40, 1), (299, 300, 1)),
    ]:
        assert_array_equal(round_trip(x, box), whole[*(slice(*span) for span in box)], strict=True)
