"""The NumPy code behind lags and windows that are carried as state.

State stays as it was on a step that fails or is lost. Each history therefore notes the last step that it
took in, and compares that with `steps`: the present step's number, followed by those of the accepted steps
just before it. `stride` is the difference between the numbers of neighbouring steps.

A history keeps its values in a few segments. A large segment is read-only, so it is copied to a second worker
once and not on each step. That keeps a step's cost independent of how full the history is.
"""

from collections.abc import Sequence
from copy import copy
from math import nan
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.executor.kernels.intervals import doubtful_time
from tailrace.executor.packing import APART_BYTES
from tailrace.executor.program import ABSENT
from tailrace.protocol.control.jobs import Rise
from tailrace.protocol.state.coverage import MOST_FAILED

SEGMENT_SHARE = 1 / 16
SEGMENT_BYTES = 8 << 20
"""Large segments are joined up to this share of the history, and this size.

A segment stays until its last value has left the history, and each joining copies its values again.
"""

Segment: TypeAlias = NDArray[Any] | tuple[Any, ...]
"""The values of some steps, oldest first. Arrays are stacked along a first axis."""


class LagState(NamedTuple):
    """The state of a lag."""

    last: int
    segments: tuple[Segment, ...]
    """The values of the accepted steps up to `last`. ABSENT stands for a step without one."""
    is_resumed: bool = False
    """Whether it comes from an earlier job, whose steps this job has no lease on."""
    time_before: float = nan
    """In a history of the simulation's time: the latest time that is no longer among the values."""
    failed_steps: int = 0
    """If it is resumed: how many steps after `last` have failed or were lost before this job began."""


def _is_large(value: Any) -> bool:
    return type(value) is np.ndarray and value.nbytes >= APART_BYTES


def _frozen(value: Any) -> Any:
    """A large array as a read-only one, which is copied to a second worker once and not on each step."""
    if not _is_large(value):
        return value
    frozen = value.view() if value.flags.forc else value.copy()
    frozen.flags.writeable = False
    return frozen


def _concatenated(arrays: Sequence[Any]) -> NDArray[Any]:
    """In C order, so that each step's value stays contiguous."""
    shape = (sum(map(len, arrays)), *arrays[0].shape[1:])
    return np.concatenate(arrays, out=np.empty(shape, np.result_type(*{array.dtype for array in arrays})))


def longest_segment(length: Any, value_bytes: Any) -> Any:
    """The most values in a segment of large ones, and so the most that a step renews. It takes arrays too."""
    return np.maximum(1, np.minimum(SEGMENT_SHARE * length, SEGMENT_BYTES / np.maximum(value_bytes, 1)) // 1)


def in_segments(values: NDArray[Any], length: int) -> tuple[Segment, ...]:
    """Cuts the stacked values of a restored history, so that their memory is freed as they leave it."""
    if not _is_large(values[0]):
        return (values,)
    size = int(longest_segment(length, values[0].nbytes))
    return tuple(values[start : start + size] for start in range(0, len(values), size))


def _joined(older: Segment, newer: Segment, length: int) -> Segment | None:
    """Both as one segment, or None if they should stay apart. Large ones join only with their equals."""
    if isinstance(older, tuple) or isinstance(newer, tuple):
        return older + newer if isinstance(older, tuple) and isinstance(newer, tuple) else None
    if (older.dtype, older.shape[1:]) != (newer.dtype, newer.shape[1:]):
        return None
    fits = len(older) + len(newer) <= SEGMENT_SHARE * length and older.nbytes + newer.nbytes <= SEGMENT_BYTES
    if _is_large(older) and not (fits and len(older) <= len(newer)):
        return None
    joined: Segment = _frozen(_concatenated([older, newer]))
    return joined


def _appended(segments: Sequence[Segment], newest: Segment, length: int) -> tuple[Segment, ...]:
    """Adds one step's value, and drops what lies wholly before the last `length` values."""
    kept = [*segments, _frozen(newest)]
    while len(kept) > 1 and (joined := _joined(kept[-2], kept[-1], length)) is not None:
        kept[-2:] = [joined]
    excess = sum(map(len, kept)) - length
    while excess >= len(kept[0]):
        excess -= len(kept.pop(0))
    if excess > 0 and not _is_large(kept[0]):
        kept[0] = kept[0][excess:]
    return tuple(kept)


def _earlier(stride: int, past: LagState | None, steps: tuple[int, ...]) -> tuple[Segment, ...]:
    """The values of the accepted steps before this one, as far back as their order is certain."""
    if past is not None and past.is_resumed and len(steps) < 2:
        if past.failed_steps >= MOST_FAILED:
            return ()
        return (*past.segments, (ABSENT,) * past.failed_steps) if past.failed_steps else past.segments
    if past is None or len(steps) < 2 or steps[1] < past.last:
        return ()
    missed = [step for step in steps[1:] if step > past.last]
    if past.last not in steps and missed[-1] != past.last + stride:
        return ()  # Any number of the steps in between may have been accepted, and failed.
    return (*past.segments, (ABSENT,) * len(missed)) if missed else past.segments


def look_back(lag: int, stride: int, past: LagState | None, steps: tuple[int, ...]) -> Any:
    for segment in reversed(_earlier(stride, past, steps)):
        if lag <= len(segment):
            return segment[-lag] if isinstance(segment, tuple) else segment[-lag].copy("K")
        lag -= len(segment)
    return ABSENT


def remember(length: int, stride: int, past: LagState | None, steps: tuple[int, ...], value: Any) -> LagState:
    newest = value[None] if type(value) is np.ndarray and value.ndim else (value,)
    return LagState(steps[0], _appended(_earlier(stride, past, steps), newest, length))


def remember_static(
    length: int, stride: int, past: LagState | None, steps: tuple[int, ...], value: Any
) -> LagState:
    """As `remember`, for a value that is the same throughout a job. All of the job's steps share one copy."""
    newest = _frozen(copy(value)) if past is None or past.is_resumed else past.segments[-1][-1]
    return LagState(steps[0], _appended(_earlier(stride, past, steps), (newest,), length))


def unshared(value: Any) -> Any:
    """A copy of a value that `remember_static` has kept, since the next task may write to it."""
    return copy(value)


def remember_flag(steps: tuple[int, ...], flag: Any) -> LagState:
    """Keeps a condition's latest value, however many steps without one follow it."""
    return LagState(steps[0], ((np.bool_(flag),),))


def has_turned_true(past: LagState | None, flag: Any) -> np.bool_:
    return np.bool_(flag and not (past and past.segments[-1][-1]))


def _times(segments: Sequence[Segment]) -> list[float]:
    return [time for segment in segments for time in segment if time is not ABSENT]


def remember_time(
    length: int, stride: int, past: LagState | None, steps: tuple[int, ...], value: Any
) -> LagState:
    """As `remember`, but keeps one time more. That tells a derivative whether its earliest time went back."""
    state = remember(length, stride, past, steps, value)
    known = [past.time_before, *_times(past.segments), value] if past else [nan, value]
    return state._replace(time_before=known[-1 - len(_times(state.segments))])


def time_turned_from(
    lag: int, stride: int, past: LagState | None, steps: tuple[int, ...], rise: Rise | None = None
) -> np.float64:
    """The `doubtful_time` of the interval that starts `lag` steps ago. `rise` is that of its end."""
    times = [time for segment in _earlier(stride, past, steps) for time in segment]
    if past is None or lag > len(times) or times[-lag] is ABSENT:
        return np.float64(nan)
    known = [time for time in (past.time_before, *times[: len(times) + 1 - lag]) if time is not ABSENT]
    return doubtful_time(known, past.last, rise)


class WindowState(NamedTuple):
    """The state of a window."""

    last: int
    length: int
    """How many steps have come without a gap, up to `last`."""
    segments: tuple[Segment, ...]
    """The values of as many of those steps as the window holds, and perhaps of a few before.

    It has fewer while it fills up again, after its earlier values have become useless.
    """


def extend(
    n: int, stride: int, stretch: WindowState | None, steps: tuple[int, ...], value: Any
) -> WindowState:
    if stretch is None or steps[0] != stretch.last + stride:
        stretch = WindowState(steps[0], 0, ())
    return WindowState(steps[0], stretch.length + 1, _appended(stretch.segments, np.asarray(value)[None], n))


def pace(
    n: int, stride: int, head_start: int, stretch: WindowState | None, steps: tuple[int, ...], tick: Any
) -> WindowState:
    """The state of a window's gate: which of the latest steps had a value.

    It counts the steps without one too, from the latest gap. A lag reaches across that gap, so the first
    value after it says nothing of when the analysis' other windows are due.
    """
    if stretch is None or steps[0] != stretch.last + stride:
        stretch = WindowState(steps[0] - stride, head_start, ())
    return extend(n, stride, stretch, steps, tick is not ABSENT)


def pace_beside(
    n: int,
    stride: int,
    delay: int,
    period: int,
    hop: int,
    stretch: WindowState | None,
    steps: tuple[int, ...],
    tick: Any,
    pacer: WindowState,
) -> WindowState:
    """As `pace`, but a new count begins in step with another gate, whose count may have outlived an edit.

    The window's input has its first value when that count has passed `delay`, and then one every `period`.
    """
    return pace(n, stride, (pacer.length - 1 - delay) // period % hop, stretch, steps, tick)


def when_due(n: int, hop: int, stretch: WindowState) -> Any:
    """A window's gate."""
    ticks = _concatenated(stretch.segments)[-n:]
    return ticks if (stretch.length - n) % hop == 0 and ticks.sum() == n else ABSENT


def when_full(n: int, stretch: WindowState, gate: Any) -> Any:
    """A window of carried values. The gate is only there to be ABSENT while the window is not due."""
    return _concatenated(stretch.segments)[-n:] if sum(map(len, stretch.segments)) >= n else ABSENT


def stack(gate: Any, *values: Any) -> NDArray[Any]:
    """A window of leased pieces. The gate is only there to be ABSENT while the window is not due."""
    return np.stack(values)


def beside(value: Any, _: Any) -> Any:
    """A task's value is ABSENT if any of its arguments is."""
    return value


def tick(*gates: Any) -> np.bool_:
    """A value that exists whenever the gates do."""
    return np.True_
