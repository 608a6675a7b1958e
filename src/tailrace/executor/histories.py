"""The NumPy code behind lags and windows that are carried as state.

State stays as it was on a step that fails or is lost. Each history therefore notes the last step that it
took in, and compares that with `steps`: the present step's number, followed by those of the accepted steps
just before it. `stride` is the difference between the numbers of neighbouring steps.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.program import ABSENT


class Past(NamedTuple):
    """The state of a lag."""

    last: int
    values: tuple[Any, ...]
    """Of the accepted steps up to `last`, latest first. ABSENT stands for one that had no value."""


def _earlier(stride: int, past: Past | None, steps: tuple[int, ...]) -> tuple[Any, ...]:
    """The values of the accepted steps before this one, as far back as their order is certain."""
    if past is None or len(steps) < 2 or steps[1] < past.last:
        return ()
    missed = [step for step in steps[1:] if step > past.last]
    if past.last not in steps and missed[-1] != past.last + stride:
        return ()  # Any number of the steps in between may have been accepted, and failed.
    return (ABSENT,) * len(missed) + past.values


def look_back(lag: int, stride: int, past: Past | None, steps: tuple[int, ...]) -> Any:
    values = _earlier(stride, past, steps)
    return values[lag - 1] if lag <= len(values) else ABSENT


def remember(length: int, stride: int, past: Past | None, steps: tuple[int, ...], value: Any) -> Past:
    return Past(steps[0], (value, *_earlier(stride, past, steps))[:length])


class Stretch(NamedTuple):
    """The state of a window."""

    last: int
    length: int
    """How many steps have come without a gap, up to `last`."""
    values: NDArray[Any]
    """Of as many of those as the window holds, oldest first."""


def extend(n: int, stride: int, stretch: Stretch | None, steps: tuple[int, ...], value: Any) -> Stretch:
    latest = np.asarray(value)[None]
    if stretch is None or steps[0] != stretch.last + stride:
        return Stretch(steps[0], 1, latest)
    kept = stretch.values[1:] if len(stretch.values) == n else stretch.values
    return Stretch(steps[0], stretch.length + 1, np.concatenate([kept, latest]))


def when_due(n: int, hop: int, stretch: Stretch) -> Any:
    return stretch.values if stretch.length >= n and (stretch.length - n) % hop == 0 else ABSENT


def stack(gate: Any, *values: Any) -> NDArray[Any]:
    """A window of leased pieces. The gate is only there to be ABSENT while the window is not due."""
    return np.stack(values)


def tick(*gates: Any) -> np.bool_:
    """A value that exists whenever the gates do."""
    return np.True_
