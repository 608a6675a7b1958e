"""The time that a derivative divides by."""

from collections.abc import Sequence
from functools import lru_cache
from math import inf, nan
from typing import Any

import numpy as np

from tailrace.protocol.control.jobs import Rise

TOLERANCE = 0.01
"""The terms of a derivative share one divisor only if their own differ from it by no more than this share."""


def doubtful_time(times: Sequence[float], start_step: int, rise: Rise | None) -> np.float64:
    """For the interval that starts at the last of these times. `rise` is that of the next used step.

    It is behind the start if the clock has fallen to it since, and ahead if the clock fell from it to the
    start. Otherwise it is NaN.
    """
    start = times[-1]
    if rise and rise.undercuts(start_step, start):
        return np.float64(rise.time)
    before = next((time for time in reversed(times) if time != start), nan)
    return np.float64(before if before > start else nan)


def divisor(steps: Sequence[int], *times: Any) -> Any:
    """The first of some mean time steps, which must all agree.

    Each is over that many `steps`, and has three of the `times`: its end, its start, and a `doubtful_time`.
    """
    return np.array(_common_length(tuple(steps), *[time.item() for time in times]), ndmin=times[0].ndim)


@lru_cache(16)  # Every piece of a step asks the same.
def _common_length(steps: tuple[int, ...], *moments: float) -> float:
    first, *others = (_length(*moments[3 * n : 3 * n + 3]) / count for n, count in enumerate(steps))
    for other in others:
        if abs(other - first) > TOLERANCE * first:
            raise ValueError(
                "a derivative of maths between a derivative and other values needs even times, but the time "
                f"step is {first:g} for one term and {other:g} for another: differentiate the terms apart, "
                "as in derivative(n) * derivative(x) + n * derivative(x, order=2)"
            )
    return first


def _length(end: float, start: float, before: float) -> float:
    if not 0 < end - start < inf:
        raise ValueError(
            f"a derivative needs time to advance, but it changed by {end - start:g} since the previous "
            "step: have rank 0 pass an increasing `time` to put, or use x - x.lag(1)"
        )
    if before < start:
        raise ValueError(
            f"a derivative takes no slope across a new clock, as the time went back to {before:g} in a step "
            f"between {start:g} and {end:g}: have rank 0 pass an increasing `time` to put"
        )
    if start < before < end:
        raise ValueError(
            f"a derivative takes no slope against a stray time, as {start:g} may be between {before:g} and "
            f"{end:g}: have rank 0 pass an increasing `time` to put"
        )
    return end - start
