"""The native transforms against NumPy's."""

import numpy as np
import pytest

from tailrace.simd.fourier import transformed
from tests.unit.graph.test_fusing import with_random_strides
from tests.unit.processors import LANES, limited_to

LENGTHS = [1, 2, 3, 4, 5, 6, 7, 8, 9, 12, 25, 30, 49, 64, 210, 384, 2048]


@pytest.mark.parametrize("lanes", LANES)
@pytest.mark.parametrize("dtype", "fdFD")
def test_a_transform_is_numpys_to_within_rounding_and_the_same_in_any_layout(lanes, dtype):
    rng = np.random.default_rng(lanes)
    for length in LENGTHS:
        for name in ["fft", "ifft", "rfft"][: 3 - dtype.isupper()]:
            axis, norm = int(rng.integers(3)), rng.choice([None, "ortho", "forward"])
            real, imaginary = rng.normal(size=(2, *np.insert([3, 11], axis, length)))
            block = (real + 1j * imaginary if dtype.isupper() else real).astype(dtype)
            layouts = block, np.asfortranarray(block), with_random_strides(rng, block)
            with limited_to(lanes):
                found, *others = [transformed(name, {"norm": norm}, [axis], x) for x in layouts]
            expected = getattr(np.fft, name)(block, axis=axis, norm=norm)
            np.testing.assert_allclose(
                found, expected, 0, 5 * np.finfo(dtype).eps * abs(expected).max(), strict=True
            )
            assert all(other.tobytes() == found.tobytes() for other in others)


@pytest.mark.parametrize("name", ["fft2", "ifftn", "rfftn"])
def test_a_transform_of_several_axes_is_numpys(name):
    block = np.random.default_rng(0).normal(size=(12, 20, 10))
    expected = getattr(np.fft, name)(block, axes=(2, 0))
    np.testing.assert_allclose(
        transformed(name, {"s": [10, 12]}, (2, 0), block), expected, 0, 1e-13, strict=True
    )


def test_a_constant_has_only_its_mean_and_real_modes_have_no_phase():
    found = transformed("rfft", {}, [1], np.full((16, 48), -0.1))
    assert not found[:, 1:].any()
    assert (np.angle(found[:, 0]) == np.pi).all()


@pytest.mark.parametrize("odd", [np.nan, np.inf, 3e38])
def test_what_is_not_finite_is_left_to_numpy(odd):
    block = np.ones((17, 8), "f4")
    block[16, 3:5] = odd
    assert transformed("rfft", {}, [1], block) is None


@pytest.mark.parametrize(
    ("name", "options", "length"), [("fft", {}, 11), ("fft", {"n": 9}, 8), ("irfft", {}, 8)]
)
def test_other_transforms_are_left_to_numpy(name, options, length):
    assert transformed(name, options, [1], np.ones((20, length))) is None
