"""The work arrays of NumPy's Fourier transforms. They are native, so `tracemalloc` misses them."""

from collections.abc import Sequence
from functools import lru_cache
from math import prod

LINES_AT_ONCE = 2
"""NumPy transforms as many lines together as a vector register holds doubles."""
PLAIN_BYTES, AWKWARD_BYTES = 8, 136
"""For each element of such a line, beyond the copies that are reserved for any function of whole lines."""


def work_bytes(shape: Sequence[int], axes: Sequence[int]) -> int:
    """What the transform of an array of this shape takes. The axes have their turns one after another."""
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
