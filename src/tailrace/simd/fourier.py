"""The common Fourier transforms of arrays with many short lines, which NumPy takes two at a time."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from math import prod
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.simd import _native

FEWEST_LINES, LONGEST_LINE = 16, 2048
"""With fewer the lanes would be idle, and longer ones would not stay in the cache."""

_RADICES = 2 * 3 * 5 * 7
_TYPES = tuple(map(np.dtype, "fdFD"))
_Ints: TypeAlias = tuple[int, ...]
_Dtype: TypeAlias = np.dtype[Any]


def transformed(
    name: str, options: Mapping[str, Any], axes: Sequence[int], block: Any
) -> NDArray[Any] | None:
    """What the function of `np.fft` with this name gives, to within rounding, or None if NumPy has to do it.

    That is so for what is not finite, for lines that are cut or padded, and for lengths with a prime above 7.
    """
    kind, norm = name.rstrip("2n"), options.get("norm") or "backward"
    if not (type(block) is np.ndarray and block.flags.aligned):
        return None
    wanted = options.get("s") or [options.get("n")] * len(axes)
    if not _is_native(kind, (*axes,), (*wanted,), block.shape, block.dtype):
        return None
    power = 0.5 if norm == "ortho" else (norm == "backward") == (kind == "ifft")
    for axis in reversed(axes):
        length = block.shape[axis]
        dtype, shape, order = _along(axis, kind, block.shape, block.strides, block.dtype)
        out = np.empty_like(block, dtype, shape=shape)
        lines = block.view(block.dtype.type).transpose(order)
        if not _native.transform(lines, out.transpose(order), _roots(length), kind == "ifft", length**-power):
            return None
        block, kind = out, kind.removeprefix("r")
    return out


@lru_cache(256)
def _is_native(kind: str, axes: _Ints, wanted: tuple[int | None, ...], shape: _Ints, dtype: _Dtype) -> bool:
    """This and `_along` take longer than a small rank's transform, and are the same for all of its steps."""
    if kind not in ("fft", "ifft", "rfft") or not axes or dtype not in _TYPES:
        return False
    return all(
        0 < (length := shape[axis]) <= min(LONGEST_LINE, prod(shape) // FEWEST_LINES)
        and _RADICES**11 % length == 0
        and own in (None, length)
        for axis, own in zip(axes, wanted, strict=True)
    )


@lru_cache(256)
def _along(axis: int, kind: str, shape: _Ints, strides: _Ints, dtype: _Dtype) -> tuple[_Dtype, _Ints, _Ints]:
    """The type and the shape of one axis' transform, and the order of the axes in which it is walked."""
    lengths = list(shape)
    lengths[axis] = shape[axis] // 2 + 1 if kind == "rfft" else shape[axis]
    others = sorted(set(range(len(shape))) - {axis}, key=lambda n: -abs(strides[n]))
    return np.result_type(dtype, 1j), (*lengths,), (*others, axis)


@lru_cache(64)
def _roots(length: int) -> Any:
    """The roots of unity, clockwise. Longer floats round them correctly, and those on the axes are exact."""
    roots = np.exp(-8j * np.arctan(np.longdouble(1)) * np.arange(length) / length).astype(complex)
    return np.where(4 * np.arange(length) % length, roots, roots.round())
