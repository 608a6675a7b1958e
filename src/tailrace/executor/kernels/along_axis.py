"""`np.apply_along_axis` on chunks. Its result has the type that holds the results of all lines.

NumPy takes the type of the first line. On chunks that would be each rank's first line, and the answer would
depend on the decomposition.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray


def call_with_line_first(function: Callable[..., Any], args: Any, options: dict[str, Any], line: Any) -> Any:
    return function(line, *args, **options)


def on_each_line(
    function: Callable[[Any], Any], axis: int, shape: tuple[int, ...], block: Any
) -> NDArray[Any]:
    """`shape` is that of one line's result. A chunk without lines gets the narrowest type."""
    lines = np.moveaxis(block, axis, -1)
    results = [np.array(function(lines[place]), subok=True) for place in np.ndindex(lines.shape[:-1])]
    stack = np.ma.stack if any(map(np.ma.isMaskedArray, results)) else np.stack
    joined = stack(results) if results else np.empty((0, *shape), bool)
    joined = joined.reshape((*lines.shape[:-1], *joined.shape[1:]))
    new_axes = range(lines.ndim - 1, joined.ndim)
    return np.moveaxis(joined, new_axes, range(axis, axis + len(new_axes)))


def sample_of_type(block: Any, axis: Any = None, keepdims: bool = False) -> NDArray[Any]:
    """A reduction whose result says nothing but the type that the chunks have together."""
    return np.zeros((1,) * block.ndim * keepdims, block.dtype)


def in_type_of(block: Any, sample: Any) -> Any:
    return block.astype(sample.dtype, copy=False)
