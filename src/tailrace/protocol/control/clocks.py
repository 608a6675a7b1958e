"""What becomes of a state that weighs steps by time, when the simulation's time goes back.

A time that goes back begins a new average. That step starts from the analysis' state less the slots that
follow the clock, so lags, windows and other scans go on. If the step fails or is lost, the state's coverage
notes it, and the new average begins with the next step that makes a state.

The task drivers and the coordinator all ask these functions, so they agree on a step's starting state.
"""

from collections.abc import Callable
from math import isfinite
from typing import Any, TypeVar

from msgspec.structs import replace

from tailrace.protocol.control.jobs import StateMap
from tailrace.protocol.control.placement import RESUMED, Watermark
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.snapshots import RestoreSource, Times, joined_remarks

F = TypeVar("F", bound=Callable[..., Any])


def following(f: F) -> F:
    """Marks a scan's function as one whose state needs times that do not go back."""
    f.follows_clock = True  # type: ignore[attr-defined]
    return f


def is_following(f: object) -> bool:
    return getattr(f, "follows_clock", False) is True


def has_gone_back(watermark: Watermark, past: RestoreSource | None, time: float | None) -> bool:
    """Whether the time has gone back since the state's last step, at a step with this time or before it.

    That is not known until the pipeline's origin is settled.
    """
    if past and past.awaits:
        return False
    latest, coverage = watermark.times.last, watermark.coverage
    if watermark.state_version == RESUMED and past and past.origin:
        latest, coverage = past.origin.times.last, past.covering(coverage)
    is_behind = time is not None and latest is not None and isfinite(time) and time < latest
    return is_behind or coverage.went_back is not None


def starting_state(
    watermark: Watermark, past: RestoreSource | None, states: StateMap, time: float | None
) -> tuple[int | None, list[int]]:
    """The state that a step at this time starts from: its version, and the slots to leave out of it.

    The version of the initial state is None.
    """
    if not (states.follows_clock and has_gone_back(watermark, past, time)):
        return watermark.state_version, []
    return (watermark.state_version, states.clock_slots) if states.clock_slots else (None, [])


def after_first_step(watermark: Watermark, states: StateMap, step: int, time: float) -> Watermark:
    """The watermark once this step has begun a new average."""
    turn = step if watermark.coverage.went_back is None else watermark.coverage.went_back
    cause = f"since the simulation's time went back at step {turn}"
    if states.has_other_scans:
        remark = f"starts its time averages afresh, {cause}. Its other scans go on"
        remark, coverage = joined_remarks(watermark.remark, remark), Coverage(watermark.coverage.gaps)
    else:
        remark, coverage = f"starts afresh, {cause}", Coverage()
    times = Times(time, time) if isfinite(time) else Times()
    return replace(watermark, state_version=step, since=step, times=times, remark=remark, coverage=coverage)


def after_failure(watermark: Watermark, step: int) -> Watermark:
    """The watermark once a step has made no state, although the time has gone back."""
    if watermark.coverage.went_back is not None:
        return watermark
    return replace(watermark, coverage=watermark.coverage._replace(went_back=step))
