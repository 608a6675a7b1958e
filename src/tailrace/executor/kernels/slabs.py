"""Runs a function of whole lines on a slab of them at a time.

NumPy's temporaries can be ten times their input, as for a transform of float32. Those of a slab are small.
"""

from collections.abc import Callable, Sequence
from functools import lru_cache, partial
from itertools import product
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.simd import fourier

SLAB_ELEMENTS = 1 << 17
"""A slab has no more elements than this, unless a single line has."""
WORKSPACE_BYTES = 56
"""For each element of a slab. A transform of several axes holds over three arrays of complex128."""
LINES_AT_ONCE = 2
"""NumPy transforms as many lines together as a vector register holds doubles."""
PLAIN_BYTES, AWKWARD_BYTES = 8, 136
"""For each element of such a line, beyond the copies that are reserved for any function of whole lines."""


def by_slabs(function: Callable[[Any], NDArray[Any]], axes: Sequence[int], block: Any) -> NDArray[Any]:
    """The function needs these axes whole, and treats each index of the others apart."""
    if np.size(block) <= (most := max(SLAB_ELEMENTS, line := prod(np.shape(block)[n] for n in axes))):
        return function(block)
    lines, cuts = most // line, [[slice(None)]] * block.ndim
    for axis in sorted(set(range(block.ndim)).difference(axes), key=lambda axis: abs(block.strides[axis])):
        width = min(lines, length := block.shape[axis])
        lines, cuts[axis] = lines // width, [slice(start, start + width) for start in range(0, length, width)]
    first_key, *other_keys = product(*cuts)
    first = function(block[first_key])
    shape = [(first if axis in axes else block).shape[axis] for axis in range(block.ndim)]
    (whole := np.empty_like(block, first.dtype, shape=shape))[first_key] = first
    del first
    for key in other_keys:
        whole[key] = function(block[key])
    return whole


def transform(function: partial[NDArray[Any]], axes: Sequence[int], block: Any) -> NDArray[Any]:
    """The same for a function of `np.fft` with its options."""
    quick = fourier.transformed(function.func.__name__, function.keywords, axes, block)
    return by_slabs(function, axes, block) if quick is None else quick


def isin(values: Any, test_elements: Any, invert: bool = False, **options: Any) -> Any:
    """`np.isin` for a slab of its table at a time, since NumPy sorts several copies of all that it gets."""
    table, found = np.ravel(test_elements), np.zeros(np.shape(values), bool)
    for start in range(0, len(table), SLAB_ELEMENTS):
        found |= np.isin(values, table[start : start + SLAB_ELEMENTS], **options)
    return ~found if invert else found


def transform_bytes(shape: Sequence[int], axes: Sequence[int]) -> int:
    """A Fourier transform's native work arrays, which `tracemalloc` misses. The axes take turns."""
    lengths = (shape[axis] for axis in axes if shape[axis])
    return max(
        (_line_bytes(length) * min(LINES_AT_ONCE, prod(shape) // length) for length in lengths), default=0
    )


@lru_cache(1024)
def _line_bytes(length: int) -> int:
    """A length with a prime factor above its square root is awkward, and takes Bluestein's algorithm."""
    largest_factor, divisor = length, 2
    while divisor**2 <= largest_factor:
        if largest_factor % divisor:
            divisor += 1
        else:
            largest_factor //= divisor
    return length * (AWKWARD_BYTES if largest_factor**2 > length else PLAIN_BYTES)
