"""What tasks do with a summary or a sum, and how a worker makes one that its rank has left to it."""

from collections.abc import Callable
from math import isnan, nan
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.summaries import SUMMARY, BoxSummary, SummarySpec, native_reduction
from tailrace.simd import _native


class Summed(NamedTuple):
    """What a task gets in place of its lead's elements, if the rank has made the task's partial result."""

    partial: NDArray[Any]


def unless_summed(start: Callable[..., Any], *chunks: Any) -> Any:
    for chunk in chunks:
        if type(chunk) is Summed:
            return chunk.partial.copy("K")  # It may outlive the piece.
    return start(*chunks)


def summarise(values: NDArray[Any], spec: SummarySpec) -> BoxSummary:
    """The values are float32 or float64, and may have any strides."""
    packed = memoryview(bytearray(SUMMARY.size))
    _native.gather(packed, [(values, 0, 0, native_reduction(values.dtype, "", spec))], True)
    return BoxSummary.unpack(packed, 0, values.shape)


def reshaped(shape: tuple[int, ...], summary: BoxSummary) -> BoxSummary:
    return summary._replace(shape=shape)


def extreme(ufunc: np.ufunc, dtype: np.dtype[Any], ndim: int, summary: BoxSummary) -> NDArray[Any]:
    """The partial result of a reduction by `np.minimum` or `np.maximum`."""
    value = summary.lowest if ufunc is np.minimum else summary.highest
    return np.array(nan if isnan(summary.lowest) or isnan(summary.highest) else value, dtype, ndmin=ndim)
