"""The mean over simulation time of the steps that an analysis used."""

from collections.abc import Sequence
from operator import itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses import logged
from tailrace.analyses.arguments import require_flag, require_numbers
from tailrace.executor.failures import ClockError
from tailrace.executor.kernels.running_means import add_intervals
from tailrace.executor.kernels.samples.moments import precise
from tailrace.executor.kernels.scanning import Pending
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
FIRST_CLOCK = np.array([0, np.nan, 0])
"""The time that has counted so far, the latest time, and whether the flag held then."""


class Interval(NamedTuple):
    """What the time since the step before adds to an average that may leave some intervals out."""

    clock: NDArray[np.float64]
    share: float | None
    """Its share of all the time that has counted, or 0 if it does not count.

    Until some time has counted, it is None if the flag holds, and NaN if it does not.
    """

    @property
    def duration(self) -> float:
        return float(self.clock[0])


@public_call
def time_average(
    x: VirtualArray, *, where: VirtualArray | None = None, version: int | str | None = None
) -> VirtualArray:
    """The mean of all steps so far, weighted by simulation time, in float64 or complex128.

    It is the integral by the trapezoidal rule divided by the time since the first step, so uneven and skipped
    steps need no care. The first step's mean is that step. A time that goes back begins a new average, and
    the result's `since` and `reason` say so.
    With `where`, which is a flag for each step, an interval counts only if that holds at both of its ends.
    The mean is NaN until it first holds. `version` is as in `scan`.
    """
    steps = steps_to_average("time_average", x, where, version)
    scan = (_advance, _initial) if where is None else (_advance_where, _initial_where)
    mean = built_in_scan(*scan, steps)
    mean.place_on_cells_of(x)
    return mean.altered(axes=x.axes, units=x.units)


def steps_to_average(
    analysis: str, x: VirtualArray, where: object, version: object
) -> tuple[VirtualArray, ...]:
    """Checks the arguments. Returns the values, the times and any flags."""
    require_numbers(analysis, x)
    if x.static:
        raise TypeError(f"a static array has no time axis, and so no {analysis}")
    check_version(version)
    flags = () if where is None else (require_flag(analysis, where),)
    return x.with_wide_products().rewritten(unless_without_rows), x.time, *flags


def _initial(first: tuple[Expression, ...]) -> tuple[Initial, ...]:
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
    start, latest = (time, time) if np.isnan(times[0]) else times
    _check_time(time, latest)
    return np.array([start, time]), float((time - latest) / (time - start)) if time > start else None


def _check_time(time: float, latest: float) -> None:
    if not np.isfinite(time):
        raise ValueError(f"a time average needs finite times, not {time:g}: have rank 0 pass one to put")
    if time < latest:
        raise ClockError(time, float(latest))


def _initial_where(first: tuple[Expression, ...]) -> tuple[Initial, ...]:
    return Initial.of(FIRST_CLOCK), *_initial(first[:2])[1:]


@clocks.following
def _advance_where(state: State, now: tuple[Expression, ...]) -> tuple[State, Expression]:
    (clock, mean, previous), (step, *time_and_flag) = state, now
    interval = called(next_interval, clock, *time_and_flag)
    clock, share = mapped(itemgetter(0), interval, like=Chunking.of(clock)), called(itemgetter(1), interval)
    carried, mean = logged.advance(add_counted_intervals, mean, previous, step, share)
    return (clock, *carried), mean


def next_interval(clock: NDArray[np.float64], time: float, holds: bool = True) -> Interval:
    duration, latest, has_held = clock
    _check_time(time, latest)
    counted = float(time - latest) if holds and has_held else 0.0
    duration += counted
    share = float(counted / duration) if duration else None if holds else np.nan
    return Interval(np.array([duration, time, holds], float), share)


def add_counted_intervals(
    out: NDArray[Any], mean: NDArray[Any], steps: Sequence[NDArray[Any]], shares: Sequence[float | None]
) -> Pending | None:
    """As `add_intervals`, for the shares of `Interval`. What is left out may be NaN or infinite."""
    last = None
    for number, share in enumerate(shares):
        if last:
            last.run()
        last = None
        if share is not None and np.isnan(share):
            out[...] = np.nan
        elif share != 0:
            last = add_intervals(out, mean, steps[number : number + 2], [share])
        elif mean is not out:
            out[...] = mean
        mean = out
    return last
