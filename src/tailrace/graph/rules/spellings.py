"""Reads the arguments of `np.pad` and `np.tensordot`, which can be spelt in many ways."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from tailrace.graph.rules.calls import refuse_argument


def pad_each_axis(
    ndim: int, dtype: np.dtype[Any], pad_width: Any, mode: Any, options: dict[str, Any]
) -> Iterator[tuple[int, list[int], dict[str, Any]]]:
    """For each axis that grows: its number, its two widths, and each option's value for its two sides."""
    if callable(mode):
        refuse_argument(np.pad, "mode")
    if isinstance(pad_width, dict):
        by_axis, pad_width = pad_width, np.zeros((ndim, 2), np.asarray([*pad_width.values(), 0][0]).dtype)
        for axis, widths in by_axis.items():
            pad_width[axis] = widths
    for axis, widths in enumerate(np.broadcast_to(pad_width, (ndim, 2)).tolist()):
        own = {
            name: value if value is None or isinstance(value, str) else _sides(value, ndim, axis)
            for name, value in options.items()
        }
        np.pad(np.ones(1, dtype), np.minimum(widths, 1), mode, **own)  # NumPy checks the arguments.
        if any(widths):
            yield axis, widths, own


def _sides(value: Any, ndim: int, axis: int) -> tuple[Any, ...]:
    return tuple(np.broadcast_to(value, (ndim, 2))[axis])


def tensordot_terms(axes: Any, a_ndim: int, b_ndim: int) -> tuple[list[Any], list[Any], list[Any]]:
    """As einsum would have them: a number for each axis of the two operands, and of the result."""
    of_a, of_b = (range(-axes, 0), range(axes)) if isinstance(axes, int | np.integer) else axes
    of_a, of_b = normalize_axis_tuple(of_a, a_ndim), normalize_axis_tuple(of_b, b_ndim)
    if len(of_a) != len(of_b):
        raise ValueError(f"np.tensordot cannot pair the axes {of_a} with the axes {of_b}")
    left = [*range(a_ndim)]
    right = [of_a[of_b.index(n)] if n in of_b else a_ndim + n for n in range(b_ndim)]
    return left, right, [n for n in [*left, *right] if n not in of_a]
