"""The rate of change between the steps that an analysis used."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses import _native
from tailrace.analyses.arguments import require_numbers
from tailrace.graph import VirtualArray

_NATIVE_TYPES = (np.dtype(np.float32), np.dtype(np.float64))
_HALF_WORD = 1 << 32


def derivative(x: VirtualArray) -> VirtualArray:
    """The change since the previous used step, divided by the simulation time between the two.

    Integers and booleans give float64, and float16 gives float32. The first step is `warmup`, and a
    step whose time is not later than the previous one is `failed`.
    """
    require_numbers("derivative", x)
    interval = (x.time - x.time.lag(1)).map(_forward, elementwise=True)
    return x.map(rate, x.lag(1), interval, elementwise=True)


def _forward(interval: NDArray[np.float64]) -> NDArray[np.float64]:
    if not 0 < interval.item() < np.inf:
        raise ValueError(
            f"a derivative needs time to advance, but it changed by {interval.item():g} since the previous "
            "step: have rank 0 pass an increasing `time` to put, or use x - x.lag(1)"
        )
    return interval


def _stored_alike(a: NDArray[Any], b: NDArray[Any]) -> bool:
    return a.flags.forc and a.strides == b.strides and a.flags.aligned and b.flags.aligned


def rate(now: NDArray[Any], before: NDArray[Any], interval: float) -> NDArray[Any]:
    change: NDArray[Any]
    if now.dtype == before.dtype in _NATIVE_TYPES and _stored_alike(now, before):
        change = np.empty_like(now)
        _native.rate(now.ravel("K"), before.ravel("K"), interval, change.ravel("K"))
        return change
    if now.dtype.kind in "fc":
        change = np.subtract(now, before, dtype=np.promote_types(now.dtype, np.float32))
    elif now.itemsize < 8:
        change = np.subtract(now, before, dtype=np.float64)
    else:
        # An integer difference could wrap, and float64 holds only half of such a word exactly.
        high, low = (
            np.subtract(*halves, dtype=np.float64)
            for halves in zip(divmod(now, _HALF_WORD), divmod(before, _HALF_WORD), strict=True)
        )
        change = high * _HALF_WORD + low
    change /= interval
    return np.asarray(change)
