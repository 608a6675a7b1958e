"""The mean over simulation time of the steps that an analysis used."""

from operator import itemgetter
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.arguments import require_numbers
from tailrace.executor.failures import ClockError
from tailrace.executor.kernels.chains import DOUBLE, Chain
from tailrace.executor.kernels.moments import precise
from tailrace.executor.packing import read_only
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import built_in_scan
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.blockwise.scans import Initial
from tailrace.graph.ir.expressions import Expression
from tailrace.protocol.control import clocks
from tailrace.protocol.state.public_calls import check_version, public_call

State: TypeAlias = tuple[Expression, Expression, Expression]
"""The first and the latest time, the mean so far, and the latest step."""

_TRAPEZOID = Chain(
    5, ((np.add, (1, 0)), (np.multiply, (5, 3)), (np.multiply, (2, 4)), (np.add, (6, 7))), DOUBLE
)
"""`(previous + step) * a + mean * b` in one pass, for the operands `step, previous, mean, a, b`."""


@public_call
def time_average(x: VirtualArray, *, version: int | str | None = None) -> VirtualArray:
    """The mean of all steps so far, weighted by simulation time, in float64 or complex128.

    It is the integral by the trapezoidal rule divided by the time since the first step, so uneven and skipped
    steps need no care. The first step's mean is that step. A step whose time goes back is `failed`.
    If the next is behind too, the clock has begun again, and the average starts afresh.
    `version` is as in `scan`.
    """
    require_numbers("time_average", x)
    if x.static:
        raise TypeError("a static array has no time axis, and so no time_average")
    check_version(version)
    mean = built_in_scan(_advance, _initial, (x.with_wide_products(), x.time))
    mean.place_on_cells_of(x)
    return mean.altered(axes=x.axes, units=x.units)


def _initial(first: tuple[Expression, Expression]) -> tuple[Initial, ...]:
    step, _ = first
    mean = Initial.zeros(Chunking.of(step, precise(step.dtype)))
    return Initial.of(np.full(2, np.nan)), mean, Initial.zeros(Chunking.of(step))


@clocks.following
def _advance(state: State, now: tuple[Expression, Expression]) -> tuple[State, Expression]:
    (times, mean, previous), (step, time) = state, now
    interval = called(_next_interval, times, time)
    times = mapped(itemgetter(0), interval, like=Chunking.of(times))
    mean = mapped(_next_mean, mean, previous, step, called(itemgetter(1), interval), like=Chunking.of(mean))
    return (times, mapped(read_only, mean, like=Chunking.of(mean)), step), mean


def _next_interval(times: NDArray[np.float64], time: float) -> tuple[NDArray[np.float64], float | None]:
    """The new times, and the latest interval's share of all time. That is None until some has passed."""
    if not np.isfinite(time):
        raise ValueError(f"a time average needs finite times, not {time:g}: have rank 0 pass one to put")
    start, latest = (time, time) if np.isnan(times[0]) else times
    if time < latest:
        raise ClockError(time, float(latest))
    return np.array([start, time]), float((time - latest) / (time - start)) if time > start else None


def _next_mean(mean: NDArray[Any], previous: NDArray[Any], step: NDArray[Any], share: float | None) -> Any:
    if share is None:
        return np.array(step, mean.dtype)
    if mean.dtype == DOUBLE:
        return _TRAPEZOID(step, previous, mean, share / 2, 1 - share)
    updated = np.add(previous, step, dtype=mean.dtype)
    updated *= share / 2
    updated += (1 - share) * mean
    return np.asarray(updated)
