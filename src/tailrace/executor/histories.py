"""The NumPy code behind lags and windows that are carried as state.

State stays as it was on a step that fails or is lost. Each history therefore notes the last step that it
took in, and compares that with `steps`: the present step's number, followed by those of the accepted steps
just before it. `stride` is the difference between the numbers of neighbouring steps.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.parcels import APART_BYTES
from tailrace.executor.program import ABSENT


class LagState(NamedTuple):
    """The state of a lag."""

    last: int
    values: tuple[Any, ...]
    """The values of the accepted steps up to `last`, latest first. ABSENT stands for a step without one."""


def _is_large(value: Any) -> bool:
    return type(value) is np.ndarray and value.nbytes >= APART_BYTES


def _frozen(value: Any) -> Any:
    """A large array as a read-only one, which is copied to a second worker once and not on each step."""
    if not _is_large(value):
        return value
    frozen = value.view() if value.flags.forc else value.copy()
    frozen.flags.writeable = False
    return frozen


def _earlier(stride: int, past: LagState | None, steps: tuple[int, ...]) -> tuple[Any, ...]:
    """The values of the accepted steps before this one, as far back as their order is certain."""
    if past is None or len(steps) < 2 or steps[1] < past.last:
        return ()
    missed = [step for step in steps[1:] if step > past.last]
    if past.last not in steps and missed[-1] != past.last + stride:
        return ()  # Any number of the steps in between may have been accepted, and failed.
    return (ABSENT,) * len(missed) + past.values


def look_back(lag: int, stride: int, past: LagState | None, steps: tuple[int, ...]) -> Any:
    values = _earlier(stride, past, steps)
    value: Any = values[lag - 1] if lag <= len(values) else ABSENT
    return value.copy("K") if _is_large(value) else value


def remember(length: int, stride: int, past: LagState | None, steps: tuple[int, ...], value: Any) -> LagState:
    return LagState(steps[0], (_frozen(value), *_earlier(stride, past, steps))[:length])


class WindowState(NamedTuple):
    """The state of a window."""

    last: int
    length: int
    """How many steps have come without a gap, up to `last`."""
    values: NDArray[Any] | tuple[NDArray[Any], ...]
    """The values of as many of those steps as the window holds, oldest first. Large ones are not stacked."""


def extend(
    n: int, stride: int, stretch: WindowState | None, steps: tuple[int, ...], value: Any
) -> WindowState:
    latest = np.asarray(value)
    newest = (_frozen(latest),) if _is_large(latest) else latest[None]
    if stretch is None or steps[0] != stretch.last + stride:
        return WindowState(steps[0], 1, newest)
    kept = stretch.values[1:] if len(stretch.values) == n else stretch.values
    values = (*kept, *newest) if _is_large(latest) else np.concatenate([kept, newest])
    return WindowState(steps[0], stretch.length + 1, values)


def when_due(n: int, hop: int, stretch: WindowState) -> Any:
    return np.asarray(stretch.values) if stretch.length >= n and (stretch.length - n) % hop == 0 else ABSENT


def stack(gate: Any, *values: Any) -> NDArray[Any]:
    """A window of leased pieces. The gate is only there to be ABSENT while the window is not due."""
    return np.stack(values)


def tick(*gates: Any) -> np.bool_:
    """A value that exists whenever the gates do."""
    return np.True_
