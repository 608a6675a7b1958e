"""The mean over simulation time of the steps that an analysis used."""

from functools import partial
from operator import itemgetter
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.arguments import require_numbers
from tailrace.analyses.uniform import zeros
from tailrace.executor.failures import ClockError
from tailrace.executor.kernels.moments import precise
from tailrace.executor.kernels.running_means import (
    TURNS,
    carried_mean,
    log_length,
    next_mean,
)
from tailrace.executor.packing import read_only
from tailrace.executor.templates import Varying
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import built_in_scan
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.blockwise.scans import Initial, Turnover
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.rules.empty_steps import unless_without_rows
from tailrace.graph.templates.regions import Edges, Regions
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
    mean = zeros(Chunking.of(step, precise(step.dtype)), _turnover(step))
    return Initial.of(np.full(2, np.nan)), mean, zeros(Chunking.of(step))


def _turnover(step: Expression) -> Turnover | None:
    """That of the mean, on average. The latest step in its log is the one that the state has anyway."""
    most_elements = int(step.all_parts().sizes().max(initial=0))
    if (length := log_length(step.dtype, most_elements)) == 1:
        return None
    older_steps = (length - 1) / 2
    return Turnover(1 / length, 1 + older_steps * step.dtype.itemsize / precise(step.dtype).itemsize)


@clocks.following
def _advance(state: State, now: tuple[Expression, Expression]) -> tuple[State, Expression]:
    (times, mean, previous), (step, time) = state, now
    interval = called(_next_interval, times, time)
    times = mapped(itemgetter(0), interval, like=Chunking.of(times))
    step, share = mapped(read_only, step, like=Chunking.of(step)), called(itemgetter(1), interval)
    like = Chunking.of(mean)
    updated = mapped(next_mean, mean, previous, step, share, like=like)
    turns = partial(_turns, like.edges)
    carried = mapped(carried_mean, updated, mean, previous, step, share, like=like, label=turns)
    return (times, carried, step), updated


def _turns(edges: Edges, chunks: Regions) -> Varying[int]:
    """A worker often has every 2nd, 4th or 8th chunk. So a turn goes by the sum of the number's digits."""
    numbers, digit_sums = chunks.cell_numbers(edges), np.zeros(len(chunks), int)
    while numbers.any():
        numbers, digits = divmod(numbers, TURNS)
        digit_sums += digits
    return Varying.of_integers(digit_sums % TURNS)


def _next_interval(times: NDArray[np.float64], time: float) -> tuple[NDArray[np.float64], float | None]:
    """The new times, and the latest interval's share of all time. That is None until some has passed."""
    if not np.isfinite(time):
        raise ValueError(f"a time average needs finite times, not {time:g}: have rank 0 pass one to put")
    start, latest = (time, time) if np.isnan(times[0]) else times
    if time < latest:
        raise ClockError(time, float(latest))
    return np.array([start, time]), float((time - latest) / (time - start)) if time > start else None
