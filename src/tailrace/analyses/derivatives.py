"""The rate of change between the steps that an analysis used."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.arguments import require_numbers, whole_number
from tailrace.graph import VirtualArray, without_copies
from tailrace.protocol.state.public_calls import public_call

_HALF_WORD = 1 << 32


@public_call
def derivative(x: VirtualArray, *, order: int = 1) -> VirtualArray:
    """The change since the previous used step, divided by the simulation time between the two.

    Integers and booleans give float64, and float16 gives float32. The first step is `warmup`, and a
    step whose time is not later than the previous one is `failed`. So is one if an unused step between the
    two went back behind the previous time. A higher `order` is that derivative of the polynomial through
    the last `order + 1` used steps, however they are spaced. So is a derivative of a derivative.
    Where `x` mixes a derivative with other changing values, uneven times fail the step.
    """
    require_numbers("derivative", x)
    if x.static:
        raise TypeError("a static array has no time axis, and so no derivative")
    # Each order at one lag, from the earliest on. Lagging the order below instead would double the work.
    rates: list[VirtualArray] = []
    for lag in range(whole_number("order", order, 1), -1, -1):
        earlier, rates = rates, [x.lag(lag) if lag else x]
        for reached, before in enumerate(earlier, 1):
            rates.append(_rate(rates[-1], before, x.time_step_of_rate(reached, lag)))
    return rates[-1]


def _rate(x: VirtualArray, before: VirtualArray, interval: VirtualArray) -> VirtualArray:
    if x.dtype.kind not in "fc":
        change = x.map(without_copies(_exact_difference), before, elementwise=True)
    else:
        x, before = (
            operand.astype(np.float32) if operand.dtype == np.float16 else operand for operand in (x, before)
        )
        change = x - before
    # The plus sign keeps its extremes in NumPy's type, even if `x` is a product.
    rate: VirtualArray = +(change / interval)
    return rate


def _exact_difference(now: NDArray[Any], before: NDArray[Any]) -> NDArray[np.float64]:
    """An integer difference could wrap, and float64 holds only half of a 64-bit word exactly."""
    if now.itemsize < 8:
        return np.asarray(np.subtract(now, before, dtype=np.float64))
    high, low = (
        np.subtract(*halves, dtype=np.float64)
        for halves in zip(divmod(now, _HALF_WORD), divmod(before, _HALF_WORD), strict=True)
    )
    return np.asarray(high * _HALF_WORD + low)
