"""The mean over simulation time of the steps that an analysis used."""

from operator import itemgetter
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses import logged
from tailrace.analyses.arguments import require_numbers
from tailrace.executor.failures import ClockError
from tailrace.executor.kernels.running_means import add_intervals
from tailrace.executor.kernels.samples.moments import precise
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import built_in_scan
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.blockwise.scans import Initial
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.rules.empty_steps import unless_without_rows
from tailrace.protocol.control import clocks
from tailrace.protocol.state.public_calls import check_version, public_call

State: TypeAlias = tuple[Expression, Expression, Expression]
"""The first and the latest time, the mean so far, and the latest step."""


@public_call
def time_average(x: VirtualArray, *, version: int | str | None = None) -> VirtualArray:
    """The mean of all steps so far, weighted by simulation time, in float64 or complex128.

    It is the integral by the trapezoidal rule divided by the time since the first step, so uneven and skipped
    steps need no care. The first step's mean is that step. A time that goes back begins a new average, and
    the result's `since` and `reason` say so.
    `version` is as in `scan`.
    """
    require_numbers("time_average", x)
    if x.static:
        raise TypeError("a static array has no time axis, and so no time_average")
    check_version(version)
    mean = built_in_scan(_advance, _initial, (x.with_wide_products().rewritten(unless_without_rows), x.time))
    mean.place_on_cells_of(x)
    return mean.altered(axes=x.axes, units=x.units)


def _initial(first: tuple[Expression, Expression]) -> tuple[Initial, ...]:
    step, _ = first
    return Initial.of(np.full(2, np.nan)), *logged.initial(Chunking.of(step, precise(step.dtype)), step)


@clocks.following
def _advance(state: State, now: tuple[Expression, Expression]) -> tuple[State, Expression]:
    (times, mean, previous), (step, time) = state, now
    interval = called(_next_interval, times, time)
    times = mapped(itemgetter(0), interval, like=Chunking.of(times))
    carried, mean = logged.advance(add_intervals, mean, previous, step, called(itemgetter(1), interval))
    return (times, *carried), mean


def _next_interval(times: NDArray[np.float64], time: float) -> tuple[NDArray[np.float64], float | None]:
    """The new times, and the latest interval's share of all time. That is None until some has passed."""
    if not np.isfinite(time):
        raise ValueError(f"a time average needs finite times, not {time:g}: have rank 0 pass one to put")
    start, latest = (time, time) if np.isnan(times[0]) else times
    if time < latest:
        raise ClockError(time, float(latest))
    return np.array([start, time]), float((time - latest) / (time - start)) if time > start else None
