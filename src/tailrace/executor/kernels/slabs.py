"""Runs a function of whole lines on a slab of them at a time.

NumPy's temporaries can be ten times their input, as for a transform of float32. Those of a slab are small.
"""

from collections.abc import Callable, Sequence
from itertools import product
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

SLAB_ELEMENTS = 1 << 17
"""A slab has no more elements than this, unless a single line has."""
WORKSPACE_BYTES = 56
"""For each element of a slab. A transform of several axes holds over three arrays of complex128."""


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


def isin(values: Any, test_elements: Any, invert: bool = False, **options: Any) -> Any:
    """`np.isin` for a slab of its table at a time, since NumPy sorts several copies of all that it gets."""
    table, found = np.ravel(test_elements), np.zeros(np.shape(values), bool)
    for start in range(0, len(table), SLAB_ELEMENTS):
        found |= np.isin(values, table[start : start + SLAB_ELEMENTS], **options)
    return ~found if invert else found
