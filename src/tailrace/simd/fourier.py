"""The common Fourier transforms of arrays with many short lines, which NumPy takes two at a time."""

from collections.abc import Mapping, Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.simd import _native

FEWEST_LINES, LONGEST_LINE = 16, 2048
"""With fewer the lanes would be idle, and longer ones would not stay in the cache."""

_RADICES = 2 * 3 * 5 * 7
_TYPES = tuple(map(np.dtype, "fdFD"))


def transformed(
    name: str, options: Mapping[str, Any], axes: Sequence[int], block: Any
) -> NDArray[Any] | None:
    """What the function of `np.fft` with this name gives, to within rounding, or None if NumPy has to do it.

    That is so for what is not finite, for lines that are cut or padded, and for lengths with a prime above 7.
    """
    kind, lengths = name.rstrip("2n"), [np.shape(block)[axis] for axis in axes]
    wanted = options.get("s") or [options.get("n")] * len(axes)
    if kind not in ("fft", "ifft", "rfft") or not (
        axes and type(block) is np.ndarray and block.flags.aligned
    ):
        return None
    if block.dtype not in _TYPES or not all(
        0 < length <= min(LONGEST_LINE, block.size // FEWEST_LINES)
        and _RADICES**11 % length == 0
        and own in (None, length)
        for length, own in zip(lengths, wanted, strict=True)
    ):
        return None
    norm = options.get("norm") or "backward"
    power = 0.5 if norm == "ortho" else (norm == "backward") == (kind == "ifft")
    for axis in reversed(axes):
        length, shape = block.shape[axis], list(block.shape)
        shape[axis] = length // 2 + 1 if kind == "rfft" else length
        out = np.empty_like(block, np.result_type(block, 1j), shape=shape)
        order = [*sorted(set(range(block.ndim)) - {axis}, key=lambda n: -abs(block.strides[n])), axis]
        lines = block.view(block.dtype.type).transpose(order)
        if not _native.transform(lines, out.transpose(order), _roots(length), kind == "ifft", length**-power):
            return None
        block, kind = out, kind.removeprefix("r")
    return out


@lru_cache(64)
def _roots(length: int) -> Any:
    """The roots of unity, clockwise. Longer floats round them correctly, and those on the axes are exact."""
    roots = np.exp(-8j * np.arctan(np.longdouble(1)) * np.arange(length) / length).astype(complex)
    return np.where(4 * np.arange(length) % length, roots, roots.round())
